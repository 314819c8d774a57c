//! Laying a cluster out, which is always left to `synod up`.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

use crate::command::{Output, TOOL_PATIENCE, finish};
use crate::{Engine, Member, Ports, Processes};

/// A cluster to be.
#[derive(Clone, Debug)]
#[must_use]
pub struct Setup {
    /// The binary under test.
    pub synod: PathBuf,
    /// How many founders.
    pub members: Member,
    /// What serves SQL.
    pub engine: Engine,
    options: Vec<String>,
}

impl Setup {
    /// With the defaults of `synod up`.
    pub fn new(synod: impl Into<PathBuf>, members: Member) -> Setup {
        Setup { synod: synod.into(), members, engine: Engine::default(), options: Vec::new() }
    }

    /// Chooses what serves SQL.
    pub fn on(self, engine: Engine) -> Setup {
        Setup { engine, ..self }.options(&["--engine", engine.name()])
    }

    /// Passes more words to `synod up`, as in `["--lease", "2s"]`.
    pub fn options(mut self, words: &[&str]) -> Setup {
        self.options.extend(words.iter().map(|&word| word.into()));
        self
    }

    /// Changes a key of every `synod.toml`, as in `log.segment_size=64KiB`.
    pub fn set(self, setting: &str) -> Setup {
        self.options(&["--set", setting])
    }

    /// Creates the cluster in `dir`, and starts nothing.
    pub fn create(&self, dir: &Path, ports: Ports) -> Result<Processes> {
        let mut up = Command::new(&self.synod);
        up.args(["up", "--no-start", "--members", &self.members.to_string(), "--port", &ports.0.to_string()]);
        up.arg("--dir").arg(dir).args(&self.options);
        finish(&mut up, TOOL_PATIENCE).and_then(Output::into_result).context("synod up")?;
        Ok(Processes::adopt(&self.synod, dir))
    }
}
