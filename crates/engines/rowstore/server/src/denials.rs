//! What a wrong name or password costs: a wait, a count and a line in the log.
//!
//! A guesser need not wait for the refusal, since a right password is confirmed at once. So the checks
//! themselves are [throttled](crate::throttle), for each name and address. Behind a router all clients have
//! one address, which is why a right password may have to queue but is never refused.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use synod_telemetry::{Counter, Metrics};
use tokio::net::TcpStream;

use crate::throttle::{Attempt, Throttle};

/// How long a refusal is delayed. It is less than a pending login is kept when there are too many, so
/// that the client gets its error.
const DELAY: Duration = Duration::from_millis(500);

/// A hundred guesses a second. Fewer would make it easier to keep out a client with the same name and
/// address, which waits a second for every hundred connections that a guesser has open.
const GUESSES: usize = 10;
const GUESS_PERIOD: Duration = Duration::from_millis(100);

/// A stranger must not be able to fill the disk, or push other lines out of the log's queue.
const LINES_A_SECOND: u32 = 10;

pub struct Denials {
    guesses: Throttle,
    count: Counter,
    /// When the current second began, and the denials in it.
    recent: Mutex<(Instant, u32)>,
}

impl Denials {
    pub fn new(metrics: &Metrics) -> Self {
        let count = metrics.counter("synod_sql_denied_logins_total", "Wrong names or passwords");
        Self { guesses: Throttle::new(GUESSES, GUESS_PERIOD), count, recent: Mutex::new((Instant::now(), 0)) }
    }

    /// Waits until a password may be checked. Gives nothing if the client hangs up first.
    pub async fn attempt(&self, user: &str, host: IpAddr, client: &TcpStream) -> Option<Attempt> {
        self.guesses.attempt((user, host), client).await
    }

    /// Counts and logs a failed login, and returns after the delay, when the client may be told.
    pub async fn deny(&self, user: &str, host: IpAddr) {
        self.count.inc();
        if self.may_log() {
            let user: String = user.chars().take(64).collect();
            tracing::warn!("login denied for user {user:?} from {host} ({} denied so far)", self.count.get());
        }
        tokio::time::sleep(DELAY).await;
    }

    fn may_log(&self) -> bool {
        let (since, denials) = &mut *self.recent.lock();
        if since.elapsed() >= Duration::from_secs(1) {
            (*since, *denials) = (Instant::now(), 0);
        }
        *denials += 1;
        *denials <= LINES_A_SECOND
    }
}
