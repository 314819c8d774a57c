//! What one log node may ask of another's history, and the answering end of that connection.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use synod_segments::{Seek, Span};
use synod_storage::{Completeness, Export, ExportHeader, HistoryReader, Outcomes, Page, Read, Spans};
use synod_types::{Epoch, Slot};

use crate::READ_BYTES;

/// A question to a peer. Each gets one [`Response`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's line covers its fields")]
pub enum Request {
    /// Asks which spans the peer holds.
    Inventory,
    /// Asks for about a megabyte of entries, and none beyond `last`.
    Entries { from: Seek, last: Slot },
    /// Asks for the next part of the peer's outcomes of these entries. It is repeated until the answer is
    /// [`Response::Completeness`].
    Outcomes { wanted: Spans },
}

/// The answer to a [`Request`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    /// The spans that the peer holds.
    Inventory(Vec<Span>),
    /// The entries, or why there are none, and the last entry that the peer knows to be chosen.
    Entries(Read, (Slot, Epoch)),
    /// The first part of the outcomes.
    Header(ExportHeader),
    /// One page of outcomes.
    Page(Page),
    /// Every page has been sent, and this is how complete they are.
    Completeness(Completeness),
}

/// Answers one peer's requests from the files, one read at a time.
pub struct Session {
    files: synod_storage::HistoryFiles,
    outcomes: Arc<Outcomes>,
    reader: HistoryReader,
    /// The outcomes that are being sent, and the entries that they were asked for.
    sending: Option<(Spans, Export)>,
}

impl Session {
    pub(crate) fn new(files: synod_storage::HistoryFiles, outcomes: Arc<Outcomes>) -> Self {
        Self { reader: files.reader(), files, outcomes, sending: None }
    }

    /// Answers one request. This waits for the disk.
    pub fn answer(&mut self, request: Request) -> io::Result<Response> {
        Ok(match request {
            Request::Inventory => Response::Inventory(self.files.held()),
            Request::Entries { from, last } => {
                let read = self.reader.read_through(from, last, READ_BYTES)?;
                Response::Entries(read, self.files.last_chosen())
            }
            Request::Outcomes { wanted } => self.next_part(wanted)?,
        })
    }

    fn next_part(&mut self, wanted: Spans) -> io::Result<Response> {
        let begun = self.sending.take().filter(|(asked, _)| *asked == wanted);
        let Some((_, mut export)) = begun else {
            let export = self.outcomes.export(&wanted);
            return Ok(Response::Header(self.sending.insert((wanted, export)).1.header()));
        };
        let Some(page) = export.next_page()? else {
            return Ok(Response::Completeness(export.completeness()));
        };
        self.sending = Some((wanted, export));
        Ok(Response::Page(page))
    }
}
