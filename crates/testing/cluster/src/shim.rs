//! The harness's side of `shim.c`: a file of knobs for each process, which that process has mapped.

use std::fs::{File, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

use crate::Process;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/shim.so"));
const KNOB_BYTES: usize = size_of::<i32>();

/// One setting of one process. 0 is off.
#[derive(Clone, Copy, Debug)]
pub enum Knob {
    /// The process's number, which goes into its source address.
    Process,
    /// The cluster's first port.
    FirstPort,
    /// Where connections to the cluster's ports go instead.
    RelayPort,
    /// How long each fsync sleeps first.
    SyncDelayMs,
    /// The errno with which fsyncs fail.
    SyncError,
    /// The errno with which writes to files fail.
    WriteError,
    /// Makes fsyncs succeed without doing anything.
    SyncSkipped,
    /// How far the monotonic clock is behind.
    ClockLagSeconds,
    /// How far the time of day is ahead.
    ClockAheadHours,
    /// Counts fsyncs and writes to files down; the last fails with `EIO`.
    FailureIn,
    /// While it is set, no file of entries is removed or made a spare.
    RemovalsHeld,
    /// Counts fsyncs, renames, truncations and removals down; the last is a SIGKILL instead.
    OperationsLeft,
    /// No file can be made for a table named `starved`: 1 stands for its definition, and 2 for its rows.
    /// With 3, no file of a `FULLTEXT` index in the database `synod` can grow.
    /// 4 is as 3, but only once. With 5, the file of that table's rows cannot grow.
    Starved,
    /// How long each of MariaDB's own messages takes.
    MessageDelayMs,
    /// How long InnoDB's syncs of a table named `u` sleep first.
    TableSyncDelayMs,
}

/// The folder with the library and the knobs.
#[derive(Clone)]
pub struct Shim {
    dir: PathBuf,
    first_port: u16,
    relay_port: Option<u16>,
}

impl Shim {
    /// Puts the library in `dir`. A `first_port` of 0 leaves connections as they are.
    pub fn install(dir: &Path, first_port: u16, relay_port: Option<u16>) -> Result<Shim> {
        std::fs::create_dir_all(dir)?;
        std::fs::write(dir.join("shim.so"), LIBRARY)?;
        // A store may run its server under another account.
        for path in [dir, &dir.join("shim.so")] {
            std::fs::set_permissions(path, Permissions::from_mode(0o755))?;
        }
        Ok(Shim { dir: dir.into(), first_port, relay_port })
    }

    /// Makes `command` run as `process`, under the shim.
    pub fn preload(&self, process: Process, command: &mut Command) -> Result<()> {
        self.set(process, Knob::Process, process.number().into())?;
        self.set(process, Knob::FirstPort, self.first_port.into())?;
        self.set(process, Knob::RelayPort, self.relay_port.unwrap_or(0).into())?;
        command.env("LD_PRELOAD", self.dir.join("shim.so")).env("SYNOD_FAULTS_KNOBS", self.path(process));
        Ok(())
    }

    /// Takes effect at once, and outlasts restarts.
    pub fn set(&self, process: Process, knob: Knob, value: i32) -> Result<()> {
        let file = File::options().write(true).create(true).truncate(false).open(self.path(process))?;
        file.set_permissions(Permissions::from_mode(0o666))?;
        file.set_len(((Knob::TableSyncDelayMs as usize + 1) * KNOB_BYTES) as u64)?;
        Ok(file.write_all_at(&value.to_ne_bytes(), (knob as usize * KNOB_BYTES) as u64)?)
    }

    /// What is left of a knob that counts down.
    pub fn get(&self, process: Process, knob: Knob) -> Result<i32> {
        let mut value = [0; KNOB_BYTES];
        File::open(self.path(process))?.read_exact_at(&mut value, (knob as usize * KNOB_BYTES) as u64)?;
        Ok(i32::from_ne_bytes(value))
    }

    fn path(&self, process: Process) -> PathBuf {
        self.dir.join(process.number().to_string())
    }
}
