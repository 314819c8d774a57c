//! The WAL record that gives a transaction its ID.

/// Says that the transaction which wrote this record enters the log under `number`.
///
/// It is the data of a no-op record, which replay and logical decoding pass over. A session writes it just before it
/// commits, if its client has asked for an ID. The store finds it as it cuts the WAL into entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IdNote {
    /// The number of the ID.
    pub number: u64,
}

impl IdNote {
    /// Whether it makes an ID unclear. It then counts by itself, whether or not a commit follows.
    pub fn is_sequel(self) -> bool {
        let id = synod_types::TxnId { epoch: Default::default(), number: self.number };
        id != id.original()
    }

    /// The last byte is the format's version.
    const TAG: [u8; 8] = *b"synodid\x01";

    /// The record's data.
    pub fn encode(self) -> [u8; 16] {
        let mut bytes = [0; 16];
        bytes[..8].copy_from_slice(&Self::TAG);
        bytes[8..].copy_from_slice(&self.number.to_le_bytes());
        bytes
    }

    /// Gives `None` for the data of anybody else's no-op record.
    pub fn decode(data: &[u8]) -> Option<Self> {
        Some(Self { number: u64::from_le_bytes(data.strip_prefix(&Self::TAG)?.try_into().ok()?) })
    }
}
