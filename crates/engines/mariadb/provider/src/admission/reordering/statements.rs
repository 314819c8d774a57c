//! Reads the few forms of statement whose effects are plain from their text.
//!
//! ```text
//! BEGIN | START TRANSACTION
//! UPDATE table SET column = sum, ... WHERE sum comparison sum AND ...
//! INSERT INTO table [(column, ...)] VALUES (sum, ...), ...
//! ```
//!
//! A sum joins literals, the table's columns and `NOW()` with `+`, `-` and `*`. So it reads no variable, no other row and no
//! sequence, and runs no program. Nothing is understood that depends on the `sql_mode` or the character set: backslashes, double
//! quotes, comments, and names outside ASCII.

use std::ops::Range;

use synod_mariadb_server::tokens;

/// These give the time, even in a table that has a column of the same name.
const CLOCKS: &[&str] = &[
    "current_timestamp",
    "current_date",
    "current_time",
    "localtime",
    "localtimestamp",
    "utc_timestamp",
    "utc_date",
    "utc_time",
    "sysdate",
    "now",
];
/// Likewise, these are no columns.
const CONSTANTS: &[&str] = &["null", "true", "false", "default", "current_user", "current_role", "rownum"];
const MAX_DEPTH: usize = 8;

/// Its database, if that is given, and its own.
pub type TableName<'a> = [Option<&'a [u8]>; 2];

pub enum Statement<'a> {
    Begin,
    Update {
        table: TableName<'a>,
        assigned: Vec<(&'a [u8], Value<'a>)>,
        /// The columns that must be equal to a literal, which is given without its quotes.
        pinned: Vec<(&'a [u8], &'a [u8])>,
        reads_clock: bool,
    },
    Insert {
        table: TableName<'a>,
        columns: Option<Vec<&'a [u8]>>,
        rows: Vec<Vec<Value<'a>>>,
        reads_clock: bool,
    },
}

#[derive(Clone, Copy)]
pub enum Value<'a> {
    Literal(&'a [u8]),
    Column(&'a [u8]),
    Other,
}

/// Where each statement of a request is that ends with a semicolon. That is right up to the first which [`parse`] rejects.
pub fn split(request: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let ends = (1..=request.len()).filter(|&end| request[end - 1] == b';');
    ends.scan(0, |start, end| Some(std::mem::replace(start, end)..end))
}

pub fn is_commit(text: &[u8]) -> bool {
    text.trim_ascii().eq_ignore_ascii_case(b"commit")
}

pub fn parse(text: &[u8]) -> Option<Statement<'_>> {
    let (mut words, mut rest) = (Vec::with_capacity(64), text);
    for word in tokens(text) {
        // This fails if a comment was skipped.
        rest =
            rest.trim_ascii_start().strip_prefix(word).filter(|it| it.as_ptr() == word.as_ptr_range().end)?;
        let is_plain = match word {
            [b'\'', inside @ ..] => !inside.contains(&b'\\') && inside.ends_with(b"'"),
            _ => word.is_ascii(),
        };
        words.push(is_plain.then_some(word)?);
    }
    let mut parser = Parser { words: &words, table: None, reads_clock: false };
    let statement = parser.statement()?;
    (parser.words.is_empty() && rest.trim_ascii().is_empty()).then_some(statement)
}

struct Parser<'a, 'w> {
    words: &'w [&'a [u8]],
    table: Option<&'a [u8]>,
    reads_clock: bool,
}

