//! Accepts connections in such a way that no flood of callers can starve the members.
//!
//! - **Time.** Handshakes run on a thread of their own. Those of routers and of strangers are paced, each
//!   in a [`Queue`] that [pre-authentication](crate::preauth) chooses, and members never wait for either.
//!   An address that floods the port is [blocked in the kernel](crate::syn_filter) for most of the time.
//! - **Pending handshakes.** When too many handshakes hang, the address that has most loses its *oldest*.
//!   So a prompt caller gets in, and so does a distant one unless it shares its address with the crowd.
//! - **Descriptors.** Each identity has its own quota of open connections, and all that routers and
//!   strangers can hold stays well below the process's limit.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use synod_telemetry::{Counter, Metrics};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::dial::resolve;
use crate::handshake::{self, Greeted};
use crate::preauth::Queue;
use crate::syn_filter::{Call, SynFilter};
use crate::{Caller, Credentials, Error, Identity, Purpose, connection};

/// The length of the kernel's queue. It is enough for a burst of routers that all call a restarted node at
/// once.
const BACKLOG: u32 = 4096;

/// The most handshakes under way before pre-authentication, and in each queue after it. All that
/// strangers can hold fits in the thousand descriptors that a store keeps for the cluster's own use.
const MAX_HANDSHAKES: usize = 512;

/// A handshake takes a few hundred microseconds of CPU. So routers get about a quarter of a core
/// while thousands reconnect, and strangers about a hundredth.
const ROUTER_EVERY: Duration = Duration::from_millis(1);
const STRANGER_EVERY: Duration = Duration::from_millis(20);

/// A caller whose turn is further off than this is hung up on, since it would give up anyway.
const MAX_WAIT: Duration = Duration::from_secs(2);

/// The most open connections of all routers together, and of each other identity.
const MAX_ROUTER_CONNECTIONS: usize = 50_000;
const MAX_CONNECTIONS: usize = 1024;

/// The most connections that are let in but not yet taken by [`Listener::accept`]. Further ones count as
/// handshakes under way.
const MAX_UNCOLLECTED: usize = 16;

/// A misconfigured peer redials ten times a second, so refusals are logged no more often than this.
const COMPLAIN_EVERY: Duration = Duration::from_secs(1);

/// A port that lets in only callers of this cluster with a permitted [`Purpose`].
pub struct Listener<P> {
    address: SocketAddr,
    admitted: mpsc::Receiver<(Caller, P)>,
}

impl<P: Purpose> Listener<P> {
    /// Listens on `address` (`host:port`). Without TLS, anything but loopback is refused.
    pub async fn bind(credentials: &Credentials, address: &str, metrics: &Metrics) -> Result<Self, Error> {
        let cannot = |error| {
            Error::Setup(format!("cannot listen on {address} ({error}); is another process using it?"))
        };
        let socket = listen(&resolve(credentials, address).await?).map_err(cannot)?;
        let address = socket.local_addr()?;
        let (admit, admitted) = mpsc::channel(MAX_UNCOLLECTED);
        let handshaker = Arc::new(Handshaker::new(credentials.clone(), admit, metrics));

        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let socket = {
            let _inside = runtime.enter();
            TcpListener::from_std(socket)?
        };
        std::thread::Builder::new().name("handshakes".into()).spawn(move || {
            runtime.block_on(async {
                tokio::select! {
                    () = handshaker.accept_forever(&socket) => {}
                    () = handshaker.filter.enforce(&socket) => {}
                    () = handshaker.admit.closed() => {}
                }
            });
        })?;
        Ok(Self { address, admitted })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The next caller that was let in, and what it came for. Safe to cancel.
    pub async fn accept(&mut self) -> (Caller, P) {
        self.admitted.recv().await.expect("the handshake thread outlives the listener")
    }
}

/// Listens on the first of `addresses` that can be had.
fn listen(addresses: &[SocketAddr]) -> std::io::Result<std::net::TcpListener> {
    let listen_on = |address: SocketAddr| {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)?.into_std()
    };
    let none = Err(std::io::ErrorKind::AddrNotAvailable.into());
    addresses.iter().fold(none, |found, &address| found.or_else(|_| listen_on(address)))
}

