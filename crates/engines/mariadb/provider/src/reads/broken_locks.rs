//! Fails a parallel dump whose `LOCK TABLES` this member has broken.
//!
//! Such a tool locks the tables in one session, and takes a snapshot in each of its others. It need not notice that the first was
//! closed meanwhile, and its snapshots would then be of different positions.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::client_error::{self, ClientError};
use crate::session::shared::Session;

/// Long enough for the tool's next session to log in, and to wait for the majority.
const REFUSED_FOR: Duration = Duration::from_secs(10);

/// The users who have lately lost a session for its locks, and when.
#[derive(Default)]
pub struct BrokenLocks(Mutex<Vec<(String, Instant)>>);

impl BrokenLocks {
    /// `session` is about to be closed, to free what it holds.
    pub fn note(&self, session: &Session) {
        if session.holds_locks() {
            let mut users = self.0.lock();
            users.retain(|(_, when)| when.elapsed() < REFUSED_FOR);
            users.push((session.user.clone(), Instant::now()));
        }
    }

    /// `session` has just taken a snapshot by `START TRANSACTION WITH CONSISTENT SNAPSHOT`.
    pub fn check_snapshot(&self, session: &Session) -> Result<(), ClientError> {
        if !self.0.lock().iter().any(|(user, when)| *user == session.user && when.elapsed() < REFUSED_FOR) {
            return Ok(());
        }
        let why = "another session of this user was just closed for its table locks, so this snapshot may not match those \
                   taken under them; try again in 10 s, and run a dump that locks tables at the primary";
        Err(ClientError::new(client_error::TIMED_OUT, why))
    }
}
