//! One run of the server, with the threads that serve it.

use std::os::unix::net::UnixListener;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::net::{Shutdown, shutdown};
use synod_config::Config;
use synod_postgres_shared::{Door, Inheritance, Lsn};
use synod_runtime::Fault;
use synod_runtime::origin::{PULSE_EVERY, Pulse};
use synod_types::MemberId;
use tokio::sync::SetOnce;

use crate::damage::{Checksums, census, small_files};
use crate::folder::copies::SIGNS;
use crate::folder::open_folder::OpenFolder;
use crate::folder::pg_wal::PgWal;
use crate::folder::saved::Saved;
use crate::folder::{DATA, forks, major_version, slots};
use crate::offline::adoption;
use crate::pages::Kept;
use crate::progress::Progress;
use crate::replica::{self, Backlog, Feed};
use crate::server::{Lock, RunFolder, Server, exit, tools, trial};
use crate::wal::Timeline;
use crate::{Error, Programs};

/// How often it is saved how far `pg_wal` is durable, unless `store.flush_interval` is shorter.
const SAVE_EVERY: Duration = Duration::from_secs(1);
/// How long a server that is being stopped gets to send the answers whose commits are chosen.
const LAST_ANSWERS_WITHIN: Duration = Duration::from_millis(100);
/// The tap takes a step ten times a second, even when it is idle.
const SILENT_AFTER: Duration = Duration::from_millis(500);
/// The files are checked this often, unless that would take more than a hundredth of the time.
const CHECK_FILES_EVERY: Duration = Duration::from_secs(1);
const CHECK_FILES_AT_LEAST_EVERY: Duration = Duration::from_secs(10);
/// A standby that rejects a record tries it again 50 times a second.
const MOST_REJECTIONS: u32 = 20;
const WATCH_REPLAY_EVERY: Duration = Duration::from_millis(200);

pub struct Instance {
    pub member: MemberId,
    pub programs: Programs,
    pub server: Arc<Server>,
    pub sockets: Sockets,
    /// The number that all copies of the database share.
    pub system: u64,
    /// How its pages are checked, unless they have no checksums.
    pub checksums: Option<Checksums>,
    /// The bytes that are to stay free on its disk.
    pub disk_reserve: u64,
    pub scrub_interval: Duration,
    pub progress: Progress,
    /// The sessions that read rows for comparisons.
    pub(crate) comparing: Arc<Kept>,
    pub feed: Feed,
    /// The checkpoint after which new files were last counted. It is taken away as the folder is let go of.
    counted: Mutex<Option<Lsn>>,
    pulse: Pulse,
    /// Where the WAL ended at the start.
    first_end: Lsn,
    fault: Arc<SetOnce<Fault>>,
    /// The tap's last heartbeat, and when it was first seen.
    heartbeat: Mutex<(u64, Instant)>,
    control: Mutex<tools::ControlWatch>,
    is_closed: Mutex<bool>,
}

/// Where the server calls the store.
pub struct Sockets {
    pub tap: UnixListener,
    pub calls: UnixListener,
    standby: UnixListener,
}

