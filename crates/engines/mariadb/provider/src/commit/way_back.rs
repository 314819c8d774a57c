//! The way back for a former primary whose InnoDB has committed what the log has not chosen.
//!
//! None of that is in its files, so the server starts over, and InnoDB's own recovery is the undo.

use std::time::Duration;

use parking_lot::Mutex;
use synod_runtime::Fault;
use wsrep::{Sql, SqlError};

use crate::commit::unflushed;
use crate::park::{POLL, wait_up_to};
use crate::session::shared::Session;
use crate::state::ProviderState;

const WHY: &str = "InnoDB has committed transactions that the log is not known to have chosen";
/// A session that takes longer than this to answer waits for InnoDB, and that for the fence.
pub const TIME_TO_ANSWER: Duration = Duration::from_secs(2);
/// Clients must not wait for a disk that has stalled.
const TIME_TO_WRITE: Duration = Duration::from_secs(5);

/// Stops the member from serving, and has the server restarted. It does not block.
pub fn begin(provider: &'static ProviderState) {
    // The runtime must first deal with any earlier fault, and then opens the engine again or ends the process.
    if provider.process.fault.set(Fault::Restart(WHY.into())).is_ok() {
        provider.tasks.spawn_blocking(move || restart(provider));
    }
}

/// Restarts the server, once its clients have heard what became of their commits.
pub fn restart(provider: &'static ProviderState) -> ! {
    static ONCE: Mutex<()> = Mutex::new(());
    let _once = ONCE.lock();
    let saving = provider.tasks.spawn_blocking(|| unflushed::save(&provider.order));
    let may_query = !provider.server.is_shutting_down();
    let listing =
        may_query.then(|| Sql::spawn(&provider.server, "synod-pages", list_cached_pages).ok()).flatten();
    let may_answer = |session: &Session| session.is_owed_answer() || session.is_at_gate();
    wait_up_to(TIME_TO_ANSWER, || provider.sessions.matching(may_answer).is_empty());
    wait_up_to(TIME_TO_WRITE, || saving.is_finished() && listing.as_ref().is_none_or(|it| it.is_finished()));
    // An operator who stops a store counts on its folder.
    wait_up_to(Duration::MAX, || saving.is_finished() || !provider.server.is_shutting_down());
    provider.process.restart(WHY)
}

/// Has InnoDB write the list with which its next start warms the cache.
fn list_cached_pages(sql: &mut Sql) -> Result<(), SqlError> {
    // InnoDB gives the list this name once it is whole.
    let written = || std::fs::metadata("ib_buffer_pool").and_then(|file| file.modified()).ok();
    let before = written();
    sql.query("SET GLOBAL innodb_buffer_pool_dump_pct = 100, GLOBAL innodb_buffer_pool_dump_now = ON")?;
    while written().is_none_or(|now| Some(now) == before) {
        std::thread::sleep(POLL);
    }
    Ok(())
}
