//! Which member of each cluster should be its primary, so that no machine has more primaries than it must.

use std::collections::{BTreeMap, VecDeque};

use synod_types::MemberId;

use crate::layout::Host;

/// A member, and its machine.
pub type Seat = (MemberId, Host);

/// One cluster's part in a plan.
pub struct Choice {
    /// Its primary. Planning changes this.
    pub primary: Seat,
    /// The members that may be its primary. With none, it keeps the one that it has.
    pub eligible: Vec<Seat>,
}

/// Moves only the primaries that are not eligible, each to the machine that has the fewest.
pub fn evict(choices: &mut [Choice]) {
    for index in 0..choices.len() {
        let (loads, choice) = (loads(choices), &mut choices[index]);
        let lightest = choice.eligible.iter().min_by_key(|(_, host)| loads.get(host));
        if let Some(seat) = lightest.filter(|_| !choice.eligible.contains(&choice.primary)) {
            choice.primary = seat.clone();
        }
    }
}

/// Moves primaries until no machine can pass one to a machine with at least two fewer.
pub fn level(choices: &mut [Choice]) {
    loop {
        let loads = loads(choices);
        let Some(moves) = loads.keys().find_map(|host| relief_for(host, choices, &loads)) else { return };
        moves.into_iter().for_each(|(index, seat)| choices[index].primary = seat);
    }
}

/// How many primaries each machine has, for those that have any.
fn loads(choices: &[Choice]) -> BTreeMap<Host, usize> {
    let mut loads = BTreeMap::new();
    choices.iter().for_each(|choice| *loads.entry(choice.primary.1.clone()).or_default() += 1);
    loads
}

/// The shortest chain of moves that takes a primary from `busy` and gives one to a machine with at least two
/// fewer. It may take a chain, because the two machines need not share any cluster.
fn relief_for(busy: &Host, choices: &[Choice], loads: &BTreeMap<Host, usize>) -> Option<Vec<(usize, Seat)>> {
    let (mut seen, mut chains) = (vec![busy], VecDeque::from([(busy, Vec::new())]));
    while let Some((host, chain)) = chains.pop_front() {
        if loads.get(host).unwrap_or(&0) + 2 <= loads[busy] {
            return Some(chain);
        }
        for (index, choice) in choices.iter().enumerate().filter(|(_, choice)| choice.primary.1 == *host) {
            for seat @ (_, next) in &choice.eligible {
                if !seen.contains(&next) {
                    seen.push(next);
                    chains.push_back((next, [&chain[..], &[(index, seat.clone())]].concat()));
                }
            }
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each cluster is written as its primary's machine, and then the eligible ones.
    fn plan(clusters: &[&str], planner: fn(&mut [Choice])) -> String {
        let seat = |name: char| (MemberId::new(name as u8 - b'a' + 1), name.to_string().parse().unwrap());
        let choice = |names: &&str| {
            let mut seats = names.chars().map(seat);
            Choice { primary: seats.next().unwrap(), eligible: seats.collect() }
        };
        let mut choices: Vec<_> = clusters.iter().map(choice).collect();
        planner(&mut choices);
        choices.iter().map(|choice| choice.primary.1.to_string()).collect()
    }

    #[test]
    fn evicted_primaries_are_shared_out_and_the_others_stay() {
        assert_eq!(plan(&["abc", "abc", "abc", "bbc", "a"], evict), "cbcba");
    }

    #[test]
    fn levelling_follows_a_chain_and_leaves_a_level_fleet_alone() {
        assert_eq!(plan(&["aab", "aab", "bbc"], level), "bac");
        assert_eq!(plan(&["aabc", "aabc", "babc", "cabc"], level), "aabc");
    }
}
