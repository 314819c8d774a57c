//! A sequence never gives a value twice, whichever member is the primary.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use tokio::time::timeout;

use crate::mariadb::commit::write_sets::{assert_agreement, play};
use crate::mariadb::{as_owner, ask, error_of, mariadb};
use crate::support::{PATIENCE, log, store, wait_until};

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

/// One session holds the sequence's lock and waits for the schema change, which waits for one that wants that lock.
#[tokio::test]
async fn sequences_and_schema_changes_do_not_wait_for_each_other_for_ever() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE SEQUENCE s NOCACHE; CREATE TABLE t (id INT PRIMARY KEY)").await;
    let is_done = std::cell::Cell::new(false);
    let requests = ["DO NEXTVAL(s)", "INSERT t VALUES (NEXTVAL(s))"].repeat(3);
    let take_values = requests.into_iter().map(async |request| {
        let mut session = cluster.connect_primary().await;
        while !is_done.get() {
            if let Err(error) = session.query(request).await {
                assert!(matches!(error.code(), Some(1205 | 1213 | 1317)), "{error}");
            }
        }
    });
    let alter = async {
        for _ in 0..6 {
            cluster.write("DO SLEEP(0.1); ALTER TABLE t FORCE").await;
        }
        is_done.set(true);
    };
    timeout(PATIENCE, async { tokio::join!(join_all(take_values), alter) })
        .await
        .expect("writes have stopped");
    assert_agreement(&cluster, 0).await;
}

/// The server corrupts its memory when it runs a statement again that inserts into such a table.
#[tokio::test]
async fn a_default_from_a_sequence_is_refused_and_a_trigger_does_its_work() {
    let cluster = mariadb(3).start().await;
    let script = "CREATE SEQUENCE s NOCACHE
        | 1235 CREATE TABLE t (id INT PRIMARY KEY DEFAULT NEXTVAL(s), v INT)
        | 1235 CREATE TABLE t (id INT PRIMARY KEY, v INT DEFAULT (1 + PREVIOUS VALUE FOR s))
        | CREATE TABLE t (id INT PRIMARY KEY DEFAULT 0, v INT, `nextval` INT, w INT DEFAULT (`nextval`))
        | 1235 ALTER TABLE t ALTER id SET DEFAULT (NEXT VALUE FOR s)
        | 1235 ALTER TABLE t ADD u INT DEFAULT NEXTVAL(s)
        | CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW SET NEW.id = NEXTVAL(s)";
    play(&mut cluster.connect_primary().await, script).await;
    let insert = (0..8).map(async |_| {
        let mut session = cluster.connect_primary().await;
        session.query("PREPARE p FROM 'INSERT t (v) VALUES (?)'").await.unwrap();
        for _ in 0..50 {
            session.query("EXECUTE p USING 1").await.unwrap();
        }
    });
    join_all(insert).await;
    assert_eq!(ask(&mut cluster.connect_primary().await, "SELECT COUNT(*) FROM t").await, "400");
    assert_agreement(&cluster, 0).await;
}

#[tokio::test]
async fn a_primary_without_a_majority_gives_no_value() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE SEQUENCE s NOCACHE; DO NEXTVAL(s)").await;
    let mut session = cluster.connect_primary().await;
    // A strong read would fail before it came to the sequence.
    session.query("SET wsrep_sync_wait = 0").await.unwrap();
    let others = cluster.others(cluster.primary().await);
    others.iter().for_each(|&member| cluster.freeze_member(member));
    // The member closes its sessions when it is deposed, unless it owes them the answer to a commit.
    let error = error_of(&mut session, "SELECT NEXTVAL(s)").await;
    assert!(matches!(error, None | Some(1290)), "{error:?}");
    others.iter().for_each(|&member| cluster.wake_member(member));
    cluster.wait_until_settled().await;
    // The step may have been chosen after all.
    let next = ask(&mut cluster.connect_primary().await, "SELECT NEXTVAL(s)").await;
    assert!(next == "2" || next == "3", "{next}");
    assert_agreement(&cluster, 0).await;
}

/// The server reads a sequence when it first opens it, and commits that reading.
#[tokio::test]
async fn the_statement_that_opens_a_sequence_commits_even_if_it_takes_no_step() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE SEQUENCE s NOCACHE; CREATE TABLE t (id INT PRIMARY KEY, v INT)").await;
    let script = "RENAME TABLE s TO unopened | INSERT t VALUES (1, LASTVAL(unopened))";
    play(&mut cluster.connect_primary().await, script).await;
    assert_agreement(&cluster, 0).await;
}

const FLUSH: &str =
    "SET wsrep_sync_wait = 0, GLOBAL innodb_flush_log_at_trx_commit = 1; FLUSH LOCAL ENGINE LOGS";

/// The log is trimmed up to what a member has flushed, and a crash in a schema change must find the position before it.
#[tokio::test]
async fn every_member_recovers_the_position_of_a_step() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE SEQUENCE s NOCACHE").await;
    let primary = cluster.primary().await;
    let position = "SELECT synod_position()";
    for member in [cluster.others(primary)[0], primary] {
        cluster.write("DO NEXTVAL(s), NEXTVAL(s)").await;
        let flushed: u64 = ask(&mut cluster.connect(member).await, position).await.parse().unwrap();
        as_owner(&cluster, member, FLUSH).await.ok();
        cluster.restart(store(member)).await;
        cluster.wait_until_settled().await;
        let output = cluster.output(store(member));
        let start = output.rsplit_once("initial position: ").unwrap().1.lines().next().unwrap();
        let recovered: u64 = start.rsplit_once(':').unwrap().1.trim().parse().unwrap();
        assert!(recovered >= flushed, "member {member} has flushed {flushed}, and starts at {recovered}");
    }
    assert_agreement(&cluster, 0).await;
}

