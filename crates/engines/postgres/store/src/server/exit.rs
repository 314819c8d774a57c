//! What it means that the server has exited.

use std::process::ExitStatus;
use std::sync::atomic::Ordering::SeqCst;

use synod_postgres_shared::Memory;
use synod_runtime::Fault;

/// The server's error codes.
const DISK_FULL: &str = "53100";
const IO_ERROR: &str = "58030";
const DAMAGED_PAGE: &str = "XX001";
const LIMIT_TOO_LOW: &str = "22023";
/// The class of errors that come from a lack of memory, of descriptors or the like.
const SHORTAGE: &str = "53";
/// The class of errors that come from a signal.
const INTERVENTION: &str = "57";

/// The fault that the exit stands for. `last_error` is from the server's log.
pub fn fault_of(status: ExitStatus, memory: &Memory, last_error: &str) -> Fault {
    let code = code_of(memory);
    let why = format!("PostgreSQL has stopped ({status}). {last_error}").trim_end().to_owned();
    let (is_in_redo, has_run) =
        (memory.has_failed_in_redo.load(SeqCst) != 0, memory.heartbeat.load(SeqCst) > 0);
    match code.as_str() {
        DISK_FULL => Fault::Full(why),
        IO_ERROR => Fault::Disk(why),
        DAMAGED_PAGE => Fault::Corrupt(why),
        // The primary has a higher limit, which the next start takes over.
        LIMIT_TOO_LOW if is_in_redo => Fault::Restart(why),
        _ if code.starts_with(INTERVENTION) => Fault::Restart(why),
        _ if is_in_redo => Fault::Stalled { why, is_shortage: code.starts_with(SHORTAGE) },
        // Another start would meet the same setting, or the same busy port.
        _ if !has_run && !last_error.is_empty() => Fault::Refused(why),
        _ => Fault::Restart(why),
    }
}

/// Whether the server is stopping because it has met a damaged page.
pub fn has_met_damage(memory: &Memory) -> bool {
    code_of(memory) == DAMAGED_PAGE
}

fn code_of(memory: &Memory) -> String {
    let packed = memory.fatal_error.load(SeqCst);
    (0..5).map(|place| char::from(b'0' + (packed >> (6 * place) & 63) as u8)).collect()
}
