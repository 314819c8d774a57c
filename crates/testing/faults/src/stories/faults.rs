//! Stories in which one or two clients meet a fault at a known point.

use std::io::ErrorKind;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use synod_cluster::{Member, Position, wait_until};

use super::client::{Answer, CLOSED, Client, ROUTER};
use super::stage::{LEASE, Stage};
use crate::workload::HEALTH_PATIENCE;
use crate::workload::session::{BUSY, Extras, NOT_PRIMARY, SESSION_CLOSED, UNKNOWN_OUTCOME};

/// How long sessions ask to wait for the log.
const WAIT: Duration = Duration::from_millis(1500);
/// Allowed beyond a wait that the server is meant to end, for a busy machine.
const SLACK: Duration = Duration::from_secs(1);
const STATUS_WITHIN: Duration = Duration::from_secs(2);
const LARGEST_TRANSACTION_ROWS: u64 = 100_000;
const NO_SUCH_TABLE: u16 = 1146;

pub fn majority_frozen(stage: &Stage, rng: &mut StdRng) -> Result<()> {
    let (record, dialect) = (&stage.record, stage.dialect());
    let (primary, replicas) = stage.heal()?;
    let away = draw_majority(stage, &replicas, rng);
    let left = stage.all_but(&away);
    let mut payment = OpenPayment::begin(stage, Some(primary), rng)?;
    let mut readers = left.iter().map(|&member| stage.client(member)).collect::<Result<Vec<_>, _>>()?;
    for reader in &mut readers {
        reader.value(&format!("{}; {}", dialect.limit_waits(WAIT), dialect.read_latest()))?;
    }

    let frozen = stage.freeze(&away)?;
    let (commit, reads): (Answer, Vec<Answer>) = std::thread::scope(|scope| {
        let reads = readers.iter_mut().map(|reader| scope.spawn(|| reader.ask("SELECT COUNT(*) FROM marks")));
        let reads: Vec<_> = reads.collect();
        let commit = payment.client.ask("COMMIT");
        (commit, reads.into_iter().map(|read| read.join().expect("asking does not panic")).collect())
    });
    record.require_effect("no commit is acknowledged without a majority", !commit.is_ok(), &commit);
    let is_refused = commit.error == Some(NOT_PRIMARY);
    let names_id = commit.error == Some(UNKNOWN_OUTCOME) && commit.message.contains(&payment.id);
    match dialect.behaviour().explains_refusals {
        true => record.require_effect("1180 has the ID", is_refused || names_id, &commit),
        false => {
            record.require_effect("an undecided commit gets no word", commit.error == Some(CLOSED), &commit)
        }
    }
    record.require_effect("no strong read without a majority", !reads.iter().any(Answer::is_ok), &reads);
    let on_time =
        reads.iter().chain([&commit]).all(|answer| answer.took <= dialect.limited_wait(WAIT) + SLACK);
    record.require("waits end on time", on_time, (&commit, &reads));
    check_status(stage, away.len())?;
    let healthy = [healthy_as(stage, &left, "primary")?, healthy_as(stage, &left, "replica")?].concat();
    record.require_effect("a minority is not healthy", healthy.is_empty(), healthy);
    let began = Instant::now();
    let refusal = stage.client(ROUTER).err();
    let took = began.elapsed();
    let is_busy = refusal.as_ref().is_some_and(|refusal| refusal.code() == Some(BUSY));
    record.require_effect(
        "no primary: the router says 1040",
        is_busy && took <= 3 * LEASE + SLACK,
        (refusal, took),
    );
    drop(frozen);

    stage.heal()?;
    let is_committed = check_outcome(stage, &payment.id, &count_marks(payment.key), 1)?;
    record.require("1290 is final", !(is_refused && is_committed), commit);
    Ok(())
}

