//! A disk that keeps the contract of [`Write`] by construction, with no files behind it.

use synod_types::{Recovered, Write};

/// Makes one write durable. `disk` is what a restart would find.
pub(crate) fn write(disk: &mut Recovered, write: Write) {
    let Recovered { durable, entries, verified } = disk;
    match write {
        Write::Append(more) => entries.extend(more),
        Write::Cut { after } => entries.retain(|entry| entry.slot <= after),
        Write::Save(saved) => *durable = *saved,
        Write::Skip { durable: saved, .. } => (*durable, *entries) = (*saved, Vec::new()),
        Write::Verified => *verified = true,
    }
    entries.retain(|entry| entry.slot > durable.base.slot);
}
