//! A short text that the store shows to the sessions.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU8, AtomicU32};

/// It has one writer. A longer text than fits is left out.
#[repr(C)]
pub struct Hint {
    /// Odd while the text is being changed.
    version: AtomicU32,
    /// The rest are zeros.
    bytes: [AtomicU8; 320],
}

impl Hint {
    /// Replaces the text.
    pub fn set(&self, text: &str) {
        let text = if text.len() <= self.bytes.len() { text.as_bytes() } else { b"" };
        if self.get() != text {
            self.version.fetch_add(1, SeqCst);
            let padded = text.iter().copied().chain(std::iter::repeat(0));
            self.bytes.iter().zip(padded).for_each(|(to, byte)| to.store(byte, SeqCst));
            self.version.fetch_add(1, SeqCst);
        }
    }

    /// The text, or an empty one if it is being changed.
    pub fn get(&self) -> Vec<u8> {
        let version = self.version.load(SeqCst);
        let text = self.bytes.iter().map(|it| it.load(SeqCst)).take_while(|&byte| byte != 0).collect();
        if version.is_multiple_of(2) && version == self.version.load(SeqCst) { text } else { Vec::new() }
    }
}
