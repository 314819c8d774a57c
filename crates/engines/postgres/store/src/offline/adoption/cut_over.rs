//! `synod cut-over`. It keeps no state of its own, so it can be interrupted and repeated.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use synod_config::Config;
use synod_types::MemberId;

use super::Beginning;
use super::origin::{Origin, State, ready_suffix, slot_of, stream_suffix};
use crate::offline::standby::{LOOK_EVERY, STUCK_AFTER};
use crate::{Error, Programs};

const READY_WITHIN: Duration = Duration::from_secs(30);
const CHECK_EVERY: Duration = Duration::from_secs(1);

const RESTART: &str =
    "Now restart the old server as a standby of nobody: touch \"$PGDATA/standby.signal\" && pg_ctl restart";
const CLOSED: &str = "The old server is closed for good. Waiting for a majority of the members to take over.";
const UNCHANGED: &str = "This run has not closed the old server. If that is a standby now, and no other run has closed it, `pg_ctl promote` lets it go on";
const AFTER_A_CRASH: &str =
    "After a crash it may admit no session as a standby: then promote it, and restart it in good order";

/// What the log nodes say.
#[derive(Default)]
pub struct LogState {
    /// Whether a majority of the voters answers.
    pub has_majority: bool,
    /// A member whose store has rows that no longer follow the origin.
    pub taken_over: Option<MemberId>,
    /// It is set once an entry is chosen.
    pub beginning: Option<Beginning>,
}

struct CutOver<'a> {
    origin: &'a Origin,
    programs: &'a Programs,
    config: &'a Config,
    log: &'a dyn Fn() -> LogState,
}

/// Closes `origin` once it is a standby of nobody and the members have all its WAL, and waits until they have taken over. Blocks.
pub fn cut_over(
    origin: &Origin,
    config: &Config,
    log: &dyn Fn() -> LogState,
    tell: &dyn Fn(&str),
) -> Result<(), Error> {
    let programs = &Programs::find(config, None)?;
    let this = CutOver { origin, programs, config, log };
    let look = || origin.state(programs, config, "");
    look().map_err(|error| Error::Refused(format!("cannot ask the old server: {error}\n{AFTER_A_CRASH}")))?;
    let (mut told, mut checked) = (String::new(), Instant::now());
    loop {
        // In this order, whatever a closing has caused is seen only together with that closing.
        let news = match (log(), look()) {
            (_, Err(_)) => format!("Waiting for the old server. {AFTER_A_CRASH}."),
            (LogState { beginning: Some(beginning), .. }, Ok(state)) => {
                this.confirm(beginning, &state)?;
                return origin.outwait_logins(programs, tell);
            }
            (_, Ok(State { closed_at: Some(_), end: Some(_), .. })) => CLOSED.into(),
            (_, Ok(State { closed_at: Some(_), end: None, .. })) => RESTART.into(),
            (LogState { taken_over: Some(member), .. }, Ok(_)) => {
                return Err(Error::Refused(format!(
                    "member {member} has taken over without this command. If the old server has been a standby ever since, \
                     start the other members. Otherwise the cluster lacks its later commits: remove the cluster, and adopt anew"
                )));
            }
            (_, Ok(State { end: Some(end), .. })) => {
                this.check(&format!("'{}'", end.lsn))?;
                if look()?.end == Some(end) {
                    origin.close(programs, config, end.lsn)?;
                }
                continue;
            }
            (_, Ok(_)) => {
                if told != RESTART {
                    // This shortens the one with which it stops.
                    origin.ask_within(STUCK_AFTER, programs, "CHECKPOINT")?;
                    this.check(&origin.ask(programs, "SELECT quote_literal(pg_current_wal_flush_lsn())")?)?;
                } else if checked.elapsed() > CHECK_EVERY {
                    // It gives no answer once the restart has begun.
                    this.check_origin().unwrap_or(Ok(()))?;
                    checked = Instant::now();
                }
                RESTART.into()
            }
        };
        if news != told {
            tell(&news);
            told = news;
        }
        std::thread::sleep(LOOK_EVERY);
    }
}

