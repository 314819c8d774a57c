//! One connection that carries MySQL packets, to a reader or to the primary.

use synod_mysql_protocol::{Done, Inbox, Outbox, Packet, Reader, ServerError, Stream, capability, command};

use crate::error::Error;

pub struct Link {
    pub stream: Stream,
    pub inbox: Inbox,
    pub outbox: Outbox,
}

impl Link {
    /// It refuses packets of more than `limit` bytes.
    pub fn new(stream: Stream, limit: usize) -> Self {
        Self { stream, inbox: Inbox::new(limit), outbox: Outbox::default() }
    }

    /// The next packet, to which whatever is sent next is the answer. Safe to cancel.
    pub async fn read(&mut self) -> Result<Packet, Error> {
        loop {
            let packet = self.inbox.next_packet();
            match packet.inspect_err(|large| self.outbox.set_sequence(large.next_sequence))? {
                Some(packet) => {
                    self.outbox.set_sequence(packet.next_sequence);
                    return Ok(packet);
                }
                None => self.stream.receive(&mut self.inbox).await?,
            }
        }
    }

    /// The next packet, unless it is an error.
    pub async fn read_answer(&mut self) -> Result<Packet, Error> {
        let packet = self.read().await?;
        match packet.payload.first() {
            Some(&ServerError::MARKER) => Err(ServerError::decode(&packet.payload)?.into()),
            _ => Ok(packet),
        }
    }

    pub async fn send(&mut self, payload: &[u8]) -> Result<(), Error> {
        self.outbox.packet(|out| out.extend_from_slice(payload));
        self.flush().await
    }

    pub async fn flush(&mut self) -> Result<(), Error> {
        Ok(self.stream.send(&mut self.outbox).await?)
    }

    pub async fn send_command(&mut self, command: u8, body: &[u8]) -> Result<(), Error> {
        self.outbox.set_sequence(0);
        self.send(&[&[command], body].concat()).await
    }

    /// Runs a query that gives rows of `N` values, in a session that has these capabilities.
    pub async fn select<const N: usize>(
        &mut self,
        sql: &str,
        capabilities: u32,
    ) -> Result<Vec<[Option<String>; N]>, Error> {
        const NULL: u8 = 0xfb;
        self.send_command(command::QUERY, sql.as_bytes()).await?;
        let has_marker = capabilities & capability::DEPRECATE_EOF == 0;
        for _ in 0..1 + N + usize::from(has_marker) {
            self.read_answer().await?;
        }
        let mut rows = Vec::new();
        loop {
            let row = self.read_answer().await?.payload;
            if Done::ends_rows(&row) {
                return Ok(rows);
            }
            let (mut row, mut values) = (Reader(&row), [const { None }; N]);
            for value in &mut values {
                match row.0.strip_prefix(&[NULL]) {
                    Some(rest) => row.0 = rest,
                    None => *value = Some(String::from_utf8_lossy(row.counted()?).into_owned()),
                }
            }
            rows.push(values);
        }
    }
}
