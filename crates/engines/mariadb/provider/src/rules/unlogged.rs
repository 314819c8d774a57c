//! Stops the statements that would change the schema or the accounts on this member alone, since the server does not offer them to the log.
//!
//! The server offers `CREATE TABLE ... SELECT` only as rows, after it has made the table. It also goes on with a
//! `CREATE OR REPLACE` that it has refused for its engine. Neither is looked for: no table is made or dropped outside
//! a logged change, whatever the statement is. But a crash would finish a drop that is stopped only at the last moment, so
//! those two are also stopped before they open a table.

use std::path::Path;

use synod_mariadb_server::{Marker, tokens};
use synod_runtime::Fault;
use wsrep::{Subject, Thread};

use crate::client_error::{self, ClientError};
use crate::commit::order::Order;
use crate::process::Process;
use crate::rules::expressions::is_listed;
use crate::rules::statement_text;
use crate::session::{self, Local, answers};

/// The server's errors for an engine that it does not know, and for one that it does not replicate.
const WRONG_ENGINE: [u32; 2] = [1286, 4165];

/// The tables of `mysql` that each member fills by itself, also in the midst of a client's statement.
const OF_EACH_MEMBER: &str = "column_stats general_log gtid_slave_pos index_stats slow_log table_stats";

const WRITES_MYSQL: &str =
    "it might write a table of mysql on one member; use a statement such as DROP USER or GRANT";

/// Whether the thread's statement works on tables, and the other members know nothing of it.
fn is_changing_tables(thread: &Thread) -> bool {
    thread.subject() == Some(Subject::Tables) && thread.is_replicated() && !thread.is_changing_schema()
}

fn refusal() -> ClientError {
    let advice = "CREATE TABLE ... SELECT cannot be replicated; create the table, and then insert into it";
    ClientError::new(client_error::NOT_SUPPORTED, advice)
}

/// The thread is about to run a `CREATE TABLE`.
pub fn before_statement(thread: &Thread) -> Result<(), ClientError> {
    if !is_changing_tables(thread) {
        return Ok(());
    }
    thread.with_query(|text| match may_replace_table(text).then(|| statement_text::ambiguity(thread, text)) {
        Some(Some(why)) => Err(ClientError::unrepeatable(why)),
        Some(None) if has_query(text) => Err(refusal()),
        // It would be refused later too, but would lock the name and write a definition first, which others could see.
        None if has_query(text)
            && !may_be_temporary(text)
            && statement_text::ambiguity(thread, text).is_none() =>
        {
            Err(refusal())
        }
        _ => Ok(()),
    })
}

/// Is false only if a `CREATE TABLE` surely replaces no table but a temporary one. The server may skip an executable comment,
/// and may see a quote or a comment end elsewhere than we do.
fn may_replace_table(statement: &[u8]) -> bool {
    let is_in_doubt = |word: &[u8]| {
        let before = &statement[..word.as_ptr().addr() - statement.as_ptr().addr()];
        before.windows(3).any(|it| it == b"/*!" || it == b"*M!")
            || before.iter().any(|it| b"\\\x7f".contains(it))
    };
    let mut words = tokens(statement).skip_while(|word| !is_listed("create", word));
    let kind = words.find(|word| !is_listed("create or replace", word));
    !kind.is_some_and(|word| is_listed("temporary", word) && !is_in_doubt(word))
        && statement.windows(7).any(|it| it.eq_ignore_ascii_case(b"replace"))
}

fn may_be_temporary(creation: &[u8]) -> bool {
    tokens(creation).any(|word| is_listed("temporary", word))
}

fn has_query(creation: &[u8]) -> bool {
    // A partition's `VALUES` come after its name.
    let is_query = |words: &[&[u8]]| is_listed("values", words[2]) && !is_listed("partition", words[0]);
    let words = Vec::from_iter(tokens(creation));
    let has_bounds = |words: &[&[u8]]| words.get(3).is_some_and(|it| is_listed("less in", it));
    // The server ends a number such as `1.0` or `1e0` before a letter.
    let follows_number = |word: &[u8]| {
        let (number, rest) = word.split_at(word.len().saturating_sub(6));
        let is_number = number.iter().all(|it| b"0123456789.eE".contains(it));
        is_number && number.iter().any(u8::is_ascii_digit) && is_listed("select values", rest)
    };
    words.iter().any(|word| is_listed("select", word) || follows_number(word))
        || words.windows(4).any(|it| is_query(it) && !has_bounds(it))
}

/// The thread is about to make a table of InnoDB's.
pub fn before_creation(thread: &Thread) -> Result<(), ClientError> {
    if is_changing_tables(thread) { Err(refusal()) } else { Ok(()) }
}

