//! A schema change or its result on an applier: [step 4](super).

use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use synod_mariadb_record::Record;
use synod_mariadb_server::{Footprint, is_about_tables};
use synod_runtime::Fault;
use synod_types::{Position, Tip};
use wsrep::{Applier, Flags};

use crate::accounts::configured::UserOverlay;
use crate::accounts::roster;
use crate::apply;
use crate::apply::queue::Job;
use crate::client_error;
use crate::legacy::replay_accounts;
use crate::maintenance::{inspect, scheduler};
use crate::park::block_on;
use crate::rules::foreign_keys;
use crate::schema::outcome::{Ending, is_digest_of_earlier_build};
use crate::schema::shortage::Shortage;
use crate::schema::{builds, is_old, recovery, statement_of, system_tables, takeover};
use crate::state::ProviderState;

/// Applies a job that is a schema change or the result of one.
pub fn apply_job(provider: &ProviderState, applier: &Applier, job: Job) {
    let Job { entries, ending, overruled, users, ends_epoch, .. } = job;
    let tip = entries[0].tip;
    match entries[0].record() {
        // Any record that follows it by now is of a later epoch, and decides.
        Record::SchemaChange { events, .. } if provider.schema.takeover.is_running() && !ends_epoch => {
            apply_change(provider, applier, tip, events, None, &[])
        }
        Record::SchemaChange { events, .. } if ending == Some(Ending::BUILDING) => {
            wait_for_turn(provider, tip);
            if !builds::replica::run(provider, applier, tip, events) {
                apply::skip(&provider.apply_parts(), applier, tip);
            }
        }
        Record::SchemaChange { is_provisional, .. }
            if ending.is_some_and(|it| it.is_void)
                || (is_provisional && ending.or(overruled).is_none_or(|it| it.is_void)) =>
        {
            leave_out(provider, applier, tip, overruled.is_some(), ends_epoch)
        }
        Record::SchemaChange { events, is_provisional, .. } => {
            // A restore has the entries of its backup, which are no later than the statement's.
            let is_replayed = !is_provisional
                && !provider.is_replaying
                && is_old(provider, tip)
                && roster::is_about_accounts(&statement_of(events));
            if !is_provisional {
                roster::note_old_change(provider, is_replayed.then_some(tip.time));
            }
            apply_change(provider, applier, tip, events, ending, &users)
        }
        Record::SchemaResult { change, error, is_void, digest, users, .. } => {
            apply_result(provider, applier, tip, change, Ending { error, is_void, digest }, users)
        }
        Record::WriteSet { .. } => unreachable!("an applier takes write sets itself"),
    }
}

fn wait_for_turn(provider: &ProviderState, change: Tip) {
    block_on(provider.order.reached(change.position.previous()));
    provider.schema.unacknowledged.lock().take_if(|(position, _)| *position == change.position);
}

