//! The checker can fail: each test spoils a sound history in one way, and names the promise that must break.

use synod_faults::check::check;
use synod_faults::history::*;
use synod_faults::promise::Promise;
use synod_faults::rebuilds;

const ALICE: Key = Key(Table::Accounts, 1);
const BOB: Key = Key(Table::Accounts, 2);

fn row(amount: i64, writer: Mark) -> Option<Row> {
    Some(Row { amount, writer })
}

fn span(began: Micros) -> Span {
    Span { began, ended: began + 5 }
}

fn transaction(mark: Mark, writes: [Effect; 2], answer: Answer) -> Transaction {
    Transaction {
        mark,
        member: Some(1),
        span: span(mark * 10),
        id: Some(format!("1-{mark}")),
        findings: vec![],
        writes: vec![(ALICE, writes[0]), (BOB, writes[1])],
        answer,
    }
}

fn payment(mark: Mark, answer: Answer) -> Transaction {
    transaction(mark, [Effect::Add(-10), Effect::Add(10)], answer)
}

/// The balances at a position of the sound history, where marks and positions coincide.
fn balances(position: Position) -> [Option<Row>; 2] {
    let moved = 10 * (position as i64 - 1);
    if position == 0 { [None, None] } else { [row(100 - moved, position), row(100 + moved, position)] }
}

fn entry(position: Position) -> Entry {
    let (before, after) = (balances(position - 1), balances(position));
    let change = |key, i: usize| Change { key, before: before[i], after: after[i] };
    let changes = vec![change(ALICE, 0), change(BOB, 1)];
    Entry { position, id: format!("1-{position}"), digest: 0, changes }
}

fn read(member: Member, began: Micros, position: Position) -> Read {
    let rows = [ALICE, BOB].into_iter().zip(balances(position)).collect();
    Read {
        member: Some(member),
        span: span(began),
        strong: false,
        minimum: 0,
        position,
        is_lower_bound: false,
        upper_bound: None,
        rows,
    }
}

fn dump(member: Member, position: Position) -> Dump {
    Dump {
        member,
        position,
        rows: [ALICE, BOB].into_iter().zip(balances(position).into_iter().flatten()).collect(),
    }
}

fn lookup(member: Member, id: &str, outcome: Outcome) -> Lookup {
    Lookup { member, span: span(100), id: id.into(), outcome }
}

/// Two accounts are opened and a payment is acknowledged. Two more time out, of which the first got in.
/// The last is refused.
fn sound() -> History {
    History {
        transactions: vec![
            transaction(1, [Effect::Insert(100); 2], Answer::Committed(Some(1))),
            payment(2, Answer::Committed(Some(2))),
            payment(3, Answer::Unknown),
            payment(4, Answer::Unknown),
            payment(5, Answer::Refused(1290)),
        ],
        reads: vec![Read { strong: true, ..read(1, 27, 2) }, read(2, 27, 1), read(2, 60, 3)],
        lookups: vec![lookup(1, "1-3", Outcome::Committed), lookup(2, "1-4", Outcome::Aborted)],
        tails: (1..=3)
            .map(|member| Tail { member, from: 1, entries: (1..=3).map(entry).collect() })
            .collect(),
        dumps: (1..=3).map(|member| dump(member, 3)).collect(),
        ..History::default()
    }
}

fn broken_by(spoil: impl FnOnce(&mut History)) -> Vec<Promise> {
    let mut history = sound();
    spoil(&mut history);
    check(&history).broken()
}

fn in_every_log(history: &mut History, spoil: impl Fn(&mut Vec<Entry>)) {
    history.tails.iter_mut().for_each(|tail| spoil(&mut tail.entries));
}

#[test]
fn a_sound_history_passes_whichever_way_its_timeouts_went() {
    assert_eq!(broken_by(|_| {}), []);
}

