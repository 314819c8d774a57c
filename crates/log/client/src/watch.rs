//! Follows one log node's view of who is primary, and reconnects whenever the connection ends.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use synod_net::Connection;
use synod_types::{Level, MemberId};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::protocol::Call;
use crate::{Client, Identity, View};

const REDIAL_AFTER: Duration = Duration::from_millis(100);

/// The longest pause between attempts to connect. A router that a busy node turns away doubles its pause each
/// time, up to this.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// How long to wait for the first view, which the node sends at once. For later views the limit is twice the
/// interval that the node names.
const FIRST_VIEW_WITHIN: Duration = Duration::from_secs(2);

/// An older log node hangs up on a router that says anything.
const HEARS_ROUTERS_FROM: Level = Level(4);

impl Client {
    /// This log node's [`View`], kept up to date for as long as a receiver exists.
    /// It is `None` while the node cannot be reached or has fallen silent. It is first marked as changed when
    /// the node has answered, is of another generation, or is sure not to be running.
    pub fn watch(&self) -> watch::Receiver<Option<View>> {
        self.watch_as_router(watch::channel(Vec::new()).1)
    }

    /// As [`watch`](Self::watch), and tells the node each list of the members whose SQL port this router cannot reach.
    /// The node believes a list for three seconds.
    pub fn watch_as_router(
        &self,
        mut unreached: watch::Receiver<Vec<MemberId>>,
    ) -> watch::Receiver<Option<View>> {
        let (publish, views) = watch::channel(None);
        let client = self.clone();
        tokio::spawn(async move {
            let forever = async {
                let (mut pause, mut is_unknown) = (REDIAL_AFTER, true);
                loop {
                    // A busy node's hang-up can arrive as a reset or a timeout too.
                    let error = client.relay_views(&publish, &mut unreached).await.err();
                    let is_foreign = matches!(error, Some(synod_net::Error::OtherGeneration { .. }));
                    let is_turned_away = error.is_some_and(|error| !error.is_nobody_listening());
                    let is_news = is_foreign || (!is_turned_away && std::mem::take(&mut is_unknown));
                    publish.send_if_modified(|view| view.take().is_some() || is_news);
                    let backs_off = is_turned_away && client.credentials().identity() == Identity::Router;
                    pause = if backs_off { (pause * 2).min(LONGEST_PAUSE) } else { REDIAL_AFTER };
                    // Thousands of routers lose a node at the same instant, and should not return together.
                    sleep(pause * (50 + (RandomState::new().hash_one(()) % 51) as u32) / 100).await;
                }
            };
            tokio::select! { () = forever => {}, () = publish.closed() => {} }
        });
        views
    }

    /// Fails if no connection could be made, and otherwise returns when it has ended.
    async fn relay_views(
        &self,
        publish: &watch::Sender<Option<View>>,
        unreached: &mut watch::Receiver<Vec<MemberId>>,
    ) -> Result<(), synod_net::Error> {
        let Connection { sender, mut receiver, .. } = self.0.endpoint.dial(Call::Watch, None).await?;
        let tell = async {
            while unreached.changed().await.is_ok() {
                let members = unreached.borrow_and_update().clone();
                if publish.borrow().as_ref().is_some_and(|view| view.membership.level() >= HEARS_ROUTERS_FROM)
                {
                    // If this fails, so does the reading.
                    let _ = sender.send(&members).await;
                }
            }
            std::future::pending().await
        };
        let listen = async {
            let mut silence = FIRST_VIEW_WITHIN;
            while let Ok(Ok((view, interval))) = timeout(silence, receiver.recv::<(View, Duration)>()).await {
                silence = interval.saturating_mul(2);
                publish.send_if_modified(|known| known.replace(view.clone()) != Some(view));
            }
        };
        tokio::select! { () = listen => Ok(()), never = tell => never }
    }
}