pub fn primary_frozen(stage: &Stage, _: &mut StdRng) -> Result<()> {
    let record = &stage.record;
    let (old, _) = stage.heal()?;
    let routed = stage.session(ROUTER, Extras::default())?.into_pipe()?.into_socket();
    let mut direct = stage.client(old)?;

    let frozen = stage.freeze(&[old])?;
    routed.set_read_timeout(Some(LEASE.mul_f64(1.05) + SLACK))?;
    let is_silent = routed.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
    record.require_effect("the router closes sessions to a frozen primary", !is_silent, old);
    check_status(stage, 1)?;
    let role = stage.client(ROUTER)?.value("SELECT synod_role()")?;
    record.require("the router leads to the primary", role == "primary", role);
    drop(frozen);

    let (new, replicas) = stage.heal()?;
    let role = direct.ask("SELECT synod_role()");
    record.require_effect(
        "a deposed primary closes its sessions",
        role.is_among(&[NOT_PRIMARY, CLOSED]),
        role,
    );
    let healthy = healthy_as(stage, &stage.members(), "primary")?;
    let only_new = healthy == [new] && new != old;
    record.require_effect("only the new primary is healthy as one", only_new, (old, new, healthy));
    let refusal = stage.client(replicas[0])?.ask("INSERT INTO marks VALUES (0)");
    let names_primary = refusal.message.contains(&format!("member {new}"));
    let is_refused = refusal.error == Some(NOT_PRIMARY);
    match stage.dialect().behaviour().explains_refusals {
        true => record.require("1290 names the primary", is_refused && names_primary, refusal),
        false => record.require("a replica refuses a write", is_refused, refusal),
    }
    Ok(())
}

pub fn lookup_before_commit(stage: &Stage, rng: &mut StdRng) -> Result<()> {
    let (_, replicas) = stage.heal()?;
    let OpenPayment { mut client, id, key } = OpenPayment::begin(stage, ROUTER, rng)?;
    if !stage.harmless {
        stage.client(replicas.choose(rng).copied())?.value(&format!("SELECT synod_txn_status('{id}')"))?;
    }
    let insert = format!("INSERT INTO marks VALUES ({key})");
    let (commit, next) = (client.ask("COMMIT"), client.ask(&insert));
    let is_closed = commit.is_among(&[SESSION_CLOSED, CLOSED]) && next.error == Some(CLOSED);
    stage.record.require_effect("a lookup aborts, and closes the session", is_closed, (commit, next));
    check_outcome(stage, &id, &count_marks(key), 1)?;
    let retry = stage.client(ROUTER)?.ask(&insert);
    stage.record.require_effect("its key is free again", retry.is_ok(), retry);
    Ok(())
}

pub fn largest_transaction_killed(stage: &Stage, rng: &mut StdRng) -> Result<()> {
    let (primary, _) = stage.heal()?;
    let (mut client, table) = (stage.client(primary)?, format!("large_{}", rng.random::<u32>()));
    client.value(&format!("CREATE TABLE {table} (id INT PRIMARY KEY, filling VARCHAR(200))"))?;
    let filling = "x".repeat(200);
    let rows =
        Vec::from_iter((0..LARGEST_TRANSACTION_ROWS).map(|key| format!("({key}, '{filling}')"))).join(", ");
    let id = client.value(&format!("BEGIN; INSERT INTO {table} VALUES {rows}; SELECT synod_txn_id()"))?;

    let delay = Duration::from_millis(400).mul_f64(rng.random());
    let victims = if rng.random() { vec![primary] } else { stage.members() };
    let commit = std::thread::scope(|scope| {
        let commit = scope.spawn(|| client.ask("COMMIT"));
        sleep(delay);
        stage.kill(&victims).map(|()| commit.join().expect("asking does not panic"))
    })?;

    stage.heal()?;
    let count = format!("SELECT COUNT(*) FROM {table}");
    let is_committed = check_outcome(stage, &id, &count, LARGEST_TRANSACTION_ROWS)?;
    stage.record.require("OK is final", is_committed || !commit.is_ok(), commit);
    stage.client(ROUTER)?.value(&format!("DROP TABLE {table}")).map(drop)
}

