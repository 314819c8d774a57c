//! A reader's connection until it asks for the stream.
//!
//! Each reader has a session of its own on the primary, and its login is passed through to that. So accounts,
//! passwords and privileges are the database's, and this server holds none. The session on the primary is encrypted
//! exactly if the reader's is, so that a rule which requires TLS cannot be bypassed here.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use synod_mysql_protocol::client::Tls;
use synod_mysql_protocol::{
    Done, Greeting, Login, Malformed, PendingLogin, Reader, Stream, capability, command, tune,
};
use synod_types::{Epoch, MemberId};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::Server;
use crate::dump::{self, Request, Signs};
use crate::error::Error;
use crate::link::Link;
use crate::queries::Query;
use crate::relay::Relay;
use crate::rights::Right;

/// The largest packet of a login, and of a request. Readers send only short queries, but a row
/// may be as large as the server allows.
const LOGIN_BYTES: usize = 64 << 10;
const REQUEST_BYTES: usize = 1 << 20;
const ROW_BYTES: usize = 1 << 30;

/// The primary's errors that come of a fault: not ready, no majority in time, aborted, deposed, interrupted.
const PASSING: [u16; 5] = [1047, 1205, 1213, 1290, 1317];

/// How long a new connection waits for a primary. It is well within the listener's limit on a login.
const HOLD: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(50);

/// The capabilities that are passed on: not compression or `LOAD DATA LOCAL`, under which a packet need not be a request.
const RELAYED: u32 = !(capability::COMPRESS | capability::LOCAL_FILES);
/// Where a login has MariaDB's own capabilities, which change how results are encoded. None is passed on.
const EXTENSIONS: std::ops::Range<usize> = 28..32;

/// A session on the primary.
struct Upstream {
    link: Link,
    member: MemberId,
    epoch: Epoch,
    address: String,
    greeting: Greeting,
}

struct Session<'a> {
    server: &'a Server,
    reader: &'a mut Link,
    primary: Upstream,
    capabilities: u32,
    signs: Signs,
}

pub async fn serve(
    server: Arc<Server>,
    socket: TcpStream,
    peer: SocketAddr,
    mut pending_login: PendingLogin,
) {
    let Some(Ok((mut reader, begun))) = pending_login.run(greet(&server, socket)).await else { return };
    let run = async {
        let (mut primary, login) = begun?;
        let logged_in = pending_login.run(log_in(&mut reader, &mut primary.link, &login)).await;
        let welcome = logged_in.ok_or(Malformed("the login took too long"))??;
        let permit = server.sessions.try_acquire().map_err(|_| Error::Full)?;
        drop(pending_login);
        reader.send(&welcome).await?;
        reader.inbox.set_limit(REQUEST_BYTES);

        let capabilities = Reader(&login).u32()? & primary.greeting.capabilities;
        let (member, epoch, mut routes) = (primary.member, primary.epoch, server.route.clone());
        let session =
            Session { server: &server, reader: &mut reader, primary, capabilities, signs: Signs::default() };
        let request = tokio::select! {
            request = session.relay() => request?,
            _ = async { routes.wait_for(|route| route.deposes(member, epoch)).await.is_ok() } => None,
        };
        drop(permit);
        match request {
            Some((request, right)) => dump::serve(&server, &mut reader, request, right, peer).await,
            None => Ok(()),
        }
    };
    if let Some(error) = run.await.err().and_then(|error| error.to_packet()) {
        reader.outbox.packet(|out| error.encode(out));
        let _ = timeout(HOLD, reader.flush()).await;
    }
    reader.stream.hang_up().await;
}

/// Passes the primary's greeting on, starts TLS on both sides if the reader asks for it, and returns its login. The
/// inner error is one that the reader can be told.
async fn greet(
    server: &Server,
    socket: TcpStream,
) -> Result<(Link, Result<(Upstream, Vec<u8>), Error>), Error> {
    let mut reader = Link::new(Stream::Plain(socket), LOGIN_BYTES);
    let Ok(mut primary) = timeout(HOLD, dial(server)).await else {
        return Ok((reader, Err(Error::Unavailable("primary"))));
    };
    primary.greeting.capabilities &= RELAYED & if server.tls.is_some() { !0 } else { !capability::SSL };
    reader.outbox.packet(|out| primary.greeting.encode(out));
    reader.flush().await?;

    // Not a byte more may be read, since a TLS handshake can follow at once.
    let Stream::Plain(mut socket) = reader.stream else { unreachable!("TLS has not begun") };
    let length = socket.read_u32_le().await? as usize & 0xff_ffff;
    let mut first =
        vec![0; Some(length).filter(|it| *it <= LOGIN_BYTES).ok_or(Malformed("the login is too long"))?];
    socket.read_exact(&mut first).await?;
    let Some((acceptor, authorities)) = server.tls.as_ref().filter(|_| Login::asks_for_tls(&first)) else {
        reader.stream = Stream::Plain(socket);
        reader.outbox.set_sequence(2);
        return Ok((reader, Ok((primary, restrict(first, !capability::SSL)?))));
    };
    reader.stream = Stream::Tls(Box::new(acceptor.accept(socket).await?.into()));
    let login = restrict(reader.read().await?.payload.into(), !0)?;
    primary.link.send(&restrict(first, !0)?).await?;
    let encrypted = Tls::trusting(&tokio::fs::read(authorities).await?)?
        .start(&primary.address, primary.link.stream)
        .await;
    primary.link.stream = encrypted
        .inspect_err(|error| tracing::warn!("no TLS with the primary at {}: {error}", primary.address))?;
    Ok((reader, Ok((primary, login))))
}

