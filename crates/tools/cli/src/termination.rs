//! Hearing SIGTERM and SIGINT, with no moment at which one is lost.
//!
//! Tokio installs its handler before it records who listens, so a signal between those steps neither ends the process nor
//! reaches anybody. Here all that the handler needs exists first. See `journal/bugs/sigterm-is-lost-at-a-start.md`.

use std::ffi::c_int;
use std::io::{self, PipeReader, PipeWriter};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe::Receiver;

/// The first signal writes one byte to it.
static PIPE: OnceLock<(PipeReader, PipeWriter)> = OnceLock::new();
static HAS_COME: AtomicBool = AtomicBool::new(false);

/// Completes on SIGTERM or SIGINT. Listens from the call onward, not from the first poll. A process calls it once.
pub fn termination() -> io::Result<impl Future<Output = ()> + Send + use<>> {
    let pipe = io::pipe()?;
    let mut reader = Receiver::from_owned_fd(PIPE.get_or_init(|| pipe).0.try_clone()?.into())?;
    set_action(note_signal as *const () as libc::sighandler_t);
    Ok(async move { drop(reader.read_u8().await) })
}

/// Lets those signals end the process again, and returns whether one has come already.
pub fn stop_listening() -> bool {
    set_action(libc::SIG_DFL);
    HAS_COME.load(SeqCst)
}

fn set_action(action: libc::sighandler_t) {
    for signal in [libc::SIGTERM, libc::SIGINT] {
        // SAFETY: the only handler takes no lock, allocates nothing, and makes one system call that does not fail.
        unsafe { libc::signal(signal, action) };
    }
}

extern "C" fn note_signal(_: c_int) {
    if !HAS_COME.swap(true, SeqCst)
        && let Some((_, writer)) = PIPE.get()
    {
        rustix::io::write(writer, &[1]).ok();
    }
}
