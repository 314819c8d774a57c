//! Notes which versions of the rows a session has been able to see, so that its answer need wait only for those.
//!
//! InnoDB reads no row for a statement that has neither locked the table nor begun on one that was locked, and
//! [`handler`](crate::innodb::handler) sees both. It also sees each read, which gives the [`Footprint`].

use std::cell::{Cell, RefCell};

use crate::innodb::snapshot;
use crate::server::thread::Isolation;
use crate::sys::abi::Opaque;
use crate::{Footprint, Sql, Thread};

/// What a session may have learned from InnoDB's rows.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sight {
    /// It has used no table.
    Nothing,
    /// It has made only plain reads, of snapshots up to the one for which the provider gave this position.
    Snapshot(u64),
    /// The client's own statement is an `INSERT`, an `UPDATE` or the like, which has changed rows.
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
    static READ: RefCell<Footprint> = RefCell::default();
}

/// The thread's statement is about to use a table, for plain reads or otherwise.
pub(crate) fn note(thread: &Thread, is_plain: bool) {
    // InnoDB reads by itself for a statement such as `CHECK TABLE`. And an uncommitted row can rest on any commit.
    if !(thread.is_selecting() || thread.is_writing()) || thread.isolation() == Isolation::ReadUncommitted {
        note_everything();
    }
    USE.set(match USE.get() {
        Use::Nothing if thread.is_writing() && !thread.is_run_by_program() => {
            Use::Writing(thread.effort().rows)
        }
        writing @ Use::Writing(_) => writing,
        Use::Nothing | Use::Plain if is_plain && thread.isolation() != Isolation::ReadUncommitted => {
            Use::Plain
        }
        _ => Use::Locking,
    });
}

/// The thread's statement may depend on any row.
pub(crate) fn note_everything() {
    READ.with_borrow_mut(Footprint::cover_everything);
}

/// Whether that has not been noted.
pub(crate) fn is_narrow() -> bool {
    READ.with_borrow(|it| it.parts().is_some())
}

/// The thread has searched `table`. With a `key`, it has only found the row that has this primary key.
///
/// # Safety
/// `table` must be an open `TABLE` of this thread's.
pub(crate) unsafe fn note_read(table: Opaque, key: Option<&[u8]>) {
    // SAFETY: the caller vouches for it.
    READ.with_borrow_mut(|it| unsafe { it.add_from(table, key) });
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
    prove_footprints(sql)
}

/// Checks that a search for a primary key names its row, and that other reads name the table.
fn prove_footprints(sql: &mut Sql) -> Result<(), String> {
    let mut run = |statement: &str| {
        READ.with_borrow_mut(Footprint::clear);
        sql.query(statement).map_err(|error| error.to_string())?;
        Ok::<_, String>(READ.with_borrow(|it| it.parts().unwrap_or_default().to_vec()))
    };
    // In the mode `ORACLE`, a `BEGIN` opens a block.
    run("START TRANSACTION")?;
    run("INSERT INTO mysql.wsrep_cluster VALUES ('probe', 0, 0, 0, 0)")?;
    let conditions = ["cluster_uuid = 'probe'", "cluster_uuid = 'absent'", "view_id = 0"];
    let read = conditions.map(|it| run(&format!("SELECT * FROM mysql.wsrep_cluster WHERE {it}")));
    run("ROLLBACK")?;
    match read {
        [Ok(row), Ok(gap), Ok(scan)] if row.len() == 1 && scan.len() == 1 && row != scan && gap == scan => {
            Ok(())
        }
        _ => Err("Synod cannot tell which rows a search has found".into()),
    }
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

    /// Gives `read` the rows and tables on which that depends.
    pub fn with_read<T>(&self, read: impl FnOnce(&Footprint) -> T) -> T {
        READ.with_borrow(read)
    }

    /// Call it only where the session reads no more rows without a new statement.
    pub fn forget_sight(&self) {
        USE.set(Use::Nothing);
        READ.with_borrow_mut(Footprint::clear);
    }
}
