//! Records that stores cannot apply: who is found to be wrong, and the runbook's ways on when nobody is.

use std::path::PathBuf;

use synod_client::{Lease, Report};
use synod_runtime::{Dispute, Verdict};
use synod_types::{BatchBuilder, MemberId, Position, Ruling, TxnId};

use super::document::Section;
use crate::mariadb::{as_owner, mariadb};
use crate::support::*;

pub const ACCOUNTS: &str = "CREATE TABLE account (id INT PRIMARY KEY, balance INT)";
pub const OPENING: &str = "INSERT INTO account VALUES (1, 100), (2, 100), (3, 100)";

/// The runbook's commands for the record at one position.
struct Runbook<'a> {
    cluster: &'a Cluster,
    position: Position,
}

impl Runbook<'_> {
    async fn show(&self) -> String {
        self.run(&commands()[0][0], 0).await.ok()
    }

    async fn trust(&self, member: u8) -> Run {
        self.run(&commands()[1][0], member).await
    }

    async fn void(&self) -> Run {
        self.run(&commands()[2][0], 0).await
    }

    async fn run(&self, command: &str, member: u8) -> Run {
        let command = command.replace("POSITION", &self.position.to_string());
        let command = command.replace("--member N", &format!("--member {member}"));
        self.cluster.synod(command.replace(" --dir ledger", "").strip_prefix("synod ").unwrap()).await
    }
}

fn commands() -> [Vec<String>; 3] {
    Section::named("A record that members cannot apply").blocks()
}

#[tokio::test]
async fn a_record_that_nobody_can_apply_is_voided_on_the_row_store() {
    void_what_nobody_can_apply(Cluster::of(3), OPENING).await;
}

#[tokio::test]
async fn a_store_goes_on_scrubbing_after_a_void() {
    let cluster = Cluster::of(1).set("store.scrub_interval=1s").start().await;
    let created = commit(&cluster, ACCOUNTS).await;
    assert!(cluster.stop(store(1)).await.success());
    let (position, _) = append_again(&cluster, created).await;
    cluster.spawn(store(1));
    cluster.wait_for_output(store(1), "stopping there").await;
    wait_for_dispute(&cluster, position, |_| true).await;
    cluster.synod(&format!("dispute void {position} --yes")).await.ok();
    cluster.write(OPENING).await;
    let scrubs = async || cluster.metric(store(1), "synod_store_scrubs_total").await;
    let before = scrubs().await;
    wait_until("two more scrubs", async || scrubs().await > before + 1.0).await;
}

#[tokio::test]
async fn a_schema_change_that_nobody_can_apply_is_voided_on_the_row_store() {
    void_what_nobody_can_apply(Cluster::of(3), ACCOUNTS).await;
}

#[tokio::test]
async fn a_record_that_nobody_can_apply_is_voided_on_mariadb() {
    void_what_nobody_can_apply(mariadb(3), OPENING).await;
}

