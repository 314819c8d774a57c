//! Gives a session the server's values of the variables that bear on an expression, for a short while.

use std::ptr::{null, null_mut};
use std::sync::OnceLock;

use crate::Thread;
use crate::sys::symbols::symbols;

/// The bits of `sql_mode` that only decide whether a bad value is an error: both strict modes, and
/// `ERROR_FOR_DIVISION_BY_ZERO`.
const STRICTNESS: u64 = 1 << 21 | 1 << 22 | 1 << 26;
/// Those that bear on the value of a constant: the three on dates, and `TIME_ROUND_FRACTIONAL`. The server puts nothing
/// in an index that `NO_UNSIGNED_SUBTRACTION` bears on, and the defaults and checks of an `ALTER TABLE` need the session's.
const VALUES: u64 = 1 << 23 | 1 << 24 | 1 << 25 | 1 << 34;
const SIMULTANEOUS_ASSIGNMENT: u64 = 1 << 33;
/// Without this bit of `old_mode`, a `TIME` that is used as a `DATETIME` gets the current date.
const ZERO_DATE_TIME_CAST: u64 = 1 << 2;

/// The variables that the server reads once, as it opens a table and prepares its expressions. It works out the
/// constants of an `IN` then.
static FOR_PREPARING: OnceLock<[Variable; 5]> = OnceLock::new();
/// Those that it reads each time that it computes one.
static FOR_COMPUTING: OnceLock<[Variable; 5]> = OnceLock::new();
/// Those that its parser reads.
static FOR_PARSING: OnceLock<[Variable; 4]> = OnceLock::new();

/// A variable whose value is one word.
#[derive(Clone, Copy)]
struct Variable {
    /// How many bytes into a session its value is.
    place: usize,
    /// The address of its global value.
    global: usize,
    /// The bits that stay the session's, and those that are always set.
    kept: u64,
    added: u64,
}

impl Variable {
    fn find(name: &str) -> Result<Self, String> {
        let server = symbols();
        // SAFETY: the server looks at no session for a variable of its own. The other two functions only add the
        // variable's offset to an address.
        unsafe {
            let variable = (server.find_variable)(null_mut(), name.as_ptr(), name.len(), false);
            if variable.is_null() {
                return Err(format!("it has no variable `{name}`"));
            }
            let place = (server.session_value)(variable, null_mut(), null()).addr();
            let global = (server.global_value)(variable, null_mut(), null()).expose_provenance();
            Ok(Self { place, global, kept: 0, added: 0 })
        }
    }
}

/// Looks the variables up. Nothing else here may be used before that.
pub(crate) fn find() -> Result<(), String> {
    let preparing = [
        Variable::find("time_zone")?,
        Variable::find("div_precision_increment")?,
        Variable::find("default_regex_flags")?,
        Variable { kept: !VALUES, ..Variable::find("sql_mode")? },
        Variable { kept: !ZERO_DATE_TIME_CAST, added: ZERO_DATE_TIME_CAST, ..Variable::find("old_mode")? },
    ];
    let computing = [
        Variable::find("time_zone")?,
        Variable::find("lc_time_names")?,
        Variable::find("default_week_format")?,
        Variable { kept: STRICTNESS, ..Variable::find("sql_mode")? },
        Variable { added: ZERO_DATE_TIME_CAST, ..Variable::find("old_mode")? },
    ];
    let [mode, client, connection, old_mode] =
        ["sql_mode", "character_set_client", "collation_connection", "old_mode"].map(Variable::find);
    let _ = FOR_PARSING.set([mode?, client?, connection?, old_mode?]);
    let _ = FOR_PREPARING.set(preparing);
    let _ = FOR_COMPUTING.set(computing);
    Ok(())
}

/// The session's `sql_mode`, `character_set_client`, `collation_connection` and `old_mode`, as bits or as addresses.
pub(crate) fn for_parsing(thread: &Thread) -> [u64; 4] {
    // SAFETY: only this thread changes its session's values.
    FOR_PARSING.get().expect("they are found first").map(|it| unsafe { *thread.0.byte_add(it.place).cast() })
}

impl Thread {
    /// Whether its `sql_mode` has `SIMULTANEOUS_ASSIGNMENT`.
    pub(crate) fn assigns_simultaneously(&self) -> bool {
        for_parsing(self)[0] & SIMULTANEOUS_ASSIGNMENT != 0
    }
}

/// The address of the session's time zone.
pub(crate) fn time_zone(thread: &Thread) -> u64 {
    let [zone, ..] = FOR_COMPUTING.get().expect("they are found first");
    // SAFETY: only this thread changes its session's values.
    unsafe { *thread.0.byte_add(zone.place).cast() }
}

/// Where a session has the variables that were replaced, its own values of them, and the bits that have stayed its own.
#[derive(Clone, Copy)]
#[must_use]
pub(crate) struct Replaced<const N: usize>([(*mut u64, u64, u64); N]);

/// Replaces those that matter while an expression is prepared.
pub(crate) fn for_preparing(thread: &Thread, keeps_time_zone: bool, keeps_date: bool) -> Replaced<5> {
    let mut variables = *FOR_PREPARING.get().expect("they are found first");
    if keeps_time_zone {
        variables[0].kept = !0;
    }
    if keeps_date {
        variables[3].kept = !0;
        (variables[4].kept, variables[4].added) = (!0, 0);
    }
    replace(thread, &variables)
}

/// Replaces those that matter while an expression is computed.
pub(crate) fn for_computing(thread: &Thread) -> Replaced<5> {
    replace(thread, FOR_COMPUTING.get().expect("they are found first"))
}

fn replace<const N: usize>(thread: &Thread, variables: &[Variable; N]) -> Replaced<N> {
    // SAFETY: only this thread changes its session's values. A global one is changed as a whole word, and the time
    // zone or the locale to which it may point is never freed.
    Replaced(variables.map(|variable| unsafe {
        let word = thread.0.byte_add(variable.place).cast::<u64>();
        let global = std::ptr::with_exposed_provenance::<u64>(variable.global).read_volatile();
        (
            word,
            word.replace((*word & variable.kept) | (global & !variable.kept) | variable.added),
            variable.kept,
        )
    }))
}

impl<const N: usize> Replaced<N> {
    /// Gives the session its own values back.
    ///
    /// # Safety
    /// The session must still be in the statement in which they were replaced.
    pub unsafe fn restore(self) {
        for (word, own, kept) in self.0 {
            // SAFETY: the caller vouches for the session.
            unsafe { *word = (*word & kept) | (own & !kept) };
        }
    }
}
