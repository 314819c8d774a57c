//! Messages that are late, meant for another boot, or wrong. Each is a real one with one field altered.

use synod_paxos::{Config, Envelope, LogSlice, Message, Role};
use synod_sim::script::{A, B, C, Cluster, LEASE};
use synod_types::{Entry, Epoch, MemberId, Position, Record, Slot};

/// Delivers altered copies of what is on its way. The originals stay on their way.
fn deliver_altered(cluster: &mut Cluster, from: MemberId, to: MemberId, alter: impl Fn(&mut Envelope)) {
    let originals = cluster.intercept(from, to);
    let mut copies = originals.clone();
    copies.iter_mut().for_each(alter);
    assert_ne!(copies, originals, "nothing was altered");
    cluster.receive(to, copies);
    cluster.in_flight.extend(originals.into_iter().map(|sent| (to, sent)));
}

fn for_another_boot(sent: &mut Envelope) {
    if let Message::Promise { nonce, .. }
    | Message::Fetched { nonce, .. }
    | Message::Surveyed { nonce, .. }
    | Message::Confirmed { nonce, .. } = &mut sent.message
    {
        *nonce += 1;
    }
}

fn end_of(cluster: &Cluster, member: MemberId) -> Slot {
    cluster.core(member).status(cluster.now).end
}

#[test]
fn a_promise_to_another_boot_is_not_counted() {
    let mut cluster = Cluster::new(3, Cluster::config());
    cluster.campaign(A);
    cluster.deliver(A, B);
    deliver_altered(&mut cluster, B, A, for_another_boot);
    assert_eq!(cluster.role(A), Role::Candidate);
}

#[test]
fn a_survey_answered_to_another_boot_is_not_counted() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.machine(C).disk.verified = false;
    cluster.restart(C);
    cluster.round_trip(C, A);
    cluster.deliver(C, B);
    deliver_altered(&mut cluster, B, C, for_another_boot);
    assert_eq!(cluster.role(C), Role::Surveying);
}

#[test]
fn a_read_is_not_confirmed_by_an_answer_to_another_boot() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.read(B);
    cluster.deliver(B, A);
    cluster.round_trip(A, C);
    deliver_altered(&mut cluster, A, B, for_another_boot);
    assert!(cluster.oracle.is_reading(B));
}

#[test]
fn a_candidate_adopts_only_the_slice_that_it_asked_for() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.append(A);
    let a = cluster.in_flight[0].1.from;
    cluster.settle(&[A, B]);
    cluster.campaign(C);
    cluster.round_trip(C, B);
    cluster.deliver(C, B);

    let before = end_of(&cluster, C);
    deliver_altered(&mut cluster, B, C, |sent| sent.from = a);
    deliver_altered(&mut cluster, B, C, for_another_boot);
    deliver_altered(&mut cluster, B, C, |sent| {
        if let Message::Fetched { epoch, .. } = &mut sent.message {
            *epoch = Epoch(13);
        }
    });
    assert_eq!(end_of(&cluster, C), before);
    cluster.deliver(B, C);
    assert_eq!(cluster.role(C), Role::Leader);
}

/// Adds the record that opens `epoch` to the end of a slice.
fn open_epoch(slice: &mut LogSlice, epoch: Epoch, position: Position) {
    let (end, previous) =
        slice.entries.last().map_or((slice.after, slice.after_epoch), |it| (it.slot, it.epoch));
    slice.entries.push(Entry {
        slot: end.next(),
        epoch,
        position,
        record: Record::Epoch { previous, primary: None, nonce: 0 },
    });
}

#[test]
fn a_candidate_adopts_no_log_in_which_its_own_epoch_has_begun() {
    for window_bytes in [0, 1 << 20] {
        let mut cluster = Cluster::led_by_a(3, Config { window_bytes, ..Cluster::config() });
        let payment = cluster.append(A);
        cluster.run_for(LEASE / 10, &[A, B]);
        cluster.campaign(C);
        cluster.round_trip(C, B);
        cluster.deliver(C, B);
        deliver_altered(&mut cluster, B, C, |sent| {
            if let Message::Fetched { epoch, slice, .. } = &mut sent.message {
                open_epoch(slice, *epoch, payment);
                if let Some(base) = &mut slice.base {
                    slice.entries.drain(..).for_each(|entry| base.advance(&entry));
                    (slice.after, slice.after_epoch) = (base.slot, base.epoch());
                }
            }
        });
        assert_eq!(cluster.role(C), Role::Candidate);
        cluster.deliver(B, C);
        assert_eq!(cluster.role(C), Role::Leader);
    }
}

