//! Polling one cluster again and again, over connections that stay open.
//!
//! A poll then costs each process one small message, where a new connection would cost it a TLS handshake.

use std::time::Instant;

use crate::poll::Connections;
use crate::{ANSWER_WITHIN, ClusterPoll, ClusterReport, Remote};

/// A cluster that is being watched.
pub struct Monitor {
    remote: Remote,
    connections: Connections,
    last: Option<(Instant, ClusterReport)>,
}

impl Monitor {
    /// It connects when it first polls.
    pub fn new(remote: Remote) -> Self {
        Self { remote, connections: Connections::default(), last: None }
    }

    /// The cluster that it watches.
    pub fn remote(&self) -> &Remote {
        &self.remote
    }

    /// Polls every member, within [`ANSWER_WITHIN`]. The pace of catching up is measured from the last poll.
    pub async fn poll(&mut self) -> (ClusterPoll, ClusterReport) {
        let began = Instant::now();
        let (poll, trouble) = tokio::join!(
            self.remote.poll_over(&mut self.connections, ANSWER_WITHIN),
            self.remote.router_trouble(ANSWER_WITHIN)
        );
        let report = match &self.last {
            Some((then, before)) => ClusterReport::after(before, began - *then, &poll),
            None => ClusterReport::of(&poll),
        };
        self.last = Some((began, report.clone()));
        (poll, report.with_router(trouble))
    }
}
