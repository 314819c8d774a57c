//! What each log node says, and which of that counts.
//!
//! A view does not count if its sender [has been removed](Hearsay). No view counts once a member that is believed has gone on
//! to a later generation, since the others may have been given up. Either is still known while those who told of it are
//! away, because the last word of each is kept.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use synod_client::{Client, Credentials, Identity, OlderRecoveries, View};
use synod_config::Peer;
use synod_types::{Epoch, Generation, Hearsay, Level, MemberId, Revocations, Serial};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// How long a router that has just started waits for silent members, if those that answer are no majority.
const FIRST_WAIT: Duration = Duration::from_secs(5);

/// The file that names the generation may change while no view does.
const WEIGH_EVERY: Duration = Duration::from_millis(250);

/// An older row store would not know that a session on a replica wants strong reads.
const READERS_FROM: Level = Level(4);

/// A member, and an address of its log node.
type Place = (MemberId, String);

/// What the log nodes say together.
#[derive(Default)]
pub(crate) struct Weighed {
    /// The present views that count.
    pub views: Vec<View>,
    /// The senders of those views that are fit to read, and in which epoch.
    pub readers: Vec<(MemberId, Epoch)>,
    /// The highest epoch that their senders have ever reported.
    pub highest: Epoch,
    /// What an operator must know, if a forced recovery keeps a member from counting.
    pub advice: Option<String>,
}

pub(crate) struct Views {
    credentials: Credentials,
    /// What every log node is told.
    unreached: watch::Receiver<Vec<MemberId>>,
    /// The generation in which the watches began.
    generation: Generation,
    /// The places in the router's file stay watched, whatever a view says. Otherwise a removed member that answers first
    /// could give false addresses for all the others, and the router would never hear of its removal.
    filed: Vec<Place>,
    watches: BTreeMap<Place, Watch>,
    /// Set until enough members have answered. The first to answer may be one that the others have removed or given up.
    waits_until: Option<Instant>,
}

struct Watch {
    client: Client,
    current: watch::Receiver<Option<View>>,
    /// Whether the node has answered, or been found not to run.
    is_heard: bool,
    /// The view with the highest epoch that it has sent, and the certificate that it showed then.
    newest: Option<(View, Option<Serial>)>,
}

impl Views {
    pub fn new(credentials: Credentials, peers: &[Peer], unreached: watch::Receiver<Vec<MemberId>>) -> Self {
        let filed = peers.iter().map(|peer| (peer.id, peer.log.clone())).collect();
        let waits_until = Some(Instant::now() + FIRST_WAIT);
        let mut views = Self {
            generation: credentials.generation(),
            credentials,
            unreached,
            filed,
            watches: BTreeMap::new(),
            waits_until,
        };
        views.watch([]);
        views
    }

    /// Watches the places in the file, those `learned`, and the members that any view names. It may take one that has
    /// joined since to tell of a removal.
    pub fn watch(&mut self, learned: impl IntoIterator<Item = Place>) {
        let named =
            self.watches.values().flat_map(|it| &it.newest).flat_map(|(view, _)| view.membership.members());
        let newcomers = named.filter(|member| self.filed.iter().all(|(id, _)| *id != member.id));
        let newcomers = newcomers.map(|member| (member.id, member.addresses.log.clone()));
        let wanted: BTreeSet<_> = self.filed.iter().cloned().chain(learned).chain(newcomers).collect();
        self.watches.retain(|place, _| wanted.contains(place));
        for place in wanted {
            self.watches.entry(place).or_insert_with_key(|(member, log)| {
                let client = Client::of_member(self.credentials.clone(), log, *member);
                Watch {
                    current: client.watch_as_router(self.unreached.clone()),
                    client,
                    is_heard: false,
                    newest: None,
                }
            });
        }
    }

    /// Waits until there may be something new to weigh.
    pub async fn changed(&mut self) {
        let changes = self.watches.values_mut().map(|watch| {
            Box::pin(async {
                let _ = watch.current.changed().await;
                watch.is_heard = true;
            })
        });
        let mut changes: Vec<_> = changes.collect();
        let any =
            poll_fn(|context| match changes.iter_mut().any(|it| it.as_mut().poll(context).is_ready()) {
                true => Poll::Ready(()),
                false => Poll::Pending,
            });
        let _ = timeout_at(self.waits_until.unwrap_or(Instant::now() + WEIGH_EVERY), any).await;
    }

