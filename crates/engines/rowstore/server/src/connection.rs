//! Serves one connection: it logs the client in, answers its requests in order, and closes.

use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;

use synod_config::Access;
use synod_mysql_protocol::{
    Challenge, Login, Malformed, Packet, PendingLogin, Reader, RowFormat, ServerError, capability, command,
};
use synod_net::Call;
use synod_sql::Session;
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::errors;
use crate::link::{End, Link};
use crate::login::{Client, new_link};
use crate::server::Shared;
use crate::sink::AnswerWriter;
use crate::statements::Statements;

struct Connection {
    client: Client,
    link: Link,
    session: Session,
    statements: Statements,
    capabilities: u32,
    _permit: SessionPermit,
}

/// A session's share of `store.max_connections`.
struct SessionPermit {
    _among_all: OwnedSemaphorePermit,
    _among_ordinary: Option<OwnedSemaphorePermit>,
    _among_read_only: Option<OwnedSemaphorePermit>,
}

impl SessionPermit {
    fn take(client: &Client, access: Access) -> Result<Self, ServerError> {
        let take = |permits: &Arc<Semaphore>| {
            permits.clone().try_acquire_owned().map_err(|_| {
                if access != Access::ReadOnly {
                    client.shared.runtime.note_refused_login();
                }
                errors::too_many_connections()
            })
        };
        let is_rationed = access == Access::ReadOnly && client.admission.primary().is_some();
        Ok(Self {
            _among_read_only: is_rationed.then(|| take(&client.shared.read_only_permits)).transpose()?,
            _among_ordinary: (access != Access::Admin)
                .then(|| take(&client.shared.ordinary_permits))
                .transpose()?,
            _among_all: take(&client.shared.permits)?,
        })
    }
}

pub async fn run(
    shared: Arc<Shared>,
    socket: TcpStream,
    host: IpAddr,
    id: u32,
    mut pending_login: PendingLogin,
    mut call: Call,
) {
    // The future is boxed, so that an open connection does not keep the memory that a TLS handshake
    // needs.
    let opened = pending_login.run(Box::pin(open(shared.clone(), socket, host, id, &mut call))).await;
    drop((pending_login, call));
    let Some(Some(mut connection)) = opened else { return };
    let end = loop {
        if let Err(end) = connection.serve_session().await {
            break end;
        }
    };
    // The session's locks and its hold on the store are released first, because the client may be slow to
    // read.
    let Connection { mut link, client, session, statements, _permit: permit, .. } = connection;
    drop((client, session, statements));
    let said = link.conclude(end).await;
    drop(permit);
    // If too many sockets are waiting to close already, this one is closed at once, and its client may
    // miss the last answers.
    if said.is_ok()
        && let Ok(_room) = shared.closing.try_acquire()
    {
        link.hang_up().await;
    }
}

async fn open(
    shared: Arc<Shared>,
    socket: TcpStream,
    host: IpAddr,
    id: u32,
    call: &mut Call,
) -> Option<Connection> {
    let mut link = new_link(socket);
    let admission = shared.runtime.admit().ok().filter(|it| !it.is_ending());
    // During a failover routers call and hang up until they are greeted by a primary.
    if admission.as_ref().is_none_or(|it| it.primary().is_none()) {
        call.excuse();
    }
    let Some(admission) = admission else {
        link.outbox.packet(|out| errors::recovering().encode(out));
        return link.close(End::Answered).await;
    };
    let mut client =
        Client { shared, admission, host, id, wants_strong_reads: false, challenge: Challenge::random() };
    let (mut link, login, handshake) = client.greet(link).await?;
    let capabilities = login.capabilities;
    let admitted = client.log_in(&mut link, login, handshake.as_ref()).await.and_then(|session| {
        call.trust();
        if let Some(handshake) = handshake {
            handshake.refund();
        }
        let permit = SessionPermit::take(&client, session.access())?;
        Ok((session, permit))
    });
    match admitted {
        Ok((session, _permit)) => Some(Connection {
            client,
            link,
            session,
            statements: Statements::default(),
            capabilities,
            _permit,
        }),
        Err(end) => {
            drop(client);
            link.close(end).await
        }
    }
}

impl Connection {
    /// Confirms the login and answers requests. Returns `Ok` when another user has logged in.
    async fn serve_session(&mut self) -> Result<(), End> {
        self.acknowledge();
        let mut closing = pin!(self.session.closing());
        subscribe(closing.as_mut()).await;
        let mut at_work = None;
        while !self.session.must_close() {
            // The last request's answer, a commit's OK included, has only been buffered. It leaves here.
            self.session.rest();
            self.link.flush().await?;
            let Some(request) = self.next_request().await? else { break };
            if let Some((&command::CHANGE_USER, body)) = request.payload.split_first() {
                return Box::pin(self.change_user(body)).await;
            }
            at_work = at_work.or_else(|| self.client.admission.begin_work());
            if at_work.is_none() {
                // The primary is handing over. A pool that tests this connection should open another.
                if request.payload.first() == Some(&command::PING) {
                    return Err(End::Answered);
                }
                Box::pin(self.client.admission.ended()).await;
            }
            self.answer(&request.payload).await?;
            at_work = at_work.filter(|_| self.session.status().in_transaction);
        }

        // The session must close. Read all that the client has sent before answering any of it, or a
        // client that retries at each error would keep the connection open for ever.
        self.link.gather().await;
        loop {
            self.link.flush().await?;
            let request = self.link.buffered()?.ok_or(End::Answered)?;
            Box::pin(self.answer(&request.payload)).await?;
        }
    }

