//! One reader's stream. It has a subscription of its own and holds three steps of the log at most, so a reader that
//! stops reading costs little memory, and holds up nobody. The log does not wait for it either.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use synod_mysql_protocol::{Done, Reader};
use synod_types::{Batch, Position};
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;

use crate::Server;
use crate::error::{Error, Stranded};
use crate::events::{Encoder, Options};
use crate::link::Link;
use crate::rights::Right;
use crate::source::{Feed, Step};
use crate::voids::{Heard, covering};
use crate::way_back::{CLOSED, REOPENED, has_gtid};

/// The flags of the request: end at the end of the log; send the statements' text with their rows.
const NON_BLOCKING: u16 = 1;
const ANNOTATE: u16 = 2;

/// A step grows a hundredfold if its holes are filled, so it is sent on in pieces of this size.
const FLUSH_BYTES: usize = 1 << 20;

const SHORTEST_HEARTBEAT: Duration = Duration::from_millis(1);

/// What a reader has done before its request, which shows what kind it is.
#[derive(Clone, Copy, Default)]
pub struct Signs {
    /// Replicas do that, and so do many libraries.
    pub has_registered: bool,
    /// A replica does that as it connects, to tell how far it is behind.
    pub has_read_clock: bool,
}

pub struct Request {
    server_id: u32,
    file: String,
    offset: u64,
    /// The reader's GTIDs, which win over the file and the offset.
    gtids: Option<String>,
    until: Option<String>,
    is_blocking: bool,
    heartbeat: Duration,
    options: Options,
}

impl Request {
    /// Selects the variables that [`decode`](Self::decode) takes.
    pub const VARIABLES: &str = "SELECT @slave_connect_state, @slave_until_gtid, @master_heartbeat_period, @master_binlog_checksum LIMIT 1";

    /// Reads what follows the command byte of `COM_BINLOG_DUMP`.
    pub fn decode(
        body: &[u8],
        variables: [Option<String>; 4],
        version: &str,
        signs: Signs,
    ) -> Result<Self, Error> {
        let [gtids, until, heartbeat, checksum] = variables;
        let mut body = Reader(body);
        let (offset, flags, server_id) = (body.u32()?, body.u16()?, body.u32()?);
        let nanoseconds = heartbeat.and_then(|text| text.parse::<f64>().ok()).filter(|it| *it > 0.0);
        let first_has_checksum = checksum.ok_or(Stranded::NoChecksums)?.eq_ignore_ascii_case("CRC32");
        // A reader without an ID is `mariadb-binlog`, which does not wait either.
        let is_blocking = flags & NON_BLOCKING == 0 && server_id != 0;
        let is_replica = signs.has_registered && signs.has_read_clock;
        let is_tool_by_offset = gtids.is_none() && !signs.has_registered && !first_has_checksum;
        let has = |gtid| gtids.as_ref().is_some_and(|list| has_gtid(list, gtid));
        if has(REOPENED) {
            return Err(Stranded::Reopened.into());
        }
        let options = Options {
            is_closed: has(CLOSED),
            // The greeting has a prefix for the sake of old clients.
            version: version.trim_start_matches("5.5.5-").into(),
            first_has_checksum,
            // A reader made for MySQL ignores MariaDB's GTIDs, and without a `BEGIN` it would save positions from which
            // it loses rows. It does not say what it is, so this goes by what it is not: `mariadb-binlog` is the one
            // that wants no checksum at first.
            spells_begin: gtids.is_none() && !signs.has_registered && first_has_checksum,
            annotates: flags & ANNOTATE != 0,
            counts_bytes: is_replica,
            // Other readers would take a marked name for another file.
            marks_files: is_replica && gtids.is_none(),
            keeps_file: is_tool_by_offset,
            goes_by_offset: gtids.is_none(),
            counts_from: (is_tool_by_offset && !is_blocking).then_some(offset.into()),
        };
        Ok(Self {
            server_id,
            file: String::from_utf8_lossy(body.terminated()).into(),
            offset: offset.into(),
            gtids,
            until,
            is_blocking,
            heartbeat: nanoseconds
                .map_or(Duration::MAX, |it| Duration::from_nanos(it as u64).max(SHORTEST_HEARTBEAT)),
            options,
        })
    }
}

pub async fn serve(
    server: &Server,
    reader: &mut Link,
    request: Request,
    right: Right,
    peer: SocketAddr,
) -> Result<(), Error> {
    let place = server.streams.take(request.server_id)?;
    let ended = tokio::select! {
        ended = stream(server, reader, request, right, peer) => ended,
        () = place.lost() => Err(Error::Displaced),
    };
    if let Err(Error::Stranded(why)) = &ended {
        server.stranded.inc();
        tracing::warn!("the reader at {peer} cannot go on: {why}");
    }
    ended
}

