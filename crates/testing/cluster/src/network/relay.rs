//! A proxy on every link at once. The shim sends all of a cluster's connections here, from an address that says who
//! dialled whom. A cut link holds its bytes back and delivers them on healing, long after they made sense.

use std::io::{Read, Write};
use std::net::{IpAddr, Ipv4Addr, Shutdown, TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::sync::{Arc, mpsc};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use super::{Condition, Rules};
use crate::Process;

/// Linux's least retransmission timeout.
const RETRANSMISSION: Duration = Duration::from_millis(200);

/// Relays until the harness exits.
pub fn serve(listener: TcpListener, first_port: u16, rules: Arc<Rules>) {
    // The standard backlog is 128. When a thousand clients reconnect at once, the rest would wait for seconds.
    // SAFETY: a plain system call.
    unsafe { libc::listen(listener.as_raw_fd(), libc::SOMAXCONN) };
    spawn(move || {
        for caller in listener.incoming().flatten() {
            let rules = rules.clone();
            spawn(move || relay(&caller, first_port, &rules));
        }
    });
}

fn relay(caller: &TcpStream, first_port: u16, rules: &Rules) -> Option<()> {
    let IpAddr::V4(address) = caller.peer_addr().ok()?.ip() else { return None };
    let [127, 1, number, offset @ 1..=50] = address.octets() else { return None };
    let (from, to) = (Process::at_offset(number), Process::at_offset(offset - 1));
    travel(rules, from, to)?;
    let callee = TcpStream::connect((Ipv4Addr::LOCALHOST, first_port + u16::from(offset - 1))).ok()?;
    caller.set_nodelay(true).and(callee.set_nodelay(true)).ok()?;
    std::thread::scope(|scope| {
        scope.spawn(|| pump(caller, &callee, || travel(rules, from, to)));
        pump(&callee, caller, || travel(rules, to, from));
    });
    Some(())
}

fn pump(mut source: &TcpStream, mut sink: &TcpStream, travel: impl Fn() -> Option<Duration>) {
    let mut buffer = vec![0; 256 << 10];
    let mut line = None;
    loop {
        let read = source.read(&mut buffer);
        // The news that a connection has closed is held back by a cut too.
        match travel().zip(read.ok()) {
            // Once a connection has a delay line, everything takes it, so that nothing is overtaken.
            Some((latency, length)) if line.is_some() || !latency.is_zero() => {
                let line = line.get_or_insert_with(|| delay_line(sink));
                if line.send((Instant::now() + latency, buffer[..length].to_vec())).is_err() || length == 0 {
                    return;
                }
            }
            Some((_, 0)) => return drop(sink.shutdown(Shutdown::Write)),
            Some((_, length)) if sink.write_all(&buffer[..length]).is_ok() => {}
            _ => return drop((source.shutdown(Shutdown::Both), sink.shutdown(Shutdown::Both))),
        }
    }
}

/// Writes each piece to `sink` when its time has come, and closes that after the last.
fn delay_line(sink: &TcpStream) -> mpsc::Sender<(Instant, Vec<u8>)> {
    let (line, pieces) = mpsc::channel::<(Instant, Vec<u8>)>();
    let mut sink = sink.try_clone().expect("there is a file descriptor to spare");
    spawn(move || {
        let written = pieces.into_iter().try_for_each(|(due, piece)| {
            sleep(due.saturating_duration_since(Instant::now()));
            sink.write_all(&piece)
        });
        sink.shutdown(if written.is_ok() { Shutdown::Write } else { Shutdown::Both })
    });
    line
}

/// Takes as long as the link would be busy, and returns the latency that comes on top. Returns none if the link
/// breaks the connection.
fn travel(rules: &Rules, from: Process, to: Process) -> Option<Duration> {
    let mut latency = Duration::ZERO;
    let mut conditions = rules.between(from, to);
    while conditions.contains(&Condition::Cut) && !conditions.contains(&Condition::Reset) {
        sleep(Duration::from_millis(5));
        conditions = rules.between(from, to);
    }
    for condition in conditions {
        match condition {
            Condition::Reset => return None,
            Condition::Delay(delay) => sleep(delay),
            Condition::Loss(percent) if rand::random_ratio(percent.into(), 100) => sleep(RETRANSMISSION),
            Condition::Latency(added) => latency += added,
            Condition::Loss(_) | Condition::Cut | Condition::Bandwidth { .. } => {}
        }
    }
    Some(latency)
}
