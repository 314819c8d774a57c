//! Transaction numbers: each is sequenced at most once, and never after it was fenced.
//!
//! A transaction that asks for no ID gets the next number as it is sequenced, so the numbers in
//! the log are dense but for reservations that were never used.

use std::collections::{BTreeSet, HashMap};

use synod_types::TxnId;
use tokio::sync::watch;

use super::Primary;
use crate::{Error, Result};

/// Numbers fenced before they were handed out. Only made-up IDs get here; beyond this many, those
/// who ask about them are told nothing.
const MAX_BARRED: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Ids {
    last: u64,
    /// Each tells its reservation when it is fenced.
    reserved: HashMap<u64, watch::Sender<bool>>,
    barred: BTreeSet<u64>,
}

impl Ids {
    pub fn fresh(&mut self) -> u64 {
        self.last += 1;
        while self.barred.remove(&self.last) {
            self.last += 1;
        }
        self.last
    }

    pub fn reserve(&mut self, primary: &Primary) -> Reservation {
        let (number, (sender, fenced)) = (self.fresh(), watch::channel(false));
        self.reserved.insert(number, sender);
        Reservation { id: TxnId { epoch: primary.epoch(), number }, fenced, primary: primary.clone() }
    }

    pub fn redeem(&mut self, primary: &Primary, reservation: &Reservation) -> Result<u64> {
        if reservation.id.epoch != primary.epoch() {
            return Err(Error::NotPrimary);
        }
        self.reserved.remove(&reservation.id.number).map(|_| reservation.id.number).ok_or(Error::Fenced)
    }

    /// Returns whether `number` is now sure not to be sequenced in future.
    pub fn fence(&mut self, number: u64) -> bool {
        if let Some(reservation) = self.reserved.remove(&number) {
            reservation.send_replace(true);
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
    fenced: watch::Receiver<bool>,
    primary: Primary,
}

impl Reservation {
    /// The ID.
    pub fn id(&self) -> TxnId {
        self.id
    }

    /// Whether someone has been promised that it will never commit.
    pub fn is_fenced(&self) -> bool {
        *self.fenced.borrow()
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
