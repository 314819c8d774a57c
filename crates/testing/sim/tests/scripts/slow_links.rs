//! Failovers over links on which a message takes as long as its size demands.

use std::collections::BTreeMap;
use std::time::Duration;

use synod_paxos::{Accept, Envelope, Message, Output, Role, Time};
use synod_sim::script::{A, B, C, Cluster, LEASE, TICK};
use synod_types::{Entry, MemberId};

/// Each pair of members has a link for bulk data, which keeps its order. Other messages take no time.
struct Links {
    megabytes_a_second: usize,
    /// This member's bulk data is lost.
    blocked: Option<MemberId>,
    busy_until: BTreeMap<(MemberId, MemberId), Time>,
    on_the_way: Vec<(Time, MemberId, Envelope)>,
}

impl Links {
    fn new(megabytes_a_second: usize) -> Self {
        Self { megabytes_a_second, blocked: None, busy_until: BTreeMap::new(), on_the_way: Vec::new() }
    }

    fn send(&mut self, now: Time, to: MemberId, sent: Envelope) {
        let bytes = match &sent.message {
            Message::Accept(Accept { slice, .. }) | Message::Fetched { slice, .. } => {
                slice.entries.iter().map(Entry::bytes).sum()
            }
            Message::Ping { padding, .. } => padding.len(),
            _ => return self.on_the_way.push((now, to, sent)),
        };
        if self.blocked == Some(sent.from.node.member) {
            return;
        }
        let until = self.busy_until.entry((sent.from.node.member, to)).or_default();
        *until = now.max(*until) + Duration::from_micros((bytes / self.megabytes_a_second) as u64);
        self.on_the_way.push((*until, to, sent));
    }

    /// Lets one tick pass for the members that are `up`.
    fn tick(&mut self, cluster: &mut Cluster, up: &[MemberId]) {
        cluster.now += TICK;
        let now = cluster.now;
        up.iter().for_each(|&member| cluster.poll(member));
        loop {
            for (to, sent) in std::mem::take(&mut cluster.in_flight) {
                self.send(now, to, sent);
            }
            let Some(due) = self.on_the_way.iter().position(|(at, ..)| *at <= now) else { return };
            let (_, to, sent) = self.on_the_way.remove(due);
            if up.contains(&to) {
                cluster.receive(to, [sent]);
            }
        }
    }

    /// How long it takes until a store is granted the lease, if that is within `limit`.
    fn until_granted(&mut self, cluster: &mut Cluster, up: &[MemberId], limit: Duration) -> Option<Duration> {
        let began = cluster.now;
        up.iter().for_each(|&member| cluster.machine(member).outputs.clear());
        while cluster.now < began + limit {
            self.tick(cluster, up);
            let mut outputs =
                up.iter().flat_map(|&member| std::mem::take(&mut cluster.machine(member).outputs));
            if outputs.any(|output| matches!(output, Output::Granted { .. })) {
                return Some(cluster.now - began);
            }
        }
        None
    }
}

/// The primary, A, crashes in a large commit that has reached only the `holders`.
fn crash_in_a_commit(size: u8, holders: &[MemberId], megabytes: usize) -> Cluster {
    let mut cluster = Cluster::led_by_a(size, Cluster::config());
    let batch = cluster.sequence(A, &vec![0; megabytes * 1_000_000]);
    cluster.step(A, |core, now| core.append(now, batch)).expect("the append is taken");
    holders.iter().for_each(|&holder| cluster.deliver(A, holder));
    cluster.in_flight.clear();
    cluster.sends_probes = true;
    cluster
}

/// How long it takes after such a crash until another store has the lease.
fn failover(size: u8, holders: &[MemberId], megabytes: usize, megabytes_a_second: usize) -> Option<Duration> {
    let mut cluster = crash_in_a_commit(size, holders, megabytes);
    let up = &cluster.members()[1..];
    Links::new(megabytes_a_second).until_granted(&mut cluster, up, 60 * LEASE)
}

/// Fails unless somebody leads within `limit`, with three members and with five, whichever of them hold the entry.
fn assert_every_failover_ends(megabytes: usize, megabytes_a_second: usize, limit: Duration) {
    for size in [3, 5] {
        for set in 0..1 << (size - 1) {
            let holds = |number: &u8| set >> (number - 2) & 1 == 1;
            let holders: Vec<_> = (2..=size).filter(holds).map(MemberId::new).collect();
            let took = failover(size, &holders, megabytes, megabytes_a_second);
            assert!(took.is_some_and(|took| took < limit), "{holders:?} of {size} hold the entry: {took:?}");
        }
    }
}

#[test]
fn a_failover_ends_in_time_though_the_last_entry_takes_longer_to_fetch_than_a_lease_period() {
    for (megabytes, megabytes_a_second) in [(140, 120), (40, 20), (140, 40)] {
        assert_every_failover_ends(megabytes, megabytes_a_second, 10 * LEASE);
    }
}