pub fn schema_change_killed(stage: &Stage, rng: &mut StdRng) -> Result<()> {
    let (primary, _) = stage.heal()?;
    let mut client = stage.client(primary)?;
    let [kept, dropped] = rng.random::<[u32; 2]>().map(|number| format!("t_{number}"));
    client.value(&format!(
        "CREATE TABLE {dropped} (id INT PRIMARY KEY); CREATE TABLE {kept} (id INT PRIMARY KEY)"
    ))?;
    client.value(&format!("DROP TABLE {dropped}"))?;
    if rng.random() { stage.kill(&[primary]) } else { stage.erase(&[primary]) }?;

    stage.heal()?;
    let kept = stage.on_each(&format!("SELECT COUNT(*) FROM {kept}"))?;
    let dropped = stage.on_each(&format!("SELECT COUNT(*) FROM {dropped}"))?;
    let survives = kept.iter().all(Answer::is_ok) && dropped.iter().all(|it| it.error == Some(NO_SUCH_TABLE));
    stage.record.require("an acknowledged schema change survives", survives, (kept, dropped));
    Ok(())
}

/// A killed process lets go of its files one by one, so its ports can outlast the lock on its pid file.
pub fn started_at_once(stage: &Stage, rng: &mut StdRng) -> Result<()> {
    for _ in 0..5 {
        let (primary, _) = stage.heal()?;
        stage.signal(&[primary], libc::SIGKILL)?;
        let started = stage.run(&["up"])?;
        stage.record.require("`synod up` works straight after a kill", started.success, started);
        sleep(Duration::from_millis(rng.random_range(500..1000)));
    }
    Ok(())
}

/// This runs once the load has stopped. Under load, a read may wait for a commit that will never be chosen, and so be held back
/// even if nothing confirms that its member is still the primary.
pub fn idle_primary_deposed(stage: &Stage) -> Result<()> {
    // PostgreSQL answers the first from an index alone, and so waits for all WAL, even a vacuum's. The second waits only for its row.
    const READS: [&str; 2] = ["SELECT id FROM marks WHERE id = -1", "SELECT amount FROM holds WHERE id = -1"];
    let (old, _) = stage.heal()?;
    let mut readers = [stage.client(old)?, stage.client(old)?];
    readers[0].value("INSERT INTO marks VALUES (-1)")?;
    readers[1].value("INSERT INTO holds VALUES (-1, 100)")?;
    for (reader, sql) in readers.iter_mut().zip(READS) {
        reader.value(sql)?;
    }

    // A server that is a process of its own runs on.
    let frozen = stage.freeze(&[old])?;
    for table in ["marks", "holds"] {
        let sql = format!("DELETE FROM {table} WHERE id = -1");
        let delete = || stage.client(ROUTER).is_ok_and(|mut it| it.ask(&sql).is_ok());
        ensure!(wait_until(HEALTH_PATIENCE, Duration::from_millis(100), delete), "no other member took over");
    }
    let reads = std::thread::scope(|scope| {
        let reads = readers.iter_mut().zip(READS).map(|(reader, sql)| scope.spawn(move || reader.ask(sql)));
        let reads = Vec::from_iter(reads);
        sleep(SLACK);
        drop(frozen);
        Vec::from_iter(reads.into_iter().map(|read| read.join().expect("asking does not panic")))
    });
    for read in reads {
        stage.record.require("a deposed primary serves no stale read", read.rows.is_empty(), read);
    }
    Ok(())
}

