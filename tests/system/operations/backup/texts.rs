//! MariaDB keeps views and triggers in files that have no checksum of their own.

use super::{Place, scalar};
use crate::mariadb::mariadb;
use crate::support::*;

#[tokio::test]
async fn no_backup_is_taken_of_an_altered_trigger_or_view() {
    let (cluster, place) = (mariadb(1).start().await, Place::folder());
    let trigger = "CREATE TRIGGER fee BEFORE INSERT ON t FOR EACH ROW SET NEW.fee = 1000";
    let view = "CREATE VIEW v AS SELECT 1000 AS fee";
    cluster.write(&format!("CREATE TABLE t (id INT PRIMARY KEY, fee INT); {trigger}; {view}")).await;
    let create = format!("backup create --dir {} --to PLACE", cluster.folder);
    for (name, meanwhile, mend) in [
        ("t.TRG", "RENAME TABLE v TO w, w TO v", format!("DROP TRIGGER fee; {trigger}")),
        ("v.frm", "CREATE TABLE later (id INT PRIMARY KEY)", format!("DROP VIEW v; {view}")),
    ] {
        let file = cluster.data(store(1)).join("engine").join(DATABASE).join(name);
        std::fs::write(&file, std::fs::read_to_string(&file).unwrap().replace(" 1000", " 9000")).unwrap();
        // Neither a restart nor another schema change makes the damage pass for right, even one that has failed.
        cluster.connect_primary().await.query("CREATE TABLE t (id INT PRIMARY KEY)").await.unwrap_err();
        assert!(cluster.stop(store(1)).await.success());
        cluster.spawn(store(1));
        cluster.write(meanwhile).await;
        let refused = place.spawn(&create);
        refused.wait_for_output(&format!("{name} is not as")).await;
        refused.kill().await;
        cluster.write(&mend).await;
    }
    cluster.write("RENAME TABLE t TO u, u TO t").await;
    place.back_up(&cluster).await;
    let fees = "INSERT t (id) VALUES (1); SELECT t.fee + v.fee FROM t, v";
    assert_eq!(scalar(&place.restore(1, "").await, fees).await, "2000");
}

/// A rebuilt or an upgraded member starts without sums.
#[tokio::test]
async fn no_backup_is_taken_of_a_view_that_is_altered_before_a_members_first_schema_change() {
    let (cluster, place) = (mariadb(1).start().await, Place::folder());
    cluster.write("CREATE VIEW v AS SELECT 1000 AS fee").await;
    assert!(cluster.stop(store(1)).await.success());
    let rows = cluster.data(store(1)).join("engine");
    std::fs::remove_file(rows.join("synod-texts")).unwrap();
    cluster.spawn(store(1));
    cluster.wait_until_settled().await;

    let file = rows.join(DATABASE).join("v.frm");
    std::fs::write(&file, std::fs::read_to_string(&file).unwrap().replace(" 1000", " 9000")).unwrap();
    // The next start must not take the sums anew.
    assert!(cluster.stop(store(1)).await.success());
    cluster.spawn(store(1));
    cluster.wait_until_settled().await;
    let mut backup = place.spawn(&format!("backup create --dir {} --to PLACE", cluster.folder));
    wait_until("a refusal", async || {
        assert!(
            !backup.child.try_wait().unwrap().is_some_and(|it| it.success()),
            "the altered view is in a backup"
        );
        backup.output().contains("v.frm is not as")
    })
    .await;
}
