//! What one connection sends: statements, each with the role that it plays in a transaction.
//!
//! In a grammar each statement follows its role, as in `#begin START TRANSACTION`.

use std::sync::atomic::{AtomicU64, Ordering};

use rand::rngs::StdRng;
use synod_cluster::Engine;

use super::grammar::Grammar;

/// A number that only one statement of a run writes: as the key of a row in `marks`, or in a name such as `made_17`.
pub type Mark = u64;

/// Marks start here, so that no other number in a statement looks like one.
pub const FIRST_MARK: Mark = 10_000_000;

/// What a statement does, if it succeeds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    /// Anything that neither writes a mark nor ends a transaction.
    Do,
    /// Writes `$mark`. If it fails, it has written nothing.
    Mark,
    /// A stored program that writes `$mark`, and may write `$ghost` and undo that. If it fails, either may stay.
    Call,
    /// A stored program that may end transactions, or swallow a deadlock. A `#commit` or `#rollback` must follow.
    Opaque,
    /// Commits, and then makes something that is called `made_$mark`.
    Make,
    /// Commits, and starts a transaction.
    Begin,
    /// Commits, perhaps implicitly as a schema change does.
    Commit,
    /// Rolls the transaction back.
    Rollback,
    /// Sets the savepoint that its last word names.
    Savepoint,
    /// Rolls back to the savepoint that its last word names.
    RollbackTo,
    /// Turns autocommit off.
    Manual,
    /// Turns autocommit on.
    Automatic,
    /// Selects the transaction's ID.
    Id,
    /// Is not sent, but stands for the protocol's `COM_RESET_CONNECTION`.
    Reset,
    /// Is not sent. It comes first, and names the account of the connection, for which `$login` then stands.
    Login,
}

const ROLES: [(&str, Role); 15] = [
    ("do", Role::Do),
    ("mark", Role::Mark),
    ("call", Role::Call),
    ("opaque", Role::Opaque),
    ("make", Role::Make),
    ("begin", Role::Begin),
    ("commit", Role::Commit),
    ("rollback", Role::Rollback),
    ("savepoint", Role::Savepoint),
    ("rollback-to", Role::RollbackTo),
    ("manual", Role::Manual),
    ("automatic", Role::Automatic),
    ("id", Role::Id),
    ("reset", Role::Reset),
    ("login", Role::Login),
];

/// One statement.
#[derive(Clone, Debug)]
pub struct Step {
    /// What it does.
    pub role: Role,
    /// What `$mark` stood for.
    pub mark: Mark,
    /// In this, `?` before a number says that the number may be sent as a parameter. A statement within
    /// the statement has `$parameter` for its own `?`.
    template: String,
}

impl Step {
    /// What `$ghost` stood for.
    pub fn ghost(&self) -> Mark {
        self.mark + 1
    }

    /// The statement.
    pub fn text(&self) -> String {
        self.template.replace('?', "").replace("$parameter", "?")
    }

    /// The statement to prepare, and its parameters.
    pub fn prepared(&self) -> (String, Vec<i64>) {
        // Double quotes hold a statement within the statement, and only the outer one can have parameters.
        if self.template.contains('"') {
            return (self.text(), Vec::new());
        }
        let mut pieces = self.template.split('?');
        let mut sql = pieces.next().unwrap_or_default().to_string();
        let mut parameters = Vec::new();
        for piece in pieces {
            let (number, rest) = piece.split_at(piece.bytes().take_while(u8::is_ascii_digit).count());
            parameters.push(number.parse().expect("a number follows each question mark"));
            sql = sql + "?" + rest;
        }
        (sql, parameters)
    }
}

/// The SQL that an engine speaks, with one seed's weights, if the fuzzer has a grammar for it.
pub fn grammar(engine: Engine, seed: u64, rng: &mut StdRng) -> Option<Grammar> {
    Some(Grammar::new(&crate::dialect::of(engine).grammar(seed)?, rng))
}

/// Takes the [login](Role::Login) off a script, if it has one, and returns its account.
pub fn take_login(script: &mut Vec<Step>) -> Option<&'static str> {
    let name = (script.first()?.role == Role::Login).then(|| script.remove(0))?.template;
    script.iter_mut().for_each(|step| step.template = step.template.replace("$login", &name));
    Some(super::accounts::LOGINS.into_iter().find(|it| *it == name).expect("a login names a known account"))
}

/// Splits what a grammar drew into its statements, and gives each its marks.
pub fn parse(text: &str, next_mark: &AtomicU64) -> Vec<Step> {
    let step = |statement: &str| {
        let (name, sql) = statement.split_once(' ').unwrap_or((statement, ""));
        let known = ROLES.iter().find(|role| role.0 == name);
        let &(_, role) = known.unwrap_or_else(|| panic!("no role is called `{name}`"));
        let mut step =
            Step { role, mark: next_mark.fetch_add(2, Ordering::Relaxed), template: String::new() };
        let sql = sql.split_whitespace().collect::<Vec<_>>().join(" ");
        step.template =
            sql.replace("$mark", &step.mark.to_string()).replace("$ghost", &step.ghost().to_string());
        step
    };
    text.split('#').skip(1).map(step).collect()
}
