//! The checker can also fail on a log that shows no rows, and whose commits may overtake each other. Each test spoils a
//! sound history in one way, and names the promise that must break.

use synod_faults::check::check;
use synod_faults::history::*;
use synod_faults::promise::Promise::{self, *};

const ALICE: Key = Key(Table::Accounts, 1);
const BOB: Key = Key(Table::Accounts, 2);
const CAROL: Key = Key(Table::Accounts, 3);
const PROBED: Key = Key(Table::Payments, 1);
const UNANSWERED: Key = Key(Table::Payments, 2);

const OPENING: Row = Row { amount: 100, writer: 1 };
const ALICE_PAID: Row = Row { amount: 90, writer: 2 };
const BOB_PAID: Row = Row { amount: 110, writer: 2 };
const CAROL_PAID: Row = Row { amount: 105, writer: 3 };

/// Indexes into [`sound`]'s transactions.
const PAYMENT: usize = 1;
const DEPOSIT: usize = 2;
const LOST: usize = 3;
const PROBE: usize = 4;
const UNANSWERED_PROBE: usize = 5;

fn transaction(
    mark: Mark,
    (began, ended): (Micros, Micros),
    writes: &[(Key, Effect)],
    answer: Answer,
) -> Transaction {
    let (span, id) = (Span { began, ended }, Some(format!("1-{mark}")));
    Transaction { mark, member: Some(1), span, id, findings: vec![], writes: writes.into(), answer }
}

/// A read on the primary.
fn read(began: Micros, rows: &[(Key, Row)]) -> Read {
    Read {
        member: Some(1),
        span: Span { began, ended: began + 1 },
        strong: true,
        minimum: 0,
        position: 1,
        is_lower_bound: true,
        upper_bound: None,
        rows: rows.iter().map(|&(key, row)| (key, Some(row))).collect(),
    }
}

/// Three accounts are opened. A payment is slow to finish, and a deposit that follows it in the log is acknowledged first.
/// Another deposit is lost. Two inserts have no ID: one reports its position, and the other commits without an answer.
fn sound() -> History {
    let without_id = |transaction| Transaction { id: None, ..transaction };
    let entry =
        |(position, id): (Position, &str)| Entry { position, id: id.into(), digest: 0, changes: vec![] };
    let entries = Vec::from_iter((1..).zip(["1-1", "1-2", "1-3", "1-50", "1-51"]).map(entry));
    let probes = [(PROBED, Row { amount: 0, writer: 5 }), (UNANSWERED, Row { amount: 0, writer: 6 })];
    let rows = [&[(ALICE, ALICE_PAID), (BOB, BOB_PAID), (CAROL, CAROL_PAID)], &probes[..]].concat();
    History {
        logs_lack_rows: true,
        commits_overtake: true,
        transactions: vec![
            transaction(
                1,
                (0, 5),
                &[ALICE, BOB, CAROL].map(|it| (it, Effect::Insert(100))),
                Answer::Committed(Some(1)),
            ),
            transaction(
                2,
                (10, 50),
                &[(ALICE, Effect::Add(-10)), (BOB, Effect::Add(10))],
                Answer::Committed(Some(2)),
            ),
            transaction(3, (15, 20), &[(CAROL, Effect::Add(5))], Answer::Committed(Some(3))),
            transaction(4, (60, 65), &[(CAROL, Effect::Add(5))], Answer::Unknown),
            without_id(transaction(5, (70, 75), &[(PROBED, Effect::Insert(0))], Answer::Committed(Some(4)))),
            without_id(transaction(6, (80, 85), &[(UNANSWERED, Effect::Insert(0))], Answer::Unknown)),
        ],
        tails: (1..=3).map(|member| Tail { member, from: 1, entries: entries.clone() }).collect(),
        dumps: (1..=3).map(|member| Dump { member, position: 5, rows: rows.clone() }).collect(),
        ..History::default()
    }
}

fn broken_by(spoil: impl FnOnce(&mut History)) -> Vec<Promise> {
    let mut history = sound();
    spoil(&mut history);
    check(&history).broken()
}

fn broken_by_reads<const N: usize>(reads: [Read; N]) -> Vec<Promise> {
    broken_by(|history| history.reads = reads.into())
}

fn in_every_dump(history: &mut History, spoil: impl Fn(&mut Vec<(Key, Row)>)) {
    history.dumps.iter_mut().for_each(|dump| spoil(&mut dump.rows));
}

fn overtaken(began: Micros) -> Read {
    read(began, &[(ALICE, OPENING), (BOB, OPENING), (CAROL, CAROL_PAID)])
}

#[test]
fn a_sound_history_passes() {
    assert_eq!(broken_by(|_| {}), []);
}

#[test]
fn an_acknowledged_commit_that_is_lost_or_elsewhere() {
    assert_eq!(broken_by(|h| h.transactions[LOST].answer = Answer::Committed(None)), [Durable]);
    assert_eq!(broken_by(|h| h.transactions[DEPOSIT].answer = Answer::Committed(Some(5))), [Durable]);
    assert!(broken_by(|h| h.transactions[PROBE].answer = Answer::Committed(Some(3))).contains(&Durable));
    let vanishes = |h: &mut History| {
        h.transactions[UNANSWERED_PROBE].answer = Answer::Committed(None);
        in_every_dump(h, |rows| rows.retain(|row| row.0 != UNANSWERED));
    };
    assert_eq!(broken_by(vanishes), [Durable]);
}

