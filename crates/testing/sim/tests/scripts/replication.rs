//! Accepting entries, and calling them chosen.

use synod_paxos::{Config, Message, Output, Reason, Role};
use synod_sim::script::{A, B, C, Cluster, D, E, LEASE, TICK};
use synod_types::{MemberId, Position, Write};

#[test]
fn the_leader_counts_its_own_copy_only_once_it_is_durable() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.stall_disk(A, true);
    let payment = cluster.append(A);
    cluster.round_trip(A, B);
    assert!(cluster.committed() < payment);

    cluster.stall_disk(A, false);
    assert_eq!(cluster.committed(), payment);
}

/// The chosen point is a slot number, and the follower's entry in that slot may be another one.
#[test]
fn a_follower_takes_no_entry_for_chosen_until_it_has_matched_it() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.append(A);
    cluster.elect(B, &[B, C]);

    cluster.now += LEASE / 10;
    cluster.poll(B);
    let heartbeats =
        cluster.intercept(B, A).into_iter().filter(|sent| matches!(sent.message, Message::Heartbeat(_)));
    cluster.receive(A, heartbeats);
    assert_eq!(cluster.core(A).leader(), Some(B));
    assert_eq!(cluster.core(A).base().tip.position, Position(0));
}

/// Figure 8 of the Raft paper.
#[test]
fn an_inherited_entry_is_not_chosen_until_the_epoch_record_behind_it_is() {
    // One entry a message, so that a follower can get the inherited entry and no more.
    let mut cluster = Cluster::led_by_a(3, Config { slice_bytes: 1, ..Cluster::config() });
    let payment = cluster.append(A);
    cluster.in_flight.clear();

    // C opens an epoch, whose record stays on its own disk.
    cluster.campaign(C);
    cluster.round_trip(C, B);
    cluster.in_flight.clear();

    // A opens a higher one. B gets the payment, and not the epoch record behind it.
    cluster.campaign(A);
    cluster.round_trip(A, B);
    assert_eq!(cluster.role(A), Role::Leader);
    cluster.round_trip(A, B);
    let resent = cluster.intercept(A, B);
    cluster.receive(B, resent.into_iter().take(1));
    cluster.deliver(B, A);
    assert_eq!(cluster.core(B).status(cluster.now).tip.position, payment);
    assert!(cluster.committed() < payment, "a majority holds it, and yet it may be overwritten");

    cluster.in_flight.clear();
    cluster.elect(C, &[B, C]);
    assert_eq!(cluster.core(B).status(cluster.now).tip.position, Position(0));
}

/// The follower may be one of the majority that chose them, and the others may be lost.
#[test]
fn a_skip_keeps_the_accepted_entries_that_the_base_bears_out() {
    let mut cluster = Cluster::led_by_a(5, Config { window_bytes: 0, ..Cluster::config() });
    let accepted = cluster.append(A);
    cluster.deliver(A, B);
    cluster.settle(&[A, C, D, E]);
    let missed = cluster.append(A);
    cluster.settle(&[A, C, D, E]);

    // B accepted the first, but never learns that it is chosen before the new leader's base arrives.
    cluster.run_for(LEASE / 10, &[A, C, D, E]);
    cluster.elect(C, &[B, C, D]);
    assert_eq!(cluster.core(B).base().tip.position, missed);
    let kept = |output: &_| matches!(output, Output::Chosen(entry) if entry.position == accepted);
    assert!(cluster.machine(B).outputs.iter().any(kept));
}

fn is_live(cluster: &Cluster, follower: MemberId) -> bool {
    cluster.core(A).status(cluster.now).peers.iter().any(|peer| peer.member == follower && peer.live)
}

/// Entries travel on a connection of their own, which may be the only one that is stuck.
#[test]
fn a_follower_is_live_only_while_entries_reach_it_however_slowly() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    (0..20).for_each(|_| _ = cluster.append(A));
    let mut entries = cluster.intercept(A, C).into_iter();
    let mut pass_a_period = |cluster: &mut Cluster, entries_a_step| {
        for _ in 0..10 {
            cluster.run_for(LEASE / 20, &[A, B]);
            cluster.now += LEASE / 20;
            cluster.read(A);
            cluster.in_flight.retain(|(_, sent)| !sent.message.is_bulk());
            cluster.receive(C, entries.by_ref().take(entries_a_step));
            cluster.settle(&[A, B, C]);
        }
    };
    pass_a_period(&mut cluster, 1);
    assert!(is_live(&cluster, C));
    pass_a_period(&mut cluster, 0);
    assert!(!is_live(&cluster, C));
}

