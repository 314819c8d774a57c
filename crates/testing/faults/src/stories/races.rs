//! Stories in which many clients race a fault, and every answer is then held against every member's rows.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use synod_cluster::command::{TOOL_PATIENCE, finish};
use synod_cluster::disk;

use super::SetOnDrop;
use super::client::{Answer, CLOSED, Client, ROUTER};
use super::stage::{LEASE, Stage};
use crate::workload::session::UNKNOWN_OUTCOME;

const CLIENTS: usize = 12;
/// The errors that are documented to mean that nothing was committed.
const NOT_COMMITTED: [u16; 10] = [1290, 1040, 1041, 1213, 1020, 1205, 1317, 3024, 1927, 1412];
const INTERRUPTED: u16 = 1317;
const ROLLED_BACK: u16 = 1213;
const HOLDS: u64 = 5000;

/// Requests that commit in one of four ways and then read, through changes of primary.
pub fn commit_then_read(stage: &Stage, rng: &mut StdRng) -> Result<()> {
    let inserts = Inserts::create(stage, rng)?;
    let commits =
        ["BEGIN; {}; COMMIT", "{}", "BEGIN; {}; BEGIN", "SET autocommit = 0; {}; SET autocommit = 1"];
    let select = format!("SELECT id FROM {} WHERE id = 0", inserts.table);
    let locking = format!("{select} FOR UPDATE");
    let (dialect, wait) = (stage.dialect(), Duration::from_millis(20));
    let hopeless = format!("{}; {}; {select}", dialect.limit_waits(wait), dialect.read_from(1 << 60, wait));
    let mut reads = ["SELECT synod_txn_id()", &select, &locking].repeat(5);
    reads.push(&hopeless);
    let shapes =
        commits.iter().flat_map(|commit| reads.iter().map(move |read| format!("{commit}; {read}; ROLLBACK")));
    let shapes: Vec<String> = shapes.collect();

    let attempt = |client: &mut Client| {
        inserts.attempt(client, |key, insert| shapes[key as usize % shapes.len()].replace("{}", insert))
    };
    race(stage, attempt, || change_primaries(stage, rng))?;
    inserts.check(stage).map(drop)
}

/// The replicas stall now and then, so that kills and deadlines find commits under way.
pub fn commits_interrupted(stage: &Stage, rng: &mut StdRng) -> Result<()> {
    let (inserts, running) = (Inserts::create(stage, rng)?, Mutex::new(HashMap::new()));
    let table = &inserts.table;
    let reads_after_commit = |key: u64| key.is_multiple_of(3);
    let request = |key: u64, insert: &str| {
        // The lock makes some of them wait for each other, so that they are interrupted before their commits too.
        let lock = format!("SELECT id FROM {table} WHERE id = -1 FOR UPDATE; ").repeat(key as usize % 2);
        let read = format!("; SELECT COUNT(*) FROM {table}").repeat(reads_after_commit(key).into());
        let deadline =
            stage.dialect().limit_statements(Duration::from_millis(if key % 5 < 2 { 20 } else { 0 }));
        format!("{deadline}; BEGIN; {insert}; {lock}COMMIT{read}")
    };
    let attempt = |client: &mut Client| {
        running.lock().insert(std::thread::current().id(), client.id);
        inserts.attempt(client, request) || client.ask("ROLLBACK").is_ok()
    };
    race(stage, attempt, || {
        for _ in 0..12 {
            let (primary, replicas) = stage.heal()?;
            let mut killer = stage.client(primary)?;
            for stalls in [false, true] {
                let _frozen = stalls.then(|| stage.freeze(&replicas)).transpose()?;
                for _ in (0..10).filter(|_| !stage.harmless) {
                    let victim = running.lock().values().copied().choose(rng).unwrap_or(0);
                    let kind = if rng.random_ratio(2, 3) { "QUERY" } else { "CONNECTION" };
                    killer.ask(&format!("KILL {kind} {victim}"));
                    sleep(Duration::from_millis(20));
                }
            }
        }
        (0..12).try_for_each(|_| interrupt_before_commit(stage, &inserts))
    })?;

    let errors = inserts.check(stage)?;
    stage.record.require_effect("KILL QUERY interrupts", errors.contains_key(&Some(INTERRUPTED)), errors);
    let mut doubts = inserts.answers.into_inner();
    doubts.retain(|&key, answer| {
        !reads_after_commit(key)
            && answer.error == Some(UNKNOWN_OUTCOME)
            && answer.message.contains("interrupted")
    });
    stage.record.require("an interruption leaves no doubt about a final COMMIT", doubts.is_empty(), doubts);
    Ok(())
}

