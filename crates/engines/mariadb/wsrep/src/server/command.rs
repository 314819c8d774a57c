//! The kinds of statement that the server may offer as schema changes, by its `enum_sql_command`.

use crate::Thread;
use crate::sys::symbols::symbols;

/// What a statement works on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    /// It makes, changes, renames, empties or drops tables, indexes or sequences.
    Tables,
    /// `ANALYZE`, `FLUSH`, `OPTIMIZE` or `REPAIR`.
    Maintenance,
    /// It makes, changes or drops a database.
    Database,
    /// It makes or drops a view or a trigger.
    ViewOrTrigger,
    /// It makes or drops a procedure, a function or a package, or defines an event.
    StoredProgram,
    /// Accounts, passwords, roles and grants. `SET` is offered only for those.
    Accounts,
    /// It loads or removes a plugin or a function from a library, or names a remote server.
    Extension,
}

impl Thread {
    /// What the current statement works on, if it is of one of these kinds.
    pub fn subject(&self) -> Option<Subject> {
        // SAFETY: a `Thread` is alive for as long as it is lent.
        match unsafe { (symbols().thd_sql_command)(self.0) } {
            1..=3 | 8..=10 | 61 | 147..=149 => Some(Subject::Tables),
            39 | 45 | 49 | 51 => Some(Subject::Maintenance),
            36..=38 => Some(Subject::Database),
            99..=102 => Some(Subject::ViewOrTrigger),
            43 | 86 | 87 | 89 | 120..=122 | 150..=153 => Some(Subject::StoredProgram),
            31 | 34 | 44 | 81..=84 | 138..=141 | 144 => Some(Subject::Accounts),
            42 | 111 | 112 | 117..=119 => Some(Subject::Extension),
            _ => None,
        }
    }
}

impl Subject {
    /// Whether such a statement may write the server's own tables of accounts and stored programs.
    pub fn may_write_system_tables(self) -> bool {
        matches!(self, Self::Database | Self::StoredProgram | Self::Accounts | Self::Extension)
    }
}
