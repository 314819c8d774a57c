//! A start that fails says why, and leaves nothing running.

use crate::support::*;

#[tokio::test]
async fn a_bad_options_file_is_refused_with_every_cause_and_no_process_is_left() {
    let cluster = Engine::MARIADB.cluster(1).create();
    let file = cluster.folder.path().join("options.cnf");
    cluster.edit(1, |config| config.mariadb.options_file = Some(file.clone()));
    let cases: [(&str, &[&str]); 3] = [
        ("[mariadbd]\r\nlog_bin\r\ndatadir = /nowhere\r\n", &["`log_bin`", "`datadir`"]),
        ("\u{feff}[mariadbd]\nsql_mode = ANSI\n", &["a byte-order mark"]),
        ("[mariadbd]\rsql_mode = ANSI\r", &["carriage returns"]),
    ];
    for (text, causes) in cases {
        std::fs::write(&file, text).unwrap();
        causes.iter().fold(cluster.synod("up").await, |run, cause| run.fails(1, cause));
        assert_eq!(cluster.folder.processes().into_iter().find(|&it| cluster.folder.pid(it).is_some()), None);
    }
}

#[tokio::test]
async fn a_list_of_hosts_may_have_blanks() {
    let home = Home::new(1);
    let dir = home.path().join("c").display().to_string();
    let said = run(BINARY, &["init", "--dir", &dir, "--hosts", "a.test, b.test , c.test"]).await.ok();
    assert!(said.contains("m2 to b.test\n"), "{said}");
}

/// A preloaded library sends the signal at the worst moment: just after its handler is installed.
#[tokio::test]
async fn no_server_misses_a_sigterm_as_it_starts() {
    let cluster = Cluster::of(1).create();
    let library = cluster.folder.path().join("early_sigterm.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/system/operations/early_sigterm.c");
    run("cc", &["-shared", "-fPIC", "-o", library.to_str().unwrap(), source]).await.ok();
    for process in [log(1), store(1), Process::Router] {
        cluster.spawn_with(process, |command| _ = command.env("LD_PRELOAD", &library));
        assert!(cluster.exit_status(process).await.success(), "{}", cluster.output(process));
    }
}
