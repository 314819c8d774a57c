//! Founding a cluster with the rows of another cluster's store, for when no log that is left reaches as far as they do.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use synod_config::Config;
use synod_runtime::copy_stopped_rows;

use super::adoption::found_after;
use super::{Folder, FoundingRows};
use crate::engines::{self, Options, Store, driver};

impl Folder {
    /// Copies and checks the rows in `store`, and has `template` found the cluster with them, as a restore does.
    pub(super) fn salvage(&self, template: &mut Config, store: &Path) -> Result<FoundingRows> {
        let scratch = self.scratch()?;
        let engine = driver(template.engine);
        let options = engine.read_options(store, template)?;
        let copy = Store::in_scratch(scratch.path(), template, options.as_ref())?;
        let dir = copy.rows();
        fs::create_dir_all(&copy.config.store.dir)?;
        engine.check_origin(store)?;
        copy_stopped_rows(store, &dir).with_context(|| format!("cannot adopt {}", store.display()))?;
        let found = engines::of_rows(&dir);
        ensure!(found == template.engine, "the rows in {} need --engine {found}", store.display());

        engine.salvage(&copy, &mut |tip| {
            ensure!(tip.position.0 > 0, "{} holds no rows", store.display());
            eprintln!("note: the rows in {} reach position {}", store.display(), tip.position);
            found_after(template, tip.id.epoch, tip.position)
        })?;
        if let Some(options) = &options {
            self.give_options(template, options)?;
        }
        Ok(FoundingRows { dir, scratch })
    }

    /// Gives each member the server's options that came with its rows.
    pub fn give_options(&self, template: &mut Config, options: &Options) -> Result<()> {
        for peer in &template.peers {
            let member = self.member_folder(peer.id);
            fs::create_dir_all(&member)?;
            fs::write(member.join(options.file_name), &options.for_member)?;
        }
        (options.name_in)(template, options.file_name.into());
        eprintln!(
            "note: each member has the old cluster's {} options in {}; see that they suit it",
            driver(template.engine).title(),
            options.file_name
        );
        Ok(())
    }
}