async fn stream(
    server: &Server,
    reader: &mut Link,
    request: Request,
    right: Right,
    peer: SocketAddr,
) -> Result<(), Error> {
    let (names, (outline, voids)) = (server.names, server.source.outline_and_voids().await?);
    let start = match &request.gtids {
        Some(gtids) => names.start_by_gtid(gtids, &outline)?,
        None => names.start_by_file(&request.file, request.offset, &outline)?,
    };
    if start.shortfall > 0 && start.honoured > covering(&voids, start.after.position).count() {
        return Err(Stranded::Inside(request.offset).into());
    }
    // Any other reader takes the name that follows for another file, and may end there or find it to lie in the past.
    if start.mark.is_some() && !request.options.marks_files {
        let offset = start.after.offset() - start.shortfall;
        return Err(Stranded::Marked { file: names.file(start.after.file()), offset }.into());
    }
    let mut heard = Heard::new(start.honoured);
    heard.learn(&voids, start.after.position)?;
    tracing::info!("the reader at {peer} starts after position {}", start.after.position);
    let never = Position(u64::MAX);
    let goal = Goal {
        until: request.until.map_or(never, |until| names.find_gtid(&until).unwrap_or_default().1),
        head: if request.is_blocking { never } else { outline.head },
        heartbeat: request.heartbeat,
        right,
    };
    let encoder = Encoder::new(names, request.options, start, &mut reader.outbox);
    let (send_step, steps) = mpsc::channel(1);
    let (confirm, current_until) = watch::channel(Instant::now());
    let feed = Feed { steps: send_step, current_until: confirm };
    // The source closes the channel when it is stranded, and the reader is first sent all that came before.
    let mut stranded = None;
    let follow = async {
        stranded = Some(server.source.follow(start.after, heard, feed).await);
        std::future::pending().await
    };
    tokio::select! {
        sent = send(server, reader, encoder, steps, current_until, goal) => sent?,
        () = follow => {}
    }
    stranded.map_or(Ok(()), Err)
}

/// When a stream ends by itself, and how often it shows that it has not.
struct Goal {
    /// The last position that a replica wants.
    until: Position,
    /// The end of the log, for a reader that does not wait for more.
    head: Position,
    heartbeat: Duration,
    right: Right,
}

/// Returns when the goal is reached, or when `steps` is closed.
async fn send(
    server: &Server,
    reader: &mut Link,
    mut encoder: Encoder,
    mut steps: mpsc::Receiver<Step>,
    mut current_until: watch::Receiver<Instant>,
    mut goal: Goal,
) -> Result<(), Error> {
    while encoder.lead_in(&mut reader.outbox) {
        reader.flush().await?;
    }
    while encoder.sent() < goal.until && encoder.taken() < goal.head {
        reader.flush().await?;
        tokio::select! {
            biased;
            step = steps.recv() => {
                let (Some(step), before) = (step, encoder.sent()) else { return Ok(()) };
                encoder.go_by(step.voids.clone());
                for txn in step.batches.iter().flat_map(Batch::txns) {
                    goal.right.check(&txn)?;
                    if step.voids.contains_key(&txn.position) {
                        encoder.add_void(txn, goal.until, &mut reader.outbox)?;
                    } else {
                        encoder.add(txn, goal.until, &mut reader.outbox)?;
                    }
                    if reader.outbox.bytes().len() >= FLUSH_BYTES {
                        reader.flush().await?;
                    }
                }
                server.transactions.add(encoder.sent().since(before));
            }
            // A reader says nothing more, unless it leaves.
            left = reader.stream.receive(&mut reader.inbox) => return Ok(left?),
            true = heartbeat_is_due(goal.heartbeat, &mut current_until) => encoder.heartbeat(&mut reader.outbox),
        }
    }
    if encoder.sent() >= goal.until {
        encoder.until_reached(&mut reader.outbox);
    }
    reader.outbox.packet(|out| Done::default().encode_end(0, out));
    reader.flush().await
}

/// A replica takes a heartbeat to mean that it has everything. If none comes, it connects again, perhaps to another server.
async fn heartbeat_is_due(period: Duration, current_until: &mut watch::Receiver<Instant>) -> bool {
    sleep(period).await;
    current_until.wait_for(|until| Instant::now() < *until).await.is_ok()
}
