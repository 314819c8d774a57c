//! One connection: it takes a payment, and tries it until it has committed exactly once.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use synod_mysql_protocol::Value;
use synod_mysql_protocol::client::Error;
use tokio::time::sleep;

use super::worker::{DuePayment, Worker};
use crate::Style;
use crate::connection::{Connection, Prepared, code};
use crate::servers::within;
use crate::tally::PaymentState;
use crate::workload::{Payment, Statement};

/// Waits before connecting again are drawn from this range, so that connections do not move in step.
const REDIAL_MILLISECONDS: std::ops::Range<u64> = 5..50;

/// The wait after the server says that it is overloaded.
const BACK_OFF: Duration = Duration::from_millis(10);

pub struct Payer {
    worker: Rc<Worker>,
    /// The payment in hand. It stays here across failures and reconnections until it has committed.
    payment: Option<DuePayment>,
    sql: Vec<u8>,
    /// What the present connection has prepared, by the place in a payment. The read has no place.
    prepared: BTreeMap<Option<usize>, Prepared>,
    has_connected: bool,
}

impl Payer {
    pub fn new(worker: Rc<Worker>) -> Self {
        Self { worker, payment: None, sql: Vec::new(), prepared: BTreeMap::new(), has_connected: false }
    }

    pub async fn run(mut self) {
        let mut servers = self.worker.run.server.subscribe();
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
                self.prepared.clear();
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
            self.payment = Some(due);
        }
        self.payment
    }

    /// Makes one attempt. Fails if the connection is of no more use.
    async fn try_payment(&mut self, due: DuePayment, connection: &mut Connection) -> Result<(), Error> {
        let (worker, limit) = (self.worker.clone(), self.worker.run.servers.timeout);
        let record = |outcome| worker.outcomes.borrow_mut().set(due.index, outcome);
        let before = worker.outcomes.borrow().get(due.index);
        // This is recorded before sending, because the attempt may be abandoned at any point.
        record(PaymentState::Unknown);

        let Err(error) = within(limit, self.send(due, connection)).await else {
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

    async fn send(&mut self, due: DuePayment, connection: &mut Connection) -> Result<(), Error> {
        let worker = self.worker.clone();
        let workload = &worker.run.workload;
        let payment = workload.payment(worker.share.id(due.index));
        if workload.is_read(payment.id) {
            let rows = self.round_trip(connection, (None, &workload.script.read), &payment, 0).await?;
            worker.run.misread.fetch_add((!workload.is_right_answer(&payment, &rows)).into(), Relaxed);
            return Ok(());
        }
        let mut balance = 0;
        for (place, statement) in workload.script.payment.iter().enumerate() {
            let rows = self.round_trip(connection, (Some(place), statement), &payment, balance).await?;
            balance = rows.first().and_then(|row| row[0].as_i64()).unwrap_or(0);
        }
        Ok(())
    }

    async fn round_trip(
        &mut self,
        connection: &mut Connection,
        (place, statement): (Option<usize>, &Statement),
        payment: &Payment,
        balance_read: i64,
    ) -> Result<Vec<Vec<Value>>, Error> {
        let args = &self.worker.run.args;
        if args.style != Style::Prepared || !statement.has_gaps() {
            statement.write(payment, balance_read, &mut self.sql);
            return Ok(connection.query(&self.sql).await?.rows);
        }
        let values = statement.values(payment, balance_read);
        let prepared = match self.prepared.entry(place) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                new.insert(connection.prepare(&statement.with_parameters(args.protocol()), &values).await?)
            }
        };
        connection.execute(prepared, &values).await
    }
}