#[test]
fn a_follower_is_given_longer_for_a_large_entry() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    // C has the small one, though it has not synced it.
    cluster.stall_disk(C, true);
    cluster.append(A);
    cluster.run_for(LEASE / 10, &[A, B, C]);
    let large = cluster.sequence(A, &vec![0; 10 << 20]);
    cluster.step(A, |core, now| core.append(now, large)).unwrap();

    cluster.run_for(LEASE * 6 / 10, &[A, B]);
    assert!(is_live(&cluster, C));
    cluster.run_for(LEASE * 3 / 10, &[A, B]);
    assert!(!is_live(&cluster, C));
}

#[test]
fn followers_hear_of_a_choice_with_the_next_entry_or_else_soon_and_once() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.append(A);
    cluster.round_trip(A, B);
    assert_eq!(cluster.intercept(A, B), [], "the news waits for an entry to ride on");
    let last = cluster.append(A);
    cluster.deliver(A, B);
    cluster.now += 5 * TICK;
    cluster.poll(A);
    assert_eq!(cluster.intercept(A, B), []);

    cluster.deliver(B, A);
    cluster.run_for(5 * TICK, &[A, B]);
    assert_eq!(cluster.core(B).base().tip.position, last);
}

#[test]
fn an_idle_leader_sends_nothing_but_ten_heartbeats_a_period() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.run_for(LEASE, &[A, B, C]);
    cluster.machine(A).outputs.clear();
    cluster.run_for(LEASE, &[A, B, C]);
    let is_to_b = |output: &&Output| matches!(output, Output::Send { to: B, .. });
    assert_eq!(cluster.machine(A).outputs.iter().filter(is_to_b).count(), 10);
}

/// A base would leave a hole that has to be filled from files.
#[test]
fn a_follower_that_lacks_only_what_is_in_memory_does_not_skip() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.run_for(3 * LEASE, &[A, B, C]);
    let payment = cluster.append(A);
    cluster.settle(&[A, B]);
    cluster.run_for(LEASE / 5, &[A, B, C]);
    assert_eq!(cluster.core(C).base().tip.position, payment);
    assert!(!cluster.machine(C).outputs.iter().any(|output| matches!(output, Output::Skipped { .. })));
}

/// A cut costs a sync of its own, and a heartbeat behind a large entry costs the lease.
#[test]
fn an_append_cuts_nothing_and_a_heartbeat_does_not_travel_with_the_entries() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.append(A);
    cluster.read(A);
    let sent = cluster.intercept(A, B);
    assert_eq!(sent.iter().map(|sent| sent.message.is_bulk()).collect::<Vec<_>>(), [true, false]);
    cluster.receive(B, sent);
    let is_cut = |output: &Output| matches!(output, Output::Write { write: Write::Cut { .. }, .. });
    assert!(!cluster.machine(B).outputs.iter().any(is_cut));
}

#[test]
fn a_leader_bears_with_links_that_have_shown_themselves_slow_but_not_for_ever() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    // Heartbeats and their answers get through, and nothing else.
    let hold_entries = |cluster: &mut Cluster, time| {
        let (end, mut held) = (cluster.now + time, Vec::new());
        while cluster.now < end {
            cluster.now += LEASE / 20;
            cluster.step(A, |core, now| core.renew(now, core.promised()).is_ok());
            held.extend(cluster.in_flight.extract_if(.., |(_, sent)| sent.message.is_bulk()));
            [B, C].into_iter().for_each(|follower| cluster.round_trip(A, follower));
        }
        held
    };
    cluster.append(A);
    cluster.in_flight = hold_entries(&mut cluster, LEASE / 5);
    cluster.settle(&[A, B, C]);

    cluster.append(A);
    hold_entries(&mut cluster, 3 * LEASE);
    assert_eq!(cluster.role(A), Role::Leader);
    hold_entries(&mut cluster, 2 * LEASE);
    let epoch = cluster.core(A).promised();
    let resigned = Output::LeaseEnded { epoch, reason: Reason::NoMajority };
    assert!(cluster.machine(A).outputs.contains(&resigned));
}
