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
/// The error code with which any other member answers.
pub const IS_NOT_PRIMARY: &[u8; 5] = b"SYP00";
