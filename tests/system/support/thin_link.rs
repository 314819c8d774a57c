//! A slow way to a log node, for one tool alone.

use std::net::SocketAddr;
use std::time::Duration;

use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

/// Listens for callers of `target`, and passes on what that sends at no more than 40 kB/s.
pub async fn thin_link_to(target: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let relay = move |caller: TcpStream| async move {
        let (mut from_caller, mut to_caller) = caller.into_split();
        let (mut from_target, mut to_target) = TcpStream::connect(target).await?.into_split();
        tokio::spawn(async move { io::copy(&mut from_caller, &mut to_target).await });
        let mut piece = [0; 2000];
        while let count @ 1.. = from_target.read(&mut piece).await? {
            to_caller.write_all(&piece[..count]).await?;
            tokio::time::sleep(Duration::from_micros(25) * count as u32).await;
        }
        io::Result::Ok(())
    };
    tokio::spawn(async move {
        while let Ok((caller, _)) = listener.accept().await {
            tokio::spawn(relay(caller));
        }
    });
    address
}