/// Has the record of the statement `repeated` appear in the log a second time.
async fn void_what_nobody_can_apply(setup: Setup, repeated: &str) {
    let cluster = setup.start().await;
    let (created, opened) = (commit(&cluster, ACCOUNTS).await, commit(&cluster, OPENING).await);
    cluster.wait_until_settled().await;
    let acknowledged = Runbook { cluster: &cluster, position: opened };
    acknowledged.void().await.fails(1, "a majority has applied the record");
    for member in cluster.members() {
        assert!(cluster.stop(store(member)).await.success());
    }
    // To void what all have applied would leave no rows to go on with, and silence does not show that they have not.
    acknowledged.void().await.fails(1, "no store says that it cannot apply the record");
    let (position, id) = append_again(&cluster, if repeated == ACCOUNTS { created } else { opened }).await;
    cluster.members().into_iter().for_each(|member| cluster.spawn(store(member)));

    // Each reports the record, and then restarts to try it again, during which it does not answer.
    for member in cluster.members() {
        cluster.wait_for_output(store(member), "stopping there").await;
    }
    let dispute = wait_for_dispute(&cluster, position, |it| it.stopped.len() == 3).await;
    assert_eq!((dispute.verdict, dispute.applied), (Verdict::Deadlocked, vec![]));
    assert_eq!(cluster.synod(&format!("txn {id}")).await.ok().trim(), "committed");
    let runbook = Runbook { cluster: &cluster, position };
    assert!(runbook.show().await.contains(&format!("synod dispute void {position}")));
    runbook.trust(1).await.fails(1, "member 1 cannot apply the record");
    let unconfirmed =
        cluster.synod(&format!("dispute void {position}")).await.fails(1, "nothing was changed");
    assert!(unconfirmed.stdout.contains(&format!("Lost:      transaction {id}")), "{unconfirmed:?}");
    let as_member = cluster.folder.member_file(MemberId::new(1));
    let order = format!("dispute void {position} --yes --config {}", as_member.display());
    synod(&order).await.fails(1, "only an administrator");

    // One store hears of the ruling as it waits, and the others when they start.
    cluster.kill(store(2));
    assert!(cluster.stop(store(3)).await.success(), "to be stopped at a record is no failure of the process");
    runbook.void().await.ok();
    [2, 3].into_iter().for_each(|member| cluster.spawn(store(member)));
    cluster.write("UPDATE account SET balance = 7 WHERE id = 1").await;
    cluster.wait_until_settled().await;
    assert!(cluster.members().into_iter().all(|member| kept(&cluster, member).is_empty()));

    // A member that starts from nothing learns of the ruling from the log.
    cluster.kill_member(3);
    [log(3), store(3)]
        .into_iter()
        .for_each(|process| std::fs::remove_dir_all(cluster.data(process)).unwrap());
    cluster.restart_member(3).await;
    cluster.wait_until_settled().await;
    assert_eq!(cluster.metric(store(3), "synod_store_mismatch_position").await, 0.0);
    assert_void_everywhere(&cluster, position, id).await;
    assert_balances(&cluster, "7 100 100").await;

    for member in [1, 2] {
        cluster.kill_member(member);
    }
    cluster.synod("member force --fenced 1,2 --yes").await.ok();
    cluster.restart_member(3).await;
    cluster.write("UPDATE account SET balance = 8 WHERE id = 1").await;
    assert_eq!(cluster.synod(&format!("txn {id}")).await.ok().trim(), "void");
}

#[tokio::test]
async fn a_wrong_primary_is_stopped_and_its_record_voided_on_the_row_store() {
    let (cluster, _, [wrong, _]) = ledger(Cluster::of(3).set("store.flush_interval=1s")).await;
    tamper(&cluster, wrong).await;
    cluster.synod(&format!("switchover --to {wrong}")).await.ok();
    stop_a_wrong_primary_and_void_its_record(cluster, wrong, 101, true).await;
}

#[tokio::test]
async fn a_wrong_primary_is_stopped_and_its_record_voided_on_mariadb() {
    let (cluster, primary, _) = ledger(mariadb(3)).await;
    plant(&cluster, primary, "UPDATE account SET balance = 900 WHERE id = 1").await;
    stop_a_wrong_primary_and_void_its_record(cluster, primary, 900, false).await;
}

