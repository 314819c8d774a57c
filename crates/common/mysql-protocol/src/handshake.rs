//! Logging in: the server's [`Greeting`], the client's [`Login`], and the [`AuthSwitch`] that
//! brings a client with another password method over to ours.

use bytes::BufMut;

use crate::field::lossy;
use crate::{Challenge, Malformed, PutField, Reader, UTF8MB4, capability, status};

/// The name of the one password method that we speak.
pub const NATIVE_PASSWORD: &str = "mysql_native_password";

const PROTOCOL_VERSION: u8 = 10;

/// The server's first packet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Greeting {
    /// Drivers choose their dialect by the number that this starts with.
    pub version: String,
    /// The server's number for this connection.
    pub connection_id: u32,
    /// What the server can do.
    pub capabilities: u32,
    /// What the password proof must answer.
    pub challenge: Challenge,
}

impl Greeting {
    /// The suffix of the row store's version if the session will be one on the primary.
    pub const PRIMARY: &str = "-primary";

    /// Whether a payload says that the session will be one on the primary. The router relays only such sessions.
    ///
    /// MariaDB's version is whatever its operator likes, so it says nothing here. But MariaDB alone leaves the first
    /// capability bit unset, and no option changes that.
    pub fn is_of_primary(payload: &[u8]) -> bool {
        Self::decode(payload).is_ok_and(|greeting| {
            match greeting.capabilities & capability::LONG_PASSWORD == 0 {
                true => !Self::is_read_only(payload),
                false => greeting.version.ends_with(Self::PRIMARY),
            }
        })
    }

    /// Whether a payload's status says that the session will only read. A MariaDB member says so unless it is the primary.
    pub fn is_read_only(payload: &[u8]) -> bool {
        Self::has_flag(payload, status::IN_TRANS_READ_ONLY)
    }

    /// Whether it says that a MariaDB member could not catch up, and so may judge the login by older accounts.
    pub fn is_behind(payload: &[u8]) -> bool {
        Self::has_flag(payload, status::WAS_SLOW)
    }

    fn has_flag(payload: &[u8], flag: u16) -> bool {
        let mut reader = Reader(payload);
        reader.terminated();
        let flags = reader.take(16).and_then(|_| reader.array()).map(u16::from_le_bytes);
        flags.is_ok_and(|flags| flags & flag != 0)
    }

    /// Appends the payload.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_u8(PROTOCOL_VERSION);
        out.put_terminated(self.version.as_bytes());
        out.put_u32_le(self.connection_id);
        out.put_terminated(&self.challenge.0[..8]);
        out.put_u16_le(self.capabilities as u16);
        out.put_u8(UTF8MB4 as u8);
        out.put_u16_le(status::AUTOCOMMIT);
        out.put_u16_le((self.capabilities >> 16) as u16);
        out.put_u8(self.challenge.0.len() as u8 + 1);
        out.put_bytes(0, 10);
        out.put_terminated(&self.challenge.0[8..]);
        out.put_terminated(NATIVE_PASSWORD.as_bytes());
    }

    /// Reads a payload.
    pub fn decode(payload: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(payload);
        if reader.u8()? != PROTOCOL_VERSION {
            return Err(Malformed("this is not a MySQL server's greeting"));
        }
        let version = lossy(reader.terminated());
        let connection_id = reader.u32()?;
        let mut challenge = [0; 20];
        challenge[..8].copy_from_slice(&reader.take(9)?[..8]);
        let [a, b, _collation, _, _, c, d] = reader.array()?;
        challenge[8..].copy_from_slice(&reader.take(23)?[11..]);
        let capabilities = u32::from_le_bytes([a, b, c, d]);
        Ok(Self { version, connection_id, capabilities, challenge: Challenge(challenge) })
    }
}

/// Who a client says it is, at first or in `COM_CHANGE_USER`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Login {
    /// What the client can do.
    pub capabilities: u32,
    /// The user's name.
    pub user: String,
    /// The answer to the challenge.
    pub proof: Vec<u8>,
    /// The database to start in.
    pub database: Option<String>,
    /// The password method that `proof` is by.
    pub method: String,
}

impl Login {
    const PREAMBLE_BYTES: usize = 32;

