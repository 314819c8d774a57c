//! Has a session wait for the log's verdict on its commit, once InnoDB has let its rows go.
//!
//! So a request does nothing more before its commit is chosen, and a refusal reaches the client as an ordinary error.

use wsrep::Thread;

use crate::client_error::ClientError;
use crate::commit::fulltext_turns;
use crate::commit::sequencer::Unsettled;
use crate::session::answers::refuse;
use crate::session::with;

/// The thread's transaction is sequenced. From now on no error may deny its commit, unless the log has refused that.
pub fn expect(thread: &Thread, unsettled: Unsettled) {
    with(thread, |local| {
        let before = (local.last_commit, local.request.committed);
        local.note_commit(unsettled.tip);
        local.note_committer(thread);
        local.gate.note(unsettled.tip.position);
        local.unsettled = Some((unsettled, before));
    });
}

/// InnoDB has committed that transaction.
pub(super) fn after_commit(thread: &Thread) {
    if let Err(failure) = wait(thread) {
        thread.forget_error();
        refuse(thread, failure);
    }
}

/// Waits for the verdict, unless the session has it. If a file fails it, the server may answer without finishing its commit.
pub(super) fn wait(thread: &Thread) -> Result<(), ClientError> {
    let Some((unsettled, before)) = with(thread, |local| local.unsettled.take()) else { return Ok(()) };
    thread.transaction().into_iter().for_each(fulltext_turns::end);
    unsettled
        .wait(thread)
        .inspect_err(|_| with(thread, |local| (local.last_commit, local.request.committed) = before))?;
    // All that it has seen comes earlier in the log.
    thread.forget_sight();
    Ok(())
}