impl Instance {
    /// Starts a server on the rows in `dir`, with `arguments` beyond a member's. Blocks.
    pub fn start(dir: &Path, config: &Config, arguments: &[&str]) -> Result<Arc<Self>, Error> {
        let lock = Lock::take(&Server::lock_file(dir))?;
        let mut saved = Saved::load(dir)?;
        let programs = Programs::find(config, Some(major_version(dir)?))?;
        census::discard_if_outdated(dir)?;
        SIGNS.mark_if_copy(dir)?;
        let fingerprint = programs.fingerprint()?;
        if saved.tried != fingerprint {
            trial::run(&programs, &dir.with_extension("trial"))?;
            saved.tried = fingerprint;
            saved.save(dir)?;
        }
        programs.account.give_tree(&dir.join(DATA))?;
        let data = OpenFolder::open(&dir.join(DATA))?;
        let control = tools::control_data(&programs, &data)?;
        census::prepare(&data, programs.account, control.redo)?;
        let (files, mark) = (PgWal::of(&data)?, saved.mark);
        let first_end = files.keep_chosen(&saved, control.checkpoint)?;
        // The standby asks for this again, unless it is so far beyond it that a checkpoint has removed the segment.
        let earlier = files.read(mark.timeline, mark.lsn.segment_start(), mark.lsn)?;
        let backlog = Backlog::new(mark, earlier.unwrap_or_default());
        slots::drop_left_behind(&data, &saved.timelines, config.member)?;
        control.checksums.map_or(Ok(()), |checksums| forks::blank_torn_maps(&data, checksums))?;
        forks::remove_drafts(&data)?;
        let with_unlogged = forks::databases_with_unlogged(&data)?;

        let pulse = SIGNS.note_start(dir)?;
        let run = RunFolder::create(&dir.with_extension("run"), &programs)?;
        let (tap, calls) = (run.listen(Inheritance::TAP_SOCKET)?, run.listen(Inheritance::CALL_SOCKET)?);
        let sockets = Sockets { tap, calls, standby: run.listen_as_sender()? };
        let fault = Arc::new(SetOnce::new());
        let for_exit = fault.clone();
        let server = Server::start(
            &programs,
            config,
            (dir, data, run, lock),
            &|it| _ = it.args(arguments),
            move |fault| drop(for_exit.set(fault)),
        )?;
        server.memory().disk_reserve.store(config.store.disk_reserve, SeqCst);
        let instance = Arc::new(Self {
            member: config.member,
            programs,
            server: Arc::new(server),
            sockets,
            system: control.system,
            checksums: control.checksums,
            progress: Progress::new(dir.into(), saved),
            comparing: Arc::default(),
            feed: Feed::new(backlog),
            counted: Mutex::new(Some(Lsn(0))),
            pulse,
            disk_reserve: config.store.disk_reserve,
            scrub_interval: config.store.scrub_interval,
            first_end,
            fault,
            heartbeat: Mutex::new((0, Instant::now())),
            control: Mutex::default(),
            is_closed: Mutex::new(false),
        });
        instance.spawn("wal sender", |it| {
            replica::serve_standby(it, &it.sockets.standby);
            Ok(())
        });
        let interval = config.store.flush_interval.min(SAVE_EVERY);
        instance.spawn("saver", move |it| {
            loop {
                thread::sleep(interval);
                it.save_flushed()?;
            }
        });
        instance.spawn("unlogged", |it| {
            it.server.name_unlogged(with_unlogged);
            Ok(())
        });
        instance.spawn("functions", |it| {
            while let Err(error) = adoption::add_functions(it) {
                tracing::warn!("cannot give the adopted databases Synod's functions yet: {error}");
                thread::sleep(CHECK_FILES_EVERY);
            }
            Ok(())
        });
        instance.spawn("census", |it| {
            loop {
                let began = Instant::now();
                match it.check_files() {
                    Err(damage @ Error::Damaged(_)) => return Err(damage.into()),
                    Err(_) if it.counted.lock().is_none() => return Ok(()),
                    // On a full disk, say, the notes stay true.
                    Err(error) => tracing::warn!("cannot count PostgreSQL's files: {error}"),
                    Ok(()) => {}
                }
                thread::sleep((began.elapsed() * 100).clamp(CHECK_FILES_EVERY, CHECK_FILES_AT_LEAST_EVERY));
            }
        });
        instance.spawn("replay watch", |it| {
            let (memory, mut last) = (it.server.memory(), 0);
            while !memory.is_over() {
                let (rejections, replayed) = (memory.rejections.load(SeqCst), memory.replayed.get());
                let goes_on = std::mem::replace(&mut last, rejections) < rejections;
                if goes_on
                    && rejections >= MOST_REJECTIONS
                    && replayed < it.feed.backlog.lock().received().lsn
                {
                    let why = format!("PostgreSQL keeps rejecting the WAL after {replayed}");
                    return Err(Fault::Stalled { why, is_shortage: false });
                }
                thread::sleep(WATCH_REPLAY_EVERY);
            }
            Ok(())
        });
        instance.spawn("pulse", |it| {
            // Other rows may take the folder's place once this is closed.
            while it.counted.lock().as_ref().inspect(|_| it.pulse.beat()).is_some() {
                thread::sleep(PULSE_EVERY);
            }
            Ok(())
        });
        Ok(instance)
    }

