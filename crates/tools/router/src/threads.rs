//! The threads that relay. Sessions share nothing and do little but system calls, so each stays on
//! one thread that waits on its own sockets; `journal/router.md` has what that gained.

use std::io;

use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};

/// Eight threads relay about 150,000 round trips a second, and are as many as a store has by default.
const MAX_THREADS: usize = 8;

/// Runtimes of one thread each, which take sessions in turn. Each starts with its first session.
pub struct RelayThreads {
    started: Vec<Runtime>,
    count: usize,
    next: usize,
}

impl RelayThreads {
    pub fn new() -> Self {
        let count = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(MAX_THREADS));
        Self { started: Vec::new(), count, next: 0 }
    }

    /// Moves `socket` to the next thread in turn, and runs `serve` there. It fails if the process has run
    /// out of threads or file descriptors.
    pub fn spawn<F>(&mut self, socket: TcpStream, serve: impl FnOnce(TcpStream) -> F) -> io::Result<()>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        if self.next == self.started.len() {
            self.started.push(
                Builder::new_multi_thread().worker_threads(1).thread_name("lane").enable_all().build()?,
            );
        }
        let _lane = self.started[self.next].enter();
        self.next = (self.next + 1) % self.count;
        tokio::spawn(serve(TcpStream::from_std(socket.into_std()?)?));
        Ok(())
    }
}

impl Drop for RelayThreads {
    fn drop(&mut self) {
        self.started.drain(..).for_each(Runtime::shutdown_background);
    }
}
