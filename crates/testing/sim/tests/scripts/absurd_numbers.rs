//! No number in a message, however large, stops a cluster.
//!
//! A story is played in which every kind of message is sent. At the first of each kind, the cluster
//! is copied once for each number in the envelope, and that copy first gets the message with the
//! number inflated. The numbers are found through serde, so a new field is covered without a change here.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};

use synod_paxos::{Config, Envelope, Halt, Message, Output, Role};
use synod_sim::script::{A, B, C, Cluster, LEASE};
use synod_types::{Epoch, MemberId};

use crate::every_message::{Arrival, arrivals, kind, numbers, primary};

/// Near the end of the range, and in its middle. The last digit is kept, since an epoch's names its leader.
const ABSURD: [u64; 2] = [u64::MAX / 10 * 10 - 10, 1_000_000_000_000_000_000];

/// Too small to be told from an honest number. For epochs that must do no harm either.
const LARGE: u64 = 100_000_000_000;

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
        // The oracle does not watch a cluster with a liar.
        let chosen =
            if cluster.has_liar { cluster.core(leader).base().tip.position } else { cluster.committed() };
        assert_eq!(chosen, payment);
        assert!(
            [A, B, C].iter().all(|&it| !cluster
                .machine(it)
                .outputs
                .iter()
                .any(|it| matches!(it, Output::Halt(_))))
        );
        cluster.machine(leader).disk.verified = false;
        cluster.restart(leader);
        [A, B, C]
            .into_iter()
            .for_each(|member| cluster.step(member, |core, now| core.handle_peer_down(now, leader)));
    }
}

/// Any number can be an epoch's nonce, and one that differs is the sign of a forked log. So the member that gets it may stop, as
/// for a wrong checksum. No other may, and they must choose a payment without it. It then gets empty folders, as the manual says.
fn replace_if_stopped(cluster: &mut Cluster, misled: MemberId) {
    let halts = |cluster: &mut Cluster, member| {
        let halt = |it: &Output| if let Output::Halt(halt) = it { Some(*halt) } else { None };
        Vec::from_iter(cluster.machine(member).outputs.iter().filter_map(halt))
    };
    let others = Vec::from_iter([A, B, C].into_iter().filter(|&member| member != misled));
    let has_stopped = (0..40).any(|_| {
        !halts(cluster, misled).is_empty() || {
            cluster.run_for(LEASE / 10, &[A, B, C]);
            false
        }
    });
    if has_stopped {
        assert!(matches!(halts(cluster, misled)[0], Halt::Differs { .. }));
        cluster.run_for(4 * LEASE, &others);
        let leader = others.iter().copied().find(|&member| cluster.role(member) == Role::Leader);
        let payment = cluster.append(leader.expect("one of them leads"));
        cluster.settle(&others);
        assert_eq!(cluster.core(leader.unwrap()).base().tip.position, payment);
        cluster.start_empty(misled);
        cluster.run_for(LEASE, &[A, B, C]);
        cluster.fill(misled);
    }
    others.into_iter().for_each(|member| assert_eq!(halts(cluster, member), []));
}

#[test]
fn no_number_in_any_message_stops_the_cluster() {
    let (mut kinds, mut harmful) = (BTreeSet::new(), Vec::new());
    for Arrival { cluster, to, envelope } in &arrivals(Config { window_bytes: 0, ..Cluster::config() }) {
        if !kinds.insert(kind(envelope)) {
            continue;
        }
        for (change, forged) in inflated(envelope) {
            let mut cluster = cluster.clone();
            let is_nonce_of_epoch = change.contains("/slice/")
                && ["/nonce ", "/opened_with "].iter().any(|it| change.contains(it));
            let attempt = move || {
                cluster.has_liar |= is_nonce_of_epoch;
                cluster.receive(*to, [forged, envelope.clone()]);
                if is_nonce_of_epoch {
                    replace_if_stopped(&mut cluster, *to);
                }
                assert_recovers(cluster);
            };
            if catch_unwind(AssertUnwindSafe(attempt)).is_err() {
                harmful.push(format!("{}: {change}", kind(envelope)));
            }
        }
    }
    assert_eq!(harmful, [""; 0]);
    assert_eq!(kinds.len(), 23, "{kinds:?}");
}

#[test]
fn a_member_that_is_implausibly_far_behind_still_catches_up() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.sends_probes = true;
    cluster.read(C);
    let from_c = cluster.intercept(C, A).remove(0);
    for _ in 0..5 {
        let promised = Epoch(cluster.core(A).promised().0 + 10 * LARGE);
        // Word of a later era only deposes the leader, which goes there once it has promised such an epoch itself.
        let prepare = Message::Prepare { epoch: promised.next_for(C), vacant: false, forced: false };
        for to in [A, B] {
            let messages = [Message::Preempted { promised }, prepare.clone()];
            cluster.receive(to, messages.map(|message| Envelope { message, ..from_c.clone() }));
        }
        cluster.run_for(LEASE * 3, &[A, B]);
    }
    assert!(cluster.core(A).promised().0 > 50 * LARGE && cluster.core(C).promised().0 < 100);
    assert_recovers(cluster);
}
