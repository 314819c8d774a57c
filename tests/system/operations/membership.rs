//! Planned changes under load, through the command line: growing, shrinking, handing over, and force.

use std::time::Duration;

use synod_types::MemberId;

use crate::support::*;

fn voters(report: &ClusterReport) -> Vec<u8> {
    report.members.iter().filter(|member| member.voter).map(|member| member.id.get()).collect()
}

for_each_engine!(a_cluster_grows_to_five_replaces_its_primary_and_shrinks, and_postgres);
async fn a_cluster_grows_to_five_replaces_its_primary_and_shrinks(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    let payments = cluster.pay().await;
    cluster.synod("member add").await.ok();
    cluster.synod("member add").await.ok();
    assert_eq!(voters(&cluster.status().await), [1, 2, 3, 4, 5]);

    cluster.synod("switchover --to 1").await.ok();
    cluster.synod("member replace 1").await.ok();
    assert_eq!(voters(&cluster.status().await), [2, 3, 4, 5, 6]);

    // No founder is left, so the router can only have followed the membership.
    cluster.synod("member remove 2").await.ok();
    cluster.synod("member remove 3").await.ok();
    assert_eq!((voters(&cluster.status().await), cluster.members()), (vec![4, 5, 6], vec![4, 5, 6]));
    payments.wait_for_more(100).await;
    payments.finish().await.check(&cluster).await;
}

for_each_engine!(changes_finish_though_the_primary_dies_midway, and_postgres);
async fn changes_finish_though_the_primary_dies_midway(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    let payments = cluster.pay().await;
    for (change, kill_at_size) in
        [("add 4", 4), ("add 5", 5), ("replace 2 --with 6", 6), ("remove 3", 4), ("remove 4", 3)]
    {
        // Member 1 outlives every change, so it can always be started again.
        cluster.synod("switchover --to 1").await.ok();
        let sabotage = async {
            // Six members last only until the sixth votes, which can be less than one look at the status takes.
            let mut views = cluster.admin(1).watch();
            let sixth_votes = views.wait_for(|view| {
                let sixth = view.as_ref().and_then(|view| view.membership.get(MemberId::new(6)));
                sixth.is_some_and(|it| it.vote.is_some())
            });
            tokio::select! {
                _ = cluster.wait_for("the change to begin", |report| report.members.len() == kill_at_size) => {}
                Ok(_) = sixth_votes, if kill_at_size == 6 => {}
            }
            cluster.kill_member(1);
            cluster.primary_other_than(1).await;
            cluster.restart_member(1).await;
        };
        let command = format!("member {change}");
        tokio::join!(cluster.synod(&command), sabotage).0.ok();
        cluster.wait_until_settled().await;
    }
    assert_eq!(voters(&cluster.status().await), [1, 5, 6]);
    payments.wait_for_more(100).await;
    payments.finish().await.check(&cluster).await;
}

for_each_engine!(a_removal_finishes_though_the_primary_dies_before_it_is_chosen, and_postgres);
async fn a_removal_finishes_though_the_primary_dies_before_it_is_chosen(engine: Engine) {
    for is_heard in [false, true] {
        // The lease outlasts the time that the order is given to reach the primary.
        let cluster = engine.cluster(5).set("lease=4s").proxied().start().await;
        let payments = cluster.pay().await;
        let primary = cluster.primary().await;
        let leaver = cluster.others(primary)[0];
        // The others either never get the new membership, or accept it and cannot say so.
        for other in cluster.others(primary) {
            cluster.link(if is_heard { Link::Log(other, primary) } else { Link::Log(primary, other) }).cut();
        }
        let sabotage = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            cluster.kill_member(primary);
            cluster
                .others(primary)
                .into_iter()
                .for_each(|other| cluster.link(Link::Log(primary, other)).reset());
            cluster.heal();
        };
        let command = format!("member remove {leaver}");
        tokio::join!(cluster.synod(&command), sabotage).0.ok();

        cluster.restart_member(primary).await;
        assert_eq!(voters(&cluster.wait_until_settled().await), cluster.others(leaver));
        payments.wait_for_more(100).await;
        payments.finish().await.check(&cluster).await;
    }
}

