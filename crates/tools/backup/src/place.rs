//! A folder or an S3 prefix, as a set of files that are written whole and durably.

use std::fmt;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    BackoffConfig, ClientConfigKey, ObjectStore, ObjectStoreExt, PutMode, RetryConfig, UpdateVersion,
};
use synod_types::Timestamp;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Error, Result};

/// How long the S3 client tries one request. Its default of minutes would hide a wrong address for that long.
const RETRY_FOR: Duration = Duration::from_secs(20);

const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// How long a bucket may be silent. A download that goes on has no other limit.
const SILENCE: Duration = Duration::from_secs(30);

const NO_LIMIT: Duration = Duration::from_secs(365 * 24 * 3600);

/// The S3 client shows no progress of an upload. So that gets as long as it takes at so many bytes a second, besides [`SILENCE`].
const SLOWEST_UPLOAD: u64 = 32 << 10;

/// A bucket that has answered before is no wrong address, so a read waits this long for it. A restore may be hours into its work.
const OUTAGE_LIMIT: Duration = Duration::from_secs(15 * 60);

/// A few writers share a file, each about once a second. So this many lost races in a row mean a server that is at fault.
const MAX_SWAPS: usize = 50;

/// The file whose lock stands in for compare-and-swap in a folder.
const LOCK_FILE: &str = ".lock";

/// Holds room in a folder for writing the catalog once the disk is full. It is given up in steps, since an archiver may take each.
const RESERVE_FILE: &str = ".reserve";
const RESERVE_STEP: u64 = 64 << 10;
const RESERVE_BYTES: u64 = 4 * RESERVE_STEP;

/// A draft in a folder that has not been written for this long was left by a process that was killed.
const DRAFT_IS_STALE_AFTER: Duration = Duration::from_secs(3600);

/// Where an archive lies. Cheap to clone.
#[derive(Clone)]
pub struct Place {
    name: String,
    store: Arc<dyn ObjectStore>,
    /// The same, without a limit on silence, under which all of an upload would count.
    uploads: Arc<dyn ObjectStore>,
    folder: Option<PathBuf>,
    has_answered: Arc<AtomicBool>,
}

impl Place {
    /// The one spelling of `place` by which a cluster knows it.
    pub fn name_of(place: &str) -> String {
        if place.contains("://") {
            return place.trim_end_matches('/').into();
        }
        let path = fs::canonicalize(place).or_else(|_| std::path::absolute(place));
        path.map_or(place.into(), |path| path.components().collect::<PathBuf>().display().to_string())
    }

    /// An existing folder, or `s3://BUCKET/PREFIX`. S3's address and keys come from the usual `AWS_` variables.
    pub fn open(place: &str) -> Result<Self> {
        let name = Self::name_of(place);
        let failure = |why: &dyn fmt::Display| Error::Place { place: name.clone(), why: why.to_string() };
        let (store, uploads, folder): (Arc<dyn ObjectStore>, Arc<dyn ObjectStore>, _) =
            match name.split_once("://") {
                Some(("s3", path)) => {
                    let open = |silence| s3(path, silence).map_err(|error| failure(&error));
                    (open(SILENCE)?, open(NO_LIMIT)?, None)
                }
                Some(_) => return Err(failure(&"give a folder or an s3:// URL")),
                None if !fs::exists(&name).unwrap_or(true) => return Err(Error::NoArchive(name)),
                None => {
                    let files = LocalFileSystem::new_with_prefix(&name).map_err(|error| failure(&error))?;
                    let files = Arc::new(files.with_fsync(true).with_automatic_cleanup(true));
                    (files.clone(), files, Some(name.clone().into()))
                }
            };
        Ok(Self { name, store, uploads, folder, has_answered: Arc::default() })
    }

    /// Like [`open`](Self::open), but makes the folder if there is none.
    pub fn create(place: &str) -> Result<Self> {
        if !place.contains("://") {
            let made = fs::create_dir_all(place).and_then(|()| File::open(format!("{place}/.."))?.sync_all());
            made.map_err(|error| Error::Place { place: place.into(), why: error.to_string() })?;
        }
        Self::open(place)
    }

    /// Its [name](Self::name_of).
    pub fn name(&self) -> &str {
        &self.name
    }