/// Takes from a login the capabilities that cannot be relayed, and those that are not `allowed`.
fn restrict(mut login: Vec<u8>, allowed: u32) -> Result<Vec<u8>, Malformed> {
    login.get_mut(EXTENSIONS).ok_or(Malformed("the client speaks a protocol older than MySQL 4.1"))?.fill(0);
    let capabilities = Reader(&login).u32()? & RELAYED & allowed;
    login[..4].copy_from_slice(&capabilities.to_le_bytes());
    Ok(login)
}

/// Connects to the primary, for as long as that takes.
async fn dial(server: &Server) -> Upstream {
    let attempt = async || {
        let route = server.route.borrow().clone();
        let (member, address) = route.primary?;
        let socket = synod_net::connect(&address).await.ok()?;
        tune(&socket).ok()?;
        let mut link = Link::new(Stream::Plain(socket), ROW_BYTES);
        // A successor greets as a replica until it has applied all that was chosen.
        let greeting = Some(link.read().await.ok()?.payload).filter(|it| Greeting::is_of_primary(it))?;
        let greeting = Greeting::decode(&greeting).ok()?;
        Some(Upstream { link, member, epoch: route.epoch, address, greeting })
    };
    loop {
        match timeout(server.source.lease * 2, attempt()).await {
            Ok(Some(primary)) => return primary,
            _ => sleep(RETRY_AFTER).await,
        }
    }
}

/// Relays the exchange of a login, and returns the primary's OK if the account may read the binlog.
async fn log_in(reader: &mut Link, primary: &mut Link, login: &[u8]) -> Result<Vec<u8>, Error> {
    primary.send(login).await?;
    let welcome = loop {
        let answer = primary.read_answer().await?.payload;
        if answer.first() == Some(&Done::OK) {
            break answer;
        }
        reader.send(&answer).await?;
        primary.send(&reader.read().await?.payload).await?;
    };
    // Registering as a replica needs the same privilege as the stream, and does no harm. All its fields are empty.
    primary.send_command(command::REGISTER_SLAVE, &[0; 17]).await?;
    match primary.read_answer().await {
        Err(Error::Primary(error)) if matches!(error.code, 1045 | 1227) => Err(Error::Denied),
        answer => answer.map(|_| welcome.into()),
    }
}

impl Session<'_> {
    /// Serves one request after another, until the reader leaves or asks for the stream.
    async fn relay(mut self) -> Result<Option<(Request, Right)>, Error> {
        loop {
            let packet = tokio::select! {
                packet = self.reader.read() => packet?,
                // The primary speaks unasked only to end the session.
                _ = self.primary.link.read() => return Ok(None),
            };
            let (&command, body) = packet.payload.split_first().ok_or(Malformed("a request is empty"))?;
            match command {
                command::BINLOG_DUMP => return self.dump_request(body).await.map(Some),
                command::BINLOG_DUMP_GTID => return Err(Error::Unsupported("MySQL's GTIDs: use MariaDB's")),
                // The new user's privileges would go unchecked.
                command::CHANGE_USER => return Err(Error::Unsupported("changing the user: connect again")),
                _ => {
                    if let Err(error) = self.forward(command, body).await {
                        self.fail(error).await?;
                    }
                }
            }
        }
    }

    async fn forward(&mut self, command: u8, body: &[u8]) -> Result<(), Error> {
        self.signs.has_registered |= command == command::REGISTER_SLAVE;
        let rewritten = match command {
            command::QUERY | command::STMT_PREPARE => self.rewrite(body, command != command::QUERY).await?,
            _ => None,
        };
        let primary = &mut self.primary.link;
        primary.send_command(command, rewritten.as_deref().unwrap_or(body)).await?;
        Relay { reader: self.reader, primary, capabilities: self.capabilities }.answer(command).await
    }

    /// The query that the primary is to run in place of `sql`, if any.
    async fn rewrite(&mut self, sql: &[u8], is_prepared: bool) -> Result<Option<Vec<u8>>, Error> {
        let query = Query::read(sql, is_prepared)?;
        self.signs.has_read_clock |= query.is_clock();
        // This waits for a slow commit, beside which the server's own snapshot would have no position.
        if let Some(begin) = query.snapshot_start().filter(|_| !is_prepared) {
            self.primary.link.send_command(command::QUERY, begin.as_bytes()).await?;
            self.primary.link.read_answer().await?;
            return Ok(Some(b"DO synod_snapshot()".into()));
        }
        if !query.is_about_binlog() {
            return Ok(None);
        }
        Ok(Some(query.rewrite(self.server.names, &self.server.source.outline().await?)))
    }

    /// Answers a request with an error, unless that is the end of the session.
    async fn fail(&mut self, error: Error) -> Result<(), Error> {
        let mut packet = error.to_packet().ok_or(error)?;
        // A replica stops for good at most errors of its opening queries, though these pass with a fault.
        if self.signs.has_read_clock && PASSING.contains(&packet.code) {
            packet = Error::Unavailable("primary").to_packet().expect("it has a number");
        }
        self.reader.outbox.packet(|out| packet.encode(out));
        self.reader.flush().await
    }

    /// Most of what a reader wants, it has put into variables of its session.
    async fn dump_request(mut self, body: &[u8]) -> Result<(Request, Right), Error> {
        let variables = self.primary.link.select(Request::VARIABLES, self.capabilities).await?.pop();
        let variables = variables.ok_or(Malformed("the primary did not answer with a row"))?;
        let head = self.server.source.outline().await?.head;
        let grants = self.primary.link.select("SHOW GRANTS", self.capabilities).await?;
        let right = Right::from_grants(&Vec::from_iter(grants.into_iter().filter_map(|[it]| it)), head)?;
        self.primary.link.send_command(command::QUIT, &[]).await?;
        Ok((Request::decode(body, variables, &self.primary.greeting.version, self.signs)?, right))
    }
}