for_each_engine!(a_dead_member_is_replaced_but_a_live_one_is_not_removed_meanwhile, and_postgres);
async fn a_dead_member_is_replaced_but_a_live_one_is_not_removed_meanwhile(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    let payments = cluster.pay().await;
    cluster.kill_member(3);
    cluster.synod("member remove 2").await.fails(1, "those that are down first");

    cluster.synod("member replace 3").await.ok();
    assert_eq!(voters(&cluster.status().await), [1, 2, 4]);
    payments.finish().await.check(&cluster).await;
}

for_each_engine!(a_switchover_leaves_no_payment_in_doubt, and_postgres);
async fn a_switchover_leaves_no_payment_in_doubt(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    let payments = cluster.pay().await;
    let until_former_primary_is_back = async || {
        if engine.name == "postgres" {
            cluster.wait_until_settled().await;
        }
    };
    for to in [2, 3, 1, 3] {
        until_former_primary_is_back().await;
        cluster.synod(&format!("switchover --to {to}")).await.ok();
        assert_eq!(cluster.status().await.primary, Some(MemberId::new(to)));
        payments.wait_for_more(50).await;
    }
    until_former_primary_is_back().await;
    cluster.synod("switchover").await.ok();
    assert_ne!(cluster.primary().await, 3);

    let ledger = payments.finish().await;
    ledger.check(&cluster).await;
    // A session that is closed while idle leaves its next payment without an answer, but never commits it.
    let stored = cluster.write("SELECT COUNT(*) FROM synod.payments").await.text();
    assert_eq!(stored, [[ledger.acknowledged.len().to_string()]]);
}

for_each_engine!(every_member_restarts_in_turn_under_load, and_postgres);
async fn every_member_restarts_in_turn_under_load(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    let payments = cluster.pay().await;
    for member in cluster.members() {
        for process in [store(member), log(member)] {
            assert!(cluster.stop(process).await.success(), "{process} did not stop cleanly");
        }
        payments.wait_for_more(50).await;
        cluster.restart_member(member).await;
        cluster.wait_until_settled().await;
    }
    payments.finish().await.check(&cluster).await;
}

for_each_engine!(force_says_what_may_be_lost_and_then_goes_on_with_one_member, and_postgres);
async fn force_says_what_may_be_lost_and_then_goes_on_with_one_member(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    let ledger = cluster.pay().await.finish().await;
    let safe = cluster.wait_until_settled().await.members[0].chosen.unwrap();
    cluster.kill_member(2);
    cluster.kill_member(3);
    let stuck = cluster.wait_for("writes to stop", |report| report.primary.is_none()).await;
    assert!(stuck.advice[0].contains("synod member force"));

    let warning = cluster.synod("member force").await.fails(1, "nothing was changed").stdout;
    assert!(
        warning.contains(&format!("up to position {safe}")) && warning.contains("May be lost"),
        "{warning}"
    );
    assert_eq!(cluster.status().await.primary, None);

    cluster.synod("member force --fenced 2,3 --yes").await.ok();
    cluster.write(&(engine.create_database)("afterwards")).await;
    // Were their folders still part of the layout, `synod up` would start 2 and 3, which could form a second cluster.
    cluster.kill_member(1);
    cluster.synod("up").await.ok();
    assert_eq!(cluster.members(), [1]);
    for member in [2, 3] {
        assert!(cluster.folder.path().join(format!("m{member}.removed-1/log/state-a")).exists());
        cluster.synod(&format!("member add {member}")).await.ok();
    }
    assert_eq!(voters(&cluster.wait_until_settled().await), [1, 2, 3]);
    ledger.check(&cluster).await;
}

