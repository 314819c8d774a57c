//! What a schema change has done on this member, found by looking and not from its error number.

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use synod_mariadb_server::{Changes, Footprint, SchemaFiles, Texts, tokens};
use synod_runtime::Fault;
use synod_types::TxnId;
use wsrep::Sql;
use xxhash_rust::xxh3::xxh3_64;

use crate::client_error;
use crate::state::ProviderState;

/// The server's own tables that hold accounts and stored programs.
const SYSTEM_TABLES: &str = "CHECKSUM TABLE mysql.columns_priv, mysql.db, mysql.func, mysql.global_priv, \
    mysql.plugin, mysql.proc, mysql.procs_priv, mysql.proxies_priv, mysql.roles_mapping, mysql.servers, mysql.tables_priv";

/// All that the log decides of each event. The scheduler writes `last_executed` and `status` at any time.
const EVENTS: &str = "SELECT MD5(CONCAT_WS(x'00', body, db, name, definer, execute_at, interval_value, interval_field, modified, \
    starts, ends, on_completion, sql_mode, comment, time_zone, character_set_client, collation_connection, db_collation)) \
    FROM mysql.event ORDER BY db, name LIMIT 1000000000";

/// Foreign keys are in InnoDB's dictionary, and in no file of the server's. Their columns change only with such a file.
/// A copy that has been built beside the log has its own already.
const FOREIGN_KEYS: &str =
    "SELECT * FROM information_schema.INNODB_SYS_FOREIGN WHERE LOCATE('/#sql-alter-', for_name) = 0";

const RELEASE: u64 = Changes::RELEASE_BITS;
/// Is flipped in those bits. Earlier builds also summed the files that kept their meaning, so theirs cannot be compared.
const BY_MEANING: u64 = 1;

/// The server's errors for a user who lacks a right.
const DENIALS: [u32; 9] = [1044, 1045, 1142, 1143, 1211, 1227, 1370, 1410, 1698];

/// How a schema change ended on the primary, as its result in the log says.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Ending {
    /// The server's error number, or 0.
    pub error: u32,
    /// It failed and changed nothing, so replicas skip it. They might not fail as the primary did: they have
    /// no `max_statement_time`, for one.
    pub is_void: bool,
    pub digest: Option<u64>,
}

impl Ending {
    /// That of a change whose primary has crashed in it, or was lost before it had logged a result.
    pub const GIVEN_UP: Self = Self { error: client_error::INTERRUPTED, is_void: true, digest: None };
    /// That of a change which is now being [built](crate::schema::builds). The server has no error of this number.
    pub const BUILDING: Self = Self { error: 9001, is_void: true, digest: None };
}

/// How a schema change ended here.
#[derive(Clone)]
pub struct Outcome {
    /// An applier's error comes after its warnings. There are none after a success.
    pub errors: Vec<u32>,
    /// Whether it is known to have changed nothing.
    pub is_without_effect: bool,
    /// Sums up the definitions that it has changed. A recovery from a crash may not know.
    pub digest: Option<u64>,
    /// Its ID, if it is a session's success that has changed nothing. These rows are then right even if it turns out to be void.
    pub idle: Option<TxnId>,
}

impl Outcome {
    pub fn ending(&self) -> Ending {
        let error = self.errors.last().copied().unwrap_or(0);
        // Nobody would deny an applier, so a denial is void even if this member cannot tell that it has changed nothing.
        let is_void = error != 0 && (self.is_without_effect || DENIALS.contains(&error));
        Ending { error, is_void, digest: self.digest }
    }

    /// Whether the change has left a trace here, or may have.
    pub fn has_taken_effect(&self) -> bool {
        self.errors.is_empty() || (!self.is_without_effect && self.digest.is_some())
    }

    /// How it differs from the primary's, if it does.
    pub fn difference_from(&self, primary: Ending) -> Option<String> {
        if primary.is_void && self.idle.is_some() {
            return None;
        }
        if primary.is_void && self.has_taken_effect() {
            let is_given_up = primary == Ending::GIVEN_UP;
            let why = if is_given_up {
                "its primary was lost before it had a result"
            } else {
                "it has failed on the primary"
            };
            return Some(format!("has taken effect here, and is void since {why}"));
        }
        // A recovery knows only that a change has taken effect, and calls that a success without a digest. But the server
        // can fail an `ALTER TABLE` after that, as when it cannot evaluate the new table's defaults.
        let is_recovered_here = self.errors.is_empty() && self.digest.is_none();
        let is_recovered_there = primary.error == 0 && primary.digest.is_none();
        let has_effect_here = !self.is_without_effect && self.digest.is_some();
        let has_effect_there = !primary.is_void && primary.digest.is_some();
        if (is_recovered_here && has_effect_there) || (is_recovered_there && has_effect_here) {
            return None;
        }
        let has_same_error = if primary.error == 0 {
            self.errors.is_empty()
        } else {
            primary.is_void || self.errors.contains(&primary.error)
        };
        if !has_same_error {
            let Self { errors, .. } = self;
            let expected = primary.error;
            return Some(format!(
                "ended with errors {errors:?} here, and with {expected} on the primary, where 0 is success"
            ));
        }
        // Two releases may write the same definition in different ways.
        match self.digest.zip(primary.digest) {
            Some((ours, theirs)) if ours != theirs && ours & RELEASE == theirs & RELEASE => {
                Some("left other definitions here than on the primary".into())
            }
            _ => None,
        }
    }
}

