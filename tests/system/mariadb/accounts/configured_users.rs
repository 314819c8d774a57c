//! A statement about accounts means the same whenever it is replayed, whatever has become of the configured users since.

use synod_config::{Access, User};
use synod_mysql_protocol::client::{Connection, Options};

use crate::mariadb::{as_owner, behind_the_logs_back, error_of, mariadb};
use crate::operations::backup::Place;
use crate::operations::runbook::disputes::{ACCOUNTS, OPENING, commit, kept, plant, wait_for_dispute};
use crate::support::*;

/// Changes the users of all members, and returns the primary.
async fn configure(cluster: &Cluster, change: impl Fn(&mut Vec<User>)) -> u8 {
    for member in cluster.members() {
        cluster.stop(store(member)).await;
        cluster.edit(member, |config| change(&mut config.users));
    }
    cluster.members().into_iter().for_each(|member| cluster.spawn(store(member)));
    cluster.wait_until_settled().await.primary.unwrap().get()
}

async fn log_in(cluster: &Cluster, member: u8, user: &str, password: &str) -> Option<Connection> {
    let login = Options { user: user.into(), password: password.into(), ..cluster.options(member) };
    Connection::open(&login).await.ok()
}

async fn rebuild_from_the_log(cluster: &Cluster, member: u8) {
    cluster.stop(store(member)).await;
    std::fs::remove_dir_all(cluster.data(store(member))).unwrap();
    cluster.restart(store(member)).await;
    cluster.wait_until_settled().await;
    assert!(kept(cluster, member).is_empty(), "{}", cluster.output(store(member)));
}

#[tokio::test]
async fn a_member_that_replays_the_log_ends_with_the_accounts_of_the_others() {
    let cluster = mariadb(3).start().await;
    let names = ["changed", "same", "gone", "moved", "o'gone"];
    let primary = configure(&cluster, |users| users.extend(names.map(|name| User::new(name, "first")))).await;
    let statements = "CREATE TABLE t (id INT PRIMARY KEY); CREATE USER clerk, later; CREATE ROLE auditor;
        SET PASSWORD FOR changed = PASSWORD('leaked'); SET PASSWORD FOR same = PASSWORD('second');
        GRANT auditor TO changed; GRANT SELECT (id) ON t TO changed, same, later;
        GRANT INSERT, DELETE ON t TO gone IDENTIFIED BY 'leaked', 'o''gone', clerk;
        REVOKE DELETE ON t FROM gone, 'o''gone', clerk;
        SET PASSWORD FOR moved = PASSWORD('second'); RENAME USER moved TO elsewhere;
        CREATE DEFINER = gone FUNCTION one() RETURNS INT DETERMINISTIC RETURN 1;
        CREATE DEFINER = gone VIEW inner_view AS SELECT id, one() AS one FROM t;
        CREATE VIEW outer_view AS SELECT * FROM inner_view";
    as_owner(&cluster, primary, statements).await.ok();
    cluster.wait_until_settled().await;
    let primary = configure(&cluster, |users| {
        users.retain(|user| !["changed", "gone", "moved", "o'gone"].contains(&user.name.as_str()));
        users.extend(["changed", "moved", "later"].map(|name| User::new(name, "last")));
    })
    .await;

    let member = cluster.others(primary)[0];
    rebuild_from_the_log(&cluster, member).await;
    for (user, password) in [("changed", "last"), ("same", "second"), ("elsewhere", "second"), ("gone", "")] {
        for tried in ["first", "second", "leaked", "last"] {
            assert_eq!(
                log_in(&cluster, member, user, tried).await.is_some(),
                tried == password,
                "{user}, {tried}"
            );
        }
    }
    cluster.synod("verify").await.ok();
}

/// Restarts one member with other users, as a change of them does to each in turn.
async fn configure_one(cluster: &Cluster, member: u8, change: impl Fn(&mut Vec<User>)) {
    cluster.stop(store(member)).await;
    cluster.edit(member, |config| change(&mut config.users));
    cluster.restart(store(member)).await;
    cluster.wait_until_settled().await;
}