#[test]
fn a_lost_commit() {
    assert_eq!(broken_by(|h| h.transactions[3].answer = Answer::Committed(None)), [Promise::Durable]);
}

#[test]
fn a_commit_that_moved_to_another_position() {
    assert_eq!(broken_by(|h| h.transactions[1].answer = Answer::Committed(Some(3))), [Promise::Durable]);
}

#[test]
fn a_duplicate_even_under_a_new_id_and_with_consistent_images() {
    let mut again = entry(4);
    again.id = "2-1".into();
    again.changes.iter_mut().for_each(|change| change.after = row(change.after.unwrap().amount, 3));
    let broken = broken_by(|h| in_every_log(h, |log| log.push(again.clone())));
    assert!(broken.contains(&Promise::OneLog), "{broken:?}");
}

#[test]
fn a_stale_primary_read() {
    assert_eq!(broken_by(|h| h.reads.push(Read { strong: true, ..read(3, 27, 1) })), [Promise::Fresh]);
}

#[test]
fn a_read_that_overlaps_a_commit_may_miss_it() {
    assert_eq!(broken_by(|h| h.reads.push(Read { strong: true, ..read(3, 24, 1) })), []);
}

#[test]
fn a_position_going_backward() {
    assert_eq!(broken_by(|h| h.reads.push(read(2, 70, 2))), [Promise::Monotonic]);
}

#[test]
fn a_read_of_data_that_was_never_agreed() {
    let dirty = Read { rows: read(3, 70, 4).rows, ..read(3, 70, 3) };
    assert_eq!(broken_by(|h| h.reads.push(dirty)), [Promise::Agreed]);
}

#[test]
fn a_locking_read_of_data_that_was_never_agreed() {
    let finding = Finding { span: span(50), key: ALICE, fact: Fact::Is(balances(4)[0]) };
    assert_eq!(broken_by(|h| h.transactions[4].findings.push(finding)), [Promise::Agreed]);
}

#[test]
fn a_payment_declined_for_a_balance_that_was_never_agreed() {
    let finding = Finding { span: span(50), key: ALICE, fact: Fact::Below(75) };
    assert_eq!(broken_by(|h| h.transactions[4].findings.push(finding)), [Promise::Agreed]);
}

#[test]
fn a_payment_declined_for_an_outdated_balance() {
    let finding = Finding { span: span(50), key: BOB, fact: Fact::Below(105) };
    assert_eq!(broken_by(|h| h.transactions[4].findings.push(finding)), [Promise::Fresh]);
}

#[test]
fn a_read_of_a_transaction_that_had_not_begun() {
    assert_eq!(broken_by(|h| h.reads.push(read(3, 20, 3))), [Promise::Agreed]);
}

#[test]
fn half_a_transaction_in_a_read() {
    let broken = broken_by(|h| h.reads[2].rows[1].1 = balances(2)[1]);
    assert_eq!(broken, [Promise::Atomic, Promise::Agreed]);
}

#[test]
fn half_a_transaction_in_the_log() {
    let broken = broken_by(|h| in_every_log(h, |log| log[2].changes.truncate(1)));
    assert!(broken.contains(&Promise::Atomic), "{broken:?}");
}

#[test]
fn diverged_stores() {
    assert_eq!(broken_by(|h| h.dumps[2].rows[0].1.amount += 1), [Promise::SameRows]);
    assert_eq!(broken_by(|h| h.dumps[2].rows.truncate(1)), [Promise::SameRows]);
    let stray = (Key(Table::Payments, 5), Row { amount: 10, writer: 5 });
    assert_eq!(broken_by(|h| h.dumps[2].rows.push(stray)), [Promise::SameRows]);
}

#[test]
fn diverged_logs() {
    assert_eq!(broken_by(|h| h.tails[2].entries[2].digest = 1), [Promise::OneLog]);
}

#[test]
fn a_gap_in_one_log() {
    assert_eq!(broken_by(|h| drop(h.tails[2].entries.remove(1))), [Promise::OneLog]);
}

