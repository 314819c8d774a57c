//! Framing. A frame is a three-byte length, a sequence number and that many bytes; a packet too
//! long for one frame continues in the next, and ends with the first frame that is not full.

use bytes::{Buf, Bytes, BytesMut};

/// The largest packet that Synod takes: a 64 MiB value or statement, and room for what frames it.
pub const MAX_PACKET_BYTES: usize = (64 << 20) + 1024;

const HEADER_BYTES: usize = 4;
const FULL_FRAME_BYTES: usize = 0xff_ffff;

/// What an idle connection holds for reading: enough for any ordinary transaction in one read.
const READ_BYTES: usize = 4096;

/// A buffer that grew past this is given back once most of it is used up, so that thousands of
/// connections do not each keep the largest packet they ever saw.
const KEPT_BYTES: usize = 32 << 10;

/// One whole packet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Packet {
    /// The number that the packet after this one, or the answer to it, starts with.
    pub next_sequence: u8,
    /// Its bytes, without frame headers.
    pub payload: Bytes,
}

/// A packet announced more bytes than the reader's limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a packet is larger than the limit of {limit} bytes")]
pub struct TooLarge {
    /// The limit.
    pub limit: usize,
    /// The number that an answer to the packet starts with.
    pub next_sequence: u8,
}

/// Gathers received bytes into packets. It grows with what arrives, not with what is announced.
#[derive(Debug)]
pub struct Inbox {
    received: BytesMut,
    /// The full frames of a packet that has not ended yet.
    joined: BytesMut,
    /// The most that the buffer behind `received` has held.
    most_held: usize,
    limit: usize,
}

impl Inbox {
    /// An inbox that refuses packets of more than `limit` bytes.
    pub fn new(limit: usize) -> Self {
        Self { received: BytesMut::new(), joined: BytesMut::new(), most_held: 0, limit }
    }

    /// Changes the limit, from the next packet on.
    pub fn set_limit(&mut self, limit: usize) {
        self.limit = limit;
    }

    /// The buffer to append received bytes to. It always has room for some.
    pub fn space(&mut self) -> &mut BytesMut {
        self.received.reserve(READ_BYTES);
        &mut self.received
    }

    /// How many received bytes are not yet part of a packet that was taken.
    pub fn pending(&self) -> usize {
        self.received.len() + self.joined.len()
    }

    /// How many more bytes are sure to belong to the packet that is arriving.
    pub fn missing(&self) -> usize {
        let length = self.received.first_chunk().map_or(0, |&[a, b, c, _]| u32::from_le_bytes([a, b, c, 0]));
        (HEADER_BYTES + length as usize).saturating_sub(self.received.len())
    }

    /// The next packet, if all of it has arrived.
    pub fn next_packet(&mut self) -> Result<Option<Packet>, TooLarge> {
        self.shrink();
        while let Some(&[a, b, c, sequence]) = self.received.first_chunk() {
            let length = u32::from_le_bytes([a, b, c, 0]) as usize;
            let next_sequence = sequence.wrapping_add(1);
            if self.joined.len() + length > self.limit {
                return Err(TooLarge { limit: self.limit, next_sequence });
            }
            if self.received.len() < HEADER_BYTES + length {
                break;
            }
            self.received.advance(HEADER_BYTES);
            let frame = self.received.split_to(length);
            if length < FULL_FRAME_BYTES && self.joined.is_empty() {
                return Ok(Some(Packet { next_sequence, payload: frame.freeze() }));
            }
            self.joined.extend_from_slice(&frame);
            if length < FULL_FRAME_BYTES {
                let payload = std::mem::take(&mut self.joined).freeze();
                return Ok(Some(Packet { next_sequence, payload }));
            }
        }
        Ok(None)
    }

    /// Gives back a large buffer. Otherwise even one pending byte would keep the memory of all the
    /// packets before it.
    fn shrink(&mut self) {
        self.most_held = self.most_held.max(self.received.len());
        if self.most_held > KEPT_BYTES && self.received.len() < self.most_held / 2 {
            let rest = std::mem::take(&mut self.received);
            self.received.extend_from_slice(&rest);
            self.most_held = rest.len();
        }
    }
}

/// Frames packets into one buffer, so that any number of them go out in one write.
#[derive(Debug, Default)]
pub struct Outbox {
    bytes: Vec<u8>,
    /// How many of the bytes were already written by a send that was then cancelled.
    pub(crate) sent: usize,
    sequence: u8,
}

/// A place between two packets of an [`Outbox`].
#[derive(Clone, Copy)]
pub struct Mark {
    length: usize,
    sequence: u8,
}

impl Outbox {
    /// Where the next packet will go.
    pub fn mark(&self) -> Mark {
        Mark { length: self.bytes.len(), sequence: self.sequence }
    }

