//! The simulator and the model checker, at a size that every change can afford.

use synod_sim::model::{self, Bounds};
use synod_sim::simulation::{
    self, ARCHIVING_SEEDS, Counts, FETCHING_SEEDS, INHERITING_SEEDS, LASTING_SEEDS, MIXED_SEEDS,
    REGROUPING_SEEDS, SICK_SEEDS, SITE_SEEDS, STOPPING_SEEDS, TURBULENT_SEEDS,
};

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(8)
}

#[test]
fn five_thousand_seeds_are_safe_and_make_progress() {
    let counts = simulation::run_many(0..5000, threads())
        .unwrap_or_else(|(seed, why)| panic!("{why}\nreplay it with: {}", simulation::replay_command(seed)));
    // The nodes themselves say whether they lack outcomes, and could otherwise excuse every `forgotten`.
    assert!(counts.outcomes_lost <= 5, "outcomes are repaired too slowly: {counts:?}");
    let Counts { acknowledged, refused, reads, cuts, skips, votes_given, old_disks_exposed, .. } = counts;
    let reached = [acknowledged, refused, reads, cuts, skips, votes_given, old_disks_exposed];
    let Counts { disks_lost, trims, bytes_filled, rebuilds, lookups, .. } = counts;
    let forced = [counts.forces, counts.forces_refused, counts.stray_epochs];
    let reached = [&reached[..], &[counts.rollbacks, counts.surveys, counts.files_reused]].concat();
    let reached = [&reached[..], &[disks_lost, trims, bytes_filled, rebuilds, lookups], &forced].concat();
    assert!(reached.iter().all(|&times| times >= 10), "some path is hardly reached any more: {counts:?}");
}

#[test]
fn a_thousand_clusters_that_are_founded_with_rows_are_safe_and_make_progress() {
    let counts = simulation::run_many(INHERITING_SEEDS..INHERITING_SEEDS + 1000, threads())
        .unwrap_or_else(|(seed, why)| panic!("{why}\nreplay it with: {}", simulation::replay_command(seed)));
    let reached = [counts.disks_lost, counts.trims, counts.rebuilds, counts.votes_given, counts.forces];
    assert!(reached.iter().all(|&times| times >= 10), "some path is hardly reached any more: {counts:?}");
}

#[test]
fn a_thousand_seeds_with_sick_members_are_safe_and_make_progress() {
    let counts = simulation::run_many(SICK_SEEDS..SICK_SEEDS + 1000, threads())
        .unwrap_or_else(|(seed, why)| panic!("{why}\nreplay it with: {}", simulation::replay_command(seed)));
    assert!(counts.handovers >= 100, "primaries hardly hand over any more: {counts:?}");
}

#[test]
fn three_hundred_seeds_with_faults_that_last_make_progress() {
    let counts = simulation::run_many(LASTING_SEEDS.start..LASTING_SEEDS.start + 300, threads())
        .unwrap_or_else(|(seed, why)| panic!("{why}\nreplay it with: {}", simulation::replay_command(seed)));
    assert!(counts.handovers >= 30, "primaries hardly hand over any more: {counts:?}");
}

#[test]
fn two_hundred_seeds_with_a_cut_between_two_sites_make_progress() {
    let counts = simulation::run_many(SITE_SEEDS.start..SITE_SEEDS.start + 200, threads())
        .unwrap_or_else(|(seed, why)| panic!("{why}\nreplay it with: {}", simulation::replay_command(seed)));
    assert!(counts.handovers >= 50, "primaries hardly hand over any more: {counts:?}");
}

/// The primary's store freezes for 600 ms of every 1,100.
#[test]
fn a_primary_whose_store_is_frozen_for_just_over_half_of_the_time_hands_over() {
    let seed = LASTING_SEEDS.start + 8_401_621;
    simulation::run_many(seed..seed + 1, 1).unwrap_or_else(|(_, why)| panic!("{why}"));
}

/// One member of five reboots every second, has a link of 4 kB/s, and alone holds some unchosen entries. Another is
/// frozen for most of the time.
#[test]
fn a_member_that_keeps_rebooting_behind_a_thin_link_does_not_keep_the_others_from_leading() {
    let seed = LASTING_SEEDS.start + 100_585;
    simulation::run_many(seed..seed + 1, 1).unwrap_or_else(|(_, why)| panic!("{why}"));
}

/// Two members of three have chosen some entries. One's disk is damaged, and the other's lost before that is repaired.
#[test]
fn outcomes_may_be_forgotten_once_a_majority_has_lost_them() {
    simulation::run_many(16_145..16_146, 1).unwrap_or_else(|(_, why)| panic!("{why}"));
}

#[test]
fn three_hundred_seeds_with_short_lived_leaders_are_safe_and_make_progress() {
    let counts = simulation::run_many(TURBULENT_SEEDS.start..TURBULENT_SEEDS.start + 300, threads())
        .unwrap_or_else(|(seed, why)| panic!("{why}\nreplay it with: {}", simulation::replay_command(seed)));
    assert!(counts.cuts >= 300, "unchosen entries are hardly ever replaced any more: {counts:?}");
}

