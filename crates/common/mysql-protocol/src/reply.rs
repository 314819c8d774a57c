//! What a server answers, apart from rows: how a statement ended, an error, a column's description.

use bytes::BufMut;

use crate::field::lossy;
use crate::{Malformed, PutField, Reader, capability, status};

/// The collation that we give text: `utf8mb4_general_ci`, which every driver knows.
pub const UTF8MB4: u16 = 45;

/// The collation of numbers and raw bytes.
pub const BINARY: u16 = 63;

/// The session variable through which a read or a commit reports its position.
pub const POSITION_VARIABLE: &str = "synod_position";

const TRACKED_VARIABLE: u8 = 0;
const TRACKED_DATABASE: u8 = 1;

/// The end of a successful statement: an OK packet, or the packet after a result's last row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Done<'a> {
    /// How many rows the statement changed.
    pub affected_rows: u64,
    /// The session's [`status`] flags.
    pub status: u16,
    /// A line for people, such as how many rows matched. Often empty.
    pub info: &'a [u8],
    /// The position that the statement read or committed at.
    pub position: Option<u64>,
    /// The database that the statement moved the session to.
    pub database: Option<&'a [u8]>,
}

impl<'a> Done<'a> {
    /// The first byte of an OK packet.
    pub const OK: u8 = 0x00;

    /// The first byte of the packet after the rows.
    pub const END: u8 = 0xfe;

    /// Whether `payload` ends a result. A row starts with the same byte only if it is over 16 MiB.
    pub fn ends_rows(payload: &[u8]) -> bool {
        payload.first() == Some(&Self::END) && payload.len() < 0xff_ffff
    }

    /// Appends the payload of an OK packet.
    pub fn encode(&self, capabilities: u32, out: &mut Vec<u8>) {
        self.encode_as(Self::OK, capabilities, out);
    }

    /// Appends the payload that ends rows or columns. Its older form has no room for a position.
    pub fn encode_end(&self, capabilities: u32, out: &mut Vec<u8>) {
        if capabilities & capability::DEPRECATE_EOF != 0 {
            return self.encode_as(Self::END, capabilities, out);
        }
        out.put_slice(&[Self::END, 0, 0]);
        out.put_u16_le(self.status);
    }

    fn encode_as(&self, marker: u8, capabilities: u32, out: &mut Vec<u8>) {
        let changed = self.position.is_some() || self.database.is_some();
        let tracked = changed && capabilities & capability::SESSION_TRACK != 0;
        out.put_u8(marker);
        out.put_varint(self.affected_rows);
        out.put_u8(0); // The last insert ID: there are no generated keys.
        out.put_u16_le(self.status | if tracked { status::SESSION_STATE_CHANGED } else { 0 });
        out.put_u16_le(0); // Warnings: whatever MySQL would warn of is an error here.
        if tracked || !self.info.is_empty() {
            out.put_counted(self.info);
        }
        if tracked {
            nested(out, |out| self.encode_changes(out));
        }
    }

    fn encode_changes(&self, out: &mut Vec<u8>) {
        if let Some(position) = self.position {
            out.put_u8(TRACKED_VARIABLE);
            nested(out, |out| {
                out.put_counted(POSITION_VARIABLE.as_bytes());
                out.put_counted(itoa::Buffer::new().format(position).as_bytes());
            });
        }
        if let Some(database) = self.database {
            out.put_u8(TRACKED_DATABASE);
            nested(out, |out| out.put_counted(database));
        }
    }

    /// Reads an OK packet, or the end of rows on a connection with `DEPRECATE_EOF`.
    pub fn decode(payload: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(payload);
        let (_marker, affected_rows, _insert_id) = (reader.u8()?, reader.varint()?, reader.varint()?);
        let (status, _warnings) = (reader.u16()?, reader.u16()?);
        let mut done = Self { affected_rows, status, ..Self::default() };
        if !reader.is_empty() {
            done.info = reader.counted()?;
        }
        if status & status::SESSION_STATE_CHANGED != 0 && !reader.is_empty() {
            done.decode_changes(Reader(reader.counted()?))?;
        }
        Ok(done)
    }

