//! The faults that take data from disks. They never take more than the promises allow for.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;
use synod_cluster::disk::{self, Damage, Disk};
use synod_cluster::network::{Condition, Rule};
use synod_cluster::{Knob, Process};

use super::inject::Injector;
use super::{Kind, millis};

impl Injector<'_> {
    /// Damage may lie unnoticed in a healthy-looking member. So while it could, victims are swapped for members that
    /// are damaged anyway, until no more than a minority has lost anything.
    pub(super) fn keep_to_a_minority(&mut self) {
        let mut members = [self.victims.clone(), self.others.clone()].concat();
        let mut damaged = self.ledger.damaged.lock();
        damaged.retain(|member| members.contains(member));
        let hurt =
            members.iter().filter(|member| self.victims.contains(member) || damaged.contains(member)).count();
        if hurt > (members.len() - 1) / 2 {
            members.sort_by_key(|member| !damaged.contains(member));
            self.others = members.split_off(self.victims.len());
            self.victims = members;
        }
        if matches!(self.fault.kind, Kind::DamagedDisk(_)) {
            damaged.extend(&self.victims);
        }
    }

    pub(super) fn cut_power(&mut self) -> Result<()> {
        let processes = Process::of(&self.victims);
        // An overlapping fault may wake or start a process, which then meets a dead disk.
        let _excused = self.cluster.excuse(&processes);
        // An image syncs within microseconds, which would hide an answer that is sent before its fsync ends.
        let slow = self.cluster.turn(&processes, Knob::SyncDelayMs, self.rng.random_range(0..3) * 20)?;
        sleep(Duration::from_millis(100));
        let down = self.cluster.cut_power(&self.victims)?;
        drop(slow);
        self.hold(down);
        Ok(())
    }

    pub(super) fn empty_disk(&mut self) -> Result<()> {
        let down = self.cluster.kill(&self.processes());
        self.for_each_folder(Disk::erase)?;
        if self.processes().len() == 2 * self.victims.len() {
            self.ledger.damaged.lock().retain(|member| !self.victims.contains(member));
        }
        self.hold(down);
        Ok(())
    }

    pub(super) fn old_disk(&mut self) -> Result<()> {
        let down = self.cluster.kill(&self.processes());
        self.for_each_folder(Disk::back_up)?;
        drop(down);
        sleep(millis(&mut self.rng, 500, 3000));
        let down = self.cluster.kill(&self.processes());
        self.for_each_folder(Disk::restore)?;
        self.hold(down);
        Ok(())
    }

    pub(super) fn roll_back_disk(&mut self) -> Result<()> {
        let (processes, disk) = (Process::of(&self.victims[..1]), self.cluster.disk(self.victims[0]));
        let snapshot = disk.0.with_extension("snapshot");
        let down = self.cluster.kill(&processes);
        disk.remount(|image| disk::copy(image, &snapshot))?;
        drop(down);
        if self.context.demand_health() {
            let down = self.cluster.kill(&processes);
            disk.remount(|image| Ok(std::fs::rename(&snapshot, image)?))?;
            if self.rng.random() {
                self.cluster.clear_memory(&processes);
            }
            self.hold(down);
            // Until it has caught up it counts as a lost disk.
            self.context.demand_health();
        }
        Ok(())
    }

    pub(super) fn damage_disk(&mut self, damage: Damage) -> Result<()> {
        let processes = self.processes();
        // For good: the damage may be found at any later time.
        self.cluster.supervisor.excuse(&processes, true);
        let down = self.cluster.kill(&processes);
        for &process in &processes {
            let member = process.member().expect("victims are members");
            let what = self.cluster.disk(member).damage(process, damage, &mut self.rng)?;
            self.context.recorder.say(&format!("  member {member}: {what}"));
        }
        self.hold(down);
        Ok(())
    }

    /// The hard case. The forgetful member and those that were cut off make a majority, which must not go on.
    pub(super) fn lone_copy(&mut self) -> Result<()> {
        self.others.extend(self.victims.split_off(1));
        let (disk, forgetful) = (self.cluster.disk(self.victims[0]), Process::of(&self.victims));
        let behind: Vec<_> =
            self.others.choose_multiple(&mut self.rng, self.others.len() / 2).copied().collect();
        let keepers = self.cluster.all_but(&[behind.clone(), self.victims.clone()].concat());
        let returns_old = self.rng.random();
        if returns_old {
            let _down = self.cluster.kill(&forgetful);
            forgetful.iter().try_for_each(|&process| disk.back_up(process))?;
        }
        sleep(Duration::from_secs(1));

        let links =
            |condition| Rule::both_ways(&Process::of(&behind), &self.cluster.all_but(&behind), condition);
        let cut = self.cluster.impose(links(Condition::Cut))?;
        sleep(Duration::from_secs(2));
        let (keepers_down, forgetful_down) = (self.cluster.kill(&keepers), self.cluster.kill(&forgetful));
        // What the cut held back must not reach those behind after all.
        let reset = self.cluster.impose(links(Condition::Reset))?;
        forgetful.iter().try_for_each(|&p| if returns_old { disk.restore(p) } else { disk.erase(p) })?;
        sleep(Duration::from_millis(100));
        drop((cut, reset, forgetful_down));
        sleep(Duration::from_secs(4));
        drop(keepers_down);
        Ok(())
    }

    fn for_each_folder(&self, work: impl Fn(&Disk, Process) -> Result<()>) -> Result<()> {
        let mut processes = self.processes().into_iter();
        processes.try_for_each(|process| {
            work(&self.cluster.disk(process.member().expect("victims are members")), process)
        })
    }
}