/// Returns `most`, or the process's limit on file descriptors divided by `one_in` if that is less.
fn within_descriptors(most: usize, one_in: u64) -> usize {
    getrlimit(Resource::Nofile).current.map_or(most, |limit| most.min((limit / one_in) as usize)).max(1)
}

/// Handshakes that are under way. Each holds a file descriptor.
struct Handshakes {
    /// Each address's tasks and when they began, oldest first.
    by_caller: HashMap<IpAddr, VecDeque<(Instant, JoinHandle<()>)>>,
    count: usize,
    limit: usize,
}

impl Handshakes {
    fn new() -> Self {
        Self { by_caller: HashMap::new(), count: 0, limit: within_descriptors(MAX_HANDSHAKES, 16) }
    }

    fn spawn(&mut self, from: IpAddr, handshake: impl Future<Output = ()> + Send + 'static) {
        let own = self.by_caller.entry(from).or_default();
        while own.pop_front_if(|(_, task)| task.is_finished()).is_some() {
            self.count -= 1;
        }
        own.push_back((Instant::now(), tokio::spawn(handshake)));
        self.count += 1;
        if self.count > self.limit {
            self.forget_finished();
        }
        if self.count > self.limit {
            self.drop_one();
        }
    }

    fn forget_finished(&mut self) {
        self.by_caller.retain(|_, tasks| {
            tasks.retain(|(_, task)| !task.is_finished());
            !tasks.is_empty()
        });
        self.count = self.by_caller.values().map(VecDeque::len).sum();
    }

    /// Drops the oldest task of the address that has most.
    fn drop_one(&mut self) {
        let rank = |tasks: &&mut VecDeque<(Instant, _)>| {
            (tasks.len(), tasks.front().map(|(began, _)| Reverse(*began)))
        };
        if let Some((_, oldest)) = self.by_caller.values_mut().max_by_key(rank).and_then(VecDeque::pop_front)
        {
            oldest.abort();
            self.count -= 1;
        }
    }
}

/// The handshakes of one [`Queue`], which begin no more often than `every`.
struct Pace {
    every: Duration,
    next_turn: Instant,
    under_way: Handshakes,
    begun: Counter,
    shed: Counter,
}

impl Pace {
    fn new(callers: &str, every: Duration, metrics: &Metrics) -> Mutex<Self> {
        let counter = |name, help| metrics.labelled("callers", callers).counter(name, help);
        Mutex::new(Self {
            every,
            next_turn: Instant::now(),
            under_way: Handshakes::new(),
            begun: counter("synod_handshakes_total", "Callers that were given a turn at a handshake"),
            shed: counter("synod_handshakes_shed_total", "Callers hung up on because too many were waiting"),
        })
    }

    /// Runs `handshake` at the next free turn, unless that is too far off. Waiting handshakes may fill
    /// only half of the limit, so that none is dropped as the oldest just before its turn.
    fn schedule(&mut self, from: IpAddr, handshake: impl Future<Output = ()> + Send + 'static) {
        let now = Instant::now();
        let turn = self.next_turn.max(now);
        if turn - now > MAX_WAIT.min(self.every * (self.under_way.limit / 2) as u32) {
            return self.shed.inc();
        }
        self.next_turn = turn + self.every;
        self.begun.inc();
        self.under_way.spawn(from, async move {
            if turn > now {
                sleep_until(turn).await;
            }
            handshake.await;
        });
    }
}

struct Handshaker<P> {
    credentials: Credentials,
    admit: mpsc::Sender<(Caller, P)>,
    filter: Arc<SynFilter>,
    members: Mutex<Pace>,
    routers: Mutex<Pace>,
    strangers: Mutex<Pace>,
    quotas: Mutex<HashMap<Identity, Arc<Semaphore>>>,
    complained: Mutex<Option<Instant>>,
}