for_each_engine!(force_restores_the_votes_of_members_that_came_back_empty, and_postgres);
async fn force_restores_the_votes_of_members_that_came_back_empty(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    let ledger = cluster.pay().await.finish().await;
    cluster.wait_until_settled().await;
    [1, 2].into_iter().for_each(|member| cluster.kill_member(member));
    for process in [log(1), store(1), log(2), store(2)] {
        std::fs::remove_dir_all(cluster.data(process)).unwrap();
        cluster.restart(process).await;
    }
    cluster.wait_for("writes to stop", |report| report.primary.is_none() && voters(report) == [3]).await;
    // A server may take SQL connections before its store answers, and the command rightly refuses until then.
    cluster.wait_for("the stores", |report| report.members.iter().all(|it| it.store_error.is_none())).await;

    cluster.synod("member force --yes").await.ok();
    assert_eq!(voters(&cluster.wait_until_settled().await), [1, 2, 3]);
    ledger.check(&cluster).await;
}

for_each_engine!(after_force_a_store_that_is_ahead_of_the_log_gives_up_the_lost_commits, and_postgres);
async fn after_force_a_store_that_is_ahead_of_the_log_gives_up_the_lost_commits(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    cluster.write("CREATE TABLE synod.t (id INT PRIMARY KEY)").await;
    cluster.wait_until_settled().await;
    cluster.kill_member(3);
    let mut session = cluster.connect(cluster.primary_other_than(3).await).await;
    let lost = session.scalar("SELECT synod_txn_id()").await.unwrap();
    session.query("INSERT INTO t VALUES (1)").await.unwrap();
    for member in [1, 2] {
        cluster
            .connect(member)
            .await
            .query(format!("{}; SELECT * FROM t", engine.read_latest))
            .await
            .unwrap();
    }
    for member in [1, 2] {
        cluster.stop(store(member)).await;
    }
    for member in [1, 2] {
        cluster.kill(log(member));
        std::fs::remove_dir_all(cluster.data(log(member))).unwrap();
    }
    for member in cluster.members() {
        cluster.restart_member(member).await;
    }

    cluster.synod("member force --yes").await.fails(1, "--give-up-rows");
    cluster.synod("member force --yes --give-up-rows").await.ok();
    cluster.write("BEGIN; DELETE FROM synod.t WHERE id = 2; INSERT INTO synod.t VALUES (2); COMMIT").await;
    cluster.wait_until_settled().await;
    for member in cluster.members() {
        let rows = cluster.connect(member).await.query("SELECT id FROM t").await.unwrap().text();
        assert_eq!(rows, [["2"]], "on member {member}");
    }
    assert_eq!(cluster.synod(&format!("txn {lost}")).await.ok(), "aborted\n");
}

for_each_engine!(a_new_member_has_the_aliases_and_the_options_file_of_the_others, and_postgres);
async fn a_new_member_has_the_aliases_and_the_options_file_of_the_others(
    Engine { name: engine, .. }: Engine,
) {
    let cluster = Cluster::laid_out_in(Home::new(1), "cluster");
    let options = "--hosts 127.0.0.1 --alias ledger.example --set store.memory=64MiB";
    let login = format!("--user {USER} --password {PASSWORD}");
    cluster.synod(&format!("init --engine {engine} --port {} {options} {login}", cluster.ports.0)).await.ok();
    let first = MemberId::new(1);
    cluster.folder.found(BINARY.as_ref(), first).unwrap();
    if engine == "mariadb" {
        let file = cluster.folder.member_folder(first).join("own.cnf");
        std::fs::write(file, "[mariadbd]\nmax_heap_table_size = 1M\n").unwrap();
        cluster.edit(1, |config| config.mariadb.options_file = Some("own.cnf".into()));
    } else if engine == "postgres" {
        std::fs::write(cluster.folder.member_folder(first).join("own.conf"), "work_mem = 1MB\n").unwrap();
        cluster.edit(1, |config| config.postgres.options_file = Some("own.conf".into()));
    }
    cluster.synod("up").await.ok();
    cluster.synod("member add 2").await.ok();

    if engine == "postgres" {
        let config = cluster.config(2);
        let login = format!(
            "host=ledger.example hostaddr=127.0.0.1 port={} user={USER} password={PASSWORD} dbname=postgres \
             sslmode=verify-full sslrootcert={}",
            config.store.sql.port(),
            config.tls.unwrap().ca.display()
        );
        let ask = async || {
            Some(run("psql", &["-XAtqc", "SHOW work_mem", &login]).await).filter(|it| it.code == Some(0))
        };
        return assert_eq!(eventually("a session under the alias", ask).await.stdout, "1MB\n");
    }
    let connect = format!(
        "import pymysql, socket
session = pymysql.connect(host='ledger.example', user='{USER}', password='{PASSWORD}', defer_connect=True,
    ssl_ca='{}', ssl_verify_cert=True, ssl_verify_identity=True)
session.connect(socket.create_connection(('127.0.0.1', {})))",
        cluster.config(2).tls.unwrap().ca.display(),
        cluster.config(2).store.sql.port()
    );
    run(crate::rowstore::clients::PYTHON, &["-c", &connect]).await.ok();
    if engine == "mariadb" {
        let size = cluster.connect(2).await.scalar("SELECT @@max_heap_table_size").await.unwrap();
        assert_eq!(size.to_string(), "1048576");
    }
}

