//! Reads one table in the order of its primary key.
//!
//! The server does the hashing, so that only keys and hashes leave it, however large the rows. A key is the
//! list of its columns' values. It comes back from the network as the start of the next range, so it is never
//! put into a statement as it is.

use std::io;

use synod_runtime::{RangeDigest, RowRange, Sample};
use synod_types::codec;
use xxhash_rust::xxh3::Xxh3;

use super::sum::RowSum;
use crate::session::{CASCADES, Row, Session, is_table, literal, quote, text, texts};

/// The most rows in one range of a table whose rows may be megabytes each.
const MAX_LARGE_ROWS: usize = 256;

/// The rows in the first statement of a sum. Later ones take as many as should fill it, going by the rows so far.
const FIRST_ROWS: usize = 64;

/// The most columns of a key by which the server may seek. It crashes if it plans a range over 32 parts of an index, and a
/// secondary index can have each column twice: a prefix of it, and all of it as a part of the primary key.
const MAX_SOUGHT_COLUMNS: usize = 15;

/// How much of each value is shown to the operator.
const SHOWN_CHARACTERS: usize = 100;

pub(super) struct Table {
    /// Its quoted name.
    name: String,
    /// What follows `FROM` in a statement that reads it.
    source: String,
    columns: Vec<Column>,
    /// The primary key's columns, each with whether the index has it in descending order.
    key: Vec<(Column, bool)>,
}

#[derive(Clone, Default)]
struct Column {
    name: String,
    data_type: String,
    character_set: String,
    /// An `ENUM` has no more values than this.
    choices: usize,
    /// In a key, how many of its characters the index holds, unless it holds all.
    prefix: Option<usize>,
    /// It is a `YEAR(2)`, whose value the server gives and compares without the century.
    hides_century: bool,
    /// Its collation counts trailing spaces.
    counts_spaces: bool,
    /// It has a collation.
    is_collated: bool,
}

impl Table {
    /// The past rows of a system-versioned table count too. A key holds only what the index does, so it is always short.
    pub fn read(sql: &mut dyn Session, (database, table): &(String, String)) -> io::Result<Self> {
        let this = is_table(database, table);
        // Virtual columns are not stored, and may be computed from the time of day.
        let columns = format!(
            "SELECT column_name, data_type, column_type, character_set_name, collation_name, column_key, generation_expression
             FROM information_schema.columns WHERE {this} AND extra NOT LIKE '%VIRTUAL%' ORDER BY ordinal_position"
        );
        let (mut all, mut keyed) = (Vec::new(), Vec::new());
        let mut row_start = None;
        for [name, data_type, column_type, character_set, collation, key, expression] in texts(sql, &columns)?
        {
            keyed.extend((key == "PRI").then(|| name.clone()));
            if expression == "ROW START" {
                row_start = Some(name.clone());
            }
            let choices = column_type.split("','").count();
            let hides_century = column_type == "year(2)";
            let counts_spaces = collation.contains("_nopad_");
            all.push(Column {
                name,
                data_type,
                character_set,
                choices,
                prefix: None,
                hides_century,
                counts_spaces,
                is_collated: !collation.is_empty(),
            });
        }
        // The index that serves as the primary key comes first, whatever its name.
        let indexes = format!(
            "SELECT column_name, collation, sub_part FROM information_schema.statistics WHERE {this}"
        );
        let mut key = Vec::new();
        for [name, order, prefix] in texts(sql, &indexes)?.into_iter().take(keyed.len()) {
            let Some(column) = all.iter().find(|it| it.name == name && keyed.contains(&name)) else {
                continue;
            };
            let prefix = prefix.parse().ok();
            key.push((Column { prefix, ..column.clone() }, order == "D"));
        }
        let [schema, child] = [database, table].map(|name| literal("utf8mb3", name.as_bytes()));
        let cascades = format!(
            "SELECT 1 FROM information_schema.referential_constraints
             WHERE constraint_schema = {schema} AND table_name = {child} AND {CASCADES}"
        );
        let name = format!("{}.{}", quote(database), quote(table));
        let mut table = Self { source: name.clone(), name, key, columns: all };
        let kind = texts(sql, &format!("SELECT table_type FROM information_schema.tables WHERE {this}"))?;
        if kind != [["SYSTEM VERSIONED"]] {
            return Ok(table);
        }
        // Earlier builds allowed a cascade into such a table, which each member dates by its own clock.
        if !sql.query(&cascades)?.is_empty() {
            table.columns.retain(|column| Some(&column.name) != row_start.as_ref());
            return Ok(table);
        }
        table.source += " FOR SYSTEM_TIME ALL";
        if row_start.is_none() {
            table.add_hidden_period();
        }
        Ok(table)
    }

