//! PostgreSQL's programs that run to their end.

use std::fs;
use std::io::{self, BufRead, Read, Write};
use std::path::Path;
use std::process::{Command, Stdio};

use synod_config::Config;
use synod_postgres_shared::{Lsn, STORE_ROLE};

use super::account::pass_on;
use super::{Programs, RunFolder, Server};
use crate::Error;
use crate::damage::Checksums;
use crate::folder::DATA;
use crate::folder::open_folder::OpenFolder;

const CONTROL_FILE_BYTES: u64 = 8192;
const STEP_BYTES: usize = 1 << 20;

/// The settings that must be as high on a standby as they were on the primary, with their names in the control file.
pub const LIMITS: [(&str, &str); 5] = [
    ("max_prepared_transactions", "max_prepared_xacts"),
    ("max_connections", "max_connections"),
    ("max_worker_processes", "max_worker_processes"),
    ("max_wal_senders", "max_wal_senders"),
    ("max_locks_per_transaction", "max_locks_per_xact"),
];

/// What the control file says.
pub struct ControlData {
    /// The number that all copies of one database share.
    pub system: u64,
    /// Where the last checkpoint record begins.
    pub checkpoint: Lsn,
    /// Where the server begins to replay after a crash.
    pub redo: Lsn,
    /// That of the checkpoint.
    pub timeline: u32,
    /// The [`LIMITS`] of the last primary.
    pub limits: Vec<u32>,
    /// How pages are checked, unless they have no checksums.
    pub checksums: Option<Checksums>,
}

/// Runs `command` with `input`, and returns its output.
pub fn run(command: Command, input: &str) -> Result<String, Error> {
    run_with_warnings(command, input).map(|[output, _]| output)
}

fn run_with_warnings(mut command: Command, input: &str) -> Result<[String; 2], Error> {
    let program = Path::new(command.get_program()).display().to_string();
    let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
    let mut child = child.map_err(|error| Error::Refused(format!("cannot run {program}: {error}")))?;
    // The input fits in the pipe. A program that has not read it has failed, and says why.
    let _ = child.stdin.take().expect("it is piped").write_all(input.as_bytes());
    let output = child.wait_with_output()?;
    if !output.status.success() {
        let complaint = String::from_utf8_lossy(&output.stderr);
        return Err(Error::Refused(format!("{program} failed ({}): {}", output.status, complaint.trim())));
    }
    Ok([output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned()))
}

/// Makes a new data directory, which is not yet durable.
///
/// Its text is ordered by code point, so that an index is valid on every member, whatever release of the C library it has.
pub fn initdb(programs: &Programs, path: &Path) -> Result<OpenFolder, Error> {
    let (data, mut command) = (OpenFolder::create(path, programs.account)?, programs.command("initdb"));
    pass_on(&mut command, [data.descriptor()]);
    command.args(["--data-checksums", "--no-sync", "--encoding=UTF8", "--locale=C.UTF-8", "--auth=reject"]);
    command.arg("--username").arg(STORE_ROLE).arg("-D").arg(data.path()).env("TZ", "UTC");
    run(command, "").map(|_| data)
}

/// A server in single-user mode, for [`run_alone`]. It logs no statement, since one may hold a password.
pub fn alone(programs: &Programs, data: &OpenFolder, run: &RunFolder) -> Command {
    let mut command = programs.command("postgres");
    command.args([
        "--single",
        "--fsync=off",
        "--exit_on_error=on",
        "--log_min_error_statement=panic",
        "--log_error_verbosity=terse",
        "--log_statement=none",
        "--log_min_duration_statement=-1",
        "--log_checkpoints=off",
    ]);
    run.point_at(&mut command, programs, data);
    command
}

/// Has that server run `sql`, which has one statement on each line.
pub fn run_alone(mut server: Command, database: &str, sql: &str) -> Result<(), Error> {
    server.arg(database);
    run(server, sql).map(drop)
}

