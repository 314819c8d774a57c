//! The small rules of the vocabulary, each at its edges.

use std::time::Duration;

use synod_types::*;

const A: MemberId = MemberId::new(1);

/// Epoch 11 has positions 1 to 5, and epoch 21 follows it.
fn base(primary: Option<MemberId>) -> Base {
    let start = |epoch, slot, after, primary| EpochStart {
        epoch: Epoch(epoch),
        slot: Slot(slot),
        after: Position(after),
        primary,
        nonce: 0,
    };
    let tip = Tip { position: Position(5), ..Tip::default() };
    let epochs = vec![start(11, 2, 0, Some(A)), start(21, 8, 5, primary)];
    Base { slot: Slot(8), tip, epochs, ..Base::default() }
}

/// An ID that is absent up to its last chance is called aborted.
#[test]
fn only_a_closed_or_a_vacant_epoch_has_a_last_chance() {
    let last_chances =
        |base: Base| [11, 21, 31].map(|epoch| base.last_chance(Epoch(epoch)).map(|last| last.0));
    assert_eq!(last_chances(base(Some(A))), [Some(5), None, None]);
    assert_eq!(last_chances(base(None)), [Some(5), Some(5), None]);
}

#[test]
fn a_position_belongs_to_the_epoch_that_it_closes_and_not_to_the_next() {
    let tip = |epoch| Tip { position: Position(5), id: TxnId { epoch, number: 1 }, ..Tip::default() };
    assert_eq!([11, 21].map(|epoch| base(Some(A)).includes(tip(Epoch(epoch)))), [true, false]);
}

#[test]
fn an_epoch_is_opened_only_once_in_a_log() {
    let record = Record::Epoch { previous: Epoch(21), primary: None, nonce: 0 };
    let again = Entry { slot: Slot(3), epoch: Epoch(21), position: Position(0), record };
    assert!(!again.follows(Slot(2), Epoch(21), Tip::default()));
}

#[test]
fn a_forced_epoch_lies_above_an_earlier_one_though_the_clock_has_gone_back() {
    let first = Epoch(11).forced_for(A, Duration::from_secs(2_000_000_000));
    let second = first.forced_for(A, Duration::ZERO);
    assert!(second.is_forced_since(first) && second.0 - first.0 < first.0 / 1000);
}

#[test]
fn a_batch_is_never_empty_and_may_be_as_large_as_the_limit_and_no_larger() {
    let decodes = |payload_bytes: usize| {
        let payload = vec![0; payload_bytes];
        let body = [&postcard::to_stdvec(&(0, 0, payload_bytes)).unwrap()[..], &payload].concat();
        let through = Tip::default().then(TxnId::default(), Timestamp(0), &payload);
        let encoded = postcard::to_stdvec(&(Tip::default(), through, bytes::Bytes::from(body))).unwrap();
        postcard::from_bytes::<Batch>(&encoded).is_ok()
    };
    assert_eq!(MAX_BATCH_BYTES, 148 << 20, "peers of another build must take the same batches");
    assert!(decodes(MAX_BATCH_BYTES - 6) && !decodes(MAX_BATCH_BYTES - 5));
    let empty = postcard::to_stdvec(&(Tip::default(), Tip::default(), bytes::Bytes::new())).unwrap();
    assert!(postcard::from_bytes::<Batch>(&empty).is_err());
}

#[test]
fn a_builder_counts_the_bytes_of_the_batch_to_come() {
    let mut builder = BatchBuilder::new(Epoch(11), Tip::default());
    builder.push(1, b"a payment");
    assert_eq!(builder.bytes(), builder.take().unwrap().body().len());
}

#[test]
fn a_revocation_is_never_taken_back_and_a_removal_revokes_every_renewal() {
    let (holder, first) = (Identity::Member(A), Serial::default());
    let third = first.renewed().renewed();
    let members = Membership::founding([(A, Addresses::default())]);
    assert_eq!(members.revoking_before(holder, first), members);

    let members = members.revoking_before(holder, third).revoking_before(holder, first.renewed());
    assert_eq!(
        members.revoked().iter().collect::<Vec<_>>(),
        [(holder, Serial { generation: 0, renewal: 2 })]
    );
    assert_eq!(members.removing(A).revoked().oldest_valid(holder), Serial { generation: 1, renewal: 0 });
}

#[test]
fn the_bytes_after_a_position_are_interpolated_between_the_marks() {
    let profile = std::array::from_fn(|mark| (Position(100 + 10 * mark as u64), 1000 * (31 - mark as u64)));
    let status = HistoryStatus { profile, ..HistoryStatus::default() };
    let after = [99, 100, 116, 410].map(|position| status.bytes_after(Position(position)));
    assert_eq!(after, [None, Some(31_000), Some(29_400), Some(0)]);
}

#[test]
fn the_last_few_blocks_beyond_the_reserve_are_no_room() {
    let room = |free: u64| {
        let headroom = DiskSpace::new(8 << 30, free, 1 << 30).headroom();
        (headroom.bytes(), headroom.is_used_up())
    };
    assert_eq!([0, (1 << 30) + 4096].map(room), [(0, true); 2]);
    assert_eq!(room((1 << 30) + (1 << 20) + 4096), (1 << 20, false));
}

#[test]
fn catching_up_may_use_half_of_the_reserve() {
    let allows_catching_up = |free| DiskSpace { free, reserve: 100, pending: 7 }.allows_catching_up();
    assert_eq!([56, 57].map(allows_catching_up), [false, true]);
}

#[test]
fn a_union_takes_the_highest_revocation_and_a_seconded_one_the_second_highest() {
    let list = |renewal| Revocations::from_iter([(Identity::Router, Serial { generation: 0, renewal })]);
    assert_eq!([list(1).union(&list(2)), list(2).union(&list(1))], [list(2), list(2)]);
    assert_eq!(list(2).oldest_valid(Identity::Router).renewal, 2);
    assert_eq!(Revocations::seconded(&[&list(1), &list(3), &list(2)]), list(2));
    assert_eq!(Revocations::seconded(&[&list(3), &Revocations::default()]), Revocations::default());
}
