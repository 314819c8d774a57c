//! The rows and tables that a void leaves otherwise than later transactions have found them.

use std::collections::{HashMap, HashSet};

use serde_json::Value as Json;

use crate::engines::Effect::{self, Alters, Drops, Empties, Refers, Renames, Replaces, Uses};

/// Tables are named as an [`Effect`] names them.
#[derive(Default)]
pub struct Undone {
    rows: HashMap<String, Rows>,
    /// The tables that have other columns, each with words among which those are.
    altered: HashMap<String, HashSet<String>>,
    /// The tables that have rows which later transactions did not find.
    emptied: HashSet<String>,
    /// The names that stand for other tables, or for none.
    replaced: HashSet<String>,
    has_tables: bool,
}

impl Undone {
    /// Whether any table has differed, even one that has been dropped since.
    pub fn has_tables(&self) -> bool {
        self.has_tables
    }

    /// Whether a record rests on any of it. Its `changes` are as `synod tail` prints them.
    pub fn is_under(&self, changes: &[Json], effects: &[Effect]) -> bool {
        let tables = || self.replaced.iter().chain(&self.emptied).chain(self.altered.keys());
        let is_replaced = |name: &str| self.replaced.iter().any(|it| overlap(it, name));
        let differs = |name: &str| tables().any(|it| overlap(it, name));
        let has_column = |name: &str, column| {
            self.altered.iter().any(|(it, words)| overlap(it, name) && words.contains(column))
        };
        changes.iter().any(|change| {
            let table = table_of(change);
            tables().any(|it| may_mean(it, table))
                || self.rows.get(table).is_some_and(|it| it.are_under(change))
        }) || effects.iter().any(|effect| match effect {
            Uses(name) | Alters(name, _) | Replaces(name) => differs(name),
            Refers(name, columns) => is_replaced(name) || columns.iter().any(|it| has_column(name, it)),
            Renames(from, to) => differs(from) || differs(to),
            Drops(name) | Empties(name) => is_replaced(name),
        })
    }

    /// Takes note of a record that is voided.
    pub fn add(&mut self, changes: &[Json], effects: Vec<Effect>) {
        for change in changes {
            self.rows.entry(table_of(change).into()).or_default().add(change);
        }
        for effect in effects {
            self.has_tables |= !matches!(effect, Uses(_) | Refers(..));
            match effect {
                Uses(_) | Refers(..) => {}
                Alters(name, words) => self.altered.entry(name).or_default().extend(words),
                Empties(name) => self.emptied.extend([name]),
                Replaces(name) | Drops(name) => self.replaced.extend([name]),
                Renames(from, to) => self.replaced.extend([from, to]),
            }
        }
    }

    /// Takes note of a record that stands.
    pub fn follow(&mut self, effects: Vec<Effect>) {
        for effect in effects {
            match effect {
                Refers(..) => {}
                Uses(name) | Alters(name, _) => {
                    self.rows.entry(name).and_modify(|rows| rows.may_be_reshaped = true);
                }
                Empties(name) => {
                    self.rows.remove(&name);
                    self.emptied.remove(&name);
                }
                Replaces(name) | Drops(name) => {
                    self.rows.retain(|table, _| !covers(&name, table));
                    self.altered.retain(|table, _| !covers(&name, table));
                    self.emptied.retain(|table| !covers(&name, table));
                }
                Renames(from, to) => {
                    let rows = self.rows.remove(&from);
                    self.rows.extend(rows.map(|rows| (to, rows)));
                }
            }
        }
    }
}

/// Those of one table.
#[derive(Default)]
struct Rows {
    /// Their keys. A row without a key is named by all of its values.
    names: HashSet<String>,
    keyless: Vec<Json>,
    /// Whether the table may have got other columns or a key since, so that those rows have other names.
    may_be_reshaped: bool,
}

impl Rows {
    fn add(&mut self, change: &Json) {
        self.names.extend(rows_of(change, "after"));
        if change["key"].as_object().is_none_or(|key| key.is_empty()) {
            self.keyless.push(change["after"].clone());
        }
    }

    fn are_under(&self, change: &Json) -> bool {
        rows_of(change, "before").any(|it| self.names.contains(&it))
            || (self.may_be_reshaped && self.keyless.iter().any(|row| agree(row, &change["before"])))
    }
}

/// Whether two rows have columns in common, and the same values in them.
fn agree(one: &Json, other: &Json) -> bool {
    let columns = one.as_object().into_iter().flatten();
    let mut shared = columns.filter_map(|(name, value)| Some(other.get(name)? == value)).peekable();
    shared.peek().is_some() && shared.all(|is_same| is_same)
}

/// Whether a statement's `name` may cover a logged row's `table`. A server that ignores case logs no capitals.
fn may_mean(name: &str, table: &str) -> bool {
    let ascii = |name: &str| name.replace(|it: char| !it.is_ascii(), "");
    overlap(name, table)
        && (!table.contains(|it: char| it.is_ascii_uppercase()) || covers(&ascii(name), &ascii(table)))
}

fn covers(name: &str, table: &str) -> bool {
    name == table || (name.ends_with('.') && table.starts_with(name))
}

/// Whether two names may share a table. A server can be set to ignore their case, and a statement need not be in UTF-8.
fn overlap(one: &str, other: &str) -> bool {
    let is_garbled = [one, other].iter().any(|name| name.contains(char::REPLACEMENT_CHARACTER));
    let [one, other] =
        [one, other].map(|name| name.replace(|it: char| is_garbled && !it.is_ascii(), "").to_lowercase());
    covers(&one, &other) || covers(&other, &one)
}

fn table_of(change: &Json) -> &str {
    change["table"].as_str().unwrap_or_default()
}

/// Names the rows of a change. An update of a key has two. Rows without a key never collide, so there only one image
/// counts: the one that the change needs, or the one that it leaves.
fn rows_of<'a>(change: &'a Json, keyless_image: &'a str) -> impl Iterator<Item = String> + 'a {
    let key = change["key"].as_object().filter(|key| !key.is_empty());
    ["before", "after"].into_iter().filter(move |&image| change[image].is_object()).filter_map(move |image| {
        match key {
            Some(key) => {
                Some(Json::from_iter(key.keys().map(|column| change[image][column].clone())).to_string())
            }
            None => (image == keyless_image).then(|| change[image].to_string()),
        }
    })
}
