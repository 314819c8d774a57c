//! Reading, changing and writing a configuration file, whatever its kind.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use serde::Serialize;
use serde::de::DeserializeOwned;
use toml::{Table, Value};

/// The `version` of the files that this build reads and writes.
pub const VERSION: u32 = 2;

/// A configuration that cannot be used, and how to fix it.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct ConfigError {
    path: PathBuf,
    problem: String,
}

/// What every kind of configuration file can do.
pub trait ConfigFile: Serialize + DeserializeOwned {
    /// Refuses values that are out of range or do not fit together, saying how to fix them.
    fn check(&self) -> Result<(), String>;

    /// Makes every relative path start at `folder`.
    fn rooted_at(self, folder: &Path) -> Self;

    /// Reads and checks a file. Its relative paths are taken to start at its own folder.
    fn load(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let path = path.as_ref();
        let absolute = std::path::absolute(path).map_err(|error| refuse(path, error))?;
        Ok(Self::load_as_written(path)?.rooted_at(absolute.parent().unwrap_or(Path::new("/"))))
    }

    /// Reads and checks a file, but leaves its paths alone, so that it can be changed and saved.
    fn load_as_written(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let path = path.as_ref();
        let text = fs::read_to_string(path).map_err(|error| {
            refuse(path, format!("cannot be read: {error}; `synod up` and `synod init` write such files"))
        })?;
        Self::parse(&text).map_err(|problem| refuse(path, problem))
    }

    /// Checks the text of a file.
    fn parse(text: &str) -> Result<Self, String> {
        // The version comes first: a newer file's unknown keys are not the user's typing mistakes.
        check_version(&text.parse::<Table>().map_err(|error| describe(error, text))?)?;
        let config: Self = toml::from_str(text).map_err(|error| describe(error, text))?;
        config.check()?;
        Ok(config)
    }

    /// This configuration with some keys changed, checked as a file would be.
    fn with(&self, settings: &[Setting]) -> Result<Self, String> {
        let mut table = Table::try_from(self).map_err(|error| error.to_string())?;
        settings.iter().try_for_each(|setting| setting.apply(&mut table))?;
        Self::parse(&table.to_string())
    }

    /// Replaces the file durably and at once. Only its owner can read it: it holds password hashes.
    fn save(&self, path: impl AsRef<Path>) -> Result<(), ConfigError> {
        let path = path.as_ref();
        self.check().map_err(|problem| refuse(path, problem))?;
        let text = toml::to_string(self).map_err(|error| refuse(path, error))?;
        replace(path, &format!("# Every key is described in docs/reference/configuration.md.\n{text}"))
            .map_err(|error| refuse(path, format!("cannot be written: {error}")))
    }
}

fn refuse(path: &Path, problem: impl ToString) -> ConfigError {
    ConfigError { path: path.into(), problem: problem.to_string().trim_end().into() }
}

/// Says where a mistake is, and what belongs there, without quoting the file. Any value may be a password, even under
/// the wrong key, and errors end up in logs and on the dashboard.
fn describe(mut error: toml::de::Error, text: &str) -> String {
    let start = error.span().map_or(0, |span| span.start);
    let line = 1 + text.bytes().take(start).filter(|&byte| byte == b'\n').count();
    // Without the input, the error shows its message and then the path of its key.
    error.set_input(None);
    let shown = error.to_string();
    let key = shown.strip_prefix(error.message()).unwrap_or_default().trim();
    let place = if key.is_empty() { format!("line {line}") } else { format!("line {line}, {key}") };

    // Serde words these three as "invalid type: VALUE, expected ...".
    let message = error.message();
    if ["invalid type", "invalid value", "unknown variant"].iter().any(|start| message.starts_with(start)) {
        let (_, wanted) = message.rsplit_once(", expected ").unwrap_or(("", "another value"));
        return format!("{place}: expected {wanted}");
    }
    format!("{place}: {message}")
}

fn check_version(table: &Table) -> Result<(), String> {
    match table.get("version") {
        Some(Value::Integer(version)) if *version == i64::from(VERSION) => Ok(()),
        Some(Value::Integer(other)) => Err(format!(
            "`version` is {other}, but this build reads version {VERSION}: run the Synod that wrote the file, \
             and see docs/operating/upgrade.md for moving to this one"
        )),
        _ => Err(format!(
            "`version` is missing, or is not a number: begin the file with `version = {VERSION}`"
        )),
    }
}

fn replace(path: &Path, text: &str) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let draft = path.with_extension("draft");
    let mut file = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    fs::rename(&draft, &path)?;
    path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

/// A change to one key, written `key=value` or `section.key=value`. Quotes are optional.
#[derive(Clone, Debug, PartialEq)]
pub struct Setting {
    key: String,
    value: Value,
}

impl Setting {
    fn apply(&self, table: &mut Table) -> Result<(), String> {
        let (table, key) = match self.key.split_once('.') {
            None => (table, self.key.as_str()),
            Some((section, key)) => {
                if crate::engine::ENGINE_SECTIONS.contains(&section) {
                    table.entry(section).or_insert_with(|| Table::new().into());
                }
                let Some(Value::Table(inner)) = table.get_mut(section) else {
                    return Err(format!("`{}`: there is no [{section}]; try `log.` or `store.`", self.key));
                };
                (inner, key)
            }
        };
        table.insert(key.into(), self.value.clone());
        Ok(())
    }
}

impl FromStr for Setting {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (key, value) =
            text.split_once('=').ok_or("write a setting as key=value, such as store.memory=1GiB")?;
        let value = value.trim();
        Ok(Self { key: key.trim().into(), value: value.parse().unwrap_or_else(|_| value.into()) })
    }
}
