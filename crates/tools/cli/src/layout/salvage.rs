//! Founding a cluster with the rows of another cluster's store, for when no log that is left reaches as far as they do.

use std::fs;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use synod_config::{Config, ConfigFile, EngineKind};
use synod_mariadb_server::{Founding, Launcher, Options, check_origin};
use synod_rowstore::RowStore;
use synod_runtime::{Engine, copy_stopped_rows, engine_folder};
use synod_types::Tip;

use super::{Folder, FoundingRows};
use crate::system;

impl Folder {
    /// Copies and checks the rows in `store`, and has `template` found the cluster with them, as a restore does.
    pub(super) fn salvage(&self, template: &mut Config, store: &Path) -> Result<FoundingRows> {
        let scratch = self.scratch()?;
        let mut alone = Config { tls: None, ..template.clone() };
        (alone.store.dir, alone.store.require_tls) = (scratch.path().join("store"), false);
        let options = Options::read(store)?.filter(|_| template.mariadb.options_file.is_none());
        if let Some(options) = &options {
            let file = scratch.path().join(Options::FILE);
            fs::write(&file, options.for_replay(alone.store.memory))?;
            alone.mariadb.options_file = Some(file);
        }
        let config_file = scratch.path().join("synod.toml");
        alone.save(&config_file)?;
        let config = Config::load(&config_file)?;
        let dir = engine_folder(&config);
        fs::create_dir_all(&config.store.dir)?;
        check_origin(store)?;
        copy_stopped_rows(store, &dir).with_context(|| format!("cannot adopt {}", store.display()))?;
        let engine = if dir.join("mysql").is_dir() { EngineKind::MariaDb } else { EngineKind::RowStore };
        ensure!(engine == config.engine, "the rows in {} need --engine {engine}", store.display());

        let mut found_at = |tip: Tip| {
            ensure!(tip.position.0 > 0, "{} holds no rows", store.display());
            template.founded_at = Some(tip.position);
            template.founding_epoch = Some(tip.id.epoch.restored_at(SystemTime::UNIX_EPOCH.elapsed()?));
            eprintln!("note: the rows in {} reach position {}", store.display(), tip.position);
            Ok(template.founding_tip())
        };
        match engine {
            EngineKind::RowStore => {
                RowStore::scrub_checkpoint(&dir, &mut |_| true)?;
                let rows = RowStore::open(&dir, &config)?;
                let founding = found_at(rows.applied())?;
                rows.close_for_founding(founding)?;
            }
            EngineKind::MariaDb => {
                let binary = &std::env::current_exe()?;
                let launcher = Launcher {
                    config: &config,
                    config_file: &config_file,
                    binary,
                    tie: system::die_with_parent,
                };
                Founding::begin(&dir, found_at(launcher.replay(&Default::default(), std::iter::empty())?)?)?;
            }
        }
        if let Some(options) = &options {
            self.give_options(template, options)?;
        }
        Ok(FoundingRows { dir, scratch })
    }

    /// Gives each member the MariaDB options that came with its rows.
    pub fn give_options(&self, template: &mut Config, options: &Options) -> Result<()> {
        for peer in &template.peers {
            let member = self.member_folder(peer.id);
            fs::create_dir_all(&member)?;
            fs::write(member.join(Options::FILE), options.to_string())?;
        }
        template.mariadb.options_file = Some(Options::FILE.into());
        eprintln!(
            "note: each member has the old cluster's MariaDB options in {}; see that they suit it",
            Options::FILE
        );
        Ok(())
    }
}
