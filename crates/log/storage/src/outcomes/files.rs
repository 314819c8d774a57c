//! The outcomes on disk: page files, which never change, and one index that names them.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use synod_segments::{Folder, Wrapper};
use synod_types::{ClusterId, codec};

use super::anchor::Anchor;
use super::page::PageSummary;
use super::{Completeness, Page, parity};

const INDEX: &str = "outcomes";
const DRAFT: &str = "outcomes.new";
const PAGE_PREFIX: &str = "outcomes-";
const WRAPPER: Wrapper = Wrapper { magic: b"SynodOut", version: 3 };

#[derive(Default, Serialize, Deserialize)]
pub struct Index {
    pub anchor: Anchor,
    pub completeness: Completeness,
    pub summaries: Vec<PageSummary>,
    pub open: Option<Page>,
    pub last_number: u64,
    /// The reading of the folder's clock.
    pub clock: Duration,
    /// When a save first saw the open page, in seconds on that clock.
    pub open_since: Option<u64>,
}

pub struct Files {
    pub folder: Arc<dyn Folder>,
    pub cluster: ClusterId,
}

impl Files {
    /// Reads the index. One that is damaged beyond repair counts as empty, since the outcomes can be gathered
    /// again from the log or from a peer.
    pub fn read_index(&self) -> io::Result<Index> {
        Ok(self.read(INDEX, || {})?.unwrap_or_default())
    }

    /// Replaces the index, atomically and durably.
    pub fn write_index(&self, index: &Index) -> io::Result<()> {
        self.write(DRAFT, index)?;
        self.folder.rename(DRAFT, INDEX)?;
        self.folder.sync()
    }

    pub fn read_page(&self, summary: &PageSummary, note_repair: impl FnOnce()) -> io::Result<Option<Page>> {
        let page = self.read::<Page>(&page_name(summary.number), note_repair)?;
        Ok(page.filter(|page| (page.span, page.closed_at) == (summary.span, summary.closed_at)))
    }

    pub fn write_page(&self, number: u64, page: &Page) -> io::Result<()> {
        self.write(&page_name(number), page)?;
        self.folder.sync()
    }

    /// Removes every page file up to number `last`, except those in `summaries`, which must be in order of
    /// number.
    pub fn keep_only(&self, summaries: &[PageSummary], last: u64) -> io::Result<()> {
        for (name, _) in self.folder.list()? {
            let number = name.strip_prefix(PAGE_PREFIX).and_then(|number| number.parse::<u64>().ok());
            if number
                .filter(|&number| number <= last)
                .is_some_and(|number| summaries.binary_search_by_key(&number, |kept| kept.number).is_err())
            {
                self.folder.remove(&name)?;
            }
        }
        Ok(())
    }

    fn read<T: DeserializeOwned>(&self, name: &str, note_repair: impl FnOnce()) -> io::Result<Option<T>> {
        let Some(file) = self.folder.open(name)? else { return Ok(None) };
        let mut bytes = file.read_all()?;
        if WRAPPER.open(&bytes)?.is_none() {
            bytes = parity::mend(&bytes).inspect(|_| note_repair()).unwrap_or_default();
        }
        let Some(body) = WRAPPER.open(&bytes)? else { return Ok(None) };
        let read = codec::decode_stored::<(ClusterId, T)>(body)?;
        Ok(read.filter(|(cluster, _)| *cluster == self.cluster).map(|(_, value)| value))
    }

    fn write(&self, name: &str, value: &impl Serialize) -> io::Result<()> {
        let body = codec::encode(&(self.cluster, value));
        let file = self.folder.create(name)?;
        file.write_at(&parity::add(&WRAPPER.wrap(&body)), 0)?;
        file.sync()
    }
}

fn page_name(number: u64) -> String {
    format!("{PAGE_PREFIX}{number:08}")
}