/// A request spends so little time before its commit that a kill seldom finds it there by chance. This one is kept
/// there by a lock, so the kill must stop it.
fn interrupt_before_commit(stage: &Stage, inserts: &Inserts) -> Result<()> {
    let (table, (primary, _)) = (&inserts.table, stage.heal()?);
    // The holder cannot be the killer, since on MariaDB a KILL commits its own session's transaction first.
    let (mut holder, mut victim, mut killer) =
        (stage.client(primary)?, stage.client(primary)?, stage.client(primary)?);
    holder.value(&format!("BEGIN; INSERT INTO {table} VALUES (-2)"))?;
    let kill = format!("KILL QUERY {}", victim.id);
    let request =
        |_, insert: &str| format!("BEGIN; {insert}; SELECT id FROM {table} WHERE id = -2 FOR UPDATE; COMMIT");
    let answer = std::thread::scope(|scope| {
        let waiting = scope.spawn(|| inserts.send(&mut victim, request));
        while !stage.harmless && !waiting.is_finished() {
            sleep(Duration::from_millis(20));
            killer.ask(&kill);
        }
        holder.value("ROLLBACK").map(|_| waiting.join().expect("a client does not panic"))
    })?;
    let is_aborted = stage.dialect().behaviour().kill_may_roll_back && answer.error == Some(ROLLED_BACK);
    let is_stopped = is_aborted || answer.error == Some(INTERRUPTED);
    stage.record.require_effect("KILL QUERY stops a request that waits for a lock", is_stopped, answer);
    Ok(())
}

/// Every client reads the same hold, deletes it by a key prefix or a predicate, and refunds what it read.
pub fn range_refunds(stage: &Stage, rng: &mut StdRng) -> Result<()> {
    let holds = new_table(stage, rng, "id INT, line INT, amount INT, PRIMARY KEY (id, line)")?;
    let refunds = new_table(stage, rng, "id INT, attempt INT, amount INT, PRIMARY KEY (id, attempt)")?;
    let rows = Vec::from_iter((0..HOLDS).map(|key| format!("({key}, 1, 50), ({key}, 2, 50)"))).join(", ");
    stage.client(ROUTER)?.value(&format!("INSERT INTO {holds} VALUES {rows}"))?;

    let attempts = AtomicU64::default();
    let attempt = |client: &mut Client| {
        let number = attempts.fetch_add(1, Relaxed);
        let first =
            client.value(&format!("{}; SELECT MIN(id) FROM {holds}", stage.dialect().begin_snapshot()));
        let Some(key) = first.ok().and_then(|key| key.parse::<u64>().ok()) else { return false };
        let condition = match number % 3 {
            0 => format!("id = {key}"),
            1 => format!("id BETWEEN {key} AND {key} AND amount = 50"),
            _ => format!("id <= {key}"),
        };
        let refund = format!("INSERT INTO {refunds} VALUES ({key}, {number}, 100)");
        let answer = client.ask(&format!("DELETE FROM {holds} WHERE {condition}; {refund}; COMMIT"));
        answer.is_ok() || client.ask("ROLLBACK").is_ok()
    };
    race(stage, attempt, || change_primaries(stage, rng))?;

    let (refunded, held) = (tally(agreed_keys(stage, &refunds)?), tally(agreed_keys(stage, &holds)?));
    let is_right =
        |key: &u64| matches!((refunded.get(key), held.get(key)), (Some(1), None) | (None, Some(2)));
    let wrong = Vec::from_iter((0..HOLDS).filter(|key| !is_right(key)));
    let once = !refunded.is_empty() && wrong.is_empty();
    stage.record.require("a hold that is deleted by range is refunded once", once, (wrong.len(), wrong));
    println!("  {} holds refunded in {} attempts", refunded.len(), attempts.into_inner());
    Ok(())
}