/// One crossing takes 7 s here, and 5 s.
#[test]
fn a_failover_ends_though_the_last_entry_outlasts_the_patience_of_the_first_leaders() {
    for (megabytes, megabytes_a_second) in [(140, 20), (20, 4)] {
        assert_every_failover_ends(megabytes, megabytes_a_second, 20 * LEASE);
    }
}

/// There is no time for the entry to cross twice.
#[test]
fn a_failover_ends_in_time_though_one_crossing_of_the_last_entry_takes_most_of_it() {
    assert_every_failover_ends(140, 20, 10 * LEASE);
}

/// B holds the last entry, and its bulk data goes nowhere. While A is down, it leads and fails again and again.
/// Once A is back, A and C are a healthy majority, however patient B has become.
#[test]
fn a_leader_whose_links_are_blocked_hands_over_soon_though_it_has_failed_before() {
    for (megabytes, seconds_down, limit) in
        [(1, 25, 5), (1, 40, 5), (5, 100, 10), (40, 30, 10), (40, 100, 10)]
    {
        let mut cluster = crash_in_a_commit(3, &[B], megabytes);
        let mut links = Links { blocked: Some(B), ..Links::new(120) };
        assert_eq!(links.until_granted(&mut cluster, &[B, C], seconds_down * LEASE), None);
        cluster.restart(A);
        let took = links.until_granted(&mut cluster, &[A, B, C], limit * LEASE);
        assert!(took.is_some(), "{megabytes} MB, and A was down for {seconds_down} s");
    }
}

/// Beside such an entry, a blocked link looks like a slow one for a long time.
#[test]
fn a_leader_whose_links_are_blocked_hands_over_in_time_beside_the_largest_entry() {
    for seconds_down in [30, 100] {
        let mut cluster = crash_in_a_commit(3, &[B], 140);
        let mut links = Links { blocked: Some(B), ..Links::new(120) };
        assert_eq!(links.until_granted(&mut cluster, &[B, C], seconds_down * LEASE), None);
        cluster.restart(A);
        assert!(links.until_granted(&mut cluster, &[A, B, C], 10 * LEASE).is_some(), "writes still wait");
    }
}

/// A and one follower choose 30 MB, and A crashes. The other's vote is all that is needed, whichever of them stands first.
#[test]
fn a_failover_does_not_wait_for_chosen_entries_to_cross_a_slow_link() {
    for (holder, entries) in [(B, 300), (C, 300), (B, 1), (C, 1)] {
        let mut cluster = Cluster::led_by_a(3, Cluster::config());
        for _ in 0..entries {
            let batch = cluster.sequence(A, &vec![0; 30_000_000 / entries]);
            cluster.step(A, |core, now| core.append(now, batch)).expect("the append is taken");
            cluster.settle(&[A, holder]);
        }
        cluster.run_for(LEASE / 10, &[A, holder]);
        cluster.sends_probes = true;
        let took = Links::new(1).until_granted(&mut cluster, &[B, C], 60 * LEASE);
        assert!(took.is_some_and(|took| took < 5 * LEASE), "{holder} holds {entries} entries: {took:?}");
    }
}

/// A primary's store would wait for the hole, and the first peer to be asked for it may be the frozen leader.
#[test]
fn a_candidate_that_lacks_chosen_entries_does_not_lead_with_a_hole() {
    for (entries, leader) in [(30, B), (300, C)] {
        let mut cluster = Cluster::led_by_a(3, Cluster::config());
        for _ in 0..entries {
            let batch = cluster.sequence(A, &vec![0; 100_000]);
            cluster.step(A, |core, now| core.append(now, batch)).expect("the append is taken");
            cluster.settle(&[A, C]);
        }
        cluster.run_for(LEASE / 10, &[A, C]);
        cluster.campaign(B);
        cluster.settle(&[B, C]);
        assert_eq!(cluster.role(leader), Role::Leader, "after {entries} entries");
        let has_skipped = cluster.machine(B).outputs.iter().any(|it| matches!(it, Output::Skipped { .. }));
        assert!(!has_skipped, "after {entries} entries");
    }
}

/// A alone holds an entry that cannot cross its link, and has forgotten that. Whichever promise comes first, B does
/// without that entry.
#[test]
fn a_candidate_does_not_wait_for_the_log_of_a_leader_that_has_restarted() {
    for voters in [[A, C], [C, A]] {
        let mut cluster = crash_in_a_commit(3, &[], 1);
        cluster.restart(A);
        cluster.campaign(B);
        voters.into_iter().for_each(|voter| cluster.round_trip(B, voter));
        assert_eq!(cluster.role(B), Role::Leader, "{voters:?}");
    }
}

/// The entry is chosen, so the majority without A has it too.
#[test]
fn a_candidate_that_turns_from_a_restarted_leader_still_adopts_what_is_chosen() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let position = cluster.append(A);
    cluster.settle(&[A, C]);
    cluster.restart(A);
    cluster.campaign(B);
    [A, C].into_iter().for_each(|voter| cluster.round_trip(B, voter));
    cluster.settle(&[B, C]);
    assert_eq!((cluster.role(B), cluster.core(B).base().tip.position), (Role::Leader, position));
}
