//! The SQL fuzzer's checks can fail, and its model draws the right conclusions from a client's answers.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;

use rand::SeedableRng;
use rand::rngs::StdRng;
use synod_cluster::Engine;
use synod_faults::fuzz::alarms::Causes;
use synod_faults::fuzz::contents::Contents;
use synod_faults::fuzz::model::Outcome::{Committed, Undone, Unknown};
use synod_faults::fuzz::model::{Claim, Model, Outcome};
use synod_faults::fuzz::script::{self, Mark, Step};
use synod_faults::fuzz::{alarms, check};

/// The steps' marks are 0, 2, 4 and so on.
fn steps(text: &str) -> Vec<Step> {
    script::parse(text, &AtomicU64::new(0))
}

fn after(steps: &[Step]) -> Model {
    let mut model = Model::default();
    steps.iter().for_each(|step| model.succeeded(step));
    model
}

fn conclusions(model: Model) -> Vec<(Vec<Mark>, Outcome)> {
    model.claims.into_iter().map(|claim| (claim.marks, claim.outcome)).collect()
}

/// Whether a member with these marks, which says that of the ID, is found wrong about a transaction of marks 1 and 2.
fn is_found(outcome: Outcome, present: &[Mark], status: &str) -> bool {
    let claim = Claim { marks: vec![1, 2], outcome, id: Some("21-7".into()) };
    let contents = Contents { marks: present.iter().copied().collect(), ..Contents::default() };
    check::claim_is_true(&claim, &contents, Some(status)).is_some()
}

#[test]
fn acknowledged_work_must_be_there_and_undone_work_must_not() {
    assert!(!is_found(Committed, &[1, 2], "committed"));
    assert!(is_found(Committed, &[2], "committed"));
    assert!(is_found(Committed, &[], "aborted"));
    assert!(!is_found(Undone, &[3], "aborted"));
    assert!(is_found(Undone, &[1, 2], "committed"));
}

#[test]
fn an_unknown_outcome_must_be_whole_or_absent() {
    assert!(!is_found(Unknown, &[1, 2], "committed"));
    assert!(!is_found(Unknown, &[], "aborted"));
    assert!(is_found(Unknown, &[1], "committed"));
}

#[test]
fn an_id_must_agree_with_the_rows() {
    assert!(is_found(Committed, &[1, 2], "aborted"));
    assert!(is_found(Undone, &[], "committed"));
    assert!(is_found(Unknown, &[], "committed"));
    assert!(is_found(Unknown, &[1, 2], "forgotten"));
}

#[test]
fn a_row_or_a_table_that_one_member_has_otherwise_is_found() {
    let holding = |rows: &[&str]| {
        let rows = rows.iter().map(|row| row.to_string()).collect();
        Contents { parts: [("rows of faults.t1".into(), rows)].into(), ..Contents::default() }
    };
    let with_third = |third| {
        check::members_are_equal(&BTreeMap::from([(1, holding(&["a"])), (2, holding(&["a"])), (3, third)]))
    };
    assert!(with_third(holding(&["a"])).is_empty());
    for third in [holding(&["b"]), holding(&[]), holding(&["a", "a"]), Contents::default()] {
        assert_eq!(with_third(third)[0].clues, ["t1"]);
    }
}

#[test]
fn a_sequence_value_that_was_committed_twice_is_found() {
    let holding = |marks| Contents { tickets: [("7".into(), marks)].into(), ..Contents::default() };
    assert!(check::tickets_are_unique(&holding(vec![1])).is_none());
    assert!(check::tickets_are_unique(&holding(vec![1, 2])).is_some());
}

#[test]
fn a_table_that_fails_its_check_is_found() {
    let saying = |message: [&str; 2]| Contents {
        checks: [("faults.t1".into(), vec![message.map(String::from)])].into(),
        ..Contents::default()
    };
    assert!(check::indexes_are_sound(&saying(["status", "OK"])).is_none());
    assert_eq!(check::indexes_are_sound(&saying(["error", "Corrupt"])).unwrap().clues, ["t1"]);
}

