//! The stores that are being compared, and how they come to have snapshots at one position.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::de::DeserializeOwned;
use synod_net::{Connection, Credentials, dial};
use synod_types::{MemberId, Position};

use super::VerifyError;
use super::serve::{Request, SnapshotState, Taking};
use crate::lineage::Lineages;
use crate::port::protocol::Call;

/// How long a store may take over one answer.
const ANSWER_WITHIN: Duration = Duration::from_secs(30);

/// Each question goes to all of them at once. After an error they are out of step, and of no more use.
pub(crate) struct Participants {
    stores: BTreeMap<MemberId, Connection>,
    /// How long a store may stay behind the others without advancing.
    patience: Duration,
    /// How far ahead of the foremost store the last snapshot had to be asked for.
    margin: u64,
    /// The store that was furthest behind when they last said where they are.
    hindmost: Option<MemberId>,
    /// Those of the rows in the last snapshots.
    pub lineages: Lineages,
}

pub(crate) async fn call(
    credentials: &Credentials,
    member: MemberId,
    address: &str,
) -> Result<Connection, synod_net::Error> {
    dial(credentials, address, Some(member), &Call::Verify, None).await
}

impl Participants {
    pub fn new(patience: Duration) -> Self {
        Self { stores: BTreeMap::new(), patience, margin: 0, hindmost: None, lineages: Lineages::default() }
    }

    pub fn add(&mut self, member: MemberId, connection: Connection) {
        self.stores.insert(member, connection);
    }

    /// In the order of their answers.
    pub fn members(&self) -> Vec<MemberId> {
        self.stores.keys().copied().collect()
    }

    pub fn hindmost(&self) -> MemberId {
        self.hindmost.unwrap_or_else(|| self.members()[0])
    }

    pub async fn ask<T: DeserializeOwned>(&mut self, request: &Request) -> Result<Vec<T>, VerifyError> {
        self.stores.values().for_each(|connection| connection.sender.post(request));
        let mut answers = Vec::new();
        for (&member, connection) in &mut self.stores {
            answers.push(receive(member, connection).await?);
        }
        Ok(answers)
    }

    pub async fn ask_one<T: DeserializeOwned>(
        &mut self,
        member: MemberId,
        request: &Request,
    ) -> Result<T, VerifyError> {
        let connection = self.stores.get_mut(&member).expect("it takes part");
        connection.sender.post(request);
        receive(member, connection).await
    }

    /// Has all stores take a snapshot at one position, which must be ahead of them all. If a store passes it
    /// before it is asked, the next try is further ahead. If writes stop short of it, the next try is where
    /// they stopped.
    pub async fn take_snapshots(&mut self) -> Result<Position, VerifyError> {
        let mut target = Position(0);
        let mut hindmost_before = Position(0);
        let mut foremost_before = Position(0);
        let mut hindmost_moved = Instant::now();
        loop {
            let answers: Vec<Taking> = self.ask(&Request::Take(target)).await?;
            if answers.iter().all(|it| it.snapshot == SnapshotState::Taken) {
                let answers = self.members().into_iter().zip(answers);
                self.lineages = Lineages(answers.filter_map(|(id, it)| Some((id, it.lineage?))).collect());
                return Ok(target);
            }
            let applied = || answers.iter().map(|it| it.applied).zip(self.members());
            let (hindmost, member) = applied().min().expect("not empty");
            let (foremost, _) = applied().max().expect("not empty");
            self.hindmost = Some(member);
            if answers.iter().any(|it| it.snapshot == SnapshotState::Passed) {
                if target == Position(0) {
                    self.margin -= self.margin / 8;
                } else {
                    self.margin = 2 * (self.margin + foremost.since(target)).max(1);
                }
                target = Position(foremost.0 + self.margin);
            } else if foremost < target {
                // Writes have slowed down, and the target is no longer worth the wait.
                self.margin = (self.margin / 2).min(foremost.since(foremost_before));
                target = target.min(Position(foremost.0 + self.margin));
            }
            if hindmost != hindmost_before {
                hindmost_moved = Instant::now();
            } else if hindmost_moved.elapsed() > self.patience {
                let why =
                    format!("it is stuck at position {hindmost}, behind {foremost}; see `synod status`");
                return Err(VerifyError { member, why });
            }
            hindmost_before = hindmost;
            foremost_before = foremost;
        }
    }

    pub fn release_snapshots(&self) {
        self.stores.values().for_each(|connection| connection.sender.post(&Request::Release));
    }
}

async fn receive<T: DeserializeOwned>(
    member: MemberId,
    connection: &mut Connection,
) -> Result<T, VerifyError> {
    let answer = tokio::time::timeout(ANSWER_WITHIN, connection.receiver.recv::<Result<T, String>>()).await;
    let answer = answer.unwrap_or(Err(synod_net::Error::TimedOut)).map_err(|error| error.to_string());
    answer.flatten().map_err(|why| VerifyError { member, why })
}
