//! The runtime, with an engine that does what the traits ask and no more, or that goes wrong.

#[path = "../examples/guestbook/engine.rs"]
mod guestbook;

use std::collections::HashMap;
use std::io;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use synod_config::{Config, ConfigFile, Ports};
use synod_runtime::{Admission, Closed, Engine, Fault, NoBinlog, Role, Runtime, WaitError};
use synod_telemetry::Metrics;
use synod_types::{Batch, ClusterId, Epoch, MemberId, Position, Tip, codec};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use self::guestbook::{Guestbook, GuestbookTerm, Lines, Writer};

const PATIENCE: Duration = Duration::from_secs(30);

/// What one member's engine runs before it applies a batch.
type Mishap = Arc<Mutex<Box<dyn FnMut(&Batch) -> Result<(), Fault> + Send>>>;

/// By the store's folder, because that is all that an engine knows of when it is opened.
static MISHAPS: LazyLock<Mutex<HashMap<PathBuf, Mishap>>> = LazyLock::new(Mutex::default);

/// Where checkpoints keep their lines, and a folder of theirs that holds nothing.
const NESTED: &str = "shelf/book";
const EMPTY: &str = "shelf/empty";

/// On the 500 ports from this one on, making a checkpoint takes longer than a recipient waits for a silent donor.
const SLOW_FROM_PORT: u16 = 7000;

/// A guestbook that meets its member's mishap, and whose checkpoints have subfolders.
#[derive(Clone)]
struct Awkward {
    book: Guestbook,
    mishap: Mishap,
    is_slow: bool,
}

fn mishap_of(config: &Config) -> Mishap {
    let mut mishaps = MISHAPS.lock();
    mishaps
        .entry(config.store.dir.clone())
        .or_insert_with(|| Arc::new(Mutex::new(Box::new(|_| Ok(())))))
        .clone()
}

impl Engine for Awkward {
    const NAME: &str = "guestbook";

    type Term = GuestbookTerm;
    type Writer = Writer;
    type Snapshot = Lines;
    type Binlog = NoBinlog;

    fn open(dir: &Path, config: &Config) -> Result<Self, Fault> {
        let (nested, mishap) = (dir.join(NESTED), mishap_of(config));
        assert_eq!(nested.exists(), dir.join(EMPTY).is_dir(), "a checkpoint has lost its empty folder");
        let is_slow = (SLOW_FROM_PORT..SLOW_FROM_PORT + 500).contains(&config.store.listen.port());
        Ok(Self { book: Guestbook::open(&nested, config)?, mishap, is_slow })
    }

    fn close(&self) -> Result<(), Fault> {
        self.book.close()
    }

    async fn apply(&self, batch: Batch) -> Result<(), Fault> {
        self.mishap.lock()(&batch)?;
        self.book.apply(batch).await
    }

    async fn skip(&self, batch: Batch) -> Result<(), Fault> {
        self.book.skip(batch).await
    }

    fn applied(&self) -> Tip {
        self.book.applied()
    }

    async fn wait_applied(&self, position: Position) -> Result<(), Closed> {
        self.book.wait_applied(position).await
    }

    fn flushed(&self) -> Position {
        self.book.flushed()
    }

    async fn failed(&self) -> Fault {
        self.book.failed().await
    }

    fn promote(&self, epoch: Epoch, tip: Tip) -> (GuestbookTerm, Writer) {
        self.book.promote(epoch, tip)
    }

    fn checkpoint(&self, dir: &Path) -> io::Result<Position> {
        std::fs::create_dir_all(dir.join(EMPTY))?;
        for second in (0..17).filter(|_| self.is_slow) {
            std::fs::write(dir.join(format!("page-{second}")), "copied")?;
            std::thread::sleep(Duration::from_secs(1));
        }
        self.book.checkpoint(&dir.join(NESTED))
    }

    fn snapshot_at(&self, position: Position) -> impl Future<Output = io::Result<Option<Lines>>> + use<> {
        self.book.snapshot_at(position)
    }
}

struct Member {
    config: Config,
    store: Runtime<Awkward>,
}

impl Member {
    fn before_each_batch(&self, mishap: impl FnMut(&Batch) -> Result<(), Fault> + Send + 'static) {
        *mishap_of(&self.config).lock() = Box::new(mishap);
    }

    async fn admit(&self) -> Admission<Awkward> {
        eventually("it to serve", || self.store.admit().ok()).await
    }

    async fn wait_for_lines(&self, lines: &[&str]) {
        eventually("its lines", || self.store.admit().ok().filter(|it| it.engine().book.lines() == lines))
            .await;
    }

    fn diverged_copies(&self) -> usize {
        let entries = std::fs::read_dir(&self.config.store.dir).unwrap().flatten();
        entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("diverged-")).count()
    }
}

/// Three members in this process, of which the tests harm one replica.
struct Cluster {
    replica: Member,
    writer: Writer,
    _folder: TempDir,
}

impl Cluster {
    /// Each test names its own range of ports, so that they can run side by side.
    async fn start(first_port: u16) -> Self {
        Self::founded_with(&[], first_port).await
    }