impl CutOver<'_> {
    /// Fails unless the origin can be adopted, and the cluster could take over with the WAL up to the literal `lsn`.
    fn check(&self, lsn: &str) -> Result<(), Error> {
        self.check_origin()
            .flatten()
            .and_then(|()| self.wait_for_members(lsn))
            // They may have got their slots only because another cluster has taken over meanwhile.
            .and_then(|()| self.check_origin().flatten())
            .map_err(|why| Error::Refused(format!("{why}\n{UNCHANGED}")))
    }

    /// As [`Origin::check`], and refuses a standby of its own. The closing would not reach that, and the restart may promote it.
    fn check_origin(&self) -> Result<Result<(), Error>, Error> {
        // An archiver of any name reports what it has written, and no replay.
        let standbys = r"SELECT string_agg(concat_ws(' at ', application_name, host(client_addr)), ', ') FROM pg_stat_replication
            WHERE state IN ('catchup', 'streaming') AND application_name !~ '^(pg_receivewal|pg_basebackup|synod_\d+)$'
            AND (write_lsn IS NULL OR replay_lsn IS NOT NULL) AND NOT EXISTS (
                SELECT FROM pg_replication_slots WHERE active_pid = pid AND (slot_type = 'logical' OR slot_name ~ '^synod_\d+$'))";
        match self.origin.ask(self.programs, standbys)? {
            none if none.is_empty() => self.origin.check(self.programs, self.config),
            standbys => Ok(Err(Error::Refused(format!(
                "the old server has standbys of its own, which would take writes beside the cluster if they were promoted: \
                 {standbys}. Stop them and any failover manager, and run this again"
            )))),
        }
    }

    fn wait_for_members(&self, lsn: &str) -> Result<(), Error> {
        // Another cluster's member may have taken the slot, as at the restart. That stream is ended, so that ours gets a turn.
        let ready = format!(
            "WITH wanted AS MATERIALIZED (
                SELECT slot_name, pid, replay_lsn, application_name = slot_name || '{}' AS is_ours
                FROM pg_replication_slots JOIN pg_stat_replication ON pid = active_pid
                WHERE slot_name || '{}' IN (SELECT application_name FROM pg_stat_activity))
             SELECT slot_name FROM wanted
             WHERE CASE WHEN is_ours THEN replay_lsn >= {lsn} ELSE pg_terminate_backend(pid) IS NULL END",
            stream_suffix(self.config),
            ready_suffix(self.config)
        );
        let full = self.config.founders.iter().filter(|it| it.kind.is_full());
        let mut awaited = BTreeSet::from_iter(full.map(|it| slot_of(it.id)));
        let (count, began) = (awaited.len(), Instant::now());
        loop {
            for slot in self.origin.ask(self.programs, &ready)?.lines() {
                awaited.remove(slot);
            }
            let why = if 2 * awaited.len() >= count {
                let slots = Vec::from_iter(awaited.iter().map(String::as_str)).join(", ");
                format!(
                    "those with the slots {slots} are down, behind, of an older release, or say why in their stores' logs"
                )
            } else if !(self.log)().has_majority {
                "no majority of their log nodes answers".into()
            } else {
                return Ok(());
            };
            if began.elapsed() > READY_WITHIN {
                return Err(Error::Refused(format!("too few members are ready to take over: {why}")));
            }
            std::thread::sleep(LOOK_EVERY);
        }
    }

    /// Fails unless the log goes on from all that the origin has acknowledged.
    fn confirm(&self, beginning: Beginning, state: &State) -> Result<(), Error> {
        // An earlier run may have been interrupted amid the closing.
        let close = |lsn| self.origin.close(self.programs, self.config, lsn);
        match (beginning, state.closed_at) {
            (Beginning::Trimmed, Some(closed_at)) => close(closed_at),
            (Beginning::At(point), Some(closed_at)) if point.lsn >= closed_at => close(closed_at),
            (Beginning::At(point), None) if state.end == Some(point) => close(point.lsn),
            _ => Err(Error::Refused(
                "the cluster has begun, but not where this server's WAL ends, so it may lack this server's commits. \
                 Keep both, and compare them"
                    .into(),
            )),
        }
    }
}
