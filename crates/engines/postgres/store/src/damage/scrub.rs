//! Has the server check every page on its disk, by sending a base backup that is thrown away.

use std::io;
use std::time::Duration;

use crate::Error;
use crate::instance::Instance;
use crate::server::tools;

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
pub fn judged<T>(instance: &Instance, base_backup: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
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
    let discard =
        |bytes: &[u8]| pace(bytes.len() as u64).then_some(()).ok_or(io::ErrorKind::Interrupted.into());
    tools::stream_base_backup(&instance.programs, &instance.server, &["--wal-method=none"], discard).map(drop)
}
