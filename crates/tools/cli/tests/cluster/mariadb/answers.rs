//! An answer never contradicts what became of the transaction, whichever way the server takes to it.

use super::write_sets::play;
use super::{ask, error_of, mariadb};

/// The statement commits what is open, fails since its table has changed, and is prepared and run again.
#[tokio::test]
async fn a_prepared_statement_that_has_committed_never_ends_in_an_error_that_denies_it() {
    let cluster = mariadb(1).start().await;
    for table in ["payment", "changed", "locked"] {
        cluster.write(&format!("CREATE TABLE {table} (id INT PRIMARY KEY)")).await;
    }
    let mut session = cluster.connect_primary().await;
    let create =
        session.prepare("CREATE VIEW v AS SELECT id FROM changed JOIN locked USING (id)").await.unwrap();
    let mut locker = cluster.connect_primary().await;
    play(&mut locker, "ALTER TABLE changed FORCE | LOCK TABLES locked WRITE").await;
    play(&mut session, "SET lock_wait_timeout = 0 | BEGIN | INSERT payment VALUES (1)").await;
    assert_eq!(session.execute(create, &[]).await.err().unwrap().code(), Some(1180));
    assert_eq!(error_of(&mut session, "SELECT * FROM locked").await, Some(1205));
    assert_eq!(ask(&mut session, "ROLLBACK; SELECT COUNT(*) FROM payment").await, "1");
}
