//! Asking a store about itself.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use synod_net::{CertificateStatus, Connection, Credentials, Error, dial};
use synod_types::codec::Added;
use synod_types::{Build, DiskSpace, MemberId, Position, Tip, TxnId};

use super::protocol::Call;
use crate::{ComparisonStatus, Dispute, Holdup, KeptRows, Lineage, Mismatch, Progress, Role, Throttling};

/// One store's account of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreStatus {
    /// The name of its engine.
    pub engine: String,
    /// What it serves.
    pub role: Role,
    /// The last position that reads can see.
    pub applied: Position,
    /// The last transaction in its rows, by which they can be compared with a log.
    pub tip: Tip,
    /// The last position in its engine's files, or 0 if those may never serve.
    pub flushed: Position,
    /// Its log node hears from a primary, and it is less than about a lease period behind that node.
    pub is_fresh: bool,
    /// Its progress in transactions, while it is further behind than that.
    pub catch_up: Option<Progress>,
    /// The bytes of log applied since it was last fresh.
    pub catch_up_bytes: u64,
    /// Its progress in bytes, while it fetches a checkpoint.
    pub rebuild: Option<Progress>,
    /// It needs a checkpoint, and no peer could send one.
    pub lacks_donor: bool,
    /// The checkpoint that it fetches does not fit on its disk.
    pub lacks_room: bool,
    /// Its disk, if that could be measured.
    pub disk: Option<DiskSpace>,
    /// Set while it is a primary that holds writes back for want of room.
    pub throttling: Option<Throttling>,
    /// The certificate that it uses, unless there is no TLS.
    pub certificate: Option<CertificateStatus>,
    /// How long its commits took to be chosen.
    pub commit_times: CommitTimes,
    /// What it runs. On MariaDB that is the library, which is installed apart from the binary.
    #[serde(default, with = "Added::<3>")]
    pub build: Build,
    /// See [`Engine::server_version`](crate::Engine::server_version).
    #[serde(default, with = "Added::<815>")]
    pub server_version: Option<String>,
    /// What it knows of the continuous comparison of rows. A store of an earlier build takes no part in that.
    #[serde(default, with = "Added::<30>")]
    pub comparison: Option<ComparisonStatus>,
    /// The rows that it has set aside, and that the operator has yet to remove.
    #[serde(default, with = "Added::<31>")]
    pub kept: Vec<KeptRows>,
    /// The record that it could not apply.
    #[serde(default, with = "Added::<21>")]
    pub mismatch: Option<Mismatch>,
    /// The position of the checkpoint that its rows were rebuilt from, or 0.
    #[serde(default, with = "Added::<22>")]
    pub copied_through: Position,
    /// Which rows it has, and whose copy they are. A store of an earlier build does not say.
    #[serde(default, with = "Added::<251>")]
    pub lineage: Option<Lineage>,
    /// The void records that its rows have never applied.
    #[serde(default, with = "Added::<23>")]
    pub skipped: Vec<Position>,
    /// The records that it or another store cannot apply, with its own count of the votes.
    #[serde(default, with = "Added::<24>")]
    pub disputes: Vec<Dispute>,
    /// Set while it is a primary on which no commit completes.
    #[serde(default, with = "Added::<72>")]
    pub holdup: Option<Holdup>,
    /// It is a primary that has lately slowed down for a replica.
    #[serde(default, with = "Added::<73>")]
    pub is_paced: bool,
    /// It is running a schema change.
    #[serde(default, with = "Added::<74>")]
    pub is_changing_schema: bool,
    /// The tables on which reads fail, each with the error.
    #[serde(default, with = "Added::<75>")]
    pub unreadable: BTreeMap<String, String>,
    /// See [`Engine::last_rewrite`](crate::Engine::last_rewrite). It holds at least up to `applied`.
    #[serde(default, with = "Added::<740>")]
    pub last_rewrite: Option<Position>,
    /// See [`EngineReport::void_changes`](crate::EngineReport::void_changes).
    #[serde(default, with = "Added::<225>")]
    pub void_changes: Vec<TxnId>,
    /// See [`Engine::doubts_its_accounts`](crate::Engine::doubts_its_accounts).
    #[serde(default, with = "Added::<485>")]
    pub doubts_its_accounts: bool,
    /// See [`EngineReport::schema_build`](crate::EngineReport::schema_build).
    #[serde(default, with = "Added::<849>")]
    pub schema_build: Option<crate::SchemaBuild>,
    /// See [`EngineReport::refuses_logins`](crate::EngineReport::refuses_logins).
    #[serde(default, with = "Added::<1731>")]
    pub refuses_logins: bool,
}

/// The histogram `synod_store_commit_seconds` since the store started, in microseconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitTimes {
    /// Each bucket's upper bound, ascending, and how many commits it has.
    pub buckets: Vec<(u64, u64)>,
    /// The sum of their times.
    pub sum: u64,
}

/// Asks `member`'s store, at `address`. Give it a timeout: the store may be frozen.
pub async fn status(
    credentials: &Credentials,
    address: &str,
    member: MemberId,
) -> Result<StoreStatus, Error> {
    StatusConnection::default().status(credentials, address, member).await
}

/// Asks one store again and again, over one connection for as long as that lasts. Clones share it.
#[derive(Clone, Default)]
pub struct StatusConnection(Arc<Mutex<Option<Connection>>>);

impl StatusConnection {
    /// Like [`status`]. Cancelling it closes the connection, so a late answer is never taken for the next one.
    pub async fn status(
        &self,
        credentials: &Credentials,
        address: &str,
        member: MemberId,
    ) -> Result<StoreStatus, Error> {
        let kept = self.0.lock().take();
        if let Some(connection) = kept {
            connection.sender.post(&());
            if let Ok(status) = self.receive(connection).await {
                return Ok(status);
            }
        }
        self.receive(dial(credentials, address, Some(member), &Call::Status, None).await?).await
    }

    async fn receive(&self, mut connection: Connection) -> Result<StoreStatus, Error> {
        let status = connection.receiver.recv().await?;
        *self.0.lock() = Some(connection);
        Ok(status)
    }
}
