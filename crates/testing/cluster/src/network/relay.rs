//! A proxy on every link at once. The shim sends all of a cluster's connections here, from an address that says who
//! dialled whom. A cut link holds its bytes back and delivers them on healing, long after they made sense.

use std::io::{Read, Write};
use std::net::{IpAddr, Ipv4Addr, Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread::{sleep, spawn};
use std::time::Duration;

use super::{Condition, Rules};
use crate::Process;

/// Linux's least retransmission timeout.
const RETRANSMISSION: Duration = Duration::from_millis(200);

/// Relays until the harness exits.
pub fn serve(listener: TcpListener, first_port: u16, rules: Arc<Rules>) {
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

fn pump(mut source: &TcpStream, mut sink: &TcpStream, travel: impl Fn() -> Option<()>) {
    let mut buffer = vec![0; 256 << 10];
    loop {
        let read = source.read(&mut buffer);
        // The news that a connection has closed is held back by a cut too.
        match travel().and(read.ok()) {
            Some(0) => return drop(sink.shutdown(Shutdown::Write)),
            Some(length) if sink.write_all(&buffer[..length]).is_ok() => {}
            _ => return drop((source.shutdown(Shutdown::Both), sink.shutdown(Shutdown::Both))),
        }
    }
}

/// Takes as long as the link would, or returns none if the link breaks the connection.
fn travel(rules: &Rules, from: Process, to: Process) -> Option<()> {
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
            Condition::Loss(_) | Condition::Cut => {}
        }
    }
    Some(())
}
