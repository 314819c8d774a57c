//! Telling routers and stores who is primary: at once when that changes, and now and then as a heartbeat.
//! Routers say in return which members they cannot reach.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use synod_client::View;
use synod_net::{Caller, Connection, Error};
use synod_paxos::Complaints;
use synod_types::MemberId;
use tokio::sync::watch;
use tokio::time::timeout;

/// All routers together get a heartbeat this often at most. It only tells a router that a silent
/// node is still there; no failover waits for it.
const HEARTBEAT_EVERY: Duration = Duration::from_millis(2);

/// A router repeats its complaint more often than this, unless it is frozen or cut off itself.
const COMPLAINT_LASTS: Duration = Duration::from_secs(3);

/// A router whose machine has not taken a heartbeat for this long no longer counts. It would seem content with every member.
const LOST_AFTER: Duration = Duration::from_secs(3);

/// The routers that are being served.
#[derive(Default)]
pub struct Routers(Arc<Mutex<Roll>>);

#[derive(Default)]
struct Roll {
    admitted: u64,
    present: u32,
    /// By the router's number: when it last complained, and which members it could not reach.
    complaints: BTreeMap<u64, (Instant, BTreeSet<MemberId>)>,
}

/// One of them. It counts until this is dropped.
pub struct Router {
    roll: Arc<Mutex<Roll>>,
    number: u64,
}

impl Routers {
    pub fn admit(&self) -> Router {
        let mut roll = self.0.lock();
        roll.admitted += 1;
        roll.present += 1;
        Router { roll: self.0.clone(), number: roll.admitted }
    }

    /// How many there are, unless there has never been one.
    pub fn count(&self) -> Option<u32> {
        let roll = self.0.lock();
        (roll.admitted > 0).then_some(roll.present)
    }

    /// The members that any of them cannot reach.
    pub fn complaints(&self) -> Complaints {
        let (mut roll, mut counts) = (self.0.lock(), BTreeMap::<MemberId, u32>::new());
        roll.complaints.retain(|_, (at, _)| at.elapsed() < COMPLAINT_LASTS);
        for &member in roll.complaints.values().flat_map(|(_, members)| members) {
            *counts.entry(member).or_default() += 1;
        }
        Complaints { routers: roll.present, against: counts }
    }
}

impl Drop for Router {
    fn drop(&mut self) {
        let mut roll = self.roll.lock();
        roll.present -= 1;
        roll.complaints.remove(&self.number);
    }
}

pub async fn serve(
    caller: Caller,
    mut views: watch::Receiver<View>,
    router: Option<Router>,
) -> Result<(), Error> {
    if router.is_some() {
        caller.set_user_timeout(LOST_AFTER)?;
    }
    let Connection { sender, mut receiver, .. } = caller.into_connection();
    let tell = async {
        loop {
            let view = views.borrow_and_update().clone();
            let count = router.as_ref().map_or(0, |router| router.roll.lock().present);
            let interval = view.lease.max(HEARTBEAT_EVERY * count);
            sender.send(&(view, interval)).await?;
            if let Ok(Err(_)) = timeout(interval, views.changed()).await {
                return Err(Error::Closed);
            }
        }
    };
    let listen = async {
        loop {
            let unreached: Vec<MemberId> = receiver.recv().await?;
            let Some(Router { roll, number }) = &router else { return Ok(()) };
            roll.lock().complaints.insert(*number, (Instant::now(), BTreeSet::from_iter(unreached)));
        }
    };
    tokio::select! { ended = tell => ended, ended = listen => ended }
}