#[test]
fn a_thousand_seeds_with_rollbacks_across_changes_of_voters_are_safe_and_make_progress() {
    let counts = simulation::run_many(REGROUPING_SEEDS.start..REGROUPING_SEEDS.start + 1000, threads())
        .unwrap_or_else(|(seed, why)| panic!("{why}\nreplay it with: {}", simulation::replay_command(seed)));
    assert!(counts.rollbacks >= 300, "disks hardly go back any more: {counts:?}");
}

#[test]
fn five_hundred_seeds_with_a_rollback_under_a_fetch_are_safe_and_make_progress() {
    let counts = simulation::run_many(FETCHING_SEEDS.start..FETCHING_SEEDS.start + 500, threads())
        .unwrap_or_else(|(seed, why)| panic!("{why}\nreplay it with: {}", simulation::replay_command(seed)));
    assert!(counts.rollbacks >= 30, "disks hardly go back any more: {counts:?}");
}

#[test]
fn five_hundred_seeds_with_log_only_members_and_standbys_are_safe_and_make_progress() {
    let counts = simulation::run_many(MIXED_SEEDS.start..MIXED_SEEDS.start + 500, threads())
        .unwrap_or_else(|(seed, why)| panic!("{why}\nreplay it with: {}", simulation::replay_command(seed)));
    let reached = [counts.disks_lost, counts.trims, counts.rebuilds, counts.votes_given, counts.forces];
    assert!(reached.iter().all(|&times| times >= 10), "some path is hardly reached any more: {counts:?}");
}

#[test]
fn five_hundred_seeds_with_an_archiver_are_safe_and_make_progress() {
    let counts = simulation::run_many(ARCHIVING_SEEDS..ARCHIVING_SEEDS + 500, threads())
        .unwrap_or_else(|(seed, why)| panic!("{why}\nreplay it with: {}", simulation::replay_command(seed)));
    let reached = [counts.members_changed, counts.votes_given, counts.forces, counts.trims];
    assert!(reached.iter().all(|&times| times >= 10), "some path is hardly reached any more: {counts:?}");
}

#[test]
fn five_hundred_seeds_with_an_orderly_stop_are_safe_and_make_progress() {
    let counts = simulation::run_many(STOPPING_SEEDS.start..STOPPING_SEEDS.start + 500, threads())
        .unwrap_or_else(|(seed, why)| panic!("{why}\nreplay it with: {}", simulation::replay_command(seed)));
    let reached = [counts.stops_with_tokens, counts.rollbacks, counts.old_disks_exposed];
    assert!(reached.iter().all(|&times| times >= 100), "some path is hardly reached any more: {counts:?}");
}

#[test]
#[ignore = "`make mutants` runs this for each mutant, in place of the five thousand"]
fn three_hundred_seeds_are_safe() {
    simulation::run_many(0..300, 1).unwrap();
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        assert_eq!(simulation::run(seed, false), simulation::run(seed, false));
    }
}

fn rolled_back() -> Bounds {
    Bounds { members: 3, led: true, in_pairs: true, rollbacks: 1, elections: 1, ..Bounds::default() }
}

/// `make model` explores larger bounds.
#[test]
fn small_models_are_safe() {
    let three = Bounds { members: 3, ..Bounds::default() };
    let led = Bounds { led: true, ..three };
    for bounds in [
        Bounds { elections: 2, ..three },
        Bounds { elections: 1, crashes: 1, ..led },
        Bounds { appends: 2, crashes: 1, ..led },
        Bounds { elections: 1, appends: 1, ..led },
        Bounds { changes: 1, spares: 1, crashes: 1, ..led },
        Bounds { changes: 2, spares: 1, ..led },
        Bounds { members: 2, appends: 1, changes: 1, spares: 1, crashes: 1, ..led },
        Bounds { appends: 1, wipes: 1, ..led },
        Bounds { appends: 1, reads: 1, ..led },
        Bounds { members: 1, spares: 2, changes: 2, ..rolled_back() },
        Bounds { members: 2, changes: 1, ..rolled_back() },
        Bounds { changes: 1, elections: 2, ..rolled_back() },
        Bounds { outages: 1, vouches: 1, ..rolled_back() },
        Bounds { stops: 1, ..rolled_back() },
    ] {
        model::check(bounds, threads()).unwrap_or_else(|story| panic!("{bounds:?}: {story}"));
    }
}

/// This is why a majority waits for an operator after a power cut to all.
#[test]
fn a_majority_that_went_on_by_itself_after_a_power_cut_could_lose_a_commit() {
    let bounds = Bounds { outages: 1, vouches: 1, vouches_blindly: true, appends: 1, ..rolled_back() };
    let story = model::check(bounds, threads()).expect_err("a rolled-back disk is found out after all");
    assert!(story.contains("RollBack") && story.contains("Vouch"), "{story}");
}
