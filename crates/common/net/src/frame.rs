//! The frame format, free of I/O.
//!
//! ```text
//! version: u8 | length: u32 | body CRC: u32 | header CRC: u32 | body
//! ```
//!
//! Numbers are little-endian. The header has a checksum of its own, so a length is known to be
//! intact, and within the connection's limit, before anybody waits for that many bytes.

use serde::Serialize;
use serde::de::DeserializeOwned;
use synod_types::MAX_BATCH_BYTES;
use synod_types::codec::{self, Unreadable};

/// The version of this format, and of the handshake.
pub const VERSION: u8 = 2;

/// The size of a frame's header.
pub const HEADER_BYTES: usize = 13;

/// The largest body of any frame: the largest batch, and whatever travels with it.
pub const MAX_BODY_BYTES: usize = MAX_BATCH_BYTES + (16 << 20);

/// Encoding or decoding more than this takes over a millisecond. A thread with other duties leaves
/// that to another: see [`Sender::queue_sized`](crate::Sender::queue_sized) and
/// [`Receiver::recv_aside`](crate::Receiver::recv_aside).
pub const LARGE_BYTES: usize = 2 << 20;

/// Why bytes are not a frame.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFrame {
    /// A checksum does not match.
    #[error("received a damaged frame: its checksum does not match")]
    Checksum,
    /// The frame is intact, but of a format that this build does not know.
    #[error("received a frame of version {0}, but this build speaks version {VERSION}")]
    Version(u8),
    /// The frame is larger than this connection allows.
    #[error("received a frame of {length} bytes, but the limit here is {limit}")]
    Oversized {
        /// What the header claims.
        length: usize,
        /// What is allowed.
        limit: usize,
    },
    /// The connection ended inside a frame.
    #[error("the connection ended in the middle of a frame")]
    Truncated,
    /// The frame is intact, but its body is no message that this build knows.
    #[error("received a frame that holds no valid message for this build: {0}")]
    Unreadable(#[from] Unreadable),
}

/// Adds `message` to `out` as one frame.
///
/// # Panics
/// If the message cannot be encoded within [`MAX_BODY_BYTES`], which is a bug in its sender.
pub fn encode<T: Serialize + ?Sized>(message: &T, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend_from_slice(&[0; HEADER_BYTES]);
    codec::encode_into(message, out);
    let (header, body) = out[start..].split_at_mut(HEADER_BYTES);
    assert!(body.len() <= MAX_BODY_BYTES, "a message of {} bytes fits no frame", body.len());
    header[0] = VERSION;
    header[1..5].copy_from_slice(&(body.len() as u32).to_le_bytes());
    header[5..9].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
    let checksum = crc32fast::hash(&header[..9]);
    header[9..].copy_from_slice(&checksum.to_le_bytes());
}

/// The whole size of the frame that `bytes` begins with, once its header is there.
pub fn size(bytes: &[u8], limit: usize) -> Result<Option<usize>, BadFrame> {
    let Some(header) = bytes.first_chunk::<HEADER_BYTES>() else { return Ok(None) };
    if crc32fast::hash(&header[..9]) != number_at(header, 9) {
        return Err(BadFrame::Checksum);
    }
    if header[0] != VERSION {
        return Err(BadFrame::Version(header[0]));
    }
    match number_at(header, 1) as usize {
        length if length > limit => Err(BadFrame::Oversized { length, limit }),
        length => Ok(Some(HEADER_BYTES + length)),
    }
}

/// The message that `bytes` begins with and the size of its frame, once all of it is there.
pub fn decode<T: DeserializeOwned>(bytes: &[u8], limit: usize) -> Result<Option<(T, usize)>, BadFrame> {
    let Some(body) = body(bytes, limit)? else { return Ok(None) };
    Ok(Some((codec::decode(body)?, HEADER_BYTES + body.len())))
}

/// The checked body of the frame that `bytes` begins with, once all of it is there.
pub(crate) fn body(bytes: &[u8], limit: usize) -> Result<Option<&[u8]>, BadFrame> {
    let Some(frame) = size(bytes, limit)?.and_then(|size| bytes.get(..size)) else { return Ok(None) };
    let body = &frame[HEADER_BYTES..];
    if crc32fast::hash(body) != number_at(frame, 5) {
        return Err(BadFrame::Checksum);
    }
    Ok(Some(body))
}

fn number_at(bytes: &[u8], at: usize) -> u32 {
    u32::from_le_bytes([bytes[at], bytes[at + 1], bytes[at + 2], bytes[at + 3]])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame_of(text: &str) -> Vec<u8> {
        let mut bytes = Vec::new();
        encode(text, &mut bytes);
        bytes
    }

    #[test]
    fn every_flipped_bit_is_noticed_and_every_prefix_waits_for_more() {
        let bytes = frame_of("pay Ada 5");
        assert_eq!(decode(&bytes, 100), Ok(Some(("pay Ada 5".to_string(), bytes.len()))));
        for bit in 0..bytes.len() * 8 {
            let mut altered = bytes.clone();
            altered[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode::<String>(&altered, 100), Err(BadFrame::Checksum), "bit {bit}");
            assert_eq!(decode::<String>(&bytes[..bit / 8], 100), Ok(None));
        }
    }

    #[test]
    fn an_oversized_frame_is_refused_by_its_header_alone() {
        let bytes = frame_of("far too long");
        assert_eq!(size(&bytes[..HEADER_BYTES], 4), Err(BadFrame::Oversized { length: 13, limit: 4 }));
    }

    #[test]
    fn a_message_of_another_type_is_malformed() {
        assert!(matches!(decode::<u8>(&frame_of("text"), 100), Err(BadFrame::Unreadable(_))));
    }

    #[test]
    fn version_two_keeps_its_bytes() {
        assert_eq!(frame_of("hi"), [2, 3, 0, 0, 0, 47, 53, 143, 101, 139, 178, 66, 29, 2, 104, 105]);
    }
}
