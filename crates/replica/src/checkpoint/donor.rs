//! The lending end. Each other member can have one checkpoint on loan.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use synod_net::{Connection, Sender};
use synod_store::Store;
use synod_types::{MemberId, Position};

use super::{CHUNK_BYTES, Manifest, Piece, Request, Shelf, hash_prefix};
use crate::Role;
use crate::error::blocking;
use crate::state::State;

/// A loan outlasts a borrower's reboot. After this long unused it is dropped, since it keeps both
/// the log and superseded engine files on disk.
const KEEP_UNUSED: Duration = Duration::from_secs(10 * 60);

pub(crate) struct Lender {
    outgoing: PathBuf,
    loans: Mutex<BTreeMap<MemberId, Loan>>,
    /// Held while shelves are filled or cleared: a restarted borrower's calls can overlap.
    shelving: tokio::sync::Mutex<()>,
}

struct Loan {
    manifest: Arc<Manifest>,
    used: Instant,
}

impl Lender {
    /// Takes up the loans that an earlier run left in `outgoing`.
    pub fn open(outgoing: PathBuf) -> io::Result<Self> {
        let lender = Self { outgoing, loans: Mutex::default(), shelving: Default::default() };
        for borrower in (1..=MemberId::MAX).map(MemberId::new) {
            let shelf = lender.shelf(borrower);
            match shelf.manifest()? {
                Some(manifest) => lender.note(borrower, manifest.into()),
                None => shelf.clear()?,
            }
        }
        Ok(lender)
    }

    /// The position of the oldest checkpoint on loan.
    pub fn oldest(&self) -> Option<Position> {
        self.loans.lock().values().map(|loan| loan.manifest.position).min()
    }

    /// Drops the loans that have gone unused for too long.
    pub async fn expire(&self) {
        let is_stale = |(id, loan): (&MemberId, &Loan)| (loan.used.elapsed() > KEEP_UNUSED).then_some(*id);
        let stale: Vec<_> = self.loans.lock().iter().filter_map(is_stale).collect();
        for borrower in stale {
            self.end_loan(borrower).await;
        }
    }

    /// Answers one borrower's requests.
    pub async fn serve(
        &self,
        Connection { mut receiver, sender, .. }: Connection,
        borrower: MemberId,
        state: &State,
    ) -> Result<(), synod_net::Error> {
        let Request::Open { resume } = receiver.recv().await? else { return Ok(()) };
        let opened = self.lend(borrower, resume, state).await;
        sender.send(&opened).await?;
        let Ok(manifest) = opened else { return Ok(()) };
        while let Request::Read { index, offset } = receiver.recv().await? {
            let Some((name, _)) = manifest.files.get(index) else { return Ok(()) };
            if let Err(error) = self.send_file(&sender, borrower, manifest.id, name, offset).await {
                sender.send(&Err::<Piece, _>(format!("cannot send {name}: {error}"))).await?;
                break;
            }
        }
        if self.touch(borrower, manifest.id).is_some() {
            self.end_loan(borrower).await;
        }
        Ok(())
    }

    async fn lend(
        &self,
        borrower: MemberId,
        resume: Option<u64>,
        state: &State,
    ) -> Result<Arc<Manifest>, String> {
        let _shelving = self.shelving.lock().await;
        if let Some(manifest) = resume.and_then(|id| self.touch(borrower, id)) {
            return Ok(manifest);
        }
        if state.role() == Role::Recovering {
            return Err("it is recovering itself".into());
        }
        self.loans.lock().remove(&borrower);
        let (shelf, store) = (self.shelf(borrower), state.store());
        let made = blocking(move || make(&shelf, &store)).await;
        let manifest = made.map(Arc::new).map_err(|error| format!("it cannot make a checkpoint: {error}"))?;
        tracing::info!("lending member {borrower} a checkpoint at position {}", manifest.position);
        self.note(borrower, manifest.clone());
        Ok(manifest)
    }

    async fn send_file(
        &self,
        to: &Sender,
        borrower: MemberId,
        id: u64,
        name: &str,
        offset: u64,
    ) -> io::Result<()> {
        let path = self.shelf(borrower).files().join(name);
        let (mut file, mut hash) = blocking(move || {
            let file = File::open(path)?;
            hash_prefix(&file, offset).map(|hash| (file, hash))
        })
        .await?;
        loop {
            // Checked after the file was opened, so it cannot be a later checkpoint's of that name.
            self.touch(borrower, id).ok_or_else(|| io::Error::other("the loan has ended"))?;
            let chunk;
            (file, chunk) = blocking(move || {
                let mut chunk = Vec::with_capacity(CHUNK_BYTES);
                (&file).take(CHUNK_BYTES as u64).read_to_end(&mut chunk).map(|_| (file, chunk))
            })
            .await?;
            hash.update(&chunk);
            let is_last = chunk.is_empty();
            let piece = if is_last { Piece::End(hash.digest()) } else { Piece::Chunk(chunk.into()) };
            to.send(&Ok::<_, String>(piece)).await.map_err(io::Error::other)?;
            if is_last {
                return Ok(());
            }
        }
    }

    async fn end_loan(&self, borrower: MemberId) {
        let _shelving = self.shelving.lock().await;
        self.loans.lock().remove(&borrower);
        let shelf = self.shelf(borrower);
        if let Err(error) = blocking(move || shelf.clear()).await {
            tracing::warn!("cannot remove the checkpoint lent to member {borrower}: {error}");
        }
    }

    fn shelf(&self, borrower: MemberId) -> Shelf {
        Shelf(self.outgoing.join(borrower.to_string()))
    }

    fn note(&self, borrower: MemberId, manifest: Arc<Manifest>) {
        self.loans.lock().insert(borrower, Loan { manifest, used: Instant::now() });
    }

    /// Notes a use of checkpoint `id`, if that is still the one on loan.
    fn touch(&self, borrower: MemberId, id: u64) -> Option<Arc<Manifest>> {
        let mut loans = self.loans.lock();
        let loan = loans.get_mut(&borrower).filter(|loan| loan.manifest.id == id)?;
        loan.used = Instant::now();
        Some(loan.manifest.clone())
    }
}

fn make(shelf: &Shelf, store: &Store) -> io::Result<Manifest> {
    shelf.clear()?;
    fs::create_dir_all(&shelf.0)?;
    let position = store.checkpoint(&shelf.files()).map_err(io::Error::other)?;
    let describe = |entry: io::Result<fs::DirEntry>| {
        let entry = entry?;
        Ok((entry.file_name().to_string_lossy().into_owned(), entry.metadata()?.len()))
    };
    let files = fs::read_dir(shelf.files())?.map(describe).collect::<io::Result<_>>()?;
    let manifest = Manifest { id: rand::random(), position, files };
    shelf.save(&manifest)?;
    Ok(manifest)
}
