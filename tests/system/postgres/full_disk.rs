//! A full disk refuses commits and loses none, and the member goes on by itself once there is room.

use super::support::{Session, read_everywhere, setup};
use crate::promises::filling_disks::SmallDisk;
use crate::support::{eventually, store};

const MIB: u64 = 1 << 20;

#[tokio::test]
async fn a_primary_without_room_refuses_all_but_drops_and_recovers_from_a_failed_write() {
    if !SmallDisk::may_mount().await {
        return;
    }
    let cluster = setup().set("lease=4s").create();
    let disk = SmallDisk::mount(cluster.data(store(1)), 384 * MIB).await;
    cluster.synod("up").await.ok();
    cluster.wait_until_settled().await;
    cluster.synod("switchover --to 1").await.ok();
    let session = Session::on(&cluster, 1).await;
    session.run("CREATE TABLE t (a int); CREATE TABLE spare AS SELECT 1").await;
    // Otherwise the primary would hand over.
    [2, 3].into_iter().for_each(|member| cluster.kill(store(member)));

    disk.leave_free(20 * MIB);
    let mut count = 0;
    let refusal = eventually("a refusal", async || {
        session.try_run("INSERT INTO t VALUES (1)").await.inspect(|_| count += 1).err()
    })
    .await;
    assert!(format!("{refusal:?}").contains("disk is full, so nothing was committed"), "{refusal:?}");
    assert_eq!(session.run("SELECT count(*) FROM t").await, count.to_string());
    session.run("DROP TABLE spare").await;

    // An open transaction can still write WAL, and the server stops when that fails.
    disk.take_all_room();
    assert!(
        session
            .try_run("SELECT pg_logical_emit_message(true, 'filler', repeat('x', 40000000))")
            .await
            .is_err()
    );
    cluster.wait_for_output(store(1), "No space left on device").await;
    disk.make_room();
    Session::on_primary(&cluster).await.run("INSERT INTO t VALUES (1)").await;
    cluster.synod("up").await.ok();
    let rows = read_everywhere(&cluster, "SELECT count(*), to_regclass('spare') FROM t").await;
    assert_eq!(rows, [format!("{}|NULL", count + 1)]);
}