#[test]
fn an_outcome_that_changes() {
    let mut history = sound();
    history.lookups.push(lookup(3, "1-4", Outcome::Committed));
    let verdicts = check(&history);
    assert_eq!(verdicts.broken(), [Promise::Outcomes]);
    assert!(verdicts.0[&Promise::Outcomes].examples[0].contains("changed"));
}

#[test]
fn an_outcome_that_is_steady_but_false() {
    assert_eq!(broken_by(|h| h.lookups[0].outcome = Outcome::Aborted), [Promise::Outcomes]);
}

#[test]
fn a_commit_under_another_id_than_the_client_holds() {
    assert_eq!(broken_by(|h| h.transactions[2].id = Some("1-9".into())), [Promise::Outcomes]);
}

#[test]
fn a_refused_transaction_that_was_applied() {
    assert_eq!(broken_by(|h| h.transactions[2].answer = Answer::Refused(1290)), [Promise::Refused]);
}

#[test]
fn a_lost_update() {
    let broken = broken_by(|h| {
        let finding = Finding { span: span(21), key: ALICE, fact: Fact::Is(balances(1)[0]) };
        h.transactions[2].span.began = 21;
        h.transactions[2].findings.push(finding);
    });
    assert_eq!(broken, [Promise::Isolated]);
}

#[test]
fn a_read_below_its_minimum_position() {
    assert_eq!(broken_by(|h| h.reads[1].minimum = 2), [Promise::Minimum]);
}

#[test]
fn a_benchmark_without_logs_still_shows_a_lost_or_unrefused_insert() {
    let broken = |answer, applied: bool| {
        let dumps = vec![dump(1, 1), dump(2, if applied { 1 } else { 0 })];
        let transactions = vec![transaction(1, [Effect::Insert(100); 2], answer)];
        check(&History { without_logs: true, transactions, dumps, ..History::default() }).broken()
    };
    assert_eq!(broken(Answer::Committed(Some(1)), true), []);
    assert_eq!(broken(Answer::Committed(Some(1)), false), [Promise::Durable]);
    assert_eq!(broken(Answer::Refused(1290), false), [Promise::Refused]);
}

/// The sound history as MariaDB gives it: a read's position is only a lower bound.
fn broken_on_mariadb_by(spoil: impl FnOnce(&mut History)) -> Vec<Promise> {
    broken_by(|h| {
        h.reads.iter_mut().for_each(|read| (read.position, read.is_lower_bound) = (0, true));
        spoil(h);
    })
}

/// Shows the rows of `position`, and has been told nothing about it.
fn unplaced(member: Member, began: Micros, position: Position) -> Read {
    Read { position: 0, is_lower_bound: true, ..read(member, began, position) }
}

#[test]
fn rows_that_name_no_position_are_placed_by_what_they_show() {
    let broken = |read| broken_on_mariadb_by(|h| h.reads.push(read));
    let report = |began, position| Read { rows: vec![], ..read(3, began, position) };
    assert_eq!(broken(Read { strong: true, position: 1, minimum: 3, ..unplaced(3, 70, 3) }), []);
    assert_eq!(broken(Read { strong: true, ..unplaced(3, 27, 1) }), [Promise::Fresh]);
    assert_eq!(broken(Read { minimum: 3, ..unplaced(3, 70, 2) }), [Promise::Minimum]);
    assert_eq!(broken(Read { position: 3, ..unplaced(3, 70, 2) }), [Promise::Monotonic]);
    assert_eq!(broken(unplaced(2, 70, 2)), [Promise::Monotonic]);
    assert_eq!(broken(unplaced(3, 70, 4)), [Promise::Agreed]);
    assert_eq!(broken(unplaced(3, 20, 3)), [Promise::Agreed]);
    assert_eq!(
        broken_on_mariadb_by(|h| h.reads.extend([report(60, 3), report(70, 2)])),
        [Promise::Monotonic]
    );
    assert_eq!(
        broken_on_mariadb_by(|h| h.reads[2].rows[1].1 = balances(2)[1]),
        [Promise::Atomic, Promise::Agreed]
    );
}

