//! Reads the chosen log from whichever log node can supply it, through any failover or change of members.

use std::time::{Duration, Instant};

use synod_client::{Client, Credentials, Error as LogError, Outline, Subscription};
use synod_route::Route;
use synod_types::{Batch, Position, Voids};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::coordinates::Point;
use crate::error::{Error, Stranded};
use crate::voids::Heard;

/// The other log nodes get this head start over the primary's, whose loop is on the commit path.
const HEAD_START: Duration = Duration::from_millis(200);
/// How long a query waits for a majority. It is also how often the search for a log node starts over.
const WAIT: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// How long a log node that has a majority may owe a batch. It may have to fetch the largest from a peer first.
const STALL: Duration = Duration::from_secs(30);
/// A quiet log is confirmed this often, or once a lease period if that is shorter.
const CONFIRM_EVERY: Duration = Duration::from_secs(1);
/// Batches that have arrived already are passed on together up to this size, to save a write for each.
const STEP_BYTES: usize = 256 << 10;

pub struct Source {
    pub credentials: Credentials,
    pub route: watch::Receiver<Route>,
    pub lease: Duration,
}

/// Consecutive batches.
pub struct Step {
    pub batches: Vec<Batch>,
    /// The rulings that bear on them, or on the position before them.
    pub voids: Voids,
}

/// What a stream gets from its source.
pub struct Feed {
    pub steps: mpsc::Sender<Step>,
    /// Until when the stream counts as current, because a majority has lately confirmed that no step is missing.
    pub current_until: watch::Sender<Instant>,
}

impl Source {
    /// The outline of the log, with every commit that was acknowledged before this call.
    pub async fn outline(&self) -> Result<Outline, Error> {
        self.reach().await.map(|(_, outline)| outline).ok_or(Error::Unavailable("majority of log nodes"))
    }

    /// The outline, and the void records that the same log node knows of.
    pub async fn outline_and_voids(&self) -> Result<(Outline, Voids), Error> {
        let ask = async {
            let (log, outline) = self.reach().await?;
            let mut views = log.watch();
            let view = timeout(WAIT, views.wait_for(Option::is_some)).await.ok()?.ok()?;
            Some((outline, view.as_ref()?.membership.rulings().voids.clone()))
        };
        ask.await.ok_or(Error::Unavailable("majority of log nodes"))
    }

    /// Sends all that follows `after`, as fast as `feed` takes it, for as long as the log continues it.
    pub async fn follow(&self, mut after: Point, mut heard: Heard, feed: Feed) -> Error {
        loop {
            let mut routes = self.route.clone();
            let epoch = routes.borrow().epoch;
            let relay = async {
                let Some((log, outline)) = self.reach().await else { return Ok(()) };
                self.relay(&log, &outline, &mut after, &mut heard, &feed).await
            };
            // The log node may turn out to be one that was removed or given up.
            let is_astray =
                |route: &Route| route.highest.is_some_and(|it| it < epoch || it.is_forced_since(epoch));
            tokio::select! {
                relayed = relay => match relayed {
                    Err(Stranded::Trimmed { wanted, .. }) if !self.have_all_trimmed(wanted).await => {
                        return Error::Unavailable("log node with the next transaction");
                    }
                    Err(stranded) => return stranded.into(),
                    Ok(()) => {}
                },
                true = async { routes.wait_for(is_astray).await.is_ok() } => {}
            }
            sleep(RETRY_AFTER).await;
        }
    }

    /// A log node calls a position trimmed once a majority lacks it. One that is down may still have it.
    async fn have_all_trimmed(&self, position: Position) -> bool {
        let logs = self.route.borrow().logs.clone();
        let asked = logs.into_iter().map(|(member, address)| {
            let log = Client::of_member(self.credentials.clone(), address, member);
            timeout(WAIT, async move { log.outline().await })
        });
        let outlines = JoinSet::from_iter(asked).join_all().await;
        let lacks = |outline: &Outline| outline.trimmed >= position || outline.epoch_at(position).is_none();
        outlines.iter().all(|it| matches!(it, Ok(Ok(outline)) if lacks(outline)))
    }

