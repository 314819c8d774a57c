//! Commits the sessions' chosen transactions one after another on one thread, so that the commit order never waits
//! for a thread to wake. A session is woken once, when its transaction is committed.
//!
//! That rests on [loans](ThreadHandoff). Where those cannot be trusted the committer gets none, and each session commits for itself.

use std::io;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::{Builder, available_parallelism};
use std::time::Instant;

use synod_net::BusyPoll;
use wsrep::{Finished, Lending, ThreadHandoff};

/// The server's releases in whose source we have checked that a commit does not depend on its kernel thread.
const CHECKED_RELEASES: [&str; 1] = ["10.11.19"];

/// Whether sessions are to lend their threads, by `mariadb.commit_thread` and the server's release, or else why not.
pub fn lending(setting: Option<bool>, release: &str) -> Result<Lending, &'static str> {
    match setting {
        Some(false) => Err("`mariadb.commit_thread` is false"),
        None if !CHECKED_RELEASES.contains(&release) => {
            Err("this release of the server has not been checked, and `mariadb.commit_thread` is not set")
        }
        _ => Lending::probe(),
    }
}

/// The log polls on three cores already, so the committer does so only in a process that may use this many.
const CORES_TO_POLL: usize = 8;

pub struct Committer(Sender<Chosen>);

struct Chosen {
    sessions: Vec<ThreadHandoff>,
    has_hot_rows: bool,
}

impl Committer {
    pub fn start() -> io::Result<Self> {
        let ((chosen, to_commit), (committed, to_wake)) = (channel(), channel());
        Builder::new().name("synod-commit".into()).spawn(move || commit(to_commit, committed))?;
        Builder::new().name("synod-wake".into()).spawn(move || to_wake.iter().for_each(drop))?;
        Ok(Self(chosen))
    }

    /// Takes sessions whose transactions are chosen, in the order of the log. While rows are hot, the next writer
    /// waits for each commit, so the committer polls for more instead of sleeping.
    pub fn add(&self, sessions: Vec<ThreadHandoff>, has_hot_rows: bool) {
        if !sessions.is_empty() {
            self.0.send(Chosen { sessions, has_hot_rows }).expect("the committer never ends");
        }
    }
}

fn commit(chosen: Receiver<Chosen>, committed: Sender<Finished>) {
    let may_poll = available_parallelism().is_ok_and(|cores| cores.get() >= CORES_TO_POLL);
    let mut busy_poll = BusyPoll::default();
    while let Some(Chosen { sessions, has_hot_rows }) = busy_poll.window().receive(&chosen) {
        if may_poll && has_hot_rows {
            busy_poll.note_round(Instant::now(), false);
        }
        // Waking a session costs a good part of a commit, so another thread does that while there is more to do.
        let is_alone = sessions.len() == 1;
        for finished in sessions.into_iter().map(ThreadHandoff::run) {
            match is_alone {
                true => drop(finished),
                false => committed.send(finished).expect("the waker never ends"),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unchecked_release_lends_no_threads_unless_the_operator_says_so() {
        let lends = |setting, release| lending(setting, release).is_ok();
        assert_eq!([lends(None, "10.11.1"), lends(Some(false), "10.11.19")], [false; 2]);
        assert_eq!([lends(Some(true), "10.11.1"), lends(None, "10.11.19")], [Lending::probe().is_ok(); 2]);
    }
}
