//! Has the kernel drop the connection attempts of an address that floods a port.
//!
//! Accepting a stranger only to hang up takes about 40 µs, most of it in the kernel. A socket filter on the
//! listener drops the SYN before any of that, and needs no privilege. Open connections are not affected.
//!
//! A stranger may share its address with a rightful caller, so a block is never complete:
//!
//! - An address from which a [trusted](Call::trust) caller has come is never blocked.
//! - Every block is followed by a pause, which is timed so that a caller's repeated SYNs meet it.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::net::IpAddr;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use libc::{BPF_ABS, BPF_B, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_LD, BPF_RET, BPF_W};
use parking_lot::Mutex;
use socket2::{SockFilter, SockRef};
use synod_telemetry::{Counter, Metrics};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::dial::ATTEMPT_EVERY;

/// A [dial](crate::dial()) tries more than once in each pause. Other callers rely on Linux, which since 6.5
/// sends its first five SYNs a second apart. In a cycle of 1.25 s those fall 250 ms apart, so one of them
/// meets the pause. A cycle of one second would drop them all.
const BLOCK: Duration = Duration::from_millis(975);
const PAUSE: Duration = Duration::from_millis(275);
const _: () = assert!(PAUSE.as_millis() > ATTEMPT_EVERY.as_millis());

/// An address may make this many fruitless calls a second. They cost about a hundredth of a core, and
/// a misconfigured peer makes far fewer.
const TOLERATED_RATE: f64 = 300.0;

/// Only the worst addresses are blocked, since the kernel limits a filter's size and tries them in turn.
const MAX_BLOCKED: usize = 64;

/// Trusted addresses beyond this many are not remembered, so they can be blocked if they flood.
const MAX_EXEMPT: usize = 16_384;

/// Counts the calls at one port, and blocks the addresses that flood it.
pub struct SynFilter {
    callers: Mutex<Callers>,
    first_strike: Notify,
    blocks: Counter,
}

#[derive(Default)]
struct Callers {
    /// The calls that counted against each address, since the last decision.
    strikes: HashMap<IpAddr, u32>,
    exempt: HashSet<IpAddr>,
}

/// A connection that has not shown who it is yet. If it is simply dropped, it counts against its address.
pub struct Call {
    filter: Arc<SynFilter>,
    from: IpAddr,
    counts: bool,
}

impl Call {
    /// This call is no part of a flood.
    pub fn excuse(&mut self) {
        self.counts = false;
    }

    /// This caller must never be kept waiting, so its address is not blocked from now on.
    pub fn trust(&mut self) {
        self.excuse();
        let exempt = &mut self.filter.callers.lock().exempt;
        if exempt.len() < MAX_EXEMPT {
            exempt.insert(self.from);
        }
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        if self.counts {
            let strikes = &mut self.filter.callers.lock().strikes;
            if strikes.is_empty() {
                self.filter.first_strike.notify_one();
            }
            *strikes.entry(self.from).or_default() += 1;
        }
    }
}

impl SynFilter {
    /// A filter that blocks nobody yet. `port` labels its metric.
    pub fn new(port: &str, metrics: &Metrics) -> Arc<Self> {
        let help = "Times that an address which floods the port was blocked for a second";
        let blocks = metrics.labelled("port", port).counter("synod_flood_blocks_total", help);
        Arc::new(Self { callers: Mutex::default(), first_strike: Notify::new(), blocks })
    }

    /// Notes a connection that has just been accepted.
    pub fn call(self: &Arc<Self>, from: IpAddr) -> Call {
        Call { filter: self.clone(), from: from.to_canonical(), counts: true }
    }

    /// Blocks and unblocks addresses at `listener`, for ever. While no stranger calls it sets no timer.
    pub async fn enforce(&self, listener: &impl AsFd) {
        let socket = SockRef::from(listener);
        loop {
            self.first_strike.notified().await;
            let mut since = Instant::now();
            loop {
                sleep(PAUSE).await;
                let flooders = self.take_flooders(since.elapsed());
                since = Instant::now();
                if flooders.is_empty() {
                    break;
                }
                if let Err(error) = socket.attach_filter(&program(&flooders)) {
                    tracing::warn!("cannot block a flood from {}: {error}", flooders[0]);
                    sleep(BLOCK).await;
                    continue;
                }
                self.blocks.add(flooders.len() as u64);
                sleep(BLOCK).await;
                socket.detach_filter().expect("an unlocked filter can be detached");
            }
        }
    }

