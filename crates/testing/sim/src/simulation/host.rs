//! The clock, disk thread and sockets that a simulated log node's history runs on.
//!
//! There is no executor. A future that has to wait leaves a note here, saying until when or for
//! whose answer, and the world polls it again at that time.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use synod_history::{Request, Response, Session};
use synod_paxos::Time;
use synod_types::MemberId;

/// What the futures and the world tell each other.
#[derive(Default)]
pub(super) struct Notes {
    /// The node's clock.
    pub now: Time,
    /// When the first of the sleepers is due.
    pub wakes_at: Option<Time>,
    /// Requests that have yet to be sent.
    pub requests: Vec<(Arc<Mutex<Connection>>, Option<Request>)>,
    pub bytes_filled: u64,
}

#[derive(Clone)]
pub(super) struct Host {
    pub notes: Arc<Mutex<Notes>>,
    /// How long disk work waits for its thread, so that other things happen meanwhile.
    pub disk_delay: Duration,
}

/// A connection from one node's history to another's. Like TCP, it loses and reorders nothing.
pub(super) struct Connection {
    pub to: MemberId,
    /// The answering end, and the start of the peer that opened it.
    pub session: Option<(u64, Session)>,
    pub reply: Option<Reply>,
}

pub(super) enum Reply {
    Connected,
    Answer(Response),
    Reset,
}

/// One request, or one attempt to connect, on its way there or back.
pub(super) struct Call {
    pub from: MemberId,
    pub connection: Arc<Mutex<Connection>>,
    pub request: Option<Request>,
    /// The reply, once the call is on its way back.
    pub reply: Option<Reply>,
}

pub(super) struct Link {
    host: Host,
    connection: Arc<Mutex<Connection>>,
}

impl Link {
    async fn call(&self, request: Option<Request>) -> Reply {
        self.host.notes.lock().requests.push((self.connection.clone(), request));
        poll_fn(|_| self.connection.lock().reply.take().map_or(Poll::Pending, Poll::Ready)).await
    }
}

impl synod_history::Link for Link {
    async fn ask(&mut self, request: Request) -> Option<Response> {
        if let Reply::Answer(response) = self.call(Some(request)).await { Some(response) } else { None }
    }
}

impl synod_history::Host for Host {
    type Link = Link;

    fn now(&self) -> Duration {
        self.notes.lock().now
    }

    async fn sleep(&self, time: Duration) {
        let until = self.now().saturating_add(time);
        poll_fn(|_| {
            let mut notes = self.notes.lock();
            if notes.now >= until {
                return Poll::Ready(());
            }
            notes.wakes_at = Some(notes.wakes_at.map_or(until, |at| at.min(until)));
            Poll::Pending
        })
        .await;
    }

    async fn blocking<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.sleep(self.disk_delay).await;
        work()
    }

    async fn dial(&self, to: MemberId, _: &str) -> Option<Link> {
        let connection = Arc::new(Mutex::new(Connection { to, session: None, reply: None }));
        let link = Link { host: self.clone(), connection };
        matches!(link.call(None).await, Reply::Connected).then_some(link)
    }

    fn count_damage(&self) {}

    fn count_filled(&self, bytes: u64) {
        self.notes.lock().bytes_filled += bytes;
    }
}