/// Step 4.
fn apply_change(
    provider: &ProviderState,
    applier: &Applier,
    tip: Tip,
    events: &[u8],
    ending: Option<Ending>,
    users: &[u8],
) {
    wait_for_turn(provider, tip);
    let reservation =
        system_tables::reserve(provider, &statement_of(events), None).unwrap_or_else(|session| {
            let (connection, user) = (session.connection, &session.user);
            provider
                .process
                .restart(&format!("session {connection} of {user} holds up the log, and does not end"))
        });
    crate::session::lookup::forget_failure(provider, tip.id);
    builds::replica::prepare_for(provider, tip, events);
    let is_old = is_old(provider, tip);
    let overlay = UserOverlay::begin(provider, users, Some(statement_of(events)), is_old);
    // All effects must be known, both to log a result and to run the change again after a restart.
    recovery::start(provider, tip, events, ending.is_none() || !is_about_tables(&statement_of(events)));
    provider.schema.is_known_to_succeed.store(ending.is_some_and(|it| it.error == 0), SeqCst);
    let attempt = |events: &[u8]| {
        // A build can fail for reasons of its own, such as a duplicate that has come and gone meanwhile.
        let is_right =
            |errors: &Vec<u32>| errors.is_empty() || ending.is_some_and(|it| errors.contains(&it.error));
        let run = || apply::alone(applier, tip, Flags::SCHEMA_CHANGE, events).err().unwrap_or_default();
        let errors = builds::replica::swap(provider).filter(is_right).unwrap_or_else(|| {
            // A restored cluster must not run the old one's events unasked.
            let is_event = !provider.is_replaying && scheduler::defines_event(&statement_of(events));
            let collations = synod_mariadb_record::collations(events).unwrap_or_default();
            if is_event { applier.keeping_event_status(collations, run) } else { run() }
        });
        provider.schema.first_statement_after.store(provider.server.next_statement(), SeqCst);
        errors
    };
    let run = || foreign_keys::run_as_primary_did(events, ending, attempt);
    let has_succeeded = ending.is_some_and(|it| it.error == 0);
    let began = Instant::now();
    let errors = provider.schema.doubtful.watch(
        provider,
        &statement_of(events),
        !users.is_empty(),
        has_succeeded,
        || {
            let errors = match ending {
                Some(ending) => replay_accounts::run_with_definers(ProviderState::get(), ending.error, run),
                None => run(),
            };
            if is_old && has_succeeded {
                replay_accounts::run_for_each_account(events, &errors, attempt);
            }
            errors
        },
    );
    let has_lacked_room = apply::has_lacked_room();
    provider.logins.note_change();
    if crate::accounts::roster::is_about_accounts(&statement_of(events)) {
        crate::reads::logins::note_change(tip.position, &statement_of(events));
    }
    if let Some(overlay) = overlay {
        overlay.end(provider);
    }
    drop(reservation);
    provider.schema.is_known_to_succeed.store(false, SeqCst);
    let is_for_earlier_build =
        ending.and_then(|it| it.digest).is_some_and(|it| is_digest_of_earlier_build(provider, it));
    let is_rename = || {
        synod_mariadb_server::tokens(&statement_of(events))
            .next()
            .is_some_and(|it| it.eq_ignore_ascii_case(b"rename"))
    };
    if !errors.is_empty() && provider.schema.takeover.is_running() && is_rename() {
        provider.schema.observer.undo_rewording(provider);
    }
    let outcome = provider.schema.observer.end(provider, errors, is_for_earlier_build);
    recovery::restart_if_due(provider, events, &outcome, ending);
    // A full disk says nothing against these rows. An `ALTER TABLE` of partitions has no footprint, but its files tell too.
    if has_succeeded
        && has_lacked_room
        && outcome.is_without_effect
        && (provider.schema.footprint.lock().is_some() || Footprint::alters_table(&statement_of(events)))
        && !provider.is_replaying
    {
        recovery::remove_marker(provider);
        let _ = provider.schema.shortage.set(Shortage::after(began.elapsed()));
        provider.process.fail(Fault::Full(format!("the change at position {} does not fit", tip.position)));
    }
    // What has failed it may be in this process alone, as InnoDB's cache of foreign keys is. Only of a change with a footprint
    // do the files tell all that it has done.
    let is_worth_retrying = has_succeeded
        && outcome.is_without_effect
        && provider.schema.footprint.lock().is_some()
        && tip.position.previous() > provider.started_at;
    if is_worth_retrying && !provider.is_replaying {
        recovery::remove_marker(provider);
        let (position, errors) = (tip.position, outcome.errors);
        provider.process.restart(&format!(
            "the schema change at position {position} has failed here with {errors:?}, and is tried again"
        ));
    }
    // The fault is this member's own, so there is nothing to dispute. It may have left a part of the change.
    let has_disk_failed = !has_lacked_room && outcome.errors.iter().copied().any(client_error::is_about_disk);
    if has_succeeded && has_disk_failed && !provider.is_replaying {
        let why = format!("this member's disk has failed in the schema change at position {}", tip.position);
        // With the primary's definitions, the next start can judge it as after a crash at its end, and the rows stay.
        let is_whole = !outcome.is_without_effect && ending.is_some_and(|it| it.digest == outcome.digest);
        if provider.schema.footprint.lock().is_some() && is_whole {
            provider.process.fail(Fault::Disk(why));
        }
        provider.process.fail(Fault::Diverged(why));
    }
    if provider.schema.takeover.is_running() && outcome.ending().is_void {
        crate::session::lookup::note_failure(provider, tip.id);
    }
    recovery::finish(provider, tip, outcome);
    takeover::end(provider, tip);
    provider.order.advance(tip.position.previous(), tip);
}

