//! Keeping the catalog in two files, so that either can be lost, damaged or replaced by an older version of itself.
//!
//! A change raises the catalog's revision. It is written to `catalog` by compare-and-swap, which orders all writers, and
//! then to `catalog-copy`. Only after both is it acted on: reported to the cluster, or used to delete files. A reader
//! takes the higher revision, so one sound file is enough to know all that anybody has acted on.

use synod_types::ClusterId;

use crate::archive::{BACKUPS, LOG, seal, to_json, unseal};
use crate::{Archive, Catalog, Error, Place, Result};

pub(crate) const CATALOG: &str = "catalog";
pub(crate) const COPY: &str = "catalog-copy";

/// What the two files say together.
pub(crate) struct Reading {
    pub catalog: Catalog,
    /// What is wrong with the file that was not used.
    pub flaw: Option<Error>,
    /// Whether both hold `catalog`.
    pub is_in_both: bool,
}

/// The cluster whose archive is in `place`.
pub(crate) async fn cluster_of(place: &Place) -> Result<ClusterId> {
    let read = async |file| match place.get(file).await? {
        Some(sealed) => Ok(unseal(place, file, &sealed)?.0),
        None => Err(Error::Missing(place.describe(file))),
    };
    match (read(CATALOG).await, read(COPY).await) {
        (Ok(first), Ok(copy)) if first != copy => Err(Error::Damaged {
            file: place.describe(CATALOG),
            why: "it and its copy are of different clusters, so remove the one that does not belong there",
        }),
        (Ok(cluster), _) | (_, Ok(cluster)) => Ok(cluster),
        (Err(Error::Missing(_)), Err(Error::Missing(_))) => {
            if place.list(BACKUPS).await?.is_empty() && place.list(LOG).await?.is_empty() {
                return Err(Error::NoArchive(place.name().into()));
            }
            // Another process may have begun the archive meanwhile. If not, these files are what is left of one, and
            // a new one must not be mixed into them.
            read(CATALOG).await
        }
        (Err(Error::Missing(_)), Err(error)) | (Err(error), Err(_)) => Err(error),
    }
}

impl Archive {
    /// What it holds now.
    pub async fn catalog(&self) -> Result<Catalog> {
        Ok(self.read_catalog().await?.catalog)
    }

    pub(crate) async fn read_catalog(&self) -> Result<Reading> {
        // In this order, a writer that goes on meanwhile cannot make the copy look newer.
        let copy = self.read_json(COPY).await;
        let first = self.read_json(CATALOG).await;
        self.compare(first, copy)
    }

    /// The catalog, once it is in both files. Only such a catalog may be reported to the cluster.
    pub(crate) async fn settled_catalog(&self) -> Result<Catalog> {
        let reading = self.read_catalog().await?;
        if reading.is_in_both {
            return Ok(reading.catalog);
        }
        self.update(|_| {}).await
    }

    /// Changes the catalog atomically, and returns it once it is in both files. So this also mends either of them.
    /// `change` must be harmless to repeat.
    pub(crate) async fn update(&self, mut change: impl FnMut(&mut Catalog)) -> Result<Catalog> {
        let mut latest = None;
        let swap = async |sealed| {
            let first: Result<Catalog> = self.unseal_json(CATALOG, sealed);
            let stored = first.as_ref().ok().cloned();
            let old = self.compare(first, self.read_json(COPY).await)?;
            let mut new = old.catalog.clone();
            change(&mut new);
            new.withdraw_confirmations();
            if new != old.catalog {
                new.revision += 1;
            }
            let sealed =
                (stored.as_ref() != Some(&new)).then(|| seal(self.cluster(), CATALOG, &to_json(&new)));
            latest = Some((new, old.flaw));
            Ok(sealed)
        };
        self.place.update(CATALOG, swap).await?;
        let (catalog, flaw) = latest.expect("an update that succeeds has read the catalog");

        let raise = async |sealed| match self.unseal_json::<Catalog>(COPY, sealed) {
            Ok(copy) if copy.revision > catalog.revision || copy == catalog => Ok(None),
            _ => Ok(Some(seal(self.cluster(), COPY, &to_json(&catalog)))),
        };
        self.place.update(COPY, raise).await?;
        // In a bucket, a writer that has lost a race sees such a flaw too. It reads again, and so never gets here with it.
        if let Some(flaw) = flaw {
            tracing::warn!("{flaw}; it has been written again from the catalog's other file");
        }
        Ok(catalog)
    }

    fn compare(&self, first: Result<Catalog>, copy: Result<Catalog>) -> Result<Reading> {
        let flawed = |catalog, flaw| Reading { catalog, flaw: Some(flaw), is_in_both: false };
        match (first, copy) {
            (Err(error @ Error::Incompatible { .. }), _) | (_, Err(error @ Error::Incompatible { .. })) => {
                Err(error)
            }
            (Ok(first), Ok(copy)) if copy.revision > first.revision => {
                Ok(flawed(copy, self.damaged(CATALOG, "it is older than its copy")))
            }
            // A copy that is behind is no flaw, since it is so during every change.
            (Ok(first), Ok(copy)) => Ok(Reading { is_in_both: first == copy, catalog: first, flaw: None }),
            // The archive has only just begun, or was written by a release that kept no copy.
            (Ok(first), Err(Error::Missing(_))) if first.revision == 0 => {
                Ok(Reading { catalog: first, flaw: None, is_in_both: false })
            }
            (Ok(catalog), Err(flaw)) | (Err(flaw), Ok(catalog)) => Ok(flawed(catalog, flaw)),
            // If this error passes, the copy is enough.
            (Err(_), Err(error)) if error.is_transient() => Err(error),
            (Err(error), Err(_)) => Err(error),
        }
    }
}
