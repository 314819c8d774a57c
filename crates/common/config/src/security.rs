//! Certificates, users, and the rule that nothing listens beyond loopback without them.

use std::fmt;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use sha1::{Digest, Sha1};

/// The `[tls]` section: PEM files for mutual TLS inside the cluster, also offered to SQL clients.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The certificate of the cluster's own authority. Nothing else is trusted.
    pub ca: PathBuf,
    /// This process's certificate, signed by that authority.
    pub cert: PathBuf,
    /// The private key of `cert`.
    pub key: PathBuf,
}

impl TlsFiles {
    /// The authority's certificate, this process's, and its key.
    pub fn paths(&self) -> [&Path; 3] {
        [&self.ca, &self.cert, &self.key]
    }

    /// The three files under their usual names in `folder`.
    pub fn in_folder(folder: impl AsRef<Path>) -> Self {
        Self { ca: "ca.pem".into(), cert: "cert.pem".into(), key: "key.pem".into() }
            .rooted_at(folder.as_ref())
    }

    pub(crate) fn rooted_at(self, folder: &Path) -> Self {
        Self { ca: folder.join(self.ca), cert: folder.join(self.cert), key: folder.join(self.key) }
    }
}

/// One of the `[[users]]` who may log in over SQL.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct User {
    /// The login name.
    pub name: String,
    /// What `synod hash-password` prints. The password itself is never configured.
    pub password_hash: PasswordHash,
    /// What the user may do.
    #[serde(default)]
    pub access: Access,
    /// Whether the user may read the binlog of a MariaDB cluster, which shows every change to every database.
    // It lets a stock replica or a tool such as Debezium follow the cluster. It is off because it shows so much, but
    // the users that `synod up` and `init` make have it. Turn it on for each reader's own user. The gain was not
    // measured, only a reader's cost: 9,737 payments a second against 10,006, in one run. See journal/defaults.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub binlog: bool,
}

/// What a SQL user may do. Each level includes those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Access {
    /// Read rows, without locking them.
    ReadOnly,
    /// Lock and change rows, and change the schema.
    #[default]
    ReadWrite,
    /// See, kill and abort what other users are doing.
    Admin,
}

impl User {
    /// A user who logs in with `password`.
    pub fn new(name: &str, password: &str) -> Self {
        Self {
            name: name.into(),
            password_hash: PasswordHash::of(password),
            access: Access::default(),
            binlog: false,
        }
    }
}

/// SHA-1 of SHA-1 of a password: what `mysql_native_password` checks a login against.
///
/// Written as MySQL writes it, a star and 40 hex digits.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct PasswordHash(pub [u8; 20]);

impl PasswordHash {
    /// Hashes a password.
    pub fn of(password: &str) -> Self {
        Self(Sha1::digest(Sha1::digest(password)).into())
    }
}

impl fmt::Debug for PasswordHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("PasswordHash(..)")
    }
}

impl From<PasswordHash> for String {
    fn from(hash: PasswordHash) -> String {
        hash.0.iter().fold("*".into(), |text, byte| format!("{text}{byte:02X}"))
    }
}

impl TryFrom<String> for PasswordHash {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let parse = |hex: &str| {
            let bytes = (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok());
            bytes.collect::<Option<Vec<u8>>>()?.try_into().ok()
        };
        let hash = text.strip_prefix('*').and_then(parse);
        hash.map(Self).ok_or("not a password hash: put here what `synod hash-password` prints")
    }
}

/// Refuses an `address` that other machines can reach, unless it is `guarded`. `guard` names the missing
/// protection in the error.
pub(crate) fn check_exposure(
    key: &str,
    address: SocketAddr,
    guarded: bool,
    guard: &str,
) -> Result<(), String> {
    if guarded || address.ip().to_canonical().is_loopback() {
        return Ok(());
    }
    Err(format!(
        "`{key}` is {address}, which other machines can reach, but there is no {guard}: \
         listen on 127.0.0.1, or let `synod init` make credentials"
    ))
}
