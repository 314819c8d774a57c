//! A sequence never gives a value twice, whichever member is the primary.

use std::collections::BTreeSet;

use futures_util::future::join_all;

use super::write_sets::{assert_agreement, play};
use super::{ask, mariadb};

#[tokio::test]
async fn a_value_that_a_client_has_seen_is_not_given_again_by_the_next_primary() {
    let cluster = mariadb(3).start().await;
    let schema = "CREATE SEQUENCE plain NOCACHE; CREATE SEQUENCE cached INCREMENT BY 0 CACHE 1000;
        CREATE TABLE t (id INT PRIMARY KEY, v INT); INSERT t VALUES (0, 0)";
    cluster.write(schema).await;
    let mut seen = BTreeSet::new();
    for ending in ["ROLLBACK", "1062 INSERT t VALUES (0, 0) | COMMIT", "DO 0", "COMMIT"] {
        let mut session = cluster.connect_primary().await;
        let mut later = cluster.connect_primary().await;
        session.query("BEGIN; UPDATE t SET v = NEXTVAL(plain) + NEXTVAL(cached)").await.unwrap();
        for sequence in ["plain", "cached"] {
            // The later value is committed first.
            let first = ask(&mut session, &format!("SELECT LASTVAL({sequence})")).await;
            let second = ask(&mut later, &format!("SELECT NEXTVAL({sequence})")).await;
            for value in [first, second] {
                assert!(seen.insert((sequence, value.clone())), "{sequence} gave {value} again");
            }
        }
        play(&mut session, ending).await;
        let former = cluster.primary().await;
        if ending == "DO 0" {
            cluster.kill_member(former);
            cluster.primary_other_than(former).await;
            cluster.restart_member(former).await;
        } else {
            cluster.synod("switchover").await.ok();
        }
        cluster.wait_until_settled().await;
    }

    // The step starts a transaction in the server, before the procedure starts its own.
    cluster.write("CREATE PROCEDURE put(n INT) INSERT t VALUES (n, 0); CALL put(NEXTVAL(plain))").await;

    let take_many = (0..8).map(async |_| {
        let many = "FOR i IN 1..50 DO INSERT t VALUES (NEXTVAL(plain), NEXTVAL(cached)); END FOR";
        cluster.connect_primary().await.query(many).await.unwrap();
    });
    join_all(take_many).await;
    for member in cluster.members() {
        let row = "SELECT CONCAT(next_not_cached_value, ' ', (SELECT MAX(id) FROM t)) FROM plain";
        assert_eq!(ask(&mut cluster.connect(member).await, row).await, "410 409", "member {member}");
    }
    assert_agreement(&cluster, 0).await;
}
