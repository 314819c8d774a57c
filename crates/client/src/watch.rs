//! Keeping up with who is primary.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::client::Endpoint;
use crate::protocol::Call;
use crate::{Client, View};

const REDIAL_AFTER: Duration = Duration::from_millis(100);

/// The first view is sent at once; after it the limit is two of its lease periods.
const FIRST_VIEW_WITHIN: Duration = Duration::from_secs(2);

impl Client {
    /// This log node's [`View`], kept up to date for as long as a receiver exists.
    /// It is `None` while the node cannot be reached or has fallen silent.
    pub fn watch(&self) -> watch::Receiver<Option<View>> {
        let (publish, views) = watch::channel(None);
        let endpoint = self.0.endpoint.clone();
        tokio::spawn(async move {
            let forever = async {
                loop {
                    relay_views(&endpoint, &publish).await;
                    publish.send_if_modified(|view| view.take().is_some());
                    sleep(REDIAL_AFTER).await;
                }
            };
            tokio::select! { () = forever => {}, () = publish.closed() => {} }
        });
        views
    }
}

async fn relay_views(endpoint: &Endpoint, publish: &watch::Sender<Option<View>>) {
    let Ok(mut connection) = endpoint.dial(Call::Watch, None).await else { return };
    let mut silence = FIRST_VIEW_WITHIN;
    while let Ok(Ok(view)) = timeout(silence, connection.receiver.recv::<View>()).await {
        silence = view.lease.saturating_mul(2);
        publish.send_if_modified(|known| known.replace(view.clone()) != Some(view));
    }
}
