//! Connections between Synod's processes.
//!
//! [`dial()`] and [`Listener`] yield a [`Connection`] only once both ends have shown that they speak
//! the same version, belong to the same cluster and [generation], and are who they claim to be, and the caller's
//! [`Purpose`] is one that its [`Identity`] may have. Without TLS nothing is proved, so such
//! connections are confined to loopback. A connection ends when its certificate is revoked: see
//! [`Credentials`].
//!
//! After that each side sends checksummed [frames](frame) of [encoded](synod_types::codec) messages. A damaged
//! frame ends the connection. Nothing is resent here: that is up to the protocol above.

mod authority;
mod busy_poll;
mod certificate;
mod connection;
mod credentials;
mod dial;
mod error;
pub mod frame;
pub mod generation;
mod handshake;
mod listener;
mod lookup;
mod preauth;
mod receiver;
pub mod revocation_list;
mod sender;
mod socket;
pub mod sql_certificate;
mod syn_filter;
mod timer;
mod tls;

pub use authority::{Authority, Certificate, CertificateOptions};
pub use busy_poll::{BusyPoll, Polling};
pub use certificate::{AuthorityId, CertificateInfo, CertificateStatus};
pub use connection::{Caller, Connection};
pub use credentials::Credentials;
pub use dial::{connect, dial};
pub use error::Error;
pub use handshake::Purpose;
pub use listener::Listener;
pub use lookup::{awaits_lookup, is_unresolved, look_up};
pub use receiver::Receiver;
pub use sender::Sender;
pub use syn_filter::{Call, SynFilter};
pub use synod_types::Identity;
pub use timer::Timer;
