//! The thread that promotes the server, and then reads its tap for the rest of the term.

use std::io::Read;
use std::os::unix::net::UnixStream;

use parking_lot::MutexGuard;
use rustix::process::Signal;
use synod_runtime::Fault;

use super::Shared;
use super::sequencer::Sequencer;
use crate::Error;
use crate::folder::pg_wal::PgWal;
use crate::wal::Cutter;

const READ_BYTES: usize = 1 << 20;

/// Returns once the server has stopped.
pub fn run(term: &Shared) -> Result<(), Fault> {
    let (instance, memory) = (&term.instance, term.instance.server.memory());
    promote(term)?;
    let ended = || Fault::Restart("the server's tap has ended".into());
    let (mut tap, _) = instance.sockets.tap.accept().map_err(|_| ended())?;
    let (mut cutter, mut buffer) = (Cutter::new(term.timeline.start), vec![0; READ_BYTES]);
    loop {
        let length = match tap.read(&mut buffer) {
            Err(error) if error.kind() == std::io::ErrorKind::Interrupted => continue,
            Ok(0) | Err(_) => return Err(ended()),
            Ok(length) => length,
        };
        if cutter.fed() == term.timeline.start {
            check_fork(term)?;
        }
        cutter.feed(&buffer[..length]).map_err(|malformed| Fault::Restart(malformed.to_string()))?;
        let mut sequencer = term.sequencer.lock();
        while let Some(piece) = cutter.pop() {
            if !wait_until(term, &mut sequencer, |it| !it.is_full()) {
                drop(sequencer);
                return discard(tap);
            }
            sequencer.push(&piece, piece.number.unwrap_or_else(|| memory.draw_number()));
            term.has_queued.notify_one();
        }
        sequencer.tapped = cutter.fed();
        if !sequencer.is_timeline_saved && cutter.whole() > term.timeline.start {
            if !wait_until(term, &mut sequencer, |it| it.has_chosen_timeline()) {
                drop(sequencer);
                return discard(tap);
            }
            MutexGuard::unlocked(&mut sequencer, || instance.progress.save_timeline(term.timeline))?;
            sequencer.is_timeline_saved = true;
        }
        memory.publish_chosen(sequencer.safe());
    }
}

/// A tap that loses its socket stops the server, and some sessions of a deposed primary have yet to get their answers.
fn discard(mut tap: UnixStream) -> Result<(), Fault> {
    let _ = std::io::copy(&mut tap, &mut std::io::sink());
    Ok(())
}

/// Returns false if the term is deposed first.
fn wait_until(
    term: &Shared,
    sequencer: &mut MutexGuard<'_, Sequencer>,
    is_ready: impl Fn(&mut Sequencer) -> bool,
) -> bool {
    term.has_changed.wait_while(sequencer, |it| !it.is_deposed && !is_ready(it));
    !sequencer.is_deposed
}

/// This is what `pg_ctl promote` does. The server gets as far as its first record, which waits at the barrier.
fn promote(term: &Shared) -> Result<(), Fault> {
    let instance = &term.instance;
    if instance.progress.timelines(|all| all.last().number) >= term.timeline.number {
        return Err(Fault::Diverged("they know a timeline that the log has given up".into()));
    }
    instance.server.data.write("promote", "", instance.programs.account).map_err(Error::from)?;
    instance.server.signal(Signal::USR1);
    Ok(())
}

/// Nothing may enter the log unless the server's timeline begins exactly where the log ends.
fn check_fork(term: &Shared) -> Result<(), Fault> {
    let (number, expected) = (term.timeline.number, term.timeline.start);
    let start = PgWal::of(&term.instance.server.data)
        .and_then(|files| files.start_of(number))
        .map_err(Error::from)?;
    if start != Some(expected) {
        return Err(Fault::Restart(format!(
            "the server has not begun timeline {number} at {expected}, where the log ends"
        )));
    }
    Ok(())
}
