//! The rows and tables that a void leaves otherwise than later transactions have found them.

use std::collections::{HashMap, HashSet};

use serde_json::Value as Json;

use crate::engines::Effect::{self, Alters, Divides, Drops, Empties, Refers, Renames, Replaces, Uses};

/// Tables are named as an [`Effect`] names them.
#[derive(Default)]
pub struct Undone {
    rows: HashMap<String, Rows>,
    /// The tables that have other columns, each with words among which those are.
    altered: HashMap<String, HashSet<String>>,
    /// The tables that have other partitions. A row means the same in any, and one that fits none stops the members.
    /// But a later schema change would leave another definition than it has logged.
    divided: HashSet<String>,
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
        let differs = |name: &str| tables().chain(&self.divided).any(|it| overlap(it, name));
        let has_column = |name: &str, column| {
            self.altered.iter().any(|(it, words)| overlap(it, name) && words.contains(column))
        };
        changes.iter().any(|change| {
            let table = table_of(change);
            tables().any(|it| overlap(it, table))
                || self.rows.get(table).is_some_and(|it| it.are_under(change))
        }) || effects.iter().any(|effect| match effect {
            Uses(name) | Alters(name, _) | Divides(name) | Replaces(name) => differs(name),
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
                Divides(name) => self.divided.extend([name]),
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
                Refers(..) | Divides(_) => {}
                Uses(name) => _ = self.rows.entry(name).and_modify(|rows| rows.alter(&[])),
                Alters(name, words) => _ = self.rows.entry(name).and_modify(|rows| rows.alter(&words)),
                Empties(name) => {
                    self.rows.remove(&name);
                    self.emptied.remove(&name);
                }
                Replaces(name) | Drops(name) => {
                    self.rows.retain(|table, _| !covers(&name, table));
                    self.altered.retain(|table, _| !covers(&name, table));
                    self.emptied.retain(|table| !covers(&name, table));
                    self.divided.retain(|table| !covers(&name, table));
                }
                Renames(from, to) => {
                    let rows = self.rows.remove(&from);
                    self.rows.extend(rows.map(|rows| (to, rows)));
                }
            }
        }
    }
}

/// Those of one table. A change counts only if it is sure to meet one of them. One that is missed finds another row than it
/// expects, and stops the members.
#[derive(Default)]
struct Rows {
    /// Their keys, with the columns' names. A row without a key is named by all of its values.
    names: HashSet<String>,
    /// The columns of those keys, in lower case.
    key: HashSet<String>,
    /// The rows as they were left.
    images: Vec<Json>,
    /// All of their columns, in lower case.
    columns: HashSet<String>,
    /// How many of the images are from before a change of the table, which may have given them other names.
    reshaped: usize,
}

impl Rows {
    fn add(&mut self, change: &Json) {
        self.names.extend(rows_of(change, "after"));
        self.key.extend(columns_of(&change["key"]));
        self.columns.extend(columns_of(&change["after"]));
        self.images.push(change["after"].clone());
    }

    /// Takes note of a clause with these `words`. A column that it names may have other values now, and one of two the other's.
    fn alter(&mut self, words: &[String]) {
        if self.columns.iter().filter(|it| words.contains(it)).count() > 1 {
            *self = Self::default();
        } else if self.key.iter().any(|it| words.contains(it)) {
            self.names.clear();
        }
        self.reshaped = self.images.len();
    }

    fn are_under(&self, change: &Json) -> bool {
        rows_of(change, "before").any(|it| self.names.contains(&it))
            || self.images[..self.reshaped].iter().any(|row| agree(row, &change["before"]))
    }
}

fn columns_of(row: &Json) -> impl Iterator<Item = String> {
    row.as_object().into_iter().flatten().map(|(name, _)| name.to_lowercase())
}

/// Whether two rows have the same values in the columns that they share, and in those that may have been renamed.
fn agree(old: &Json, new: &Json) -> bool {
    let Some((old, new)) = old.as_object().zip(new.as_object()) else { return false };
    if old.iter().any(|(name, value)| new.get(name).is_some_and(|it| it != value)) {
        return false;
    }
    let [gone, come] = [(old, new), (new, old)].map(|(one, other)| {
        Vec::from_iter(one.iter().filter(|(name, _)| !other.contains_key(*name)).map(|(_, value)| value))
    });
    // Of several columns, it is not known which has become which.
    (gone.len() < old.len() || !come.is_empty()) && gone.iter().all(|value| come.iter().all(|it| it == value))
}

fn covers(name: &str, table: &str) -> bool {
    name == table || (name.ends_with('.') && table.starts_with(name))
}

/// Whether two names may share a table. A statement need not be in UTF-8.
fn overlap(one: &str, other: &str) -> bool {
    let is_garbled = [one, other].iter().any(|name| name.contains(char::REPLACEMENT_CHARACTER));
    let [one, other] = [one, other].map(|name| name.replace(|it: char| is_garbled && !it.is_ascii(), ""));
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
                Some(Json::from_iter(key.keys().map(|it| (it, change[image][it].clone()))).to_string())
            }
            None => (image == keyless_image).then(|| change[image].to_string()),
        }
    })
}
