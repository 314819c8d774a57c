//! Passwords, by the `mysql_native_password` method: the one that every client has.
//!
//! The server keeps SHA1(SHA1(password)) and sends a random challenge. The client proves that it
//! knows SHA1(password) without sending it, so neither the stored hash nor an overheard login is
//! enough to get in. The hash is fast and unsalted: use long random passwords.

use std::fmt;
use std::str::FromStr;

use ring::digest::{Context, SHA1_FOR_LEGACY_USE_ONLY};
use ring::rand::SystemRandom;
use serde::{Deserialize, Serialize};

type Digest = [u8; 20];

fn sha1(parts: &[&[u8]]) -> Digest {
    let mut context = Context::new(&SHA1_FOR_LEGACY_USE_ONLY);
    parts.iter().for_each(|part| context.update(part));
    context.finish().as_ref().try_into().expect("SHA-1 digests have 20 bytes")
}

fn xor(left: Digest, right: Digest) -> Digest {
    std::array::from_fn(|at| left[at] ^ right[at])
}

/// The random bytes that make each login's proof different.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Challenge(pub [u8; 20]);

impl Challenge {
    /// A fresh one. It is printable, because some clients treat it as text.
    pub fn random() -> Self {
        let random = ring::rand::generate::<Digest>(&SystemRandom::new());
        Self(random.expect("the system has randomness").expose().map(|byte| b'0' + byte % 64))
    }

    /// What a client that knows `password` answers.
    pub fn proof(&self, password: &str) -> Vec<u8> {
        if password.is_empty() {
            return Vec::new();
        }
        let secret = sha1(&[password.as_bytes()]);
        xor(secret, sha1(&[&self.0, &sha1(&[&secret])])).to_vec()
    }
}

/// What a server keeps in place of a password, written as MySQL does: `*` and 40 hex digits.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct PasswordHash(Digest);

impl PasswordHash {
    /// The hash of `password`.
    pub fn of(password: &str) -> Self {
        Self(sha1(&[&sha1(&[password.as_bytes()])]))
    }

    /// Whether `proof` answers `challenge` with the right password.
    pub fn accepts(&self, challenge: &Challenge, proof: &[u8]) -> bool {
        let offered = match Digest::try_from(proof) {
            Ok(proof) => Self(sha1(&[&xor(proof, sha1(&[&challenge.0, &self.0]))])),
            Err(_) if proof.is_empty() => Self::of(""),
            Err(_) => return false,
        };
        // Looks at every byte, so that the time taken tells nothing.
        xor(offered.0, self.0).iter().fold(0, |differences, byte| differences | byte) == 0
    }
}

/// A text that is not a password hash. It is not quoted, since it may be a password.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a password hash is `*` and 40 hex digits; plain passwords are not accepted here")]
pub struct BadPasswordHash;

impl FromStr for PasswordHash {
    type Err = BadPasswordHash;

    fn from_str(text: &str) -> Result<Self, BadPasswordHash> {
        let digits = text.strip_prefix('*').filter(|digits| digits.len() == 40).ok_or(BadPasswordHash)?;
        let mut hash = Digest::default();
        for (at, digit) in digits.chars().enumerate() {
            hash[at / 2] = hash[at / 2] << 4 | digit.to_digit(16).ok_or(BadPasswordHash)? as u8;
        }
        Ok(Self(hash))
    }
}

impl fmt::Display for PasswordHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("*")?;
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02X}"))
    }
}

impl fmt::Debug for PasswordHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("PasswordHash(..)")
    }
}

impl TryFrom<String> for PasswordHash {
    type Error = BadPasswordHash;

    fn try_from(text: String) -> Result<Self, BadPasswordHash> {
        text.parse()
    }
}

impl From<PasswordHash> for String {
    fn from(hash: PasswordHash) -> String {
        hash.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashes_are_written_as_mysql_writes_them() {
        let text = "*2470C0C06DEE42FD1618BB99005ADCA2EC9D1E19";
        assert_eq!(PasswordHash::of("password").to_string(), text);
        assert_eq!(text.parse(), Ok(PasswordHash::of("password")));
        assert_eq!("password".parse::<PasswordHash>(), Err(BadPasswordHash));
    }

    #[test]
    fn only_the_right_password_answers_only_this_challenge() {
        let (hash, challenge) = (PasswordHash::of("right"), Challenge::random());
        assert!(hash.accepts(&challenge, &challenge.proof("right")));
        assert!(!hash.accepts(&challenge, &challenge.proof("wrong")));
        assert!(!hash.accepts(&challenge, &challenge.proof("")));
        assert!(!hash.accepts(&challenge, &hash.0));
        assert!(!hash.accepts(&Challenge::random(), &challenge.proof("right")));
    }
}
