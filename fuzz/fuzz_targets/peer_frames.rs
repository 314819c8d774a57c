//! Frames between log nodes, stores and tools.
//!
//! A checksum would stop nearly every input at the door, so each is tried bare and also inside a
//! valid header, as every type of message. To get deep into those, three real Paxos cores talk
//! through frames, and the input alters what they send. Whatever still decodes is delivered.

#![no_main]

use std::collections::VecDeque;
use std::fmt::Debug;
use std::time::Duration;

use arbitrary::Arbitrary;
use libfuzzer_sys::fuzz_target;
use serde::Serialize;
use serde::de::DeserializeOwned;
use synod_client::protocol::{Answer, Call, Delivery, FromStore, Question, ToStore};
use synod_net::frame;
use synod_paxos::{Config, Core, Envelope, Output, StoreReport};
use synod_types::*;

#[derive(Arbitrary, Debug)]
enum Step<'a> {
    /// Hands over the oldest frames in flight.
    Deliver(u8),
    Lose,
    /// Overwrites bytes of the oldest frame's body, and repairs its checksums.
    Alter {
        at: u16,
        bytes: &'a [u8],
    },
    /// Sends bytes that no core has sent.
    Invent(&'a [u8]),
    Wait {
        milliseconds: u8,
    },
    Append(&'a [u8]),
}

fuzz_target!(|steps: Vec<Step<'_>>| {
    let mut cluster = Cluster::new();
    for step in steps {
        cluster.take(step);
    }
});

struct Cluster {
    cores: Vec<Core>,
    now: Duration,
    in_flight: VecDeque<(usize, Vec<u8>)>,
    /// The newest primary, and the chain that it appends to.
    primary: Option<(usize, BatchBuilder)>,
}

impl Cluster {
    fn new() -> Self {
        let members = [1, 2, 3].map(MemberId::new);
        let nowhere = Addresses { log: String::new(), store: String::new(), sql: String::new() };
        let base = Base::founding(Membership::founding(members.map(|member| (member, nowhere.clone()))));
        // A window this small makes a follower that falls behind skip to a base.
        let config = Config { window_bytes: 256, ..Config::new(Duration::from_millis(200)) };
        let core = |member: MemberId| {
            let durable = Durable::new(member, Incarnation::FOUNDING, base.clone());
            Core::new(
                config.clone(),
                Recovered { durable, entries: Vec::new(), verified: true },
                member.get().into(),
                Duration::ZERO,
            )
        };
        Self {
            cores: members.map(core).into(),
            now: Duration::ZERO,
            in_flight: VecDeque::new(),
            primary: None,
        }
    }

    fn take(&mut self, step: Step<'_>) {
        match step {
            Step::Deliver(count) => (0..count % 32).for_each(|_| self.deliver()),
            Step::Lose => drop(self.in_flight.pop_front()),
            Step::Alter { at, bytes } => {
                let Some((_, frame)) = self.in_flight.front_mut() else { return };
                let body = &mut frame[frame::HEADER_BYTES..];
                let at = usize::from(at) % body.len();
                body[at..].iter_mut().zip(bytes).for_each(|(old, new)| *old = *new);
                *frame = framed(body);
                decode_as_everything(frame);
            }
            Step::Invent(bytes) => {
                decode_as_everything(bytes);
                decode_as_everything(&framed(bytes));
                _ = synod_transactions::record::Decoder::default().decode(Txn {
                    id: TxnId::default(),
                    position: Position(1),
                    time: synod_types::Timestamp(0),
                    payload: bytes,
                });
            }
            Step::Wait { milliseconds } => {
                self.now += Duration::from_millis(milliseconds.into());
                for member in 0..self.cores.len() {
                    let applied = self.cores[member].base().tip.position;
                    self.cores[member].handle_store(
                        self.now,
                        Some(StoreReport { stands: true, applied, ..Default::default() }),
                    );
                    self.poll(member);
                }
            }
            Step::Append(payload) => {
                let Some((member, chain)) = &mut self.primary else { return };
                chain.push(chain.tip().position.0, payload);
                let (member, batch) = (*member, chain.take().unwrap());
                _ = self.cores[member].renew(self.now, batch.epoch());
                _ = self.cores[member].append(self.now, batch);
                self.poll(member);
            }
        }
    }

    fn deliver(&mut self) {
        let Some((to, frame)) = self.in_flight.pop_front() else { return };
        if let (Some(envelope), Some(core)) = (decode::<Envelope>(&frame), self.cores.get_mut(to)) {
            core.handle_message(self.now, envelope);
            self.poll(to);
        }
    }

    /// Carries out what a core asks, with a disk that syncs at once.
    fn poll(&mut self, member: usize) {
        let (mut outputs, mut wrote) = (Vec::new(), false);
        self.cores[member].poll(self.now, &mut outputs);
        for output in outputs {
            match output {
                Output::Send { to, envelope } => {
                    let mut frame = Vec::new();
                    frame::encode(&envelope, &mut frame);
                    self.in_flight.push_back((usize::from(to.get()) - 1, frame));
                }
                Output::Write { id, .. } => {
                    self.cores[member].handle_synced(self.now, id);
                    wrote = true;
                }
                Output::Granted { epoch, tip } => {
                    self.primary = Some((member, BatchBuilder::new(epoch, tip)))
                }
                _ => {}
            }
        }
        if wrote {
            self.poll(member);
        }
    }
}

fn framed(body: &[u8]) -> Vec<u8> {
    let length = (body.len() as u32).to_le_bytes();
    let header = [&[frame::VERSION][..], &length, &crc32fast::hash(body).to_le_bytes()].concat();
    [&header[..], &crc32fast::hash(&header).to_le_bytes(), body].concat()
}

fn decode_as_everything(bytes: &[u8]) {
    _ = (decode::<Envelope>(bytes), decode::<Call>(bytes), decode::<Batch>(bytes), decode::<Delivery>(bytes));
    _ = (
        decode::<FromStore>(bytes),
        decode::<ToStore>(bytes),
        decode::<Question>(bytes),
        decode::<Answer>(bytes),
    );
}

/// What decodes must encode to something that decodes to the same.
fn decode<T: Serialize + DeserializeOwned + PartialEq + Debug>(bytes: &[u8]) -> Option<T> {
    let (message, _) = frame::decode::<T>(bytes, frame::MAX_BODY_BYTES).ok()??;
    let mut again = Vec::new();
    frame::encode(&message, &mut again);
    assert_eq!(frame::decode::<T>(&again, frame::MAX_BODY_BYTES).unwrap().unwrap().0, message);
    Some(message)
}
