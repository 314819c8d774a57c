//! Trimming, and rebuilding a store that the log has left behind.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use synod_client::{Credentials, Identity};
use synod_net::{Authority, Purpose, dial};
use synod_types::{MemberId, Position};

use crate::support::*;

const MEMO_BYTES: usize = 32 << 10;
const MIB: u64 = 1 << 20;

/// A cluster under load whose log has been trimmed beyond what a replica's dead store holds.
struct LeftBehind {
    cluster: Cluster,
    payments: Payments,
    member: u8,
}

impl LeftBehind {
    async fn new(engine: Engine) -> Self {
        let cluster = engine.cluster(3).trimming().proxied().start().await;
        let payments = cluster.pay_with(4, MEMO_BYTES).await;
        let member = cluster.others(cluster.primary().await)[0];
        cluster.kill(store(member));
        let position = cluster.client(member).status().await.unwrap().chosen;
        cluster.wait_until_trimmed(position).await;
        Self { cluster, payments, member }
    }

    /// Starts the store, and lets 2 MiB of a checkpoint through to it. Gives the donor, once more
    /// has been written than a log node would keep for nobody's sake.
    async fn stall_transfer(&self) -> u8 {
        let Self { cluster, member, .. } = self;
        for member in cluster.members() {
            cluster.edit(member, |config| config.log.retention_budget = 1024 * MIB);
            cluster.restart(log(member)).await;
        }
        let donors = cluster.others(*member);
        donors.iter().for_each(|&donor| cluster.link(Link::Store(*member, donor)).cut_replies_after(2 * MIB));
        cluster.restart(store(*member)).await;
        wait_until("a part of it to arrive", async || bytes_in(&self.incoming()) > MIB / 2).await;
        self.payments.wait_for_more(40 * MIB as usize / MEMO_BYTES).await;
        let is_donor = |donor: &u8| cluster.data(store(*donor)).join(format!("outgoing/{member}")).exists();
        donors.into_iter().find(is_donor).unwrap()
    }

    fn incoming(&self) -> PathBuf {
        self.cluster.data(store(self.member)).join("incoming")
    }

    /// For each transfer begun: the position of its checkpoint, and the bytes that were there already.
    fn transfers(&self) -> Vec<(u64, u64)> {
        let after = |line: &str, words| line.split_once(words)?.1.split(' ').next()?.parse().ok();
        let transfer = |line| after(line, "fetching a checkpoint at position ").zip(after(line, ", with "));
        self.cluster.output(store(self.member)).lines().filter_map(transfer).collect()
    }

    async fn expect_rebuilt(&self) {
        self.cluster.connect(self.member).await;
        assert!(self.cluster.metric(store(self.member), "synod_store_rebuilds_total").await >= 1.0);
        wait_until("the leftovers to go", async || !self.incoming().exists()).await;
    }

    async fn expect_resumed(&self) {
        self.expect_rebuilt().await;
        let transfers = self.transfers();
        let [(first, 0), (second, held), ..] = transfers[..] else { panic!("{transfers:?}") };
        assert!(first == second && held > 0, "it started over: {transfers:?}");
    }

    async fn check(self) {
        self.payments.finish().await.check(&self.cluster).await;
    }
}

#[tokio::test]
async fn disk_use_levels_off_although_a_member_is_dead() {
    let cluster = Cluster::of(3).trimming().start().await;
    let payments = cluster.pay_with(4, MEMO_BYTES).await;
    let primary = cluster.primary().await;
    let dead = cluster.others(primary)[0];
    cluster.kill_member(dead);
    let mut folders = vec![cluster.data(store(primary)).join("binlog")];
    folders.extend(cluster.others(dead).into_iter().map(|member| cluster.data(log(member))));
    for _ in 0..3 {
        payments.wait_for_more(16 * MIB as usize / MEMO_BYTES).await;
        wait_until("trimming", async || folders.iter().all(|folder| bytes_in(folder) < 12 * MIB)).await;
    }
    cluster.restart_member(dead).await;
    payments.finish().await.check(&cluster).await;
}