impl<'a> Parser<'a, '_> {
    fn statement(&mut self) -> Option<Statement<'a>> {
        if self.take("update") {
            self.update()
        } else if self.take("insert") {
            self.expect("into")?;
            self.insert()
        } else {
            (self.take("begin") || self.take("start") && self.take("transaction")).then_some(Statement::Begin)
        }
    }

    fn update(&mut self) -> Option<Statement<'a>> {
        let table = self.table()?;
        self.expect("set")?;
        let assigned = self.list(",", |it| {
            let column = it.column()?;
            it.expect("=")?;
            Some((column, it.sum(0)?))
        })?;
        self.expect("where")?;
        let pinned = self.list("and", Self::comparison)?.into_iter().flatten().collect();
        Some(Statement::Update { table, assigned, pinned, reads_clock: self.reads_clock })
    }

    /// Gives the column that it pins, if it pins one.
    fn comparison(&mut self) -> Option<Option<(&'a [u8], &'a [u8])>> {
        let left = self.sum(0)?;
        let [is_less, is_greater, is_equal] = ["<", ">", "="].map(|mark| self.take(mark));
        match (left, is_less || is_greater, is_equal, self.sum(0)?) {
            (_, false, false, _) => None,
            (Value::Column(column), false, true, Value::Literal(value)) => Some(Some((column, value))),
            _ => Some(None),
        }
    }

    fn insert(&mut self) -> Option<Statement<'a>> {
        let table = self.table()?;
        let columns = if self.is_next("(") { Some(self.row(Self::column)?) } else { None };
        self.expect("values")?;
        let rows = self.list(",", |it| it.row(|it| it.sum(0)))?;
        Some(Statement::Insert { table, columns, rows, reads_clock: self.reads_clock })
    }

    fn sum(&mut self, depth: usize) -> Option<Value<'a>> {
        let mut value = self.operand(depth)?;
        while self.take("+") || self.take("-") || self.take("*") {
            self.operand(depth)?;
            value = Value::Other;
        }
        Some(value)
    }

    fn operand(&mut self, depth: usize) -> Option<Value<'a>> {
        let word = *self.words.first().filter(|_| depth < MAX_DEPTH)?;
        match word {
            [b'0'..=b'9', ..] if word.iter().all(u8::is_ascii_digit) => {
                self.next();
                let is_fraction = |word: &&[u8]| word[0] == b'.' && word[1..].iter().all(u8::is_ascii_digit);
                let has_fraction = self.words.first().is_some_and(is_fraction) && self.next().is_some();
                Some(if has_fraction { Value::Other } else { Value::Literal(word) })
            }
            // An empty string may stand for `NULL`.
            [b'\'', b'\''] => self.next().map(|_| Value::Other),
            [b'\'', inside @ .., b'\''] => self.next().map(|_| Value::Literal(inside)),
            _ if self.take("-") => self.operand(depth + 1).map(|_| Value::Other),
            _ if self.take("(") => self.sum(depth + 1).filter(|_| self.take(")")),
            _ if CONSTANTS.iter().any(|it| self.is_next(it)) => self.next().map(|_| Value::Other),
            _ if CLOCKS.iter().any(|it| self.is_next(it)) => {
                self.next();
                self.reads_clock = true;
                if self.take("(") && !self.take(")") {
                    self.operand(depth + 1)?;
                    self.expect(")")?;
                }
                Some(Value::Other)
            }
            _ => self.column().map(Value::Column),
        }
    }

    fn table(&mut self) -> Option<TableName<'a>> {
        let names = self.dotted_name()?;
        self.table = names[1];
        Some(names)
    }

    fn column(&mut self) -> Option<&'a [u8]> {
        let [table, column] = self.dotted_name()?;
        column.filter(|_| table.is_none() || table == self.table)
    }

    fn dotted_name(&mut self) -> Option<[Option<&'a [u8]>; 2]> {
        let first = name(self.next()?)?;
        let second = match self.words.first() {
            Some([b'.']) => self.next().and_then(|_| self.next())?,
            Some([b'.', ..]) => &self.next()?[1..],
            _ => return Some([None, Some(first)]),
        };
        Some([Some(first), Some(name(second)?)])
    }

    fn row<T>(&mut self, item: impl FnMut(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        self.expect("(")?;
        self.list(",", item).filter(|_| self.take(")"))
    }

    fn list<T>(&mut self, separator: &str, mut item: impl FnMut(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        let mut items = Vec::with_capacity(8);
        while items.is_empty() || self.take(separator) {
            items.push(item(self)?);
        }
        Some(items)
    }

    fn next(&mut self) -> Option<&'a [u8]> {
        self.words.split_off_first().copied()
    }

    fn is_next(&self, word: &str) -> bool {
        self.words.first().is_some_and(|it| it.eq_ignore_ascii_case(word.as_bytes()))
    }

    fn take(&mut self, word: &str) -> bool {
        self.is_next(word) && self.next().is_some()
    }

    fn expect(&mut self, word: &str) -> Option<()> {
        self.take(word).then_some(())
    }
}

/// A name without its quotes.
fn name(word: &[u8]) -> Option<&[u8]> {
    let name = word.strip_prefix(b"`").map_or(Some(word), |rest| rest.strip_suffix(b"`"))?;
    let is_plain = name.iter().all(|byte| byte.is_ascii_alphanumeric() || b"_$".contains(byte));
    (is_plain && !name.first()?.is_ascii_digit()).then_some(name)
}