/// The primary has the `wrong` balance for account 1. With `flushes`, it is not crashed before its rows are sure to keep the record.
async fn stop_a_wrong_primary_and_void_its_record(cluster: Cluster, primary: u8, wrong: i32, flushes: bool) {
    let replicas = cluster.others(primary);
    // The replicas get all of these at once, and merge them.
    replicas.iter().for_each(|&member| cluster.freeze(store(member)));
    commit(&cluster, "UPDATE account SET balance = 101 WHERE id = 3").await;
    let position = commit(&cluster, "UPDATE account SET balance = balance + 1 WHERE id = 1").await;
    let unrelated = commit(&cluster, "UPDATE account SET balance = 102 WHERE id = 3").await;
    let dependent = commit(&cluster, "UPDATE account SET balance = balance + 1 WHERE id < 3").await;
    let indirect = commit(&cluster, "UPDATE account SET balance = balance + 1 WHERE id = 2").await;
    replicas.iter().for_each(|&member| cluster.wake(store(member)));

    let dispute = wait_for_dispute(&cluster, position, |it| it.verdict == Verdict::Deadlocked).await;
    assert_eq!(dispute.applied, [MemberId::new(primary)]);
    assert_writes_are_refused(&cluster, primary, position).await;
    let said = cluster.synod("status").await.fails(1, "not all members can apply the log").stdout;
    let difference = format!("has balance = 100 here, and had {wrong}");
    for words in ["unavailable", &difference, &format!("synod dispute show {position}")] {
        assert!(said.contains(words), "{said}");
    }

    // Crashes change nothing about that, whoever they hit.
    let flushed = async || cluster.metric(store(primary), "synod_store_flushed_position").await;
    wait_until("the primary to flush", async || !flushes || flushed().await >= indirect.0 as f64).await;
    for member in cluster.members() {
        cluster.restart(store(member)).await;
    }
    wait_for_dispute(&cluster, position, |it| it.stopped.len() == 2).await;
    assert!(cluster.members().into_iter().all(|member| kept(&cluster, member).is_empty()));

    let runbook = Runbook { cluster: &cluster, position };
    let [id, unrelated, dependent_id, indirect_id] = [
        id_at(&cluster, position).await,
        id_at(&cluster, unrelated).await,
        id_at(&cluster, dependent).await,
        id_at(&cluster, indirect).await,
    ];
    let shown = runbook.show().await;
    assert!(
        shown.contains(&format!("\"balance\":{}", wrong + 1))
            && shown.contains(&format!("rows: {dependent_id} {indirect_id}\n")),
        "{shown}"
    );
    runbook.void().await.ok();
    wait_until("the primary's rows to be replaced", async || !kept(&cluster, primary).is_empty()).await;
    cluster.write("UPDATE account SET balance = balance + 5 WHERE id = 2").await;
    assert_balances(&cluster, "100 105 102").await;
    assert!(replicas.iter().all(|&member| kept(&cluster, member).is_empty()));
    assert_void_everywhere(&cluster, position, id).await;
    assert_void_everywhere(&cluster, indirect, indirect_id).await;
    assert_eq!(cluster.synod(&format!("txn {unrelated}")).await.ok().trim(), "committed");
}

#[tokio::test]
async fn a_wrong_replica_of_the_row_store_is_outvoted_at_the_rows_next_change() {
    let (cluster, _, [wrong, _]) = ledger(Cluster::of(3)).await;
    tamper(&cluster, wrong).await;
    commit(&cluster, "UPDATE account SET balance = balance + 5 WHERE id = 1").await;
    wait_until("the rows to be replaced", async || !kept(&cluster, wrong).is_empty()).await;
    let said = cluster.output(store(wrong));
    assert!(said.contains("synod.account, row id = 1 has balance = 101 here, and had 100"), "{said}");
    assert_balances(&cluster, "105 100 100").await;
    assert!(cluster.others(wrong).into_iter().all(|member| kept(&cluster, member).is_empty()));
}

#[tokio::test]
async fn neither_a_store_that_is_down_nor_a_copy_outvotes_a_member_but_an_operator_can() {
    let (cluster, primary, [first, second]) = ledger(mariadb(3)).await;
    plant(&cluster, primary, "UPDATE account SET balance = 900 WHERE id < 3").await;
    plant(&cluster, second, "UPDATE account SET balance = 900 WHERE id = 1").await;
    assert!(cluster.stop(store(second)).await.success());
    let position = commit(&cluster, "UPDATE account SET balance = balance + 1 WHERE id = 1").await;
    let dispute = wait_for_dispute(&cluster, position, |it| !it.applied.is_empty()).await;
    assert_eq!((dispute.verdict, dispute.stopped), (Verdict::Open, vec![MemberId::new(first)]));

    // One of three is too few to stop the writes.
    let later = commit(&cluster, "UPDATE account SET balance = balance + 1 WHERE id = 2").await;
    let runbook = Runbook { cluster: &cluster, position };
    assert!(runbook.show().await.contains(&format!("synod dispute trust {position} --member {primary}")));
    runbook.trust(second).await.fails(1, "not known to have applied");
    assert!(kept(&cluster, first).is_empty());
    runbook.trust(primary).await.ok();
    wait_until("the rows to be replaced", async || !kept(&cluster, first).is_empty()).await;
    cluster.connect(first).await;

    // The first replica has passed the later record only as a copy of the primary.
    cluster.spawn(store(second));
    let dispute =
        wait_for_dispute(&cluster, later, |it| !it.applied.is_empty() && !it.copied.is_empty()).await;
    assert_eq!((dispute.verdict, dispute.copied), (Verdict::Open, vec![MemberId::new(first)]));
    assert!(kept(&cluster, second).is_empty());
    Runbook { cluster: &cluster, position: later }.trust(primary).await.ok();
    assert_balances(&cluster, "901 901 100").await;
    assert_eq!(kept(&cluster, second).len(), 1);
}

