//! Opens a folder, and decides whether it may keep its vote.
//!
//! A new incarnation is saved before anything is cut, so a crash in here cannot hide a loss.

use std::sync::Arc;
use std::{fmt, io};

use synod_segments::{Folder, Found as Records, Log, Point, Seek};
use synod_types::{Base, Durable, Entry, Incarnation, Recovered, Slot, Write};

use crate::point::{self, end_of, span_of};
use crate::receipt::{Freshness, Receipts};
use crate::state::FoundState;
use crate::storage::{REVOKED, lock};
use crate::{Error, HistoryFiles, Options, Storage};

const READ_BYTES: usize = 1 << 20;

/// Why a folder was given a new incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reincarnation {
    /// There was nothing in it.
    Empty,
    /// Its files are copies, and so may be old.
    Copied,
    /// An operator has taken its vote.
    Revoked,
    /// It holds less than this machine remembers writing to it.
    RolledBack,
    /// Neither copy of the state can be read.
    StateLost,
    /// The end of the log, or the record of where it lay, cannot be read.
    EndUnknown,
    /// An accepted entry that is not known to be chosen cannot be read.
    EntryLost(Slot),
}

impl fmt::Display for Reincarnation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Empty => write!(f, "the folder is empty"),
            Self::Copied => write!(f, "the folder is a copy, and may be old"),
            Self::Revoked => write!(f, "the folder's vote was revoked"),
            Self::RolledBack => write!(f, "the folder is older than when this machine last wrote to it"),
            Self::StateLost => write!(f, "both state files are damaged or missing"),
            Self::EndUnknown => write!(f, "the end of the log is damaged or missing"),
            Self::EntryLost(slot) => write!(f, "the entry in slot {slot} is damaged or missing"),
        }
    }
}

/// An open folder, and what was in it.
pub struct Opened {
    /// The handle for writing to the folder.
    pub storage: Storage,
    /// What the Paxos core starts from.
    pub recovered: Recovered,
    /// Why the folder has just been given a new incarnation, and so lost its vote, if it has.
    pub reincarnation: Option<Reincarnation>,
}

impl Storage {
    /// Opens a folder, in whatever state, and makes what it holds durable. `fresh` must be drawn at
    /// random: it becomes the folder's incarnation if the old one can no longer be trusted.
    pub fn open(folder: Arc<dyn Folder>, options: &Options, fresh: Incarnation) -> Result<Opened, Error> {
        let lock = lock(&*folder)?;
        let found = FoundState::read(&*folder)?;
        check_owner(&*folder, &found, options)?;
        let is_revoked = folder.open(REVOKED)?.is_some();
        let doubt = match found.newest() {
            _ if is_revoked => Some(Reincarnation::Revoked),
            Some(_) => (!found.is_original()?).then_some(Reincarnation::Copied),
            None if folder.list()?.is_empty() => Some(Reincarnation::Empty),
            None => Some(Reincarnation::StateLost),
        };
        let (mut durable, skip_from) = match found.newest() {
            Some(saved) => (saved.durable.clone(), saved.skip_from),
            // Without a base, no entry is known to be chosen, and none can follow one.
            None => (Durable::new(options.member, fresh, Base::default()), Some(Point::default())),
        };
        if durable.generation < options.generation {
            if durable.base != Base::default() {
                let (folder, found, wanted) = (folder.to_string(), durable.generation, options.generation);
                return Err(Error::EarlierGeneration { folder, found, wanted });
            }
            durable.generation = options.generation;
        }
        let sequence = found.sequence();
        let mut state = found.take_over(&*folder, options.cluster)?;
        let mut log = options.open_log(folder.clone())?;
        let base = end_of(&durable.base);
        if let Some(keep) = skip_from {
            // Only one copy may have the skip. Were that lost, the other would vouch for a log that has been cut.
            if doubt.is_none() {
                state.save_again(&durable, skip_from)?;
            }
            log.skip(keep, base)?;
        }

        let entries = read_entries(&log, &durable.base)?;
        let end = entries.last().map_or(base, |entry| span_of(entry).through);
        let is_mixed = log.is_mixed_after(base);
        let receipts = Receipts::open(&*folder, options);
        let freshness = receipts.judge(&durable, sequence, &entries);
        let reincarnation = doubt
            .or(is_mixed.then_some(Reincarnation::Copied))
            .or((!log.is_end_certain()).then_some(Reincarnation::EndUnknown))
            .or((log.end() != end).then_some(Reincarnation::EntryLost(Slot(end.index + 1))))
            .or((freshness == Freshness::Old).then_some(Reincarnation::RolledBack));
        // A new incarnation has promised and accepted nothing, so it has forgotten nothing.
        let verified = reincarnation.is_some() || freshness == Freshness::Current;
        if reincarnation.is_some() {
            durable.node.incarnation = fresh;
        }
        let saved = state.save(&durable, None)?;
        if is_revoked {
            folder.remove(REVOKED)?;
            folder.sync()?;
        }
        let keep = if is_mixed { base } else { end };
        if log.end() != keep || !log.is_end_certain() {
            log.skip(keep.min(log.end()), keep)?;
        }
        // A log that has lost its end may be continued with other entries, if a recovery is forced.
        log.remove_patches_beyond_end()?;

        let history = HistoryFiles::new(folder, options.cluster, log.segments().clone(), &durable.base);
        let mut storage = Storage::new(log, state, saved, receipts, history, &durable.base, lock);
        if is_mixed {
            // The entries are written again, or the next restart might pick the other log's entries for these
            // slots.
            storage.write(&Write::Append(entries.clone()))?;
        } else {
            entries.iter().for_each(|entry| storage.note(entry));
        }
        if verified {
            storage.write(&Write::Verified)?;
        }
        storage.sync()?;
        Ok(Opened { storage, recovered: Recovered { durable, entries, verified }, reincarnation })
    }
}

fn check_owner(folder: &dyn Folder, found: &FoundState, options: &Options) -> Result<(), Error> {
    for saved in found.whole() {
        let (folder, member) = (folder.to_string(), saved.durable.node.member);
        if saved.cluster != options.cluster {
            return Err(Error::OtherCluster { folder, found: saved.cluster, wanted: options.cluster });
        }
        if member != options.member {
            return Err(Error::OtherMember { folder, found: member, wanted: options.member });
        }
    }
    Ok(())
}

/// The entries that follow `base`, up to the first that is unreadable or does not follow.
fn read_entries(log: &Log, base: &Base) -> io::Result<Vec<Entry>> {
    let (mut reader, mut entries, mut base) = (log.segments().reader(), Vec::new(), base.clone());
    while let Records::Records(records) =
        reader.read(Seek::Index(base.slot.next().0), log.end().index, READ_BYTES)?
    {
        for record in records {
            let Some(entry) =
                point::decode(&record)?.filter(|entry| entry.follows(base.slot, base.epoch(), base.tip))
            else {
                return Ok(entries);
            };
            base.advance(&entry);
            entries.push(entry);
        }
    }
    Ok(entries)
}
