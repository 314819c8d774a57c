//! Who can read the data, and who can get at it by guessing.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use synod_mysql_protocol::client::{Connection, Options};
use tokio::task::JoinSet;
use tokio::time::timeout;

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

/// Guesses at the password again and again. With no `patience` it waits for each refusal.
async fn guess(options: Options, patience: Option<Duration>) {
    loop {
        let _ = timeout(patience.unwrap_or(Duration::MAX), Connection::open(&options)).await;
    }
}

/// The guessers share the client's name and address, as they would behind its router. A right password is
/// confirmed at once, so a guesser can take a short silence for a refusal.
#[tokio::test]
async fn guesses_are_bounded_even_if_nobody_waits_for_the_refusals_and_the_right_password_still_works() {
    let cluster = Cluster::of(1).start().await;
    let (right, began, mut guessers) = (cluster.options(1), Instant::now(), JoinSet::new());
    let wrong = Options { password: "guess".into(), ..right.clone() };
    for patience in [Some(Duration::from_millis(20)), None] {
        (0..50).for_each(|_| drop(guessers.spawn(guess(wrong.clone(), patience))));
    }
    let checked = async || cluster.metric(store(1), "synod_sql_denied_logins_total").await;
    wait_until("the guessing", async || checked().await > 200.0).await;

    for _ in 0..5 {
        Connection::open(&right).await.unwrap();
    }
    let (checked, seconds) = (checked().await, began.elapsed().as_secs_f64());
    assert!(checked <= 100.0 * seconds + 10.0, "{checked} guesses were checked in {seconds} s");
}
