//! Which machine each member of each cluster goes on.
//!
//! A cluster's members go round the zones, so that no zone has more of them than it must, and
//! within a zone to the machine that has the fewest. No cluster has two members on one machine.

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;

use crate::layout::Host;

/// A machine, written `host` or `host@zone`.
#[derive(Clone, Debug)]
pub struct Machine {
    pub host: Host,
    zone: String,
}

impl FromStr for Machine {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        // Without a zone it fails alone.
        let (host, zone) = text.split_once('@').unwrap_or((text, text));
        Ok(Self { host: host.parse()?, zone: zone.into() })
    }
}

/// The zones that were named, by host. All are recorded in every cluster, since a member may move to any machine.
pub fn zones(machines: &[Machine]) -> BTreeMap<String, String> {
    let zones = machines.iter().map(|machine| (machine.host.to_string(), machine.zone.clone()));
    zones.filter(|(host, zone)| host != zone).collect()
}

/// The machines of one cluster's members, from member 1 on.
pub struct Placed {
    pub hosts: Vec<Host>,
    /// Whether a majority is left when any one zone is lost.
    pub survives_a_zone: bool,
}

/// Places clusters of the given sizes.
pub fn place(machines: &[Machine], sizes: &[u8]) -> Result<Vec<Placed>, String> {
    if machines.iter().map(|machine| &machine.host).collect::<BTreeSet<_>>().len() < machines.len() {
        return Err("--hosts names a machine twice".into());
    }
    let mut loads = vec![0; machines.len()];
    sizes.iter().map(|&size| place_one(machines, &mut loads, size.into())).collect()
}

fn place_one(machines: &[Machine], loads: &mut [usize], size: usize) -> Result<Placed, String> {
    let (mut taken, mut in_zone) = (Vec::new(), BTreeMap::<&str, usize>::new());
    for _ in 0..size {
        let neighbours = |index: usize| in_zone.get(machines[index].zone.as_str()).copied().unwrap_or(0);
        let free = (0..machines.len()).filter(|index| !taken.contains(index));
        let too_few =
            || format!("a cluster of {size} needs {size} machines: add --hosts, or lower --members");
        let index = free.min_by_key(|&index| (neighbours(index), loads[index])).ok_or_else(too_few)?;
        loads[index] += 1;
        *in_zone.entry(&machines[index].zone).or_default() += 1;
        taken.push(index);
    }
    Ok(Placed {
        hosts: taken.into_iter().map(|index| machines[index].host.clone()).collect(),
        survives_a_zone: in_zone.values().all(|count| size - count > size / 2),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn machines(count: usize) -> Vec<Machine> {
        (0..count).map(|index| format!("host{index}@zone{}", index % 3).parse().unwrap()).collect()
    }

    #[test]
    fn thirty_machines_in_three_zones_share_the_load_and_survive_a_zone() {
        let sizes: Vec<u8> = [3, 5].into_iter().cycle().take(200).collect();
        let clusters = place(&machines(30), &sizes).unwrap();
        let mut loads = BTreeMap::<&Host, usize>::new();
        for cluster in &clusters {
            assert!(cluster.survives_a_zone);
            assert_eq!(cluster.hosts.iter().collect::<BTreeSet<_>>().len(), cluster.hosts.len());
            cluster.hosts.iter().for_each(|host| *loads.entry(host).or_default() += 1);
        }
        assert!(loads.values().all(|load| (25..=28).contains(load)), "{loads:?}");
    }

    #[test]
    fn four_members_cannot_survive_one_of_three_zones() {
        assert!(!place(&machines(6), &[4]).unwrap()[0].survives_a_zone);
        assert!(place(&machines(3), &[4]).is_err());
    }
}
