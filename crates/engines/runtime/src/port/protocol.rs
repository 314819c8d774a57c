//! Why somebody calls a store. The messages of each kind of call lie beside the code that uses them.

use serde::{Deserialize, Serialize};
use synod_net::{Identity, Purpose};

use super::approval::Approval;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Call {
    /// The store sends its status, and again for each `()` that the caller sends.
    Status,
    /// A comparison of rows.
    Verify,
    /// A peer fetches a checkpoint.
    Checkpoint,
    /// An administrator reads a checkpoint for a backup. `place` is a hash of the name of its destination.
    Backup { place: u64 },
    /// A peer that cannot apply a record asks for the status, and has the store look into the dispute.
    Objection,
    /// The primary tells a store that may succeed it. The store answers with `()`.
    Approval(Approval),
}

impl Purpose for Call {
    const PROTOCOL: &'static str = "store/2";

    fn permits(&self, caller: Identity, listener: Identity) -> bool {
        match self {
            Self::Status | Self::Verify => matches!(caller, Identity::Member(_) | Identity::Admin),
            Self::Checkpoint | Self::Objection | Self::Approval(_) => {
                matches!(caller, Identity::Member(_)) && caller != listener
            }
            Self::Backup { .. } => caller == Identity::Admin,
        }
    }

    /// The largest request has the notes of the comparison, which name a few tables and keys.
    fn request_limit(&self) -> usize {
        256 << 10
    }
}
