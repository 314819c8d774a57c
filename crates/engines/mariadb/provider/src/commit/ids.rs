//! Hands out the numbers in transaction IDs. Each is sequenced at most once, and never after it was *fenced*, that
//! is, after somebody who asked for its outcome was promised that it will not commit.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::session::shared::Session;

/// The most numbers that are remembered as fenced before they were handed out. Only made-up IDs get here. Beyond
/// this many, those who ask about them get no promise.
const MAX_BARRED: usize = 1 << 16;

/// How long a transaction is spared after the first lookup of its doubtful ID. It may be the lost payment itself, whose locks keep the retry out.
const SPARED_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Ids {
    last: u64,
    reserved: HashMap<u64, Reserved>,
    barred: BTreeSet<u64>,
}

struct Reserved {
    session: Arc<Session>,
    /// The user who asked for it, since a session can change its user.
    owner: Arc<str>,
    spared_since: Option<Instant>,
}

impl Ids {
    pub fn fresh(&mut self) -> u64 {
        self.last += 1;
        while self.barred.remove(&self.last) {
            self.last += 1;
        }
        self.last
    }

    pub fn reserve(&mut self, session: Arc<Session>, owner: Arc<str>) -> u64 {
        let number = self.fresh();
        self.reserved.insert(number, Reserved { session, owner, spared_since: None });
        number
    }

    /// Ends a reservation, to use its number or to give it up.
    pub fn redeem(&mut self, number: u64) {
        self.reserved.remove(&number);
    }

    /// Returns whether `number` is now sure not to be sequenced in future. A session whose number is fenced commits
    /// nothing more: its delayed statements could otherwise get in under another ID.
    pub fn fence(&mut self, number: u64, user: Option<&str>) -> bool {
        if let Some(Reserved { session, owner, spared_since }) = self.reserved.get_mut(&number) {
            if user.is_some_and(|user| user != &**owner)
                || (session.is_spared(number)
                    && spared_since.get_or_insert_with(Instant::now).elapsed() < SPARED_FOR)
            {
                return false;
            }
            session.fence();
        }
        if number > self.last && self.barred.len() < MAX_BARRED {
            self.barred.insert(number);
        }
        number <= self.last || self.barred.contains(&number)
    }
}
