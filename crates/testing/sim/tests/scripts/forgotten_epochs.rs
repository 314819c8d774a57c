//! Members that return from before the oldest row of the epoch table.

use synod_paxos::{Accept, Config, Message, Output};
use synod_sim::script::{A, B, C, Cluster, LEASE};
use synod_types::{Base, Closing, Epoch, Slot};

fn elect_many_times(cluster: &mut Cluster) {
    for _ in 0..=Base::EPOCHS_KEPT {
        cluster.elect(B, &[B, C]);
    }
    cluster.run_for(LEASE / 2, &[B, C]);
}

fn elect_until_forgotten(cluster: &mut Cluster) {
    elect_many_times(cluster);
    let flushed = cluster.committed();
    for member in [B, C] {
        cluster.machine(member).store.as_mut().unwrap().flushed = flushed;
    }
    cluster.run_for(LEASE / 2, &[B, C]);
    assert_eq!(cluster.core(B).base().epochs.len(), Base::EPOCHS_KEPT);
}

#[test]
fn a_former_primary_catches_up_and_is_told_nothing_false_about_its_epoch() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let epoch = cluster.core(A).promised();
    cluster.append(A);
    cluster.run_for(LEASE / 10, &[A, B, C]);
    // This one is never agreed. Its position goes to another transaction, of another epoch.
    cluster.append(A);
    cluster.elect(B, &[B, C]);
    cluster.append(B);
    cluster.settle(&[B, C]);
    elect_until_forgotten(&mut cluster);

    cluster.run_for(LEASE / 2, &[A, B, C]);
    let mut truth = cluster.oracle.base().clone();
    truth.epochs.drain(..truth.epochs.len() - Base::EPOCHS_KEPT);
    assert_eq!([A, B].map(|member| cluster.core(member).base().clone()), [truth.clone(), truth]);
    assert_eq!(cluster.core(A).base().closing(epoch), Closing::Forgotten);
    let payment = cluster.append(B);
    cluster.settle(&[A, B]);
    assert_eq!(cluster.committed(), payment, "it has kept its vote");
}

/// A is one of the two that have the payment, and does not know that it was chosen. If the table could
/// not tell it so, it would have to discard its copy.
#[test]
fn an_epoch_is_remembered_until_a_majority_of_stores_have_flushed_it() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let (epoch, payment) = (cluster.core(A).promised(), cluster.append(A));
    cluster.deliver(A, B);
    cluster.in_flight.clear();
    elect_many_times(&mut cluster);
    assert_eq!(cluster.core(B).base().closing(epoch), Closing::At(payment));
}

/// C has two payments, and after a restart knows of neither that it is chosen. Only the first is flushed,
/// and its epoch forgotten. C is one of the two copies of the second.
#[test]
fn entries_that_follow_a_forgotten_epoch_are_not_discarded_with_it() {
    let mut cluster = Cluster::led_by_a(3, Config { window_bytes: 0, epochs_kept: 3, ..Cluster::config() });
    let (epoch, flushed) = (cluster.core(A).promised(), cluster.append(A));
    cluster.deliver(A, B);
    cluster.deliver(A, C);
    cluster.in_flight.clear();
    let saved = cluster.machine(C).disk.durable.base.clone();
    cluster.elect(B, &[B, C]);
    cluster.append(B);
    cluster.settle(&[B, C]);
    let held = cluster.oracle.base().slot;
    // It is as if C had never saved its chosen point since.
    let mut disk = cluster.machine(C).disk.clone();
    let entries = (saved.slot.0 + 1..=held.0).map(|slot| cluster.oracle.entry(Slot(slot)).unwrap().clone());
    (disk.entries, disk.durable.base) = (entries.collect(), saved);
    cluster.start_on(C, disk);

    for member in [A, B] {
        cluster.machine(member).store.as_mut().unwrap().flushed = flushed;
    }
    for _ in 0..4 {
        cluster.elect(B, &[A, B]);
    }
    cluster.run_for(LEASE / 2, &[A, B]);
    assert_eq!(cluster.core(B).base().closing(epoch), Closing::Forgotten);

    cluster.run_for(LEASE / 2, &[A, B, C]);
    let kept = cluster.machine(C).outputs.iter().find_map(|output| match output {
        Output::Skipped { after, .. } => Some(*after),
        _ => None,
    });
    assert_eq!(kept, Some(held));
}

/// The founding slot's epoch is never forgotten, but that of the entry after it is.
#[test]
fn a_slice_from_the_very_start_of_the_log_is_no_contradiction() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let first = cluster.oracle.entry(Base::FOUNDING_SLOT.next()).unwrap().clone();
    elect_until_forgotten(&mut cluster);
    cluster.append(B);
    let mut sent = cluster.intercept(B, C);
    for envelope in &mut sent {
        if let Message::Accept(Accept { slice, .. }) = &mut envelope.message {
            (slice.after, slice.after_epoch) = (Base::FOUNDING_SLOT, Epoch(0));
            slice.entries = vec![first.clone()];
        }
    }
    cluster.receive(C, sent);
    assert!(cluster.intercept(C, B).iter().any(|answer| matches!(answer.message, Message::Reject { .. })));
}

#[test]
fn a_candidate_from_before_the_table_adopts_the_log_of_those_who_elect_it() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.append(A);
    elect_until_forgotten(&mut cluster);
    let payment = cluster.append(B);
    cluster.settle(&[B, C]);

    cluster.elect(A, &[A, C]);
    assert_eq!(cluster.core(A).base().tip.position, payment);
}
