//! Turns a filter into the spans of the primary key that can hold its rows.
//!
//! Spans are disjoint and in order, and may cover more than the filter does: whoever reads them
//! still applies it, unless they are exact. Each key column is narrowed on its own to a set of intervals. Where an
//! interval is a single value, the next column's intervals narrow it further.

use std::ops::Bound;

use bytes::Bytes;
use synod_transactions::{Column, ColumnType, Direction, Key, KeyRange, Table, Value as Stored};

use super::{Expr, RowSelection, Scope};
use crate::Value;
use crate::error::Result;
use crate::limits::work;
use crate::syntax::ast::{Comparison, Listed};
use crate::value::{EXACT_DOUBLES, Number};

/// The most spans in one plan. `IN` lists on several columns multiply, so beyond this the later columns are
/// left to the filter.
const MAX_SPANS: usize = 100_000;

/// A string this short may be copied without being metered.
const SHORT_BYTES: usize = 256;

#[derive(Debug)]
pub enum KeySpan {
    Point(Key),
    Range(KeyRange),
}

#[derive(Debug)]
pub struct SeekPlan {
    /// The spans, in the order in which to read them.
    pub spans: Vec<KeySpan>,
    pub direction: Direction,
    /// Whether that is also the order that the statement asked for.
    pub ordered: bool,
    /// Whether every row in the spans is sure to pass the filter.
    pub exact: bool,
}

impl SeekPlan {
    pub fn new(table: &Table, rows: &RowSelection<'_>, scope: Scope<'_>) -> Result<Self> {
        if let Some(key) = rows.filter.as_ref().and_then(|filter| exact_key(table, filter, scope)) {
            return Ok(Self {
                spans: vec![KeySpan::Point(key)],
                direction: Direction::Forward,
                ordered: true,
                exact: true,
            });
        }
        let narrowed = table.key.iter().map(|&index| match &rows.filter {
            Some(filter) => Narrower { index, column: &table.columns[index], scope }.narrow(filter),
            None => Ok(vec![EVERYTHING]),
        });
        let narrowed = narrowed.collect::<Result<Vec<_>>>()?;
        let descending = natural_order(table, &narrowed, &rows.order);
        let mut spans = Vec::new();
        if narrowed.iter().all(|intervals| !intervals.is_empty()) {
            add_spans(table, &narrowed[..usable(&narrowed)], &mut Vec::new(), &mut spans)?;
        }
        let direction = if descending == Some(true) {
            spans.reverse();
            Direction::Backward
        } else {
            Direction::Forward
        };
        Ok(Self { spans, direction, ordered: descending.is_some(), exact: false })
    }
}

/// The key that `filter` names, if it is just `column = value` for each key column in turn, with short values
/// of the columns' own types. Most filters are, and this gives their one span without any intervals.
pub fn exact_key(table: &Table, filter: &Expr<'_>, scope: Scope<'_>) -> Option<Key> {
    let part = |term: &Expr<'_>, index: usize| {
        let Expr::Compare(Comparison::Equal, pair) = term else { return None };
        let value = match &**pair {
            [Expr::Column(column), Expr::Constant(value)] if *column == index => value,
            [Expr::Column(column), Expr::Parameter(number)] if *column == index => {
                &scope.parameters.values[*number]
            }
            _ => return None,
        };
        let part = match value {
            Value::Int(int) => Stored::Int(*int),
            Value::Bytes(bytes) if bytes.len() <= SHORT_BYTES => Stored::Bytes(Bytes::copy_from_slice(bytes)),
            _ => return None,
        };
        table.columns[index].check(&part).is_ok().then_some(part)
    };
    match (filter, &table.key[..]) {
        (Expr::List(Listed::And, terms), key) if terms.len() == key.len() => {
            let parts = terms.iter().zip(key).map(|(term, &index)| part(term, index));
            table.key(&parts.collect::<Option<Vec<_>>>()?).ok()
        }
        (term, &[index]) => table.key(&[part(term, index)?]).ok(),
        _ => None,
    }
}

/// Whether reading the key forward (`false`) or backward (`true`) gives `order`, if either does.
fn natural_order(table: &Table, narrowed: &[Vec<Interval>], order: &[(usize, bool)]) -> Option<bool> {
    let is_fixed = |column: usize| {
        let mut key = table.key.iter().zip(narrowed);
        key.any(|(&index, intervals)| {
            index == column && matches!(&intervals[..], [only] if only.point().is_some())
        })
    };
    let mut key = table.key.iter().filter(|&&column| !is_fixed(column));
    let mut order = order.iter().filter(|(column, _)| !is_fixed(*column)).peekable();
    let descending = order.peek().is_some_and(|first| first.1);
    order.all(|item| key.next() == Some(&item.0) && item.1 == descending).then_some(descending)
}