    async fn founded_with(lines: &[&str], first_port: u16) -> Self {
        let (folder, ids) = (TempDir::new().unwrap(), [1, 2, 3].map(MemberId::new));
        let is_free = |ports: &Ports| {
            ids.iter()
                .flat_map(|&id| [ports.log(id), ports.store(id)])
                .all(|at| TcpListener::bind(at).is_ok())
        };
        let ports = (first_port..first_port + 500).step_by(50).map(Ports).find(is_free).unwrap();
        // Log nodes leave receipts in the machine's memory, under their cluster's ID.
        let (cluster, mut members) = (ClusterId(ports.0.into()), Vec::new());
        for id in ids {
            let mut config =
                Config::local(cluster, id, 3, ports).rooted_at(&folder.path().join(id.to_string()));
            (config.log.metrics, config.store.metrics) = (None, None);
            // So long that a busy machine does not move the primary.
            config.lease = Duration::from_secs(4);
            if !lines.is_empty() {
                config.founded_at = Some(Position(lines.len() as u64));
                let book = synod_runtime::engine_folder(&config).join(NESTED);
                std::fs::create_dir_all(&book).unwrap();
                std::fs::create_dir(synod_runtime::engine_folder(&config).join(EMPTY)).unwrap();
                let stored = codec::encode(&(lines, config.founding_tip()));
                std::fs::write(book.join("lines"), stored).unwrap();
            }
            synod_node::create(&config).unwrap();
            let store = Runtime::start(&config, Metrics::new()).await.unwrap();
            tokio::spawn(synod_node::run(config.clone(), std::future::pending()));
            members.push(Member { config, store });
        }
        let writer = || members.iter().find_map(|member| member.store.admit().ok()?.primary().cloned());
        let writer = eventually("a primary", writer).await;
        let replica = || members.iter().position(|member| member.store.role() == Role::Replica);
        let replica = eventually("a replica", replica).await;
        Self { replica: members.remove(replica), writer, _folder: folder }
    }
}

async fn eventually<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let found = async {
        loop {
            match look() {
                Some(found) => return found,
                None => sleep(Duration::from_millis(5)).await,
            }
        }
    };
    timeout(PATIENCE, found).await.unwrap_or_else(|_| panic!("waited in vain for {what}"))
}

/// A mishap that happens at the next batch only.
fn once(fault: Fault) -> impl FnMut(&Batch) -> Result<(), Fault> {
    let mut fault = Some(fault);
    move |_| fault.take().map_or(Ok(()), Err)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_strong_read_is_not_vouched_for_by_the_engine_that_replaced_the_sessions() {
    let Cluster { replica, writer, .. } = &Cluster::start(5000).await;
    let session = replica.admit().await;
    replica.before_each_batch(once(Fault::Corrupt("a test".into())));
    writer.sign("acknowledged").await.unwrap();
    replica.wait_for_lines(&["acknowledged"]).await;

    assert!(session.engine().book.lines().is_empty());
    assert_eq!(replica.store.wait_latest(&session, PATIENCE).await, Err(WaitError::Stopped));
    assert_eq!(replica.store.wait_position(&session, Position(1), PATIENCE).await, Err(WaitError::Stopped));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_panic_in_the_engine_stops_the_store() {
    let Cluster { replica, writer, .. } = &Cluster::start(5500).await;
    let session = replica.admit().await;
    replica.before_each_batch(|_| panic!("a test"));
    writer.sign("fatal").await.unwrap();

    timeout(PATIENCE, replica.store.failed()).await.expect("nobody was told");
    assert!(session.is_over() && replica.store.role() == Role::Recovering);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_engine_that_has_made_no_folder_can_diverge() {
    let Cluster { replica, writer, .. } = &Cluster::start(6000).await;
    replica.before_each_batch(once(Fault::Diverged("a test".into())));
    writer.sign("first").await.unwrap();
    tokio::select! {
        error = replica.store.failed() => panic!("{error}"),
        () = replica.wait_for_lines(&["first"]) => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_that_cannot_be_applied_is_passed_with_a_checkpoint() {
    pass_with_a_checkpoint(&Cluster::start(6500).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_donor_that_takes_long_to_make_a_checkpoint_is_waited_for() {
    pass_with_a_checkpoint(&Cluster::start(SLOW_FROM_PORT).await).await;
}

async fn pass_with_a_checkpoint(Cluster { replica, writer, .. }: &Cluster) {
    replica.before_each_batch(|batch| match batch.txns().any(|txn| txn.payload == b"poison") {
        true => Err(Fault::Diverged("a test".into())),
        false => Ok(()),
    });
    writer.sign("poison").await.unwrap();
    replica.wait_for_lines(&["poison"]).await;
    assert_eq!(replica.diverged_copies(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_a_cluster_is_founded_with_are_served_and_rebuilt_from_a_peer() {
    let Cluster { replica, writer, .. } = &Cluster::founded_with(&["one", "two"], 7500).await;
    replica.wait_for_lines(&["one", "two"]).await;
    replica.before_each_batch(once(Fault::Corrupt("a test".into())));
    writer.sign("three").await.unwrap();
    replica.wait_for_lines(&["one", "two", "three"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_stall_where_a_peers_do_not_are_replaced_unless_the_machine_lacks_something() {
    let Cluster { replica, writer, .. } = &Cluster::founded_with(&["one"], 8000).await;
    let (damaged, tries) = (replica.config.store.dir.join("retired/damaged"), Arc::new(Mutex::new(0)));
    let stall = |is_shortage| {
        let tries = tries.clone();
        move |_: &Batch| {
            *tries.lock() += 1;
            Err(Fault::Stalled { why: "a test".into(), is_shortage })
        }
    };
    replica.before_each_batch(stall(true));
    writer.sign("two").await.unwrap();
    eventually("six tries", || (*tries.lock() >= 6).then_some(())).await;
    assert!(!damaged.exists(), "a shortage has cost the rows");

    // The peer's checkpoint has the record on which these rows fail.
    replica.before_each_batch(stall(false));
    replica.wait_for_lines(&["one", "two"]).await;
    eventually("the old rows to go", || (!damaged.exists()).then_some(())).await;
}