/// B has acknowledged a new epoch's record and a payment, and does not know that either is chosen.
#[test]
fn a_follower_gives_up_nothing_that_it_has_acknowledged_to_the_same_leader() {
    for is_in_base in [false, true] {
        let mut cluster = Cluster::led_by_a(3, Cluster::config());
        let (mut base, between) = (cluster.core(B).base().clone(), Epoch(12));
        cluster.campaign(A);
        cluster.round_trip(A, B);
        cluster.round_trip(A, C);
        cluster.append(A);
        let mut sent = cluster.intercept(A, B);
        for envelope in &mut sent {
            if let Message::Accept(accept) = &mut envelope.message {
                accept.chosen = base.slot;
            }
        }
        sent.retain(|envelope| matches!(envelope.message, Message::Accept(_)));
        let mut forged = sent[0].clone();
        cluster.receive(B, sent);
        let before = end_of(&cluster, B);
        assert_eq!(before.since(base.slot), 2);

        let Message::Accept(accept) = &mut forged.message else { unreachable!() };
        let slice = &mut accept.slice;
        (accept.chosen, slice.entries) = (before, Vec::new());
        open_epoch(slice, between, Position(0));
        if is_in_base {
            base.advance(&slice.entries.remove(0));
            (slice.after, slice.after_epoch, slice.base) = (base.slot, between, Some(Box::new(base)));
        }
        cluster.receive(B, [forged]);
        assert_eq!(end_of(&cluster, B), before);
    }
}

#[test]
fn a_follower_skips_to_no_base_that_would_take_its_position_back() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let mut base = cluster.core(B).base().clone();
    let payment = cluster.append(A);
    cluster.run_for(LEASE / 10, &[A, B, C]);
    cluster.append(A);
    base.slot = end_of(&cluster, A);
    deliver_altered(&mut cluster, A, B, |sent| {
        if let Message::Accept(accept) = &mut sent.message {
            (accept.slice.after, accept.slice.base) = (base.slot, Some(Box::new(base.clone())));
            accept.slice.entries.clear();
        }
    });
    assert_eq!(cluster.core(B).base().tip.position, payment);
}

/// The payment is committed, and B is one of its two copies.
#[test]
fn a_follower_cuts_nothing_to_make_room_for_an_entry_that_it_cannot_take() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.append(A);
    cluster.round_trip(A, B);
    cluster.in_flight.clear();
    let before = end_of(&cluster, B);
    cluster.campaign(A);
    cluster.round_trip(A, C);
    cluster.in_flight.retain(|(_, sent)| matches!(sent.message, Message::Accept(_)));
    deliver_altered(&mut cluster, A, B, |sent| {
        if let Message::Accept(accept) = &mut sent.message {
            accept.slice.after = before.previous();
            accept.slice.checksum = None;
            accept.slice.entries[0].slot = before;
        }
    });
    assert_eq!(end_of(&cluster, B), before);
}

#[test]
fn a_follower_takes_no_entry_that_does_not_continue_its_log() {
    let alterations: [fn(&mut Entry); 2] =
        [|entry| entry.slot = entry.slot.next(), |entry| entry.position = Position(9)];
    for alter in alterations {
        let mut cluster = Cluster::led_by_a(3, Cluster::config());
        let before = end_of(&cluster, B);
        cluster.append(A);
        deliver_altered(&mut cluster, A, B, |sent| {
            if let Message::Accept(accept) = &mut sent.message {
                accept.slice.entries.iter_mut().for_each(alter);
            }
        });
        assert_eq!(end_of(&cluster, B), before);
    }
}

#[test]
fn a_follower_takes_no_entry_of_an_epoch_above_its_promise() {
    let mut cluster = Cluster::new(3, Cluster::config());
    cluster.campaign(A);
    cluster.round_trip(A, B);
    let before = end_of(&cluster, B);
    deliver_altered(&mut cluster, A, B, |sent| {
        if let Message::Accept(accept) = &mut sent.message {
            accept.slice.entries.iter_mut().for_each(|entry| entry.epoch = Epoch(91));
        }
    });
    assert_eq!(end_of(&cluster, B), before);
}

#[test]
fn an_acknowledgement_of_another_epoch_or_of_more_than_was_written_is_not_counted() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let payment = cluster.append(A);
    cluster.deliver(A, B);
    for (epoch, accepted) in [(Some(Epoch(1)), None), (None, Some(Slot(99)))] {
        deliver_altered(&mut cluster, B, A, |sent| {
            if let Message::Ack(ack) = &mut sent.message {
                (ack.epoch, ack.accepted) = (epoch.unwrap_or(ack.epoch), accepted.unwrap_or(ack.accepted));
            }
        });
    }
    assert!(cluster.committed() < payment);
}

#[test]
fn an_acknowledgement_of_a_heartbeat_that_is_not_yet_sent_confirms_no_read() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.append(A);
    cluster.deliver(A, B);
    deliver_altered(&mut cluster, B, A, |sent| {
        if let Message::Ack(ack) = &mut sent.message {
            ack.round += 1;
        }
    });
    cluster.read(A);
    assert!(cluster.oracle.is_reading(A));
}

#[test]
fn an_epoch_is_promised_only_to_its_proposer() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let promised = cluster.core(B).promised();
    cluster.now += LEASE;
    cluster.campaign(C);
    deliver_altered(&mut cluster, C, B, |sent| {
        if let Message::Prepare { epoch, .. } = &mut sent.message {
            *epoch = epoch.next_for(A);
        }
    });
    assert_eq!(cluster.core(B).promised(), promised);
}
