//! Telling routers and stores who is primary: at once when that changes, and now and then as a heartbeat.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use synod_client::View;
use synod_net::{Caller, Error};
use tokio::sync::watch;
use tokio::time::timeout;

/// All routers together get a heartbeat this often at most. It only tells a router that a silent
/// node is still there; no failover waits for it.
const HEARTBEAT_EVERY: Duration = Duration::from_millis(2);

/// Counts the routers that are being served: each holds a clone. The flag says whether there has been one.
#[derive(Default)]
pub struct Routers(Arc<AtomicBool>);

impl Routers {
    pub fn admit(&self) -> Self {
        self.0.store(true, Relaxed);
        Self(self.0.clone())
    }

    pub fn count(&self) -> Option<u32> {
        self.0.load(Relaxed).then(|| Arc::strong_count(&self.0) as u32 - 1)
    }
}

pub async fn serve(
    caller: Caller,
    mut views: watch::Receiver<View>,
    routers: Option<Routers>,
) -> Result<(), Error> {
    let mut connection = caller.into_connection();
    loop {
        let view = views.borrow_and_update().clone();
        let count = routers.as_ref().map_or(0, |routers| Arc::strong_count(&routers.0));
        let interval = view.lease.max(HEARTBEAT_EVERY * count as u32);
        connection.sender.send(&(view, interval)).await?;
        tokio::select! {
            changed = timeout(interval, views.changed()) => if let Ok(Err(_)) = changed {
                return Err(Error::Closed);
            },
            hung_up = connection.receiver.recv::<()>() => return hung_up,
        }
    }
}