#[tokio::test]
async fn a_replaced_password_opens_no_session_while_a_statement_meets_it() {
    let cluster = mariadb(3).start().await;
    let primary = configure(&cluster, |users| users.push(User::new("ann", "leaked"))).await;
    let replica = cluster.others(primary)[0];
    configure_one(&cluster, replica, |users| *users.last_mut().unwrap() = User::new("ann", "last")).await;
    let login = Options { user: "ann".into(), password: "leaked".into(), ..cluster.options(replica) };
    let mut thieves = tokio::task::JoinSet::new();
    for login in vec![login; 40] {
        thieves.spawn(async move { while Connection::open(&login).await.is_err() {} });
    }
    as_owner(&cluster, cluster.primary().await, &"GRANT RELOAD ON *.* TO ann;".repeat(40)).await.ok();
    cluster.wait_until_settled().await;
    assert!(thieves.try_join_next().is_none(), "the replaced password has worked");
    thieves.shutdown().await;
    wait_until("the present password to work", async || {
        log_in(&cluster, replica, "ann", "last").await.is_some()
    })
    .await;
}

/// It may have been shown the primary's password, and nothing tells afterwards.
#[tokio::test]
async fn a_login_that_outlasts_such_a_statement_is_refused() {
    let cluster = mariadb(3).start().await;
    let primary = configure(&cluster, |users| users.push(User::new("ann", "leaked"))).await;
    let replica = cluster.others(primary)[0];
    configure_one(&cluster, replica, |users| *users.last_mut().unwrap() = User::new("ann", "last")).await;
    let login = Options { user: "ann".into(), password: "last".into(), ..cluster.options(replica) };
    let mut slow = tokio::net::TcpStream::connect(&login.address).await.unwrap();
    slow.readable().await.unwrap();
    as_owner(&cluster, cluster.primary().await, "GRANT RELOAD ON *.* TO ann").await.ok();
    cluster.wait_until_settled().await;

    let relay = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let late = Options { address: relay.local_addr().unwrap().to_string(), ..login };
    tokio::spawn(async move {
        let _ = tokio::io::copy_bidirectional(&mut relay.accept().await.unwrap().0, &mut slow).await;
    });
    assert!(Connection::open(&late).await.is_err(), "a login from before the statement was let in");
    wait_until("a new login to work", async || log_in(&cluster, replica, "ann", "last").await.is_some())
        .await;
}

#[tokio::test]
async fn a_view_stops_no_replica_that_lacks_its_definer_or_has_made_it_read_only() {
    let cluster = mariadb(3).start().await;
    let primary = configure(&cluster, |users| users.push(User::new("ann", "first"))).await;
    let statements = "CREATE DEFINER = ann FUNCTION one() RETURNS INT DETERMINISTIC RETURN 1;
        CREATE DEFINER = ann VIEW inner_view AS SELECT one() AS one";
    as_owner(&cluster, primary, statements).await.ok();
    let [lacking, reading] = cluster.others(primary)[..] else { panic!("there are two replicas") };
    configure_one(&cluster, lacking, |users| drop(users.pop())).await;
    configure_one(&cluster, reading, |users| users.last_mut().unwrap().access = Access::ReadOnly).await;
    cluster.synod(&format!("switchover --to {primary}")).await.ok();
    let grants = as_owner(&cluster, reading, "SHOW GRANTS FOR ann").await.ok();

    as_owner(&cluster, primary, "CREATE VIEW outer_view AS SELECT * FROM inner_view").await.ok();
    cluster.wait_until_settled().await;
    assert!(kept(&cluster, lacking).is_empty() && kept(&cluster, reading).is_empty());
    assert_eq!(as_owner(&cluster, reading, "SHOW GRANTS FOR ann").await.ok(), grants);
    as_owner(&cluster, lacking, "SHOW GRANTS FOR ann").await.fails(1, "ERROR 1141");
    assert!(log_in(&cluster, reading, "ann", "first").await.is_some());
}

/// Waits until the primary has logged its users, and every member has applied that.
pub async fn wait_until_users_are_logged(cluster: &Cluster, change: impl Future) -> u8 {
    let noted = async || {
        let primary = cluster.primary().await;
        as_owner(cluster, primary, "SELECT entries FROM mysql.synod_logged_users").await.stdout
    };
    let before = noted().await;
    change.await;
    wait_until("the users to be logged", async || ![&before, ""].contains(&noted().await.as_str())).await;
    cluster.wait_until_settled().await.primary.unwrap().get()
}

