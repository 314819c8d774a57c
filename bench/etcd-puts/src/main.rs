//! Puts new keys into etcd as fast as it answers, over its own gRPC interface, and prints the rate
//! and latency as JSON. The one message that it sends is simple enough to write by hand.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::{BufMut, Bytes};
use clap::Parser;
use h2::client::SendRequest;
use hdrhistogram::Histogram;
use rand::RngCore;
use tokio::net::TcpStream;
use tokio::task::JoinSet;

const VALUE_BYTES: usize = 256;

/// Clients share connections, as in etcd's own benchmark. This many stay under its stream limit.
const CLIENTS_PER_CONNECTION: usize = 64;

#[derive(Parser)]
struct Args {
    /// The leader's `host:port`
    address: String,
    /// How many puts are in flight
    #[arg(long)]
    clients: usize,
    /// How long to go on
    #[arg(long)]
    seconds: f64,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let args = Args::parse();
    let mut connections = Vec::new();
    for _ in 0..args.clients.div_ceil(CLIENTS_PER_CONNECTION) {
        connections.push(connect(&args.address).await?);
    }

    let began = Instant::now();
    let (end, mut clients) = (began + Duration::from_secs_f64(args.seconds), JoinSet::new());
    for connection in connections.iter().cycle().take(args.clients) {
        clients.spawn(put_until(connection.clone(), end));
    }
    let mut microseconds = Histogram::<u64>::new(3)?;
    for latencies in clients.join_all().await {
        latencies?.into_iter().try_for_each(|latency| microseconds.record(latency))?;
    }

    let (committed, at) =
        (microseconds.len(), |quantile| microseconds.value_at_quantile(quantile) as f64 / 1e3);
    let (rate, p50, p99) = (committed as f64 / began.elapsed().as_secs_f64(), at(0.5), at(0.99));
    println!(r#"{{"committed": {committed}, "rate": {rate}, "p50_ms": {p50}, "p99_ms": {p99}}}"#);
    Ok(())
}

async fn connect(address: &str) -> Result<SendRequest<Bytes>> {
    let socket = TcpStream::connect(address).await.with_context(|| format!("no etcd at {address}"))?;
    socket.set_nodelay(true)?;
    let (requests, connection) = h2::client::handshake(socket).await?;
    tokio::spawn(connection);
    Ok(requests)
}

/// Returns each put's latency in microseconds.
async fn put_until(mut connection: SendRequest<Bytes>, end: Instant) -> Result<Vec<u64>> {
    let mut latencies = Vec::new();
    while let Some(sent) = Some(Instant::now()).filter(|&now| now < end) {
        let head = http::Request::post("http://etcd/etcdserverpb.KV/Put")
            .header("content-type", "application/grpc")
            .header("te", "trailers");
        connection = connection.ready().await?;
        let (answer, mut body) = connection.send_request(head.body(())?, false)?;
        body.send_data(put_request(), true)?;

        let (head, mut answer) = answer.await?.into_parts();
        while let Some(data) = answer.data().await {
            answer.flow_control().release_capacity(data?.len())?;
        }
        let status = answer.trailers().await?.unwrap_or(head.headers);
        ensure!(status.get("grpc-status").is_some_and(|code| code == "0"), "etcd refused a put: {status:?}");
        latencies.push(sent.elapsed().as_micros() as u64);
    }
    Ok(latencies)
}

/// A gRPC frame with a `PutRequest`: field 1 is the key, and field 2 the value.
fn put_request() -> Bytes {
    let (key, mut value) = (format!("{:016x}", rand::random::<u64>()), [0; VALUE_BYTES]);
    rand::rng().fill_bytes(&mut value);
    let value_length = [VALUE_BYTES as u8 | 0x80, (VALUE_BYTES >> 7) as u8];
    let message = [&[0x0a, key.len() as u8], key.as_bytes(), &[0x12], &value_length, &value].concat();
    let mut frame = vec![0]; // Not compressed.
    frame.put_u32(message.len() as u32);
    frame.extend(message);
    frame.into()
}
