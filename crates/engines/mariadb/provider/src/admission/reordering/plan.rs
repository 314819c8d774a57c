//! Decides which statements may pass each other, and in which order they run.
//!
//! Beside its rows, an update gives the statements after it a lock. An application may count on that to have the times or the
//! `AUTO_INCREMENT` values of one account's entries rise in the order of their commits. So a statement that takes either passes nothing.

use std::ops::Range;
use std::sync::Arc;

use wsrep::MAX_REORDERED;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::statements::{Statement, TableName, Value, is_commit, parse, split};
use super::tables::Table;

/// A statement that leaves no trace if it is rolled back.
pub struct Step {
    kind: Kind,
    heat: u32,
    reads_clock: bool,
}

enum Kind {
    Begin,
    /// It changes one row, in columns that matter to no other. The key has the parts of that row's primary key that are integers.
    /// Two different strings may name the same row.
    Update {
        table: u64,
        key: Vec<Option<u64>>,
    },
    Insert(Arc<Table>),
}

impl Step {
    /// Gives `None` if the statement must stay where it is. `heat_of` gets a hash of the row that it updates.
    fn new(
        statement: &Statement,
        find: impl FnOnce(TableName) -> Option<Arc<Table>>,
        heat_of: impl FnOnce(u64) -> u32,
    ) -> Option<Self> {
        let is_literal = |value: &Value| matches!(value, Value::Literal(_));
        match statement {
            Statement::Begin => Some(Self { kind: Kind::Begin, heat: 0, reads_clock: false }),
            Statement::Update { table, assigned, pinned, reads_clock } => {
                let table = find(*table)?;
                let mut reads_clock = *reads_clock || table.columns.iter().any(|it| it.traits.notes_updates);
                for (name, value) in assigned {
                    let column = Some(&table.columns[table.place_of(name)?]).filter(|it| !it.is_guarded)?;
                    reads_clock |= column.traits.may_take_time && !is_literal(value);
                }
                let (mut row, mut key) = (table.id, Vec::new());
                for column in table.columns.iter().filter(|it| it.is_in_primary_key) {
                    let (_, value) =
                        pinned.iter().find(|it| it.0.eq_ignore_ascii_case(column.name.as_bytes()))?;
                    row = xxh3_64_with_seed(value, row);
                    key.push(integer(value).filter(|_| column.traits.is_integer));
                }
                Some(Self { kind: Kind::Update { table: table.id, key }, heat: heat_of(row), reads_clock })
            }
            Statement::Insert { table, columns, rows, reads_clock } => {
                let table =
                    find(*table).filter(|it| it.columns.iter().all(|it| !it.traits.is_auto_increment))?;
                // Without a list, an invisible column would shift the places.
                let is_given = |place| {
                    let at = columns.iter().flatten().position(|name| table.place_of(name) == Some(place));
                    at.is_some_and(|at| rows.iter().all(|row| row.get(at).is_some_and(is_literal)))
                };
                let takes_time = |place: usize| table.columns[place].traits.may_take_time && !is_given(place);
                let reads_clock = *reads_clock || (0..table.columns.len()).any(takes_time);
                Some(Self { kind: Kind::Insert(table), heat: 0, reads_clock })
            }
        }
    }

    pub fn is_begin(&self) -> bool {
        matches!(self.kind, Kind::Begin)
    }

    fn may_pass(&self, earlier: &Self) -> bool {
        !self.reads_clock
            && match (&self.kind, &earlier.kind) {
                (Kind::Update { table, key }, Kind::Update { table: other, key: other_key }) => {
                    table != other
                        || key.iter().zip(other_key).any(|(a, b)| a.zip(*b).is_some_and(|(a, b)| a != b))
                }
                // An insert would share the lock on its parent with other payments, none of which could then update that.
                (Kind::Update { table, .. }, Kind::Insert(other))
                | (Kind::Insert(other), Kind::Update { table, .. }) => {
                    *table != other.id && !other.parents.contains(table)
                }
                _ => false,
            }
    }
}

/// The first statements of `request`, as far as they may change places, and where each of them is.
pub fn movable(
    request: &[u8],
    find: impl Fn(TableName) -> Option<Arc<Table>>,
    mut heat_of: impl FnMut(u64) -> u32,
) -> (Vec<Range<usize>>, Vec<Step>) {
    let mut steps = Vec::from_iter(split(request).take(MAX_REORDERED).map_while(|place| {
        let step = Step::new(&parse(&request[place.start..place.end - 1])?, &find, &mut heat_of)?;
        // A later `BEGIN` commits what has come before it.
        (place.start == 0 || !step.is_begin()).then_some((place, step))
    }));
    let rest = &request[steps.last().map_or(0, |it| it.0.end)..];
    // Any other statement may read the `ROW_COUNT()` of the one before it, if only in a trigger.
    if !rest.split(|&byte| byte == b';').next().is_some_and(is_commit) {
        steps.pop();
    }
    steps.into_iter().unzip()
}

/// The numbers of the steps, coolest first as far as they may pass each other. Those at the end that keep their places are left out.
pub fn order(steps: &[Step]) -> Vec<usize> {
    let (mut waiting, mut order) = (Vec::from_iter(0..steps.len()), Vec::with_capacity(steps.len()));
    while !waiting.is_empty() {
        let is_free =
            |&at: &usize| waiting[..at].iter().all(|&earlier| steps[waiting[at]].may_pass(&steps[earlier]));
        let coolest = (0..waiting.len()).filter(is_free).min_by_key(|&at| steps[waiting[at]].heat);
        order.push(waiting.remove(coolest.expect("the first passes nothing")));
    }
    while order.last().is_some_and(|&last| last + 1 == order.len()) {
        order.pop();
    }
    order
}

/// The server may compare a longer number as a `DOUBLE`, if it is in quotes.
fn integer(literal: &[u8]) -> Option<u64> {
    str::from_utf8(literal).ok()?.parse().ok().filter(|&number| number < 1 << f64::MANTISSA_DIGITS)
}