#[tokio::test]
async fn a_user_that_is_added_again_has_no_former_grant_on_a_rebuilt_member() {
    let cluster = mariadb(3).start().await;
    let primary = configure(&cluster, |users| users.push(User::new("ann", "first"))).await;
    as_owner(&cluster, primary, "GRANT RELOAD ON *.* TO ann").await.ok();
    cluster.wait_until_settled().await;
    wait_until_users_are_logged(&cluster, configure(&cluster, |users| drop(users.pop()))).await;
    let again = configure(&cluster, |users| users.push(User::new("ann", "first")));
    let member = cluster.others(wait_until_users_are_logged(&cluster, again).await)[0];
    rebuild_from_the_log(&cluster, member).await;
    assert!(!as_owner(&cluster, member, "SHOW GRANTS FOR ann").await.ok().contains("RELOAD"));
    cluster.synod("verify").await.ok();
}

#[tokio::test]
async fn the_users_are_not_logged_while_a_dispute_stops_all_writes() {
    let cluster = mariadb(2).not_comparing().options(&["--lease", "3s"]).start().await;
    cluster.write(&format!("{ACCOUNTS}; {OPENING}")).await;
    let next = cluster.others(cluster.wait_until_settled().await.primary.unwrap().get())[0];
    // It will find other entries, but only once the table is back.
    let hide = "REPLACE mysql.synod_logged_users VALUES (1, 'other'); RENAME TABLE mysql.synod_logged_users TO mysql.away";
    behind_the_logs_back(&cluster, next, hide).await;
    cluster.synod(&format!("switchover --to {next}")).await.ok();
    plant(&cluster, next, "UPDATE account SET balance = 900 WHERE id = 1").await;
    let position = commit(&cluster, "UPDATE account SET balance = balance + 1 WHERE id = 1").await;
    wait_for_dispute(&cluster, position, |it| it.verdict == synod_runtime::Verdict::Deadlocked).await;
    let stopped_at = async || cluster.metric(store(next), "synod_store_deadlocked_position").await;
    wait_until("writes to stop", async || stopped_at().await == position.0 as f64).await;
    behind_the_logs_back(&cluster, next, "RENAME TABLE mysql.away TO mysql.synod_logged_users").await;
    // The keeper looks once a second.
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    assert!(!cluster.output(store(next)).contains("logging the configured users"), "they were logged");
}

#[tokio::test]
async fn a_primary_with_other_users_takes_no_grant_from_the_replicas() {
    let cluster = mariadb(3).start().await;
    let primary = configure(&cluster, |users| users.push(User::new("änn", "first"))).await;
    as_owner(&cluster, primary, "SET NAMES utf8mb4; GRANT RELOAD ON *.* TO `änn`").await.ok();
    cluster.wait_until_settled().await;
    cluster.stop(store(1)).await;
    cluster.edit(1, |config| drop(config.users.pop()));
    cluster.restart(store(1)).await;
    cluster.wait_until_settled().await;
    cluster.synod("switchover --to 1").await.ok();
    as_owner(&cluster, 1, "SET NAMES utf8mb4; CREATE USER `änn`; GRANT FILE ON *.* TO `änn`").await.ok();
    cluster.wait_until_settled().await;
    let grants = as_owner(&cluster, 2, "SET NAMES utf8mb4; SHOW GRANTS FOR `änn`").await.ok();
    assert!(grants.contains("RELOAD") && !grants.contains("FILE"), "{grants}");
}

#[tokio::test]
async fn a_restore_lacks_a_right_that_was_also_revoked_from_a_newer_user() {
    let (cluster, place) = (mariadb(1).start().await, Place::folder());
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    as_owner(&cluster, 1, "CREATE USER clerk; GRANT SELECT, DELETE ON t TO clerk").await.ok();
    place.back_up(&cluster).await;
    configure(&cluster, |users| users.push(User::new("late", "first"))).await;
    let statements = "GRANT DELETE ON t TO late; REVOKE DELETE ON t FROM late, clerk;
        GRANT INSERT ON t TO late IDENTIFIED BY 'second'";
    as_owner(&cluster, 1, statements).await.ok();
    place.follow(&cluster).await.stop().await;

    let restored = place.restore(1, "").await;
    let grants = "SELECT user, table_priv FROM mysql.tables_priv WHERE db = 'synod'";
    assert_eq!(as_owner(&restored, 1, grants).await.ok().trim(), "clerk\tSelect");
    assert!(log_in(&restored, 1, "late", "second").await.is_none());
}

