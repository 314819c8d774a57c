//! No number in a message, however large, stops a cluster.
//!
//! A story is played in which every kind of message is sent. At the first of each kind, the cluster
//! is copied once for each number in the envelope, and that copy first gets the message with the
//! number inflated. The numbers are found through serde, so a new field is covered without a change here.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};

use serde_json::Value;
use synod_paxos::{Change, Config, Envelope, Message, Role};
use synod_sim::script::{A, B, C, Cluster, LEASE, TICK};
use synod_types::{Epoch, Identity, MemberId, Record, Serial};

/// Near the end of the range, and in its middle. The last digit is kept, since an epoch's names its leader.
const ABSURD: [u64; 2] = [u64::MAX / 10 * 10 - 10, 1_000_000_000_000_000_000];

/// Too small to be told from an honest number. For epochs that must do no harm either.
const LARGE: u64 = 100_000_000_000;

/// The log's content, which nobody but its author can check. A member that forges it is not tolerated.
const CONTENT: [&str; 4] = ["/body", "/vote", "/checksum", "/number"];

/// The JSON pointer of every number in `value`, except [`CONTENT`].
fn numbers(value: &Value, pointer: &str) -> Vec<String> {
    let below = |(key, value): (String, &Value)| numbers(value, &format!("{pointer}/{key}"));
    match value {
        _ if CONTENT.iter().any(|field| pointer.ends_with(field)) => Vec::new(),
        Value::Number(_) => vec![pointer.into()],
        Value::Array(items) => {
            items.iter().enumerate().map(|(at, item)| (at.to_string(), item)).flat_map(below).collect()
        }
        Value::Object(fields) => {
            fields.iter().map(|(key, value)| (key.clone(), value)).flat_map(below).collect()
        }
        _ => Vec::new(),
    }
}

/// Each copy of `envelope` that has one number inflated and still decodes, with that number's name.
fn inflated(envelope: &Envelope) -> Vec<(String, Envelope)> {
    let original = serde_json::to_value(envelope).unwrap();
    let mut copies = Vec::new();
    for pointer in numbers(&original, "") {
        let is_epoch =
            !pointer.contains("/base/") && (pointer.ends_with("epoch") || pointer.ends_with("promised"));
        for size in ABSURD.into_iter().chain(is_epoch.then_some(LARGE)) {
            let mut copy = original.clone();
            let number = copy.pointer_mut(&pointer).unwrap();
            *number = (size + number.as_u64().unwrap_or(0) % 10).into();
            copies.extend(serde_json::from_value(copy).map(|copy| (format!("{pointer} = {size}"), copy)));
        }
    }
    copies
}

fn kind(envelope: &Envelope) -> String {
    let name: String =
        format!("{:?}", envelope.message).chars().take_while(char::is_ascii_alphabetic).collect();
    let Message::Accept(accept) = &envelope.message else { return name };
    match accept.slice.entries.first().map(|entry| &entry.record) {
        _ if accept.slice.base.is_some() => "Accept of a base".into(),
        Some(Record::Batch(_)) => "Accept of a batch".into(),
        Some(Record::Epoch { .. }) => "Accept of an epoch".into(),
        Some(Record::Membership(_)) => "Accept of a membership".into(),
        None => name,
    }
}

fn primary(cluster: &Cluster) -> Option<MemberId> {
    let holds_lease = |&member: &MemberId| {
        let core = cluster.core(member);
        cluster.role(member) == Role::Leader && core.primary(cluster.now) == Some((core.promised(), member))
    };
    [A, B, C].into_iter().find(holds_lease)
}

/// A payment gets to every member, and so does another after the primary has restarted.
fn assert_recovers(mut cluster: Cluster) {
    for _ in 0..2 {
        let settled = (0..40).find_map(|_| {
            cluster.run_for(LEASE / 10, &[A, B, C]);
            let leader = primary(&cluster)?;
            let base = cluster.core(leader).base();
            let is_level = |member| {
                cluster.core(member).base() == base && base.membership.is_voter(cluster.core(member).node())
            };
            [A, B, C].into_iter().all(is_level).then_some(leader)
        });
        let leader = settled.expect("the cluster does not recover");
        let payment = cluster.append(leader);
        cluster.settle(&[A, B, C]);
        assert_eq!(cluster.committed(), payment);
        cluster.machine(leader).disk.verified = false;
        cluster.restart(leader);
        [A, B, C]
            .into_iter()
            .for_each(|member| cluster.step(member, |core, now| core.handle_peer_down(now, leader)));
    }
}

