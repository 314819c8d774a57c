//! The input is what a client sends to the real server, over a real socket, before it hangs up.
//! Its first byte says how much help it gets: none, a login, or a login and framing too.
//! The decoders that our own client and router use on a server's packets get the same bytes.

#![no_main]

use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::Duration;

use libfuzzer_sys::fuzz_target;
use synod_config::{Config, Ports};
use synod_fuzz::FIXTURE;
use synod_mysql_protocol::{
    AuthSwitch, Column, Done, Greeting, Prepared, RowFormat, ServerError, capability, command,
};
use synod_telemetry::Metrics;
use synod_types::{ClusterId, MemberId};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

/// An input may ask to wait for a position that never comes.
const TIMEOUT: Duration = Duration::from_millis(200);

static SERVER: LazyLock<SocketAddr> = LazyLock::new(|| {
    let mut config = Config::local(ClusterId(1), MemberId::new(1), 1, Ports(4400));
    (config.tls, config.users, config.database) = (None, Vec::new(), Some("d".into()));
    config.store.sql.set_port(0);
    let server = synod_sql_server::Server::bind(&config).unwrap();
    let address = server.address().unwrap();
    tokio::spawn(async {
        server.serve(FIXTURE.runtime.clone(), &Metrics::new(), std::future::pending()).await
    });
    address
});

fuzz_target!(|input: &[u8]| {
    let Some((&help, rest)) = input.split_first() else { return };
    decode_as_answer(rest);
    FIXTURE.tokio_runtime.block_on(async {
        FIXTURE.tidy().await;
        let mut socket = TcpStream::connect(*SERVER).await.unwrap();
        let (mut from_server, mut to_server) = socket.split();
        let send =
            async { to_server.write_all(&conversation(help, rest)).await.and(to_server.shutdown().await) };
        let receive = async { tokio::io::copy(&mut from_server, &mut tokio::io::sink()).await };
        tokio::time::timeout(TIMEOUT, async { tokio::join!(send, receive) }).await.ok();
    });
});

fn conversation(help: u8, mut input: &[u8]) -> Vec<u8> {
    if help % 4 == 0 {
        return input.to_vec();
    }
    let mut bytes = frame(1, &login(help));
    if help % 4 == 1 {
        return [&bytes, input].concat();
    }
    // Two statements to execute, so that the fuzzer need not discover SQL and the protocol at once.
    for sql in ["SELECT ?, t.* FROM t WHERE a > ? LIMIT ?", "UPDATE t SET c = ?, s = ? WHERE a = 1"] {
        bytes.extend(frame(0, &[&[command::STMT_PREPARE], sql.as_bytes()].concat()));
    }
    while let Some((&length, rest)) = input.split_first() {
        let packet;
        (packet, input) = rest.split_at(rest.len().min(length.into()));
        bytes.extend(frame(0, packet));
    }
    bytes
}

fn login(help: u8) -> Vec<u8> {
    let optional = [capability::DEPRECATE_EOF, capability::SESSION_TRACK, capability::MULTI_STATEMENTS];
    let chosen = (2..).zip(optional).filter(|(bit, _)| help >> bit & 1 == 1).map(|(_, flag)| flag);
    let capabilities = capability::PROTOCOL_41 | capability::SECURE_CONNECTION | chosen.sum::<u32>();
    [&capabilities.to_le_bytes()[..], &[0, 0, 0, 1, 46], &[0; 23], b"user\0", &[0]].concat()
}

fn frame(sequence: u8, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_le_bytes()[..3], &[sequence], payload].concat()
}

fn decode_as_answer(packet: &[u8]) {
    _ = (Greeting::decode(packet), AuthSwitch::decode(packet), Prepared::decode(packet));
    _ = (Done::decode(packet), ServerError::decode(packet));
    if let Ok(column) = Column::decode(packet) {
        let columns = [column.clone(), column];
        for format in [RowFormat::Text, RowFormat::Binary] {
            _ = format.decode_row(&packet[packet.len() / 2..], &columns);
        }
    }
}
