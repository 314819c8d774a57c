//! Turns matching rows into a result set: aggregates, `LIMIT`, and the selected expressions.

use std::cmp::Ordering;

use tokio::task::coop::consume_budget;

use crate::error::{Error, Result};
use crate::plan::{Scope, Select, Slot};
use crate::syntax::ast::{Aggregate, Arithmetic};
use crate::value::{Decimal, calculate};
use crate::{MAX_PACKET_BYTES, Sink, Status, Value};

/// A row is buffered whole. This is room for any stored row, but not for thousands of copies of it.
const MAX_ROW_BYTES: usize = 2 * MAX_PACKET_BYTES;

pub struct Output<'o, S> {
    select: &'o Select<'o>,
    sink: &'o mut S,
    /// The heading waits for the first row, so that an early failure is a plain error.
    heading: Option<Status>,
    skip: u64,
    left: u64,
    /// The statement's slots, with each aggregate's value so far.
    totals: Vec<Value<'static>>,
}

impl<'o, S: Sink> Output<'o, S> {
    pub fn new(select: &'o Select<'o>, slots: &[Value<'static>], status: Status, sink: &'o mut S) -> Self {
        let start = |(slot, value): (&Slot<'_>, &Value<'static>)| match slot {
            Slot::Aggregate(Aggregate::Count, _) => Value::Int(0),
            _ => value.clone(),
        };
        let totals =
            if select.aggregated { select.slots.iter().zip(slots).map(start).collect() } else { Vec::new() };
        Self {
            select,
            sink,
            heading: Some(status),
            skip: select.rows.offset,
            left: select.rows.limit,
            totals,
        }
    }

    /// Whether no further row can change the result.
    pub fn is_complete(&self) -> bool {
        self.left == 0
    }

    pub async fn push(&mut self, scope: Scope<'_>) -> Result<()> {
        consume_budget().await;
        if self.select.aggregated {
            return self.accumulate(scope);
        }
        self.emit(scope)?;
        if self.sink.is_full() {
            self.sink.flush().await.map_err(|_| Error::disconnected())?;
        }
        Ok(())
    }

    /// After this, the result set lacks only its end.
    pub fn finish(mut self, scope: Scope<'_>) -> Result<()> {
        if self.select.aggregated {
            let totals = std::mem::take(&mut self.totals);
            self.emit(Scope::new(&totals, scope.strictness))?;
        }
        self.start();
        Ok(())
    }

    fn start(&mut self) {
        if let Some(status) = self.heading.take() {
            self.sink.columns(&self.select.columns, status);
        }
    }

    fn emit(&mut self, scope: Scope<'_>) -> Result<()> {
        if self.skip > 0 {
            self.skip -= 1;
        } else if self.left > 0 {
            self.left -= 1;
            let (mut row, mut bytes) = (Vec::with_capacity(self.select.outputs.len()), 0);
            for output in &self.select.outputs {
                let value = output.evaluate(scope)?;
                bytes += if let Value::Bytes(string) = &value { string.len() } else { 0 };
                if bytes > MAX_ROW_BYTES {
                    return Err(Error::result_too_large());
                }
                row.push(value);
            }
            self.start();
            self.sink.row(&row);
        }
        Ok(())
    }

    fn accumulate(&mut self, scope: Scope<'_>) -> Result<()> {
        for (slot, total) in self.select.slots.iter().zip(&mut self.totals) {
            let Slot::Aggregate(aggregate, argument) = slot else { continue };
            let value = argument.as_ref().map_or(Ok(Value::Int(1)), |argument| argument.evaluate(scope))?;
            if value.is_null() {
                continue;
            }
            let add = |sum: &Value<'_>, term| {
                calculate(Arithmetic::Add, [sum, term], scope.strictness, b"an aggregate")
            };
            let beats = |wanted| {
                Ok::<_, Error>(value.compare(total, scope.strictness)?.is_none_or(|order| order == wanted))
            };
            *total = match aggregate {
                Aggregate::Count => add(total, &Value::Int(1))?,
                // Starting from a decimal makes a sum of integers one too, so it cannot overflow.
                Aggregate::Sum if total.is_null() => add(&Value::Decimal(Decimal::new(0, 0)), &value)?,
                Aggregate::Sum => add(total, &value)?,
                Aggregate::Min if beats(Ordering::Less)? => value.into_owned(),
                Aggregate::Max if beats(Ordering::Greater)? => value.into_owned(),
                Aggregate::Min | Aggregate::Max => continue,
            };
        }
        Ok(())
    }
}
