//! Answers a peer's requests from the files, one read at a time.

use synod_net::Connection;

use super::peer::{Part, Request};
use super::{READ_BYTES, Shared, blocking_with};

pub async fn run(shared: &Shared, Connection { mut receiver, sender, .. }: Connection) -> anyhow::Result<()> {
    let mut reader = shared.files.reader();
    loop {
        match receiver.recv().await? {
            Request::Inventory => sender.send(&shared.files.held()).await?,
            Request::Entries { from, last } => {
                let read;
                (reader, read) =
                    blocking_with(reader, move |reader| reader.read_through(from, last, READ_BYTES)).await?;
                sender.send(&read).await?;
            }
            Request::Outcomes { after } => {
                let mut snapshot = shared.outcomes.snapshot(after);
                // A peer that has got no further has nothing to give, however often it is asked.
                while snapshot.summary().through > after {
                    let page;
                    (snapshot, page) = blocking_with(snapshot, |snapshot| snapshot.next_page()).await?;
                    let Some(page) = page else { break };
                    sender.send(&Part::Page(page)).await?;
                }
                sender.send(&Part::Summary(snapshot.summary())).await?;
            }
        }
    }
}