/// Step 4 for a change that no result allows. If a void result `is_overruled`, an operator has kept the rows of a
/// member that held the change, or a part of it. Only a copy of those can be the same.
fn leave_out(provider: &ProviderState, applier: &Applier, tip: Tip, is_overruled: bool, ends_epoch: bool) {
    let position = tip.position;
    wait_for_turn(provider, tip);
    provider.schema.builds.discard_before(position);
    if is_overruled {
        let why = format!(
            "the schema change at position {position} may not be run, and its void result is overruled"
        );
        provider.process.fail(Fault::Mismatch { position, why, is_of_void_change: true });
    }
    takeover::end(provider, tip);
    if ends_epoch {
        crate::session::lookup::note_void(provider, tip.id);
    } else {
        crate::session::lookup::note_failure(provider, tip.id);
    }
    apply::skip(&provider.apply_parts(), applier, tip);
}

/// Checks a result. A change that has run cannot be taken back, so it is the result that a member fails to apply. The
/// outcome is in the marker too, so a restart finds the same difference again.
fn apply_result(
    provider: &ProviderState,
    applier: &Applier,
    tip: Tip,
    change: Position,
    ending: Ending,
    users: &[u8],
) {
    block_on(provider.order.reached(tip.position.previous()));
    if ending.is_void && ending != Ending::BUILDING {
        provider.schema.builds.discard_before(change.next());
    }
    if let Some(outcome) = provider.schema.outcome_at(change)
        && let Some(difference) = outcome.difference_from(ending)
    {
        let has_succeeded = outcome.errors.is_empty() && ending.error == 0;
        let may_have_other_users = provider.is_replaying || (is_old(provider, tip) && users.is_empty());
        if has_succeeded
            || ending.is_void
            || !may_have_other_users
            || !replay_accounts::differ_in_accounts(&outcome.errors, ending.error)
        {
            if outcome.errors.iter().copied().any(inspect::is_sign_of_damage) {
                inspect::scrub_now(ProviderState::get());
            }
            let why = format!("the schema change at position {change} {difference}");
            provider.process.fail(Fault::Mismatch {
                position: tip.position,
                why,
                is_of_void_change: ending.is_void,
            });
        }
        tracing::warn!(
            "the statement at position {change} has ended otherwise than on the primary, as it does if it names a \
             configured user who was added or removed since; check the accounts that it names"
        );
    }
    if ending.is_void
        && let Some(id) = provider.schema.outcome_at(change).and_then(|it| it.idle)
    {
        crate::session::lookup::note_void(provider, id);
    }
    if !users.is_empty() && !crate::legacy::doubtful::apply_reset(provider, users) {
        if change == Position(0) {
            let has_replayed = roster::has_replayed(provider);
            if let Some(overlay) =
                UserOverlay::begin(provider, users, None, is_old(provider, tip) || has_replayed)
            {
                overlay.end(provider);
            }
            if has_replayed {
                crate::legacy::local_grants::take(provider, users);
            }
        }
        provider.schema.doubtful.settle(provider, users);
        roster::note(provider, users, change == Position(0));
    }
    apply::skip(&provider.apply_parts(), applier, tip);
}
