//! The wrapping of every small file: a magic, a version, a length and a checksum.

use std::io::{self, ErrorKind};

use bytes::BufMut;

/// One version of one kind of file.
#[derive(Clone, Copy, Debug)]
pub struct Wrapper {
    /// Names the kind.
    pub magic: &'static [u8; 8],
    /// The version that this build reads and writes.
    pub version: u32,
}

impl Wrapper {
    /// The bytes of a file that holds `body`.
    pub fn wrap(&self, body: &[u8]) -> Vec<u8> {
        let length = u32::try_from(body.len()).expect("a wrapped file is under 4 GiB");
        let mut bytes = [self.magic, &self.version.to_le_bytes()[..], &length.to_le_bytes(), body].concat();
        bytes.put_u32_le(crc32fast::hash(&bytes));
        bytes
    }

    /// The body, or `None` if the file is damaged. An intact file of another version is an error.
    /// Bytes after the checksum are ignored, so a file can be overwritten with a shorter one.
    pub fn open<'a>(&self, bytes: &'a [u8]) -> io::Result<Option<&'a [u8]>> {
        match self.check(bytes) {
            Some((version, _)) if version != self.version => Err(io::Error::new(
                ErrorKind::Unsupported,
                format!(
                    "a {} file has format {version} and this build reads format {}; \
                     run the release that wrote it, and see docs/operating/upgrade.md for moving to this one",
                    self.magic.escape_ascii(),
                    self.version
                ),
            )),
            checked => Ok(checked.map(|(_, body)| body)),
        }
    }

    fn check<'a>(&self, bytes: &'a [u8]) -> Option<(u32, &'a [u8])> {
        let (version, rest) = bytes.strip_prefix(self.magic)?.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        let checksum = crc32fast::hash(&bytes[..bytes.len() - rest.len()]);
        rest.starts_with(&checksum.to_le_bytes()).then_some((u32::from_le_bytes(*version), body))
    }
}