    /// The first log node to show that it has a majority and is up to date.
    async fn reach(&self) -> Option<(Client, Outline)> {
        let (route, mut asked) = (self.route.borrow().clone(), JoinSet::new());
        for (member, address) in route.logs {
            let is_primary = route.primary.as_ref().is_some_and(|(primary, _)| *primary == member);
            let log = Client::of_member(self.credentials.clone(), address, member);
            asked.spawn(async move {
                sleep(if is_primary { HEAD_START } else { Duration::ZERO }).await;
                log.outline().await.map(|outline| (log, outline))
            });
        }
        let first = async {
            loop {
                if let Ok(Ok((log, outline))) = asked.join_next().await? {
                    return Some((log, outline));
                }
            }
        };
        timeout(WAIT, first).await.ok()?
    }

    /// Returns `Ok` when it is time to try another log node.
    async fn relay(
        &self,
        log: &Client,
        outline: &Outline,
        after: &mut Point,
        heard: &mut Heard,
        feed: &Feed,
    ) -> Result<(), Stranded> {
        if Point::at(after.position, outline)? != *after {
            return Err(Stranded::GivenUp(after.position));
        }
        let Ok(Ok(mut subscription)) = timeout(WAIT, log.subscribe(after.position)).await else {
            return Ok(());
        };
        loop {
            let arrived = subscription.arrived();
            let first = tokio::select! {
                biased;
                first = subscription.next_or_ruling() => first,
                () = self.until_unfit(log, after.position, feed) => {
                    // A large batch is on its way through a thin link. Another log node would send it from its start.
                    if subscription.arrived() > arrived {
                        continue;
                    }
                    return Ok(());
                }
            };
            let first = match first {
                Ok(Some(batch)) => batch,
                Ok(None) => {
                    heard.learn(subscription.voids(), after.position)?;
                    continue;
                }
                Err(LogError::Trimmed { oldest }) => {
                    return Err(Stranded::Trimmed { wanted: after.position.next(), first: oldest.next() });
                }
                Err(_) => return Ok(()),
            };
            // A recovery may have been forced since the outline was taken.
            if first.after().id.epoch != after.epoch {
                return Err(Stranded::GivenUp(after.position));
            }
            let (batches, is_sound) = gather(first, &mut subscription);
            heard.learn(subscription.voids(), after.position)?;
            let tip = batches.last().expect("it has the first").through();
            let step = Step { batches, voids: heard.bearing_on(after.position..=tip.position) };
            if feed.steps.send(step).await.is_err() {
                return Ok(());
            }
            // Only now, since this may be cancelled while it waits.
            *after = Point { epoch: tip.id.epoch, position: tip.position };
            heard.advance(tip.position);
            if !is_sound {
                return Ok(());
            }
        }
    }

    /// Tells a quiet log from a log node that is frozen or cut off, and returns in the second case.
    async fn until_unfit(&self, log: &Client, delivered: Position, feed: &Feed) {
        let period = self.lease.min(CONFIRM_EVERY);
        let mut up_to_date = Instant::now();
        while up_to_date.elapsed() < STALL {
            sleep(period).await;
            match timeout(self.lease, log.confirm()).await {
                Ok(Ok(head)) if head == delivered => {
                    up_to_date = Instant::now();
                    // The next confirmation is due by then.
                    feed.current_until.send_replace(up_to_date + period + self.lease);
                }
                Ok(Ok(head)) if head > delivered => {}
                _ => return,
            }
        }
    }
}

/// Adds to `first` what has arrived behind it, and says whether the subscription can still be used.
fn gather(first: Batch, subscription: &mut Subscription) -> (Vec<Batch>, bool) {
    let (mut bytes, mut step) = (first.body().len(), vec![first]);
    while bytes < STEP_BYTES {
        match subscription.try_next() {
            Ok(Some(batch)) => {
                bytes += batch.body().len();
                step.push(batch);
            }
            end => return (step, end.is_ok()),
        }
    }
    (step, true)
}