/// The thread is about to drop a table. It may take back one that it has just made.
pub fn before_drop(thread: &Thread) -> Result<(), ClientError> {
    if is_changing_tables(thread) && !session::with(thread, |local| local.has_made_table()) {
        return Err(refusal());
    }
    Ok(())
}

/// The thread has dropped a table, which [`before_drop`] should have made impossible outside a logged change.
pub fn after_drop(order: &Order, process: &Process, thread: &Thread) {
    if is_changing_tables(thread) && !session::with(thread, |local| local.has_made_table()) {
        // The marker keeps these rows from being used if the process dies before they are set aside.
        let _ = Marker::Started(order.position()).write(".".as_ref(), None);
        process.fail(Fault::Diverged("a statement has dropped a table here alone".into()));
    }
}

/// The thread has made a table. Outside a logged change that is not InnoDB's, and the server removes it after an error.
pub fn after_creation(thread: &Thread) {
    if is_changing_tables(thread) {
        session::with(thread, Local::note_made_table);
        stop(thread, refusal());
    }
}

/// The thread is about to alter a table. The server does not log `DISCARD TABLESPACE` and `IMPORT TABLESPACE`, nor
/// an `OPTIMIZE` that says `LOCAL`. A rebuilt table allows other instant changes than one that is not.
pub fn before_alter(thread: &Thread) {
    if thread.subject() == Some(Subject::Maintenance)
        && thread.is_replicated()
        && !thread.is_changing_schema()
    {
        stop(thread, ClientError::unrepeatable("it would rebuild the table on one member; leave out LOCAL"));
    } else if is_changing_tables(thread) && thread.is_remote() {
        stop(thread, ClientError::unrepeatable("it works on the files of one member"));
    }
}

/// The thread has locked a table. The server never logs `ALTER PROCEDURE` and `ALTER FUNCTION`.
pub fn before_table(thread: &Thread) {
    if thread.is_altering_routine() {
        stop(
            thread,
            ClientError::unrepeatable("it would change the routine on one member; use CREATE OR REPLACE"),
        );
    }
}

/// The thread has locked a table for writing. The rows of Aria's and MyISAM's tables in `mysql` are in no write set, so only
/// the statements that every member runs may write those.
pub fn before_writing(thread: &Thread, [database, table]: [&[u8]; 2]) {
    // A `SET` and a `CREATE TEMPORARY TABLE` can call stored functions.
    let is_of_loggable_kind =
        || thread.subject().is_some() && !thread.is_setting() && !thread.is_creating_table();
    let has_file = |ending| Path::new(&format!("mysql/{}.{ending}", table.escape_ascii())).exists();
    let is_unlogged = database == b"mysql"
        && (thread.is_remote() || thread.is_event())
        && !thread.is_changing_schema()
        && !is_of_loggable_kind()
        && !is_listed(OF_EACH_MEMBER, table)
        && ["MAI", "MYI"].into_iter().any(has_file);
    // The later statements of a request could not be checked.
    let only_locks = thread.is_locking_tables() && !session::with(thread, |local| local.may_have_more());
    if only_locks {
        session::with(thread, |local| {
            local.locked_mysql_in.take_if(|it| *it != thread.statement());
            if is_unlogged {
                local.locked_mysql_in = Some(thread.statement());
            }
        });
    } else if is_unlogged {
        stop(thread, ClientError::unrepeatable(WRITES_MYSQL));
    }
}

/// Under `LOCK TABLES` nothing tells which table a statement writes. So none may write while one of those is locked.
pub fn check_under_locks(thread: &Thread) -> Result<(), ClientError> {
    let has_locked = session::with(thread, |local| {
        local.locked_mysql_in.take_if(|_| !thread.has_locked_tables());
        local.locked_mysql_in.is_some()
    });
    let may_write = |text: &[u8]| {
        text.split(|it| !it.is_ascii_alphabetic())
            .any(|it| is_listed("delete insert load replace update", it))
    };
    if has_locked && thread.with_query(may_write) {
        return Err(ClientError::unrepeatable(WRITES_MYSQL));
    }
    Ok(())
}

/// Before it logs an `ALTER TABLE` or a `TRUNCATE`, the server opens the table to list its foreign keys. If that times
/// out, it does not log the statement, and yet runs it. So it does a `CREATE TABLE` whose engine it has refused.
pub fn before_error(thread: &Thread, code: u32) {
    let goes_on = || thread.is_altering_table() || thread.is_truncating_table();
    if code == client_error::TIMED_OUT && goes_on() && !thread.is_changing_schema() {
        thread.interrupt();
    }
    if WRONG_ENGINE.contains(&code)
        && thread.is_creating_table()
        && is_changing_tables(thread)
        && thread.with_query(may_replace_table)
    {
        thread.interrupt();
    }
}

fn stop(thread: &Thread, failure: ClientError) {
    answers::refuse(thread, failure);
    thread.interrupt();
}