    /// Waits for a request, or until the session must close.
    async fn next_request(&mut self) -> Result<Option<Packet>, End> {
        let Self { link, session, .. } = self;
        let (mut request, mut fenced) = (pin!(link.receive()), pin!(session.fenced()));
        poll_fn(|context| match request.as_mut().poll(context) {
            Poll::Pending if fenced.as_mut().poll(context).is_ready() || session.must_close() => {
                Poll::Ready(Ok(None))
            }
            polled => polled.map_ok(Some),
        })
        .await
    }

    async fn answer(&mut self, request: &[u8]) -> Result<(), End> {
        let multi_statements = self.capabilities & capability::MULTI_STATEMENTS != 0;
        let Self { link, session, statements, capabilities, .. } = self;
        let handled = match request.split_first() {
            Some((&command::QUERY, sql)) => {
                let mut answer = AnswerWriter::new(link, *capabilities, RowFormat::Text);
                session.query(sql, multi_statements, &mut answer).await;
                return answer.finish();
            }
            Some((&command::STMT_EXECUTE, body)) => {
                let mut answer = AnswerWriter::new(link, *capabilities, RowFormat::Binary);
                let started = statements.execute(body, session, &mut answer).await;
                answer.finish()?;
                started
            }
            Some((&command::QUIT, _)) => return Err(End::Gone),
            Some((&command, body)) => Box::pin(self.answer_other(command, body)).await,
            None => Err(errors::malformed(Malformed("the request is empty"))),
        };
        if let Err(error) = handled {
            self.link.error(&error);
        }
        Ok(())
    }

    async fn answer_other(&mut self, command: u8, body: &[u8]) -> Result<(), ServerError> {
        let Self { link, session, statements, capabilities, .. } = self;
        let mut answer = AnswerWriter::new(link, *capabilities, RowFormat::Text);
        let refused = |error| errors::from_sql(&error);
        match command {
            command::STMT_PREPARE => statements.prepare(body, session, &mut answer).await?,
            // The protocol has no answer to these two commands.
            command::STMT_SEND_LONG_DATA => statements.add_long_data(body, session),
            command::STMT_CLOSE => statements.close(body),
            command::STMT_RESET => {
                statements.reset(body)?;
                answer.acknowledge(session.status());
            }
            command::PING => answer.acknowledge(session.status()),
            command::INIT_DB => {
                session.use_database(body).await.map_err(refused)?;
                answer.acknowledge_database(session.status(), body);
            }
            command::RESET_CONNECTION => {
                session.reset();
                statements.clear();
                answer.acknowledge(session.status());
            }
            command::SET_OPTION => {
                match Reader(body).u16().map_err(errors::malformed)? {
                    0 => *capabilities |= capability::MULTI_STATEMENTS,
                    1 => *capabilities &= !capability::MULTI_STATEMENTS,
                    _ => return Err(errors::unknown_command(command)),
                }
                answer.end_list(session.status());
            }
            command::FIELD_LIST => {
                let columns = session.table_columns(Reader(body).terminated()).await.map_err(refused)?;
                answer.field_list(&columns, session.status());
            }
            command::STATISTICS => link.outbox.packet(|out| out.extend(b"See `synod status` and /metrics")),
            _ => return Err(errors::unknown_command(command)),
        }
        Ok(())
    }

    /// A failure ends the connection, so that nobody carries on as the former user.
    async fn change_user(&mut self, body: &[u8]) -> Result<(), End> {
        let mut login = Login::decode_change(body, self.capabilities).map_err(errors::malformed)?;
        self.session.reset();
        self.statements.clear();
        if self.capabilities & capability::PLUGIN_AUTH != 0 {
            // Asks again, since some clients have not kept the challenge.
            login.method.clear();
        }
        self.session = self.client.log_in(&mut self.link, login, None).await?;
        Ok(())
    }

    fn acknowledge(&mut self) {
        AnswerWriter::new(&mut self.link, self.capabilities, RowFormat::Text)
            .acknowledge(self.session.status());
    }
}

/// Polls `event` once, so that this task is woken when it happens. Waiting for it afresh around every
/// request would make all sessions contend for one lock.
async fn subscribe(mut event: Pin<&mut impl Future>) {
    let once = poll_fn(|context| Poll::Ready(event.as_mut().poll(context).is_ready()));
    tokio::task::coop::unconstrained(once).await;
}
