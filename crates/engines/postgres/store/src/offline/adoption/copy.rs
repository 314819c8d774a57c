//! Making the founders' rows from a base backup of the origin.

use std::fs;
use std::path::Path;

use synod_config::Config;
use synod_postgres_shared::STORE_ROLE;
use synod_types::Tip;

use super::functions::LACKS_FUNCTIONS;
use super::origin::{FILE, Origin, slot_of};
use crate::folder::founding::Role;
use crate::folder::open_folder::OpenFolder;
use crate::folder::pg_wal::PgWal;
use crate::folder::saved::Saved;
use crate::folder::{DATA, checkpoint, sealed};
use crate::offline::standby::Standby;
use crate::progress::Mark;
use crate::server::{tools, trial};
use crate::wal::Timelines;
use crate::{Error, Programs};

impl Origin {
    /// Copies it into the new folder `dir`, for a cluster that is founded at `tip`. Blocks.
    pub fn copy(&self, dir: &Path, config: &Config, tip: Tip) -> Result<(), Error> {
        let programs = &Programs::find(config, None)?;
        let unanswered = |error| {
            Error::Refused(format!(
                "an adoption needs a superuser's login to PostgreSQL {}: {error}",
                programs.major
            ))
        };
        self.check(programs, config).map_err(unanswered)??;
        if self.ask(programs, "SELECT pg_is_in_recovery()")? == "t" {
            return Err(Error::Refused(
                "that server cannot be adopted: it is a standby: name the primary".into(),
            ));
        }
        let in_use = r"SELECT string_agg(slot_name, ', ') FROM pg_replication_slots WHERE active AND slot_name ~ '^synod_\d+$'";
        let in_use = self.ask(programs, in_use)?;
        if !in_use.is_empty() {
            return Err(Error::Refused(format!(
                "that server cannot be adopted: another cluster follows it through the slots {in_use}. Go on with that \
                 cluster, or stop it and remove it"
            )));
        }
        self.ask(programs, &Role::ensure(STORE_ROLE, "LOGIN SUPERUSER"))?;
        fs::create_dir_all(dir)?;
        trial::run(programs, &dir.join("trial"))?;
        for slot in config.founders.iter().filter(|it| it.kind.has_store()).map(|it| slot_of(it.id)) {
            let create = format!(
                "SELECT pg_create_physical_replication_slot('{slot}', true)
                 WHERE '{slot}' NOT IN (SELECT slot_name FROM pg_replication_slots)"
            );
            self.ask(programs, &create)?;
        }
        let data = OpenFolder::create(&dir.join(DATA), programs.account)?;
        tools::base_backup(self.client(programs, "pg_basebackup"), &data)?;
        for file in ["postgresql.conf", "postgresql.auto.conf", "pg_hba.conf", "pg_ident.conf"] {
            data.remove(file)?;
        }
        // Checksums can be turned on only in files that a server has closed in good order.
        let standby = Standby::start(programs, dir, &without_tls(config), &|_| {})?;
        standby.wait_for_replay(checkpoint::end_of(&data)?)?;
        standby.shut_down();
        if self.ask(programs, "SHOW data_checksums")? == "off" {
            tools::checksums(programs, &data, "--enable")?;
        }
        data.write(LACKS_FUNCTIONS, "", programs.account)?;

        let control = tools::control_data(programs, &data)?;
        let forks = PgWal::of(&data)?.forks_before(control.timeline)?;
        let timelines = Timelines::inherited(tip.id.epoch, &forks, control.timeline);
        let mark = Mark { tip, lsn: control.checkpoint, timeline: control.timeline };
        sealed::save(&dir.join(FILE), self)?;
        Ok(Saved { mark, timelines, tried: programs.fingerprint()? }.save(dir)?)
    }
}

fn without_tls(config: &Config) -> Config {
    let mut config = config.clone();
    (config.tls, config.store.require_tls) = (None, false);
    config
}
