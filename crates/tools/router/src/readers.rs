//! Chooses a replica for a new connection to the readers' port.
//!
//! Replicas take turns. But a driver cancels over a second connection, which must reach the member that runs the request, and
//! within TLS it looks like any other. So while an address waits for a slow answer, its new connections go to that replica.

use std::net::IpAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use synod_types::MemberId;

/// A request that is younger draws no connections, so that a busy pool is still spread.
const SLOW: Duration = Duration::from_millis(50);

/// The sessions that are open on replicas.
#[derive(Default)]
pub struct Readers {
    dialled: AtomicUsize,
    sessions: Mutex<Vec<Weak<Reader>>>,
}

/// One of them. It counts until it is dropped.
pub struct Reader {
    client: IpAddr,
    member: MemberId,
    /// Odd while the client waits for an answer.
    turns: Arc<AtomicU64>,
    asked: Mutex<Instant>,
}

impl Readers {
    pub fn add(&self, client: IpAddr, member: MemberId, turns: Arc<AtomicU64>) -> Arc<Reader> {
        let reader = Arc::new(Reader { client, member, turns, asked: Mutex::new(Instant::now()) });
        let mut sessions = self.sessions.lock();
        sessions.retain(|session| session.strong_count() > 0);
        sessions.push(Arc::downgrade(&reader));
        reader
    }

    /// Puts `replicas` in the order in which a connection from `client` tries them. Of several slow requests the oldest counts,
    /// since a driver's time limit meets it first.
    pub fn order<T>(&self, client: Option<IpAddr>, replicas: &mut [(MemberId, T)]) {
        let place = |reader: Arc<Reader>| {
            let is_waiting = Some(reader.client) == client && reader.turns.load(Relaxed) % 2 == 1;
            let asked = is_waiting.then(|| *reader.asked.lock()).filter(|it| it.elapsed() >= SLOW)?;
            Some((asked, replicas.iter().position(|(member, _)| *member == reader.member)?))
        };
        let first = match self.sessions.lock().iter().filter_map(Weak::upgrade).filter_map(place).min() {
            Some((_, awaited)) => awaited,
            None => self.dialled.fetch_add(1, Relaxed) % replicas.len().max(1),
        };
        replicas.rotate_left(first);
    }
}

impl Reader {
    pub fn note_request(&self) {
        *self.asked.lock() = Instant::now();
    }
}
