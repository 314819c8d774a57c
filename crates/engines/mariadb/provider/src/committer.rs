//! Commits the sessions' chosen transactions one after another on one thread, so that the commit order never waits
//! for a thread to wake. A session is woken once, when its transaction is committed.

use std::io;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::Builder;

use wsrep::{Finished, Loan};

pub struct Committer(Sender<Vec<Loan>>);

impl Committer {
    pub fn start() -> io::Result<Self> {
        let ((chosen, to_commit), (committed, to_wake)) = (channel(), channel());
        Builder::new().name("synod-commit".into()).spawn(move || commit(to_commit, committed))?;
        Builder::new().name("synod-wake".into()).spawn(move || to_wake.iter().for_each(drop))?;
        Ok(Self(chosen))
    }

    /// Takes sessions whose transactions are chosen, in the order of the log.
    pub fn add(&self, sessions: Vec<Loan>) {
        if !sessions.is_empty() {
            self.0.send(sessions).expect("the committer never ends");
        }
    }
}

fn commit(chosen: Receiver<Vec<Loan>>, committed: Sender<Finished>) {
    for sessions in chosen {
        // Waking a session costs a good part of a commit, so another thread does that while there is more to do.
        let is_alone = sessions.len() == 1;
        for finished in sessions.into_iter().map(Loan::run) {
            match is_alone {
                true => drop(finished),
                false => committed.send(finished).expect("the waker never ends"),
            }
        }
    }
}