#[tokio::test]
async fn of_two_members_neither_is_outvoted_when_a_schema_change_ends_otherwise() {
    let cluster = mariadb(2).not_comparing().start().await;
    cluster.write(&format!("{ACCOUNTS}; INSERT INTO account VALUES (1, 100), (2, 200)")).await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let replica = cluster.others(primary)[0];
    plant(&cluster, replica, "UPDATE account SET balance = 100").await;
    let result = commit(&cluster, "ALTER TABLE account ADD UNIQUE (balance)").await.next();
    wait_for_dispute(&cluster, result, |it| it.verdict == Verdict::Deadlocked).await;
    assert_writes_are_refused(&cluster, primary, result).await;
    assert!(!cluster.output(store(replica)).contains("rebuilding"), "it has not kept its rows");

    Runbook { cluster: &cluster, position: result }.trust(primary).await.ok();
    cluster.write("UPDATE account SET balance = 7 WHERE id = 1").await;
    assert_balances(&cluster, "7 200").await;
}

#[tokio::test]
async fn a_restarted_primary_remembers_a_deadlock_on_the_row_store() {
    let (cluster, wrong, position) = deadlock_on_the_row_store().await;
    restart_the_primary_alone(cluster, wrong, position).await;
}

#[tokio::test]
async fn a_restarted_primary_remembers_a_deadlock_on_mariadb() {
    let (cluster, primary, _) = ledger(mariadb(3)).await;
    plant(&cluster, primary, "UPDATE account SET balance = 900 WHERE id = 1").await;
    let position = commit(&cluster, "UPDATE account SET balance = balance + 1 WHERE id = 1").await;
    wait_for_deadlock(&cluster, primary, position).await;
    restart_the_primary_alone(cluster, primary, position).await;
}

async fn restart_the_primary_alone(cluster: Cluster, primary: u8, position: Position) {
    let replicas = cluster.others(primary);
    replicas.iter().for_each(|&member| cluster.kill(store(member)));
    assert!(cluster.stop(store(primary)).await.success());
    cluster.restart(store(primary)).await;
    assert_writes_are_refused(&cluster, primary, position).await;

    // The ruling ends that, though nobody who has objected answers. A further restart does not bring it back.
    wait_for_dispute(&cluster, position, |it| !it.applied.is_empty()).await;
    Runbook { cluster: &cluster, position }.trust(primary).await.ok();
    cluster.write("UPDATE account SET balance = 7 WHERE id = 1").await;
    assert!(cluster.stop(store(primary)).await.success());
    cluster.restart(store(primary)).await;
    cluster.connect_primary().await.query("UPDATE account SET balance = 8 WHERE id = 2").await.unwrap();
    replicas.iter().for_each(|&member| cluster.spawn(store(member)));
    assert_balances(&cluster, "7 8 100").await;
}

#[tokio::test]
async fn the_row_store_drops_nothing_during_a_deadlock() {
    let (cluster, ..) = deadlock_on_the_row_store().await;
    for drop in ["DROP TABLE account", &format!("DROP DATABASE {DATABASE}")] {
        let refusal = cluster.connect_primary().await.query(drop).await.unwrap_err();
        assert!(refusal.code() == Some(1040) && refusal.to_string().contains("cannot apply"), "{refusal}");
    }
}