#[tokio::test]
async fn a_step_that_is_not_chosen_does_not_survive_a_crash() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE SEQUENCE s NOCACHE; CREATE TABLE t (id INT PRIMARY KEY); DO NEXTVAL(s)").await;
    cluster.wait_until_settled().await;
    let (former, mut session) = (cluster.primary().await, cluster.connect_primary().await);
    play(&mut session, "SET wsrep_sync_wait = 0 | BEGIN | SELECT * FROM t").await;
    let others = cluster.others(former);
    others.iter().for_each(|&member| cluster.kill(log(member)));
    let waits = "SET wsrep_sync_wait = 0;
        SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE INFO LIKE 'DO SETVAL%' AND TIME_MS > 200";
    tokio::select! {
        // On a slow machine the member may give up first.
        answer = session.query("DO SETVAL(s, 5000)") => assert!(answer.is_err()),
        () = wait_until("the step", async || as_owner(&cluster, former, waits).await.stdout.trim() == "1") => {}
    }
    // Its sessions are closed when it is deposed, so this may fail.
    as_owner(&cluster, former, FLUSH).await;
    cluster.kill_member(former);
    for &member in &others {
        cluster.restart(log(member)).await;
    }
    cluster.primary_other_than(former).await;
    cluster.write("REPLACE t VALUES (1)").await;
    cluster.restart_member(former).await;
    cluster.wait_until_settled().await;
    for member in cluster.members() {
        let next = ask(&mut cluster.connect(member).await, "SELECT next_not_cached_value FROM s").await;
        assert_eq!(next, "2", "member {member}");
    }
    assert_agreement(&cluster, 0).await;
}

/// A `SETVAL()` waits for the sequence behind others' steps, and meets its time limit meanwhile.
#[tokio::test]
async fn a_setval_that_fails_takes_back_no_value() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE SEQUENCE s NOCACHE").await;
    let (seen, setting) = (std::cell::RefCell::new(BTreeSet::new()), std::cell::Cell::new(0));
    let sessions = (0..8).map(async |_| {
        let mut session = cluster.connect_primary().await;
        for _ in 0..50 {
            let value = ask(&mut session, "SELECT NEXTVAL(s)").await;
            assert!(seen.borrow_mut().insert(value.clone()), "{value} was given again");
            setting.set(setting.get() + 1000);
            let set =
                format!("SET STATEMENT max_statement_time = 0.0005 FOR DO SETVAL(s, {})", setting.get());
            if let Err(error) = session.query(set).await {
                assert!(matches!(error.code(), Some(1317 | 1969)), "{error}");
            }
        }
    });
    join_all(sessions).await;
}

/// The second primary has no cache, so its `SETVAL()` finds the sequence beyond that value, and logs no step.
#[tokio::test]
async fn a_former_primary_keeps_no_cache_that_undoes_a_setval() {
    let cluster = mariadb(3).start().await;
    let sequences = ["plain", "`lo``cked é`"];
    let first = cluster.wait_until_settled().await.primary.unwrap().get();
    let mut session = cluster.connect(first).await;
    for name in sequences {
        play(&mut session, &format!("CREATE SEQUENCE {name} INCREMENT BY 0 CACHE 1000")).await;
    }
    for name in sequences {
        assert_eq!(ask(&mut session, &format!("SELECT NEXTVAL({name})")).await, "1");
    }
    cluster.synod(&format!("switchover --to {}", cluster.others(first)[0])).await.ok();
    for name in sequences {
        cluster.write(&format!("DO SETVAL({name}, 500)")).await;
    }
    cluster.wait_until_settled().await;
    // This one is still open at the promotion.
    let mut reader = cluster.connect(first).await;
    let sleep = format!("SELECT SLEEP(600) FROM {}", sequences[1]);
    let come_back = async {
        let sleepers = "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE state = 'User sleep'";
        wait_until("the reader to sleep", async || {
            as_owner(&cluster, first, sleepers).await.ok().trim() == "1"
        })
        .await;
        cluster.synod(&format!("switchover --to {first}")).await.ok();
        let mut session = cluster.connect_primary().await;
        for name in sequences {
            let value: u32 = ask(&mut session, &format!("SELECT NEXTVAL({name})")).await.parse().unwrap();
            assert!(value > 500, "{name} gave {value}");
        }
    };
    let _ = tokio::join!(reader.query(&sleep), come_back);
}

/// The owner's sessions outlive a change of role, so nothing closes this one. It stands for a dump.
#[tokio::test]
async fn an_owner_who_reads_a_sequence_holds_up_no_promotion() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE SEQUENCE s INCREMENT BY 0 CACHE 1000").await;
    let first = cluster.wait_until_settled().await.primary.unwrap().get();
    assert_eq!(ask(&mut cluster.connect(first).await, "SELECT NEXTVAL(s)").await, "1");
    cluster.synod(&format!("switchover --to {}", cluster.others(first)[0])).await.ok();
    cluster.write("DO SETVAL(s, 500)").await;
    cluster.wait_until_settled().await;
    let come_back = async {
        let sleepers = "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE state = 'User sleep'";
        let is_sleeping = async || as_owner(&cluster, first, sleepers).await.ok().trim() == "1";
        wait_until("the owner to sleep", &is_sleeping).await;
        cluster.synod(&format!("switchover --to {first}")).await.ok();
        assert_eq!(ask(&mut cluster.connect_primary().await, "SELECT NEXTVAL(s)").await, "1001");
        assert!(is_sleeping().await);
    };
    tokio::select! {
        _ = as_owner(&cluster, first, "BEGIN; SELECT * FROM s; DO SLEEP(600)") => panic!("the owner has left"),
        () = come_back => {}
    }
}
