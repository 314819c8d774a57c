//! A story in which every kind of message is sent, for the tests that alter messages.

use serde_json::Value;
use synod_paxos::{Change, Config, Envelope, Message, Role};
use synod_sim::script::{A, B, C, Cluster, LEASE, TICK};
use synod_types::{Identity, MemberId, Record, Serial, Symptom};

/// The log's content, which nobody but its author can check. A member that forges it is not tolerated.
const CONTENT: [&str; 4] = ["/body", "/vote", "/checksum", "/number"];

/// The JSON pointer of every number in `value`, except [`CONTENT`].
pub fn numbers(value: &Value, pointer: &str) -> Vec<String> {
    let below = |(key, value): (String, &Value)| numbers(value, &format!("{pointer}/{key}"));
    match value {
        _ if CONTENT.iter().any(|field| pointer.ends_with(field)) => Vec::new(),
        Value::Number(_) => vec![pointer.into()],
        Value::Array(items) => {
            items.iter().enumerate().map(|(at, item)| (at.to_string(), item)).flat_map(below).collect()
        }
        Value::Object(fields) => {
            fields.iter().map(|(key, value)| (key.clone(), value)).flat_map(below).collect()
        }
        _ => Vec::new(),
    }
}

pub fn kind(envelope: &Envelope) -> String {
    let name: String =
        format!("{:?}", envelope.message).chars().take_while(char::is_ascii_alphabetic).collect();
    let Message::Accept(accept) = &envelope.message else { return name };
    match accept.slice.entries.first().map(|entry| &entry.record) {
        _ if accept.slice.base.is_some() => "Accept of a base".into(),
        Some(Record::Batch(_)) => "Accept of a batch".into(),
        Some(Record::Epoch { .. }) => "Accept of an epoch".into(),
        Some(Record::Membership(_)) => "Accept of a membership".into(),
        None => name,
    }
}

pub fn primary(cluster: &Cluster) -> Option<MemberId> {
    let holds_lease = |&member: &MemberId| {
        let core = cluster.core(member);
        cluster.role(member) == Role::Leader && core.primary(cluster.now) == Some((core.promised(), member))
    };
    [A, B, C].into_iter().find(holds_lease)
}

/// A message, and the cluster just before it arrives.
pub struct Arrival {
    pub cluster: Cluster,
    pub to: MemberId,
    pub envelope: Envelope,
}

struct Story {
    cluster: Cluster,
    arrivals: Vec<Arrival>,
}

impl Story {
    /// As [`Cluster::run_for`], and notes each arrival.
    fn run(&mut self, ticks: u32, among: &[MemberId]) {
        for _ in 0..ticks {
            self.cluster.now += TICK;
            for &member in among {
                self.cluster.step(member, |core, now| core.renew(now, core.promised()).is_ok());
            }
            while !self.cluster.in_flight.is_empty() {
                let (to, envelope) = self.cluster.in_flight.remove(0);
                if among.contains(&to) && among.contains(&envelope.from.node.member) {
                    self.arrivals.push(Arrival {
                        cluster: self.cluster.clone(),
                        to,
                        envelope: envelope.clone(),
                    });
                    self.cluster.receive(to, [envelope]);
                }
            }
        }
    }
}

/// Plays the story.
pub fn arrivals(config: Config) -> Vec<Arrival> {
    let mut cluster = Cluster::new(3, config);
    cluster.sends_probes = true;
    let mut story = Story { cluster, arrivals: Vec::new() };
    story.run(1000, &[A, B, C]);
    assert_eq!(primary(&story.cluster), Some(A));

    // C misses a payment and a change of membership, and is brought level with a base.
    story.cluster.append(A);
    story.cluster.read(B);
    story.run(10, &[A, B]);
    let revocation = Change::Revoke(Identity::Router, Serial::default().renewed());
    story.cluster.step(A, |core, now| core.change_membership(now, revocation)).unwrap();
    story.run(10, &[A, B]);
    story.run(300, &[A, B, C]);

    // It misses another, and fetches that when it is elected. A learns late that it has been deposed.
    story.cluster.append(A);
    story.run(10, &[A, B]);
    story.cluster.campaign(C);
    story.run(10, &[B, C]);
    story.cluster.append(A);
    story.run(300, &[A, B, C]);

    // A message from before B's reboot arrives after it, and is answered with a testimony.
    story.cluster.read(B);
    let late = story.cluster.intercept(B, C);
    story.cluster.machine(B).disk.verified = false;
    story.cluster.restart(B);
    story.run(300, &[A, B, C]);
    story.cluster.receive(C, late);
    story.run(10, &[A, B, C]);

    // The primary's store has a slow disk, so the others rehearse. Then B is slow to save its promise to A.
    let sick = primary(&story.cluster).expect("there is a primary");
    for _ in 0..8 {
        story.cluster.step(sick, |core, now| core.handle_store_delay(now, Symptom::StoreDisk, LEASE / 4));
        story.run(100, &[A, B, C]);
    }
    story.cluster.stall_disk(B, true);
    story.cluster.campaign(A);
    story.cluster.deliver(A, B);
    story.cluster.now += LEASE / 20;
    story.cluster.poll(B);
    story.cluster.stall_disk(B, false);
    story.run(10, &[A, B]);

    story.arrivals
}
