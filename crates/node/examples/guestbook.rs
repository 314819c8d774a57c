//! A guestbook, replicated through the client library: `cargo run --release --example guestbook`.
//!
//! It starts three log nodes, and plays one failover. Member 1 commits two lines and crashes with
//! a third that only it has. Member 2 takes over. Member 1 returns and discards that line.

use std::net::TcpListener;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use synod_client::{Attachment, Client, Credentials, Event, Identity, Lease, Report};
use synod_config::{Config, ConfigFile, Ports};
use synod_types::{BatchBuilder, ClusterId, Epoch, MemberId, Outcome, Position, TxnId};

/// The engine: line N is the transaction at position N.
struct Guestbook {
    log: Client,
    lines: Vec<String>,
    /// The epoch in which it last wrote lines of its own. A real engine keeps this on disk.
    led: Option<Epoch>,
}

/// What only the primary has.
struct Pen {
    attachment: Attachment,
    lease: Lease,
    batches: BatchBuilder,
}

impl Guestbook {
    fn position(&self) -> Position {
        Position(self.lines.len() as u64)
    }

    /// Before anything else: delete what was never agreed, then catch up.
    async fn rejoin(&mut self) -> Result<()> {
        if let Some(epoch) = self.led {
            let unagreed = self.log.unagreed(epoch, self.position()).await?;
            if !unagreed.is_empty() {
                let discarded = self.lines.split_off(unagreed.start().previous().0 as usize);
                println!("discarded {discarded:?}");
            }
            self.led = None;
        }
        self.follow_to(self.log.confirm().await?).await
    }

    async fn follow_to(&mut self, target: Position) -> Result<()> {
        let mut subscription = self.log.subscribe(self.position()).await?;
        while self.position() < target {
            for txn in subscription.next().await?.txns() {
                self.lines.push(String::from_utf8(txn.payload.to_vec())?);
            }
        }
        Ok(())
    }

    async fn become_primary(&mut self) -> Result<Pen> {
        let mut attachment = self.log.attach().await?;
        // Nothing of ours is on disk, so the log must keep everything.
        let report = Report { applied: self.position(), ..Report::default() };
        let lease = attachment.acquire(|| report).await?;
        self.follow_to(lease.tip().position).await?;
        self.led = Some(lease.epoch());
        Ok(Pen { attachment, batches: BatchBuilder::new(lease.epoch(), lease.tip()), lease })
    }

    /// Sequences a line. Nobody may be shown it until it is committed.
    fn write(&mut self, pen: &mut Pen, line: &str) -> TxnId {
        self.lines.push(line.into());
        pen.batches.push(self.position().0, line.as_bytes()).id
    }
}

impl Pen {
    /// Sends what was written, and waits until a majority holds it.
    async fn commit(&mut self) -> Result<()> {
        let batch = self.batches.take().context("nothing was written")?;
        let last = batch.through().position;
        self.lease.renew();
        self.lease.append(batch)?;
        loop {
            match self.attachment.next().await? {
                Event::Chosen { through, .. } if through >= last => return Ok(()),
                Event::Closed { at, .. } => bail!("deposed: lines after {at} were refused"),
                _ => {}
            }
        }
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let [mut one, mut two, _] =
        start_log(folder.path())?.map(|log| Guestbook { log, lines: vec![], led: None });
    while one.log.status().await.and(two.log.status().await).is_err() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }

    let mut pen = one.become_primary().await?;
    let kept = one.write(&mut pen, "Ada was here");
    one.write(&mut pen, "So was Grace");
    pen.commit().await?;
    let lost = one.write(&mut pen, "Edsger never pressed send");
    drop(pen);
    println!("member 1 crashed with {:?}", one.lines);

    let mut pen = two.become_primary().await?;
    two.write(&mut pen, "Leslie took over");
    pen.commit().await?;

    one.rejoin().await?;
    println!("member 1 has {:?}\nmember 2 has {:?}", one.lines, two.lines);
    ensure!(one.lines == two.lines && one.lines.len() == 3);
    for (id, expected) in [(kept, Outcome::Committed), (lost, Outcome::Aborted)] {
        let outcome = one.log.outcome(id, Duration::from_secs(5)).await?;
        println!("transaction {id} is {outcome}");
        ensure!(outcome == expected);
    }
    Ok(())
}

/// Three log nodes inside this process. In earnest each is a `synod log` on its own machine.
fn start_log(folder: &Path) -> Result<[Client; 3]> {
    let (cluster, members) = (ClusterId(1), [1, 2, 3].map(MemberId::new));
    let free = |ports: &Ports| members.iter().all(|&member| TcpListener::bind(ports.log(member)).is_ok());
    let ports = (4500..5000).step_by(50).map(Ports).find(free).context("no free ports")?;
    for member in members {
        let mut config = Config::local(cluster, member, 3, ports).rooted_at(&folder.join(member.to_string()));
        config.log.metrics = None;
        synod_node::create(&config)?;
        tokio::spawn(synod_node::run(config, std::future::pending()));
    }
    let credentials = |member| Credentials::plaintext(cluster, Identity::Member(member));
    Ok(members.map(|member| Client::new(credentials(member), ports.log(member).to_string())))
}

#[test]
fn the_guestbook_survives_a_failover() {
    main().unwrap();
}
