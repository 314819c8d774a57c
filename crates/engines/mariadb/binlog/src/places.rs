//! The places for streams. A reader whose machine or network has failed leaves a connection behind that seems alive for
//! minutes. So, as on any MariaDB server, a new stream ends an older one that has the same server ID, and takes its place.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::error::Error;

pub struct Places {
    limit: usize,
    /// The server ID of each reader that has a place, and how to tell it that it has lost that.
    taken: Mutex<Vec<(u32, Arc<Notify>)>>,
}

/// One stream's place, which is free again once this is dropped.
pub struct Place<'a> {
    places: &'a Places,
    lost: Arc<Notify>,
}

impl Places {
    pub fn new(limit: usize) -> Self {
        Self { limit, taken: Mutex::default() }
    }

    pub fn taken(&self) -> usize {
        self.taken.lock().len()
    }

    /// A reader that has no server ID gives 0, and displaces nobody.
    pub fn take(&self, server_id: u32) -> Result<Place<'_>, Error> {
        let mut taken = self.taken.lock();
        for (_, lost) in taken.extract_if(.., |(holder, _)| *holder == server_id && server_id != 0) {
            lost.notify_one();
        }
        if taken.len() >= self.limit {
            return Err(Error::Full);
        }
        let lost = Arc::new(Notify::new());
        taken.push((server_id, lost.clone()));
        Ok(Place { places: self, lost })
    }
}

impl Place<'_> {
    /// Returns when a newer stream has taken this place.
    pub async fn lost(&self) {
        self.lost.notified().await;
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.places.taken.lock().retain(|(_, lost)| !Arc::ptr_eq(lost, &self.lost));
    }
}
