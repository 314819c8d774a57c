//! An experiment: connections pinned to threads that each wait on their own sockets, in place of
//! one work-stealing runtime. `SYNOD_LANES` says how many.

use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};

/// Runtimes of one thread each, which take connections in turn.
#[derive(Debug)]
pub struct Lanes(&'static [Runtime], usize);

impl Lanes {
    /// None unless the environment asks for them.
    pub fn from_environment() -> Self {
        let count = std::env::var("SYNOD_LANES").ok().and_then(|count| count.parse().ok()).unwrap_or(0);
        let lane =
            |_| Builder::new_multi_thread().worker_threads(1).thread_name("lane").enable_all().build().ok();
        Self((0..count).filter_map(lane).collect::<Vec<_>>().leak(), 0)
    }

    /// Serves `socket` on the next lane, or on the current runtime if there are none.
    pub fn spawn<F: Future<Output = ()> + Send + 'static>(
        &mut self,
        socket: TcpStream,
        serve: impl FnOnce(TcpStream) -> F,
    ) {
        if self.0.is_empty() {
            return drop(tokio::spawn(serve(socket)));
        }
        self.1 = (self.1 + 1) % self.0.len();
        let _entered = self.0[self.1].enter();
        if let Ok(socket) = socket.into_std().and_then(TcpStream::from_std) {
            tokio::spawn(serve(socket));
        }
    }
}