    /// Adds the columns that the server gives a system-versioned table that declares none. It ends each key with the second.
    fn add_hidden_period(&mut self) {
        let time =
            |name: &str| Column { name: name.into(), data_type: "timestamp".into(), ..Column::default() };
        self.columns.extend([time("row_start"), time("row_end")]);
        if !self.key.is_empty() {
            self.key.push((time("row_end"), false));
        }
    }

    pub fn exists(&self) -> bool {
        !self.columns.is_empty()
    }

    /// Each piece takes two statements: one finds its last key, and the other sums the rows up to there. The second comes
    /// within `innodb_old_blocks_time` of the first, so InnoDB does not take the pages for hot ones.
    pub fn sum(&self, sql: &mut dyn Session, range: &RowRange) -> io::Result<RangeDigest> {
        if self.key.is_empty() {
            return self.digest(sql, range);
        }
        let (name, key) = (&self.source, self.key_values());
        let values = join(self.columns.iter().map(Column::summed), ", ");
        let (mut sum, mut last) = (RowSum::default(), None);
        let mut rows = FIRST_ROWS;
        while sum.rows < range.rows as u64 && sum.bytes < RangeDigest::ENOUGH_BYTES {
            rows = rows.min(range.rows - sum.rows as usize);
            let mut condition = self.rows_after(last.as_deref().or(range.after.as_deref()))?;
            let from = format!("SELECT {key} FROM {name} WHERE {condition} ORDER BY");
            let mut end = sql.query(&format!("{from} {} LIMIT {}, 1", self.order(false), rows - 1))?.pop();
            let is_end_of_table = end.is_none();
            if is_end_of_table {
                end = sql.query(&format!("{from} {} LIMIT 1", self.order(true)))?.pop();
            }
            let Some(end) = end.map(|key| encode(&key)) else { break };
            if !is_end_of_table {
                condition = format!("{condition} AND {}", self.rows_on(Side::UpTo, &end)?);
            }
            let piece = texts(sql, &format!("SELECT synod_sum({values}) FROM {name} WHERE {condition}"))?;
            let piece = piece.first().and_then(|[text]| RowSum::parse(text));
            let least = if is_end_of_table { 1 } else { rows as u64 };
            let piece = piece.filter(|piece| piece.rows >= least);
            sum.add_sum(
                piece
                    .ok_or_else(|| io::Error::other(format!("{name} has keys that cannot be found again")))?,
            );
            last = Some(end);
            if is_end_of_table {
                break;
            }
            rows = self.rows_to_fill(sum);
        }
        Ok(RangeDigest {
            rows: sum.rows,
            hash: sum.hash,
            last,
            bytes: sum.bytes,
            parts: None,
            has_parts_as_stored: false,
        })
    }

    /// How many more rows to read at once. Where some may be megabytes, those so far say little about the next.
    fn rows_to_fill(&self, sum: RowSum) -> usize {
        let rows = RangeDigest::ENOUGH_BYTES.saturating_sub(sum.bytes) / (sum.bytes / sum.rows) + 1;
        let limit = if self.has_large_values() { 4 * MAX_LARGE_ROWS } else { usize::MAX };
        limit.min(rows as usize)
    }

    fn has_large_values(&self) -> bool {
        self.columns.iter().any(Column::is_large)
    }

    /// The slow way, row by row, which needs nothing of Synod in the server.
    pub fn digest(&self, sql: &mut dyn Session, range: &RowRange) -> io::Result<RangeDigest> {
        let limit = if self.has_large_values() { MAX_LARGE_ROWS } else { usize::MAX };
        let rows = self.select(sql, range, range.rows.min(limit), &self.row_hash())?;
        let mut hash = Xxh3::new();
        rows.iter().for_each(|row| hash.update(&encode(row)));
        let last = rows.last().map(|row| encode(&row[..self.key.len()]));
        Ok(RangeDigest {
            rows: rows.len() as u64,
            hash: hash.digest(),
            last,
            bytes: 0,
            parts: None,
            has_parts_as_stored: false,
        })
    }