/// How many of the key's columns can be used without passing [`MAX_SPANS`]: at least one.
fn usable(narrowed: &[Vec<Interval>]) -> usize {
    let mut spans = narrowed[0].len();
    let fits = |intervals: &&Vec<Interval>| {
        spans = spans.saturating_mul(intervals.len());
        intervals.len() == 1 || spans <= MAX_SPANS
    };
    1 + narrowed[1..].iter().take_while(fits).count()
}

fn add_spans(
    table: &Table,
    narrowed: &[Vec<Interval>],
    prefix: &mut Vec<Stored>,
    spans: &mut Vec<KeySpan>,
) -> Result<()> {
    let prefix_bytes = prefix.iter().map(|part| work::NODE + Value::from(part).string_bytes()).sum::<usize>();
    let span_bytes = size_of::<KeySpan>() + 2 * prefix_bytes;
    let Some(intervals) = narrowed.get(prefix.len()) else {
        work::allocate(span_bytes)?;
        // A key that is too long to store has no row.
        spans.extend(match prefix.len() == table.key.len() {
            true => table.key(prefix).ok().map(KeySpan::Point),
            false => Some(range(table, prefix, &EVERYTHING)),
        });
        return Ok(());
    };
    let column = &table.columns[table.key[prefix.len()]];
    for interval in intervals {
        work::spend(interval.bytes())?;
        match interval.point().map(|part| part.stored(column)) {
            Some(value) if column.check(&value).is_err() => {}
            Some(value) => {
                prefix.push(value);
                add_spans(table, narrowed, prefix, spans)?;
                prefix.pop();
            }
            None => {
                work::allocate(span_bytes + interval.bytes())?;
                spans.push(range(table, prefix, interval));
            }
        }
    }
    Ok(())
}

fn range(table: &Table, prefix: &[Stored], Interval(low, high): &Interval) -> KeySpan {
    let column = &table.columns[table.key[prefix.len()]];
    let bound = |cut: &Boundary, including: Side| match cut {
        Boundary::At(part, side) if *side == including => Bound::Included(part.stored(column)),
        Boundary::At(part, _) => Bound::Excluded(part.stored(column)),
        Boundary::Lowest | Boundary::Highest => Bound::Unbounded,
    };
    let range = table.range(prefix, bound(low, Side::Before).as_ref(), bound(high, Side::After).as_ref());
    KeySpan::Range(range.expect("the bounds have the types of their columns"))
}

/// A value of one key column, ordered as the key is.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum KeyPart {
    /// In units of the column's last digit.
    Number(i128),
    Bytes(Bytes),
}

