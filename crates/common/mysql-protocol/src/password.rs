//! Passwords, by the `mysql_native_password` method: the one that every client has.
//!
//! The server keeps SHA1(SHA1(password)) and sends a random challenge. The client proves that it
//! knows SHA1(password) without sending it, so neither the stored hash nor an overheard login is
//! enough to get in. The hash is fast and unsalted: use long random passwords.

use ring::digest::{Context, SHA1_FOR_LEGACY_USE_ONLY};
use ring::rand::SystemRandom;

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

    /// Whether `proof` comes from someone who knows the password behind `hash`.
    pub fn is_answered_by(&self, proof: &[u8], hash: Digest) -> bool {
        let secret = match Digest::try_from(proof) {
            Ok(proof) => xor(proof, sha1(&[&self.0, &hash])),
            Err(_) if proof.is_empty() => sha1(&[]),
            Err(_) => return false,
        };
        // Every byte is compared, so that the time taken tells an attacker nothing.
        xor(sha1(&[&secret]), hash).iter().fold(0, |differences, byte| differences | byte) == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_right_password_answers_only_this_challenge() {
        let (hash, challenge) = (sha1(&[&sha1(&[b"right"])]), Challenge::random());
        assert!(challenge.is_answered_by(&challenge.proof("right"), hash));
        assert!(!challenge.is_answered_by(&challenge.proof("wrong"), hash));
        assert!(!challenge.is_answered_by(&challenge.proof(""), hash));
        assert!(!challenge.is_answered_by(&hash, hash));
        assert!(!Challenge::random().is_answered_by(&challenge.proof("right"), hash));
    }
}