    pub fn first_row(&self, sql: &mut dyn Session, range: &RowRange) -> io::Result<Option<Sample>> {
        let shown = join(self.columns.iter().map(Column::shown), ", ");
        let Some(row) = self.select(sql, range, 1, &shown)?.pop() else { return Ok(None) };
        let (key, values) = row.split_at(self.key.len());
        if key.is_empty() {
            let name = "unknown, since the table has no primary key".into();
            return Ok(Some(Sample {
                key: encode(key),
                name,
                row: text(values[0].as_deref()),
                is_local: false,
            }));
        }
        let name = describe(self.key.iter().map(|(column, _)| column), key);
        Ok(Some(Sample {
            key: encode(key),
            name,
            row: describe(self.columns.iter(), values),
            is_local: false,
        }))
    }

    fn row_hash(&self) -> String {
        let values = self.columns.iter().map(|column| format!("IFNULL(MD5({}), '-')", column.exact()));
        format!("MD5(CONCAT({}))", join(values, ", "))
    }

    /// The key and then `values` of the first rows of `range`. A table without a primary key has no order, so
    /// it counts as one row that sums up all of its own.
    fn select(
        &self,
        sql: &mut dyn Session,
        range: &RowRange,
        rows: usize,
        values: &str,
    ) -> io::Result<Vec<Row>> {
        let name = &self.source;
        let statement = match (&range.after, self.key.is_empty()) {
            (Some(_), true) => return Ok(Vec::new()),
            (None, true) => {
                let sum =
                    format!("IFNULL(SUM(CAST(CONV(LEFT({}, 16), 16, 10) AS UNSIGNED)), 0)", self.row_hash());
                format!("SELECT CONCAT(COUNT(*), ' rows, with digest ', {sum}) FROM {name}")
            }
            (after, false) => {
                let (key, condition, order) =
                    (self.key_values(), self.rows_after(after.as_deref())?, self.order(false));
                format!("SELECT {key}, {values} FROM {name} WHERE {condition} ORDER BY {order} LIMIT {rows}")
            }
        };
        Ok(sql.query(&statement)?)
    }

    fn key_values(&self) -> String {
        join(self.key.iter().map(|(column, _)| column.key_value()), ", ")
    }

    fn order(&self, is_reversed: bool) -> String {
        let parts = self.key.iter().map(|(column, is_descending)| {
            let direction = if *is_descending == is_reversed { "ASC" } else { "DESC" };
            format!("{} {direction}", column.indexed(&format!("{}.{}", self.name, quote(&column.name))))
        });
        join(parts, ", ")
    }

    fn rows_after(&self, key: Option<&[u8]>) -> io::Result<String> {
        let Some(key) = key else { return Ok("TRUE".into()) };
        self.rows_on(Side::After, key)
    }

    fn rows_on(&self, side: Side, key: &[u8]) -> io::Result<String> {
        self.condition(side, key).ok_or_else(|| io::Error::other("that is not a key of this table"))
    }

    /// The condition for the rows on one side of `key`. It is spelled out column by column, because the server does not
    /// use an index to compare two tuples.
    fn condition(&self, side: Side, key: &[u8]) -> Option<String> {
        let key = codec::decode::<Row>(key).ok().filter(|key| key.len() == self.key.len())?;
        let at_the_key = if side == Side::UpTo { "TRUE" } else { "FALSE" };
        self.key.iter().zip(key).enumerate().try_rfold(
            at_the_key.into(),
            |later_parts, (part, ((column, is_descending), value))| {
                let (name, value) = (column.indexed(&quote(&column.name)), column.literal(&value?)?);
                let is_above = (side == Side::After) != *is_descending;
                let beyond = column.beyond(&value, is_above)?;
                let condition = format!("({beyond} OR {name} = {value} AND {later_parts})");
                // The optimizer does not look into an `IF`.
                Some(if part == MAX_SOUGHT_COLUMNS { format!("IF({condition}, 1, 0)") } else { condition })
            },
        )
    }
}

/// The rows that follow a key, or all the others.
#[derive(Clone, Copy, PartialEq)]
enum Side {
    After,
    UpTo,
}

impl Column {
    /// What the index holds of `value`, which is this column's. Where SQL would compare the column in another order than the
    /// index has, a seek would pass over rows. The server cannot seek to an expression.
    fn indexed(&self, value: &str) -> String {
        let held = match self.prefix {
            Some(length) => format!("LEFT({value}, {length})"),
            None if self.hides_century => format!("YEAR({value})"),
            None => value.into(),
        };
        if self.goes_by_bytes() { format!("CAST({held} AS BINARY)") } else { held }
    }

    /// InnoDB sorts such a `CHAR` with its padding, and SQL compares it without. Nor does the server sort a prefix in every
    /// collation as it compares it.
    fn goes_by_bytes(&self) -> bool {
        (self.counts_spaces && self.data_type == "char") || (self.is_collated && self.prefix.is_some())
    }