/// The state before the change that runs now. Only one runs at a time.
#[derive(Default)]
pub struct Observer {
    before: Mutex<Before>,
    /// Whether the last change may have written a trigger's file, even if it has put that back.
    has_touched_triggers: AtomicBool,
    pub texts: Mutex<Texts>,
}

#[derive(Default)]
struct Before {
    files: SchemaFiles,
    foreign_keys: Option<Vec<String>>,
    system_tables: SystemTables,
}

impl Before {
    /// A `RENAME TABLE` that fails renames its tables back, and with them the keys that named a missing table.
    fn has_same_foreign_keys(&self, provider: &ProviderState) -> bool {
        read(provider, FOREIGN_KEYS).is_some_and(|now| self.foreign_keys == Some(now))
    }
}

#[derive(Default)]
enum SystemTables {
    /// The change does not write them.
    Untouched,
    Summed(Vec<String>),
    #[default]
    Unknown,
}

impl SystemTables {
    fn are_kept(&self, provider: &ProviderState) -> bool {
        match self {
            Self::Untouched => true,
            Self::Summed(sums) => sum_system_tables(provider).as_ref() == Some(sums),
            Self::Unknown => false,
        }
    }
}

impl Observer {
    pub fn begin(&self, provider: &ProviderState, may_write_system_tables: bool) {
        let mut before = self.before.lock();
        before.files = look_again(provider, &before.files);
        self.texts.lock().begin(before.files.texts());
        before.foreign_keys = read(provider, FOREIGN_KEYS);
        before.system_tables = SystemTables::Untouched;
        if may_write_system_tables {
            before.system_tables =
                sum_system_tables(provider).map_or(SystemTables::Unknown, SystemTables::Summed);
        }
    }

    pub fn has_kept_system_tables(&self, provider: &ProviderState) -> bool {
        self.before.lock().system_tables.are_kept(provider)
    }

    /// The change has failed, and this member is to give its result. If it has only worded views or triggers anew, that is
    /// undone, so that it is void and the other members need not run it.
    pub fn undo_rewording(&self, provider: &ProviderState) {
        let before = self.before.lock();
        let files = look_again(provider, &before.files);
        let is_all = files.texts() != before.files.texts()
            && files.mean_the_same_as(&before.files)
            && !provider.schema.has_dropped_tables()
            && before.has_same_foreign_keys(provider)
            && before.system_tables.are_kept(provider);
        if is_all && let Err(error) = before.files.restore_texts(data_directory(), &files) {
            provider.process.fail(Fault::Disk(format!("cannot put a view or a trigger back: {error}")));
        }
    }

    pub fn has_touched_triggers(&self) -> bool {
        self.has_touched_triggers.load(SeqCst)
    }

    /// Finds out what the change has done, and makes that durable. `is_for_earlier_build` if one may compare the digest.
    pub fn end(&self, provider: &ProviderState, errors: Vec<u32>, is_for_earlier_build: bool) -> Outcome {
        let before = self.before.lock();
        if !errors.is_empty()
            && let Err(error) = before.files.restore_options(data_directory())
        {
            provider.process.fail(Fault::Disk(format!("cannot keep a database's options: {error}")));
        }
        let files = look_again(provider, &before.files);
        self.texts.lock().end(files.texts());
        if !errors.is_empty() {
            provider.schema.note_dropped_views(names_of(provider, files.views_gone_since(&before.files)));
        }
        let written = files.changes_since(&before.files);
        self.has_touched_triggers.store(written.includes_trigger(), SeqCst);
        if let Err(error) = written.sync(data_directory()) {
            provider.process.fail(Fault::Disk(format!("cannot make a schema change durable: {error}")));
        }
        let changes = files.sure_changes_since(&before.files);
        // An adopted table may have no file of InnoDB's, so its loss would not be among the changes.
        let has_kept_tables = changes.is_empty() && !provider.schema.has_dropped_tables();
        // A success may have changed rows alone, as `TRUNCATE` does.
        let is_without_effect = !errors.is_empty()
            && has_kept_tables
            && before.has_same_foreign_keys(provider)
            && before.system_tables.are_kept(provider);
        // Their way raises false alarms only for triggers and databases, and after a failure.
        let digest = if is_for_earlier_build && errors.is_empty() && changes.are_of_tables() {
            digest(provider, &changes) ^ BY_MEANING
        } else {
            digest(provider, &files.changes_of_meaning_since(&before.files))
        };
        Outcome { errors, is_without_effect, digest: Some(digest), idle: None }
    }

