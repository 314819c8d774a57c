//! The chosen prefix of the log, as rows.
//!
//! A chosen batch is visible the moment it is *published*, as a [`Layer`] in memory. A thread
//! writes layers to the engine a little later and many at a time, so no commit waits for the
//! engine, and a hot row is written once for hundreds of changes.

mod assembly;
mod before_images;
mod layer;
mod prefix;
mod recent;
mod scan;
mod snapshot;
mod store;
mod writer;

pub(crate) use layer::Layer;
pub use scan::Scan;
pub use snapshot::{Digest, Snapshot};
pub use store::{Stats, Store};