#[test]
fn a_refused_transaction_that_has_committed() {
    assert_eq!(broken_by(|h| h.transactions[DEPOSIT].answer = Answer::Refused(1290)), [Refused]);
    assert_eq!(broken_by(|h| h.transactions[UNANSWERED_PROBE].answer = Answer::Refused(1290)), [Refused]);
}

#[test]
fn rows_that_the_log_does_not_give() {
    let with = |key, row| {
        move |rows: &mut Vec<(Key, Row)>| rows.iter_mut().filter(|it| it.0 == key).for_each(|it| it.1 = row)
    };
    assert_eq!(broken_by(|h| in_every_dump(h, with(BOB, OPENING))), [SameRows]);
    assert_eq!(broken_by(|h| in_every_dump(h, with(CAROL, Row { amount: 110, writer: 4 }))), [SameRows]);
    assert_eq!(broken_by(|h| in_every_dump(h, |rows| rows.retain(|row| row.0 != PROBED))), [SameRows]);
    assert_eq!(broken_by(|h| h.dumps[2].rows.retain(|row| row.0 != UNANSWERED)), [SameRows]);
}

#[test]
fn a_false_outcome_or_an_id_that_is_given_twice() {
    let lookup =
        |id: &str, outcome| Lookup { member: 2, span: Span { began: 90, ended: 91 }, id: id.into(), outcome };
    assert_eq!(broken_by(|h| h.lookups.push(lookup("1-2", Outcome::Aborted))), [Outcomes]);
    assert_eq!(broken_by(|h| h.lookups.push(lookup("1-4", Outcome::Committed))), [Outcomes]);
    assert!(broken_by(|h| h.transactions[LOST].id = Some("1-3".into())).contains(&Outcomes));
}

#[test]
fn a_debit_that_was_not_covered_and_a_lost_update() {
    assert!(broken_by(|h| h.transactions[PAYMENT].writes[0].1 = Effect::Debit(101)).contains(&Isolated));
    let overwrites = |h: &mut History| {
        let span = Span { began: 10, ended: 11 };
        h.transactions[DEPOSIT].writes.push((BOB, Effect::Set(100)));
        h.transactions[DEPOSIT].findings.push(Finding { span, key: BOB, fact: Fact::Is(Some(OPENING)) });
    };
    assert!(broken_by(overwrites).contains(&Isolated));
}

#[test]
fn only_an_unacknowledged_commit_may_be_overtaken_and_only_on_the_primary() {
    assert_eq!(broken_by_reads([overtaken(30)]), []);
    assert_eq!(broken_by_reads([overtaken(55)]), [Fresh]);
    assert_eq!(broken_by_reads([read(30, &[(CAROL, OPENING)])]), [Fresh]);
    assert!(broken_by_reads([Read { strong: false, ..overtaken(30) }]).contains(&Agreed));
    let after_lookup = |h: &mut History| {
        let (span, id) = (Span { began: 25, ended: 26 }, "1-2".into());
        h.lookups.push(Lookup { member: 2, span, id, outcome: Outcome::Committed });
        h.reads.push(overtaken(30));
    };
    assert_eq!(broken_by(after_lookup), [Fresh]);
}

#[test]
fn a_stale_finding() {
    let found = |key, began| {
        let finding = Finding { span: Span { began, ended: began + 1 }, key, fact: Fact::Is(Some(OPENING)) };
        broken_by(|h| h.transactions[LOST].findings.push(finding))
    };
    assert_eq!((found(ALICE, 30), found(ALICE, 55), found(CAROL, 30)), (vec![], vec![Fresh], vec![Fresh]));
}

#[test]
fn half_a_payment() {
    assert_eq!(broken_by_reads([read(30, &[(ALICE, ALICE_PAID), (BOB, OPENING)])]), [Atomic]);
}

#[test]
fn a_row_that_was_never_agreed_or_not_yet() {
    assert_eq!(broken_by_reads([read(90, &[(CAROL, Row { amount: 110, writer: 4 })])]), [Agreed]);
    assert_eq!(broken_by_reads([read(90, &[(CAROL, Row { amount: 106, ..CAROL_PAID })])]), [Agreed]);
    assert_eq!(broken_by_reads([read(12, &[(CAROL, CAROL_PAID)])]), [Agreed]);
    let shown_and_lost = |h: &mut History| {
        h.reads.push(read(90, &[(UNANSWERED, Row { amount: 0, writer: 6 })]));
        in_every_dump(h, |rows| rows.retain(|row| row.0 != UNANSWERED));
    };
    assert_eq!(broken_by(shown_and_lost), [Agreed]);
}

#[test]
fn a_row_that_goes_backward() {
    assert_eq!(broken_by_reads([read(25, &[(ALICE, ALICE_PAID)]), overtaken(30)]), [Monotonic]);
}

#[test]
fn a_read_outside_its_range_of_positions() {
    let within =
        |position, bound| broken_by_reads([Read { position, upper_bound: Some(bound), ..overtaken(30) }]);
    assert_eq!(within(1, 3), []);
    assert_eq!(within(2, 3), [Monotonic]);
    assert_eq!((within(1, 2), within(1, 4)), (vec![Agreed], vec![Agreed]));
    assert_eq!(broken_by_reads([Read { minimum: 2, ..overtaken(30) }]), [Minimum]);
}
