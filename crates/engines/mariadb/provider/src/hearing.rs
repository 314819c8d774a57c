//! Which requests can tell a client that its transaction was aborted.
//!
//! On a stock server only a statement that uses rows can lose a transaction. So drivers hide the errors of pings,
//! preparations and their own queries, and would go on to commit the rest. And the server drops the request that finds the
//! abort, so what a driver has sent before or behind that one would go to another statement.

use synod_mariadb_server::tokens;

use crate::expressions::is_listed;

const TEXT: u8 = 3;
pub const PING: u8 = 14;
/// The server notes the types of its values even if it drops it. It does not for a batch, whose retry leaves them out.
const EXECUTION: u8 = 23;

/// Whether an error in answer to this request reaches the program, and leaves nothing behind.
pub fn is_heard(command: u8, text: &[u8], has_sent_values: bool) -> bool {
    const VERBS: &str = "begin call commit delete execute insert load replace savepoint start update with";
    const DRIVERS_TABLES: &str = "dual information_schema `information_schema` mysql `mysql`";
    if command != TEXT {
        return command == EXECUTION && !has_sent_values;
    }
    let mut words = tokens(text).skip_while(|word| word == b"(");
    let verb = words.next().unwrap_or_default();
    let mut words = words.take_while(|word| word != b";").peekable();
    if is_listed("rollback", verb) {
        // On its way back to a savepoint a framework has another error to pass on, which the program may handle.
        return !words.any(|word| is_listed("to", word));
    }
    while is_listed("select", verb)
        && let Some(word) = words.next()
    {
        let is_table =
            is_listed("from", word) && words.peek().is_some_and(|it| !is_listed(DRIVERS_TABLES, it));
        if is_table || word.to_ascii_lowercase().starts_with(b"synod_") {
            return true;
        }
    }
    is_listed(VERBS, verb)
}
