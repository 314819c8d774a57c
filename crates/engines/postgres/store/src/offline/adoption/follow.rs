//! A member's time as a standby of the origin.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use synod_config::Config;
use synod_postgres_shared::Lsn;

use super::origin::{FILE, Origin, ready_suffix, slot_of, stream_suffix};
use super::{Beginning, Point};
use crate::folder::major_version;
use crate::folder::pg_wal::PgWal;
use crate::folder::saved::{self, Saved};
use crate::offline::standby::{LOOK_EVERY, Standby};
use crate::server::Server;
use crate::server::tools::ControlWatch;
use crate::wal::Timelines;
use crate::{Error, Programs};

/// Once the cluster has begun, a member whose replay stands still for this long short of that point gets its rows from a peer.
const REBUILD_AFTER: Duration = Duration::from_secs(10);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);
/// It keeps the session in sight of a cut-over, and ends at once if the origin stops.
const LINGER: &str = "SELECT FROM pg_sleep(CASE WHEN pg_is_in_recovery() THEN 0.2 ELSE 1 END) OFFSET 1;";

/// Has the rows in `dir` follow `origin` until that has handed over. `beginning` asks the log. Blocks.
pub fn follow_origin(
    origin: &Origin,
    dir: &Path,
    config: &Config,
    beginning: &dyn Fn() -> Option<Beginning>,
) -> Result<(), Error> {
    let saved = match Saved::load(dir) {
        // The runtime has such rows rebuilt.
        Err(Error::Damaged(_)) => return Ok(()),
        saved => saved?,
    };
    let programs = &Programs::find(config, Some(major_version(dir)?))?;
    tracing::info!("following {} until `synod cut-over`", origin.url);
    let (mut standby, mut control, mut begun) = (None::<Standby>, ControlWatch::default(), None);
    let (mut reached, mut since, mut complained) = (Lsn(0), Instant::now(), None::<Instant>);
    let mut complain = |why: String| {
        if complained.is_none_or(|at| at.elapsed() > COMPLAIN_EVERY) {
            tracing::warn!("this member could not take over from {} now: {why}", origin.url);
            complained = Some(Instant::now());
        }
    };
    loop {
        std::thread::sleep(LOOK_EVERY);
        let mut name = slot_of(config.member);
        match standby.as_ref().map(|it| prepare(&it.server)) {
            Some(Ok(())) => name += &ready_suffix(config),
            Some(Err(error)) => complain(format!("its own server admits no session: {error}")),
            None => {}
        }
        begun = begun.or_else(beginning);
        let point = match begun {
            Some(Beginning::Trimmed) => return give_up(dir),
            Some(Beginning::At(point)) => Some(point),
            None => {
                match origin.state(programs, config, &format!("SET application_name = '{name}'; {LINGER}")) {
                    Ok(state) if state.counts_members => {
                        complain(
                            "it does not follow while `synchronous_standby_names` there would count it"
                                .into(),
                        );
                        standby = None;
                        continue;
                    }
                    Ok(state) => state.closed_at.and(state.end),
                    Err(error) => {
                        complain(error.to_string());
                        continue;
                    }
                }
            }
        };

        let running = standby.take().map_or_else(|| start(origin, programs, dir, config), Ok)?;
        let server = running.server.clone();
        let replayed = || server.memory().replayed.get();
        if let Some(point) = point
            && replayed() == point.lsn
            && PgWal::of(&server.data)?.read(point.timeline, Lsn(point.lsn.0 - 1), point.lsn)?.is_some()
        {
            drop(running);
            // The origin may have been promoted meanwhile, and have sent more.
            if replayed() == point.lsn {
                tracing::info!("{} has handed over at {}", origin.url, point.lsn);
                return take_over(dir, &server, saved, point);
            }
            continue;
        }
        if matches!(begun, Some(Beginning::At(point)) if replayed() > point.lsn) {
            // The runtime finds that the log does not go on from there, and keeps these rows for the operator.
            drop(running);
            let own = Point { timeline: saved.mark.timeline, lsn: replayed() };
            return take_over(dir, &server, saved, own);
        }
        if replayed() != reached || reached == Lsn(0) || begun.is_none() {
            (reached, since) = (replayed(), Instant::now());
        }
        if begun.is_some() && (since.elapsed() > REBUILD_AFTER || running.check_running().is_err()) {
            return give_up(dir);
        }
        running.check_running()?;
        // Its replay pauses where the origin has raised a limit, and the next start has the new value.
        let limits = control.read(programs, &server.data).map_or(&[][..], |it| &it.limits);
        standby = limits.iter().zip(&server.limits).all(|(needed, own)| needed <= own).then_some(running);
    }
}

fn start(origin: &Origin, programs: &Programs, dir: &Path, config: &Config) -> Result<Standby, Error> {
    let slot = slot_of(config.member);
    // A name in the URL would replace ours.
    let url = ["?", "&"].iter().fold(origin.url.clone(), |url, mark| {
        url.replace(&format!("{mark}application_name="), &format!("{mark}fallback_application_name="))
    });
    Standby::start(programs, dir, config, &|server| {
        server.arg(format!("--primary_conninfo={url}")).env("PGPASSWORD", &origin.password);
        // The default name may be that of one of the origin's synchronous standbys.
        server
            .arg(format!("--primary_slot_name={slot}"))
            .env("PGAPPNAME", slot.clone() + &stream_suffix(config));
        server.arg("--wal_retrieve_retry_interval=500ms");
    })
}

/// Fails unless the server can serve each locale. Its next start replays from this checkpoint, while writes wait.
fn prepare(server: &Server) -> Result<(), Error> {
    let databases = "SELECT min(oid) FROM pg_database WHERE datconnlimit <> -2 GROUP BY datcollate, datctype";
    for database in server.any_session()?.query(databases, &[])? {
        server.session_in(database.get(0))?;
    }
    server.checkpoint()
}

fn take_over(
    dir: &Path,
    server: &Server,
    mut saved: Saved,
    Point { timeline, lsn }: Point,
) -> Result<(), Error> {
    let forks = PgWal::of(&server.data)?.forks_before(timeline)?;
    saved.timelines = Timelines::inherited(saved.mark.tip.id.epoch, &forks, timeline);
    (saved.mark.timeline, saved.mark.lsn) = (timeline, lsn);
    saved.save(dir)?;
    fs::remove_file(dir.join(FILE))?;
    Ok(fs::File::open(dir)?.sync_all()?)
}

/// Without their record the rows count as damaged, so the runtime replaces them.
fn give_up(dir: &Path) -> Result<(), Error> {
    tracing::warn!("the cluster has taken over at a point that these rows cannot reach");
    Ok(fs::remove_file(dir.join(saved::FILE))?)
}
