//! What each log node says, and which of that counts.
//!
//! A view does not count if its sender [has been removed](Hearsay), or if its log lacks a forced recovery. Either is still
//! known while those who told of it are away, since the last view of each is kept.
//!
//! Those who know of a removal may never have been heard. So a member that has been forced to vote alone counts only if the
//! router has seen that happen, its files record it, or a second member is in that era too.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use synod_client::{Client, Credentials, Identity, View};
use synod_config::Peer;
use synod_types::{Epoch, Hearsay, MemberId, Serial};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// How long a router that has just started waits for silent members, if those that answer are no majority.
const FIRST_WAIT: Duration = Duration::from_secs(5);

/// A reload may bring the record of a recovery while no view changes.
const WEIGH_EVERY: Duration = Duration::from_secs(1);

/// A member, and an address of its log node.
type Place = (MemberId, String);

pub(crate) struct Views {
    credentials: Credentials,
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
    /// The epoch of its first view.
    first: Option<Epoch>,
    /// The view with the highest epoch that it has sent, and the certificate that it showed then.
    newest: Option<(View, Option<Serial>)>,
}

impl Views {
    pub fn new(credentials: Credentials, peers: &[Peer]) -> Self {
        let filed = peers.iter().map(|peer| (peer.id, peer.log.clone())).collect();
        let waits_until = Some(Instant::now() + FIRST_WAIT);
        let mut views = Self { credentials, filed, watches: BTreeMap::new(), waits_until };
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
                Watch { current: client.watch(), client, is_heard: false, first: None, newest: None }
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

    /// The present views that count, and the highest epoch that their senders have ever reported. Gives nothing while it is
    /// too early to tell.
    pub fn weigh(&mut self) -> Option<(Vec<View>, Epoch)> {
        let (mut present, credentials) = (Vec::new(), &self.credentials);
        for ((member, _), watch) in &mut self.watches {
            let view = watch.current.borrow().clone();
            let is_newest = |view: &&View| watch.newest.as_ref().is_none_or(|(it, _)| it.epoch <= view.epoch);
            if let Some(view) = view.as_ref().filter(is_newest) {
                watch.newest = Some((view.clone(), watch.client.shown()));
                watch.first.get_or_insert(view.epoch);
            }
            let generation = credentials.revoked().oldest_valid(Identity::Member(*member)).generation;
            watch.newest.take_if(|(_, shown)| shown.is_some_and(|shown| shown.generation < generation));
            present.push(view);
        }
        let heard = self.watches.iter().zip(present).filter_map(|((&(member, _), watch), present)| {
            let (newest, shown) = watch.newest.as_ref()?;
            let hearsay = Hearsay { member, shown: *shown, revoked: newest.membership.revoked() };
            let is_doubted = self.is_doubted(member, watch, newest);
            Some((hearsay, (!is_doubted).then_some((newest, present.map(|view| (member, view))))))
        });
        let (hearsay, heard): (Vec<_>, Vec<_>) = heard.unzip();
        let believed = heard.into_iter().zip(Hearsay::believed(&hearsay)).filter(|(_, is)| *is);
        let (newest, present): (Vec<_>, Vec<_>) = believed.filter_map(|(it, _)| it).unzip();
        // A member that has outbid a recovery may have joined it since, in a lower epoch. So each view is judged by itself.
        let all = newest.into_iter().chain(present.iter().flatten().map(|(_, view)| view));
        // The record may be of an election that has followed the recovery, and must not hide what the views say.
        let recorded = Some(credentials.forced()).filter(|it| it.can_be_forced()).unwrap_or_default();
        let recovery = all.clone().map(|view| view.recovery_in_use).fold(recorded, Epoch::max);
        let highest =
            all.filter(|view| !view.has_outbid(recovery)).map(|view| view.epoch).max().unwrap_or_default();

        let latest = highest.max(credentials.forced());
        let counts = |view: &View| !latest.is_forced_since(view.epoch) && !view.has_outbid(recovery);
        let mut views: Vec<_> = present.into_iter().flatten().filter(|(_, view)| counts(view)).collect();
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
        Some((views.into_iter().map(|(_, view)| view).collect(), highest))
    }

    fn is_doubted(&self, member: MemberId, watch: &Watch, view: &View) -> bool {
        let others = self.watches.iter().filter(|((other, _), _)| *other != member);
        let mut epochs = others.filter_map(|(_, other)| Some(other.newest.as_ref()?.0.epoch));
        watch.client.shown().is_some()
            && self.filed.iter().any(|(other, _)| *other != member)
            && view.is_lone_recovery(self.credentials.forced())
            && watch.first.is_some_and(|first| !view.epoch.is_forced_since(first))
            && !epochs.any(|epoch| !view.epoch.is_forced_since(epoch))
    }
}
