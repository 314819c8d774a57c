//! Lets the general tests, which use a MySQL client, talk to PostgreSQL.
//!
//! Each connection to a bridge is one session of a stock PostgreSQL driver. Requests go through as they are, apart from
//! [`LATEST`]. An error gets the MySQL number that means the same, and silence stays silence.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::pin::pin;

use futures_util::TryStreamExt;
use parking_lot::Mutex;
use synod_mysql_protocol::{
    Challenge, Column, Done, Greeting, Inbox, MAX_PACKET_BYTES, Outbox, RowFormat, ServerError, Stream,
    Value, capability, column_type, command, status,
};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio_postgres::error::DbError;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

use super::{BACKGROUND, DATABASE, PASSWORD, USER};

/// A session on PostgreSQL asks for strong reads as it begins. So before this statement, the bridge logs in again.
pub const LATEST: &str = "SET synod_test.reads = 'latest'";

/// The address of a bridge to `server`.
pub fn bridge_to(server: SocketAddr) -> SocketAddr {
    static BRIDGES: Mutex<BTreeMap<SocketAddr, SocketAddr>> = Mutex::new(BTreeMap::new());
    *BRIDGES.lock().entry(server).or_insert_with(|| {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        listener.set_nonblocking(true).unwrap();
        BACKGROUND.spawn(async move {
            let listener = TcpListener::from_std(listener).unwrap();
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(serve(socket, server));
            }
        });
        address
    })
}

/// The server's error, or none if the connection is lost.
struct Failure(Option<Box<DbError>>);

impl From<tokio_postgres::Error> for Failure {
    fn from(error: tokio_postgres::Error) -> Self {
        Self(error.as_db_error().cloned().map(Box::new))
    }
}

/// The task ends with the connection.
async fn log_in(address: SocketAddr, options: &str) -> Result<(Client, JoinHandle<()>), Failure> {
    let socket = TcpStream::connect(address).await.map_err(|_| Failure(None))?;
    socket.set_nodelay(true).map_err(|_| Failure(None))?;
    let mut login = tokio_postgres::Config::new();
    let (client, connection) = login
        .user(USER)
        .password(PASSWORD)
        .dbname(DATABASE)
        .options(options)
        .connect_raw(socket, NoTls)
        .await?;
    Ok((client, tokio::spawn(async { drop(connection.await) })))
}

struct Caller {
    stream: Stream,
    inbox: Inbox,
    outbox: Outbox,
}

/// Returns once either side has gone.
async fn serve(socket: TcpStream, server: SocketAddr) -> Option<()> {
    socket.set_nodelay(true).ok()?;
    let mut caller = Caller {
        stream: Stream::Plain(socket),
        inbox: Inbox::new(MAX_PACKET_BYTES),
        outbox: Outbox::default(),
    };
    match log_in(server, "").await {
        Ok((client, closed)) => caller.relay(client, server, closed).await,
        Err(error) => {
            caller.put_error(error)?;
            caller.flush().await
        }
    }
}

impl Caller {
    async fn relay(
        &mut self,
        mut client: Client,
        server: SocketAddr,
        mut closed: JoinHandle<()>,
    ) -> Option<()> {
        let (version, capabilities) = ("bridge".into(), capability::USUAL);
        self.outbox.packet(|out| {
            Greeting { version, connection_id: 0, capabilities, challenge: Challenge::random() }.encode(out)
        });
        self.flush().await?;
        self.receive().await?;
        self.outbox.packet(|out| Done::default().encode(capabilities, out));
        let mut reads_latest = false;
        loop {
            self.flush().await?;
            let request = tokio::select! {
                request = self.receive() => request?,
                _ = &mut closed => return None,
            };
            let sql = str::from_utf8(request.strip_prefix(&[command::QUERY])?).unwrap();
            let answer = async {
                if sql.starts_with(LATEST) && !reads_latest {
                    (client, closed) = log_in(server, "-c synod.strong_reads=on").await?;
                    reads_latest = true;
                }
                self.put_results(&client, sql).await
            };
            if let Err(error) = answer.await {
                self.put_error(error)?;
            }
        }
    }

    async fn flush(&mut self) -> Option<()> {
        self.stream.send(&mut self.outbox).await.ok()
    }

    async fn receive(&mut self) -> Option<Vec<u8>> {
        loop {
            if let Some(packet) = self.inbox.next_packet().unwrap() {
                self.outbox.set_sequence(packet.next_sequence);
                return Some(packet.payload.into());
            }
            self.stream.receive(&mut self.inbox).await.ok()?;
        }
    }

    async fn put_results(&mut self, client: &Client, sql: &str) -> Result<(), Failure> {
        let (mut messages, kind) = (pin!(client.simple_query_raw(sql).await?), column_type::VAR_STRING);
        let (mut has_columns, mut changed) = (false, None);
        loop {
            let next = messages.try_next().await;
            // The end of a result says whether anything follows.
            if let Some(affected_rows) = changed.take() {
                let status = if matches!(next, Ok(None)) { 0 } else { status::MORE_RESULTS };
                let encode = if std::mem::take(&mut has_columns) { Done::encode_end } else { Done::encode };
                self.outbox.packet(|out| {
                    encode(&Done { affected_rows, status, ..Done::default() }, capability::USUAL, out)
                });
            }
            match next? {
                None => return Ok(()),
                Some(SimpleQueryMessage::RowDescription(columns)) => {
                    has_columns = true;
                    self.outbox.packet(|out| out.push(columns.len() as u8));
                    for column in columns.iter() {
                        self.outbox.packet(|out| {
                            Column { name: column.name(), kind, ..Column::default() }.encode(out)
                        });
                    }
                }
                Some(SimpleQueryMessage::Row(row)) => self.outbox.packet(|out| {
                    let start = RowFormat::Text.begin_row(row.len(), out);
                    for at in 0..row.len() {
                        let value = row.get(at).map_or(Value::Null, |text| Value::Bytes(text.as_bytes()));
                        RowFormat::Text.put_value(start, at, kind, value, out);
                    }
                }),
                Some(SimpleQueryMessage::CommandComplete(count)) => changed = Some(count),
                Some(other) => panic!("the driver has a new kind of message: {other:?}"),
            }
        }
    }

    /// Gives `None` if the server has ended the session, which says nothing of a commit.
    fn put_error(&mut self, error: Failure) -> Option<()> {
        let error = error.0?;
        let number = match error.code().code() {
            "57P01" | "57P02" => return None,
            "08007" if error.message().contains("57P01") => return None,
            "08007" => 1180,
            "53100" | "53300" | "57P03" => 1040,
            "25006" => 1290,
            "55P03" => 1205,
            "40001" => 1020,
            "40P01" => 1213,
            _ => 1105,
        };
        self.outbox.packet(|out| ServerError::new(number, error.code().code(), error.message()).encode(out));
        Some(())
    }
}