/// The same on the rows in the engine's folder `dir`, which this first recovers. Rows that a member has had need the settings of
/// one, from `config`: prepared transactions keep their locks, for example, and commit times are erased without their option.
pub fn run_alone_in(
    programs: &Programs,
    dir: &Path,
    config: Option<&Config>,
    database: &str,
    sql: &str,
) -> Result<(), Error> {
    let (data, run) = (OpenFolder::open(&dir.join(DATA))?, RunFolder::create(&dir.join("run"), programs)?);
    data.remove("standby.signal")?;
    // This has one member's own settings.
    data.write("postgresql.auto.conf", "", programs.account)?;
    // A standby refuses to start with a lower limit than the last server that wrote its WAL.
    let mut settings = format!("max_connections = {}\n", config.map_or(4, |it| it.store.max_connections));
    settings.extend(config.map(|it| run.include_options(it)).transpose()?);
    data.write("postgresql.conf", settings, programs.account)?;
    // This server keeps no notes of its pages.
    crate::damage::census::discard(dir)?;
    let mut server = alone(programs, &data, &run);
    server.arg(format!("--{}={}", LIMITS[0].0, control_data(programs, &data)?.limits[0]));
    // In this mode the server itself ignores event triggers, and the settings of databases and roles.
    server.args(["--search_path=pg_catalog", "--default_transaction_read_only=off"]);
    server.args(["--standard_conforming_strings=on", "--statement_timeout=0"]);
    // It waits for nobody, and runs no worker. Only a prepared transaction can hold a lock here, and would hold it for ever.
    server.arg("--lock_timeout=1s");
    server.args(["--synchronous_standby_names=", "--archive_mode=off", "--shared_preload_libraries="]);
    run_alone(server, database, sql)?;
    // Each start writes its own. Without these, nobody can start the server by hand and so write outside the log.
    ["postgresql.conf", "pg_hba.conf", "pg_ident.conf"].into_iter().try_for_each(|file| data.remove(file))?;
    Ok(fs::remove_dir_all(dir.join("run"))?)
}

/// Runs `pg_checksums` on files that a server has closed in good order.
pub fn checksums(programs: &Programs, data: &OpenFolder, action: &str) -> Result<(), Error> {
    let mut command = programs.command("pg_checksums");
    pass_on(&mut command, [data.descriptor()]);
    command.args([action, "--no-sync"]).arg(data.path());
    run(command, "").map(drop)
}

pub fn control_data(programs: &Programs, data: &OpenFolder) -> Result<ControlData, Error> {
    let mut command = programs.command("pg_controldata");
    pass_on(&mut command, [data.descriptor()]);
    command.arg(data.path());
    let damaged = || Error::Damaged("the control file is missing or fails its checksum".into());
    if !data.join("global/pg_control").metadata().is_ok_and(|file| file.len() >= CONTROL_FILE_BYTES) {
        return Err(damaged());
    }
    // The control file of a base backup is newer than its other files.
    let label = data.file("backup_label", fs::File::options().read(true))?;
    let label = label.map(|file| io::BufReader::new(file).lines().next().transpose()).transpose()?.flatten();
    let start = label.as_ref().and_then(|line| line.strip_prefix("START WAL LOCATION: ")?.split(' ').next());
    // A wrong checksum gets only a warning, which the versions print in different places.
    let text = run_with_warnings(command, "")?.concat();
    if text.contains("CRC checksum does not match") {
        return Err(damaged());
    }
    let field = |name: &str| Some(text.lines().find_map(|line| line.strip_prefix(name))?.trim());
    let read = || {
        let checksums = Checksums {
            page_bytes: field("Database block size:")?.parse().ok()?,
            pages_per_file: field("Blocks per segment of large relation:")?.parse().ok()?,
        };
        Some(ControlData {
            system: field("Database system identifier:")?.parse().ok()?,
            checkpoint: field("Latest checkpoint location:")?.parse().ok()?,
            redo: start.or(field("Latest checkpoint's REDO location:"))?.parse().ok()?,
            timeline: field("Latest checkpoint's TimeLineID:")?.parse().ok()?,
            limits: Option::from_iter(
                LIMITS.map(|(_, name)| field(&format!("{name} setting:"))?.parse().ok()),
            )?,
            checksums: (field("Data page checksum version:")? != "0").then_some(checksums),
        })
    };
    read().ok_or_else(damaged)
}