#[tokio::test]
async fn no_statement_about_accounts_is_run_while_the_users_cannot_be_read() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let mut latch = cluster.connect(1).await;
    latch.query("DO GET_LOCK('unlock', 0)").await.unwrap();
    let keep = "SET wsrep_on = OFF; LOCK TABLES mysql.synod_users WRITE; DO GET_LOCK('locked', 0), GET_LOCK('unlock', 999); UNLOCK TABLES";
    let scene = async {
        let is_locked = "SELECT IS_USED_LOCK('locked') IS NOT NULL";
        wait_until("the lock", async || as_owner(&cluster, 1, is_locked).await.ok().trim() == "1").await;
        as_owner(&cluster, 1, "CREATE USER clerk").await.fails(1, "the tables of accounts are locked");
        latch.query("DO RELEASE_LOCK('unlock')").await.unwrap();
    };
    tokio::join!(as_owner(&cluster, 1, keep), scene).0.ok();
    as_owner(&cluster, 1, "CREATE USER clerk").await.ok();
}

#[tokio::test]
async fn a_reader_of_the_binlog_makes_no_trigger_by_any_name() {
    const DEEDS: [&str; 2] = [
        "CREATE TRIGGER veto BEFORE INSERT ON t FOR EACH ROW SIGNAL SQLSTATE '45000'",
        "CREATE EVENT daily ON SCHEDULE EVERY 1 DAY DO SELECT 1",
    ];
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let reader = User { access: Access::ReadOnly, binlog: true, ..User::new("feed", "secret") };
    configure(&cluster, |users| users.extend([reader.clone(), User::new("writer", "secret")])).await;
    let script =
        r#"cd "$0" && exec mariadb --no-defaults --socket=mariadb.sock -ufeed -psecret -e "$1" synod"#;
    let dir = cluster.config(1).store.dir;
    run("sh", &["-c", script, dir.to_str().unwrap(), DEEDS[0]]).await.fails(1, "ERROR 1142");

    let mut before = log_in(&cluster, 1, "feed", "secret").await.unwrap();
    as_owner(&cluster, 1, "RENAME USER feed TO second, writer TO author").await.ok();
    let mut between = log_in(&cluster, 1, "second", "secret").await.unwrap();
    as_owner(&cluster, 1, "RENAME USER second TO third").await.ok();
    let mut after = log_in(&cluster, 1, "third", "secret").await.unwrap();
    let mut author = log_in(&cluster, 1, "author", "secret").await.unwrap();
    for deed in DEEDS {
        for session in [&mut before, &mut between, &mut after] {
            assert_eq!(error_of(session, deed).await, Some(1142), "{deed}");
        }
        author.query(deed).await.unwrap();
    }
}

#[tokio::test]
async fn users_that_an_older_build_has_made_anew_get_their_rights_again() {
    let cluster = mariadb(1).start().await;
    let reader = User { access: Access::ReadOnly, binlog: true, ..User::new("feed", "secret") };
    configure(&cluster, |users| users.push(reader.clone())).await;
    let grants = async || as_owner(&cluster, 1, "SHOW GRANTS FOR feed").await.ok();
    let expected = grants().await;
    // This is what 4d1d0fb does at each start.
    let owner = as_owner(&cluster, 1, "SELECT CURRENT_USER").await.ok();
    let older_start = format!(
        "CREATE OR REPLACE USER feed IDENTIFIED BY 'secret'; GRANT SELECT, SHOW VIEW ON `%`.* TO feed;
         CREATE OR REPLACE USER {owner} IDENTIFIED VIA unix_socket; GRANT ALL ON *.* TO {owner} WITH GRANT OPTION"
    );
    behind_the_logs_back(&cluster, 1, &older_start).await;
    configure(&cluster, |_| ()).await;
    let sorted = |text: &str| std::collections::BTreeSet::from_iter(text.lines().map(String::from));
    assert_eq!(sorted(&grants().await), sorted(&expected));
}

