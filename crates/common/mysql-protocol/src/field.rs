//! The fields that packets are made of: little-endian integers, and strings that are counted or
//! end in a zero byte.

use bytes::BufMut;

/// A packet that is not what the protocol allows at this point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed packet: {0}")]
pub struct Malformed(pub &'static str);

const TRUNCATED: Malformed = Malformed("it ends in the middle of a field");

/// Takes fields off the front of a packet.
#[derive(Clone, Copy, Debug)]
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    /// Whether every byte has been taken.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The next `length` bytes.
    pub fn take(&mut self, length: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..length).ok_or(TRUNCATED)
    }

    /// The next `N` bytes.
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        let (head, rest) = self.0.split_first_chunk().ok_or(TRUNCATED)?;
        self.0 = rest;
        Ok(*head)
    }

    /// One byte.
    pub fn u8(&mut self) -> Result<u8, Malformed> {
        self.array().map(u8::from_le_bytes)
    }

    /// A two-byte integer.
    pub fn u16(&mut self) -> Result<u16, Malformed> {
        self.array().map(u16::from_le_bytes)
    }

    /// A four-byte integer.
    pub fn u32(&mut self) -> Result<u32, Malformed> {
        self.array().map(u32::from_le_bytes)
    }

    /// An integer whose first byte tells its width.
    pub fn varint(&mut self) -> Result<u64, Malformed> {
        match self.u8()? {
            small @ ..=0xfa => Ok(small.into()),
            0xfc => self.u16().map(u64::from),
            0xfd => self.array().map(|[a, b, c]| u32::from_le_bytes([a, b, c, 0]).into()),
            0xfe => self.array().map(u64::from_le_bytes),
            _ => Err(Malformed("a length starts with a reserved byte")),
        }
    }

    /// A string that follows its length.
    pub fn counted(&mut self) -> Result<&'a [u8], Malformed> {
        let length = self.varint()?;
        self.take(length.try_into().map_err(|_| TRUNCATED)?)
    }

    /// A string that ends at a zero byte, or with the packet: clients differ on the last field.
    pub fn terminated(&mut self) -> &'a [u8] {
        let mut parts = self.0.splitn(2, |&byte| byte == 0);
        let text = parts.next().unwrap_or_default();
        self.0 = parts.next().unwrap_or_default();
        text
    }
}

/// Adds the protocol's own fields to a buffer.
pub trait PutField: BufMut {
    /// An integer whose first byte tells its width.
    fn put_varint(&mut self, number: u64) {
        let (marker, width) = match number {
            ..=0xfa => return self.put_u8(number as u8),
            0xfb..=0xffff => (0xfc, 2),
            0x1_0000..=0xff_ffff => (0xfd, 3),
            _ => (0xfe, 8),
        };
        self.put_u8(marker);
        self.put_uint_le(number, width);
    }

    /// A string after its length.
    fn put_counted(&mut self, text: &[u8]) {
        self.put_varint(text.len() as u64);
        self.put_slice(text);
    }

    /// A string and a zero byte.
    fn put_terminated(&mut self, text: &[u8]) {
        self.put_slice(text);
        self.put_u8(0);
    }
}

impl<B: BufMut> PutField for B {}

pub(crate) fn lossy(text: &[u8]) -> String {
    String::from_utf8_lossy(text).into_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn varints_change_width_where_the_protocol_says() {
        let widths = [(250, 1), (251, 3), (65_535, 3), (65_536, 4), ((1 << 24) - 1, 4), (1 << 24, 9)];
        for (number, width) in widths {
            let mut bytes = Vec::new();
            bytes.put_varint(number);
            assert_eq!((bytes.len(), Reader(&bytes).varint()), (width, Ok(number)));
        }
    }

    #[test]
    fn a_length_beyond_the_packet_is_malformed() {
        let mut bytes = Vec::new();
        bytes.put_varint(u64::MAX);
        assert_eq!(Reader(&bytes).counted(), Err(TRUNCATED));
    }
}
