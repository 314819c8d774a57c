//! The append check, and the limits on what a leader holds and sends.

use synod_paxos::{Config, Message, Output, Reason, Role};
use synod_sim::script::{A, B, C, Cluster, LEASE};
use synod_types::{Batch, BatchBuilder, Headroom, Position, Tip, TurnedAway, Write};

/// A batch of A's epoch with one transaction for each letter, of which the first `skip` are left out.
fn batch(cluster: &Cluster, letters: &str, skip: u64) -> Batch {
    let mut chain = BatchBuilder::new(cluster.core(A).promised(), Tip::default());
    for (number, letter) in (1..).zip(letters.bytes()) {
        chain.push(number, &[letter]);
    }
    chain.take().unwrap().split(Position(skip)).1.unwrap()
}

fn offer(cluster: &mut Cluster, letters: &str, skip: u64) -> Result<(), TurnedAway> {
    let batch = batch(cluster, letters, skip);
    cluster.step(A, |core, now| core.append(now, batch))
}

fn offer_bytes(cluster: &mut Cluster, bytes: usize) -> Result<(), TurnedAway> {
    let tip = cluster.core(A).status(cluster.now).tip;
    let mut chain = BatchBuilder::new(cluster.core(A).promised(), tip);
    chain.push(tip.position.next().0, &vec![0; bytes]);
    cluster.step(A, |core, now| core.append(now, chain.take().unwrap()))
}

/// A log of three batches: `ab`, `cd` and `ef`.
fn log_of_six() -> Cluster {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    for (letters, skip) in [("ab", 0), ("abcd", 2), ("abcdef", 4)] {
        offer(&mut cluster, letters, skip).unwrap();
    }
    cluster
}

#[test]
fn a_resend_adds_nothing_however_it_is_split() {
    let mut cluster = log_of_six();
    for (through, skip) in (1..=6).flat_map(|through| (0..through).map(move |skip| (through, skip))) {
        assert_eq!(offer(&mut cluster, &"abcdef"[..through], skip as u64), Ok(()));
    }
    offer(&mut cluster, "abcdefg", 3).unwrap();
    cluster.settle(&[A, B, C]);
    assert_eq!(cluster.oracle.base().tip, batch(&cluster, "abcdefg", 0).through());
}

/// `Ok` would tell the store that its transaction is in the log, where another one is.
#[test]
fn a_batch_that_contradicts_the_log_is_turned_away_at_any_position() {
    let mut cluster = log_of_six();
    let tip = batch(&cluster, "abcdef", 0).through();
    for letters in ["X", "aX", "abX", "abcX", "abcdX", "abcdeX", "abcdeXg"] {
        assert_eq!(offer(&mut cluster, letters, 0), Err(TurnedAway::BrokenChain { tip }), "{letters}");
    }
    assert_eq!(offer(&mut cluster, "abcdeXg", 6), Err(TurnedAway::BrokenChain { tip }));
    assert_eq!(offer(&mut cluster, "abcdefgh", 7), Err(TurnedAway::OutOfOrder { tip }));
}

#[test]
fn a_subscriber_is_served_chosen_entries_from_memory_until_they_have_left_it() {
    let mut cluster = log_of_six();
    cluster.settle(&[A, B, C]);
    offer(&mut cluster, "abcdefg", 6).unwrap();
    let since = |cluster: &Cluster, position| {
        let entries = cluster.core(A).chosen_since(Position(position))?;
        Some(entries.map(|entry| entry.position.0).collect::<Vec<_>>())
    };
    assert_eq!(since(&cluster, 2), Some(vec![4, 6]));
    assert_eq!(since(&cluster, 3), Some(vec![4, 6]));
    assert_eq!(since(&cluster, 6), Some(vec![]));

    // An idle node gives its memory back.
    cluster.run_for(3 * LEASE, &[A, B, C]);
    assert_eq!(since(&cluster, 6), None);
    assert_eq!(since(&cluster, 7), Some(vec![]));
}

/// The saved base bounds what a restart has to read back.
#[test]
fn no_more_than_a_window_of_chosen_entries_is_in_memory_or_beyond_the_saved_base() {
    let mut cluster = Cluster::led_by_a(3, Config { window_bytes: 35_000, ..Cluster::config() });
    let mut most_unsaved = 0;
    for position in 1..=20 {
        offer_bytes(&mut cluster, 10_000).unwrap();
        cluster.settle(&[A, B, C]);
        most_unsaved = most_unsaved.max(position - cluster.machine(A).disk.durable.base.tip.position.0);
    }
    assert_eq!(most_unsaved, 3);
    assert!(cluster.core(A).chosen_since(Position(17)).is_some());
    assert!(cluster.core(A).chosen_since(Position(16)).is_none());
}

#[test]
fn appends_between_two_polls_share_a_write_and_travel_in_bounded_slices() {
    let mut cluster = Cluster::led_by_a(3, Config { slice_bytes: 35_000, ..Cluster::config() });
    let batches = [10_000, 10_000, 10_000, 10_000, 50_000].map(|bytes| cluster.sequence(A, &vec![0; bytes]));
    cluster.machine(A).outputs.clear();
    cluster.step(A, |core, now| batches.into_iter().for_each(|batch| core.append(now, batch).unwrap()));

    let is_append = |output: &&Output| matches!(output, Output::Write { write: Write::Append(_), .. });
    assert_eq!(cluster.machine(A).outputs.iter().filter(is_append).count(), 1);
    assert_eq!(entries_sent_to_b(&mut cluster), [3, 1, 1]);
}

