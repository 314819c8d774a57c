//! The functions that ask the session or the cluster, and `SET`, which tells the session.

use synod_transactions::Error as StoreError;
use synod_types::{Position, TxnId};
use tokio::task::coop::consume_budget;

use super::Session;
use super::transaction::State;
use crate::error::{Error, Result, quote};
use crate::limits::work;
use crate::plan::{self, Binding, Register, Scope};
use crate::syntax::Parameters;
use crate::syntax::ast::{ExprKind, Function, Setting};
use crate::value::Strictness;
use crate::{SERVER_VERSION, Value};

impl Session {
    /// A value for each register; `NULL` for those of aggregates.
    pub(super) async fn call_functions(
        &mut self,
        registers: &[Register<'_>],
        parameters: &Parameters<'_>,
        snapshot: Option<Position>,
    ) -> Result<Vec<Value<'static>>> {
        let mut values = Vec::with_capacity(registers.len());
        for register in registers {
            consume_budget().await;
            let value = match register {
                Register::Aggregate(..) => Value::Null,
                Register::Call(_, Some(id)) => {
                    let scope = Scope::new(parameters, &values, Strictness::Lenient);
                    let (id, _charge) = work::build(|| id.evaluate(scope)).await?;
                    Box::pin(self.txn_status(&id)).await?
                }
                Register::Call(function, None) => self.function(*function, snapshot)?,
            };
            values.push(value);
        }
        Ok(values)
    }

    fn function(&mut self, function: Function, snapshot: Option<Position>) -> Result<Value<'static>> {
        Ok(match function {
            Function::Database => self.database.clone().map_or(Value::Null, Value::from),
            Function::User => format!("{}@{}", self.login().user, self.login().host).into(),
            Function::Version => SERVER_VERSION.into(),
            Function::ConnectionId => Value::Int(self.login().connection_id.into()),
            Function::TxnId => self.txn_id()?.to_string().into(),
            Function::TxnStatus => return Err(Error::argument_count("synod_txn_status")),
            Function::Position => snapshot.unwrap_or_else(|| self.admission.engine().position()).0.into(),
            Function::LastCommit => self.last_commit.0.into(),
            Function::Role => if self.admission.primary().is_some() { "primary" } else { "replica" }.into(),
        })
    }

    fn txn_id(&mut self) -> Result<TxnId> {
        self.login().check_may_write()?;
        let reservation = match self.reservation.take() {
            Some(reservation) => reservation,
            None => {
                self.admission.primary().ok_or(StoreError::NotPrimary)?.reserve(self.login().user.clone())?
            }
        };
        self.control().watch_fence(reservation.fence_probe());
        Ok(self.reservation.insert(reservation).id())
    }

    async fn txn_status(&self, id: &Value<'_>) -> Result<Value<'static>> {
        if id.is_null() {
            return Ok(Value::Null);
        }
        let id = quote(&id.text())
            .parse()
            .map_err(|why| Error::bad_arguments(&format!("synod_txn_status: {why}")))?;
        Ok(self.runtime.outcome(id, self.login().confined_to(), self.variables.wait).await.to_string().into())
    }

    /// Applies all the settings or none. Returns the position of the commit, if it caused one.
    pub(super) async fn set(
        &mut self,
        settings: &[Setting<'_>],
        parameters: &Parameters<'_>,
    ) -> Result<Option<Position>> {
        let mut variables = self.variables.clone();
        let mut commits = false;
        for setting in settings {
            consume_budget().await;
            let was_manual = !variables.autocommit;
            match setting {
                Setting::Variable { name, value } if value.kind == ExprKind::Default => {
                    variables.set_default(name)?
                }
                Setting::Variable { name, value } => {
                    let catalog = self.admission.engine().catalog();
                    let context = self.context(&catalog, Binding::Values(parameters.values));
                    let ((expr, registers), _charge) =
                        work::build(|| plan::constant(&context, value)).await?;
                    let registers = self.call_functions(&registers, parameters, None).await?;
                    let scope = Scope::new(parameters, &registers, Strictness::Strict);
                    work::step(|| variables.set(name, &expr.evaluate(scope)?)).await?;
                }
                Setting::Names { charset, collation } => {
                    variables.set_names(charset, collation.as_deref())?
                }
                Setting::Isolation(level) => variables.set("transaction_isolation", &Value::from(*level))?,
                Setting::Access { read_only, session: true } => variables.set_read_only(*read_only),
                Setting::Access { .. } if !matches!(self.state, State::Idle) => {
                    return Err(Error::in_transaction());
                }
                Setting::Access { read_only, .. } => variables.next_read_only = Some(*read_only),
            }
            commits |= was_manual && variables.autocommit;
        }
        // A driver sends no `ROLLBACK` before the first table, so this may be all that shows a connection's return to its pool.
        if commits && matches!(self.state, State::Idle) {
            self.reservation.iter_mut().for_each(|it| it.cast_doubt());
        }
        let position = if commits { self.commit_implicitly().await? } else { None };
        self.variables = variables;
        Ok(position)
    }
}
