//! How a router asks a server whether it is the primary, though it knows no password.
//!
//! It logs in as [`USER`], which the server lets through unchecked. The library ends each such login with an error, whose code
//! is the answer. On a primary that error passes the gate like any other, so a deposed one never sends it.
//!
//! A router may be of another release than the server, so none of this can change.

/// The name to log in with.
pub const USER: &str = "synod probe";
/// The error code with which the primary answers.
pub const IS_PRIMARY: &[u8; 5] = b"SYP01";
/// That of a replica that serves, and knows [`STRONG_READS`].
pub const IS_REPLICA: &[u8; 5] = b"SYP02";
/// That of any other member.
pub const IS_NEITHER: &[u8; 5] = b"SYP00";

/// A router sends such a replica this byte ahead of a client's own, to turn `synod.strong_reads` on. It cannot add that to the
/// login, which may be encrypted. No client begins with it.
pub const STRONG_READS: u8 = 0xf5;
