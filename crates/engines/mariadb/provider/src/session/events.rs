//! Follows a session through the events that the server reports.

use std::sync::atomic::Ordering::SeqCst;

use synod_types::Position;
use wsrep::{Event, Thread};

use crate::client_error::{self, ClientError};
use crate::commit::write_sets;
use crate::reads::freshness::{self, Freshness};
use crate::reads::one_shot::is_one_shot;
use crate::reads::{hindsight, reads_no_rows};
use crate::rules::{self, Occasion, examined, unlogged};
use crate::schema::{collations, primary, system_tables, time_limit};
use crate::session::abort_delivery::report_rollback;
use crate::session::answers::{check_nothing_hidden, is_raising, raise, refuse, refuse_ahead};
use crate::session::confirmation::{self, confirm_late};
use crate::session::ending::end_statement;
use crate::session::held_id::HeldId;
use crate::session::statements::{
    addresses, commits_row_by_row, count_ends, has_denial, is_commit, is_unsound_write, only_reads,
};
use crate::session::{LOCAL, Local, last_call, verdict, with};
use crate::state::ProviderState;

pub fn observe(provider: &ProviderState, thread: &Thread, event: Event) {
    if thread.connection() == 0 || is_raising() {
        return;
    }
    match event {
        Event::Connected => connect(provider, thread),
        Event::Began => begin_statement(provider, thread),
        Event::UsingTable { is_servers, is_system, is_for_writing, names } => {
            if is_for_writing {
                unlogged::before_writing(thread, names);
            }
            if is_for_writing && !is_servers {
                with(thread, |local| local.id.lock_for_writing());
            }
            use_table(provider, thread, is_servers, is_system)
        }
        Event::AlteringTable => unlogged::before_alter(thread),
        Event::CreatedTable => unlogged::after_creation(thread),
        Event::DroppedTable { database, table } => {
            provider.schema.note_drop(thread, [database, table]);
            unlogged::after_drop(&provider.order, &provider.process, thread);
        }
        Event::Failing(code) => fail(provider, thread, code),
        Event::MissingDatabase(name) => {
            if let Err(failure) = hindsight::before_denying_database(provider, thread, name) {
                raise(thread, &failure);
            }
        }
        Event::StatementEnded { failed, ends_request } => {
            end_statement(provider, thread, failed, ends_request)
        }
        Event::RolledBack { had_work } => roll_back(thread, had_work),
        Event::Committed => verdict::after_commit(thread),
        Event::StoppedCommit => {
            refuse(
                thread,
                write_sets::refusal(
                    &provider.counters.refused_write_sets,
                    thread,
                    "the server was about to commit it without the log",
                ),
            );
        }
        Event::FailedChosen => unreachable!("the process has ended"),
        Event::Reset => reset(provider, thread),
        Event::Disconnected => {
            provider.sessions.forget(thread.connection());
            LOCAL.with_borrow_mut(|local| local.take_if(|it| it.session.connection == thread.connection()));
        }
    }
}

fn connect(provider: &ProviderState, thread: &Thread) {
    thread.forget_sight();
    let (greeted_in, probation) =
        with(thread, |local| (local.session.admission.get().cloned(), local.probation.take()));
    let session = LOCAL.with_borrow_mut(|local| local.insert(Local::new(thread)).session.clone());
    with(thread, |local| (local.probation, local.database) = (probation, thread.database()));
    if let Some(admission) = greeted_in {
        session.admission.get_or_init(|| admission);
    }
    session.note_user(provider, thread, &session.user);
    provider.sessions.add(session.clone());
    if session.is_remote {
        // The thread that it would displace may hold a latch, or be the one that commits for all.
        wsrep::never_preempt();
        provider.wait_until_proven();
        session.wants_role.store(true, SeqCst);
        // While the member recovers this fails, and `Sessions::admit` gives the session its role.
        if session.admission(&provider.standing).is_ok_and(|it| it.is_over()) {
            provider.sql_thread.wake();
        }
    }
}

fn begin_statement(provider: &ProviderState, thread: &Thread) {
    let is_one_shot = thread.with_query(|query| is_one_shot(query, thread.is_autocommitting()));
    with(thread, |local| {
        if !local.session.is_busy() {
            local.show_doubt(true);
        }
        let session = &local.session;
        if session.is_remote
            && session.admission.get().is_none()
            && session.admission(&provider.standing).is_err()
        {
            session.has_seen_recovery.store(true, SeqCst);
        }
        local.id.begin_statement(thread);
        local.program.begin_statement(thread);
        if thread.is_nested() {
            local.request.inner_statements += 1;
            let is_end = local.request.inner_statements == 1
                && thread.is_ending_transaction()
                && thread.prepared_statement().is_some();
            local.request.prepared_end = is_end.then(|| thread.statement());
            if local.id.get().is_some() && thread.prepared_statement().is_some() {
                local.prepared_read = thread.with_query(only_reads).then(|| thread.statement());
                if commits_row_by_row(thread) {
                    local.id.cast_doubt();
                }
            }
        }
        collations::begin_statement();
        crate::accounts::default_roles::begin_statement();
        local.trigger_moves = provider.schema.trigger_moves();
        if thread.is_in_text_request() && thread.is_before_first_statement() {
            local.request.text = thread.with_query(addresses);
            local.request.is_constant =
                thread.with_query(|query| reads_no_rows(query) && !query.contains(&b'@'));
            local.request.may_have_many = thread.with_query(|query| query.contains(&b';'));
            if local.request.may_have_many || local.was_left_in_transaction || local.is_cut_off {
                local.request.ends_ahead = thread.with_query(|text| count_ends(text, thread));
            }
        }
        local.session.is_busy.store(true, SeqCst);
        local.request.is_one_shot = is_one_shot;
        if is_one_shot && thread.is_before_first_statement() && local.request.may_have_many {
            thread.collect_answers();
        }
    });
    check_statement(provider, thread);
}