    /// Fails if a file is missing or short, and counts the new ones after each checkpoint. Blocks.
    fn check_files(&self) -> Result<(), Error> {
        let mut counted = self.counted.lock();
        let counted = counted.as_mut().ok_or_else(|| Error::Refused("the engine is closed".into()))?;
        let mut watch = self.control.lock();
        let control = watch.read(&self.programs, &self.server.data);
        if let Some(control) = control {
            self.server.memory().has_whole_pages.store((control.redo >= self.first_end).into(), SeqCst);
            // The standby has paused its replay, and would wait for an operator.
            if control.limits.iter().zip(&self.server.limits).any(|(needed, own)| needed > own) {
                self.fail(Fault::Restart("the primary has raised `max_connections` or its kin".into()));
            }
        }
        census::check_lengths(&self.server.data)?;
        if self.admits_sessions() {
            small_files::check(&self.server.data, self.programs.major)?;
        }
        if let Some(control) = control.filter(|it| it.checkpoint != *counted) {
            census::count_new_files(&self.server.data, self.programs.account)?;
            *counted = control.checkpoint;
        }
        Ok(())
    }

    /// Whether a checkpoint has replaced every page that the last crash may have torn. Until then, a page on the disk can
    /// fail its checksum and yet be restored from the WAL.
    pub fn has_whole_pages(&self) -> bool {
        self.server.memory().has_whole_pages.load(SeqCst) != 0
    }

    pub fn admits_sessions(&self) -> bool {
        self.server.memory().door() != Door::Closed
    }

    /// Runs `work` on a thread of its own. The instance fails if that does.
    pub fn spawn(
        self: &Arc<Self>,
        name: &str,
        work: impl FnOnce(&Self) -> Result<(), Fault> + Send + 'static,
    ) {
        let instance = self.clone();
        let run = move || work(&instance).unwrap_or_else(|fault| instance.fail(fault));
        if let Err(error) = thread::Builder::new().name(name.into()).spawn(run) {
            self.fail(Fault::Refused(format!("cannot start a thread ({error}); raise the limit on tasks")));
        }
    }

    /// Only the first fault counts.
    pub fn fail(&self, fault: Fault) {
        let _ = self.fault.set(fault);
    }

    pub async fn failed(&self) -> Fault {
        match self.fault.wait().await.clone() {
            // A primary's tap ends before its exit can tell why.
            Fault::Restart(_) if exit::has_met_damage(self.server.memory()) => {
                Fault::Corrupt("PostgreSQL has stopped at a damaged file".into())
            }
            fault => fault,
        }
    }

    /// Whether the server's processes run, and it has finished any promotion.
    pub fn is_responsive(&self) -> bool {
        let (memory, mut last) = (self.server.memory(), self.heartbeat.lock());
        let heartbeat = memory.heartbeat.load(SeqCst);
        if heartbeat != last.0 {
            *last = (heartbeat, Instant::now());
        }
        last.1.elapsed() < SILENT_AFTER && memory.flushed.get() >= memory.fork.get()
    }

    /// Saves that the log has chosen `timeline`, which this standby is about to follow. Blocks.
    pub fn follow(&self, timeline: Timeline) -> Result<(), Fault> {
        self.progress.save_timeline(timeline)?;
        let left = slots::left_behind(&self.server.data, &self.progress.saved().timelines, self.member);
        let why = || Fault::Restart("its replication slots are to be dropped".into());
        left.map_err(Error::from)?.is_empty().then_some(()).ok_or_else(why)
    }

    pub fn save_flushed(&self) -> Result<(), Fault> {
        let as_standby = self.feed.backlog.lock().flushed();
        self.progress.save_flushed(as_standby.max(self.server.memory().flushed.get()))
    }

    /// Stops the server and the threads. Blocks.
    pub fn close(&self) -> Result<(), Fault> {
        let mut is_closed = self.is_closed.lock();
        if std::mem::replace(&mut *is_closed, true) {
            return Ok(());
        }
        let (memory, began) = (self.server.memory(), Instant::now());
        memory.set_door(Door::Closed);
        let is_answering = |lsn: Lsn| lsn != Lsn(0) && lsn <= memory.chosen();
        while memory.slots().iter().any(|slot| is_answering(slot.answering.get()))
            && began.elapsed() < LAST_ANSWERS_WITHIN
        {
            thread::sleep(Duration::from_millis(1));
        }
        let (stopped, saved) = (self.server.stop(), self.save_flushed());
        // This takes in the last checkpoint. The next start meets any failure again.
        let _ = self.check_files();
        *self.counted.lock() = None;
        self.progress.close();
        self.pulse.beat();
        if let Err(error) = SIGNS.note_stop(&self.pulse.dir) {
            tracing::warn!("cannot note how the stop has left the files: {error}");
        }
        for listener in [&self.sockets.tap, &self.sockets.standby] {
            // This wakes a thread that waits for a connection.
            let _ = shutdown(listener, Shutdown::Both);
        }
        stopped.map_err(Fault::from).and(saved)
    }
}
