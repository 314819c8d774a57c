//! The link to the store process.
//!
//! No cancel, signal or timeout ends a wait for the log. If the term ends first, or the store dies, the process exits
//! without a word. Its client then knows nothing, which is the truth.

use std::cell::Cell;
use std::io::{self, ErrorKind, Read, Write};
use std::num::NonZeroU32;
use std::os::unix::net::UnixStream;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use synod_postgres_shared::{Answer, Bell, Call, Inheritance, Lsn, Mapping, Memory};
use synod_types::codec;

use crate::ffi::{process, server, snapshot};
use crate::refusal::{Refusal, SqlState};

/// How long a wait goes on before it checks that the store is alive.
pub const CHECK_STORE_EVERY: Duration = Duration::from_millis(100);
const MOST_ANSWER_BYTES: usize = 64;

/// Set in the postmaster, and inherited by all its children.
static LINK: OnceLock<(Mapping, Inheritance)> = OnceLock::new();

/// Takes over what the store has handed to this server.
pub fn attach() -> Result<(), Refusal> {
    let value = std::env::var(Inheritance::VARIABLE)
        .map_err(|_| Refusal::unfit("only `synod store` may start it"))?;
    let inheritance = Inheritance::decode(&value)
        .ok_or_else(|| Refusal::unfit("its library and the `synod` binary come from different releases"))?;
    let memory = Mapping::open(process::keep_from_programs(inheritance.memory)).map_err(Refusal::unfit)?;
    process::keep_from_programs(inheritance.lifeline);
    process::keep_from_programs(inheritance.lock);
    LINK.get_or_init(|| (memory, inheritance));
    Ok(())
}

pub fn memory() -> &'static Memory {
    &link().0
}

fn link() -> &'static (Mapping, Inheritance) {
    LINK.get().expect("hooks are installed only once the store is attached")
}

/// Returns once every record that ends by `lsn` is chosen.
pub fn wait_chosen(lsn: Lsn) {
    wait_chosen_by(lsn, None);
}

/// The same, but returns false soon after a `deadline`.
pub fn wait_chosen_by(lsn: Lsn, deadline: Option<Instant>) -> bool {
    let memory = memory();
    if memory.chosen() < lsn {
        memory.want(lsn);
        let (bell, channel) = memory.chosen_bells.of(lsn);
        wait_until(bell, channel, || {
            memory.chosen() >= lsn || deadline.is_some_and(|it| Instant::now() >= it)
        });
    }
    memory.chosen() >= lsn
}

/// One round in which a majority vouches for this server's epoch. Once it has, no later primary had acknowledged any commit
/// when the round began.
#[derive(Clone, Copy)]
pub struct Confirmation(u64);

impl Confirmation {
    /// The first that has not begun.
    pub fn next() -> Self {
        Self(memory().confirming.load(SeqCst) + 1)
    }

    /// Only the first session to ask for a round wakes the store.
    pub fn request(self) {
        if memory().asked.fetch_max(self.0, SeqCst) < self.0 {
            memory().asked_bell.ring(Bell::ALL);
        }
    }

    /// Waits until it has come, for [`CHECK_STORE_EVERY`] at most. A signal ends the wait too.
    pub fn comes_soon(self) -> bool {
        let (bell, has_come) = (&memory().confirmed_bell, || memory().confirmed.load(SeqCst) >= self.0);
        let count = bell.count();
        if !has_come() {
            bell.wait(count, Bell::channel(self.0), CHECK_STORE_EVERY);
        }
        has_come().then(|| bell.relay(Bell::channel(self.0))).is_some()
    }

    pub fn wait(self) {
        wait_until(&memory().confirmed_bell, Bell::channel(self.0), || {
            memory().confirmed.load(SeqCst) >= self.0
        });
        memory().confirmed_bell.relay(Bell::channel(self.0));
    }
}

/// Sleeps on `bell` until `is_done`.
pub fn wait_until(bell: &Bell, channels: NonZeroU32, is_done: impl Fn() -> bool) {
    loop {
        let count = bell.count();
        if is_done() {
            return;
        }
        if memory().is_over() {
            process::vanish();
        }
        bell.wait(count, channels, CHECK_STORE_EVERY);
        if bell.count() == count {
            vanish_if_over();
        }
    }
}

/// Exits if the store has ended this run, or has died and so cannot.
pub fn vanish_if_over() {
    if memory().is_over() || process::has_hung_up(link().1.lifeline) {
        memory().end();
        process::vanish();
    }
}

/// Exits without a word to the client, which can try another member. The store has this one rebuilt.
pub fn stop_for_damage(why: &str) -> ! {
    stop(SqlState::DATA_CORRUPTED, why)
}

/// The same after a sync has failed. The next start replays what may be lost.
pub fn stop_for_disk(error: &io::Error) -> ! {
    stop(SqlState::of_disk(error), &format!("one of the server's files could not be synced: {error}"))
}

fn stop(state: SqlState, why: &str) -> ! {
    let _ = memory().fatal_error.compare_exchange(0, state.packed() as u32, SeqCst, SeqCst);
    eprintln!("FATAL:  {why}");
    process::vanish()
}

/// Connects to one of the store's sockets. A read or a write then waits for [`CHECK_STORE_EVERY`] at most.
pub fn connect(socket: &str) -> io::Result<UnixStream> {
    let stream = UnixStream::connect(Inheritance::path_of(link().1.folder).join(socket))?;
    stream.set_read_timeout(Some(CHECK_STORE_EVERY))?;
    stream.set_write_timeout(Some(CHECK_STORE_EVERY))?;
    Ok(stream)
}

/// Whether a read or a write has only run out of time, or has been interrupted by a signal.
pub fn is_worth_retrying(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted)
}

/// Asks the store. Unlike the waits above, this one can be cancelled. It gives `None` if there is no answer by a `deadline`.
pub fn call(call: Call, deadline: Option<Instant>) -> Result<Option<Answer>, Refusal> {
    try_call(call, deadline).map_err(|error| {
        Refusal::fatal(SqlState::TERMINATED, format!("this member has stopped serving: {error}"))
    })
}

fn try_call(call: Call, deadline: Option<Instant>) -> io::Result<Option<Answer>> {
    thread_local! {
        /// The socket lies here while the server may jump away. If it does, the next call closes it.
        static PARKED: Cell<Option<UnixStream>> = const { Cell::new(None) };
    }
    drop(PARKED.take());
    let mut stream = connect(Inheritance::CALL_SOCKET)?;
    stream.write_all(&codec::encode(&call))?;
    let (mut answer, mut length) = ([0; MOST_ANSWER_BYTES], 0);
    // `read_to_end` would begin its wait anew after each signal, and replay sends one every 5 ms until its cancel has worked.
    loop {
        // A replica's session may be waiting for replay here. If it kept its snapshot, replay would wait for it and then cancel it.
        match snapshot::release_during(|| stream.read(&mut answer[length..])) {
            Ok(0) => break,
            Ok(more) => length += more,
            Err(error) if !is_worth_retrying(&error) => return Err(error),
            Err(error) => {
                drop(error);
                PARKED.set(Some(stream));
                server::handle_interrupts();
                stream = PARKED.take().expect("no signal's handler calls the store");
                if deadline.is_some_and(|it| Instant::now() >= it) {
                    return Ok(None);
                }
            }
        }
    }
    codec::decode(&answer[..length]).map(Some).map_err(|_| ErrorKind::UnexpectedEof.into())
}
