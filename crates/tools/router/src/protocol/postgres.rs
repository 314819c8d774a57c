//! PostgreSQL's protocol, in which the client speaks first.
//!
//! A request to cancel a statement comes on a connection of its own. It is relayed like a login, and so reaches the primary
//! that has the session. After a failover it reaches one that does not know its key, and has no effect. From the readers' port,
//! from a full router, or while no primary takes connections, it goes to every member.

use std::io;
use std::time::Duration;

use synod_postgres_shared::probe;
use synod_types::MemberId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::{LoginAnswer, Protocol, Refusal};

const VERSION_3: u32 = 3 << 16;
/// These take the place of the version, and ask for TLS and for GSSAPI.
const ENCRYPTION_REQUESTS: [u32; 2] = [1234 << 16 | 5679, 1234 << 16 | 5680];
const CANCEL_REQUEST: u32 = 1234 << 16 | 5678;
/// The server takes no longer first message, and its errors at that stage are shorter.
const MOST_MESSAGE_BYTES: u32 = 10_000;
/// Two refusals of encryption, and the two challenges of SCRAM.
const MOST_ROUNDS: usize = 4;
/// How long a client that is being turned away gets to send its first message.
const FIRST_MESSAGE_WITHIN: Duration = Duration::from_secs(1);
const TLS_HANDSHAKE: u8 = 0x16;
const TOO_MANY_CONNECTIONS: &[u8; 5] = b"53300";
const CANNOT_CONNECT_NOW: &[u8; 5] = b"57P03";

/// The protocol of PostgreSQL.
pub struct Postgres;

impl Protocol for Postgres {
    /// A server that is the primary stays so until it is stopped. So if a later connection finds it to be, `store` either
    /// leads to a primary too or is dead.
    async fn probe(&self, _: MemberId, store: TcpStream) -> Option<(TcpStream, Vec<u8>)> {
        let code = &ask_for_role(&store).await?;
        // A server that is full cannot say. Its client should hear that, and a request to cancel must still get through.
        (code == probe::IS_PRIMARY || code == TOO_MANY_CONNECTIONS).then_some((store, Vec::new()))
    }

    async fn probe_replica(&self, mut store: TcpStream) -> Option<(TcpStream, Vec<u8>)> {
        (ask_for_role(&store).await? == probe::IS_REPLICA).then_some(())?;
        store.write_u8(probe::STRONG_READS).await.ok().map(|()| (store, Vec::new()))
    }

    fn is_for_another_session(&self, request: &[u8]) -> bool {
        request.get(4..8) == Some(&CANCEL_REQUEST.to_be_bytes())
    }

    async fn refuse(&self, client: &mut TcpStream, why: Refusal) -> io::Result<Option<Vec<u8>>> {
        // A client shows an error only once it has sent its login.
        let hear_login = async {
            for _ in 0..=ENCRYPTION_REQUESTS.len() {
                let body = read_body(client).await?;
                if !ENCRYPTION_REQUESTS.iter().any(|request| body == request.to_be_bytes()) {
                    return Ok(with_length(&body));
                }
                client.write_all(b"N").await?;
            }
            io::Result::Ok(Vec::new())
        };
        let request = timeout(FIRST_MESSAGE_WITHIN, hear_login).await??;
        if self.is_for_another_session(&request) {
            return Ok(Some(request));
        }
        let code = if why == Refusal::Full { TOO_MANY_CONNECTIONS } else { CANNOT_CONNECT_NOW };
        let fields = [&b"SFATAL\0VFATAL\0C"[..], code, b"\0M", why.message().as_bytes(), b"\0\0"].concat();
        client.write_all(&[&b"E"[..], &with_length(&fields)].concat()).await.map(|()| None)
    }

    fn is_whole_request(&self, _: usize, bytes: &[u8]) -> bool {
        let message = match bytes {
            [TLS_HANDSHAKE, ..] => return true,
            // The messages before the login begin with their length, and later ones with a letter.
            [0, ..] | [] => bytes,
            [_, rest @ ..] => rest,
        };
        message.first_chunk().is_some_and(|length| message.len() >= u32::from_be_bytes(*length) as usize)
    }

    fn read_answer(&self, round: usize, answer: &[u8]) -> LoginAnswer {
        match answer {
            b"S" | [TLS_HANDSHAKE, ..] => LoginAnswer::Encrypted,
            // That is a refusal of encryption, or a challenge of SCRAM.
            b"N" | [b'R', _, _, _, _, 0, 0, 0, 10 | 11, ..] if round < MOST_ROUNDS => LoginAnswer::AsksAgain,
            _ => LoginAnswer::Final,
        }
    }
}

/// The code with which the server behind `store` answers the [`probe`].
async fn ask_for_role(store: &TcpStream) -> Option<Vec<u8>> {
    let mut other = TcpStream::connect(store.peer_addr().ok()?).await.ok()?;
    let login = [&VERSION_3.to_be_bytes()[..], b"user\0", probe::USER.as_bytes(), b"\0\0"].concat();
    other.write_all(&with_length(&login)).await.ok()?;
    if other.read_u8().await.ok()? != b'E' {
        return None;
    }
    let fields = read_body(&mut other).await.ok()?;
    fields.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(b"C")).map(Vec::from)
}

fn with_length(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32 + 4).to_be_bytes()[..], body].concat()
}

async fn read_body(stream: &mut TcpStream) -> io::Result<Vec<u8>> {
    let length = stream.read_u32().await?.checked_sub(4).filter(|&length| length <= MOST_MESSAGE_BYTES);
    let mut body = vec![0; length.ok_or(io::ErrorKind::InvalidData)? as usize];
    stream.read_exact(&mut body).await.map(|_| body)
}
