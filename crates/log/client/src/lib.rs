//! What a database links in order to commit through a Synod log.
//!
//! A [`Client`] talks to one log node, normally the one beside the database. A database's life is
//! a loop of four steps:
//!
//! 1. **Rejoin.** Ask which local transactions were never agreed ([`Client::unagreed`]), delete
//!    them, and serve nothing before a [confirmed position](Client::confirm) is applied.
//! 2. **Follow.** [Subscribe](Client::subscribe), apply, and [report](Reporter::report) progress.
//! 3. **Lead.** [Attach](Client::attach) and [stand](Reporter::stand) for primary. With a
//!    [`Lease`], apply up to its tip; then [append](Lease::append), [renew](Lease::renew), and
//!    acknowledge each commit when [`Event::Chosen`] covers it.
//! 4. **Be deposed.** [`Event::Closed`] says exactly which transactions in flight got in.
//!
//! No answer depends on a clock, and no call waits for ever on a connection that has failed: it
//! returns an error, and the next call dials again. Calls that need a majority do wait for one, so
//! give them a timeout; all are safe to cancel.
//!
//! An engine rarely needs to call this itself: the `synod-runtime` crate takes these steps for it.

mod admin;
mod attachment;
mod client;
mod confirm;
mod error;
mod failover;
mod lease;
mod older_recoveries;
mod outline;
mod process;
pub mod protocol;
mod queries;
mod status;
mod subscription;
mod watch;

pub use attachment::{Attachment, Event, Fence, Reporter};
pub use client::Client;
pub use confirm::Confirmation;
pub use error::{Detached, Error};
pub use failover::{Cause, Failover};
pub use lease::Lease;
pub use older_recoveries::OlderRecoveries;
pub use outline::Outline;
pub use process::{ProcessId, ProcessState};
pub use status::{PeerStore, Report, Status, View};
pub use subscription::Subscription;
pub use synod_net::{CertificateStatus, Credentials, Identity};
