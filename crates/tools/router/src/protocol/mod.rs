//! All that the router must know of a database's wire protocol. The rest of the router passes bytes on unread.
//!
//! Either end may speak first. The router sends the client whatever [`Protocol::probe`] has read from the store, which
//! is nothing if the client speaks first. Then it waits for the client.

mod mysql;
mod postgres;

use std::io;

use synod_types::MemberId;
use tokio::net::TcpStream;

pub use self::mysql::MySql;
pub use self::postgres::Postgres;

/// How to find out that a store is the primary, how to turn a client away, and how to follow a login.
pub trait Protocol: Send + Sync + 'static {
    /// Finds out whether a session on `store`, a fresh connection to `member`, will be a primary's. If so, it returns the
    /// connection, and all that it has read from it.
    ///
    /// It must write nothing to `store`, since the session is the client's. If the store does not speak first, it has to
    /// be asked on another connection. This may be cancelled at any time.
    fn probe(
        &self,
        member: MemberId,
        store: TcpStream,
    ) -> impl Future<Output = Option<(TcpStream, Vec<u8>)>> + Send;

    /// The same for a replica that serves, and on which every read will be strong. It may write to `store` to ask for that.
    /// The default finds none, so that readers get the primary.
    fn probe_replica(&self, _store: TcpStream) -> impl Future<Output = Option<(TcpStream, Vec<u8>)>> + Send {
        async { None }
    }

    /// Changes a reader's first `request`, which is whole, so that it asks for strong reads.
    fn ask_for_strong_reads(&self, _request: &mut [u8]) {}

    /// Whether a connection's first `request` is only about a session that is open already. A reader's may be on any member.
    fn is_for_another_session(&self, _request: &[u8]) -> bool {
        false
    }

    /// Tells a client why it gets no session. Nothing has been read from it or sent to it yet.
    /// A request that [is for another session](Self::is_for_another_session) needs none, and is returned unanswered.
    fn refuse(
        &self,
        client: &mut TcpStream,
        why: Refusal,
    ) -> impl Future<Output = io::Result<Option<Vec<u8>>>> + Send;

    /// Whether `bytes` begin with the client's whole request in this `round` of its login, counted from 0. Until then the
    /// store has nothing to queue, so the client takes no turn.
    fn is_whole_request(&self, round: usize, bytes: &[u8]) -> bool;

    /// What the store's `answer` in this `round` means. It is empty if the store has not answered in time.
    fn read_answer(&self, round: usize, answer: &[u8]) -> LoginAnswer;
}

/// What a store's answer says about a login.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LoginAnswer {
    /// The client is to send more, which takes another turn. A login must come to an end within a few rounds.
    AsksAgain,
    /// TLS has begun, so the router cannot see how the login ends.
    Encrypted,
    /// There is nothing more to watch.
    Final,
}

/// Why the router turns a client away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// It relays as many sessions as it may.
    Full,
    /// No primary has turned up in time.
    NoPrimary,
}

impl Refusal {
    /// The words for the client.
    pub fn message(self) -> &'static str {
        match self {
            Self::Full => "Too many connections; close some, or raise the router's max_connections",
            Self::NoPrimary => {
                "The cluster has no primary that this router can reach; retry, and see `synod status`"
            }
        }
    }
}
