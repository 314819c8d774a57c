//! A TCP proxy that can be cut.

use std::io;
use std::net::SocketAddr;
use std::sync::LazyLock;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::task::{JoinHandle, JoinSet};

/// Runs the proxies, so that they go on while the caller's own thread is blocked.
static BACKGROUND: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_multi_thread().worker_threads(4).enable_all().build().unwrap());

/// Stands between callers and one address.
pub struct Proxy {
    /// What callers should dial instead.
    pub address: SocketAddr,
    flow: watch::Sender<Flow>,
    task: JoinHandle<()>,
}

#[derive(Clone, Copy, Default)]
struct Flow {
    are_requests_held: bool,
    are_replies_held: bool,
    /// Of each connection.
    reply_limit: Option<u64>,
    resets: u64,
}

impl Proxy {
    /// A proxy to `target`, open for now.
    pub fn to(target: impl ToString) -> Self {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let (address, target) = (listener.local_addr().unwrap(), target.to_string());
        let (flow, watched) = watch::channel(Flow::default());
        let task = BACKGROUND.spawn(async move {
            let (listener, mut relays) = (TcpListener::from_std(listener).unwrap(), JoinSet::new());
            while let Ok((caller, _)) = listener.accept().await {
                while relays.try_join_next().is_some() {}
                relays.spawn(relay(caller, target.clone(), watched.clone()));
            }
        });
        Self { address, flow, task }
    }

    /// Holds everything back in silence, as a pulled cable does. No connection closes.
    pub fn cut(&self) {
        self.flow.send_modify(|flow| (flow.are_requests_held, flow.are_replies_held) = (true, true));
    }

    /// Holds back only what the target sends.
    pub fn cut_replies(&self) {
        self.flow.send_modify(|flow| flow.are_replies_held = true);
    }

    /// Holds back what the target sends on a connection once about that many bytes have passed.
    pub fn cut_replies_after(&self, bytes: u64) {
        self.flow.send_modify(|flow| flow.reply_limit = Some(bytes));
    }

    /// Lets everything through again, starting with what was held.
    pub fn heal(&self) {
        self.flow.send_modify(|flow| *flow = Flow { resets: flow.resets, ..Flow::default() });
    }

    /// Closes the connections that exist now, and loses whatever they hold.
    pub fn reset(&self) {
        self.flow.send_modify(|flow| flow.resets += 1);
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn relay(mut caller: TcpStream, target: String, flow: watch::Receiver<Flow>) -> io::Result<()> {
    let (mut watched, resets) = (flow.clone(), flow.borrow().resets);
    let both_ways = async {
        flow.clone().wait_for(|flow| !flow.are_requests_held).await.map(drop).map_err(io::Error::other)?;
        let mut callee = TcpStream::connect(target).await?;
        caller.set_nodelay(true)?;
        callee.set_nodelay(true)?;
        let ((requests, to_caller), (replies, to_callee)) = (caller.split(), callee.split());
        tokio::try_join!(
            pump(requests, to_callee, flow.clone(), |flow, _| !flow.are_requests_held),
            pump(replies, to_caller, flow.clone(), |flow, passed| {
                !flow.are_replies_held && flow.reply_limit.is_none_or(|limit| passed < limit)
            }),
        )
    };
    tokio::select! {
        biased;
        _ = watched.wait_for(|flow| flow.resets != resets) => Ok(()),
        ended = both_ways => ended.map(drop),
    }
}

/// The end of the stream waits for the link too: across a cut, nobody sees a process die.
async fn pump(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    mut flow: watch::Receiver<Flow>,
    is_open: fn(&Flow, u64) -> bool,
) -> io::Result<()> {
    let (mut buffer, mut passed) = (vec![0; 64 << 10], 0);
    loop {
        let count = from.read(&mut buffer).await;
        flow.wait_for(|flow| is_open(flow, passed)).await.map(drop).map_err(io::Error::other)?;
        match count? {
            0 => return to.shutdown().await,
            count => {
                to.write_all(&buffer[..count]).await?;
                passed += count as u64;
            }
        }
    }
}