/// Runs [`control_data`] only when its answer can have changed. Starting a program forks the store, which holds up its commits.
#[derive(Default)]
pub struct ControlWatch {
    /// The control file, and whether the folder was a base backup.
    seen: (Vec<u8>, bool),
    control: Option<ControlData>,
}

impl ControlWatch {
    /// What the control file says, unless it cannot be read. The server may be writing it at this moment.
    pub fn read(&mut self, programs: &Programs, data: &OpenFolder) -> Option<&ControlData> {
        let mut now = (Vec::new(), data.join("backup_label").exists());
        let file = data.file("global/pg_control", fs::File::options().read(true)).ok()??;
        file.take(CONTROL_FILE_BYTES).read_to_end(&mut now.0).ok()?;
        if self.control.is_none() || self.seen != now {
            (self.seen, self.control) = (now, control_data(programs, data).ok());
        }
        self.control.as_ref()
    }
}

/// Has a `pg_basebackup` command copy its server into the empty folder `copy`, with the WAL that the copy needs. That is not yet durable.
pub fn base_backup(mut command: Command, copy: &OpenFolder) -> Result<(), Error> {
    pass_on(&mut command, [copy.descriptor()]);
    command
        .args(["--checkpoint=fast", "--wal-method=stream", "--no-sync", "--manifest-checksums=none", "-D"])
        .arg(copy.path());
    run(command, "").map(drop)
}

/// Has a server send a base backup as a tar archive, which `take` gets in steps. Returns the program's messages.
pub fn stream_base_backup(
    programs: &Programs,
    server: &Server,
    options: &[&str],
    mut take: impl FnMut(&[u8]) -> io::Result<()>,
) -> Result<String, Error> {
    let mut command = client(programs, server, "pg_basebackup");
    command.args(["--format=tar", "--pgdata=-", "--no-manifest", "--no-estimate-size"]).args(options);
    let mut child = command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let (mut archive, messages) = child.stdout.take().zip(child.stderr.take()).expect("they are piped");
    // A larger pipe only saves time, and the system may refuse it.
    let _ = rustix::pipe::fcntl_setpipe_size(&archive, STEP_BYTES);
    let messages = std::thread::Builder::new().spawn(|| io::read_to_string(messages))?;
    let mut step = Vec::with_capacity(STEP_BYTES);
    let taken = loop {
        step.clear();
        let read = (&mut archive).take(STEP_BYTES as u64).read_to_end(&mut step);
        if let ended @ (Ok(0) | Err(_)) =
            read.and_then(|bytes| if bytes == 0 { Ok(0) } else { take(&step).map(|()| bytes) })
        {
            break ended;
        }
    };
    drop(archive);
    let (status, messages) = (child.wait()?, messages.join().expect("reading does not panic")?);
    match taken {
        Ok(_) if status.success() => Ok(messages),
        Ok(_) => Err(Error::Refused(format!("{status}: {}", messages.trim()))),
        Err(error) => Err(Error::Refused(format!("{error}: {}", messages.trim()))),
    }
}

/// A program that logs in to a running server.
pub fn client(programs: &Programs, server: &Server, program: &str) -> Command {
    let (mut command, folder) = (programs.command(program), server.run.folder());
    pass_on(&mut command, [folder.descriptor()]);
    command.arg("--host").arg(folder.path()).args([
        "--port",
        &server.port.to_string(),
        "--username",
        STORE_ROLE,
        "--no-password",
    ]);
    command
}

/// Every character is written as its number, so that none can end the quotation or the line.
pub fn quote(text: &str, mark: char) -> String {
    let escaped: String = text.chars().map(|character| format!("\\+{:06X}", u32::from(character))).collect();
    format!("U&{mark}{escaped}{mark}")
}
