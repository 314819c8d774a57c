//! Below format level 3, statements about accounts were logged without the configured users that they met. A member that
//! replays them may get old passwords and grants back, and must admit nobody until that is mended.
//!
//! In the recordings `gone`, `late`, `spared`, `refused` and `bare` were configured users and were removed, `ann` got another
//! entry, and `back` was removed and added again. `app` is configured and has a password of its own. `clerk` was made by
//! `CREATE USER`, and `guest` by a `GRANT`, so nothing in the log tells `guest` from `gone`.

use std::fs::File;
use std::time::Duration;

use synod_mysql_protocol::client::{Connection, Options};

use super::recorded::{assert_has_all_rows, start, unpack_to_run};
use crate::mariadb::as_owner;
use crate::support::*;

const OLD_LOGINS: [(&str, &str); 6] = [
    ("ann", "leaked"),
    ("gone", "leaked"),
    ("late", "leaked"),
    ("spared", "leaked"),
    ("refused", "leaked"),
    ("bare", ""),
];

async fn log_in(cluster: &Cluster, member: u8, (user, password): (&str, &str)) -> bool {
    let login =
        Options { user: user.into(), password: password.into(), database: None, ..cluster.options(member) };
    Connection::open(&login).await.is_ok()
}

async fn grants(cluster: &Cluster, member: u8, user: &str) -> String {
    let show = async || {
        Some(as_owner(cluster, member, &format!("SHOW GRANTS FOR {user}")).await)
            .filter(|it| it.code == Some(0))
    };
    eventually("the grants", show).await.stdout
}

pub async fn assert_no_old_login_works(cluster: &Cluster, member: u8) {
    cluster.connect(member).await;
    for login in OLD_LOGINS {
        assert!(!log_in(cluster, member, login).await, "an old login works on member {member}: {login:?}");
    }
    assert!(log_in(cluster, member, ("clerk", "own")).await);
    assert!(!grants(cluster, member, "synod").await.contains("dba"), "the denied statement has run");
}

pub async fn assert_as_recorded(cluster: &Cluster, member: u8, password_of_app: &str) {
    assert_no_old_login_works(cluster, member).await;
    for login in [("ann", "last"), ("back", "last"), ("app", password_of_app), ("guest", "own")] {
        assert!(log_in(cluster, member, login).await, "member {member} shuts out {login:?}");
    }
    assert!(!grants(cluster, member, "back").await.contains("RELOAD"), "the former grant is back");
    let clerks = grants(cluster, member, "clerk").await;
    assert!(clerks.contains("GRANT SELECT, INSERT ON `synod`.`kept`"), "{clerks}");
}

/// The recording of level 2, in which these members have lost their rows.
async fn without_rows(members: &[u8]) -> (File, Cluster) {
    let (lock, cluster) = unpack_to_run("da5c29de", "mariadb").await;
    members.iter().for_each(|&member| std::fs::remove_dir_all(cluster.data(store(member))).unwrap());
    (lock, cluster)
}

/// Tries an old password on every member, again and again, for as long as `work` takes.
async fn while_guessing(cluster: &Cluster, work: impl Future<Output = ()>) {
    let guess = async |member| {
        loop {
            assert!(
                !log_in(cluster, member, ("gone", "leaked")).await,
                "the removed user is back on member {member}"
            );
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        () = work => {}
        _ = async { tokio::join!(guess(1), guess(2), guess(3)) } => {}
    }
}

#[tokio::test]
async fn members_that_have_replayed_old_passwords_wait_for_one_that_has_not() {
    let (_lock, cluster) = without_rows(&[1, 2]).await;
    cluster.folder.processes().into_iter().filter(|&it| it != store(3)).for_each(|it| cluster.spawn(it));
    while_guessing(&cluster, async {
        for member in [1, 2] {
            cluster.wait_for_output(store(member), "may have old passwords").await;
        }
        assert_eq!(cluster.remote().report().await.primary, None);
        cluster.spawn(store(3));
        assert_eq!(cluster.primary().await, 3);
        cluster.wait_until_settled().await;
    })
    .await;
    for member in cluster.members() {
        assert_as_recorded(&cluster, member, "own").await;
    }
    cluster.synod("verify").await.ok();
}

#[tokio::test]
async fn removing_the_member_that_might_know_better_ends_the_wait() {
    let (_lock, cluster) = without_rows(&[1, 2]).await;
    cluster.folder.processes().into_iter().filter(|&it| it != store(3)).for_each(|it| cluster.spawn(it));
    for member in [1, 2] {
        cluster.wait_for_output(store(member), "may have old passwords").await;
    }
    cluster.synod("member remove 3").await.ok();
    for member in [1, 2] {
        assert_no_old_login_works(&cluster, member).await;
    }
}

#[tokio::test]
async fn if_all_have_replayed_old_passwords_the_users_are_reset_and_the_doubtful_accounts_locked() {
    let (_lock, cluster) = without_rows(&[1, 2, 3]).await;
    start(&cluster);
    while_guessing(&cluster, async {
        cluster.write("REPLACE INTO words VALUES (2, 'b')").await;
        cluster.wait_for_output(store(cluster.primary().await), "logging the configured users").await;
    })
    .await;
    let check = async |member| {
        assert_has_all_rows(&cluster, member).await;
        assert_no_old_login_works(&cluster, member).await;
        for login in [("ann", "last"), ("back", "last"), ("app", "first")] {
            assert!(log_in(&cluster, member, login).await, "member {member} shuts out {login:?}");
        }
        assert!(!grants(&cluster, member, "back").await.contains("RELOAD"), "the former grant is back");
    };
    for member in cluster.members() {
        check(member).await;
        assert!(!log_in(&cluster, member, ("guest", "own")).await, "a doubtful account is open");
    }

    // The operator knows better, and a member that replays all of this later ends as the others.
    let primary = cluster.primary().await;
    as_owner(&cluster, primary, "ALTER USER guest ACCOUNT UNLOCK").await.ok();
    let member = cluster.others(primary)[0];
    cluster.stop(store(member)).await;
    std::fs::remove_dir_all(cluster.data(store(member))).unwrap();
    cluster.restart(store(member)).await;
    cluster.wait_until_settled().await;
    check(member).await;
    assert!(log_in(&cluster, member, ("guest", "own")).await);
    cluster.synod("verify").await.ok();
}
