//! The promises that a run gives a verdict on. docs/guarantees.md traces each to its source.

use serde::{Deserialize, Serialize};

/// One promise; [`Promise::statement`] spells it out.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    Durable,
    Refused,
    OneLog,
    SameRows,
    Atomic,
    Isolated,
    Fresh,
    Agreed,
    Monotonic,
    Minimum,
    Outcomes,
    Errors,
    Recovers,
    NoCrash,
    Failover,
    Steady,
    Handover,
    Binlog,
    Status,
}

impl Promise {
    /// The promise in a sentence.
    pub fn statement(self) -> &'static str {
        match self {
            Promise::Durable => "an acknowledged commit is never lost",
            Promise::Refused => "a refused or unagreed transaction is applied nowhere",
            Promise::OneLog => "all members hold one log, without gaps or duplicates",
            Promise::SameRows => "every store holds exactly the rows that the log gives",
            Promise::Atomic => "a transaction is logged and seen whole or not at all",
            Promise::Isolated => "no update is lost, and none rests on an outdated row",
            Promise::Fresh => "reads on the primary see every acknowledged commit",
            Promise::Agreed => "a read shows only agreed data, as of the position it reports",
            Promise::Monotonic => "a member's position never goes backward",
            Promise::Minimum => "a read with a minimum position waits or is refused",
            Promise::Outcomes => "an outcome can be looked up, is true, and never changes",
            Promise::Errors => "clients get only the documented errors",
            Promise::Recovers => "a majority takes writes, and healed members catch up by themselves",
            Promise::NoCrash => "no process panics, or exits while its disk is sound",
            Promise::Failover => "a failover stops writes for at most one lease period",
            Promise::Steady => "short stalls, overload and trouble that all members share cause no failover",
            Promise::Handover => "a sick primary is named, and replaced within three lease periods",
            Promise::Binlog => "a binlog reader gets each chosen transaction once, in order, and no other",
            Promise::Status => "status does not say healthy through an outage",
        }
    }
}