#[test]
fn a_warning_is_found_unless_something_explains_it() {
    let judge = |line: &str, had_crash| {
        alarms::judge("store1", &format!("00:00:00Z {line}\n"), &Causes { had_crash, ..Causes::default() })
    };
    assert!(judge(" WARN lost the log node: closed", false).is_none());
    assert!(judge(" WARN something that nobody has thought of", true).is_some());
    assert!(judge("[ERROR] mariadbd got signal 11 ;", true).is_some());
    let diverged = judge(" WARN the server could not apply positions 63 to 64", true);
    assert_eq!(diverged.and_then(|finding| finding.position), Some(63));
    let split = " WARN the server stopped in the middle of a schema change";
    assert!(judge(split, true).is_none());
    assert!(judge(split, false).is_some());
}

#[test]
fn an_error_of_the_server_is_found_unless_something_explains_it() {
    let is_found = |line: &str, without_disk| {
        alarms::judge("store1", line, &Causes { had_crash: true, without_disk, ..Causes::default() })
            .is_some()
    };
    assert!(is_found("7 [ERROR] InnoDB: Flagged corruption of `i1` in table `faults`.`t1`", 0..0));
    assert!(!is_found("7 [ERROR] mariadbd: Lock wait timeout exceeded; try restarting transaction", 0..0));
    let lost_disk = "0 [ERROR] mariadbd: Got error '5 \"Input/output error\"' for 'a.MAI'\n";
    let (twice, end) = (lost_disk.repeat(2), lost_disk.len());
    assert!(is_found(lost_disk, 0..0));
    assert!(!is_found(&twice, 0..2 * end));
    assert!(is_found(&twice, end..2 * end), "it came before the cut");
    assert!(is_found(&twice, 0..end), "it came from the next start");
    assert!(is_found("[ERROR] mariadbd got signal 11 ;", 0..end));
}

#[test]
fn a_session_explains_no_line_of_another_member() {
    assert!(alarms::may_have_served(1, false, Some(1)));
    assert!(!alarms::may_have_served(1, true, Some(2)));
    assert!(alarms::may_have_served(1, true, None));
    assert!(!alarms::may_have_served(1, false, None));
}

#[test]
fn only_a_session_that_cannot_be_aborted_may_be_closed_for_its_row_lock() {
    let line = "18:55:10Z  WARN closing session 75 of faults: a row lock holds up the log";
    let is_found =
        |setters| alarms::judge("store1", line, &Causes { setters, ..Causes::default() }).is_some();
    assert!(!is_found(&[75]));
    assert!(is_found(&[7]));
    let is_found = |closed_copiers| {
        alarms::judge("store1", line, &Causes { closed_copiers, ..Causes::default() }).is_some()
    };
    assert!(!is_found(&[75]));
    assert!(is_found(&[7]));
}

#[test]
fn a_refused_write_set_is_found_unless_it_names_an_overlap_and_its_client_was_told_so() {
    let is_found = |logged: &str, session, told: Option<&str>| {
        let line = format!("18:55:10Z  WARN refused the write set of session 75 of faults: {logged}");
        let message = told.map(|why| format!("the transaction was rolled back, since {why}"));
        alarms::judge(
            "store1",
            &line,
            &Causes { answers: &[(session, message.as_deref())], ..Causes::default() },
        )
        .is_some()
    };
    let cause =
        "; a stored program has met a duplicate under a key WITHOUT OVERLAPS, which needs REPEATABLE READ";
    let unlogged = "the server was about to commit it without the log";
    let [overlap, undone] =
        [unlogged, "InnoDB has undone some of its statements by itself"].map(|it| it.to_owned() + cause);
    assert!(!is_found(&overlap, 75, Some(&overlap)));
    assert!(is_found(&overlap, 7, Some(&overlap)));
    assert!(is_found(&overlap, 75, Some(unlogged)));
    assert!(is_found(unlogged, 75, Some(&overlap)));
    assert!(is_found(unlogged, 75, Some(unlogged)));
    assert!(!is_found(&overlap, 75, None), "its client has hung up");
    assert!(is_found(unlogged, 75, None));
    assert!(is_found(&undone, 75, Some(&undone)));
}

#[test]
fn a_member_may_lack_a_donor_only_if_all_have_crashed_and_it_was_in_a_schema_change() {
    let is_found = |lines: &[&str], had_outage| {
        let causes = Causes { had_crash: true, had_outage, ..Causes::default() };
        alarms::judge("store1", &lines.join("\n"), &causes).is_some()
    };
    let split = " WARN the server stopped in the middle of a schema change";
    let declined = " WARN no checkpoint from member 2: it is recovering itself";
    let taken_back = " WARN no peer has rows to send, so those that were set aside are taken back";
    assert!(!is_found(&[split, declined, taken_back], true));
    assert!(is_found(&[split, declined], false));
    assert!(is_found(&[declined, split], true));
    assert!(is_found(&[split, " WARN no checkpoint from member 2: its rows are damaged"], true));
}

