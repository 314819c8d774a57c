//! One connection: it takes a payment, and tries it until it has committed exactly once.

use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use synod_mysql_protocol::client::Error;
use tokio::time::sleep;

use super::worker::{DuePayment, Worker};
use crate::Style;
use crate::connection::{Connection, code};
use crate::servers::within;
use crate::tally::PaymentState;
use crate::workload::{BALANCE_READ, SEPARATOR};

/// Waits before connecting again are drawn from this range, so that connections do not move in step.
const REDIAL_MILLISECONDS: std::ops::Range<u64> = 5..50;

/// The wait after the server says that it is overloaded.
const BACK_OFF: Duration = Duration::from_millis(10);

pub struct Payer {
    worker: Rc<Worker>,
    /// The payment in hand. It stays here across failures and reconnections until it has committed.
    payment: Option<DuePayment>,
    sql: Vec<u8>,
    has_connected: bool,
}

impl Payer {
    pub fn new(worker: Rc<Worker>) -> Self {
        Self { worker, payment: None, sql: Vec::new(), has_connected: false }
    }

    pub async fn run(mut self) {
        let mut servers = self.worker.server.subscribe();
        while self.payment.is_some() || !self.worker.is_finished() {
            let server = *servers.borrow_and_update();
            tokio::select! {
                biased;
                () = self.use_server(server) => {}
                _ = servers.changed() => {}
            }
        }
    }

    /// Makes payments over one connection, until that fails or the run ends.
    async fn use_server(&mut self, server: usize) {
        let run = &self.worker.run;
        match run.servers.connect(server).await {
            Ok(mut connection) => {
                if !std::mem::replace(&mut self.has_connected, true) {
                    run.connected.fetch_add(1, Relaxed);
                }
                while let Some(due) = self.next_payment(&mut connection).await {
                    if self.try_payment(due, &mut connection).await.is_err() {
                        return;
                    }
                }
            }
            Err(error) => {
                *run.last_refusal.lock() = error.to_string();
                sleep(Duration::from_millis(rand::random_range(REDIAL_MILLISECONDS))).await;
                self.worker.wait_for_server().await;
            }
        }
    }

    async fn next_payment(&mut self, connection: &mut Connection) -> Option<DuePayment> {
        if self.payment.is_none() {
            let due = tokio::select! {
                biased;
                due = self.worker.take() => due?,
                () = connection.closed() => return None,
            };
            self.worker.run.workload.write_sql(self.worker.share.id(due.index), &mut self.sql);
            self.payment = Some(due);
        }
        self.payment
    }

    /// Makes one attempt. Fails if the connection is of no more use.
    async fn try_payment(&mut self, due: DuePayment, connection: &mut Connection) -> Result<(), Error> {
        let (worker, limit) = (&*self.worker, self.worker.run.servers.timeout);
        let record = |outcome| worker.outcomes.borrow_mut().set(due.index, outcome);
        let before = worker.outcomes.borrow().get(due.index);
        // This is recorded before sending, because the attempt may be abandoned at any point.
        record(PaymentState::Unknown);

        let Err(error) = within(limit, self.send(connection)).await else {
            record(PaymentState::Committed);
            worker.acknowledge(due);
            self.payment = None;
            return Ok(());
        };
        *worker.tally().errors.entry(error.code()).or_default() += 1;
        match error.code() {
            Some(code::DUPLICATE_KEY) => {
                record(PaymentState::Committed);
                worker.recover(due, before);
                self.payment = None;
            }
            Some(code::DEADLOCK | code::WAIT_RAN_OUT | code::CHANGED_SINCE_READ) => record(before),
            Some(code::BUSY) => {
                record(before);
                sleep(BACK_OFF).await;
            }
            Some(code::NOT_PRIMARY) => {
                record(before);
                return Err(error);
            }
            None | Some(code::OUTCOME_UNKNOWN) => return Err(error),
            Some(_) => {
                sleep(BACK_OFF).await;
                return Err(error);
            }
        }
        within(limit, connection.query("ROLLBACK")).await.map(drop)
    }

    async fn send(&self, connection: &mut Connection) -> Result<(), Error> {
        if self.worker.run.args.style == Style::Oneshot {
            return connection.query_each(&self.sql, |_| {}).await.map(drop);
        }
        let mut balance = String::new();
        for statement in self.sql.split(|&byte| byte == SEPARATOR) {
            let parts: Vec<_> = statement.trim_ascii_start().split(|&byte| byte == BALANCE_READ).collect();
            let statement = parts.join(balance.as_bytes());
            connection
                .query_each(statement, |row| balance = row[0].as_i64().unwrap_or(0).to_string())
                .await?;
        }
        Ok(())
    }
}
