//! Adding a member to the layout. It gets whatever the present members have that is not each one's own: their
//! settings, the files that those name, and the names under which clients reach them.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use synod_config::{Config, ConfigFile};
use synod_types::{Identity, MemberId, MemberKind, Serial};

use super::{Folder, Host, Plan};

impl Folder {
    /// Writes the files of a member that is to join, with the settings of the member `model`. Its
    /// certificate gets `serial`, which must be above those of any former member with its number.
    pub fn lay_out_member(
        &self,
        id: MemberId,
        kind: MemberKind,
        model: MemberId,
        host: &Host,
        aliases: &[Host],
        serial: Serial,
    ) -> Result<()> {
        let mut template = Config::load_as_written(self.member_file(model))?;
        let authority = template.tls.is_some().then(|| self.authority(template.cluster)).transpose()?;
        let mut all_aliases = self.aliases()?;
        all_aliases.extend(aliases.iter().cloned());
        let plan = Plan { aliases: Vec::from_iter(all_aliases), ..Plan::local(0, self.ports()?) };
        self.copy_named_files(model, self, id)?;

        template.founders.clear();
        template.peers = self.admin()?.peers;
        template.log.dir = "log".into();
        template.store.dir = "store".into();
        self.write_member(template, id, host, &plan, authority.as_ref(), serial)?;
        self.pass_on_generation(&self.member_folder(id))?;
        self.set_peer(id, Some(host.peer(id, kind, plan.ports)))
    }

    /// Copies the operator's own files that the configuration of `member` names into the folder of `recipient` in `to`.
    /// A path that leads to the same file from both is left alone.
    pub(super) fn copy_named_files(&self, member: MemberId, to: &Folder, recipient: MemberId) -> Result<()> {
        let config = Config::load_as_written(self.member_file(member))?;
        let (source, target) = (self.member_folder(member), to.member_folder(recipient));
        for name in config.named_files().filter(|name| name.is_relative()) {
            let (original, copy) = (source.join(name), target.join(name));
            let write = || {
                std::fs::create_dir_all(&target)?;
                let original = original.canonicalize()?;
                if copy.canonicalize().is_ok_and(|copy| copy == original) {
                    return Ok(());
                }
                std::fs::create_dir_all(copy.parent().unwrap_or(&target))?;
                std::fs::copy(original, &copy).map(drop)
            };
            write().with_context(|| {
                format!(
                    "cannot copy {}, which member {member}'s settings name; put it there",
                    original.display()
                )
            })?;
        }
        Ok(())
    }

    /// The names in the members' certificates, apart from those of each one's own machine.
    fn aliases(&self) -> Result<BTreeSet<Host>> {
        let mut aliases = BTreeSet::new();
        for peer in self.admin()?.peers {
            let holder = Identity::Member(peer.id);
            if self.has_certificate(holder) {
                let own = Host::of(&peer.log).names(&[]);
                let others = self.certified_hosts(holder)?.into_iter().filter(|name| !own.contains(name));
                aliases.extend(others.filter_map(|name| name.parse::<Host>().ok()));
            }
        }
        Ok(aliases)
    }
}
