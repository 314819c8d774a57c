//! Pre-authentication: a cheap proof, before TLS, that a caller holds one of the cluster's keys.
//!
//! A TLS handshake costs the listener a signature and a key exchange before it learns anything
//! about the caller, and a stranger can ask for that by replaying a few bytes. So the listener
//! first sends a random challenge, and the caller answers with an HMAC under a secret that the
//! authority put beside its private key.
//!
//! The answer only chooses the [`Queue`] in which the handshake waits. It lets nobody in, and a
//! caller with the wrong secret, as during a change of authority, is slowed but not refused.

use ring::hmac::{self, HMAC_SHA256, Key};
use ring::rand::{SecureRandom, SystemRandom};
use synod_types::Identity;

const PEM_LABEL: &str = "SYNOD HANDSHAKE SECRET";

pub(crate) type Challenge = [u8; 16];
pub(crate) type Response = [u8; 32];

/// The queue in which a handshake waits. It competes only with the others in that queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Queue {
    /// Members and administrators.
    Members,
    Routers,
    Strangers,
}

/// The secret with which a caller answers the challenge. Members and administrators share one. The
/// routers' is derived from it, so a member can check both and a router cannot pass for a member.
pub(crate) struct Secret(Vec<u8>);

impl Secret {
    /// The secret that the authority with that private key gives to `holder`.
    pub fn issue(authority_key: &[u8], holder: Identity) -> Self {
        let members = Self(authority_key.into()).derive("members");
        if holder == Identity::Router { members.derive("routers") } else { members }
    }

    /// The secret in a key file. One that has none gets a secret that nobody shares.
    pub fn from_pem(key_file: &str) -> Self {
        let blocks = pem::parse_many(key_file).unwrap_or_default();
        let found = blocks.into_iter().find(|block| block.tag() == PEM_LABEL);
        Self(found.map_or_else(|| random::<32>().into(), pem::Pem::into_contents))
    }

    pub fn to_pem(&self) -> String {
        let unix = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
        pem::encode_config(&pem::Pem::new(PEM_LABEL, self.0.clone()), unix)
    }

    pub fn respond(&self, challenge: &Challenge) -> Response {
        hmac::sign(&self.key(), challenge).as_ref().try_into().expect("SHA-256 gives 32 bytes")
    }

    /// Picks the queue for a caller that gave this response. `self` must be the members' secret.
    pub fn judge(&self, challenge: &Challenge, response: &Response) -> Queue {
        let fits = |secret: &Self| hmac::verify(&secret.key(), challenge, response).is_ok();
        if fits(self) {
            Queue::Members
        } else if fits(&self.derive("routers")) {
            Queue::Routers
        } else {
            Queue::Strangers
        }
    }

    /// The label must not be as long as a challenge, or a listener could ask for the derived secret.
    fn derive(&self, label: &str) -> Self {
        assert_ne!(label.len(), size_of::<Challenge>());
        Self(hmac::sign(&self.key(), label.as_bytes()).as_ref().into())
    }

    fn key(&self) -> Key {
        Key::new(HMAC_SHA256, &self.0)
    }
}

pub(crate) fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    SystemRandom::new().fill(&mut bytes).expect("the system has random numbers");
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_response_shows_the_kind_of_caller_for_one_challenge_only() {
        let issued = |key: &[u8], holder| Secret::from_pem(&Secret::issue(key, holder).to_pem());
        let listener = issued(b"ours", Identity::Member(synod_types::MemberId::new(1)));
        let judge = |caller: Secret, heard| listener.judge(&[1; 16], &caller.respond(&[heard; 16]));
        assert_eq!(judge(issued(b"ours", Identity::Admin), 1), Queue::Members);
        assert_eq!(judge(issued(b"ours", Identity::Router), 1), Queue::Routers);
        assert_eq!(judge(issued(b"theirs", Identity::Admin), 1), Queue::Strangers);
        assert_eq!(judge(issued(b"ours", Identity::Admin), 2), Queue::Strangers);
        assert_eq!(judge(Secret::from_pem(""), 1), Queue::Strangers);
    }
}