/// Stops the statement that has just begun, if it may not run.
fn check_statement(provider: &ProviderState, thread: &Thread) {
    let at_once = with(thread, |local| local.is_owed_abort.then(ClientError::aborted))
        .or_else(|| with(thread, |local| local.is_dismissed().then(ClientError::dismissed)))
        .or_else(|| {
            (with(thread, |local| local.is_cut_off) && thread.with_query(is_commit))
                .then(ClientError::cut_off)
        })
        .or_else(|| check_nothing_hidden(thread).err())
        .or_else(|| last_call::begin_statement(provider, thread).err())
        .or_else(|| rules::check(provider.catalog(), thread, Occasion::OpeningCursor).err());
    // An interruption stops the parser and the opening of tables, but a prepared `COMMIT` needs neither. And a
    // prepared write would first fail in its wait for the majority, with another error.
    if let Some(failure) = &at_once {
        raise(thread, failure);
    }
    let refusal = at_once
        .or_else(|| rules::check(provider.catalog(), thread, Occasion::Beginning).err())
        .or_else(|| provider.sequences.before_request(&provider.standing, thread).err())
        .or_else(|| provider.schema.takeover.before_request(thread).err())
        .or_else(|| confirmation::before_statement(provider, thread).err());
    if let Some(refusal) = refusal {
        refuse_ahead(thread, refusal);
    }
}

fn use_table(provider: &ProviderState, thread: &Thread, is_servers: bool, is_system: bool) {
    if !is_servers {
        with(thread, |local| {
            local.id.use_table(thread);
            local.request.has_used_table |= !thread.is_in_prepare_request();
        });
    }
    unlogged::before_table(thread);
    let catch_up = || freshness::before_table(provider, thread, is_system);
    if is_system && thread.is_remote() && provider.schema.connection() != Some(thread.connection()) {
        system_tables::enter(&with(thread, |local| local.session.clone()), thread, catch_up);
    } else {
        catch_up();
    }
}

fn fail(provider: &ProviderState, thread: &Thread, code: u32) {
    provider.inspections.note_error(code);
    if is_unsound_write(thread, code) {
        with(thread, |local| local.request.unsound_write = Some(code));
    }
    unlogged::before_error(thread, code);
    examined::note_error(thread, code);
    let correction = with(thread, |local| local.is_owed_abort.then(ClientError::aborted))
        .or_else(|| {
            wsrep::has_outgrown_disk(thread)
                .then(|| with(thread, |local| local.make_truthful(ClientError::outgrew_disk())))
        })
        .or_else(|| time_limit::explain(thread, code))
        .or_else(|| primary::forget_kill(provider, thread, code))
        .or_else(|| hindsight::before_denying_name(provider, thread, code))
        .or_else(|| with(thread, |local| local.correct(provider, thread, code)));
    // An error such as a duplicate key tells of the rows, so it is a read.
    let is_read = correction.is_none() && !client_error::means_not_committed(code);
    if let Some(failure) = correction {
        raise(thread, &failure);
    } else if is_read && let Err(failure) = confirm_late(provider, thread) {
        raise(thread, &with(thread, |local| local.make_truthful(failure)));
    }
}

fn roll_back(thread: &Thread, had_work: bool) {
    let had_id = with(thread, |local| local.id.get().is_some());
    with(thread, |local| {
        if had_work && local.session.is_busy() {
            local.id.note_lost_work();
        }
        local.id.note_rollback(thread, had_work || has_denial(thread));
    });
    if thread.has_begun() || ((had_work || had_id) && !thread.is_autocommitting()) {
        report_rollback(thread);
    }
}

fn reset(provider: &ProviderState, thread: &Thread) {
    with(thread, |local| {
        local.user = thread.user().into();
        local.session.note_user(provider, thread, &local.user);
        local.id = HeldId::default();
        local.last_commit = Position(0);
        local.has_pinned_table = false;
        (local.is_owed_abort, local.is_cut_off) = (false, false);
        local.freshness = Freshness::default();
    });
}
