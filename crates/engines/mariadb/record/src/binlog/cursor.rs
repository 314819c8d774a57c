//! Reads numbers and strings off the front of a slice.

#[derive(Clone, Copy)]
pub(super) struct Cursor<'a>(pub &'a [u8]);

impl<'a> Cursor<'a> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn take(&mut self, bytes: usize) -> Option<&'a [u8]> {
        self.0.split_off(..bytes)
    }

    pub fn byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    /// An unsigned number of up to 8 bytes, lowest first.
    pub fn little(&mut self, bytes: usize) -> Option<u64> {
        Some(self.take(bytes)?.iter().rev().fold(0, |number, &byte| number << 8 | u64::from(byte)))
    }

    /// An unsigned number of up to 8 bytes, highest first.
    pub fn big(&mut self, bytes: usize) -> Option<u64> {
        Some(self.take(bytes)?.iter().fold(0, |number, &byte| number << 8 | u64::from(byte)))
    }

    /// A number in MySQL's encoding of varying length.
    pub fn packed(&mut self) -> Option<usize> {
        let number = match self.byte()? {
            252 => self.little(2)?,
            253 => self.little(3)?,
            254 => self.little(8)?,
            small => small.into(),
        };
        number.try_into().ok()
    }

    /// A string whose length takes `length_bytes` before it.
    pub fn counted(&mut self, length_bytes: usize) -> Option<&'a [u8]> {
        let length = self.little(length_bytes)?;
        self.take(length.try_into().ok()?)
    }

    /// A string with a [packed](Self::packed) length before it.
    pub fn string(&mut self) -> Option<&'a [u8]> {
        let length = self.packed()?;
        self.take(length)
    }
}

/// Bit `index` of a bitmap that starts with the lowest bit of its first byte.
pub(super) fn bit(bitmap: &[u8], index: usize) -> bool {
    bitmap.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
}
