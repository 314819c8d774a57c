//! Turns matching rows into a result set: aggregates, `LIMIT`, and the selected expressions.

use std::cmp::Ordering;

use synod_transactions::Collation;
use tokio::task::coop::consume_budget;

use crate::error::{Error, Result};
use crate::limits::{Charge, work};
use crate::plan::{Expr, Register, Scope, Select};
use crate::syntax::ast::{Aggregate, Arithmetic};
use crate::value::{Decimal, calculate};
use crate::{MAX_PACKET_BYTES, Sink, Status, Value};

/// The largest row of a result, which is buffered whole. There is room for any stored row, but not for
/// thousands of copies of it.
const MAX_ROW_BYTES: usize = 2 * MAX_PACKET_BYTES;

pub struct Output<'o, S> {
    select: &'o Select<'o>,
    sink: &'o mut S,
    /// The heading waits for the first row, so that an early failure is a plain error.
    heading: Option<Status>,
    skip: u64,
    left: u64,
    /// The statement's registers, with each aggregate's value so far.
    totals: Vec<Value<'static>>,
    /// The length of the strings among them, which is charged for.
    total_bytes: usize,
    charge: Charge,
}

impl<'o, S: Sink> Output<'o, S> {
    pub fn new(
        select: &'o Select<'o>,
        registers: &[Value<'static>],
        status: Status,
        sink: &'o mut S,
    ) -> Self {
        let start = |(register, value): (&Register<'_>, &Value<'static>)| match register {
            Register::Aggregate(Aggregate::Count, ..) => Value::Int(0),
            _ => value.clone(),
        };
        let totals = if select.aggregated {
            select.registers.iter().zip(registers).map(start).collect()
        } else {
            Vec::new()
        };
        Self {
            select,
            sink,
            heading: Some(status),
            skip: select.rows.offset,
            left: select.rows.limit,
            total_bytes: totals.iter().map(Value::string_bytes).sum(),
            charge: Charge::default(),
            totals,
        }
    }

    /// Whether no further row can change the result.
    pub fn is_complete(&self) -> bool {
        self.left == 0
    }

    pub async fn push(&mut self, scope: Scope<'_>) -> Result<()> {
        if self.buffer(scope).await? { self.flush().await } else { Ok(()) }
    }

    /// Like [`push`](Self::push), but sends nothing. Returns whether it is time to [`flush`](Self::flush).
    pub async fn buffer(&mut self, scope: Scope<'_>) -> Result<bool> {
        consume_budget().await;
        if self.select.aggregated {
            return self.accumulate(scope).await.map(|()| false);
        }
        self.emit(scope).await.map(|()| self.sink.is_full())
    }

    pub async fn flush(&mut self) -> Result<()> {
        self.sink.flush().await.map_err(|_| Error::disconnected())
    }

    /// After this, the result set lacks only its end.
    pub async fn finish(mut self, scope: Scope<'_>) -> Result<()> {
        if self.select.aggregated {
            let totals = std::mem::take(&mut self.totals);
            self.emit(Scope { row: &[], registers: &totals, ..scope }).await?;
        }
        self.start();
        Ok(())
    }

    fn start(&mut self) {
        if let Some(status) = self.heading.take() {
            self.sink.columns(&self.select.columns, status);
        }
    }

    async fn emit(&mut self, scope: Scope<'_>) -> Result<()> {
        if self.skip > 0 {
            self.skip -= 1;
        } else if self.left > 0 {
            self.left -= 1;
            let select = self.select;
            let (row, _charge) = work::build(|| evaluate_row(&select.outputs, scope)).await?;
            self.start();
            self.sink.row(&row);
        }
        Ok(())
    }

    async fn accumulate(&mut self, scope: Scope<'_>) -> Result<()> {
        for (register, total) in self.select.registers.iter().zip(&mut self.totals) {
            let Register::Aggregate(aggregate, argument, collation) = register else { continue };
            if let Some(next) =
                work::step(|| next_total(*aggregate, argument.as_ref(), *collation, total, scope)).await?
            {
                self.total_bytes = self.total_bytes - total.string_bytes() + next.string_bytes();
                self.charge.resize(self.total_bytes)?;
                *total = next;
            }
        }
        Ok(())
    }
}

fn evaluate_row<'v>(outputs: &'v [Expr<'_>], scope: Scope<'v>) -> Result<Vec<Value<'v>>> {
    let (mut row, mut bytes) = (Vec::with_capacity(outputs.len()), 0);
    for output in outputs {
        let value = output.evaluate(scope)?;
        bytes += value.string_bytes();
        if bytes > MAX_ROW_BYTES {
            return Err(Error::result_too_large());
        }
        // The value is charged for, because the sink is about to copy it.
        work::allocate(value.string_bytes())?;
        row.push(value);
    }
    Ok(row)
}

/// An aggregate's value after one more row, if the row changes it.
fn next_total(
    aggregate: Aggregate,
    argument: Option<&Expr<'_>>,
    collation: Collation,
    total: &Value<'_>,
    scope: Scope<'_>,
) -> Result<Option<Value<'static>>> {
    work::spend(work::NODE)?;
    let value = argument.map_or(Ok(Value::Int(1)), |argument| argument.evaluate(scope))?;
    if value.is_null() {
        return Ok(None);
    }
    let add = |sum: &Value<'_>, term| {
        calculate(Arithmetic::Add, [sum, term], scope.strictness, || b"an aggregate".into())
    };
    let beats = |wanted| {
        let order = value.sort_key(collation)?.compare(&total.sort_key(collation)?, scope.strictness)?;
        Ok::<_, Error>(order.is_none_or(|order| order == wanted))
    };
    Ok(Some(match aggregate {
        Aggregate::Count => add(total, &Value::Int(1))?,
        // Starting from a decimal makes a sum of integers one too, so it cannot overflow.
        Aggregate::Sum if total.is_null() => add(&Value::Decimal(Decimal::new(0, 0)), &value)?,
        Aggregate::Sum => add(total, &value)?,
        Aggregate::Min if beats(Ordering::Less)? => value.into_owned(),
        Aggregate::Max if beats(Ordering::Greater)? => value.into_owned(),
        Aggregate::Min | Aggregate::Max => return Ok(None),
    }))
}