    /// The condition that it is above `value`, or below. The server seeks to an `ENUM` only if its values are listed.
    fn beyond(&self, value: &str, is_above: bool) -> Option<String> {
        let name = self.indexed(&quote(&self.name));
        if self.data_type != "enum" {
            return Some(format!("{name} {} {value}", if is_above { '>' } else { '<' }));
        }
        let value = value.parse::<usize>().ok()?.min(self.choices);
        let listed = if is_above { value + 1..self.choices + 1 } else { 0..value };
        if listed.is_empty() {
            return Some("FALSE".into());
        }
        Some(format!("{name} IN ({})", join(listed.map(|number| number.to_string()), ", ")))
    }

    /// Whether it sorts as a number does.
    fn is_number(&self) -> bool {
        let kinds = ["tinyint", "smallint", "mediumint", "int", "bigint", "decimal", "float", "double"];
        kinds.contains(&&*self.data_type) || self.is_number_in_disguise()
    }

    fn is_number_in_disguise(&self) -> bool {
        matches!(&*self.data_type, "bit" | "enum" | "set" | "year")
    }

    fn is_bytes(&self) -> bool {
        self.data_type.ends_with("binary") || self.data_type.ends_with("blob")
    }

    fn is_large(&self) -> bool {
        self.data_type.starts_with("medium") && !self.is_number() || self.data_type.starts_with("long")
    }

    /// An expression whose text keeps every bit of the value.
    fn exact(&self) -> String {
        match (quote(&self.name), &*self.data_type) {
            (name, _) if self.hides_century => format!("YEAR({name})"),
            (name, "float") => format!("CAST({name} AS DOUBLE)"),
            (name, _) if self.is_number_in_disguise() => format!("CAST({name} AS UNSIGNED)"),
            (name, _) => name,
        }
    }

    /// An argument for `synod_sum`. The server would pass an `ENUM` by its name, which two of its values can share.
    fn summed(&self) -> String {
        if self.is_number_in_disguise() { self.exact() } else { quote(&self.name) }
    }

    /// An expression whose text [`literal`](Self::literal) turns back into the value.
    fn key_value(&self) -> String {
        match self.is_number() || self.character_set.is_empty() {
            true if self.hides_century => format!("CONCAT({})", self.exact()),
            true => format!("CONCAT({})", self.indexed(&self.exact())),
            false => format!("CAST({} AS BINARY)", self.indexed(&quote(&self.name))),
        }
    }

    fn literal(&self, value: &[u8]) -> Option<String> {
        if self.is_number() {
            let is_plain = value.iter().all(|byte| byte.is_ascii_digit() || b"+-.e".contains(byte));
            return Some(text(Some(value))).filter(|number| is_plain && number.parse::<f64>().is_ok());
        }
        if self.goes_by_bytes() {
            return Some(literal("binary", value));
        }
        // What is neither text nor bytes, such as a date or a UUID, is written as text.
        let otherwise = if self.is_bytes() || self.prefix.is_some() { "binary" } else { "utf8mb4" };
        Some(literal(if self.character_set.is_empty() { otherwise } else { &self.character_set }, value))
    }

    /// The start of the value, and the start of its hash if the rest is cut off.
    fn shown(&self) -> String {
        let value = match self.character_set.is_empty() {
            true => format!("CONCAT({})", self.exact()),
            false => format!("CONVERT({} USING utf8mb4)", self.exact()),
        };
        let cut =
            format!("CONCAT(LEFT({value}, {SHOWN_CHARACTERS}), '... (MD5 ', LEFT(MD5({value}), 8), ')')");
        format!("IF(CHAR_LENGTH({value}) > {SHOWN_CHARACTERS}, {cut}, {value})")
    }
}

fn describe<'a>(columns: impl Iterator<Item = &'a Column>, values: &[Option<Vec<u8>>]) -> String {
    let pairs = columns.zip(values).map(|(column, value)| match value.as_deref().map(str::from_utf8) {
        None => format!("{} = NULL", column.name),
        Some(Ok(number)) if column.is_number() => format!("{} = {number}", column.name),
        Some(Ok(text)) => format!("{} = {text:?}", column.name),
        Some(Err(_)) => format!("{} = {}", column.name, value.as_deref().unwrap_or_default().escape_ascii()),
    });
    join(pairs, ", ")
}

fn encode(values: &[Option<Vec<u8>>]) -> Vec<u8> {
    codec::encode(values)
}

fn join(parts: impl Iterator<Item = String>, separator: &str) -> String {
    parts.collect::<Vec<_>>().join(separator)
}
