//! The planned changes. A command may fail while another fault is in place, but must succeed if it is repeated.

use std::process::Command;
use std::time::Duration;

use anyhow::Result;

use super::Kind;
use super::inject::Injector;
use crate::cluster::Process;
use crate::history::Member;
use crate::promise::Promise;
use crate::recorder::wait_until;
use crate::target::{Output, finish};
use crate::workload::HEALTH_PATIENCE;

const COMMAND_PATIENCE: Duration = Duration::from_secs(60);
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
        if self.change(&mut add, |members| members.contains(&newcomer)) {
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
        if self.change(&mut remove, |members| !members.contains(&leaver)) {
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

    /// Repeats a command until it succeeds, or until the list of members shows that an earlier try did.
    fn change(&self, command: &mut Command, done: impl Fn(&[Member]) -> bool) -> bool {
        let mut last = Ok(String::new());
        let changed = wait_until(HEALTH_PATIENCE, Duration::from_millis(500), || {
            last = finish(command, COMMAND_PATIENCE).and_then(Output::into_result);
            let listed = || self.context.target.status().ok().filter(|status| status.primary.is_some());
            last.is_ok()
                || listed().is_some_and(|status| done(&Vec::from_iter(status.members.iter().map(|m| m.id))))
        });
        self.context.recorder.require(Promise::Recovers, changed, || format!("{command:?}: {last:?}"))
    }
}