struct Story {
    cluster: Cluster,
    kinds: BTreeSet<String>,
    harmful: Vec<String>,
}

impl Story {
    /// As [`Cluster::run_for`], with a look at each message before it arrives.
    fn run(&mut self, ticks: u32, among: &[MemberId]) {
        for _ in 0..ticks {
            self.cluster.now += TICK;
            for &member in among {
                self.cluster.step(member, |core, now| core.renew(now, core.promised()).is_ok());
            }
            while !self.cluster.in_flight.is_empty() {
                let (to, envelope) = self.cluster.in_flight.remove(0);
                if among.contains(&to) && among.contains(&envelope.from.node.member) {
                    self.try_inflated(to, &envelope);
                    self.cluster.receive(to, [envelope]);
                }
            }
        }
    }

    fn try_inflated(&mut self, to: MemberId, envelope: &Envelope) {
        if !self.kinds.insert(kind(envelope)) {
            return;
        }
        for (change, forged) in inflated(envelope) {
            let mut cluster = self.cluster.clone();
            let attempt = move || {
                cluster.receive(to, [forged, envelope.clone()]);
                assert_recovers(cluster);
            };
            if catch_unwind(AssertUnwindSafe(attempt)).is_err() {
                self.harmful.push(format!("{}: {change}", kind(envelope)));
            }
        }
    }
}

#[test]
fn no_number_in_any_message_stops_the_cluster() {
    let config = Config { window_bytes: 0, ..Cluster::config() };
    let mut cluster = Cluster::new(3, config);
    cluster.sends_probes = true;
    let mut story = Story { cluster, kinds: BTreeSet::new(), harmful: Vec::new() };
    story.run(1000, &[A, B, C]);
    assert_eq!(primary(&story.cluster), Some(A));

    // C misses a payment and a change of membership, and is brought level with a base.
    story.cluster.append(A);
    story.cluster.read(B);
    story.run(10, &[A, B]);
    let revocation = Change::Revoke(Identity::Router, Serial::default().renewed());
    story.cluster.step(A, |core, now| core.change_membership(now, revocation)).unwrap();
    story.run(10, &[A, B]);
    story.run(300, &[A, B, C]);

    // It misses another, and fetches that when it is elected. A learns late that it has been deposed.
    story.cluster.append(A);
    story.run(10, &[A, B]);
    story.cluster.campaign(C);
    story.run(10, &[B, C]);
    story.cluster.append(A);
    story.run(300, &[A, B, C]);

    // A message from before B's reboot arrives after it, and is answered with a testimony.
    story.cluster.read(B);
    let late = story.cluster.intercept(B, C);
    story.cluster.machine(B).disk.verified = false;
    story.cluster.restart(B);
    story.run(300, &[A, B, C]);
    story.cluster.receive(C, late);
    story.run(10, &[A, B, C]);

    assert_eq!(story.harmful, [""; 0]);
    assert_eq!(story.kinds.len(), 20, "{:?}", story.kinds);
}

#[test]
fn a_member_that_is_implausibly_far_behind_still_catches_up() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.sends_probes = true;
    cluster.read(C);
    let from_c = cluster.intercept(C, A).remove(0);
    for _ in 0..5 {
        let promised = Epoch(cluster.core(A).promised().0 + 10 * LARGE);
        for to in [A, B] {
            cluster.receive(to, [Envelope { message: Message::Preempted { promised }, ..from_c.clone() }]);
        }
        cluster.run_for(LEASE * 3, &[A, B]);
    }
    assert!(cluster.core(A).promised().0 > 50 * LARGE && cluster.core(C).promised().0 < 100);
    assert_recovers(cluster);
}