impl KeyPart {
    fn stored(&self, column: &Column) -> Stored {
        match (self, column.kind) {
            (Self::Bytes(bytes), _) => Stored::Bytes(bytes.clone()),
            (&Self::Number(units), ColumnType::Decimal { scale, .. }) => {
                Stored::Decimal(synod_transactions::Decimal { units, scale })
            }
            (&Self::Number(units), _) => Stored::Int(units as i64),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Side {
    Before,
    After,
}

/// A place between two values of a key column. With boundaries for ends, open and closed intervals need no
/// separate cases.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Boundary {
    Lowest,
    At(KeyPart, Side),
    Highest,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Interval(Boundary, Boundary);

const EVERYTHING: Interval = Interval(Boundary::Lowest, Boundary::Highest);

impl Interval {
    fn around(part: KeyPart) -> Self {
        Self(Boundary::At(part.clone(), Side::Before), Boundary::At(part, Side::After))
    }

    /// The memory that it takes, and so what it may cost to compare.
    fn bytes(&self) -> usize {
        let string =
            |cut: &Boundary| if let Boundary::At(KeyPart::Bytes(bytes), _) = cut { bytes.len() } else { 0 };
        size_of::<Self>() + string(&self.0) + string(&self.1)
    }

    fn point(&self) -> Option<&KeyPart> {
        match self {
            Self(Boundary::At(low, Side::Before), Boundary::At(high, Side::After)) if low == high => {
                Some(low)
            }
            _ => None,
        }
    }
}

/// Sorts the intervals, drops the empty ones and joins those that overlap.
fn union(mut intervals: Vec<Interval>) -> Vec<Interval> {
    intervals.retain(|Interval(low, high)| low < high);
    intervals.sort_unstable();
    intervals.dedup_by(|next, kept| {
        let overlaps = next.0 <= kept.1;
        if overlaps && next.1 > kept.1 {
            kept.1 = next.1.clone();
        }
        overlaps
    });
    intervals
}

fn intersection(mut left: &[Interval], mut right: &[Interval]) -> Vec<Interval> {
    let mut shared = Vec::new();
    while let ([a, rest_of_left @ ..], [b, rest_of_right @ ..]) = (left, right) {
        let (low, high) = ((&a.0).max(&b.0), (&a.1).min(&b.1));
        if low < high {
            shared.push(Interval(low.clone(), high.clone()));
        }
        if a.1 < b.1 { left = rest_of_left } else { right = rest_of_right }
    }
    shared
}

/// Finds the values of one column for which a filter can be true.
struct Narrower<'n> {
    index: usize,
    column: &'n Column,
    scope: Scope<'n>,
}

impl Narrower<'_> {
    fn narrow(&self, filter: &Expr<'_>) -> Result<Vec<Interval>> {
        let is_column = |expr: &Expr<'_>| matches!(expr, Expr::Column(index) if *index == self.index);
        let mut either = Vec::new();
        match filter {
            Expr::List(Listed::And, terms) => {
                return terms.iter().try_fold(vec![EVERYTHING], |all, term| {
                    work::spend(all.iter().map(Interval::bytes).sum())?;
                    Ok(intersection(&all, &self.narrow(term)?))
                });
            }
            Expr::List(Listed::Between, list) if is_column(&list[0]) => {
                let low = self.compared(Comparison::GreaterOrEqual, &list[1])?;
                let high = self.compared(Comparison::LessOrEqual, &list[2])?;
                either.extend(low.zip(high).map(|(low, high)| Interval(low.0, high.1)));
            }
            Expr::List(Listed::Or, terms) => {
                for term in terms {
                    either.append(&mut self.narrow(term)?);
                }
            }
            Expr::List(Listed::In, list) if is_column(&list[0]) => {
                for item in &list[1..] {
                    either.extend(self.compared(Comparison::Equal, item)?);
                }
            }
            Expr::Among(subject, values) if is_column(subject) => {
                for value in values {
                    either.push(self.locate(value)?.unwrap_or(EVERYTHING));
                }
            }
            Expr::Compare(comparison, pair) if is_column(&pair[0]) => {
                either.extend(self.compared(*comparison, &pair[1])?)
            }
            Expr::Compare(comparison, pair) if is_column(&pair[1]) => {
                either.extend(self.compared(mirrored(*comparison), &pair[0])?);
            }
            _ => either.push(EVERYTHING),
        }
        work::spend(either.iter().map(Interval::bytes).sum())?;
        Ok(union(either))
    }

    /// Where `column <comparison> operand` can hold; `None` if nowhere, as keys are never `NULL`.
    fn compared(&self, comparison: Comparison, operand: &Expr<'_>) -> Result<Option<Interval>> {
        if !operand.is_constant() {
            return Ok(Some(EVERYTHING));
        }
        let value = operand.evaluate(self.scope)?;
        if value.is_null() {
            return Ok(None);
        }
        let Some(Interval(below, above)) = self.locate(&value)? else { return Ok(Some(EVERYTHING)) };
        Ok(Some(match comparison {
            Comparison::Equal | Comparison::NullSafeEqual => Interval(below, above),
            Comparison::NotEqual => EVERYTHING,
            Comparison::Less => Interval(Boundary::Lowest, below),
            Comparison::LessOrEqual => Interval(Boundary::Lowest, above),
            Comparison::Greater => Interval(above, Boundary::Highest),
            Comparison::GreaterOrEqual => Interval(below, Boundary::Highest),
        }))
    }

    /// The boundaries just below and just above `value`, which are the same if no key can equal it. Returns
    /// `None` if the comparison does not follow the key's order.
    fn locate(&self, value: &Value<'_>) -> Result<Option<Interval>> {
        work::allocate(size_of::<Interval>() + value.string_bytes())?;
        let scale = match (self.column.kind, value) {
            (ColumnType::Int | ColumnType::BigInt, &Value::Int(int)) => {
                return Ok(Some(Interval::around(KeyPart::Number(int.into()))));
            }
            (ColumnType::Int | ColumnType::BigInt, _) => None,
            (ColumnType::Decimal { scale, .. }, _) => Some(scale),
            (_, Value::Bytes(bytes)) => {
                return Ok(Some(Interval::around(KeyPart::Bytes(Bytes::copy_from_slice(bytes)))));
            }
            _ => return Ok(None),
        };
        let number = Number::of(value, self.scope.strictness)?.filter(|number| match number {
            Number::Double(double) => scale.is_none() && (1e-9..EXACT_DOUBLES).contains(&double.abs()),
            _ => true,
        });
        let Some(number) = number.and_then(Number::to_decimal) else { return Ok(None) };
        let floor = number.floor(scale.unwrap_or(0));
        let units = floor
            .and_then(|floor| floor.units())
            .filter(|&units| scale.is_some() || i64::try_from(units).is_ok());
        let cut = match units {
            Some(units) if floor == Some(number) => {
                return Ok(Some(Interval::around(KeyPart::Number(units))));
            }
            Some(units) => Boundary::At(KeyPart::Number(units), Side::After),
            None if number.is_negative() => Boundary::Lowest,
            None => Boundary::Highest,
        };
        Ok(Some(Interval(cut.clone(), cut)))
    }
}

/// The comparison that says the same with its operands swapped.
fn mirrored(comparison: Comparison) -> Comparison {
    match comparison {
        Comparison::Less => Comparison::Greater,
        Comparison::LessOrEqual => Comparison::GreaterOrEqual,
        Comparison::Greater => Comparison::Less,
        Comparison::GreaterOrEqual => Comparison::LessOrEqual,
        symmetric => symmetric,
    }
}