/// Plain inserts, while every certificate and their authority are replaced.
pub fn certificates_replaced(stage: &Stage, rng: &mut StdRng) -> Result<()> {
    let (record, folder) = (&stage.record, &stage.processes.folder);
    let inserts = Inserts::create(stage, rng)?;
    let (primary, replicas) = stage.heal()?;
    let old = folder.0.join(format!("old-{}", rng.random::<u32>()));
    std::fs::create_dir(&old)?;
    disk::copy(&folder.0.join("tls"), &old)?;
    disk::copy(&folder.admin_file(), &old)?;
    let old_administrator_is_heard = || {
        let mut tail = Command::new(&stage.target.synod);
        let output = finish(tail.args(["tail", "--config"]).arg(old.join("admin.toml")), TOOL_PATIENCE)?;
        ensure!(output.code.is_some(), "synod tail hangs, or was killed");
        Ok(output.success)
    };
    record.require("a certificate is good until it is replaced", old_administrator_is_heard()?, &old);

    let epoch = stage.target.status()?.epoch;
    let [primary, replica] =
        [&primary, replicas.choose(rng).expect("there are replicas")].map(ToString::to_string);
    let steps: [&[&str]; 6] = [
        &["renew"],
        &["revoke", &primary],
        &["revoke", &replica],
        &["new-authority"],
        &["renew"],
        &["drop-authority"],
    ];
    let attempt = |client: &mut Client| inserts.attempt(client, |_, insert| insert.into());
    race(stage, attempt, || {
        for step in steps.into_iter().filter(|_| !stage.harmless) {
            sleep(LEASE);
            stage.must(&[&["cert"], step].concat())?;
        }
        sleep(2 * LEASE);
        Ok(())
    })?;

    let errors = inserts.check(stage)?;
    let is_free = stage.target.status()?.epoch == epoch && errors.keys().eq([&None]);
    record.require("new certificates cost no failover and no request", is_free, errors);
    record.require_effect("the old authority opens nothing", !old_administrator_is_heard()?, &old);
    // Everybody must be able to start from the new files.
    stage.kill(&stage.members())
}

/// Calls `attempt` again and again on each of many sessions, while `disturb` runs. A true result keeps the session.
fn race(
    stage: &Stage,
    attempt: impl Fn(&mut Client) -> bool + Sync,
    disturb: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let stopped = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _stop = SetOnDrop(&stopped);
        for _ in 0..CLIENTS {
            scope.spawn(|| {
                while !stopped.load(Relaxed) {
                    sleep(Duration::from_millis(10));
                    let Ok(mut client) = stage.client(ROUTER) else { continue };
                    while !stopped.load(Relaxed) {
                        if !attempt(&mut client) {
                            break;
                        }
                    }
                }
            });
        }
        disturb()
    })
}

/// Six switchovers, a kill and a freeze, in any order.
fn change_primaries(stage: &Stage, rng: &mut StdRng) -> Result<()> {
    #[derive(Clone, Copy)]
    enum Change {
        Switchover,
        Kill,
        Freeze,
    }
    let mut changes = [&[Change::Switchover; 6][..], &[Change::Kill, Change::Freeze]].concat();
    changes.shuffle(rng);
    for change in changes {
        let (primary, replicas) = stage.heal()?;
        sleep(Duration::from_millis(500));
        match change {
            Change::Switchover => stage.switch_over(*replicas.choose(rng).expect("there are replicas"))?,
            Change::Kill => stage.kill(&[primary])?,
            Change::Freeze => {
                let _frozen = stage.freeze(&[primary])?;
                sleep(LEASE.mul_f64(1.5));
            }
        }
    }
    stage.heal().map(drop)
}

/// A table, and the answers to requests that each insert one key into it and commit.
struct Inserts {
    table: String,
    next_key: AtomicU64,
    answers: Mutex<BTreeMap<u64, Answer>>,
}

