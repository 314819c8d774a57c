//! The rows and tables that a void leaves otherwise than later transactions have found them.

use std::collections::{HashMap, HashSet};

use serde_json::Value as Json;

use crate::engines::Effect::{self, Alters, Drops, Renames, Replaces, Uses};

/// Tables are named as an [`Effect`] names them.
#[derive(Default)]
pub struct Undone {
    /// For each table, its rows' keys. A row without a key is named by all of its values.
    rows: HashMap<String, HashSet<String>>,
    /// The tables that have other columns.
    altered: HashSet<String>,
    /// The names that stand for other tables, or for none.
    replaced: HashSet<String>,
    has_tables: bool,
}

impl Undone {
    /// Whether any table has differed, even one that has been dropped since.
    pub fn has_tables(&self) -> bool {
        self.has_tables
    }

    pub fn has_replaced_tables(&self) -> bool {
        !self.replaced.is_empty()
    }

    /// Whether a record rests on any of it. Its `changes` are as `synod tail` prints them.
    pub fn is_under(&self, changes: &[Json], effects: &[Effect]) -> bool {
        let is_replaced = |name: &str| self.replaced.iter().any(|it| overlap(it, name));
        let differs = |name: &str| is_replaced(name) || self.altered.iter().any(|it| overlap(it, name));
        let has_row = |change: &Json| {
            self.rows
                .get(table_of(change))
                .is_some_and(|rows| rows_of(change, "before").any(|it| rows.contains(&it)))
        };
        changes.iter().any(|change| differs(table_of(change)) || has_row(change))
            || effects.iter().any(|effect| match effect {
                Uses(name) | Alters(name) | Replaces(name) => differs(name),
                Renames(from, to) => differs(from) || differs(to),
                Drops(name) => is_replaced(name),
            })
    }

    /// Takes note of a record that is voided.
    pub fn add(&mut self, changes: &[Json], effects: Vec<Effect>) {
        for change in changes {
            self.rows.entry(table_of(change).into()).or_default().extend(rows_of(change, "after"));
        }
        for effect in effects {
            self.has_tables |= !matches!(effect, Uses(_));
            match effect {
                Uses(_) => {}
                Alters(name) => self.altered.extend([name]),
                Replaces(name) | Drops(name) => self.replaced.extend([name]),
                Renames(from, to) => self.replaced.extend([from, to]),
            }
        }
    }

    /// Takes note of a record that stands.
    pub fn follow(&mut self, effects: Vec<Effect>) {
        for effect in effects {
            match effect {
                Uses(_) | Alters(_) => {}
                Replaces(name) | Drops(name) => {
                    self.rows.retain(|table, _| !covers(&name, table));
                    self.altered.retain(|table| !covers(&name, table));
                }
                Renames(from, to) => {
                    let rows = self.rows.remove(&from);
                    self.rows.extend(rows.map(|rows| (to, rows)));
                }
            }
        }
    }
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
