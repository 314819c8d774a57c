//! Damage to a member's files.

use std::os::unix::fs::FileExt;

use super::support::{Failure, Session, data_directory, read_everywhere, sql_address, start};
use crate::support::store;

#[tokio::test]
async fn a_page_that_fails_its_checksum_gets_its_member_rebuilt_and_a_faked_error_does_not() {
    let cluster = start().await;
    let session = Session::on_primary(&cluster).await;
    assert_eq!(session.error_of("DO $$ BEGIN RAISE data_corrupted; END $$").await, "XX001");
    session.run("CREATE TABLE t AS SELECT generate_series(1, 1000) id").await;
    let file = session.run("SELECT pg_relation_filepath('t')").await;
    // Otherwise the replica would make the page anew from its WAL.
    let (primary, member) = (cluster.primary().await, cluster.others(cluster.primary().await)[0]);
    for member in [primary, member] {
        read_everywhere(&cluster, "SELECT").await;
        Session::of_admin(&cluster, sql_address(&cluster, member)).await.run("CHECKPOINT").await;
    }

    cluster.stop(store(member)).await;
    let file =
        std::fs::File::options().write(true).open(data_directory(&cluster, member).join(file)).unwrap();
    file.write_all_at(b"harm", 8000).unwrap();
    cluster.restart(store(member)).await;
    let answer = Session::on(&cluster, member).await.try_run("SELECT sum(id) FROM t").await;
    assert_eq!(answer, Err(Failure::Silence));
    cluster.wait_for_output(store(member), "rebuilt from a checkpoint").await;
    assert_eq!(read_everywhere(&cluster, "SELECT sum(id) FROM t").await, ["500500"]);
}
