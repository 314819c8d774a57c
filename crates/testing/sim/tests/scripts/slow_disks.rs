//! What a follower with a slow disk has in its queue, since its next promise waits for all of that.

use synod_paxos::Output;
use synod_sim::script::{A, B, C, Cluster, LEASE};
use synod_types::{Entry, Write};

/// For one of C's syncs, which takes so many periods, the log grows by 16 MB a period. Returns what C was asked to do.
fn one_sync(cluster: &mut Cluster, periods: u32) -> Vec<Output> {
    cluster.stall_disk(C, true);
    for _ in 0..periods * 20 {
        let batch = cluster.sequence(A, &vec![0; 800_000]);
        cluster.step(A, |core, now| core.append(now, batch)).expect("the append is taken");
        cluster.run_for(LEASE / 20, &[A, B, C]);
    }
    cluster.stall_disk(C, false);
    std::mem::take(&mut cluster.machine(C).outputs)
}

fn writes(outputs: &[Output]) -> impl Iterator<Item = &Write> {
    outputs.iter().filter_map(|it| if let Output::Write { write, .. } = it { Some(write) } else { None })
}

/// A skip takes ten syncs, and a save three.
#[test]
fn a_follower_whose_syncs_are_slow_keeps_up_without_skips_and_seldom_saves() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let outputs: Vec<_> = (0..9).flat_map(|_| one_sync(&mut cluster, 1)).collect();
    assert!(!writes(&outputs).any(|write| matches!(write, Write::Skip { .. })), "it has skipped");
    let saves = writes(&outputs).filter(|write| matches!(write, Write::Save(_))).count();
    assert!(saves <= 3, "{saves} saves");
}

#[test]
fn a_follower_whose_disk_takes_a_megabyte_a_second_is_sent_no_more_than_a_few_seconds_of_that() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    one_sync(&mut cluster, 8);
    let outputs = one_sync(&mut cluster, 1);
    let appended =
        writes(&outputs).filter_map(|it| if let Write::Append(all) = it { Some(all) } else { None });
    let bytes: usize = appended.flatten().map(Entry::bytes).sum();
    assert!((1..6_000_000).contains(&bytes), "{bytes} bytes");
}
