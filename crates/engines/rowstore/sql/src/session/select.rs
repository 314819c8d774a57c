//! `SELECT`: without a table, from a snapshot, or `FOR UPDATE`.

use synod_types::Position;

use super::transaction::Open;
use super::{Session, StatementCall};
use crate::error::Result;
use crate::limits::work;
use crate::plan::{self, Binding, Register, RowSelection, Scope, Select};
use crate::run::{self, Output};
use crate::syntax::Parameters;
use crate::syntax::ast::{self, Function};
use crate::value::Strictness;
use crate::{Done, Sink, Status, Value};

impl Session {
    pub(super) async fn select(
        &mut self,
        select: &ast::Select<'_>,
        call: StatementCall<'_, impl Sink>,
    ) -> Result<()> {
        let locking = select.locks();
        // Wait before resolving names, so that they are as fresh as the rows.
        if locking {
            self.check_writable()?;
            self.reach_min_position().await?;
        } else if select.source.is_some() {
            self.catch_up_for_snapshot().await?;
        }
        self.refresh_catalog();
        let limit =
            Some(self.variables.select_limit).filter(|&it| it < u64::MAX && select.selection.limit.is_none());
        let (parameters, mut fresh) = (call.parameters, None);
        let plan = match call.planned.select(self.catalog.position()).filter(|_| limit.is_none()) {
            Some(cached) => cached,
            None => {
                let context = self.context(&self.catalog, Binding::Values(parameters.values));
                let planned = work::build(|| plan::select(&context, select)).await;
                if locking && planned.is_err() {
                    // A deposed primary would deny a name that its successor has made.
                    Box::pin(self.confirm()).await?;
                }
                let (plan, _charge) = fresh.insert(planned?);
                plan.rows.limit = limit.unwrap_or(plan.rows.limit);
                &*plan
            }
        };
        if !call.more_results {
            // Only then does the client hear the new ID before anything can commit under it.
            self.reservation.take_if(|it| it.is_doubtful() && !it.is_fenced() && asks_id(&plan.registers));
        }
        let (mut status, mut position) = (self.status_in(&call), None);
        status.holds_id |= asks_id(&plan.registers);
        if plan.table.is_some() || asks_position(&plan.registers) {
            if plan.table.is_none() {
                self.catch_up_for_snapshot().await?;
            }
            let mut open = self.enter();
            (status.in_transaction, status.read_only_transaction) =
                (open.lasting, open.lasting && open.read_only);
            let read = match locking {
                true => Box::pin(self.read_locking(&mut open, plan, parameters, status, call.sink)).await,
                false => self.read_snapshot(&mut open, plan, parameters, status, call.sink).await,
            };
            self.leave(open);
            position = Some(read?);
        } else {
            let registers = self.call_functions(&plan.registers, parameters, None).await?;
            without_table(plan, parameters, &registers, status, call.sink).await?;
        }
        call.sink.end(&Done { status, position, ..Done::default() });
        Ok(())
    }

    async fn read_snapshot(
        &mut self,
        open: &mut Open,
        plan: &Select<'_>,
        parameters: &Parameters<'_>,
        status: Status,
        sink: &mut impl Sink,
    ) -> Result<Position> {
        let position = open.txn.snapshot().await?;
        // The transaction's own writes show through its snapshot, and so does what they rest on.
        open.txn.wait_for_dependencies().await?;
        let registers = self.call_functions(&plan.registers, parameters, Some(position)).await?;
        let Some(table) = &plan.table else {
            return without_table(plan, parameters, &registers, status, sink).await.map(|()| position);
        };
        let scope = Scope::new(parameters, &registers, Strictness::Lenient);
        let mut output = Output::new(plan, &registers, status, sink);
        run::read_rows(&mut open.txn, table, plan, scope, &mut output).await?;
        output.finish(scope).await.map(|()| position)
    }

    /// Runs `SELECT ... FOR UPDATE`. No row is sent before all are locked, chosen and confirmed, so one
    /// wait serves them all. If the request goes on, so does the transaction, and that wait is put off.
    async fn read_locking(
        &mut self,
        open: &mut Open,
        plan: &Select<'_>,
        parameters: &Parameters<'_>,
        status: Status,
        sink: &mut impl Sink,
    ) -> Result<Position> {
        let table = plan.table.as_ref().expect("only a table's rows are locked");
        let mut registers = self.call_functions(&plan.registers, parameters, None).await?;
        let wanted = match plan.rows.limit {
            0 => 0,
            _ if plan.aggregated => u64::MAX,
            limit => plan.rows.offset.saturating_add(limit),
        };
        open.locked = true;
        open.txn.start_statement();
        let scope = Scope::new(parameters, &registers, Strictness::Lenient);
        let locked = match run::lock_rows(&mut open.txn, table, &plan.rows, wanted, &[], scope).await {
            Err(error) if error.ends_transaction() => return Err(error),
            Ok(locked) if status.more_results && open.lasting => {
                self.withhold(open, sink);
                locked
            }
            locked => self.confirm_locked_rows(open).await.and(locked)?,
        };
        let position = self.admission.engine().position().max(open.txn.rests_on());
        for (register, value) in plan.registers.iter().zip(&mut registers) {
            if asks_position(std::slice::from_ref(register)) {
                *value = position.0.into();
            }
        }
        let scope = Scope::new(parameters, &registers, Strictness::Lenient);
        let mut output = Output::new(plan, &registers, status, sink);
        for lock in locked.matching {
            if output.buffer(scope.at(&run::values_of(&open.txn, lock))).await? {
                self.confirm_withheld().await?;
                output.flush().await?;
            }
        }
        output.finish(scope).await.map(|()| position)
    }
}

fn asks_position(registers: &[Register<'_>]) -> bool {
    registers.iter().any(|register| matches!(register, Register::Call(Function::Position, _)))
}

async fn without_table(
    plan: &Select<'_>,
    parameters: &Parameters<'_>,
    registers: &[Value<'static>],
    status: Status,
    sink: &mut impl Sink,
) -> Result<()> {
    let (scope, RowSelection { filter, .. }) =
        (Scope::new(parameters, registers, Strictness::Lenient), &plan.rows);
    let mut output = Output::new(plan, registers, status, sink);
    if work::step(|| filter.as_ref().map_or(Ok(Some(true)), |filter| filter.truth(scope))).await?
        == Some(true)
    {
        output.push(scope).await?;
    }
    output.finish(scope).await
}

fn asks_id(registers: &[Register]) -> bool {
    registers.iter().any(|it| matches!(it, Register::Call(Function::TxnId, _)))
}
