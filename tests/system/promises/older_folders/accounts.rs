//! Below format level 3, statements about accounts were logged without the configured users that they met. A member that
//! replays them may get old passwords and grants back, and must admit nobody until that is mended.
//!
//! In the recordings `gone`, `late`, `spared`, `refused` and `bare` were configured users and were removed, `ann` got another
//! entry, and `back` was removed and added again. `app` is configured and has a password of its own. `clerk` was made by
//! `CREATE USER`, and `guest` by a `GRANT`, so nothing in the log tells `guest` from `gone`.

use std::fs::File;
use std::time::{Duration, Instant};

use synod_mysql_protocol::client::{Connection, Options};

use super::recorded::{assert_has_all_rows, start, unpack_to_run};
use crate::mariadb::{as_owner, behind_the_logs_back};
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

/// The server takes logins a moment before the library has read anything from its rows.
#[tokio::test]
async fn a_member_that_has_replayed_old_passwords_admits_nobody_as_it_starts_again() {
    let (_lock, cluster) = without_rows(&[1]).await;
    [log(1), log(2), log(3), store(1)].into_iter().for_each(|it| cluster.spawn(it));
    cluster.wait_for_output(store(1), "may have old passwords").await;
    for _ in 0..3 {
        cluster.stop(store(1)).await;
        cluster.spawn(store(1));
        let login =
            Options { user: "gone".into(), password: "leaked".into(), database: None, ..cluster.options(1) };
        let first_answer = async {
            loop {
                match Connection::open(&login).await.map(drop).map_err(|it| it.code()) {
                    Err(None) => tokio::time::sleep(Duration::from_millis(1)).await,
                    answer => break answer,
                }
            }
        };
        let answer = tokio::time::timeout(Duration::from_secs(60), first_answer).await.unwrap();
        assert_eq!(answer, Err(Some(1040)), "the removed user is back");
    }
}

/// Each such statement is logged with the users, but without the list of the other accounts.
#[tokio::test]
async fn a_statement_about_accounts_does_not_stand_in_for_the_first_logging_of_the_users() {
    let (_lock, cluster) = without_rows(&[2, 3]).await;
    start(&cluster);
    let grants = "GRANT RELOAD ON *.* TO app;".repeat(100);
    let began = Instant::now();
    while as_owner(&cluster, 1, &grants).await.code != Some(0) {
        assert!(
            cluster.pid(store(1)).is_some() && began.elapsed() < PATIENCE,
            "{}",
            cluster.output(store(1))
        );
    }
    cluster.wait_for_output(store(1), "logging the configured users").await;
    cluster.write("REPLACE INTO words VALUES (2, 'b')").await;
    cluster.wait_until_settled().await;
    for member in cluster.members() {
        assert_as_recorded(&cluster, member, "own").await;
    }
}

/// Two of them would otherwise outvote a primary that is slow to log its users.
#[tokio::test]
async fn members_that_have_replayed_old_passwords_are_not_compared() {
    let (_lock, cluster) = without_rows(&[1, 2]).await;
    cluster.folder.processes().into_iter().filter(|&it| it != store(3)).for_each(|it| cluster.spawn(it));
    for member in [1, 2] {
        cluster.wait_for_output(store(member), "may have old passwords").await;
    }
    cluster.synod("verify --skip-unready").await.fails(1, "may have old accounts");
}

/// Members 2 and 3 have missed a `GRANT` to `gone` and `app`. Only member 3 has come back without the entry of `gone`.
#[tokio::test]
async fn a_member_that_has_caught_up_logs_the_users_unless_its_entries_have_changed() {
    let (_lock, cluster) = unpack_to_run("da5c29de", "mariadb-behind").await;
    [log(1), log(2), log(3), store(3)].into_iter().for_each(|it| cluster.spawn(it));
    cluster.wait_for_output(store(3), "may have old passwords").await;
    assert_eq!(cluster.remote().report().await.primary, None);
    cluster.spawn(store(2));
    cluster.wait_for_output(store(2), "logging the configured users").await;
    for member in [2, 3] {
        wait_until("a login", async || log_in(&cluster, member, ("app", "own")).await).await;
    }
    assert!(!log_in(&cluster, 3, ("gone", "leaked")).await, "the removed user is back");
}

/// So are the rows of a cluster that 4d1d0fb founded and 0f3f3aec took over. Members that have yet to restart keep them so.
#[tokio::test]
async fn a_start_leaves_the_account_of_root_as_the_last_release_had_it() {
    let (_lock, cluster) = unpack_to_run("0f3f3aec", "mariadb").await;
    start(&cluster);
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let bare = "UPDATE mysql.global_priv SET Priv = JSON_REMOVE(Priv, '$.auth_or') WHERE User = 'root'";
    for member in cluster.members() {
        behind_the_logs_back(&cluster, member, bare).await;
    }
    let member = cluster.others(primary)[0];
    cluster.stop(store(member)).await;
    cluster.restart(store(member)).await;
    cluster.wait_until_settled().await;
    cluster.synod("verify").await.ok();
}
