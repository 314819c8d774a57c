//! Has the server check every page on its disk, by sending a base backup that is thrown away.

use std::io::{self, Read};
use std::process::Stdio;
use std::time::Duration;

use crate::Error;
use crate::instance::Instance;
use crate::server::tools;

const STEP_BYTES: u64 = 1 << 20;
const LOOK_FOR_CHECKPOINT_EVERY: Duration = Duration::from_millis(200);

/// See [`Engine::scrub`](synod_runtime::Engine::scrub).
pub fn run(instance: &Instance, pace: &mut dyn FnMut(u64) -> bool) -> io::Result<()> {
    loop {
        while !(instance.has_whole_pages() && instance.admits_sessions()) {
            std::thread::sleep(LOOK_FOR_CHECKPOINT_EVERY);
            if !pace(0) {
                return Err(io::ErrorKind::Interrupted.into());
            }
        }
        let door = instance.server.memory().door();
        match judged(instance, || read_all(instance, pace)) {
            // A change of role ends a base backup.
            Err(_) if instance.server.memory().door() != door => {}
            result => return result.map_err(io::Error::other),
        }
    }
}

/// Runs a base backup, and has the member rebuilt if that meets a damaged page.
pub fn judged(instance: &Instance, base_backup: impl FnOnce() -> Result<(), Error>) -> Result<(), Error> {
    let has_whole_pages = instance.has_whole_pages();
    base_backup().inspect_err(|error| {
        let complaint = error.to_string();
        let damage =
            complaint.lines().find_map(|line| Some(&line[line.find("checksum verification failed")?..]));
        if let Some(damage) = damage.filter(|_| has_whole_pages) {
            instance.fail(Error::Damaged(damage.into()).into());
        }
    })
}

fn read_all(instance: &Instance, pace: &mut dyn FnMut(u64) -> bool) -> Result<(), Error> {
    let mut command = tools::client(&instance.programs, &instance.server, "pg_basebackup");
    command.args(["--format=tar", "--pgdata=-", "--wal-method=none", "--no-manifest", "--no-estimate-size"]);
    let mut child = command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let (mut copy, complaints) = child.stdout.take().zip(child.stderr.take()).expect("they are piped");
    let complaints = std::thread::Builder::new().spawn(|| io::read_to_string(complaints))?;
    while let Ok(bytes @ 1..) = io::copy(&mut (&mut copy).take(STEP_BYTES), &mut io::sink()) {
        if !pace(bytes) {
            break;
        }
    }
    drop(copy);
    let (status, complaints) = (child.wait()?, complaints.join().expect("reading does not panic")?);
    status.success().then_some(()).ok_or_else(|| Error::Refused(format!("{status}: {}", complaints.trim())))
}