    fn decode_changes(&mut self, mut changes: Reader<'a>) -> Result<(), Malformed> {
        while !changes.is_empty() {
            let (kind, mut change) = (changes.u8()?, Reader(changes.counted()?));
            if kind == TRACKED_DATABASE {
                self.database = Some(change.counted()?);
            } else if kind == TRACKED_VARIABLE && change.counted()? == POSITION_VARIABLE.as_bytes() {
                self.position = str::from_utf8(change.counted()?).ok().and_then(|text| text.parse().ok());
            }
        }
        Ok(())
    }
}

/// Appends what `fill` does, preceded by its length, without a buffer of its own.
fn nested(out: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    fill(out);
    let length = out.len() - start;
    out.put_varint(length as u64);
    out[start..].rotate_left(length);
}

/// An error packet.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("ERROR {code} ({state}): {message}")]
pub struct ServerError {
    /// MySQL's number for the error.
    pub code: u16,
    /// The five-character SQLSTATE.
    pub state: String,
    /// What went wrong.
    pub message: String,
}

impl ServerError {
    /// The first byte of its payload.
    pub const MARKER: u8 = 0xff;

    /// An error with this number, SQLSTATE and text.
    pub fn new(code: u16, state: &str, message: impl Into<String>) -> Self {
        Self { code, state: state.into(), message: message.into() }
    }

    /// Appends the payload. MySQL leaves the SQLSTATE out of an error that takes the greeting's
    /// place, but we do not: PyMySQL would skip as many bytes of the message instead.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_u8(Self::MARKER);
        out.put_u16_le(self.code);
        out.put_u8(b'#');
        out.put_slice(self.state.as_bytes());
        out.put_slice(self.message.as_bytes());
    }

    /// Reads a payload, with or without a SQLSTATE.
    pub fn decode(payload: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(payload);
        let (_marker, code) = (reader.u8()?, reader.u16()?);
        let state = if reader.0.starts_with(b"#") { &reader.take(6)?[1..] } else { b"HY000" };
        Ok(Self { code, state: lossy(state), message: lossy(reader.0) })
    }
}

/// A column of a result. `S` is `&str` for writing and `String` once read.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Column<S = String> {
    /// The database of its table; empty for a computed column.
    pub database: S,
    /// Its table; empty for a computed column.
    pub table: S,
    /// Its name in the result.
    pub name: S,
    /// Its name in its table; empty for a computed column.
    pub stored_name: S,
    /// [`UTF8MB4`] or [`BINARY`].
    pub collation: u16,
    /// The most bytes that a value takes as text.
    pub length: u32,
    /// Its [`column_type`](crate::column_type).
    pub kind: u8,
    /// Its [`column_flag`](crate::column_flag)s.
    pub flags: u16,
    /// Digits after the decimal point.
    pub decimals: u8,
}

impl<S: AsRef<str>> Column<S> {
    /// Appends the payload.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_counted(b"def");
        for name in [&self.database, &self.table, &self.table, &self.name, &self.stored_name] {
            out.put_counted(name.as_ref().as_bytes());
        }
        out.put_u8(12); // The length of the rest.
        out.put_u16_le(self.collation);
        out.put_u32_le(self.length);
        out.put_u8(self.kind);
        out.put_u16_le(self.flags);
        out.put_slice(&[self.decimals, 0, 0]);
    }
}

impl Column {
    /// Reads a payload.
    pub fn decode(payload: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(payload);
        let (_catalog, database) = (reader.counted()?, lossy(reader.counted()?));
        let (table, _stored_table) = (lossy(reader.counted()?), reader.counted()?);
        let (name, stored_name) = (lossy(reader.counted()?), lossy(reader.counted()?));
        let mut rest = Reader(reader.counted()?);
        let (collation, length, kind) = (rest.u16()?, rest.u32()?, rest.u8()?);
        Ok(Self {
            database,
            table,
            name,
            stored_name,
            collation,
            length,
            kind,
            flags: rest.u16()?,
            decimals: rest.u8()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_client_that_tracks_state_is_told_the_position() {
        let name = [b'd'; 256];
        let done =
            Done { affected_rows: 300, status: 2, info: b"", position: Some(4711), database: Some(&name) };
        let (mut tracked, mut plain) = (Vec::new(), Vec::new());
        done.encode(capability::USUAL, &mut tracked);
        done.encode(capability::PROTOCOL_41, &mut plain);

        assert_eq!(Done::decode(&tracked), Ok(Done { status: 2 | status::SESSION_STATE_CHANGED, ..done }));
        assert_eq!(plain, [0, 0xfc, 44, 1, 0, 2, 0, 0, 0]);
    }
}