    /// Whether the change that has just ended with `outcome` is a success that has left every definition as it was.
    pub fn has_kept_definitions(&self, provider: &ProviderState, outcome: &Outcome) -> bool {
        let before = self.before.lock();
        outcome.errors.is_empty()
            && outcome.digest.is_some_and(|digest| is_digest_of_nothing(provider, digest))
            && !provider.schema.has_dropped_tables()
            && look_again(provider, &before.files).mean_the_same_as(&before.files)
            && before.system_tables.are_kept(provider)
    }
}

/// Whether `statement` changes no row unless it changes a definition. `TRUNCATE`, most `ALTER`s and `CREATE OR REPLACE` may.
/// A change of an index does not show if its table is an adopted one without a file of InnoDB's.
pub fn shows_in_definitions(statement: &[u8]) -> bool {
    let start = Vec::from_iter(tokens(statement).take(2).map(<[u8]>::to_ascii_lowercase));
    match Vec::from_iter(start.iter().map(Vec::as_slice))[..] {
        [b"create" | b"drop", b"table" | b"view" | b"database" | b"schema"] => true,
        [b"create" | b"drop", b"trigger" | b"procedure" | b"function" | b"event"] => true,
        [b"analyze" | b"optimize" | b"flush", _] => true,
        _ => Footprint::only_toggles_keys(statement),
    }
}

/// The server's working directory is its data directory, even after the runtime has set that aside.
fn data_directory() -> &'static Path {
    Path::new(".")
}

/// The database and the name of each of these files' views.
fn names_of(provider: &ProviderState, files: Vec<PathBuf>) -> Vec<[String; 2]> {
    if files.is_empty() {
        return Vec::new();
    }
    let ask = move |sql: &mut Sql| {
        sql.query("SET NAMES utf8mb4").ok()?;
        let name_of = |file: &PathBuf| {
            let parts = file
                .with_extension("")
                .display()
                .to_string()
                .replace('/', "' USING filename), CONVERT(BINARY '");
            sql.cells(&format!("SELECT CONVERT(BINARY '{parts}' USING filename)")).ok()?.try_into().ok()
        };
        files.iter().map(name_of).collect()
    };
    let asking = Sql::spawn(&provider.server, "synod-outcome", ask).ok();
    asking.and_then(|it| it.join().expect("a panic ends the process")).unwrap_or_default()
}

fn look_again(provider: &ProviderState, known: &SchemaFiles) -> SchemaFiles {
    known.look_again(data_directory()).unwrap_or_else(|error| {
        provider.process.fail(Fault::Disk(format!("cannot read the definitions: {error}")))
    })
}

/// Whether `sum` is the digest of a change that has left every definition as it was.
pub fn is_digest_of_nothing(provider: &ProviderState, sum: u64) -> bool {
    sum == digest(provider, &Changes::default())
}

/// Whether `sum` was taken in the way of earlier builds, with this release of the server.
pub fn is_digest_of_earlier_build(provider: &ProviderState, sum: u64) -> bool {
    (sum ^ digest(provider, &Changes::default())) & RELEASE == BY_MEANING
}

fn digest(provider: &ProviderState, changes: &Changes) -> u64 {
    (changes.sum() & !RELEASE) | ((xxh3_64(provider.server.release().as_bytes()) ^ BY_MEANING) & RELEASE)
}

fn sum_system_tables(provider: &ProviderState) -> Option<Vec<String>> {
    Some([read(provider, SYSTEM_TABLES)?, read(provider, EVENTS)?].concat())
        .filter(|cells| !cells.iter().any(String::is_empty))
}

fn read(provider: &ProviderState, query: &'static str) -> Option<Vec<String>> {
    let read = |sql: &mut Sql| {
        // The session that makes the change may have locked the tables itself.
        sql.query("SET lock_wait_timeout = 1").ok()?;
        sql.cells(query).ok()
    };
    Sql::spawn(&provider.server, "synod-outcome", read).ok()?.join().expect("a panic ends the process")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_statement_that_may_leave_no_sign_is_never_idle() {
        let hidden = "TRUNCATE t; DROP INDEX i ON t; CREATE INDEX i ON t (c); CREATE OR REPLACE TABLE t LIKE u; \
            ALTER TABLE t TRUNCATE PARTITION p; ALTER SEQUENCE s RESTART; RENAME TABLE t TO u; REPAIR TABLE t";
        assert!(!hidden.split(';').any(|it| shows_in_definitions(it.as_bytes())));
        assert!(shows_in_definitions(b"/* tidy */ drop TABLE IF EXISTS t"));
    }

    #[test]
    fn a_change_that_a_recovery_has_found_whole_agrees_only_with_one_that_had_an_effect() {
        let outcome =
            |errors, is_without_effect, digest| Outcome { errors, is_without_effect, digest, idle: None };
        let recovered = outcome(vec![], false, None);
        for (other, agrees) in [
            (outcome(vec![], false, Some(7)), true),
            (outcome(vec![1416], false, Some(7)), true),
            (outcome(vec![1416], true, Some(0)), false),
            // This is what a member knows of the one before after a restart.
            (outcome(vec![1416], false, None), false),
        ] {
            assert_eq!(recovered.difference_from(other.ending()).is_none(), agrees);
            assert_eq!(other.difference_from(recovered.ending()).is_none(), agrees);
        }
    }
}
