//! Where a store begins to number its connections and statements.
//!
//! A driver cancels a statement by sending `KILL QUERY number` on a new connection to the same address. By then that address may
//! lead to another member, or to a new process of the same one, where the number must mean nobody. So each member has a range of
//! its own, and each start begins at a place in it that moves on with the time of day. That needs no disk, which may be new.
//! The journal's `bugs/late-cancel-hits-a-stranger.md` has the odds that are left.

use std::ops::Range;

use crate::{MemberId, Timestamp};

/// The highest member's range ends below 2^31, since some drivers keep the number in a signed integer of 32 bits.
const CONNECTIONS: u32 = 200_000_000;
/// The start moves by 10,000 a second, which is faster than a store takes connections.
const MICROSECONDS_A_CONNECTION: u64 = 100;
/// These end below 2^53, beyond which JavaScript would round a number to its neighbour.
const STATEMENTS: u64 = 100_000_000_000_000;

/// The numbers of one process.
#[derive(Clone, Debug)]
pub struct Numbering {
    /// The member's range of numbers for connections.
    pub connections: Range<u32>,
    /// This lies in the first half of that range, for a server that cannot be made to start over at its end.
    pub first_connection: u32,
    /// The first number for `KILL QUERY ID`.
    pub first_statement: u64,
}

impl Numbering {
    /// For a process of `member` that starts at this time.
    pub fn begin(member: MemberId, Timestamp(now): Timestamp) -> Self {
        let lowest = u32::from(member.get()) * CONNECTIONS;
        Self {
            connections: lowest..lowest + CONNECTIONS,
            first_connection: lowest + (now / MICROSECONDS_A_CONNECTION % u64::from(CONNECTIONS / 2)) as u32,
            first_statement: u64::from(member.get()) * STATEMENTS + now % (STATEMENTS / 2),
        }
    }
}