    /// Takes back the packets after `mark`. Nothing may have been sent since it was made.
    pub fn retract(&mut self, mark: Mark) {
        assert!((self.sent..=self.bytes.len()).contains(&mark.length), "what was sent cannot be taken back");
        self.bytes.truncate(mark.length);
        self.sequence = mark.sequence;
    }

    /// Numbers the next packet: 0 for a request, [`Packet::next_sequence`] for an answer.
    pub fn set_sequence(&mut self, sequence: u8) {
        self.sequence = sequence;
    }

    /// Adds one packet, whose payload `fill` appends in place.
    pub fn packet(&mut self, fill: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&[0; HEADER_BYTES]);
        fill(&mut self.bytes);
        let length = self.bytes.len() - start - HEADER_BYTES;
        if length < FULL_FRAME_BYTES {
            let header = self.header(length);
            self.bytes[start..start + HEADER_BYTES].copy_from_slice(&header);
        } else {
            self.split_into_frames(start);
        }
    }

    /// Adds bytes that are framed already, as a proxy has them.
    pub fn framed(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }

    #[cold]
    fn split_into_frames(&mut self, start: usize) {
        let payload = self.bytes.split_off(start + HEADER_BYTES);
        self.bytes.truncate(start);
        let closing = payload.len().is_multiple_of(FULL_FRAME_BYTES).then_some(&[][..]);
        for frame in payload.chunks(FULL_FRAME_BYTES).chain(closing) {
            let header = self.header(frame.len());
            self.bytes.extend_from_slice(&header);
            self.bytes.extend_from_slice(frame);
        }
    }

    fn header(&mut self, length: usize) -> [u8; HEADER_BYTES] {
        let [a, b, c, _] = (length as u32).to_le_bytes();
        let sequence = self.sequence;
        self.sequence = sequence.wrapping_add(1);
        [a, b, c, sequence]
    }

    /// Everything added since the last [`clear`](Self::clear).
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Forgets the bytes, once they are sent. Numbering carries on.
    pub fn clear(&mut self) {
        self.sent = 0;
        self.bytes.clear();
        self.bytes.shrink_to(KEPT_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn framed(payloads: &[Vec<u8>]) -> Vec<u8> {
        let mut outbox = Outbox::default();
        for payload in payloads {
            outbox.packet(|bytes| bytes.extend_from_slice(payload));
        }
        outbox.bytes().to_vec()
    }

    fn received(bytes: &[u8], piece: usize, limit: usize) -> Result<Vec<Packet>, TooLarge> {
        let (mut inbox, mut packets) = (Inbox::new(limit), Vec::new());
        for piece in bytes.chunks(piece) {
            inbox.space().extend_from_slice(piece);
            while let Some(packet) = inbox.next_packet()? {
                packets.push(packet);
            }
        }
        Ok(packets)
    }

    #[test]
    fn packets_arrive_whole_however_the_bytes_are_cut() {
        let payloads = [vec![], vec![7], vec![9; 5000]];
        for piece in [1, 3, 4, 4096, 1 << 20] {
            let packets = received(&framed(&payloads), piece, 5000).unwrap();
            assert!(packets.iter().map(|packet| &packet.payload).eq(&payloads));
        }
    }

    #[test]
    fn a_packet_that_fills_its_frames_is_closed_by_an_empty_one() {
        for (length, frames) in
            [(FULL_FRAME_BYTES - 1, 1), (FULL_FRAME_BYTES, 2), (2 * FULL_FRAME_BYTES + 1, 3)]
        {
            let payload: Vec<u8> = (0..length).map(|at| (at % 251) as u8).collect();
            let packets =
                received(&framed(std::slice::from_ref(&payload)), 1 << 20, MAX_PACKET_BYTES).unwrap();
            assert!(packets == [Packet { next_sequence: frames, payload: payload.into() }]);
        }
    }

    #[test]
    fn a_byte_that_follows_a_large_packet_does_not_keep_its_buffer() {
        let mut inbox = Inbox::new(MAX_PACKET_BYTES);
        inbox.space().extend_from_slice(&[framed(&[vec![0; 1 << 20]]), vec![1]].concat());
        let large = inbox.next_packet().unwrap().unwrap();
        assert_eq!((inbox.next_packet(), inbox.pending()), (Ok(None), 1));
        assert!(large.payload.is_unique());
    }

    #[test]
    fn an_oversized_packet_is_refused_from_its_header() {
        let bytes = framed(&[vec![0; 101]]);
        assert_eq!(received(&bytes[..4], 4, 100), Err(TooLarge { limit: 100, next_sequence: 1 }));
    }
}