    pub(crate) fn folder(&self) -> Option<&std::path::Path> {
        self.folder.as_deref()
    }

    pub(crate) async fn put(&self, file: &str, bytes: Bytes) -> Result<()> {
        let limit = match self.folder {
            Some(_) => NO_LIMIT,
            None => SILENCE + Duration::from_secs(bytes.len() as u64 / SLOWEST_UPLOAD),
        };
        let put = tokio::time::timeout(limit, self.uploads.put(&Path::from(file), bytes.into())).await;
        let put = put.map_err(|_| self.failure(format!("it has not taken `{file}` in {limit:?}")))?;
        put.map(drop).map_err(|error| self.failure(error))
    }

    pub(crate) async fn get(&self, file: &str) -> Result<Option<Bytes>> {
        let began = Instant::now();
        loop {
            match self.get_with_version(file).await {
                // This kind is a timeout, a broken connection or the server's own error, and no refusal.
                Err(error @ object_store::Error::Generic { .. })
                    if self.folder.is_none()
                        && self.has_answered.load(Relaxed)
                        && began.elapsed() < OUTAGE_LIMIT =>
                {
                    tracing::warn!("waiting for {}: {error}", self.name);
                    tokio::time::sleep(LONGEST_PAUSE).await;
                }
                Err(error) => return Err(self.failure(error)),
                Ok(found) => {
                    self.has_answered.store(true, Relaxed);
                    return Ok(found.map(|(bytes, _)| bytes));
                }
            }
        }
    }

    /// When a file was written, by the place's own clock. A copy has a later time, or none.
    pub(crate) async fn stored_at(&self, file: &str) -> Result<Option<Timestamp>> {
        let found = self.store.get(&Path::from(file)).await.map_err(|error| self.failure(error))?;
        // Archive formats that keep no times give a day in 1970 or 1980.
        const YEAR_2020: u64 = 1_577_836_800_000_000;
        let micros = u64::try_from(found.meta.last_modified.timestamp_micros()).ok();
        Ok(micros.filter(|&it| it > YEAR_2020).map(Timestamp))
    }

    /// Replaces a file with what `change` makes of it, unless that is `None`. If another process changes the file
    /// meanwhile, `change` is called again, and so it may be after its own change if an answer was lost.
    pub(crate) async fn update(
        &self,
        file: &str,
        mut change: impl AsyncFnMut(Option<Bytes>) -> Result<Option<Bytes>>,
    ) -> Result<()> {
        let _lock = self.lock_folder().await?;
        for _ in 0..MAX_SWAPS {
            let (old, version) =
                self.get_with_version(file).await.map_err(|error| self.failure(error))?.unzip();
            let Some(new) = change(old).await? else { return Ok(()) };
            let mode = match self.folder {
                Some(_) => PutMode::Overwrite,
                None => version.map_or(PutMode::Create, PutMode::Update),
            };
            match self.store.put_opts(&Path::from(file), new.into(), mode.into()).await {
                Err(object_store::Error::Precondition { .. } | object_store::Error::AlreadyExists { .. }) => {
                }
                done => return done.map(drop).map_err(|error| self.failure(error)),
            }
        }
        Err(self.failure(format!("it refuses every conditional write of `{file}`")))
    }

    /// The files below `folder`, in no order.
    pub(crate) async fn list(&self, folder: &str) -> Result<Vec<String>> {
        let files = self.store.list(Some(&Path::from(folder))).map_ok(|file| file.location.to_string());
        files.try_collect().await.map_err(|error| self.failure(error))
    }

    pub(crate) async fn delete(&self, files: Vec<String>) -> Result<()> {
        let mut deleted = self.store.delete_stream(stream::iter(files).map(|file| Ok(file.into())).boxed());
        while let Some(result) = deleted.next().await {
            match result {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(self.failure(error)),
            }
        }
        Ok(())
    }