impl<P: Purpose> Handshaker<P> {
    fn new(credentials: Credentials, admit: mpsc::Sender<(Caller, P)>, metrics: &Metrics) -> Self {
        Self {
            credentials,
            admit,
            filter: SynFilter::new("cluster", metrics),
            members: Pace::new("members", Duration::ZERO, metrics),
            routers: Pace::new("routers", ROUTER_EVERY, metrics),
            strangers: Pace::new("strangers", STRANGER_EVERY, metrics),
            quotas: Mutex::default(),
            complained: Mutex::default(),
        }
    }

    async fn accept_forever(self: &Arc<Self>, socket: &TcpListener) {
        let mut unclassified = Handshakes::new();
        loop {
            match socket.accept().await {
                Ok((stream, from)) => {
                    let call = self.filter.call(from.ip());
                    unclassified.spawn(from.ip(), self.clone().greet(stream, from, call));
                }
                Err(error) => {
                    // Most likely no file descriptor is left.
                    unclassified.forget_finished();
                    unclassified.drop_one();
                    self.complain(format_args!("cannot accept a connection: {error}"));
                    sleep(Duration::from_millis(10)).await;
                }
            }
        }
    }

    async fn greet(self: Arc<Self>, stream: TcpStream, from: SocketAddr, mut call: Call) {
        let deadline = Instant::now() + handshake::TIME_LIMIT;
        let greeting = async {
            connection::tune(&stream)?;
            handshake::greet(stream, &self.credentials).await
        };
        let Some(greeted) = self.attempt(from, deadline, greeting).await else { return };
        match greeted.queue {
            Queue::Members => call.trust(),
            // A router shares its host with an application, which is a likely place for a stranger.
            Queue::Routers => call.excuse(),
            Queue::Strangers => {}
        }
        let pace = match greeted.queue {
            Queue::Members => &self.members,
            Queue::Routers => &self.routers,
            Queue::Strangers => &self.strangers,
        };
        pace.lock().schedule(from.ip(), self.clone().examine(greeted, from, deadline));
    }

    async fn examine(self: Arc<Self>, greeted: Greeted, from: SocketAddr, deadline: Instant) {
        let answer = handshake::answer(greeted, &self.credentials, |caller| self.permit(caller));
        if let Some(admitted) = self.attempt(from, deadline, answer).await {
            drop(self.admit.send(admitted).await);
        }
    }

    async fn attempt<T>(
        &self,
        from: SocketAddr,
        deadline: Instant,
        step: impl Future<Output = Result<T, Error>>,
    ) -> Option<T> {
        match timeout_at(deadline, step).await {
            Ok(Ok(outcome)) => return Some(outcome),
            // Port scans and abandoned dials are not worth logging.
            Ok(Err(Error::Closed | Error::Io(_))) | Err(_) => {}
            Ok(Err(error)) => self.complain(format_args!("refused a connection from {from}: {error}")),
        }
        None
    }

    fn permit(&self, caller: Identity) -> Result<OwnedSemaphorePermit, String> {
        let limit = match caller {
            Identity::Router => within_descriptors(MAX_ROUTER_CONNECTIONS, 2),
            Identity::Member(_) | Identity::Admin | Identity::Binlog => {
                within_descriptors(MAX_CONNECTIONS, 8)
            }
        };
        let quota = self.quotas.lock().entry(caller).or_insert_with(|| Semaphore::new(limit).into()).clone();
        quota.try_acquire_owned().map_err(|_| format!("{limit} connections from {caller} are open already"))
    }

    fn complain(&self, complaint: std::fmt::Arguments<'_>) {
        let mut complained = self.complained.lock();
        if complained.is_none_or(|at| at.elapsed() >= COMPLAIN_EVERY) {
            *complained = Some(Instant::now());
            tracing::warn!("{complaint}");
        }
    }
}
