//! No message makes a core panic, however nearly right it is.
//!
//! Such a message cannot always be told from a true one, so it may break any promise, and the oracle is
//! not asked. But a core's assertions are about its own logic, and no peer may be able to trip one.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use synod_paxos::{Accept, Config, Core, Envelope, LogSlice, Message};
use synod_sim::script::{A, B, C, Cluster, LEASE};

use crate::every_message::{Arrival, arrivals, kind, numbers, primary};

fn slice_of(envelope: &mut Envelope) -> Option<&mut LogSlice> {
    match &mut envelope.message {
        Message::Accept(Accept { slice, .. }) | Message::Fetched { slice, .. } => Some(slice),
        _ => None,
    }
}

/// `envelope` with up to three numbers changed: to zero, by a slot, by a round of epochs, or to another
/// of its numbers. It may first take the message, or only the slice of the log, from `other`.
fn altered(envelope: &Envelope, other: &Envelope, random: &mut SmallRng) -> Option<Envelope> {
    let (mut envelope, mut other) = (envelope.clone(), other.clone());
    match (random.random_range(0..4), slice_of(&mut envelope), slice_of(&mut other)) {
        (0 | 1, Some(slice), Some(foreign)) => std::mem::swap(slice, foreign),
        (2, ..) => envelope.message = other.message,
        _ => {}
    }
    let mut value = serde_json::to_value(envelope).unwrap();
    let everywhere = numbers(&value, "");
    for _ in 0..random.random_range(0..=3) {
        let mut draw = || {
            // The witnesses have most of the numbers, and would otherwise get most of the changes.
            let weight = |pointer: &String| if pointer.starts_with("/message") { 8 } else { 1 };
            let pointer = everywhere.choose_weighted(random, weight).unwrap();
            (pointer, value.pointer(pointer).unwrap().as_u64().unwrap())
        };
        let ((pointer, own), (_, another)) = (draw(), draw());
        let nearby = [1, 10].map(|step| [own.saturating_sub(step), own.saturating_add(step)]);
        *value.pointer_mut(pointer).unwrap() =
            (*[nearby[0], nearby[1], [0, another]].as_flattened().choose(random).unwrap()).into();
    }
    serde_json::from_value(value).ok()
}

/// A payment, a failover and a reboot, to make use of whatever the message has left behind.
fn carry_on(mut cluster: Cluster, random: &mut SmallRng) {
    for _ in 0..2 {
        cluster.run_for(LEASE / 8, &[A, B, C]);
        if let Some(leader) = primary(&cluster) {
            let batch = cluster.sequence(leader, b"a payment");
            cluster.step(leader, |core, now| core.append(now, batch)).ok();
        }
        cluster.settle(&[A, B, C]);
        let candidate = *[A, B, C].choose(random).unwrap();
        cluster.now += LEASE;
        cluster.step(candidate, Core::campaign);
        cluster.settle(&[A, B, C]);
        let rebooted = *[A, B, C].choose(random).unwrap();
        cluster.machine(rebooted).disk.verified = false;
        cluster.restart(rebooted);
    }
}

#[test]
fn no_altered_message_makes_a_core_panic() {
    let mut by_kind = BTreeMap::<_, Vec<_>>::new();
    for config in [Cluster::config(), Config { window_bytes: 0, ..Cluster::config() }] {
        arrivals(config).into_iter().for_each(|it| by_kind.entry(kind(&it.envelope)).or_default().push(it));
    }
    let by_kind: Vec<_> = by_kind.into_values().collect();
    let seeds = std::env::var("SYNOD_ALTERED_MESSAGES").map_or(10_000, |count| count.parse().unwrap());
    for seed in 0..seeds {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut draw = || by_kind.choose(random).unwrap().choose(random).unwrap();
        let (Arrival { cluster, to, envelope }, other) = (draw(), draw());
        let Some(forged) = altered(envelope, &other.envelope, random) else { continue };
        let mut messages = [forged.clone(), envelope.clone()];
        messages.rotate_left(random.random_range(0..2));
        let mut cluster = cluster.clone();
        cluster.has_liar = true;
        let attempt = move || {
            cluster.receive(*to, messages);
            carry_on(cluster, random);
        };
        assert!(catch_unwind(AssertUnwindSafe(attempt)).is_ok(), "seed {seed} sent member {to} {forged:#?}");
    }
}