impl Inserts {
    fn create(stage: &Stage, rng: &mut StdRng) -> Result<Inserts> {
        let table = new_table(stage, rng, "id BIGINT PRIMARY KEY")?;
        Ok(Inserts { table, next_key: AtomicU64::default(), answers: Mutex::default() })
    }

    /// Says whether the request of `send` succeeded.
    fn attempt(&self, client: &mut Client, wrap: impl FnOnce(u64, &str) -> String) -> bool {
        self.send(client, wrap).is_ok()
    }

    /// Sends the request that `wrap` makes of a new key and its INSERT, and keeps the answer for `check`.
    fn send(&self, client: &mut Client, wrap: impl FnOnce(u64, &str) -> String) -> Answer {
        let key = self.next_key.fetch_add(1, Relaxed);
        let answer = client.ask(&wrap(key, &format!("INSERT INTO {} VALUES ({key})", self.table)));
        self.answers.lock().insert(key, answer.clone());
        answer
    }

    /// Holds each answer against the rows, and returns how often each error came.
    fn check(&self, stage: &Stage) -> Result<BTreeMap<Option<u16>, u64>> {
        let (record, answers) = (&stage.record, self.answers.lock());
        let (present, mut client) =
            (BTreeSet::from_iter(agreed_keys(stage, &self.table)?), stage.client(ROUTER)?);
        for (key, answer) in answers.iter() {
            let (is_present, evidence) = (present.contains(key), (key, answer));
            match answer.error {
                None => record.require("OK is final", is_present, evidence),
                Some(error) if means_not_committed(stage, error) => record.require(
                    "an error that means no is true of the whole request",
                    !is_present,
                    evidence,
                ),
                Some(UNKNOWN_OUTCOME) => {
                    let lookup =
                        transaction_id(&answer.message).map(|id| format!("SELECT synod_txn_status('{id}')"));
                    let outcome = lookup.map(|sql| client.value(&sql)).transpose()?;
                    let is_true =
                        outcome.as_deref() == Some(if is_present { "committed" } else { "aborted" });
                    record.require("the ID in 1180 tells what happened", is_true, (evidence, outcome));
                }
                Some(error) => record.require("a race ends in a documented error", error == CLOSED, evidence),
            }
        }
        let errors = tally(answers.values().map(|answer| answer.error));
        println!("  answers: {errors:?}");
        Ok(errors)
    }
}

fn means_not_committed(stage: &Stage, error: u16) -> bool {
    NOT_COMMITTED.contains(&error) || error == stage.dialect().behaviour().deadline_error
}

fn new_table(stage: &Stage, rng: &mut StdRng, columns: &str) -> Result<String> {
    let table = format!("race_{}", rng.random::<u32>());
    stage.client(ROUTER)?.value(&format!("CREATE TABLE {table} ({columns})"))?;
    Ok(table)
}

/// The `id` of each of a table's rows, which must be the same on every member.
fn agreed_keys(stage: &Stage, table: &str) -> Result<Vec<u64>> {
    stage.heal()?;
    let answers = stage.on_each(&format!("SELECT id FROM {table}"))?;
    let are_same = answers.iter().all(|answer| answer.is_ok() && answer.rows == answers[0].rows);
    let sizes = Vec::from_iter(answers.iter().map(|answer| (answer.error, answer.rows.len())));
    stage.record.require("every member has the same rows", are_same, (table, sizes));
    answers[0].rows.iter().map(|row| Ok(row[0].parse()?)).collect()
}

/// The first `epoch-number` in a message.
fn transaction_id(message: &str) -> Option<&str> {
    let is_id =
        |word: &&str| word.split_once('-').is_some_and(|(epoch, rest)| !epoch.is_empty() && !rest.is_empty());
    message.split(|c: char| !c.is_ascii_digit() && c != '-').find(is_id)
}

fn tally<T: Ord>(items: impl IntoIterator<Item = T>) -> BTreeMap<T, u64> {
    let mut counts = BTreeMap::new();
    items.into_iter().for_each(|item| *counts.entry(item).or_default() += 1);
    counts
}
