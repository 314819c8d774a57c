//! Signals that reach a server's process as it exits.

use super::support::{Session, data_directory, sql_address, start};
use crate::support::{run, store, wait_until};

/// `exit` runs this handler after the destructors of thread-local values.
const QUIT_AT_EXIT: &str = "#include <signal.h>
#include <stdlib.h>
static void quit(void) { raise(SIGQUIT); }
__attribute__((constructor)) static void load(void) { atexit(quit); }";

#[tokio::test]
async fn a_session_that_gets_sigquit_while_it_exits_does_not_panic() {
    let cluster = start().await;
    let member = cluster.others(cluster.primary().await)[0];
    let source = format!("{}/quit.c", cluster.folder);
    let library = data_directory(&cluster, member).join("quit.so");
    std::fs::write(&source, QUIT_AT_EXIT).unwrap();
    run("cc", &["-shared", "-fPIC", "-Wl,-z,nodelete", "-o", library.to_str().unwrap(), &source]).await.ok();

    let session = Session::of_admin(&cluster, sql_address(&cluster, member)).await;
    // The server finds that it is no extension, but cannot unload it.
    assert_eq!(session.error_of("LOAD './quit.so'").await, "XX000");
    let pid = session.run("SELECT pg_backend_pid()").await;
    session.try_run("SELECT pg_terminate_backend(pg_backend_pid())").await.unwrap_err();
    let ended = format!("(PID {pid}) ");
    wait_until("the session to end", async || cluster.output(store(member)).contains(&ended)).await;
    let output = cluster.output(store(member));
    assert!(output.contains(&format!("{ended}exited with exit code 2")), "{output}");
}
