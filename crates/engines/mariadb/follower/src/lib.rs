//! Moves a running MariaDB server, the *old server*, into a cluster that was founded with its backup.
//!
//! [`follow`] reads the old server's binlog, and gives its row events to the primary as an ordinary client, in `BINLOG`
//! statements. Each of those transactions also moves the *mark*, a row that says how far the cluster has got, and fails unless
//! the mark is where its sender thought. So nothing is lost or applied twice, whichever process fails and however many follow.
//! While the mark's table exists, the primary refuses every other writer.
//!
//! [`cut_over`] compares the two while the old server still takes writes. It then closes that server, applies the rest, and
//! drops the mark's table. `journal/adopting-a-running-mariadb.md` has the other designs.
//!
//! `stream` fetches events, `batch` makes requests of them, `statement` does so for a schema change, and `follower` sends those.

#![forbid(unsafe_code)]

mod accounts;
mod batch;
mod caught_up;
mod closing;
mod cut_over;
mod error;
mod follower;
mod mark;
mod programs;
mod runs;
mod sequences;
mod statement;
mod stream;
mod unlogged;
mod whole;

use std::time::{Duration, Instant};

use synod_mariadb_audit::{Client, Session};
use synod_mysql_protocol::client::Options;

pub use crate::cut_over::cut_over;
pub use crate::error::Error;
use crate::follower::Follower;
pub use crate::mark::Place;

/// How often a command says how far it has got.
const REPORT_EVERY: Duration = Duration::from_secs(10);
/// How long a login may take, and how long a request may unless its sender says otherwise.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(3);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

/// What our statements rely on, whatever a server's defaults are.
const SETTINGS: &str =
    "SET sql_mode = '', autocommit = 1, sql_safe_updates = 0, sql_select_limit = 18446744073709551615";

/// The two ends of a move.
pub struct Ends {
    /// How to log in to the old server.
    pub old: Options,
    /// How the follower logs in to each member.
    pub members: Vec<Options>,
    /// Shows the operator one line.
    pub report: fn(&str),
}

/// Applies the old server's transactions to the cluster, apart from those that begin at `skipped`, until it has been cut over.
pub fn follow(ends: &Ends, skipped: &[Place]) -> Result<(), Error> {
    let mut follower = Follower::new(ends, skipped);
    let (mut reported, mut count) = (Instant::now(), 0);
    loop {
        match follower.persist(None, |it| it.step(None)) {
            Err(Error::NotFollowing) if follower.has_followed => return Ok(()),
            result => result?,
        }
        if reported.elapsed() >= REPORT_EVERY {
            let rate = (follower.transactions - count) as f64 / reported.elapsed().as_secs_f64();
            (ends.report)(&format!("{rate:.0} transactions a second, {} s behind", follower.lag.as_secs()));
            (reported, count) = (Instant::now(), follower.transactions);
        }
    }
}

fn connect(options: &Options) -> Result<Client, Error> {
    let mut client = Client::open_within(options, LOGIN_TIMEOUT)?;
    client.timeout = REQUEST_TIMEOUT;
    client.query(SETTINGS)?;
    Ok(client)
}