    /// The addresses that have called too often in the last `period`, worst first. Counting starts afresh.
    fn take_flooders(&self, period: Duration) -> Vec<IpAddr> {
        let Callers { strikes, exempt } = &mut *self.callers.lock();
        let tolerated = (TOLERATED_RATE * period.as_secs_f64()) as u32;
        let mut flooders: Vec<_> = std::mem::take(strikes).into_iter().collect();
        flooders.retain(|(address, calls)| *calls > tolerated && !exempt.contains(address));
        flooders.sort_by_key(|&(_, calls)| Reverse(calls));
        flooders.into_iter().take(MAX_BLOCKED).map(|(address, _)| address).collect()
    }
}

/// A classic BPF program that drops SYNs from `blocked`. Accepted sockets inherit their listener's filter,
/// so it must pass every other packet.
fn program(blocked: &[IpAddr]) -> Vec<SockFilter> {
    const TCP_FLAGS_OFFSET: u32 = 13;
    const SYN: u32 = 0x02;
    let load = |size: u32, offset| SockFilter::new((BPF_LD | size | BPF_ABS) as u16, 0, 0, offset);
    let skip_unless =
        |test: u32, value, count: usize| SockFilter::new((BPF_JMP | test) as u16, 0, count as u8, value);
    let keep_bytes = |count| SockFilter::new(BPF_RET as u16, 0, 0, count);

    let mut drops = Vec::new();
    for &address in blocked {
        let words = source_words(address);
        for (index, &(offset, value)) in words.iter().enumerate() {
            drops.extend([load(BPF_W, offset), skip_unless(BPF_JEQ, value, 2 * (words.len() - index) - 1)]);
        }
        drops.push(keep_bytes(0));
    }
    let skip_if_syn = SockFilter::new((BPF_JMP | BPF_JSET) as u16, 1, 0, SYN);
    let pass_others = [load(BPF_B, TCP_FLAGS_OFFSET), skip_if_syn, keep_bytes(u32::MAX)];
    pass_others.into_iter().chain(drops).chain([keep_bytes(u32::MAX)]).collect()
}

/// The offsets and values of the words by which a packet from `address` is known. The protocol comes
/// first, because it says how the IP header is laid out.
fn source_words(address: IpAddr) -> Vec<(u32, u32)> {
    let (protocol, source_offset, octets) = match address {
        IpAddr::V4(address) => (libc::ETH_P_IP, 12, address.octets().to_vec()),
        IpAddr::V6(address) => (libc::ETH_P_IPV6, 8, address.octets().to_vec()),
    };
    let offsets = (libc::SKF_NET_OFF + source_offset..).step_by(4).map(|offset| offset as u32);
    let values = octets.as_chunks().0.iter().map(|&word| u32::from_be_bytes(word));
    let protocol = ((libc::SKF_AD_OFF + libc::SKF_AD_PROTOCOL) as u32, protocol as u32);
    [protocol].into_iter().chain(offsets.zip(values)).collect()
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn the_program_drops_only_new_connections_of_the_blocked_addresses() {
        let others = ["127.0.0.2", "::2", "1::1", "7f00:1::"].map(|address| address.parse().unwrap());
        let others: Vec<IpAddr> = others.into_iter().cycle().take(MAX_BLOCKED - 1).collect();
        // Not every machine has IPv6.
        let ipv6 = TcpListener::bind("[::1]:0").ok();
        for listener in ipv6.into_iter().chain([TcpListener::bind("127.0.0.1:0").unwrap()]) {
            let address = listener.local_addr().unwrap();
            SockRef::from(&listener).attach_filter(&program(&others)).unwrap();
            let mut client = TcpStream::connect_timeout(&address, Duration::from_secs(10)).unwrap();
            let mut accepted = listener.accept().unwrap().0;

            let all = program(&[&others[..], &[address.ip()]].concat());
            SockRef::from(&listener).attach_filter(&all).unwrap();
            assert!(TcpStream::connect_timeout(&address, Duration::from_millis(100)).is_err());

            SockRef::from(&accepted).attach_filter(&all).unwrap();
            accepted.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
            client.write_all(b"x").unwrap();
            accepted.read_exact(&mut [0]).unwrap();
        }
    }

    #[test]
    fn only_frequent_fruitless_calls_get_an_address_blocked_and_never_a_trusted_one() {
        let (filter, host) =
            (SynFilter::new("test", &Metrics::new()), |host: u8| IpAddr::from([10, 0, 0, host]));
        let call = |from, times, outcome: fn(&mut Call)| {
            (0..times).for_each(|_| outcome(&mut filter.call(host(from))));
        };
        call(1, 1000, |_| ());
        call(1, 1, Call::excuse);
        call(2, 1000, |_| ());
        call(2, 1, Call::trust);
        call(3, 1000, Call::excuse);
        call(4, 100, |_| ());
        assert_eq!(filter.take_flooders(Duration::from_secs(1)), [host(1)]);
        assert!(filter.take_flooders(Duration::from_secs(1)).is_empty());
    }
}
