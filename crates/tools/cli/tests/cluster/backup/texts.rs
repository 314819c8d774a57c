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
        // Neither a restart nor another schema change makes the damage pass for right.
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
