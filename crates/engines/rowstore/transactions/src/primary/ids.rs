//! Hands out the numbers in transaction IDs. Each is sequenced at most once, and never after it was
//! *fenced*, that is, after somebody who asked for its outcome was promised that it will not commit.
//!
//! A transaction that asks for no ID gets the next number as it is sequenced, so the numbers in
//! the log are dense but for reservations that were never used.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use synod_types::TxnId;
use tokio::sync::watch;

use super::Primary;
use crate::{Error, Result};

/// The most numbers that are remembered as fenced before they were handed out. Only made-up IDs get here.
/// Beyond this many, those who ask about them get no promise.
const MAX_BARRED: usize = 1 << 16;

/// How long a transaction is spared after the first lookup of its doubtful ID. It may be the lost payment itself, whose locks keep the retry out.
const SPARED_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct IdAllocator {
    last: u64,
    reserved: HashMap<u64, Reserved>,
    barred: BTreeSet<u64>,
}

struct Reserved {
    user: Arc<str>,
    /// Tells the reservation when it is fenced.
    fenced: watch::Sender<bool>,
    /// See [`Reservation::spare`].
    spared: Weak<()>,
    spared_since: Option<Instant>,
}

impl IdAllocator {
    pub fn fresh(&mut self) -> u64 {
        self.last += 1;
        while self.barred.remove(&self.last) {
            self.last += 1;
        }
        self.last
    }

    pub fn reserve(&mut self, primary: &Primary, user: Arc<str>) -> Reservation {
        let (number, (sender, fenced)) = (self.fresh(), watch::channel(false));
        self.reserved
            .insert(number, Reserved { user, fenced: sender, spared: Weak::new(), spared_since: None });
        Reservation {
            id: TxnId { epoch: primary.epoch(), number },
            is_doubtful: false,
            fenced,
            primary: primary.clone(),
        }
    }

    pub fn redeem(&mut self, primary: &Primary, reservation: &Reservation) -> Result<u64> {
        if reservation.id.epoch != primary.epoch() {
            return Err(Error::NotPrimary);
        }
        let id = if reservation.is_doubtful { reservation.id.sequel() } else { reservation.id };
        self.reserved.remove(&reservation.id.number).map(|_| id.number).ok_or(Error::Fenced)
    }

    /// Returns whether `number` is now sure not to be sequenced in future.
    pub fn fence(&mut self, number: u64, user: Option<&str>) -> bool {
        if let Entry::Occupied(mut reserved) = self.reserved.entry(number) {
            if user.is_some_and(|user| user != &*reserved.get().user)
                || (reserved.get().spared.strong_count() > 0
                    && reserved.get_mut().spared_since.get_or_insert_with(Instant::now).elapsed()
                        < SPARED_FOR)
            {
                return false;
            }
            reserved.remove().fenced.send_replace(true);
        }
        if number > self.last && self.barred.len() < MAX_BARRED {
            self.barred.insert(number);
        }
        number <= self.last || self.barred.contains(&number)
    }
}

/// An ID held ahead of its commit.
///
/// A fenced reservation stays with its session and fails every commit. Otherwise statements that
/// were delayed on their way could commit under another ID after the client was told "aborted".
pub struct Reservation {
    id: TxnId,
    is_doubtful: bool,
    fenced: watch::Receiver<bool>,
    primary: Primary,
}

impl Reservation {
    /// The ID.
    pub fn id(&self) -> TxnId {
        self.id
    }

    /// It may or may not be meant for the session's next commit, so that goes under its [sequel](TxnId::sequel).
    pub fn cast_doubt(&mut self) {
        self.is_doubtful = true;
    }

    /// Whether that is so.
    pub fn is_doubtful(&self) -> bool {
        self.is_doubtful
    }

    /// While the result lives, it is fenced only once lookups have waited for `SPARED_FOR`.
    pub fn spare(&self) -> Arc<()> {
        let token = Arc::new(());
        if let Some(reserved) = self.primary.0.sequencer.lock().ids.reserved.get_mut(&self.id.number) {
            reserved.spared = Arc::downgrade(&token);
        }
        token
    }

    /// Whether someone has been promised that it will never commit.
    pub fn is_fenced(&self) -> bool {
        *self.fenced.borrow()
    }

    /// Tells the same to another thread.
    pub fn fence_probe(&self) -> impl Fn() -> bool + Send + use<> {
        let fenced = self.fenced.clone();
        move || *fenced.borrow()
    }

    /// Resolves when it is fenced.
    pub async fn fenced(&self) {
        if self.fenced.clone().wait_for(|fenced| *fenced).await.is_err() {
            std::future::pending().await
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        // A closed channel means that it was redeemed or fenced, and is listed no more.
        if self.fenced.has_changed().is_ok() {
            self.primary.0.sequencer.lock().ids.reserved.remove(&self.id.number);
        }
    }
}