#[test]
fn the_log_on_mariadb_shows_a_lost_update_and_a_row_from_nowhere() {
    let lost = |log: &mut Vec<Entry>| log[2].changes[0].after = row(90, 3);
    assert!(broken_on_mariadb_by(|h| in_every_log(h, lost)).contains(&Promise::Isolated));
    let from_nowhere = |log: &mut Vec<Entry>| log[0].changes[0].before = row(1, 1);
    assert_eq!(broken_on_mariadb_by(|h| in_every_log(h, from_nowhere)), [Promise::Isolated]);
}

#[test]
fn a_transaction_that_a_stale_primary_committed_without_answering() {
    assert_eq!(broken_on_mariadb_by(|h| h.transactions[3].answer = Answer::Doomed), []);
    assert_eq!(broken_on_mariadb_by(|h| h.transactions[2].answer = Answer::Doomed), [Promise::Refused]);
}

/// The third transaction leaves Bob alone here, and the read has it without the second, which overlaps the read.
#[test]
fn a_snapshot_on_mariadb_that_has_a_commit_without_an_earlier_one() {
    let broken = broken_on_mariadb_by(|h| {
        (h.reads, h.dumps) = (vec![], vec![]);
        h.transactions[2].writes.truncate(1);
        in_every_log(h, |log| log[2].changes.truncate(1));
        let rows = vec![(ALICE, balances(3)[0]), (BOB, balances(1)[1])];
        h.reads.push(Read { strong: true, span: Span { began: 24, ended: 40 }, rows, ..unplaced(1, 0, 1) });
    });
    assert_eq!(broken, [Promise::Atomic, Promise::Agreed]);
}

#[test]
fn a_binlog_with_a_gap_a_repeat_or_a_transaction_that_was_not_chosen() {
    let broken = |positions: &[Position], spoil: fn(&mut Vec<Group>)| {
        let group = |&position| Group { position, changes: entry(position).changes };
        let mut groups = positions.iter().map(group).collect();
        spoil(&mut groups);
        broken_by(|h| h.streams = vec![Stream { after: 0, groups }])
    };
    assert_eq!(broken(&[1, 2, 3], |_| {}), []);
    for positions in [&[1, 3][..], &[1, 2, 2, 3], &[1, 2, 3, 4]] {
        assert_eq!(broken(positions, |_| {}), [Promise::Binlog]);
    }
    assert_eq!(broken(&[1, 2, 3], |groups| groups[1].changes.truncate(1)), [Promise::Binlog]);
}

#[test]
fn status_that_says_healthy_in_the_middle_of_an_outage() {
    const SECOND: Micros = 1_000_000;
    let broken = |asked_at: Micros, is_healthy| {
        broken_by(|h| {
            h.transactions[1].span.ended = 10 * SECOND;
            h.opinions = vec![Opinion { span: span(asked_at * SECOND), is_healthy }];
        })
    };
    assert_eq!(broken(5, true), [Promise::Status]);
    assert_eq!([broken(5, false), broken(1, true), broken(11, true)], [[], [], []]);
}

#[test]
fn a_rebuild_is_found_unless_a_fault_has_voided_a_schema_change() {
    let said = |why: &str| format!("WARN the rows have diverged from the log ({why}); rebuilding them\n");
    let (void, unfit) = (said(rebuilds::VOID_CHANGE), said("the server could not apply position 63"));
    assert!(rebuilds::judge("WARN lost the log node", false).is_ok());
    assert!(rebuilds::judge(&void, true).is_ok());
    assert!(rebuilds::judge(&void, false).is_err());
    assert!(rebuilds::judge(&(void + &unfit), true).is_err());
}
