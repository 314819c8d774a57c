//! The store's side of one connection from its own standby.

use std::io;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::thread;
use std::time::Duration;

use synod_postgres_shared::Lsn;
use synod_runtime::Fault;

use super::backlog::Report;
use super::wire::{read, read_body, write, write_row};
use crate::instance::Instance;

/// A standby reports by itself only when it has nothing left to replay. While it is behind, it is asked this often.
const ASK_WHILE_BEHIND_EVERY: Duration = Duration::from_millis(5);
const ASK_WHILE_IDLE_EVERY: Duration = Duration::from_millis(250);
const ENOUGH_FOR_A_MESSAGE: usize = 1 << 20;
/// The standby uses the time in a message only for its statistics.
const NO_TIME: [u8; 8] = [0; 8];

pub fn serve(instance: &Instance, socket: UnixStream) -> io::Result<()> {
    let socket = &socket;
    read_body(socket)?;
    write(socket, b'R', &[&[0; 4]])?;
    write(socket, b'S', &[format!("server_version\0{}.0\0", instance.programs.major).as_bytes()])?;
    loop {
        write(socket, b'Z', &[b"I"])?;
        let (b'Q', command) = read(socket)? else { return Ok(()) };
        let command = String::from_utf8_lossy(&command);
        match command.trim_end_matches('\0').split(' ').collect::<Vec<_>>()[..] {
            ["IDENTIFY_SYSTEM"] => {
                let timeline = instance.progress.timelines(|all| all.last().number);
                write_row(socket, &[&instance.system.to_string(), &timeline.to_string(), "0/0", ""])?;
            }
            ["TIMELINE_HISTORY", timeline] => {
                let timeline: u32 = timeline.parse().map_err(io::Error::other)?;
                let history = instance.progress.timelines(|all| all.history(timeline));
                write_row(socket, &[&format!("{timeline:08X}.history"), &history])?;
            }
            ["START_REPLICATION", from, "TIMELINE", timeline] => {
                let (from, timeline) =
                    (from.parse().map_err(io::Error::other)?, timeline.parse().map_err(io::Error::other)?);
                stream(instance, socket, from, timeline)?;
            }
            _ => {
                instance
                    .fail(Fault::Refused(format!("the standby has sent the unknown command `{command}`")));
                return Ok(());
            }
        }
    }
}

/// Sends `timeline` until it ends, or until the standby stops listening.
fn stream(instance: &Instance, socket: &UnixStream, from: Lsn, timeline: u32) -> io::Result<()> {
    write(socket, b'W', &[&[0; 3]])?;
    thread::scope(|scope| {
        let reports = thread::Builder::new().name("standby reports".into());
        let reports = reports.spawn_scoped(scope, || take_reports(instance, socket, timeline))?;
        let sent = send_wal(instance, socket, from, timeline, || reports.is_finished());
        sent.and_then(|()| write(socket, b'c', &[])).inspect_err(|_| drop(socket.shutdown(Shutdown::Both)))
    })?;
    if let Some(next) = instance.progress.timelines(|all| all.after(timeline)) {
        write_row(socket, &[&next.number.to_string(), &next.start.to_string()])?;
    }
    write(socket, b'C', &[b"START_REPLICATION\0"])
}

fn send_wal(
    instance: &Instance,
    socket: &UnixStream,
    mut at: Lsn,
    timeline: u32,
    has_ended: impl Fn() -> bool,
) -> io::Result<()> {
    let ask_for_report = |at: Lsn| write(socket, b'd', &[b"k", &at.0.to_be_bytes(), &NO_TIME, &[1]]);
    // Even a timeline that has ended gets one report, which shows whether the standby has gone beyond its end.
    ask_for_report(at)?;
    while !has_ended() {
        let mut backlog = instance.feed.backlog.lock();
        // This is read under the lock, since a timeline is saved before the backlog gets any of its WAL.
        let end =
            instance.progress.timelines(|all| all.after(timeline)).map_or(Lsn(u64::MAX), |next| next.start);
        if at >= end {
            break;
        }
        let Some(wal) = backlog.read(at, end, ENOUGH_FOR_A_MESSAGE) else {
            instance.fail(Fault::Corrupt(format!(
                "the server asks for WAL from {at}, which it had flushed before"
            )));
            return Err(io::ErrorKind::NotFound.into());
        };
        if wal.is_empty() {
            let pause = if backlog.is_applied() { ASK_WHILE_IDLE_EVERY } else { ASK_WHILE_BEHIND_EVERY };
            let is_idle = instance.feed.has_grown.wait_for(&mut backlog, pause).timed_out();
            drop(backlog);
            is_idle.then(|| ask_for_report(at)).transpose()?;
        } else {
            drop(backlog);
            let next = at + wal.len() as u64;
            write(socket, b'd', &[b"w", &at.0.to_be_bytes(), &next.0.to_be_bytes(), &NO_TIME, &wal])?;
            at = next;
        }
    }
    Ok(())
}

/// Returns when the standby ends the stream.
fn take_reports(instance: &Instance, socket: &UnixStream, timeline: u32) {
    while let Ok((b'd', body)) = read(socket) {
        // A report has the LSNs that are written, flushed and replayed. The only other message is feedback for vacuum.
        let Some(([_, flushed, replayed, ..], _)) = body.strip_prefix(b"r").map(<[u8]>::as_chunks) else {
            continue;
        };
        let [flushed, replayed] = [flushed, replayed].map(|bytes| Lsn(u64::from_be_bytes(*bytes)));
        let taken = instance
            .feed
            .backlog
            .lock()
            .take_report(Report { timeline, flushed, replayed }, &instance.progress);
        taken.unwrap_or_else(|fault| instance.fail(fault));
        instance.feed.has_shrunk.notify_waiters();
    }
    instance.feed.has_grown.notify_all();
}
