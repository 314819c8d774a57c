//! Refuses `FOR PORTION OF` in a stored program. The server crashes if it runs such a statement again after a handled error.

use synod_mariadb_server::tokens;
use wsrep::Thread;

use crate::expressions::is_listed;
use crate::failure::{self, Failure};

/// The thread is about to run a request, or a statement of a stored program.
pub fn check(thread: &Thread) -> Result<(), Failure> {
    if thread.is_in_program() && thread.with_query(changes_portion) {
        let why = "FOR PORTION OF in a stored program can crash the server; send the statement by itself, or use EXECUTE IMMEDIATE";
        return Err(Failure::new(failure::NOT_SUPPORTED, why));
    }
    Ok(())
}

fn changes_portion(statement: &[u8]) -> bool {
    statement.windows(7).any(|it| it.eq_ignore_ascii_case(b"portion"))
        && Vec::from_iter(tokens(statement))
            .windows(2)
            .any(|it| is_listed("for", it[0]) && is_listed("portion", it[1]))
}