/// How many entries each message holds. The messages are delivered.
fn entries_sent_to_b(cluster: &mut Cluster) -> Vec<usize> {
    let sent = cluster.intercept(A, B);
    cluster.receive(B, sent.clone());
    let entries = sent.into_iter().filter_map(|sent| match sent.message {
        Message::Accept(accept) => Some(accept.slice.entries.len()),
        _ => None,
    });
    entries.filter(|&count| count > 0).collect()
}

#[test]
fn a_follower_is_sent_no_more_than_its_share_until_it_has_accepted_some() {
    let mut cluster = Cluster::led_by_a(3, Config { in_flight_bytes: 25_000, ..Cluster::config() });
    for _ in 0..3 {
        (0..5).for_each(|_| offer_bytes(&mut cluster, 10_000).unwrap());
        assert_eq!(entries_sent_to_b(&mut cluster), [1, 1, 1]);
        cluster.deliver(B, A);
        assert_eq!(entries_sent_to_b(&mut cluster), [2]);
        cluster.deliver(B, A);
    }
}

#[test]
fn appends_are_turned_away_while_too_much_waits_to_be_chosen() {
    let mut cluster = Cluster::led_by_a(3, Config { backlog_bytes: 25_000, ..Cluster::config() });
    for _ in 0..3 {
        (0..3).for_each(|_| offer_bytes(&mut cluster, 10_000).unwrap());
        assert_eq!(offer_bytes(&mut cluster, 1), Err(TurnedAway::Overloaded));
        cluster.settle(&[A, B, C]);
    }
}

/// Its followers are a majority without it, and neither has a store to take over with. So it leads for as long as
/// its memory allows.
#[test]
fn a_leader_whose_disk_is_stuck_resigns_once_its_backlog_is_full() {
    let mut cluster = Cluster::led_by_a(3, Config { backlog_bytes: 25_000, ..Cluster::config() });
    [B, C].into_iter().for_each(|member| cluster.machine(member).store = Some(Default::default()));
    cluster.stall_disk(A, true);
    offer_bytes(&mut cluster, 10_000).unwrap();
    cluster.run_for(2 * LEASE, &[A, B, C]);
    assert_eq!((cluster.role(A), cluster.committed()), (Role::Leader, Position(1)));
    cluster.stall_disk(A, false);

    // The time that the disk spends idle does not count against it.
    cluster.run_for(3 * LEASE, &[A, B, C]);
    cluster.stall_disk(A, true);
    offer_bytes(&mut cluster, 30_000).unwrap();
    cluster.run_for(LEASE * 4 / 10, &[A, B, C]);
    assert_eq!(offer_bytes(&mut cluster, 1), Err(TurnedAway::Overloaded));

    cluster.run_for(LEASE * 3 / 10, &[A, B, C]);
    let epoch = cluster.core(A).promised();
    assert!(cluster.machine(A).outputs.contains(&Output::LeaseEnded { epoch, reason: Reason::DiskStalled }));
}

#[test]
fn choosing_one_entry_makes_room_for_one_more() {
    let mut cluster = Cluster::led_by_a(3, Config { backlog_bytes: 25_000, ..Cluster::config() });
    offer_bytes(&mut cluster, 10_000).unwrap();
    cluster.deliver(A, B);
    (0..2).for_each(|_| offer_bytes(&mut cluster, 10_000).unwrap());
    cluster.deliver(B, A);
    offer_bytes(&mut cluster, 10_000).unwrap();
    assert_eq!(offer_bytes(&mut cluster, 1), Err(TurnedAway::Overloaded));
}

#[test]
fn a_chosen_entry_stays_in_memory_until_it_can_be_read_from_the_disk() {
    let mut cluster = Cluster::led_by_a(3, Config { window_bytes: 0, ..Cluster::config() });
    cluster.stall_disk(A, true);
    cluster.append(A);
    cluster.settle(&[A, B, C]);
    assert_eq!(cluster.core(A).chosen_since(Position(0)).map(Iterator::count), Some(1));
}

#[test]
fn only_a_follower_with_no_room_that_the_majority_can_do_without_is_spared_entries() {
    for (room, room_of_c, entries) in [(0, 9 << 20, vec![]), (1 << 20, 9 << 20, vec![1]), (0, 0, vec![1])] {
        let mut cluster = Cluster::led_by_a(3, Cluster::config());
        cluster.step(B, |core, _| core.set_headroom(Headroom(room)));
        cluster.step(C, |core, _| core.set_headroom(Headroom(room_of_c)));
        cluster.run_for(LEASE / 2, &[A, B, C]);
        assert_eq!(cluster.core(A).headroom(cluster.now), Headroom(room_of_c));
        cluster.append(A);
        assert_eq!(entries_sent_to_b(&mut cluster), entries);
    }
}

#[test]
fn a_primary_hands_over_for_want_of_room_only_if_that_would_help() {
    // Whose logs are full, whose stores are, and the successor.
    let cases: [(&[_], &[_], _); 7] = [
        (&[], &[], None),
        (&[A], &[B], Some(C)),
        (&[A], &[C], Some(B)),
        (&[B], &[A], Some(C)),
        (&[C], &[A], Some(B)),
        (&[A, B], &[], None),
        (&[], &[A, B, C], None),
    ];
    for (logs, stores, successor) in cases {
        let mut cluster = Cluster::led_by_a(3, Cluster::config());
        logs.iter().for_each(|&member| cluster.step(member, |core, _| core.set_headroom(Headroom(0))));
        stores.iter().for_each(|&member| cluster.machine(member).store.as_mut().unwrap().is_full = true);
        cluster.run_for(LEASE / 2, &[A, B, C]);
        assert_eq!(cluster.core(A).successor_with_room(cluster.now), successor, "{logs:?} and {stores:?}");
    }
}
