//! Notes which versions of the rows a session has been able to see, so that its answer need wait only for those.
//!
//! InnoDB reads no row for a statement that has neither locked the table nor begun on one that was locked, and
//! [`handler`](crate::innodb::handler) sees both.

use std::cell::Cell;

use crate::innodb::snapshot;
use crate::server::thread::Isolation;
use crate::{Sql, Thread};

/// What a session may have learned from InnoDB's rows.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sight {
    /// It has used no table.
    Nothing,
    /// It has made only plain reads, of snapshots up to the one for which the provider gave this position.
    Snapshot(u64),
    /// Its statement is an `INSERT`, an `UPDATE` or the like, which has changed rows.
    Changed,
    /// It may have seen any commit.
    Latest,
}

#[derive(Clone, Copy, PartialEq)]
enum Use {
    Nothing,
    Plain,
    /// With the rows that the transaction had changed before the statement.
    Writing(u64),
    Locking,
}

thread_local! {
    static USE: Cell<Use> = const { Cell::new(Use::Nothing) };
}

/// The thread's statement is about to use a table, for plain reads or otherwise.
pub(crate) fn note(thread: &Thread, is_plain: bool) {
    USE.set(match USE.get() {
        Use::Nothing if thread.is_writing() && !thread.is_in_program() => Use::Writing(thread.effort().rows),
        writing @ Use::Writing(_) => writing,
        Use::Nothing | Use::Plain if is_plain && thread.isolation() != Isolation::ReadUncommitted => {
            Use::Plain
        }
        _ => Use::Locking,
    });
}

/// Checks that each kind of read is noted as what it is. That every answer comes to the provider is checked at each login.
pub fn prove_sight(sql: &mut Sql) -> Result<(), String> {
    for (statement, expected) in [
        ("SELECT 1", Use::Nothing),
        ("SELECT * FROM mysql.wsrep_cluster", Use::Plain),
        ("SELECT * FROM mysql.wsrep_cluster LOCK IN SHARE MODE", Use::Locking),
    ] {
        USE.set(Use::Nothing);
        sql.query(statement).map_err(|error| error.to_string())?;
        if USE.get() != expected {
            return Err(format!("Synod cannot tell which rows `{statement}` has seen"));
        }
    }
    Ok(())
}

impl Thread {
    /// What it has seen since it last [forgot](Self::forget_sight) that.
    pub fn sight(&self) -> Sight {
        match USE.get() {
            Use::Nothing => Sight::Nothing,
            Use::Plain => Sight::Snapshot(snapshot::newest(self)),
            Use::Writing(before) if self.effort().rows > before => Sight::Changed,
            Use::Writing(_) | Use::Locking => Sight::Latest,
        }
    }

    /// Call it only where the session reads no more rows without a new statement.
    pub fn forget_sight(&self) {
        USE.set(Use::Nothing);
    }
}
