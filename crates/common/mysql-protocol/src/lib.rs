//! The MySQL protocol: a codec for both ends that does no I/O, a small [`client`], and the
//! [`ClientListener`] through which the server and the router let clients in.
//!
//! Bytes from a socket go into an [`Inbox`], which yields whole packets; packets are written into
//! an [`Outbox`], whose bytes go to the socket. Every decoder returns [`Malformed`] on bad input:
//! none panics, and none allocates for a length that it was only promised.
//!
//! Left out: compression, cursors, `LOAD DATA LOCAL`, and protocols older than 4.1.

pub mod client;
mod codes;
mod execute;
mod field;
mod handshake;
mod listener;
mod packet;
mod password;
mod reply;
mod stream;
mod value;

pub use codes::{capability, column_flag, column_type, command, status};
pub use execute::{Execute, ParameterType, Prepared};
pub use field::{Malformed, PutField, Reader};
pub use handshake::{AuthSwitch, Greeting, Login, NATIVE_PASSWORD};
pub use listener::{ClientListener, PendingLogin, hang_up, tune};
pub use packet::{Inbox, MAX_PACKET_BYTES, Mark, Outbox, Packet, TooLarge};
pub use password::Challenge;
pub use reply::{BINARY, Column, Done, POSITION_VARIABLE, ServerError, UTF8MB4};
pub use stream::Stream;
pub use value::{RowFormat, UNSIGNED_TOO_LARGE, Value, ValueRef};
