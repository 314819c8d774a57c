//! Taking over from an ordinary server, the *origin*, while it runs.
//!
//! The founders get a base backup of it (`copy`), and `follow` it as its standbys. The operator runs a `cut_over`, and restarts
//! the origin as a standby of nobody, which ends its WAL. The command then *closes* it, so that it acknowledges no commit even
//! if it is promoted. Only a closed origin is taken over from, so the decision and the fence are one setting.
//!
//! The first entry of the log fixes the [`Point`] at which the cluster begins, for every member that has yet to take over.

mod copy;
mod cut_over;
mod follow;
mod functions;
mod origin;

use synod_postgres_shared::Lsn;

pub use self::cut_over::{LogState, cut_over};
pub use self::follow::follow_origin;
pub(crate) use self::functions::add_functions;
pub use self::origin::Origin;

/// A place in the origin's WAL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Point {
    /// The origin's timeline.
    pub timeline: u32,
    /// The end of a record.
    pub lsn: Lsn,
}

/// Where a log that has chosen an entry goes on from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Beginning {
    /// Its first entry follows this.
    At(Point),
    /// It no longer has that entry.
    Trimmed,
}
