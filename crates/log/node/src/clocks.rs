//! The cluster's time of day, from which the primary takes commit times, and whose clock is far from it.
//!
//! Each log node asks the others for the time now and then, and carries their answers forward by its monotonic
//! clock. The cluster's time is the voters' median, so no minority of them can move it. Nothing waits for these
//! answers, and no decision about safety rests on them.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use synod_client::Client;
use synod_client::protocol::{Answer, Question};
use synod_paxos::Time;
use synod_types::{MemberId, Timestamp};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, timeout};

use crate::node::Shared;
use crate::serve::Relay;

/// How often the peers are asked. A peer that connects is also asked at once.
const ASK_EVERY: Duration = Duration::from_secs(10);

/// An answer that took longer is ignored, so that the delay cannot make a good clock look wrong.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// How long the answer of a peer that has fallen silent is carried forward. A monotonic clock drifts by a
/// fraction of a second in that time.
const KEEP_FOR: Duration = Duration::from_secs(3600);

/// What the other members' clocks said.
#[derive(Default)]
pub struct Clocks {
    /// Each peer's last answer, and when it arrived.
    answers: BTreeMap<MemberId, (Timestamp, Time)>,
    peer_connected: Rc<Notify>,
}

/// The time of day at one moment, by each clock that is known.
pub struct Readings {
    times: Vec<(Timestamp, MemberId)>,
    agreed: Timestamp,
}

impl Clocks {
    /// Has the peers asked now, so that the answer of one that has just connected is in before an election ends.
    pub fn ask_soon(&self) {
        self.peer_connected.notify_one();
    }

    /// The clocks of `peers`, and that of this member, which says `own`.
    pub fn read(
        &self,
        now: Time,
        own: (Timestamp, MemberId),
        peers: &[MemberId],
        votes: impl Fn(MemberId) -> bool,
    ) -> Readings {
        let carried_forward = peers.iter().filter_map(|&peer| {
            let &(time, heard_at) = self.answers.get(&peer)?;
            let age = now.saturating_sub(heard_at);
            (age <= KEEP_FOR).then(|| (time.after(age), peer))
        });
        let mut times: Vec<_> = carried_forward.chain([own]).collect();
        times.sort();
        let into_middle = |time: Timestamp, counts: &dyn Fn(MemberId) -> bool| {
            let counted = Vec::from_iter(times.iter().filter(|it| counts(it.1)).map(|it| it.0));
            match counted.len() {
                0 => time,
                count => time.clamp(counted[(count - 1) / 2], counted[count / 2]),
            }
        };
        let agreed = into_middle(into_middle(own.0, &|_| true), &votes);
        Readings { times, agreed }
    }
}

impl Readings {
    /// The voters' median. The other members' clocks break a tie, and failing that this member's own.
    pub fn cluster_time(&self) -> Timestamp {
        self.agreed
    }

    /// The members whose clocks are far from the cluster's time, and by how many seconds they are ahead.
    pub fn wrong(&self) -> Vec<(MemberId, i64)> {
        let agreed = self.cluster_time();
        let seconds_ahead =
            |time: Timestamp| ((i128::from(time.0) - i128::from(agreed.0)) / 1_000_000) as i64;
        let far = self.times.iter().filter(|(time, _)| time.distance(agreed) > Timestamp::TOLERANCE);
        far.map(|&(time, member)| (member, seconds_ahead(time))).collect()
    }
}

/// Asks the peers for the time, for as long as the node runs.
pub async fn compare(node: Shared) {
    let (relay, peer_connected) =
        (Relay::default(), node.look(|state, _| state.clocks.peer_connected.clone()));
    loop {
        for (member, _) in node.look(|state, _| state.peers(&node.config)) {
            if let Some(client) = relay.client(&node, member) {
                spawn_local(ask(node.clone(), member, client));
            }
        }
        let _ = timeout(ASK_EVERY, peer_connected.notified()).await;
    }
}

async fn ask(node: Shared, member: MemberId, client: Client) {
    let asked_at = Instant::now();
    // The time is checked again because the timeout lets an answer through if this process was paused.
    if let Ok(Ok(Answer::Time(time))) = timeout(ANSWER_WITHIN, client.ask(&Question::Time)).await
        && asked_at.elapsed() <= ANSWER_WITHIN
    {
        node.update(|state, now| state.clocks.answers.insert(member, (time, now)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: u64 = 24 * 3600;

    /// What member 1 makes of it, if its clock says `own` and its peers' said these a minute ago. All are seconds.
    /// The first three members vote.
    fn judge(own: u64, peers: &[u64]) -> (u64, Vec<(u8, i64)>) {
        let time = |seconds| Timestamp(seconds * 1_000_000);
        let answers = (2..).zip(peers).map(|(peer, &said)| (MemberId::new(peer), (time(said), Time::ZERO)));
        let clocks = Clocks { answers: answers.collect(), ..Clocks::default() };
        let (own, peers) = ((time(own), MemberId::new(1)), [2, 3, 4, 5, 6, 7].map(MemberId::new));
        let readings = clocks.read(Duration::from_secs(60), own, &peers, |it| it.get() <= 3);
        let wrong = readings.wrong().into_iter().map(|(member, ahead)| (member.get(), ahead));
        (readings.cluster_time().0 / 1_000_000, wrong.collect())
    }

    #[test]
    fn one_wrong_clock_of_three_is_named_and_does_not_move_the_time() {
        assert_eq!(judge(1061, &[1000, 999]), (1060, vec![]));
        assert_eq!(judge(1060 + DAY, &[1000, 1000]), (1060, vec![(1, DAY as i64)]));
        assert_eq!(judge(1060, &[1000, 0]), (1060, vec![(3, -1000)]));
    }

    #[test]
    fn only_a_majority_of_the_voters_overrules_a_clock() {
        assert_eq!(judge(1060, &[0]), (1060, vec![(2, -1000)]));
        assert_eq!(judge(1060, &[1000 + DAY]).0, 1060);
        assert_eq!(judge(1060, &[1000, 1000, 0, 0, 0, 0]).0, 1060);
    }
}
