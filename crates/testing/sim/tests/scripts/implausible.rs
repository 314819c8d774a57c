//! Messages that no sound peer can have sent are dropped whole, and reported.

use synod_paxos::{Accept, Envelope, Event, Fork, LogSlice, Message, Output};
use synod_sim::script::{A, B, C, Cluster, LEASE};
use synod_types::{Base, Epoch, EpochStart, MemberId, Membership, Position, Record, Slot};

fn is_refused(cluster: &Cluster, to: MemberId, envelope: Envelope) -> bool {
    // The core is driven directly, since the oracle would object to a forgery that gets through.
    let (mut core, mut outputs) = (cluster.core(to).clone(), Vec::new());
    core.handle_message(cluster.now, envelope);
    core.poll(cluster.now, &mut outputs);
    outputs.iter().any(|output| matches!(output, Output::Event(Event::Implausible { .. })))
}

/// What A sends to C, which has missed all that was chosen: a base with two epochs, and one more entry.
fn slice_for_c() -> (Cluster, Envelope, Accept) {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.append(A);
    cluster.elect(A, &[A, B]);
    cluster.run_for(LEASE / 10, &[A, B]);
    cluster.append(A);
    let envelope = cluster.intercept(A, B).pop().unwrap();
    let Message::Accept(mut accept) = envelope.message.clone() else { panic!("{envelope:?}") };
    accept.slice.base = Some(Box::new(cluster.core(A).base().clone()));
    (cluster, envelope, accept)
}

fn base(slice: &mut LogSlice) -> &mut Base {
    slice.base.as_mut().unwrap()
}

fn first_row(slice: &mut LogSlice) -> &mut EpochStart {
    &mut base(slice).epochs[0]
}

fn listing_a_twice() -> Membership {
    let founders = Membership::founding([A, B].map(|member| (member, Default::default())));
    let mut forged = serde_json::to_value(founders).unwrap();
    forged["members"][1] = forged["members"][0].clone();
    serde_json::from_value(forged).unwrap()
}

#[test]
fn a_slice_that_no_log_could_hold_is_refused_from_a_leader_and_from_a_voter() {
    type Flaw = (&'static str, fn(&mut LogSlice));
    let flaws: [Flaw; 12] = [
        ("a recovery forced in a later epoch", |slice| {
            slice.forks.push(Fork { epoch: Epoch(9_000_001), from: (Epoch(0), Slot(1)) });
        }),
        ("an epoch above the sender's", |slice| (slice.base, slice.after_epoch) = (None, Epoch(91))),
        ("entries that do not follow the base", |slice| slice.after = slice.after.next()),
        ("a record of no voters", |slice| {
            slice.entries[0].record = Record::Membership(Membership::default())
        }),
        ("a base of no voters", |slice| base(slice).membership = Membership::default()),
        ("a member listed twice", |slice| base(slice).membership = listing_a_twice()),
        ("an epoch opened twice", |slice| first_row(slice).epoch = slice.after_epoch),
        ("two epochs opened in one slot", |slice| first_row(slice).slot = slice.after),
        ("positions that go back", |slice| first_row(slice).after = Position(2)),
        ("an epoch beyond the last slot", |slice| base(slice).epochs[1].slot = Slot(9)),
        ("an epoch beyond the last position", |slice| base(slice).epochs[1].after = Position(2)),
        ("a transaction of an epoch to come", |slice| base(slice).tip.id.epoch = Epoch(91)),
    ];
    let (cluster, envelope, accept) = slice_for_c();
    let verdicts = |alter: fn(&mut LogSlice)| {
        let mut accept = accept.clone();
        alter(&mut accept.slice);
        let fetched =
            Message::Fetched { epoch: accept.epoch, nonce: 0, slice: accept.slice.clone(), asked_at: None };
        [Message::Accept(accept), fetched]
            .map(|message| is_refused(&cluster, C, Envelope { message, ..envelope.clone() }))
    };
    assert_eq!(verdicts(|_| ()), [false; 2]);
    for (flaw, alter) in flaws {
        assert_eq!(verdicts(alter), [true; 2], "{flaw}");
    }
}

#[test]
fn a_message_with_more_witnesses_than_a_node_keeps_is_refused() {
    let (cluster, envelope, _) = slice_for_c();
    let with = |count| Envelope { witnesses: vec![envelope.from; count], ..envelope.clone() };
    assert_eq!([32, 33].map(|count| is_refused(&cluster, C, with(count))), [false, true]);
}

#[test]
fn a_position_is_plausible_one_year_ahead_but_not_two() {
    let (cluster, envelope, accept) = slice_for_c();
    let is_refused_after = |years: u64| {
        let mut accept = accept.clone();
        base(&mut accept.slice).tip.position = Position(years * 365 * 86_400 * 30_000);
        // The entry would no longer follow the base, and would be refused for that.
        accept.slice.entries.clear();
        is_refused(&cluster, C, Envelope { message: Message::Accept(accept), ..envelope.clone() })
    };
    assert_eq!([1, 2].map(is_refused_after), [false, true]);
}