#[tokio::test]
async fn a_large_void_leaves_room_for_later_rulings() {
    let cluster = Cluster::of(1).start().await;
    cluster.write(&format!("{ACCOUNTS}; {OPENING}")).await;
    let payment = "UPDATE account SET balance = balance + 1 WHERE id = 1";
    let first = commit(&cluster, payment).await;
    for _ in 0..23 {
        cluster.write(&[payment; 100].join("; ")).await;
    }
    let head = commit(&cluster, payment).await;
    assert!(cluster.stop(store(1)).await.success());
    let (log, mut records) = (cluster.admin(1), Vec::new());
    let mut subscription = log.subscribe(first.previous()).await.unwrap();
    while subscription.position() < head {
        records.extend(subscription.next().await.unwrap().txns().map(|txn| (txn.position, txn.id)));
    }

    let rule = async |ruling: Ruling| log.rule(ruling).await.map(drop).map_err(|error| error.to_string());
    rule(Ruling::Void(records[..2000].into())).await.unwrap();
    rule(Ruling::Trust(head, MemberId::new(1))).await.unwrap();
    let refusal = rule(Ruling::Void(records[2000..2101].into())).await.unwrap_err();
    assert!(refusal.contains("without --with-dependents"), "{refusal}");
    for few in records[2000..2200].chunks(100) {
        rule(Ruling::Void(few.into())).await.unwrap();
    }
}

/// A primary of the row store whose record has stopped both replicas: the cluster, that member, and the record.
async fn deadlock_on_the_row_store() -> (Cluster, u8, Position) {
    let (cluster, _, [wrong, _]) = ledger(Cluster::of(3)).await;
    tamper(&cluster, wrong).await;
    cluster.synod(&format!("switchover --to {wrong}")).await.ok();
    let position = commit(&cluster, "UPDATE account SET balance = balance + 1 WHERE id = 1").await;
    wait_for_deadlock(&cluster, wrong, position).await;
    (cluster, wrong, position)
}

async fn wait_for_deadlock(cluster: &Cluster, primary: u8, position: Position) {
    wait_for_dispute(cluster, position, |it| it.verdict == Verdict::Deadlocked).await;
    let known = async || cluster.metric(store(primary), "synod_store_deadlocked_position").await;
    wait_until("the primary to know", async || known().await == position.0 as f64).await;
}

/// Three members with three accounts: the cluster, its primary, and its replicas.
async fn ledger(setup: Setup) -> (Cluster, u8, [u8; 2]) {
    // The lease is long, so that the primary stays where the tests have planted their rows.
    let cluster = setup.not_comparing().options(&["--lease", "3s"]).start().await;
    cluster.write(&format!("{ACCOUNTS}; {OPENING}")).await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let replicas = cluster.others(primary).try_into().unwrap();
    (cluster, primary, replicas)
}

/// Turns the first balance into 101, on a replica of the row store.
async fn tamper(cluster: &Cluster, member: u8) {
    assert!(cluster.stop(store(member)).await.success());
    synod_transactions::testing::tamper(&cluster.data(store(member)).join("engine"), DATABASE, "account");
    cluster.restart(store(member)).await;
    cluster.wait_until_settled().await;
}

/// Changes rows behind the log's back, durably.
pub async fn plant(cluster: &Cluster, member: u8, sql: &str) {
    as_owner(cluster, member, &format!("SET wsrep_on = OFF, sql_log_bin = OFF; {sql}")).await.ok();
    let is_flushed = "SELECT MIN(VARIABLE_VALUE + 0) = MAX(VARIABLE_VALUE + 0) FROM information_schema.GLOBAL_STATUS \
        WHERE VARIABLE_NAME IN ('INNODB_LSN_CURRENT', 'INNODB_LSN_FLUSHED')";
    wait_until("the rows to be durable", async || as_owner(cluster, member, is_flushed).await.ok() == "1\n")
        .await;
}

pub async fn commit(cluster: &Cluster, sql: &str) -> Position {
    let written = cluster.write(&format!("{sql}; SELECT synod_last_commit()")).await;
    Position(written.text()[0][0].parse().unwrap())
}