#[test]
fn a_line_is_an_echo_only_of_what_its_own_session_was_told() {
    let is_found = |line: &str, told| {
        alarms::judge("store1", line, &Causes { told: &[told], ..Causes::default() }).is_some()
    };
    let echo = "18:40:33 327 [ERROR] WSREP: Foreign key check fail: Operation interrupted on table a";
    assert!(!is_found(echo, (327, 1317)));
    assert!(is_found(echo, (328, 1317)));
    assert!(is_found(echo, (327, 1062)));
    assert!(is_found("18:40:33 327 [ERROR] InnoDB: Flagged corruption of `i1`", (327, 1317)));
    let renaming = "5:46:27 305 [ERROR] InnoDB: Cannot rename './a/t.ibd' to './b/t.ibd' because the target schema directory doesn't exist.";
    assert!(!is_found(renaming, (305, 1025)));
    assert!(is_found(renaming, (305, 1205)));
    let opening = "18:37:33 0 [ERROR] mariadbd: Incorrect information in file: './faults/t2.frm'";
    assert!(!is_found(opening, (327, 1969)));
    assert!(alarms::judge("store1", opening, &Causes { has_bad_file: true, ..Causes::default() }).is_some());
}

#[test]
fn a_run_in_which_too_little_succeeds_is_found() {
    let is_found = |succeeded, outcome| {
        check::enough_has_succeeded(succeeded, 100, &[Claim { marks: vec![1], outcome, id: None }]).is_some()
    };
    assert!(!is_found(25, Committed));
    assert!(is_found(24, Committed));
    assert!(is_found(100, Undone));
}

#[test]
fn savepoints_undo_only_what_follows_them() {
    let script = "#begin #mark #savepoint a #mark #savepoint b #mark #rollback-to b #mark #rollback-to a #mark #commit";
    let expected = [(vec![10], Undone), (vec![6, 14], Undone), (vec![2, 18], Committed)];
    assert_eq!(conclusions(after(&steps(script))), expected);
}

#[test]
fn autocommit_decides_what_a_rollback_undoes() {
    let script = "#mark #rollback #manual #mark #rollback #mark #automatic";
    let expected = [(vec![0], Committed), (vec![6], Undone), (vec![10], Committed)];
    assert_eq!(conclusions(after(&steps(script))), expected);
}

#[test]
fn only_a_commit_that_was_sent_and_not_denied_is_in_doubt() {
    let script = steps("#begin #mark #commit");
    let conclude = |end: &dyn Fn(&mut Model)| {
        let mut model = after(&script[..2]);
        end(&mut model);
        conclusions(model)
    };
    assert_eq!(conclude(&|model| model.unanswered(&[])), [(vec![2], Undone)]);
    assert_eq!(conclude(&|model| model.unanswered(&script[2..])), [(vec![2], Unknown)]);
    assert_eq!(conclude(&|model| model.failed(&script[2], true)), [(vec![2], Undone)]);
    assert_eq!(conclude(&|model| model.failed(&script[2], false)), [(vec![2], Unknown)]);
}

/// A rule or a role that does not exist, or a bracket that is not closed, would panic.
#[test]
fn the_grammars_are_sound_and_a_seed_decides_what_they_draw() {
    let draw = |engine, seed| {
        let mut rng = StdRng::seed_from_u64(seed);
        let grammar = script::grammar(engine, seed, &mut rng).unwrap();
        let rules = ["furnish", "refurnish"].into_iter().chain(["session"; 50]);
        let steps = rules.flat_map(|rule| steps(&grammar.draw(rule, &mut rng)));
        steps.map(|step| step.prepared()).collect::<Vec<_>>()
    };
    for engine in [Engine::Rowstore, Engine::MariaDb] {
        for seed in (0..100).chain(synod_faults::fuzz::accounts::SEEDS.take(20)) {
            assert_eq!(draw(engine, seed), draw(engine, seed));
        }
        assert_ne!(draw(engine, 1), draw(engine, 2));
    }
}