/// This takes promises back, so it runs last, once the load has been checked.
pub fn majority_lost(stage: &Stage, rng: &mut StdRng) -> Result<()> {
    let record = &stage.record;
    stage.heal()?;
    let key = new_key(rng);
    let mut client = stage.client(ROUTER)?;
    client.value(&format!("INSERT INTO marks VALUES ({key})"))?;
    let position: Position = client.value("SELECT synod_last_commit()")?.parse()?;
    stage.on_each("SELECT COUNT(*) FROM marks")?;
    stage.erase(&draw_majority(stage, &stage.members(), rng))?;
    let started = stage.run(&["up"])?;
    record.require_effect("empty disks make no majority", started.code == Some(1), started);

    let forced = stage.run(&["member", "force", "--yes"])?;
    let said = format!("{}{}", forced.stdout, forced.stderr);
    let digits =
        said.split("position ").skip(1).filter_map(|rest| rest.split(|c: char| !c.is_ascii_digit()).next());
    let safe = digits.filter_map(|digits| digits.parse::<Position>().ok()).min();
    record.require_effect(
        "force says what is safe",
        forced.success && safe >= Some(position),
        (position, forced),
    );
    stage.heal()?;
    let counts = stage.on_each(&count_marks(key))?;
    record.require("force keeps what a survivor had", counts.iter().all(|count| count.is_value(1)), counts);
    Ok(())
}

/// A session with an insert that is not yet committed.
struct OpenPayment<'a> {
    client: Client<'a>,
    id: String,
    key: u64,
}

impl<'a> OpenPayment<'a> {
    fn begin(stage: &'a Stage, member: Option<Member>, rng: &mut StdRng) -> Result<Self> {
        let (mut client, key, wait) =
            (stage.client(member)?, new_key(rng), stage.dialect().limit_waits(WAIT));
        let sql = format!("{wait}; BEGIN; INSERT INTO marks VALUES ({key}); SELECT synod_txn_id()");
        Ok(OpenPayment { id: client.value(&sql)?, client, key })
    }
}

/// Requires `synod txn`, each member's lookup and each member's rows to agree, and returns whether it committed.
fn check_outcome(stage: &Stage, id: &str, count: &str, rows: u64) -> Result<bool> {
    let said = stage.run(&["txn", id])?.stdout;
    let lookups = stage.on_each(&format!("SELECT synod_txn_status('{id}')"))?;
    let counts = stage.on_each(count)?;
    let is_committed = said.contains("committed");
    let (outcome, expected) = if is_committed { ("committed", rows) } else { ("aborted", 0) };
    let all_agree = said.contains(outcome) && lookups.iter().all(|lookup| lookup.is_value(outcome));
    stage.record.require("`synod txn` agrees with every member", all_agree, (id, &said, lookups));
    let is_whole = counts.iter().all(|count| count.is_value(expected));
    stage.record.require("all its rows are there, or none", is_whole, (said, counts));
    Ok(is_committed)
}

fn check_status(stage: &Stage, frozen: usize) -> Result<()> {
    let began = Instant::now();
    let status = stage.target.status()?;
    let (took, down) =
        (began.elapsed(), status.members.iter().filter(|member| member.role == "down").count());
    let held = took <= STATUS_WITHIN && down == frozen;
    stage.record.require_effect("status shows frozen members within 2 s", held, (took, status));
    Ok(())
}

/// Those of `members` that pass the health check for a role.
fn healthy_as(stage: &Stage, members: &[Member], role: &str) -> Result<Vec<Member>> {
    let check = |&member| stage.is_healthy_as(member, role).map(|is_healthy| is_healthy.then_some(member));
    members.iter().map(check).filter_map(Result::transpose).collect()
}

/// A bare majority of the cluster, drawn from `among`.
fn draw_majority(stage: &Stage, among: &[Member], rng: &mut StdRng) -> Vec<Member> {
    among.choose_multiple(rng, stage.members().len() / 2 + 1).copied().collect()
}

fn new_key(rng: &mut StdRng) -> u64 {
    rng.random_range(1..1 << 62)
}

fn count_marks(key: u64) -> String {
    format!("SELECT COUNT(*) FROM marks WHERE id = {key}")
}