for_each_engine!(a_store_behind_the_trim_point_is_rebuilt_and_can_lead);
async fn a_store_behind_the_trim_point_is_rebuilt_and_can_lead(engine: Engine) {
    let behind = LeftBehind::new(engine).await;
    let (cluster, member) = (&behind.cluster, behind.member);
    cluster.write("CREATE TABLE IF NOT EXISTS synod.marks (id INT PRIMARY KEY)").await;
    let begin = async || {
        let mut session = cluster.connect_primary().await;
        let txn = session.scalar("BEGIN; INSERT INTO marks VALUES (1); SELECT synod_txn_id()").await;
        (txn.unwrap(), session)
    };
    let (rolled_back, mut session) = begin().await;
    session.query("ROLLBACK").await.unwrap();
    drop(session);
    let (committed, mut session) = begin().await;
    let position = engine.commit(&mut session, "COMMIT").await;
    drop(session);
    cluster.wait_until_trimmed(Position(position)).await;

    cluster.restart(store(member)).await;
    behind.expect_rebuilt().await;
    let sql = format!("SELECT synod_txn_status('{committed}'), synod_txn_status('{rolled_back}')");
    assert_eq!(cluster.connect(member).await.query(sql).await.unwrap().text(), [["committed", "aborted"]]);
    cluster.wait_until_settled().await;
    cluster.synod(&format!("switchover --to {member}")).await.ok();
    behind.payments.wait_for_more(100).await;
    behind.check().await;
}

for_each_engine!(a_transfer_shows_its_progress_and_resumes_after_the_recipient_dies);
async fn a_transfer_shows_its_progress_and_resumes_after_the_recipient_dies(engine: Engine) {
    let behind = LeftBehind::new(engine).await;
    let (cluster, member) = (&behind.cluster, behind.member);
    behind.stall_transfer().await;
    let report = cluster.status().await;
    let shown = &report.members[usize::from(member) - 1];
    let progress = shown.progress.as_ref().expect("no progress is shown");
    assert!(shown.role == Role::Recovering && progress.done < progress.total, "{shown:?}");

    cluster.kill(store(member));
    cluster.heal();
    cluster.restart(store(member)).await;
    behind.expect_resumed().await;
    behind.check().await;
}

for_each_engine!(a_transfer_resumes_after_the_donor_restarts);
async fn a_transfer_resumes_after_the_donor_restarts(engine: Engine) {
    let behind = LeftBehind::new(engine).await;
    let donor = behind.stall_transfer().await;
    behind.cluster.restart(store(donor)).await;
    behind.cluster.heal();
    behind.expect_resumed().await;
    behind.check().await;
}

for_each_engine!(a_transfer_moves_to_another_donor_when_the_first_stays_dead);
async fn a_transfer_moves_to_another_donor_when_the_first_stays_dead(engine: Engine) {
    let behind = LeftBehind::new(engine).await;
    let donor = behind.stall_transfer().await;
    behind.cluster.kill(store(donor));
    behind.cluster.heal();
    behind.expect_rebuilt().await;
    behind.cluster.restart(store(donor)).await;
    behind.check().await;
}

for_each_engine!(a_store_whose_checkpoint_the_log_passes_in_transfer_gets_a_newer_one);
/// The budget stays small, so the log is not kept for the checkpoint.
async fn a_store_whose_checkpoint_the_log_passes_in_transfer_gets_a_newer_one(engine: Engine) {
    let behind = LeftBehind::new(engine).await;
    let (cluster, member) = (&behind.cluster, behind.member);
    behind.payments.wait_for_more(4 * MIB as usize / MEMO_BYTES).await;
    for donor in cluster.others(member) {
        cluster.link(Link::Store(member, donor)).cut_replies_after(2 * MIB);
    }
    cluster.restart(store(member)).await;
    wait_until("a part of it to arrive", async || bytes_in(&behind.incoming()) > MIB / 2).await;
    let passed = behind.transfers()[0].0 + 1;
    cluster.wait_until_trimmed(Position(passed)).await;

    let LeftBehind { cluster, payments, member } = behind;
    let ledger = payments.finish().await;
    cluster.heal();
    cluster.wait_until_settled().await;
    let begun = cluster.output(store(member)).matches("fetching a checkpoint at position").count();
    assert!(begun > 1, "it has gone on from a checkpoint that the log had passed");
    ledger.check(&cluster).await;
}

