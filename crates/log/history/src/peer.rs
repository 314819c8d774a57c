//! The asking end of a connection to a peer's history, with a limit on every wait.
//!
//! The peer may be back from before a forced recovery, and not know yet that its log was given up. Whoever
//! fetches entries does so through [`PeerConnection::entries`], which lets none of that log through.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use synod_segments::Seek;
use synod_storage::{Read, span_of};
use synod_types::{MemberId, Slot};

use crate::host::timeout;
use crate::{Host, Link, Request, Response, Shared};

/// How long to wait for a peer's answer before trying the next peer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// The wait doubles at each timeout, up to about two minutes, in case it is the link that is slow.
const MAX_DOUBLINGS: u32 = 6;

/// A connection to a peer. After a request has failed it is of no more use.
pub struct PeerConnection<H: Host> {
    pub member: MemberId,
    link: H::Link,
    shared: Arc<Shared<H>>,
}

impl<H: Host> PeerConnection<H> {
    pub async fn dial(shared: &Arc<Shared<H>>, (member, address): &(MemberId, String)) -> Option<Self> {
        let link = timeout(&shared.host, ANSWER_TIMEOUT, shared.host.dial(*member, address)).await.flatten();
        let mut silent = shared.silent.lock();
        match link {
            Some(_) => silent.remove(member),
            None => silent.insert(*member),
        };
        Some(Self { member: *member, link: link?, shared: shared.clone() })
    }

    pub async fn ask(&mut self, request: Request) -> Option<Response> {
        let timeouts = &self.shared.timeouts;
        let limit = ANSWER_TIMEOUT * (1 << timeouts.load(Relaxed).min(MAX_DOUBLINGS));
        let answer = timeout(&self.shared.host, limit, self.link.ask(request)).await;
        if answer.is_none() {
            timeouts.fetch_add(1, Relaxed);
        }
        answer?
    }

    /// Asks for entries, and returns those that are part of this node's history. A peer that does not answer, or
    /// has other entries there, is treated as one that has not got that far.
    pub async fn entries(&mut self, from: Seek, last: Slot) -> Read {
        let Some(Response::Entries(read, last_chosen)) = self.ask(Request::Entries { from, last }).await
        else {
            return Read::End;
        };
        let Read::Entries(mut entries) = read else { return read };
        self.shared.files.keep_shared(&mut entries, last_chosen);
        let is_in_order = entries.windows(2).all(|pair| pair[0].slot.next() == pair[1].slot);
        if !is_in_order || !entries.first().is_some_and(|first| span_of(first).covers(from)) {
            return Read::End;
        }
        // Entries got through, so the timeout returns to its shortest.
        self.shared.timeouts.store(0, Relaxed);
        Read::Entries(entries)
    }
}
