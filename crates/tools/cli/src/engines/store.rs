//! What a driver is told about the store that it is to work on.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use synod_config::{Config, ConfigFile};
use synod_runtime::engine_folder;

/// One store's configuration, and the file that has it.
#[derive(Clone)]
pub struct Store {
    /// The configuration, with absolute paths.
    pub config: Config,
    /// The absolute path of its file, for a server that reads it by itself.
    pub config_file: PathBuf,
}

/// The operator's options for a database server. They travel with its rows, which may be unreadable without them.
pub struct Options {
    /// What the file that holds them is called.
    pub file_name: &'static str,
    /// The file's text for a member.
    pub for_member: String,
    /// The file's text for a server that only replays.
    pub for_replay: String,
    /// Makes a configuration name the file.
    pub name_in: fn(&mut Config, PathBuf),
}

impl Store {
    /// Where the rows of a store [in `scratch`](Self::in_scratch) lie.
    pub fn rows_in(scratch: &Path, template: &Config) -> PathBuf {
        engine_folder(&alone(scratch, template))
    }

    /// Writes the files of a store that is like `template`, but lies in `scratch` and talks to nobody.
    pub fn in_scratch(scratch: &Path, template: &Config, options: Option<&Options>) -> Result<Self> {
        let mut config = alone(scratch, template);
        if let Some(options) = options {
            let file = scratch.join(options.file_name);
            fs::write(&file, &options.for_replay)?;
            (options.name_in)(&mut config, file);
        }
        let config_file = scratch.join("synod.toml");
        config.save(&config_file)?;
        Ok(Self { config: Config::load(&config_file)?, config_file })
    }

    /// The folder of its rows.
    pub fn rows(&self) -> PathBuf {
        engine_folder(&self.config)
    }
}

fn alone(scratch: &Path, template: &Config) -> Config {
    let mut config = Config { tls: None, ..template.clone() };
    (config.store.dir, config.store.require_tls) = (scratch.join("store"), false);
    config
}