    /// A router writes this into bytes of the preamble that clients leave zero, and that MariaDB ignores. They come before TLS.
    const STRONG_READS: &[u8] = b"STRONG";
    const STRONG_READS_AT: std::ops::Range<usize> = 9..15;

    /// Changes the first payload of a login so that the row store makes the session's reads strong, as MariaDB's always are.
    pub fn ask_for_strong_reads(payload: &mut [u8]) {
        if let Some(mark) = payload.get_mut(Self::STRONG_READS_AT) {
            mark.copy_from_slice(Self::STRONG_READS);
        }
    }

    /// Whether `payload` has been changed in that way.
    pub fn asks_for_strong_reads(payload: &[u8]) -> bool {
        payload.get(Self::STRONG_READS_AT) == Some(Self::STRONG_READS)
    }

    /// Appends the part that comes before the name. Sent alone, it asks for TLS.
    pub fn encode_preamble(capabilities: u32, out: &mut Vec<u8>) {
        out.put_u32_le(capabilities);
        out.put_u32_le(1 << 30);
        out.put_u8(UTF8MB4 as u8);
        out.put_bytes(0, 23);
    }

    /// Whether `payload` asks to start TLS, and to log in over that.
    pub fn asks_for_tls(payload: &[u8]) -> bool {
        let wanted = Reader(payload).u32().is_ok_and(|capabilities| capabilities & capability::SSL != 0);
        wanted && payload.len() == Self::PREAMBLE_BYTES
    }

    /// Appends the payload, for a connection with the usual capabilities.
    pub fn encode(&self, out: &mut Vec<u8>) {
        Self::encode_preamble(self.capabilities, out);
        out.put_terminated(self.user.as_bytes());
        out.put_counted(&self.proof);
        out.put_terminated(self.database.as_deref().unwrap_or_default().as_bytes());
        out.put_terminated(self.method.as_bytes());
    }

    /// Reads a payload sent to a server that offered `offered`, and keeps what both can do.
    pub fn decode(payload: &[u8], offered: u32) -> Result<Self, Malformed> {
        let mut reader = Reader(payload);
        let capabilities = Reader(reader.take(Self::PREAMBLE_BYTES)?).u32()? & offered;
        let has = |capability| capabilities & capability != 0;
        if !has(capability::PROTOCOL_41) || !has(capability::SECURE_CONNECTION) {
            return Err(Malformed("the client speaks a protocol older than MySQL 4.1"));
        }
        let user = lossy(reader.terminated());
        let proof = reader.counted()?.to_vec();
        let database = if has(capability::CONNECT_WITH_DB) { name(reader.terminated()) } else { None };
        Ok(Self { capabilities, user, proof, database, method: method(reader, capabilities) })
    }

    /// Reads what follows the command byte of `COM_CHANGE_USER`.
    pub fn decode_change(body: &[u8], capabilities: u32) -> Result<Self, Malformed> {
        let mut reader = Reader(body);
        let user = lossy(reader.terminated());
        let proof = reader.counted()?.to_vec();
        let database = name(reader.terminated());
        if !reader.is_empty() {
            let _collation = reader.u16()?;
        }
        Ok(Self { capabilities, user, proof, database, method: method(reader, capabilities) })
    }
}

fn name(text: &[u8]) -> Option<String> {
    (!text.is_empty()).then(|| lossy(text))
}

fn method(mut reader: Reader<'_>, capabilities: u32) -> String {
    let named = name(reader.terminated()).filter(|_| capabilities & capability::PLUGIN_AUTH != 0);
    named.unwrap_or_else(|| NATIVE_PASSWORD.into())
}

/// The server's request to prove the password again, by the native method.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AuthSwitch(pub Challenge);

impl AuthSwitch {
    /// The first byte of its payload.
    pub const MARKER: u8 = 0xfe;

    /// Appends the payload.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_u8(Self::MARKER);
        out.put_terminated(NATIVE_PASSWORD.as_bytes());
        out.put_terminated(&self.0.0);
    }

    /// Reads a payload.
    pub fn decode(payload: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(payload);
        if reader.u8()? != Self::MARKER || reader.terminated() != NATIVE_PASSWORD.as_bytes() {
            return Err(Malformed("the server wants a password method other than mysql_native_password"));
        }
        Ok(Self(Challenge(reader.array()?)))
    }
}
