//! Who can read the data, and who can get at it by guessing.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use synod_mysql_protocol::client::{Connection, Options};

use crate::support::*;

/// All at or under `path` that someone other than its owner has any right to.
fn exposed(path: &Path) -> Vec<PathBuf> {
    let is_exposed = fs::metadata(path).is_ok_and(|it| it.permissions().mode() & 0o077 != 0);
    let inside = fs::read_dir(path).into_iter().flatten().flat_map(|entry| exposed(&entry.unwrap().path()));
    inside.chain(is_exposed.then(|| path.to_owned())).collect()
}

#[tokio::test]
async fn data_is_private_even_in_a_folder_that_was_left_open() {
    let cluster = Cluster::of(1).start().await;
    cluster.write("CREATE TABLE IF NOT EXISTS synod.t (id INT PRIMARY KEY)").await;
    for process in [store(1), log(1)] {
        cluster.stop(process).await;
        fs::set_permissions(cluster.data(process), Permissions::from_mode(0o755)).unwrap();
        cluster.restart(process).await;
        cluster.wait_until_settled().await;
        assert_eq!(exposed(&cluster.data(process)), [] as [PathBuf; 0]);
    }
}

#[tokio::test]
async fn a_wrong_password_is_slowed_and_logged() {
    let cluster = Cluster::of(1).start().await;
    let (guess, began) = (Options::new(cluster.options(1).address, "eve\nforged", "guess"), Instant::now());
    assert_eq!(Connection::open(&guess).await.unwrap_err().code(), Some(1045));
    assert!(began.elapsed() >= Duration::from_millis(500));
    cluster.wait_for_output(store(1), r#"login denied for user "eve\nforged" from 127.0.0.1"#).await;
}
