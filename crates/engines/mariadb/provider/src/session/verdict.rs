//! Has a session wait for the log's verdict on its commit, once InnoDB has let its rows go.
//!
//! So a request does nothing more before its commit is chosen, and a refusal reaches the client as an ordinary error.

use wsrep::Thread;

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
        assert!(local.unsettled.replace((unsettled, before)).is_none(), "a session waits for each verdict");
    });
}

/// InnoDB has committed that transaction.
pub(super) fn wait(thread: &Thread) {
    let (unsettled, permit) = with(thread, |local| (local.unsettled.take(), local.permit.take()));
    let (unsettled, before) = unsettled.expect("only what is certified is reported");
    drop(permit);
    thread.transaction().into_iter().for_each(fulltext_turns::end);
    match unsettled.wait(thread) {
        // All that it has seen comes earlier in the log.
        Ok(_) => thread.forget_sight(),
        Err(failure) => {
            with(thread, |local| (local.last_commit, local.request.committed) = before);
            thread.forget_error();
            refuse(thread, failure);
        }
    }
}