async fn id_at(cluster: &Cluster, position: Position) -> TxnId {
    let mut subscription = cluster.admin(1).subscribe(position.previous()).await.unwrap();
    subscription.next().await.unwrap().txns().next().unwrap().id
}

/// Takes the place of member 1's store, and appends a copy of the record at `original`.
pub async fn append_again(cluster: &Cluster, original: Position) -> (Position, TxnId) {
    let client = cluster.client(1);
    let original = client.subscribe(original.previous()).await.unwrap().next().await.unwrap();
    let applied = client.confirm().await.unwrap();
    let append = async || {
        let mut attachment = client.attach().await.ok()?;
        let lease: Lease = attachment.acquire(|| Report { applied, ..Report::default() }).await.ok()?;
        // An earlier attempt may have got in after all.
        if lease.tip().position > applied {
            return Some(lease.tip());
        }
        let mut builder = BatchBuilder::new(lease.epoch(), lease.tip());
        let tip = builder.push(1, original.txns().next().unwrap().payload);
        lease.append(builder.take().unwrap()).ok()?;
        let is_chosen = matches!(
            client.outcome(tip.id, attachment.period() * 3).await,
            Ok(synod_types::Outcome::Committed)
        );
        is_chosen.then_some(tip)
    };
    let tip = eventually("the record to be chosen", append).await;
    (tip.position, tip.id)
}

/// Waits until the members have narrowed their mismatches down to exactly `position`.
pub async fn wait_for_dispute(
    cluster: &Cluster,
    position: Position,
    condition: impl Fn(&Dispute) -> bool,
) -> Dispute {
    let is_it =
        |it: &Dispute| it.mismatch.position == position && it.mismatch.through == position && condition(it);
    let is_all = |report: &ClusterReport| matches!(&report.disputes[..], [only] if is_it(only));
    let mut report = cluster.wait_for(&format!("a dispute at position {position}"), is_all).await;
    assert_ne!(report.health, Health::Healthy);
    report.disputes.remove(0)
}

async fn assert_writes_are_refused(cluster: &Cluster, primary: u8, position: Position) {
    let refusal =
        cluster.connect_primary().await.query("INSERT INTO account VALUES (9, 9)").await.unwrap_err();
    assert!(refusal.code() == Some(1040) && refusal.to_string().contains("cannot apply"), "{refusal}");
    let (code, text) = cluster.get(store(primary), "/health/primary").await;
    assert!(code == 503 && text.contains(&format!("position {position}")), "{text}");
    assert_eq!(cluster.metric(store(primary), "synod_store_deadlocked_position").await, position.0 as f64);
}

async fn assert_void_everywhere(cluster: &Cluster, position: Position, id: TxnId) {
    assert_eq!(cluster.synod(&format!("txn {id}")).await.ok().trim(), "void");
    for member in cluster.members() {
        let status = cluster.connect(member).await.query(format!("SELECT synod_txn_status('{id}')")).await;
        assert_eq!(status.unwrap().text(), [["void"]]);
        let tail = cluster.synod(&format!("tail --from {position} --member {member}")).await.ok();
        let line: serde_json::Value = serde_json::from_str(tail.lines().next().unwrap()).unwrap();
        assert!(line["changes"] == serde_json::json!([]) && line.get("schema").is_none(), "{line}");
        assert!(line["void"].to_string().contains("account"), "{line}");
    }
}

pub async fn assert_balances(cluster: &Cluster, balances: &str) {
    cluster.wait_until_settled().await;
    for member in cluster.members() {
        let rows = cluster.connect(member).await.query("SELECT balance FROM account ORDER BY id").await;
        assert_eq!(rows.unwrap().text().concat().join(" "), balances, "on member {member}");
    }
    cluster.synod("verify").await.ok();
}

/// The folders of rows that a member has set aside.
pub fn kept(cluster: &Cluster, member: u8) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(cluster.data(store(member))).unwrap().map(|entry| entry.unwrap());
    entries
        .filter(|it| it.file_name().to_string_lossy().starts_with("diverged-"))
        .map(|it| it.path())
        .collect()
}
