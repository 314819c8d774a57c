//! Passes on the primary's answer to one request, up to its very end. Only then is the next request taken, so whatever
//! this server asks or says by itself comes in its turn, though a reader may send requests without waiting.

use bytes::Bytes;
use synod_mysql_protocol::{Done, Malformed, Reader, ServerError, capability, command, status};

use crate::error::Error;
use crate::link::Link;

/// An answer is passed on in pieces of this size. So much of a reader's later requests is read meanwhile, to notice if it leaves.
const PIECE_BYTES: usize = 64 << 10;

pub struct Relay<'a> {
    pub reader: &'a mut Link,
    pub primary: &'a mut Link,
    pub capabilities: u32,
}

impl Relay<'_> {
    /// An error of the primary's ends any answer. It is returned, and not passed on.
    pub async fn answer(mut self, command: u8) -> Result<(), Error> {
        match command {
            command::QUIT | command::STMT_CLOSE | command::STMT_SEND_LONG_DATA => {}
            command::QUERY | command::STMT_EXECUTE | command::PROCESS_INFO => {
                while self.result().await? & status::MORE_RESULTS != 0 {}
            }
            command::FIELD_LIST | command::STMT_FETCH => drop(self.rows().await?),
            command::STMT_PREPARE => {
                let prepared = self.packet().await?;
                let mut counts = Reader(prepared.get(5..).ok_or(Malformed("a statement has no ID"))?);
                let (columns, parameters) = (counts.u16()?, counts.u16()?);
                self.definitions(parameters.into()).await?;
                self.definitions(columns.into()).await?;
            }
            _ => drop(self.packet().await?),
        }
        self.reader.flush().await
    }

    /// Passes on one statement's result, and returns its status.
    async fn result(&mut self) -> Result<u16, Error> {
        let first = self.packet().await?;
        if first.first() == Some(&Done::OK) || Done::ends_rows(&first) {
            return self.status(&first);
        }
        match self.definitions(Reader(&first).varint()?).await? {
            Some(flags) if flags & status::CURSOR_EXISTS != 0 => Ok(flags),
            _ => self.rows().await,
        }
    }

    /// Returns the status in the packet that closes them, if there is one.
    async fn definitions(&mut self, count: u64) -> Result<Option<u16>, Error> {
        for _ in 0..count {
            self.packet().await?;
        }
        if count == 0 || !self.has_markers() {
            return Ok(None);
        }
        self.rows().await.map(Some)
    }

    async fn rows(&mut self) -> Result<u16, Error> {
        loop {
            let packet = self.packet().await?;
            if Done::ends_rows(&packet) {
                return self.status(&packet);
            }
        }
    }

    fn has_markers(&self) -> bool {
        self.capabilities & capability::DEPRECATE_EOF == 0
    }

    fn status(&self, end: &[u8]) -> Result<u16, Error> {
        let mut fields = Reader(end);
        if fields.u8()? == Done::END && self.has_markers() {
            let _warnings = fields.u16()?;
        } else {
            let (_rows, _insert_id) = (fields.varint()?, fields.varint()?);
        }
        Ok(fields.u16()?)
    }

    async fn packet(&mut self) -> Result<Bytes, Error> {
        let Self { reader, primary, .. } = self;
        loop {
            if let Some(packet) = primary.inbox.next_packet()? {
                if packet.payload.first() == Some(&ServerError::MARKER) {
                    return Err(ServerError::decode(&packet.payload)?.into());
                }
                reader.outbox.packet(|out| out.extend_from_slice(&packet.payload));
                return Ok(packet.payload);
            }
            reader.flush().await?;
            primary.inbox.space().reserve(PIECE_BYTES);
            let has_room = reader.inbox.pending() < PIECE_BYTES;
            tokio::select! {
                received = primary.stream.receive(&mut primary.inbox) => received?,
                received = reader.stream.receive(&mut reader.inbox), if has_room => received?,
            }
        }
    }
}
