//! A primary freezes for two seconds at the peak rate, and wakes with 60,000 transactions in flight.
//!
//! The load's own sessions each wait for one answer, so they account for a thousand at most. The 60,000 come from
//! clients that do not wait: they go on sending to the frozen primary at 30,000 a second, into its sockets. Every one
//! is sent after the freeze began, so none can have been agreed, and each must get error 1290.
//!
//! MariaDB reads a session's next request only when it has answered the last, and it closes a deposed primary's sessions
//! with the rest unread. There each must get 1290 or no answer, and none may be in the log.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use synod_cluster::{Cluster, Process};

use super::load::beside_load;
use super::pipeline::{Pipeline, prepare_many};
use super::{Stage, primary};
use crate::history::{Answer, Member};
use crate::promise::Promise;
use crate::report::Summary;
use crate::workload::session::{NOT_PRIMARY, Session};
use crate::workload::{Context, Mix, WRITE_PATIENCE};

const PAUSE: Duration = Duration::from_secs(2);
const SESSIONS: usize = 1000;
const TRANSACTIONS_PER_SESSION: u32 = 60;
const IN_FLIGHT: usize = SESSIONS * TRANSACTIONS_PER_SESSION as usize;

/// Plays it twice: freezing the store alone, and the whole member.
pub fn stale_primary(stage: &Stage) -> Result<Summary> {
    let stage = stage.with_sessions(SESSIONS);
    let play = |victims: fn(Member) -> Vec<Process>| {
        move |cluster: &Cluster, context: &Context| {
            let old = primary(context)?;
            let pipelines = prepare_many(context, old, SESSIONS)?;
            let play = || freeze(cluster, context, old, &victims(old), pipelines);
            let (_, ids) = beside_load(context, stage.rate, play)?;
            if context.demand_health() {
                context.settle(&ids);
            }
            Ok(())
        }
    };
    let mut summary = stage.trial("stale-store", Mix::Full, play(|member| vec![Process::Store(member)]))?;
    summary.absorb(&stage.trial("stale-member", Mix::Full, play(|member| Process::of(&[member])))?);
    Ok(summary)
}

/// Returns the IDs that the old primary gave out around the freeze, or may have after it.
fn freeze(
    cluster: &Cluster,
    context: &Context,
    old: Member,
    victims: &[Process],
    mut pipelines: Vec<Pipeline>,
) -> Result<Vec<String>> {
    let recorder = &context.recorder;
    let last_id = Session::open(&context.target, Some(old), WRITE_PATIENCE)?.text("SELECT synod_txn_id()")?;

    recorder.injecting("Freeze", format!("{victims:?} for {PAUSE:?}"), || {
        let _frozen = cluster.freeze(victims);
        // A stop takes a moment to reach every thread.
        sleep(Duration::from_millis(20));
        send_for_the_pause(&mut pipelines)
    })?;

    let unanswered =
        if context.behaviour().leaves_requests_unread { Answer::Doomed } else { Answer::Unknown };
    let answers: Vec<Answer> = pipelines.into_iter().flat_map(|it| it.collect(unanswered)).collect();
    let count = |wanted| answers.iter().filter(|&&answer| answer == wanted).count();
    let (refused, unread) = (count(Answer::Refused(NOT_PRIMARY)), count(Answer::Doomed));
    let other =
        answers.iter().find(|answer| !matches!(answer, Answer::Refused(NOT_PRIMARY) | Answer::Doomed));
    recorder.say(&format!(
        "member {old} woke, refused {refused} of {} transactions, and left {unread} unanswered",
        answers.len()
    ));
    recorder.require(Promise::Refused, refused + unread == IN_FLIGHT, || {
        format!("{refused} of {IN_FLIGHT} got error {NOT_PRIMARY}; another got {other:?}")
    });

    let (epoch, number) = last_id.split_once('-').context("a transaction ID is epoch-number")?;
    let (number, reach): (u64, _) = (number.parse()?, IN_FLIGHT as u64);
    Ok((number.saturating_sub(reach / 6).max(1)..number + reach)
        .map(|number| format!("{epoch}-{number}"))
        .collect())
}

fn send_for_the_pause(pipelines: &mut [Pipeline]) -> Result<()> {
    let began = Instant::now();
    for round in 1..=TRANSACTIONS_PER_SESSION {
        pipelines.iter_mut().try_for_each(if round == 1 {
            Pipeline::send_commit
        } else {
            Pipeline::send_payment
        })?;
        sleep((PAUSE * round / TRANSACTIONS_PER_SESSION).saturating_sub(began.elapsed()));
    }
    Ok(())
}
