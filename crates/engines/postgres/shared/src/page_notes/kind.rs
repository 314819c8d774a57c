//! Which files have notes, and what those say.

use std::path::Path;

use xxhash_rust::xxh3::xxh3_64;

/// Set in a note of [`Kind::Outcomes`] whose page is durable.
pub const SYNCED: u64 = 1;

/// The server can do without all other files, such as temporary tables and the maps of free space, or checks them itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A table, an index or a sequence. The note is the page's LSN, or 1 if it has none but is not blank.
    Relation,
    /// A visibility map. Its bits are cleared under the same LSN, so the note is a hash. A blank page is always right.
    Map,
    /// A file of `pg_xact` or `pg_multixact`. Its pages have no header, so the note is a hash.
    Outcomes,
    /// A small file that is never written in parts, and only has to be there.
    Plain,
}

impl Kind {
    /// That of the file at `path` in the data directory.
    pub fn of(path: &str) -> Option<Self> {
        let ((folder, _), (parent, name)) = path.split_once('/').zip(path.rsplit_once('/'))?;
        let is_number = |text: &str, radix| !text.is_empty() && text.chars().all(|it| it.is_digit(radix));
        let (fork, segment) = name.split_once('.').unwrap_or((name, "0"));
        match folder {
            "pg_xact" | "pg_multixact" => is_number(name, 16).then_some(Self::Outcomes),
            // That is a database's folder.
            "base" if parent == folder => None,
            "pg_twophase" => is_number(name, 16).then_some(Self::Plain),
            "base" | "global" if ["PG_VERSION", "pg_filenode.map"].contains(&name) => Some(Self::Plain),
            "base" if name.ends_with("_init") => Some(Self::Plain),
            "base" | "global" if is_number(segment, 10) => match fork.strip_suffix("_vm") {
                Some(relation) => is_number(relation, 10).then_some(Self::Map),
                None => is_number(fork, 10).then_some(Self::Relation),
            },
            _ => None,
        }
    }

    /// The note for `page`.
    pub fn note(self, page: &[u8]) -> u64 {
        let half = |index: usize| u64::from(u32::from_ne_bytes(page.as_chunks().0[index]));
        match self {
            Self::Relation => match half(0) << 32 | half(1) {
                0 => (!is_blank(page)).into(),
                lsn => lsn,
            },
            Self::Map | Self::Outcomes => xxh3_64(page) & !SYNCED | 2,
            Self::Plain => 0,
        }
    }

    /// Whether `page` can be the one for which `note` was written.
    pub fn fits(self, page: &[u8], note: u64) -> bool {
        match self {
            Self::Relation => self.note(page) >= note,
            _ => note == 0 || self.note(page) == note & !SYNCED,
        }
    }
}

/// Whether `page` is all zeros.
pub fn is_blank(page: &[u8]) -> bool {
    page.iter().all(|&byte| byte == 0)
}

/// Whether the file belongs to a relation that no checkpoint syncs, and that each start empties.
pub fn is_unlogged(data: &Path, path: &str) -> bool {
    data.join(format!("{}_init", path.split_once('.').map_or(path, |(first, _)| first))).exists()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_are_told_apart_by_their_paths() {
        for (kind, paths) in [
            (Some(Kind::Relation), "base/5/16384 base/5/16384.12 global/1262"),
            (Some(Kind::Map), "base/5/16384_vm base/5/16384_vm.1"),
            (Some(Kind::Outcomes), "pg_xact/00AF pg_multixact/members/0000"),
            (
                Some(Kind::Plain),
                "base/5/PG_VERSION base/5/7_init global/pg_filenode.map pg_twophase/000002E1",
            ),
            (None, "base/5/t3_16384 base/5/16384_fsm base/pgsql_tmp/pgsql_tmp7.0 base/5"),
            (None, "global/pg_control pg_wal/000000010000000000000001 pg_subtrans/0000 PG_VERSION"),
        ] {
            paths.split(' ').for_each(|path| assert_eq!(Kind::of(path), kind, "{path}"));
        }
    }
}
