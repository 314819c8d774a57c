//! The operator's options, as they travel with a backup.
//!
//! Some decide whether the rows can be read at all, such as `innodb_page_size`. Others decide how a schema change in the
//! log ends, such as `lower_case_table_names`, or a plugin that an account logs in with. So a restore needs them too.

use std::fmt::{self, Write};
use std::path::Path;
use std::{fs, io};

use crate::error::at;
use crate::{Definition, Error, Indexes, definitions};

/// The file that has them, both in the store's folder and in a checkpoint.
pub(crate) const RECORD: &str = "synod-options.cnf";

/// Options whose names end so are left out, since a backup must not hold the key to itself or to anything else.
const SECRETS: [&str; 6] = ["password", "passphrase", "filekey", "token", "secret", "secret_key"];

/// The options that bear on the value of an expression and are in no record, each with the server's default. With another value a
/// member could not find its rows in an index on a virtual column, and a replay of a schema change would compute other rows.
const SETTLED: [(&str, &str); 3] =
    [("default_regex_flags", ""), ("default_week_format", "0"), ("div_precision_increment", "4")];

/// The text of an option file that includes no other.
pub struct Options(String);

impl Options {
    /// What a restore calls the file that it writes them to.
    pub const FILE: &str = "my.cnf";

    /// From options that are each written as `name` or `name=value`.
    pub(crate) fn new(options: &[String]) -> Self {
        let mut text = String::from("[mariadbd]\n");
        for option in options {
            let written = match option.split_once('=') {
                Some((name, _)) if is_secret(name) => {
                    writeln!(text, "# {name} is a secret, so it was left out.")
                }
                Some((name, value)) => {
                    let value = value.replace('\\', r"\\").replace('"', "\\\"");
                    writeln!(text, "{name} = \"{}\"", value.replace('\n', r"\n").replace('\r', r"\r"))
                }
                None => writeln!(text, "{option}"),
            };
            written.expect("writing to a string cannot fail");
        }
        Self(text)
    }

    /// Those of the store or the checkpoint in `dir`, if it has any.
    pub fn read(dir: &Path) -> Result<Option<Self>, Error> {
        let path = dir.join(RECORD);
        match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            text => Ok(Some(text.map_err(at(&path))?).filter(|it| !it.is_empty()).map(Self)),
        }
    }

    /// Fails if these give a [settled](SETTLED) option another value than the store in `dir` has last run with, or name
    /// another time zone than an index of its `rows` was filled in.
    pub(crate) fn check_against_record(&self, dir: &Path, rows: &Path) -> Result<(), Error> {
        let record = dir.join(RECORD);
        if !record.exists() {
            return Ok(());
        }
        let former = Self::read(dir)?.unwrap_or(Self::new(&[]));
        for (name, default) in SETTLED {
            let [value, former] = [self, &former].map(|it| it.value(name).unwrap_or(default));
            if !value.eq_ignore_ascii_case(former) {
                return Err(Error::Settled { name, former: former.into(), record });
            }
        }
        let [zone, former] = [self, &former].map(Self::zone);
        if !zone.eq_ignore_ascii_case(former) {
            for table in definitions::all(rows).map_err(at(rows))? {
                let file = fs::read(&table).map_err(at(&table))?;
                let parsed = Definition::parse(&file).zip(Indexes::parse(&file));
                if parsed.is_some_and(|(it, indexes)| indexes.has_key_by_zone(&it.virtual_columns)) {
                    return Err(Error::SettledZone { table, former: former.into(), record });
                }
            }
        }
        Ok(())
    }

    /// The server's own zone is UTC.
    fn zone(&self) -> &str {
        let is_utc = |zone: &&str| ["SYSTEM", "UTC"].iter().any(|it| it.eq_ignore_ascii_case(zone));
        self.value("default_time_zone").filter(|it| !is_utc(it)).unwrap_or("+00:00")
    }

    /// The server takes the last value, and a name's beginning for the whole.
    fn value(&self, name: &str) -> Option<&str> {
        self.0.lines().rev().filter_map(|line| line.split_once(" = ")).find_map(|(written, value)| {
            let written = written.to_lowercase().replace('-', "_");
            name.starts_with(written.trim_start_matches("loose_")).then(|| value.trim_matches('"'))
        })
    }

    /// Takes them out of the checkpoint in `dir`, if it has any.
    pub fn take(dir: &Path) -> Result<Option<Self>, Error> {
        let (options, path) = (Self::read(dir)?, dir.join(RECORD));
        match fs::remove_file(&path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(at(&path)(error)),
            _ => Ok(options),
        }
    }

    /// The file for a server that replays with that much `memory`. It may run on a small machine, or beside a member
    /// whose log files it must not write to.
    pub fn for_replay(&self, memory: u64) -> String {
        let size = memory.max(32 << 20);
        format!(
            "{self}innodb_buffer_pool_size = {size}\nskip_log_error\nslow_query_log = 0\ngeneral_log = 0\n"
        )
    }
}

fn is_secret(name: &str) -> bool {
    let name = name.to_lowercase().replace('-', "_");
    SECRETS.iter().any(|secret| name.ends_with(secret))
}

impl fmt::Display for Options {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}
