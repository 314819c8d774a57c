//! MySQL's protocol, in which the store speaks first, and its greeting tells its role.

use std::io;

use synod_mysql_protocol::{Greeting, Inbox, Login, Outbox, ServerError, Stream};
use synod_types::MemberId;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use super::{LoginAnswer, Protocol, Refusal};

/// The largest greeting that is accepted. A real one has about a hundred bytes.
const MAX_GREETING_BYTES: usize = 1024;

/// The protocol of the row store and of MariaDB.
pub struct MySql;

impl Protocol for MySql {
    async fn probe(&self, _: MemberId, store: TcpStream) -> Option<(TcpStream, Vec<u8>)> {
        read_greeting(store, Greeting::is_of_primary).await
    }

    async fn probe_replica(&self, store: TcpStream) -> Option<(TcpStream, Vec<u8>)> {
        read_greeting(store, |greeting| Greeting::decode(greeting).is_ok() && !Greeting::is_behind(greeting))
            .await
    }

    fn ask_for_strong_reads(&self, request: &mut [u8]) {
        if let [_, _, _, _, payload @ ..] = request {
            Login::ask_for_strong_reads(payload);
        }
    }

    async fn refuse(&self, client: &mut TcpStream, why: Refusal) -> io::Result<Option<Vec<u8>>> {
        let error = ServerError::new(1040, "08004", why.message());
        client.write_all(&first_packet(|out| error.encode(out))).await.map(|()| None)
    }

    fn is_whole_request(&self, _: usize, bytes: &[u8]) -> bool {
        matches!(bytes, &[a, b, c, _, ref rest @ ..] if rest.len() >= u32::from_le_bytes([a, b, c, 0]) as usize)
    }

    fn read_answer(&self, round: usize, answer: &[u8]) -> LoginAnswer {
        match answer {
            // The store asks for the password again, by another method.
            [_, _, _, 2, 0xfe, ..] if round == 0 => LoginAnswer::AsksAgain,
            [0x16, 0x03, ..] => LoginAnswer::Encrypted,
            _ => LoginAnswer::Final,
        }
    }
}

/// Gives the connection and its greeting, if that `is_wanted`.
async fn read_greeting(store: TcpStream, is_wanted: fn(&[u8]) -> bool) -> Option<(TcpStream, Vec<u8>)> {
    let (mut stream, mut inbox) = (Stream::Plain(store), Inbox::new(MAX_GREETING_BYTES));
    let greeting = loop {
        match inbox.next_packet().ok()? {
            Some(packet) => break packet.payload,
            None => stream.receive(&mut inbox).await.ok()?,
        }
    };
    let Stream::Plain(store) = stream else { return None };
    is_wanted(&greeting).then(|| (store, first_packet(|out| out.extend(&greeting))))
}

fn first_packet(payload: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut outbox = Outbox::default();
    outbox.packet(payload);
    outbox.bytes().to_vec()
}
