//! From a new socket to a session: greeting, TLS, password, database.
//!
//! The session's role is fixed before the greeting, which announces it. A login that outlasts
//! that role is refused, so whoever was greeted by a primary never gets a replica's session.

use std::net::IpAddr;
use std::sync::Arc;

use synod_config::Access;
use synod_mysql_protocol::{
    AuthSwitch, Challenge, Greeting, Inbox, Login, MAX_PACKET_BYTES, NATIVE_PASSWORD, Stream, capability,
};
use synod_rowstore::Admission;
use synod_sql::{SERVER_VERSION, Session};
use tokio::net::TcpStream;

use crate::errors;
use crate::link::{End, Link};
use crate::server::Shared;
use crate::throttle::Attempt;

/// The most that a client can make the server buffer before it has logged in. A login is a few hundred
/// bytes.
const MAX_LOGIN_BYTES: usize = 16 << 10;

/// Who is connected, and on what terms. It outlasts a change of user.
pub struct Client {
    pub shared: Arc<Shared>,
    pub admission: Admission,
    pub host: IpAddr,
    pub id: u32,
    pub challenge: Challenge,
    /// Whether it has come through a router's port for strong reads.
    pub wants_strong_reads: bool,
}

pub fn new_link(socket: TcpStream) -> Link {
    Link::new(socket, Inbox::new(MAX_LOGIN_BYTES))
}

impl Client {
    /// Greets the client and reads its login. Gives nothing if the connection ended instead. The attempt
    /// is that of the TLS handshake, if there was one.
    pub async fn greet(&mut self, mut link: Link) -> Option<(Link, Login, Option<Attempt>)> {
        let offered = self.offered_capabilities();
        let role = if self.admission.primary().is_some() { Greeting::PRIMARY } else { "" };
        let version = format!("{SERVER_VERSION}{role}");
        let greeting =
            Greeting { version, connection_id: self.id, capabilities: offered, challenge: self.challenge };
        link.outbox.packet(|out| greeting.encode(out));
        link.flush().await.ok()?;

        let (mut first, mut handshake) = (link.receive_exactly().await, None);
        self.wants_strong_reads = first.as_ref().is_ok_and(|it| Login::asks_for_strong_reads(&it.payload));
        if let (Ok(packet), Some(tls)) = (&first, &self.shared.tls)
            && Login::asks_for_tls(&packet.payload)
            && let Stream::Plain(socket) = link.stream
        {
            let (secured, attempt) = tls.accept(socket, self.host).await?;
            (link.stream, handshake) = (Stream::Tls(Box::new(secured.into())), Some(attempt));
            first = link.receive().await;
        }
        match first
            .and_then(|packet| Ok(Login::decode(&packet.payload, offered).map_err(errors::bad_handshake)?))
        {
            Ok(login) => Some((link, login, handshake)),
            Err(end) => link.close(end).await,
        }
    }

    fn offered_capabilities(&self) -> u32 {
        let tls = if self.shared.tls.is_some() { capability::SSL } else { 0 };
        capability::USUAL | capability::FOUND_ROWS | tls
    }

    /// Checks the password, and opens a session in the database that the login names.
    pub async fn log_in(
        &self,
        link: &mut Link,
        mut login: Login,
        handshake: Option<&Attempt>,
    ) -> Result<Session, End> {
        let tls = matches!(link.stream, Stream::Tls(_));
        if self.shared.require_tls && !tls {
            return Err(errors::tls_required().into());
        }
        if login.method != NATIVE_PASSWORD {
            // In a change of user, MariaDB's client library answers the greeting's challenge, whichever it is sent.
            link.outbox.packet(|out| AuthSwitch(self.challenge).encode(out));
            link.flush().await?;
            login.proof = link.receive().await?.payload.into();
        }
        // A router cannot see this queue through TLS. So it backs up into that for handshakes, which a router can see.
        let prolonged = handshake.and_then(Attempt::prolong);
        let attempt = self.shared.denials.attempt(&login.user, self.host, link.stream.socket()).await;
        drop(prolonged);
        let attempt = attempt.ok_or(End::Gone)?;
        let Some(access) = self.authenticate(&login) else {
            self.shared.denials.deny(&login.user, self.host).await;
            return Err(errors::access_denied(&login.user, self.host, !login.proof.is_empty()).into());
        };
        attempt.refund();
        link.inbox.set_limit(MAX_PACKET_BYTES);

        let (user, host) = (login.user.into(), self.host.to_string());
        let who = synod_sql::Login { user, access, host, connection_id: self.id };
        let mut session =
            Session::open(self.shared.runtime.clone(), self.admission.clone(), who, &self.shared.sessions);
        if self.wants_strong_reads {
            session.read_latest_by_default();
        }
        link.attach(&session);
        if let Some(database) = &login.database {
            session.use_database(database.as_bytes()).await.map_err(|error| errors::from_sql(&error))?;
        } else if let Some(database) = &self.shared.default_database {
            // The default database need not exist yet, since someone has to log in to create it.
            let _ = session.use_database(database.as_bytes()).await;
        }
        if self.admission.is_over() {
            return Err(errors::recovering().into());
        }
        Ok(session)
    }

    /// What the client may do, if it knows the password.
    fn authenticate(&self, login: &Login) -> Option<Access> {
        if self.shared.users.is_empty() {
            return Some(Access::Admin);
        }
        let user = self.shared.users.iter().find(|user| user.name == login.user);
        // An unknown name costs the same work as a known one.
        let proved =
            self.challenge.is_answered_by(&login.proof, user.map_or([0; 20], |user| user.password_hash.0));
        user.filter(|_| proved).map(|user| user.access)
    }
}