for_each_engine!(a_part_that_was_damaged_between_two_runs_is_fetched_again);
async fn a_part_that_was_damaged_between_two_runs_is_fetched_again(engine: Engine) {
    let behind = LeftBehind::new(engine).await;
    let (cluster, member) = (&behind.cluster, behind.member);
    behind.stall_transfer().await;
    let part = eventually("a file to be half fetched", async || {
        let is_part = |path: &PathBuf| path.extension().is_some_and(|it| it == "part") && bytes_in(path) > 0;
        files_in(&behind.incoming()).into_iter().find(is_part)
    });
    let part = part.await;
    cluster.kill(store(member));
    flip_a_bit(&part);
    cluster.heal();
    cluster.restart(store(member)).await;
    behind.expect_rebuilt().await;
    assert_eq!(
        cluster.metric(store(member), "synod_store_damage_total").await,
        0.0,
        "the damage was installed"
    );
    behind.check().await;
}

/// The replica is asked first, and has not yet read the block that is damaged.
#[tokio::test]
async fn damage_in_a_donors_files_is_not_installed_and_the_next_donor_is_asked() {
    let LeftBehind { cluster, payments, member } = LeftBehind::new(Engine::ROW_STORE).await;
    let ledger = payments.finish().await;
    let primary = cluster.primary().await;
    let donor = cluster.others(primary).into_iter().find(|&other| other != member).unwrap();
    let tables = files_in(&cluster.data(store(donor)).join("engine"));
    let tables = tables.iter().filter(|path| path.extension().is_some_and(|it| it == "sst"));
    flip_a_bit(tables.max_by_key(|path| bytes_in(path)).unwrap());

    cluster.restart(store(member)).await;
    wait_until("a scrub to end", async || {
        let count = async |name| cluster.metric(store(member), name).await;
        assert_eq!(count("synod_store_damage_total").await, 0.0, "the damage was installed");
        count("synod_store_rebuilds_total").await > 0.0 && count("synod_store_scrubs_total").await > 1.0
    })
    .await;
    ledger.check_member(&cluster, member).await;
}

/// The store's protocol as an intruder would write it down.
#[derive(Serialize, Deserialize)]
enum Call {
    Status,
    Verify,
    Checkpoint,
}

impl Purpose for Call {
    const PROTOCOL: &'static str = "store/2";

    fn permits(&self, _: Identity, _: Identity) -> bool {
        true
    }
}

#[tokio::test]
async fn only_another_member_can_fetch_a_checkpoint() {
    let cluster = Cluster::start().await;
    let (id, address) = (cluster.config(1).cluster, cluster.config(1).store.listen.to_string());
    let fetch = async |credentials: Credentials| {
        let mut connection = dial(&credentials, &address, None, &Call::Checkpoint, None).await.ok()?;
        // The first kind of request, "open", with no transfer to resume. A manifest starts with numbers.
        connection.sender.post(&(0u8, None::<u64>));
        connection
            .receiver
            .recv::<Result<(u64, u64, Vec<String>, Vec<(String, u64)>), String>>()
            .await
            .ok()?
            .ok()
    };
    let member = Identity::Member(MemberId::new(2));
    let forged = Authority::generate(id).unwrap().credentials(member).unwrap();
    for stranger in [Credentials::plaintext(id, member), forged, cluster.remote().credentials] {
        assert_eq!(fetch(stranger).await, None);
    }
    assert!(!cluster.data(store(1)).join("outgoing").exists());
    assert!(fetch(cluster.credentials(2)).await.is_some_and(|(.., files)| !files.is_empty()));
}
