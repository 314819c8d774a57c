//! Replaying an archived log on a restored data directory.
//!
//! The server is started as for a member, but with no network and no log node. Its provider reads the void positions and
//! then batches from the standard input instead, gives those to the usual appliers, and answers with the tip that the rows have reached.
//!
//! A logged statement must end here as it did on the primary. So nothing that a statement could notice is set otherwise
//! than on a replica: only the network, the number of appliers, and how soon InnoDB writes to its disk.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::Child;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use serde::de::DeserializeOwned;
use synod_net::frame;
use synod_types::{Batch, Position, Tip};

use crate::error::at;
use crate::{Error, Launcher};

/// Set in the environment of a server that is to replay.
const VARIABLE: &str = "SYNOD_STORE_REPLAY";
/// Its value if the rows are being adopted.
const ADOPTION: &str = "adoption";

/// More appliers than this only wait for each other's turns to commit.
const MAX_APPLIERS: usize = 16;

/// A server that has failed is killed after this long.
const EXIT_WITHIN: Duration = Duration::from_secs(30);

/// One end of the socket between `synod restore` and the server. Its calls block.
pub struct Feed {
    socket: UnixStream,
    received: Vec<u8>,
}

impl Feed {
    /// The server's end, if it was started to replay. Call it early, for the server closes its standard input.
    pub fn of_this_server() -> io::Result<Option<Self>> {
        let input = std::env::var_os(VARIABLE).map(|_| io::stdin().as_fd().try_clone_to_owned());
        Ok(input.transpose()?.map(|input| Self { socket: input.into(), received: Vec::new() }))
    }

    /// Whether this server's rows are being adopted, so that no member has ever read them.
    pub fn is_for_adoption(&self) -> bool {
        std::env::var_os(VARIABLE).is_some_and(|it| it == ADOPTION)
    }

    /// Sends one message.
    pub fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        let mut bytes = Vec::new();
        frame::encode(message, &mut bytes);
        self.socket.write_all(&bytes)
    }

    /// The next message, or `None` once the other end has sent its last.
    pub fn receive<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        let mut buffer = [0; 64 << 10];
        loop {
            let decoded = frame::decode(&self.received, frame::MAX_BODY_BYTES).map_err(io::Error::other)?;
            if let Some((message, size)) = decoded {
                self.received.drain(..size);
                return Ok(Some(message));
            }
            match self.socket.read(&mut buffer) {
                Ok(0) => return Ok(None),
                Ok(count) => self.received.extend_from_slice(&buffer[..count]),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
    }
}

impl Launcher<'_> {
    /// Applies `batches`, apart from the `voids`, to the rows in the store's folder, shuts the server down, and returns the rows' tip.
    /// The batches must not end between a schema change and its result.
    pub fn replay(
        &self,
        voids: &BTreeSet<Position>,
        batches: impl Iterator<Item = Batch>,
    ) -> Result<Tip, Error> {
        self.replay_for("restore", voids, batches)
    }

    /// Starts a member's server on the rows in the store's folder, has it read all of them, and returns their tip.
    pub(crate) fn try_adopted_rows(&self) -> Result<Tip, Error> {
        self.replay_for(ADOPTION, &BTreeSet::new(), std::iter::empty())
    }

    fn replay_for(
        &self,
        purpose: &str,
        voids: &BTreeSet<Position>,
        batches: impl Iterator<Item = Batch>,
    ) -> Result<Tip, Error> {
        let appliers = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_APPLIERS);
        let mut command = self.prepare_existing()?;
        command.args(["--skip-networking", &format!("--wsrep-slave-threads={appliers}")]);
        // A restore that is cut short starts again from the backup, so nothing has to survive a crash.
        command.args(["--innodb-flush-log-at-trx-commit=0", "--innodb-doublewrite=0"]);
        command.env(VARIABLE, purpose);

        let log = self.config.store.dir.join("replay.out");
        let (ours, theirs) = UnixStream::pair().map_err(at(&log))?;
        command.stdin(OwnedFd::from(theirs)).stderr(File::create(&log).map_err(at(&log))?);
        (self.tie)(&mut command);
        let mut server = command.spawn().map_err(at(command.get_program().as_ref()))?;
        // The command holds the server's end of the socket, which must close when the server exits.
        drop(command);

        let tip = converse(Feed { socket: ours, received: Vec::new() }, voids, batches).ok().flatten();
        if tip.is_none() {
            wait_for_last_words(&mut server);
        }
        let is_clean = stop(&mut server, if tip.is_some() { Signal::TERM } else { Signal::KILL });
        let messages = fs::read(&log).unwrap_or_default();
        let messages = String::from_utf8_lossy(&messages);
        let Some(tip) = tip.filter(|_| is_clean) else {
            let complaints: Vec<_> = messages.lines().filter(|line| is_complaint(line)).collect();
            let output = complaints[complaints.len().saturating_sub(10)..].join("\n");
            return Err(Error::Server { task: "replay the log", output });
        };
        if messages.lines().any(is_of_a_damaged_page) {
            // It may be another line that names the file.
            let errors: Vec<_> = messages.lines().filter(|it| it.contains("[ERROR] InnoDB:")).collect();
            let output = errors[..errors.len().min(10)].join("\n");
            return Err(Error::Server { task: "read all of the rows", output });
        }
        // These are the provider's own, and the file is deleted with the scratch folder.
        let mut warnings: Vec<_> =
            messages.lines().filter_map(|line| Some(line.split_once(" WARN ")?.1)).collect();
        warnings.dedup();
        for warning in warnings {
            tracing::warn!("{warning}");
        }
        Ok(tip)
    }
}

/// The server's notes may run over several lines, so it is not enough to leave out those with `[Note]`.
fn is_complaint(line: &str) -> bool {
    ["ERROR", "error:", " WARN "].iter().any(|sign| line.contains(sign))
}

/// If a page of a long compressed value is damaged, InnoDB gives the query what comes before that page, and no error.
/// It only writes such a line.
fn is_of_a_damaged_page(line: &str) -> bool {
    line.contains("[ERROR] InnoDB:") && line.contains("page") && line.contains("corrupt")
}

fn converse(
    mut feed: Feed,
    voids: &BTreeSet<Position>,
    mut batches: impl Iterator<Item = Batch>,
) -> io::Result<Option<Tip>> {
    feed.send(voids)?;
    batches.try_for_each(|batch| feed.send(&batch))?;
    feed.socket.shutdown(Shutdown::Write)?;
    feed.receive()
}

/// A server that fails closes the socket before it has said why, and then exits by itself.
fn wait_for_last_words(server: &mut Child) {
    let deadline = Instant::now() + EXIT_WITHIN;
    while matches!(server.try_wait(), Ok(None)) && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Returns whether the server has shut down cleanly.
fn stop(server: &mut Child, signal: Signal) -> bool {
    // Once it has been waited for, its process ID may be another's.
    if matches!(server.try_wait(), Ok(None)) {
        let _ = kill_process(Pid::from_child(server), signal);
    }
    server.wait().is_ok_and(|status| status.success())
}
