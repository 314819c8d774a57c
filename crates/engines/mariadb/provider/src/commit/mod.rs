//! The primary's commit path: from a write set to a position in the log, and from there into InnoDB.
//!
//! 1. [`certify`] checks the write set that the server offers at `COMMIT`.
//! 2. The session takes its [`turn`], and the [`sequencer`] gives it a position. The transaction is now *sequenced*.
//! 3. InnoDB commits it, in the [`order`] of the positions, and lets its rows go. It is now *committed*, and the turn is over.
//! 4. The session sleeps until the runtime tells the sequencer that the position is *chosen*, and then answers.
//!
//! So InnoDB commits *early*, and no row stays locked for a round of the log. Until a commit is chosen, the
//! [gate](crate::session::gate) keeps it from clients, and the [fence](wsrep::Fence) from files. If it never is, the server takes
//! the [`way_back`].

pub mod cascade_conflicts;
pub mod cascade_values;
pub mod certify;
pub mod conflicts;
pub mod fulltext_turns;
pub mod ids;
pub mod key_graph;
pub mod order;
pub mod sequencer;
pub mod sequences;
pub mod turn;
pub mod unflushed;
pub mod victims;
pub mod watermark;
pub mod way_back;
pub mod write_sets;

use wsrep::Server;

use crate::apply::queue::Queue;
use crate::catalog::Catalog;
use crate::commit::order::Order;
use crate::commit::victims::Victims;
use crate::maintenance::sql_thread::SqlThread;
use crate::park::Wakers;
use crate::schema::Schema;
use crate::session::shared::Sessions;
use crate::standing::Standing;

/// The parts of the provider that a term's sequencer works with.
pub struct Parts {
    pub order: &'static Order,
    pub wakers: &'static Wakers,
    /// Begins the [`way_back`].
    pub start_over: fn(),
    pub sessions: &'static Sessions,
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