    /// In a folder a file is first written as `NAME#N`, which no listing shows. This removes those that were left
    /// behind below `folder`, if their NAME `is_ours`. They only take space, so a failure is passed over.
    pub(crate) fn remove_stale_drafts(&self, folder: &str, is_ours: impl Fn(&str) -> bool) {
        let Some(root) = &self.folder else { return };
        let is_draft = |path: PathBuf| {
            let parts = path.strip_prefix(root).ok().and_then(|file| file.to_str()?.rsplit_once('#'));
            parts.is_some_and(|(name, number)| {
                is_ours(name) && !number.is_empty() && number.bytes().all(|it| it.is_ascii_digit())
            })
        };
        let mut folders = vec![root.join(folder)];
        while let Some(folder) = folders.pop() {
            for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
                let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
                if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
                    folders.push(entry.path());
                } else if is_draft(entry.path()) && age() > Some(DRAFT_IS_STALE_AFTER) {
                    let _ = fs::remove_file(entry.path());
                }
            }
        }
    }

    /// Fails if this process's files would be of no use to the owner of the folder's archive.
    pub(crate) fn check_owner(&self) -> Result<()> {
        let Some(folder) = &self.folder else { return Ok(()) };
        match fs::metadata(folder.join(LOCK_FILE)) {
            Ok(lock) if lock.uid() != rustix::process::geteuid().as_raw() => {
                Err(self.failure("its files belong to another user"))
            }
            _ => Ok(()),
        }
    }

    /// Sets room aside, as far as the disk has any. The bytes are such that no file system can compress them.
    pub(crate) fn fill_reserve(&self) {
        let Some(folder) = &self.folder else { return };
        let _ =
            File::options().create(true).append(true).open(folder.join(RESERVE_FILE)).and_then(|mut file| {
                let words =
                    (file.metadata()?.len() / 8..RESERVE_BYTES / 8).map(|at| xxh3_64(&at.to_le_bytes()));
                file.write_all(&Vec::from_iter(words.flat_map(u64::to_le_bytes)))?;
                file.sync_all()
            });
    }

    /// Frees a part of that room. False if none is left.
    pub(crate) fn draw_on_reserve(&self) -> bool {
        let Some(folder) = &self.folder else { return false };
        let drawn = File::options().write(true).open(folder.join(RESERVE_FILE)).and_then(|file| {
            let bytes = file.metadata()?.len();
            file.set_len(bytes.saturating_sub(RESERVE_STEP))?;
            file.sync_all().map(|()| bytes > 0)
        });
        drawn.unwrap_or(false)
    }

    /// How a message names one of its files.
    pub(crate) fn describe(&self, file: &str) -> String {
        format!("{}/{file}", self.name)
    }

    async fn get_with_version(&self, file: &str) -> object_store::Result<Option<(Bytes, UpdateVersion)>> {
        let found = match self.store.get(&Path::from(file)).await {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            found => found?,
        };
        let version = UpdateVersion { e_tag: found.meta.e_tag.clone(), version: found.meta.version.clone() };
        Ok(Some((found.bytes().await?, version)))
    }

    async fn lock_folder(&self) -> Result<Option<File>> {
        let Some(path) = self.folder.as_ref().map(|folder| folder.join(LOCK_FILE)) else { return Ok(None) };
        let locked =
            crate::archive::blocking(move || File::create(path).and_then(|file| file.lock().map(|()| file)));
        locked.await.map(Some).map_err(|error| self.failure(error))
    }

    fn failure(&self, why: impl fmt::Display) -> Error {
        Error::Place { place: self.name.clone(), why: why.to_string() }
    }
}

fn s3(path: &str, silence: Duration) -> object_store::Result<Arc<dyn ObjectStore>> {
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds quickly everywhere")]
    let provider = rustls::crypto::ring::default_provider();
    // This fails only if it has been done before.
    let _ = provider.install_default();
    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
    let backoff = BackoffConfig { max_backoff: LONGEST_PAUSE, ..BackoffConfig::default() };
    let retry = RetryConfig { retry_timeout: RETRY_FOR, max_retries: usize::MAX, backoff };
    // Plain HTTP is used only if the operator has named an endpoint that way.
    let client = AmazonS3Builder::from_env().with_bucket_name(bucket).with_allow_http(true).with_retry(retry);
    let limits = [(ClientConfigKey::Timeout, NO_LIMIT), (ClientConfigKey::ReadTimeout, silence)];
    let client = limits.into_iter().fold(client, |client, (key, limit)| {
        client.with_config(AmazonS3ConfigKey::Client(key), format!("{}s", limit.as_secs()))
    });
    Ok(Arc::new(PrefixStore::new(client.build()?, prefix)))
}