/// The replay of the older backup has none of what the configurations have done since.
#[tokio::test]
async fn a_change_of_the_users_makes_no_backup_contradict_another() {
    let (cluster, place) = (mariadb(1).start().await, Place::folder());
    let names = ["changed", "gone", "moved"];
    configure(&cluster, |users| users.extend(names.map(|name| User::new(name, "first")))).await;
    let statements = "CREATE TABLE t (id INT PRIMARY KEY); CREATE USER clerk, taken, dropped; CREATE ROLE auditor;
        GRANT SELECT (id) ON t TO clerk, changed, gone, taken, dropped; GRANT auditor TO clerk, gone, dropped";
    as_owner(&cluster, 1, statements).await.ok();
    place.back_up(&cluster).await;

    let statements = "RENAME USER moved TO elsewhere; CREATE USER late IDENTIFIED BY 'own';
        CREATE DEFINER = gone FUNCTION one() RETURNS INT DETERMINISTIC RETURN 1;
        CREATE DEFINER = gone VIEW inner_view AS SELECT id FROM t; GRANT EXECUTE ON FUNCTION one TO late, gone";
    as_owner(&cluster, 1, statements).await.ok();
    configure(&cluster, |users| {
        users.retain(|user| !names.contains(&user.name.as_str()));
        users.extend(["changed", "taken", "dropped", "new"].map(|name| User::new(name, "last")));
    })
    .await;
    let statements = "CREATE DEFINER = new VIEW base AS SELECT id FROM t; CREATE VIEW outer_view AS SELECT * FROM base;
        CREATE TRIGGER fee BEFORE DELETE ON t FOR EACH ROW SET @fee = 1; GRANT auditor TO new; CREATE USER gone";
    as_owner(&cluster, 1, statements).await.ok();
    configure(&cluster, |users| users.retain(|user| user.name != "dropped")).await;
    place.back_up(&cluster).await;
    place.follow(&cluster).await.stop().await;

    let said = place.synod("backup verify --from PLACE --set store.memory=64MiB").await;
    assert!(
        !said.stderr.contains("could not be compared") && !said.stderr.contains("cannot sum"),
        "{said:?}"
    );
    said.ok();
}

#[tokio::test]
async fn a_password_policy_keeps_no_entry_from_being_applied() {
    let cluster = mariadb(3).start().await;
    let primary = configure(&cluster, |users| users.push(User::new("ann", "leaked"))).await;
    let policy = "CREATE TABLE t (id INT PRIMARY KEY); INSTALL SONAME 'simple_password_check'";
    as_owner(&cluster, primary, policy).await.ok();
    cluster.wait_until_settled().await;
    let replica = cluster.others(primary)[0];
    configure_one(&cluster, replica, |users| {
        *users.last_mut().unwrap() = User { access: Access::ReadOnly, ..User::new("ann", "last") };
        users.push(User::new("new", "first"));
    })
    .await;
    let check = async || {
        assert!(log_in(&cluster, replica, "ann", "leaked").await.is_none());
        assert!(log_in(&cluster, replica, "ann", "last").await.is_some());
        assert!(log_in(&cluster, replica, "new", "first").await.is_some());
        let grants = as_owner(&cluster, replica, "SHOW GRANTS FOR ann").await.ok();
        assert!(!grants.contains("ALL PRIVILEGES"), "{grants}");
    };
    check().await;
    // The replica runs this on the primary's account, and then applies its own entry again.
    as_owner(&cluster, cluster.primary().await, "GRANT RELOAD ON *.* TO ann").await.ok();
    cluster.wait_until_settled().await;
    check().await;
}

#[tokio::test]
async fn a_store_that_cannot_apply_its_users_does_not_serve() {
    let cluster = mariadb(1).start().await;
    configure(&cluster, |users| users.push(User::new("ann", "leaked"))).await;
    behind_the_logs_back(&cluster, 1, "ALTER TABLE mysql.synod_former_users ADD CHECK (name <> 'ann')").await;
    cluster.stop(store(1)).await;
    cluster.edit(1, |config| drop(config.users.pop()));
    cluster.spawn(store(1));
    cluster.wait_for_output(store(1), r#"cannot apply the [[users]]: {"ann"}"#).await;
    assert_eq!(cluster.exit_status(store(1)).await.code(), Some(1));
}

#[tokio::test]
async fn a_users_name_need_not_fit_the_servers_character_set() {
    let cluster = mariadb(1).start().await;
    let file = cluster.folder.path().join("own.cnf");
    std::fs::write(&file, "[mysqld]\ncharacter_set_server = latin1\n").unwrap();
    cluster.edit(1, |config| config.mariadb.options_file = Some(file.clone()));
    configure(&cluster, |users| users.push(User::new("名前", "first"))).await;
    assert!(log_in(&cluster, 1, "名前", "first").await.is_some());
}