#[tokio::test]
async fn a_removed_members_files_do_not_pass_for_a_members() {
    let cluster = Cluster::start().await;
    let stale = cluster.folder.path().join("stale");
    std::fs::create_dir(&stale).unwrap();
    let copy = "cd $0 && cp -r --parents *.toml tls m*/synod.toml m*/tls stale";
    run("sh", &["-c", copy, cluster.folder.path().to_str().unwrap()]).await.ok();

    // Member 3 misses its removal, and nobody talks to it afterwards.
    cluster.kill_member(3);
    synod(&format!("member remove 3 --config {}", cluster.folder.admin_file().display())).await.ok();
    cluster.restart(log(3)).await;
    let own = cluster.folder.member_file(MemberId::new(3));
    synod(&format!("member add 3 --config {}", own.display()))
        .await
        .fails(1, "the files of a removed member");

    cluster.synod("member remove 3").await.ok();
    cluster.synod("member add 3").await.ok();
    synod(&format!("member add 3 --no-start --dir {}", stale.display())).await.fails(1, "is revoked");
    assert!(cluster.synod("member add 3").await.ok().contains("belongs to the cluster already"));
}

/// The log's own removal leaves the files as a command does that is killed just after it.
#[tokio::test]
async fn a_replacement_that_has_lost_the_old_member_still_records_its_revocation() {
    let cluster = Cluster::of(3).set("store.flush_interval=100ms").start().await;
    let lists = |file: std::path::PathBuf, old| {
        std::fs::read_to_string(file).unwrap_or_default().contains(&format!("member-{old} "))
    };
    cluster.synod("switchover --to 1").await.ok();
    for (old, new, with) in [(3, 4, " --with 4"), (4, 5, "")] {
        cluster.synod(&format!("member add {new}")).await.ok();
        let admin = cluster.admin(1);
        wait_until("the removal", async || admin.remove_member(MemberId::new(old)).await.is_ok()).await;
        cluster.wait_for("it to be known", |report| report.members.len() == 3).await;
        if with.is_empty() {
            let file = cluster.folder.admin_file();
            synod(&format!("member replace {old} --with {new} --config {}", file.display())).await.ok();
            assert!(lists(file.with_file_name("tls/admin/revocations"), old));
        }
        cluster.synod(&format!("member replace {old}{with}")).await.ok();
        assert!(lists(cluster.config(1).tls.unwrap().ca.with_file_name("revocations"), old));
        assert_eq!((voters(&cluster.status().await), cluster.members()), (vec![1, 2, new], vec![1, 2, new]));
        cluster.synod(&format!("member replace {old}{with}")).await.fails(1, "no member");
    }
}
