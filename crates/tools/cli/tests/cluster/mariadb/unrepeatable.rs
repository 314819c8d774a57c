//! Options, kinds of table and rows with which an applier would not do what the primary did.

use super::parsing::{assert_all_refused, start};
use super::rights::assert_members_agree;
use super::{ask, error_of, mariadb};
use crate::support::*;

#[tokio::test]
async fn no_option_gives_an_applier_its_own_clock() {
    let cluster = mariadb(1).start().await;
    let file = cluster.folder.path().join("own.cnf");
    cluster.edit(1, |config| config.mariadb.options_file = Some(file.clone()));
    cluster.stop(store(1)).await;
    for option in ["secure_timestamp = YES", "secure-timestamp = replication", "loose-secure-time = 2"] {
        std::fs::write(&file, format!("[mysqld]\n{option}\n")).unwrap();
        cluster.spawn(store(1));
        assert!(!cluster.exit_status(store(1)).await.success(), "{option}");
    }
    assert!(cluster.output(store(1)).contains("its own clock"));
    std::fs::write(&file, "[mysqld]\nsecure_timestamp = SUPER\n").unwrap();
    cluster.restart(store(1)).await;
    assert_eq!(ask(&mut cluster.connect_primary().await, "SELECT @@secure_timestamp").await, "SUPER");
}
