//! Bytes and instructions of the commit path's messages in several encodings, on copies of the real types.
//!
//! `encodings ENCODING MESSAGE ROUNDS` encodes and decodes one message that often, and prints its size. Count
//! instructions with `valgrind --tool=callgrind`, and subtract a run of 0 rounds. A batch holds 8 payments.

use std::hint::black_box;

use synod_types::codec;

/// Postcard's varints, with a length before each struct, so that a reader can skip trailing fields.
trait Delimited: Sized {
    fn put(&self, out: &mut Vec<u8>);
    fn take(input: &mut &[u8]) -> Option<Self>;
}

impl Delimited for u64 {
    fn put(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(postcard::to_slice(self, &mut [0; 10]).unwrap());
    }
    fn take(input: &mut &[u8]) -> Option<Self> {
        let value;
        (value, *input) = postcard::take_from_bytes(input).ok()?;
        Some(value)
    }
}

impl Delimited for Vec<u8> {
    fn put(&self, out: &mut Vec<u8>) {
        (self.len() as u64).put(out);
        out.extend_from_slice(self);
    }
    fn take(input: &mut &[u8]) -> Option<Self> {
        let length = u64::take(input)? as usize;
        Some(input.split_off(..length)?.to_vec())
    }
}

macro_rules! message {
    ($name:ident { $($tag:literal $field:ident: $type:ty [$($prost:tt)*] $(#[$attribute:meta])*),* }) => {
        #[derive(Clone, PartialEq, serde::Serialize, serde::Deserialize)]
        #[derive(minicbor::Encode, minicbor::Decode, prost::Message)]
        struct $name { $(#[n($tag)] #[prost($($prost)*)] $(#[$attribute])* $field: $type),* }

        impl Delimited for $name {
            fn put(&self, out: &mut Vec<u8>) {
                let start = out.len();
                out.push(0);
                $(self.$field.put(out);)*
                match out.len() - start - 1 {
                    length @ ..128 => out[start] = length as u8,
                    length => {
                        let mut bytes = [0; 10];
                        out.splice(start..=start, postcard::to_slice(&length, &mut bytes).unwrap().iter().copied());
                    }
                }
            }
            fn take(input: &mut &[u8]) -> Option<Self> {
                let length = u64::take(input)? as usize;
                let mut own = input.split_off(..length)?;
                Some(Self { $($field: if own.is_empty() { Default::default() } else { Delimited::take(&mut own)? }),* })
            }
        }
    };
}

// A variant's index, an absent option and an empty list are each a small number here.
message!(TxnId { 0 epoch: u64 [uint64], 1 number: u64 [uint64] });
message!(Tip { 0 position: u64 [uint64], 1 id: TxnId [message, required], 2 time: u64 [uint64], 3 checksum: u64 [fixed64] });
message!(Batch { 0 after: Tip [message, required], 1 through: Tip [message, required],
    2 body: Vec<u8> [bytes = "vec"] #[serde(with = "serde_bytes")] #[cbor(with = "minicbor::bytes")] });
message!(Entry { 0 slot: u64 [uint64], 1 epoch: u64 [uint64], 2 position: u64 [uint64], 3 kind: u64 [uint64], 4 batch: Batch [message, required] });
message!(NodeId { 0 member: u64 [uint64], 1 incarnation: u64 [uint64] });
message!(Mark { 0 promised: u64 [uint64], 1 slot: u64 [uint64] });
message!(Witness { 0 node: NodeId [message, required], 1 boot: u64 [uint64], 2 nonce: u64 [fixed64],
    3 began: Mark [message, required], 4 reached: Mark [message, required], 5 old: u64 [uint64] });
message!(LogSlice { 0 base: u64 [uint64], 1 after: u64 [uint64], 2 after_epoch: u64 [uint64], 3 count: u64 [uint64],
    4 entry: Entry [message, required], 5 forks: u64 [uint64] });
message!(Accept { 0 epoch: u64 [uint64], 1 attempt: u64 [uint64], 2 chosen: u64 [uint64], 3 slice: LogSlice [message, required] });
message!(Report { 0 applied: u64 [uint64], 1 flushed: u64 [uint64], 2 needed: u64 [uint64], 3 is_full: u64 [uint64] });
message!(Progress { 0 report: Report [message, required], 1 live: u64 [uint64] });
message!(Vitals { 0 usual: u64 [uint64], 1 seconds: u64 [uint64], 2 nanos: u64 [uint64], 3 rehearsed: u64 [uint64], 4 probation: u64 [uint64] });
message!(Ack { 0 epoch: u64 [uint64], 1 round: u64 [uint64], 2 matched: u64 [uint64], 3 accepted: u64 [uint64], 4 kept_after: u64 [uint64],
    5 headroom: u64 [uint64], 6 store: Progress [message, required], 7 vitals: Vitals [message, required] });
message!(SentAccept { 0 from: Witness [message, required], 1 witnesses: u64 [uint64], 2 kind: u64 [uint64], 3 accept: Accept [message, required] });
message!(SentAck { 0 from: Witness [message, required], 1 witnesses: u64 [uint64], 2 kind: u64 [uint64], 3 ack: Ack [message, required] });
message!(Chosen { 0 kind: u64 [uint64], 1 epoch: u64 [uint64], 2 through: u64 [uint64], 3 successor_applied: u64 [uint64] });

#[derive(serde::Serialize, serde::Deserialize)]
struct WithField<T>(T, #[serde(with = "codec::Added::<9>")] u64);

fn measure<T>(value: T, encoding: &str, rounds: u32)
where
    T: Clone + Default + Delimited + prost::Message + serde::Serialize + serde::de::DeserializeOwned,
    T: minicbor::Encode<()> + for<'a> minicbor::Decode<'a, ()>,
{
    let (mut out, with_field) = (Vec::with_capacity(4096), WithField(value.clone(), 77));
    macro_rules! run {
        ($encode:expr, $decode:expr) => {
            for _ in 0..=rounds {
                out.clear();
                black_box((&value, &with_field));
                $encode;
                black_box(&mut out);
                black_box($decode.unwrap());
            }
        };
    }
    match encoding {
        "postcard" => run!(postcard::to_io(&value, &mut out).unwrap(), postcard::take_from_bytes::<T>(&out)),
        "trailer" => run!(codec::encode_into(&value, &mut out), codec::decode::<T>(&out)),
        "trailer-set" => run!(codec::encode_into(&with_field, &mut out), codec::decode::<WithField<T>>(&out)),
        "delimited" => run!(value.put(&mut out), T::take(&mut &out[..])),
        "prost" => run!(prost::Message::encode(&value, &mut out).unwrap(), <T as prost::Message>::decode(&out[..])),
        "minicbor" => run!(minicbor::encode(&value, &mut out).unwrap(), minicbor::decode::<T>(&out)),
        "messagepack" => run!(rmp_serde::encode::write_named(&mut out, &value).unwrap(), rmp_serde::from_slice::<T>(&out)),
        _ => panic!("no such encoding"),
    }
    println!("{}", out.len());
}

fn main() {
    let [_, encoding, message, rounds] = &Vec::from_iter(std::env::args())[..] else { panic!("three arguments") };
    let (rounds, epoch, slot, position, random) = (rounds.parse().unwrap(), 121, 9_000_000, 70_000_000, u64::MAX / 3 * 2);
    let tip = Tip { position, id: TxnId { epoch, number: 5_000_000 }, time: 1_800_000_000_000_000, checksum: random };
    let batch = Batch { after: tip.clone(), through: tip, body: vec![7; 800] };
    let entry = Entry { slot, epoch, position, kind: 2, batch: batch.clone() };
    let (node, mark) = (NodeId { member: 1, incarnation: 1 }, Mark { promised: epoch, slot });
    let from = Witness { node, boot: 1 << 32, nonce: random, began: mark.clone(), reached: mark, old: 0 };
    let slice = LogSlice { base: 0, after: slot, after_epoch: epoch, count: 1, entry: entry.clone(), forks: 0 };
    let accept = Accept { epoch, attempt: 1, chosen: slot, slice };
    let store = Progress { report: Report { applied: position, flushed: position, needed: position, is_full: 0 }, live: 1 };
    let vitals = Vitals { nanos: 400_000, ..Vitals::default() };
    let ack = Ack { epoch, round: 50_000, matched: slot, accepted: slot, kept_after: position, headroom: 1 << 36, store, vitals };
    match &message[..] {
        "append" => measure(batch, encoding, rounds),
        "accept" => measure(SentAccept { from, witnesses: 0, kind: 8, accept }, encoding, rounds),
        "entry" => measure(entry, encoding, rounds),
        "ack" => measure(SentAck { from, witnesses: 0, kind: 10, ack }, encoding, rounds),
        "chosen" => measure(Chosen { kind: 3, epoch, through: position, successor_applied: position }, encoding, rounds),
        _ => panic!("no such message"),
    }
}
