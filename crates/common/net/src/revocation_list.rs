//! The list of revoked certificates that lies beside a holder's CA file.
//!
//! The log is where a revocation is made. But a process that has yet to hear from the log, such as a
//! member with an empty disk, would believe a removed member meanwhile. So it starts from this copy.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use synod_types::{Identity, Revocations, Serial};

use crate::Error;

const HEADER: &str = "# Synod revocations, version 1: each holder's oldest valid certificate";

/// Where the list that goes with the CA file at `authority` is.
pub fn beside(authority: &Path) -> PathBuf {
    authority.with_file_name("revocations")
}

/// Reads a list. There is no file until something has been revoked.
pub fn read(file: &Path) -> Result<Revocations, Error> {
    let parsed = match std::fs::read_to_string(file) {
        Ok(text) => parse(&text),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Revocations::default()),
        Err(error) => Err(error.to_string()),
    };
    parsed.map_err(|why| Error::Setup(format!("cannot read {}: {why}", file.display())))
}

/// The text of a list.
pub fn format(revoked: &Revocations) -> String {
    let lines = revoked.iter().map(|(holder, serial)| match holder {
        Identity::Member(id) => format!("member-{id} {serial}\n"),
        Identity::Admin => format!("admin {serial}\n"),
        Identity::Router => format!("router {serial}\n"),
        Identity::Binlog => format!("binlog {serial}\n"),
    });
    format!("{HEADER}\n{}", lines.collect::<String>())
}

fn parse(text: &str) -> Result<Revocations, String> {
    let mut lines = text.lines();
    if lines.next() != Some(HEADER) {
        return Err("it is not a list of revocations of version 1".into());
    }
    lines
        .map(|line| parse_line(line).ok_or_else(|| format!("{line:?} is not a holder and a serial")))
        .collect()
}

fn parse_line(line: &str) -> Option<(Identity, Serial)> {
    let (holder, serial) = line.split_once(' ')?;
    let holder = match holder {
        "admin" => Identity::Admin,
        "router" => Identity::Router,
        "binlog" => Identity::Binlog,
        member => Identity::Member(member.strip_prefix("member-")?.parse().ok()?),
    };
    let (generation, renewal) = serial.split_once('.')?;
    Some((holder, Serial { generation: generation.parse().ok()?, renewal: renewal.parse().ok()? }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_reads_back_and_anything_else_is_refused() {
        let text = format!("{HEADER}\nmember-3 1.0\nadmin 0.2\nrouter 0.11\n");
        assert_eq!(format(&parse(&text).unwrap()), text);
        for (right, wrong) in
            [("version 1", "version 2"), ("-3", "-0"), ("1.0", "1"), ("admin", "root"), (&text, "")]
        {
            assert!(parse(&text.replace(right, wrong)).is_err(), "{wrong:?}");
        }
    }
}
