//! The planned changes. A command may fail while another fault is in place, but must succeed if it is repeated.

use std::process::Command;

use anyhow::Result;
use synod_cluster::Process;

use super::Kind;
use super::inject::Injector;
use crate::history::Member;
use crate::promise::Promise;
use crate::workload::COMMAND_PATIENCE;

const HIGHEST_MEMBER: Member = 9;

impl Injector<'_> {
    /// Keeps the cluster between three and five members, and within the member numbers that there are.
    pub(super) fn adapt_member_change(&self) -> Kind {
        let size = self.context.target.member_list().len();
        let has_numbers = self.newcomer() <= HIGHEST_MEMBER;
        match self.fault.kind {
            Kind::AddMember if size < 5 && has_numbers => Kind::AddMember,
            Kind::AddMember | Kind::RemoveMember if size > 3 => Kind::RemoveMember,
            Kind::RemoveMember if has_numbers => Kind::AddMember,
            Kind::ReplaceMember if has_numbers => Kind::ReplaceMember,
            Kind::AddMember | Kind::RemoveMember | Kind::ReplaceMember => Kind::Switchover,
            other => other,
        }
    }

    pub(super) fn switch_over(&self) {
        let successor = self.others.last().map(Member::to_string);
        let args: Vec<&str> =
            ["switchover"].into_iter().chain(successor.iter().flat_map(|to| ["--to", to])).collect();
        let result = self.context.target.run(&args, COMMAND_PATIENCE);
        if self.alone {
            self.context
                .recorder
                .observe(Promise::Recovers, result.map(drop).map_err(|e| format!("{args:?} {e}")));
        }
    }

    pub(super) fn add_member(&self) -> Result<()> {
        let newcomer = self.newcomer();
        let mut add = self.context.target.command(&["member", "add", &newcomer.to_string(), "--no-start"]);
        if self.context.change_members(&mut add, |members| members.contains(&newcomer)) {
            self.cluster.run_newcomer(newcomer)?;
        }
        Ok(())
    }

    /// The leaver's processes linger for a while, and must do no harm.
    pub(super) fn remove_member(&self) {
        let leaver = self.victims[0];
        let processes = Process::of(&[leaver]);
        self.cluster.supervisor.excuse(&processes, true);
        // With --dir the command would stop them.
        let mut remove = Command::new(&self.context.target.synod);
        remove.args(["member", "remove", &leaver.to_string(), "--config"]).arg(self.cluster.admin_config());
        if self.context.change_members(&mut remove, |members| !members.contains(&leaver)) {
            std::thread::sleep(self.fault.lasts);
            self.context.target.members.write().remove(&leaver);
            self.cluster.supervisor.stop(&processes, libc::SIGKILL);
        }
    }

    pub(super) fn replace_member(&self) -> Result<()> {
        self.add_member()?;
        if self.context.demand_health() {
            self.remove_member();
        }
        Ok(())
    }

    fn newcomer(&self) -> Member {
        let highest = self.context.target.member_list().into_iter().max().unwrap_or(0);
        let mut last_added = self.ledger.last_added.lock();
        *last_added = highest.max(*last_added);
        *last_added + 1
    }
}