    /// Starts afresh if the router's file names a later generation by now. Members that have joined since the router's own
    /// file was written stay watched.
    fn follow_generation(&mut self) {
        // If the file is unreadable, the members still tell of a later generation.
        let _ = self.credentials.reload_generation();
        if self.generation != self.credentials.generation() {
            self.generation = self.credentials.generation();
            let places = std::mem::take(&mut self.watches).into_keys();
            self.watch(places);
        }
    }

    /// Gives nothing while it is too early to tell.
    pub fn weigh(&mut self) -> Option<Weighed> {
        self.follow_generation();
        let (revoked, nothing) = (self.credentials.revoked(), Revocations::default());
        let is_removed = |member, shown: Option<Serial>| {
            shown.is_some_and(|shown| {
                shown.generation < revoked.oldest_valid(Identity::Member(member)).generation
            })
        };
        let mut present = Vec::new();
        for (&(member, _), watch) in &mut self.watches {
            let view = watch.current.borrow().clone();
            let is_newest = |view: &&View| watch.newest.as_ref().is_none_or(|(it, _)| it.epoch <= view.epoch);
            if let Some(view) = view.as_ref().filter(is_newest) {
                watch.newest = Some((view.clone(), watch.client.shown()));
            }
            watch.newest.take_if(|(_, shown)| is_removed(member, *shown));
            present.push(view);
        }
        let newest =
            self.watches.iter().filter_map(|(&(member, _), it)| Some((member, it.newest.as_ref()?.0.epoch)));
        let filed = self.filed.iter().map(|&(member, _)| member);
        let (older, mut advice) =
            (OlderRecoveries::new(&self.credentials, filed.collect(), newest.collect()), None);
        let heard = self.watches.iter().zip(present).filter_map(|((&(member, _), watch), present)| {
            let shown = watch.client.shown();
            if let Some(later) = watch.client.later_generation().filter(|_| !is_removed(member, shown)) {
                let revoked = watch.newest.as_ref().map_or(&nothing, |(view, _)| view.membership.revoked());
                return Some((Hearsay { member, shown, revoked }, Err((member, later))));
            }
            let (newest, shown) = watch.newest.as_ref()?;
            let hearsay = Hearsay { member, shown: *shown, revoked: newest.membership.revoked() };
            if let Some(doubt) = older.doubt(member, newest) {
                advice = Some(doubt);
                return Some((hearsay, Ok((Epoch(0), None))));
            }
            Some((hearsay, Ok((newest.epoch, present.map(|view| (member, view))))))
        });
        let (hearsay, heard): (Vec<_>, Vec<_>) = heard.unzip();
        let believed =
            heard.into_iter().zip(Hearsay::believed(&hearsay)).filter(|(_, is)| *is).map(|(it, _)| it);
        let (epochs, present): (Vec<_>, Vec<_>) = match believed.collect() {
            Ok(believed) => believed,
            Err((member, later)) => {
                self.waits_until = None;
                let advice = format!("at member {member}, {}", self.credentials.explain_generation(later));
                return Some(Weighed { advice: Some(advice), ..Weighed::default() });
            }
        };
        let highest = epochs.into_iter().max().unwrap_or_default();
        let missed = |(member, view): &(_, View)| older.missed(*member, view.epoch, highest);
        let (mut views, behind): (Vec<_>, Vec<_>) =
            present.into_iter().flatten().partition(|it| missed(it).is_none());
        let advice = advice.or_else(|| behind.iter().find_map(missed)).filter(|_| views.is_empty());
        // A member that answers at two addresses is not two witnesses.
        views.sort_by_key(|(member, view)| (*member, Reverse(view.epoch)));
        views.dedup_by_key(|(member, _)| *member);

        if let Some(deadline) = self.waits_until {
            // Those that a view has just named have yet to be asked.
            self.watch([]);
            let members = BTreeSet::from_iter(self.watches.keys().map(|(member, _)| member));
            let is_majority = views.len() > members.len() / 2;
            if !is_majority && self.watches.values().any(|it| !it.is_heard) && Instant::now() < deadline {
                return None;
            }
            self.waits_until = None;
        }
        let fit =
            views.iter().filter(|(_, view)| view.is_fit_to_read && view.membership.level() >= READERS_FROM);
        let readers = fit.map(|(member, view)| (*member, view.epoch)).collect();
        Some(Weighed { readers, views: views.into_iter().map(|(_, view)| view).collect(), highest, advice })
    }
}
