//! The primary's commit path: from a write set to a position in the log, and from there into InnoDB.
//!
//! 1. [`certify`] checks the write set that the server offers at `COMMIT`.
//! 2. The [`sequencer`] gives it a position, and the session sleeps. The transaction is now *sequenced*.
//! 3. The runtime tells the sequencer that the position is *chosen*.
//! 4. The [`committer`] runs the session, which takes its [`turn`] in the [`order`]. The transaction is then *committed*.
//!
//! So `committed <= chosen <= sequenced`. The order asserts the first before InnoDB commits, and the sequencer the second.

pub mod cascade_conflicts;
pub mod cascade_values;
pub mod certify;
pub mod committer;
pub mod conflicts;
pub mod fulltext_turns;
pub mod ids;
pub mod key_graph;
pub mod order;
pub mod permits;
pub mod sequencer;
pub mod sequences;
pub mod turn;
pub mod victims;
pub mod write_sets;

use wsrep::{Lending, Server};

use crate::apply::queue::Queue;
use crate::catalog::Catalog;
use crate::commit::committer::Committer;
use crate::commit::order::Order;
use crate::commit::victims::Victims;
use crate::maintenance::sql_thread::SqlThread;
use crate::schema::Schema;
use crate::standing::Standing;

/// The parts of the provider that a term's sequencer works with.
pub struct Parts {
    pub order: &'static Order,
    pub committer: &'static Committer,
    /// `None` if each session commits on its own thread.
    pub lending: Option<Lending>,
    pub victims: &'static Victims,
    /// Gets the records that no session commits.
    pub queue: &'static Queue,
    pub schema: &'static Schema,
    pub catalog: Catalog<'static>,
    /// For the error that names the primary.
    pub standing: &'static Standing,
    /// For `@@read_only`.
    pub server: &'static Server,
    /// Closes the sessions whose IDs are fenced.
    pub sql_thread: &'static SqlThread,
    /// Runs the timer of a deposed term.
    pub tasks: &'static tokio::runtime::Runtime,
}
