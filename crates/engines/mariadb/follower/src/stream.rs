//! Fetches the old server's binlog, as a replica does.

use std::sync::mpsc::{Receiver, RecvTimeoutError, sync_channel};
use std::time::Duration;

use bytes::Bytes;
use synod_mariadb_audit::{Client, Session, literal, obstacles_to_following, one_row};
use synod_mysql_protocol::client::Options;
use synod_mysql_protocol::command;

use crate::mark::Mark;
use crate::whole::Whole;
use crate::{Error, REQUEST_TIMEOUT, connect};

pub const HEADER_BYTES: usize = 19;
const CHECKSUM_BYTES: usize = 4;
pub const FORMAT_DESCRIPTION: u8 = 15;

/// How many events are read ahead. The old server waits when there are more.
const READ_AHEAD: usize = 1024;

/// The old server reads up to a whole file to find the GTIDs of a place.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(300);

/// Asks for a heartbeat each second, for GTID events, and for no checksums before the first format description.
const REPLICA_SETTINGS: &str = "SET @master_heartbeat_period = 1000000000, @mariadb_slave_capability = 4, @master_binlog_checksum = 'NONE'";

/// One event, whose checksum was right and has been taken off.
#[derive(Clone)]
pub struct Event {
    bytes: Bytes,
    /// Whether its transaction has logged a `ROLLBACK TO` before it.
    pub is_after_rollback: bool,
}

impl Event {
    /// When it was logged, in seconds since 1970.
    pub fn time(&self) -> u32 {
        self.number_at(0)
    }

    pub fn kind(&self) -> u8 {
        self.bytes[4]
    }

    pub fn server(&self) -> u32 {
        self.number_at(5)
    }

    /// Its end in its file, or 0 if the server has made it up for this stream.
    pub fn end(&self) -> u32 {
        self.number_at(13)
    }

    /// The low byte of its flags.
    pub fn flags(&self) -> u8 {
        self.bytes[17]
    }

    pub fn body(&self) -> &[u8] {
        &self.bytes[HEADER_BYTES..]
    }

    /// Appends it to events that have no checksums.
    pub fn append_to(&self, events: &mut Vec<u8>) {
        let start = events.len();
        events.extend_from_slice(&self.bytes);
        if self.kind() == FORMAT_DESCRIPTION {
            // It ends in the kind of checksum, which is now none, and always has room for one.
            events.pop();
            events.extend([0; 1 + CHECKSUM_BYTES]);
        }
        let size = (events.len() - start) as u32;
        events[start + 9..][..4].copy_from_slice(&size.to_le_bytes());
    }

    fn number_at(&self, index: usize) -> u32 {
        u32::from_le_bytes(*self.bytes[index..].first_chunk().expect("an event has a whole header"))
    }
}

/// The events from some place on. Its thread ends within a heartbeat once it is dropped.
pub struct Stream(Receiver<Result<Event, Error>>);

impl Stream {
    /// Starts at `mark`, provided that this is the binlog which the mark is from.
    pub fn open(old: &Options, Mark { place, gtid, .. }: &Mark) -> Result<Self, Error> {
        let mut client = connect(old)?;
        if let Some(obstacle) = obstacles_to_following(&mut client)?.pop() {
            return Err(Error::Refused(format!("the old server cannot be followed: {obstacle}")));
        }
        client.timeout = SEARCH_TIMEOUT;
        let file = literal("utf8mb4", place.file.as_bytes());
        let [found] =
            one_row(&mut client, &format!("SELECT IFNULL(BINLOG_GTID_POS({file}, {}), '?')", place.offset))?;
        if !found.split(',').any(|it| gtid.split(',').any(|known| known == it)) {
            return Err(Error::Refused(format!(
                "the binlog of {} does not have the GTID `{gtid}` at {place}: that file has been purged, or this is not the \
                 server that the backup is from",
                old.address
            )));
        }
        client.timeout = REQUEST_TIMEOUT;
        client.query(REPLICA_SETTINGS)?;
        // The server would end the stream of any replica that has the same ID.
        let (flags, server) = ([0; 2], rand::random_range(1 << 31..u32::MAX));
        let request = [&place.offset.to_le_bytes()[..], &flags, &server.to_le_bytes(), place.file.as_bytes()];
        client.send_command(command::BINLOG_DUMP, &request.concat());

        let (events, receiver) = sync_channel(READ_AHEAD);
        std::thread::Builder::new().spawn(move || {
            let (mut has_checksums, mut whole) = (false, Whole::default());
            loop {
                match read_event(&mut client, &mut has_checksums) {
                    Ok(event) => whole.add(event).into_iter().try_for_each(|it| events.send(Ok(it)))?,
                    Err(error) => return events.send(Err(error)),
                }
            }
        })?;
        Ok(Self(receiver))
    }

    /// The next event, if one comes in time.
    pub fn next_within(&self, time: Duration) -> Result<Option<Event>, Error> {
        match self.0.recv_timeout(time) {
            Ok(event) => event.map(Some),
            Err(RecvTimeoutError::Timeout) => Ok(None),
            Err(RecvTimeoutError::Disconnected) => {
                Err(Error::Interrupted("the old server's stream has ended".into()))
            }
        }
    }
}

fn read_event(client: &mut Client, has_checksums: &mut bool) -> Result<Event, Error> {
    let packet = client.read_packet()?;
    if packet.first() != Some(&0) || packet.len() <= HEADER_BYTES {
        return Err(Error::Interrupted("the old server has ended the stream".into()));
    }
    let mut event = Event { bytes: packet.slice(1..), is_after_rollback: false };
    let is_format = event.kind() == FORMAT_DESCRIPTION;
    if !is_format && !*has_checksums {
        return Ok(event);
    }
    let checksum = event.bytes.split_off((event.bytes.len() - CHECKSUM_BYTES).max(HEADER_BYTES));
    if is_format {
        *has_checksums = event.bytes.last() != Some(&0);
    } else if checksum[..] != crc32fast::hash(&event.bytes).to_le_bytes() {
        return Err(Error::Refused(format!(
            "the old server's binlog has a wrong checksum before offset {}",
            event.end()
        )));
    }
    Ok(event)
}
