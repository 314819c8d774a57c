//! Opening the engine's files, and replacing them when they are damaged, diverged or too old.

use std::path::PathBuf;
use std::sync::Arc;

use synod_config::Config;

use crate::error::blocking;
use crate::folder::{self, Folder};
use crate::metrics::Counters;
use crate::{Engine, Error, Fault};

#[derive(Clone)]
pub(crate) struct EngineFiles {
    folder: Arc<Folder>,
    config: Arc<Config>,
    counters: Counters,
}

impl EngineFiles {
    pub fn new(folder: Arc<Folder>, config: Arc<Config>, counters: Counters) -> Self {
        let earlier = folder.repairs();
        counters.damage.add(earlier.damage);
        counters.rebuilds.add(earlier.rebuilds);
        Self { folder, config, counters }
    }

    pub fn folder(&self) -> &Folder {
        &self.folder
    }

    /// Opens the engine on its files, or on none if they are too damaged to open.
    pub async fn open<E: Engine>(&self) -> Result<E, Error> {
        let this = self.clone();
        blocking(move || this.open_now()).await
    }

    /// Sets a failed engine's files aside and opens an empty engine, which the log or a checkpoint then
    /// fills.
    pub async fn reset<E: Engine>(&self, failed: E, fault: Fault) -> Result<E, Error> {
        let this = self.clone();
        blocking(move || {
            // A failed engine may be unable to flush, and its unflushed rows are not needed.
            let _ = failed.close();
            this.set_aside(fault)?;
            this.open_now()
        })
        .await
    }

    /// Like [`reset`](Self::reset), for rows of which a copy has been set aside already.
    pub async fn discard<E: Engine>(&self, failed: E) -> Result<E, Error> {
        let this = self.clone();
        blocking(move || {
            let _ = failed.close();
            this.folder.remove_engine()?;
            this.open_now()
        })
        .await
    }

    /// Opens the files of an engine that was closed for want of room. Gives `None` if there is still none.
    pub async fn reopen<E: Engine>(&self) -> Result<Option<E>, Error> {
        let this = self.clone();
        blocking(move || match E::open(&this.folder.engine(), &this.config) {
            Ok(engine) => Ok(Some(engine)),
            Err(Fault::Full(_)) => Ok(None),
            Err(fault) => this.set_aside(fault).and_then(|()| this.open_now()).map(Some),
        })
        .await
    }

    /// Closes an engine that cannot go on, and opens the same rows again.
    pub async fn restart<E: Engine>(&self, failed: E) -> Result<E, Error> {
        let this = self.clone();
        blocking(move || {
            let _ = failed.close();
            this.open_now()
        })
        .await
    }

    /// Opens a complete checkpoint in the place of `old`, whose rows are kept if there is a reason for that.
    pub async fn replace<E: Engine>(
        &self,
        old: E,
        checkpoint: PathBuf,
        kept_because: Option<String>,
    ) -> Result<E, Error> {
        let this = self.clone();
        blocking(move || {
            let _ = old.close();
            if let Some(why) = kept_because {
                this.set_aside(Fault::Diverged(why))?;
            }
            this.folder.remove_later_retired()?;
            this.folder.install(&checkpoint)?;
            this.folder.count_repair(|repairs| repairs.rebuilds += 1);
            let engine: E = this.open_now()?;
            tracing::info!("rebuilt from a checkpoint at position {}", engine.position());
            this.counters.rebuilds.inc();
            Ok(engine)
        })
        .await
    }

    /// Opens an empty engine in the place of `old`, whose rows come back if neither the log nor a peer can fill it.
    pub async fn keep_as_spare<E: Engine>(&self, old: E) -> Result<E, Error> {
        let this = self.clone();
        blocking(move || {
            let _ = old.close();
            this.folder.retire_as_spare()?;
            this.open_now()
        })
        .await
    }

    /// Opens the `spare` rows in the place of `empty`.
    pub async fn take_back<E: Engine>(&self, empty: E, spare: PathBuf) -> Result<E, Error> {
        let this = self.clone();
        blocking(move || {
            tracing::warn!("no peer has rows to send, so those that were set aside are taken back");
            let _ = empty.close();
            this.folder.remove_engine()?;
            this.folder.install(&spare)?;
            this.open_now()
        })
        .await
    }

    /// Deletes retired rows and unfinished transfers in the background. Call it only once the current rows
    /// are known to be good.
    pub fn remove_retired(&self) {
        let leftovers = self.folder.leftovers();
        tokio::task::spawn_blocking(move || {
            if let Err(error) = leftovers.and_then(|all| all.iter().try_for_each(|it| folder::remove(it))) {
                tracing::warn!("cannot remove rows that were replaced: {error}");
            }
        });
    }

    fn open_now<E: Engine>(&self) -> Result<E, Error> {
        let open = || E::open(&self.folder.engine(), &self.config);
        match open() {
            Err(fault) => self.set_aside(fault).and_then(|()| Ok(open()?)),
            Ok(engine) => Ok(engine),
        }
    }

    fn set_aside(&self, fault: Fault) -> Result<(), Error> {
        match fault {
            Fault::Corrupt(why) => {
                tracing::warn!("the rows are damaged ({why}); rebuilding them from the log or a peer");
                self.folder.retire_as_damaged()?;
            }
            Fault::Diverged(why) => {
                let kept = self.folder.keep_diverged_engine()?;
                tracing::warn!(
                    "the rows have diverged from the log ({why}); rebuilding them, and keeping the old \
                     ones in {} until you remove them",
                    kept.display()
                );
            }
            Fault::Full(why) | Fault::Disk(why) => return Err(Error::Disk(why)),
            Fault::Incompatible(why) => return Err(Error::Incompatible(why)),
            Fault::Mismatch { .. } | Fault::Restart(_) | Fault::Stalled { .. } | Fault::Refused(_) => {
                return Err(fault.into());
            }
        }
        self.counters.damage.inc();
        self.folder.count_repair(|repairs| repairs.damage += 1);
        Ok(())
    }
}
