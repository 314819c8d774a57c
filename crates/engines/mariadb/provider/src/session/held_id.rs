//! The ID that a session holds for its open or next transaction, and when that is spent.
//!
//! A commit uses the ID up. Any other end of its transaction spends it, so that it reads `aborted` for ever. But a client
//! that takes an ID and then calls a stored program cannot see that program's transactions. If a handler there tries
//! again and commits, `aborted` would make the client pay twice. If it only notes the failure, `committed` would stand for
//! a payment that was never made. So an ID speaks for exactly one transaction. Once that has failed, any later commit of
//! the call goes under the ID's [sequel](TxnId::sequel), and the ID then reads `unclear`.
//!
//! Nor can a client see that a program has ended its open transaction. The ID is then kept in the same way, until the client
//! ends that transaction itself, hears that it has failed, or asks again.
//!
//! Some statements may be a payment that came to nothing, or only a step before the payment: a `SELECT` of a function that can
//! write, for one. Neither `aborted` nor `committed` would be true of both. Such a statement spends nothing, but makes the ID
//! *doubtful*: a commit goes under its sequel, and a client that asks again gets a new one. If the statement has succeeded,
//! the old one shares the fate of the new one, but reads `unclear` after its commit.

use synod_types::TxnId;
use wsrep::Thread;

use crate::commit::sequencer::Reservation;
use crate::session::statements::assigns;

/// A session that checks and asks again without ever committing keeps no more replaced IDs than this.
const MAX_FORMER: usize = 64;

#[derive(Default)]
pub struct HeldId {
    reservation: Option<Reservation>,
    /// Whether the client held it when it sent the current statement, and that runs a program or found no transaction open.
    is_for_whole_statement: bool,
    /// Whether the client held it then for a transaction that it took to be open.
    is_for_clients_transaction: bool,
    /// Whether `autocommit` was off then, or a `BEGIN` in force.
    was_manual: bool,
    /// Whether a program has got it after ending its transaction, and may have passed it on as the ID of the client's next.
    /// A block that has only read counts as such a program, since it may have been a check before the payment.
    is_given_again: bool,
    /// Whether it is unknown which transaction the client takes the ID to speak for.
    is_doubtful: bool,
    /// Whether that is since a call or a read has succeeded with `autocommit`, which may have been a check before the payment.
    may_follow_check: bool,
    /// Whether an error has told the client to try again since it got the ID.
    was_denied: bool,
    /// Whether the client itself has sent a write or a call since it got the ID.
    has_client_tried: bool,
    /// Whether the client's current statement, or a program that it names, could write a lasting table.
    could_write: bool,
    /// The same for the current transaction of that statement.
    could_transaction_write: bool,
    /// Whether that statement has entered a stored program.
    has_run_program: bool,
    /// [How many transactions had ended](Thread::transactions_ended) when that program, or an argument of its call, first used a table.
    first_look: Option<u64>,
    /// Whether it has gone on from that to another transaction.
    is_after_look: bool,
    /// Whether the client's current statement has asked for it.
    was_asked_for: bool,
    /// Whether it is spent at the end of the client's statement, unless that commits.
    has_failed: bool,
    /// Whether the current transaction has tried to write, or has met an error.
    has_tried: bool,
    /// Whether it has met an error, undone some work, or tried to write a lasting table. Any other that logs nothing leaves a program's ID to the next.
    has_lost_work: bool,
    /// Whether the current statement has ended a transaction without a commit in the log.
    has_abandoned: bool,
    /// Whether the ID's own transaction is over, and its program goes on or has left another one open.
    is_outlived: bool,
    /// Whether a `BEGIN` was in force when the last statement ended.
    had_begun: bool,
    /// Whether the transaction has used a table, or tried to. With `autocommit` off, nothing else shows that one is open.
    has_used_table: bool,
    /// Whether a transaction was open when the last statement ended.
    was_left_open: bool,
    /// Whether a `LOCK TABLES` was in force then.
    had_locked_tables: bool,
}

/// How a statement has left its session.
pub struct Ending {
    pub has_failed: bool,
    /// Its error says that the transaction is over, and no later one has written.
    pub is_denied: bool,
    pub ends_request: bool,
    /// With `autocommit` it is a transaction of its own, even if it has changed nothing. A failed `SET` or `SHOW` is none.
    pub is_attempt: bool,
    /// It has failed, and nothing shows that it was only a read.
    pub may_be_attempt: bool,
    /// It names a stored function.
    pub has_function: bool,
    /// It is a `CALL`, or a block that the client has sent.
    pub is_call: bool,
    pub is_block: bool,
    pub is_setting: bool,
    /// It is a stored program's, or is prepared, so the client's own statement has yet to end.
    pub is_nested: bool,
    /// It is a stored program's, so the client does not know of it.
    pub is_programs: bool,
    /// It is a `BEGIN`, a schema change or the like.
    pub commits_first: bool,
    pub has_locked_tables: bool,
    /// It is a `COMMIT` or a `ROLLBACK` of the whole transaction.
    pub ends_transaction: bool,
    /// It is a `ROLLBACK`, of the whole transaction or to a savepoint.
    pub is_rollback: bool,
    /// It is a function's or a trigger's, so even with `autocommit` its transaction goes on.
    pub leaves_transaction_running: bool,
    pub has_begun: bool,
    pub is_autocommitting: bool,
}

impl HeldId {
    /// The ID for `synod_txn_id()`, in a statement that `ends_request` or not.
    pub fn get_or_reserve(
        &mut self,
        thread: &Thread,
        ends_request: bool,
        reserve: impl FnOnce() -> Reservation,
    ) -> &Reservation {
        if (self.is_outlived || self.is_doubtful) && self.is_asked_anew(thread, ends_request) {
            (self.reservation, self.is_outlived, self.is_for_clients_transaction) = (None, false, false);
        }
        self.is_given_again |= self.is_outlived
            || (self.has_failed && (self.is_for_clients_transaction || self.is_in_manual_call()));
        if self.reservation.is_none() {
            (self.is_given_again, self.is_doubtful, self.has_client_tried) = (false, false, false);
            (self.was_denied, self.may_follow_check) = (false, false);
            // No statement ends when the server answers a request with an abort that came while the session was idle.
            // The end of that transaction must not spend the ID of the next.
            self.had_begun = thread.has_begun();
            self.was_left_open &= !thread.is_autocommitting();
        }
        (self.has_failed, self.was_asked_for) = (false, true);
        self.reservation.get_or_insert_with(reserve)
    }

    /// Gives up the ID if this question would replace it, though the client may still take it for that of its next payment.
    pub fn take_ambiguous(&mut self, thread: &Thread, ends_request: bool) -> Option<Reservation> {
        let is_ambiguous =
            self.is_doubtful && self.may_follow_check && !(self.was_denied || self.is_outlived);
        if !(is_ambiguous && self.is_asked_anew(thread, ends_request)) {
            return None;
        }
        self.is_for_clients_transaction = false;
        self.reservation.take()
    }

    /// Whether the client itself asks for the ID of what a program has left open, or of its next transaction. A payment that
    /// only stores the ID must get the old one, since its client knows no other.
    fn is_asked_anew(&self, thread: &Thread, ends_request: bool) -> bool {
        if self.has_run_program || thread.is_run_by_program() || thread.is_writing() {
            return false;
        }
        let may_be_for_payment = (self.is_doubtful || self.is_given_again) && !self.was_denied;
        let is_under_way = thread.has_begun() || thread.has_written();
        let is_told = || thread.is_selecting() && !thread.with_query(assigns);
        !may_be_for_payment || (ends_request && !self.could_write && (!is_under_way || is_told()))
    }

    /// Ties an ID from [`take_ambiguous`](Self::take_ambiguous) to the one that has replaced it. Returns the oldest, if there are too many.
    pub fn keep_former(&mut self, mut old: Reservation) -> Option<Reservation> {
        let new = self.reservation.as_mut().filter(|it| it.id.epoch == old.id.epoch)?;
        new.former = std::mem::take(&mut old.former);
        new.former.push(old);
        (new.former.len() > MAX_FORMER).then(|| new.former.remove(0))
    }

    /// How many are tied to it.
    pub fn formers(&self) -> usize {
        self.reservation.as_ref().map_or(0, |it| it.former.len())
    }

    /// The latest ID of which it is unknown whether the session's next transaction is its own or somebody else's.
    pub fn doubtful(&self) -> Option<TxnId> {
        let held = self.reservation.as_ref()?;
        if self.is_doubtful { Some(held.id) } else { held.former.last().map(|it| it.id) }
    }

    pub fn get(&self) -> Option<TxnId> {
        self.reservation.as_ref().map(|it| it.id)
    }

    /// The session itself looks `id` up. If it holds that only for a sequel, it lets it go, or the lookup would close it.
    pub fn before_lookup(&mut self, thread: &Thread, id: TxnId) {
        if self.has_run_program || thread.is_writing() || thread.has_written() {
            return;
        }
        let is_outlived = self.outlived() == Some(id);
        self.reservation.take_if(|_| is_outlived);
        self.reservation.iter_mut().for_each(|held| held.former.retain(|it| it.id != id));
    }

    /// Has any commit go under the ID's sequel.
    pub fn cast_doubt(&mut self) {
        self.is_doubtful = self.reservation.is_some();
    }

    pub fn begin_statement(&mut self, thread: &Thread) {
        self.watch_for_program(thread);
        // A function in a program's `SET` or `IF` is a transaction with which no statement ends.
        let is_over = || thread.is_autocommitting() && !thread.is_transaction_running();
        self.is_outlived |=
            self.has_lost_work && self.is_for_whole_statement && self.has_run_program && is_over();
        self.watch_for_look(thread);
    }

    /// A program's first transaction may have been the look at a balance that declines the payment, and the next only a note of that.
    fn watch_for_look(&mut self, thread: &Thread) {
        self.is_after_look |= self.is_for_whole_statement
            && !self.is_outlived
            && thread.is_run_by_program()
            && self.first_look.is_some_and(|it| it != thread.transactions_ended());
    }

    /// Must come before anything else is noted, since a stored program may be about to end the client's transaction.
    fn watch_for_program(&mut self, thread: &Thread) {
        self.has_run_program |= self.reservation.is_some() && thread.is_in_program();
        if self.has_run_program && self.is_for_clients_transaction && !self.is_for_whole_statement {
            self.is_for_whole_statement = true;
            // No later transaction has what the client itself has done in this one.
            self.has_lost_work |= self.has_used_table;
        }
    }

    /// The ID, if it cannot speak for the transaction that is about to commit.
    pub fn outlived(&self) -> Option<TxnId> {
        self.get().filter(|_| self.is_outlived || self.is_doubtful || self.is_after_look)
    }

    /// The transaction has been rolled back. That is a loss if it had written, or has met an error.
    pub fn note_rollback(&mut self, thread: &Thread, is_loss: bool) {
        self.watch_for_program(thread);
        self.abandon();
        // It may have failed in a `SET` or an `IF`, and then no statement ends before a handler's first commit.
        self.is_outlived |= is_loss && self.is_for_whole_statement && thread.is_in_program();
    }

    /// Gives it up, for a commit or for good.
    pub fn take(&mut self) -> Option<Reservation> {
        (self.is_outlived, self.is_given_again, self.is_doubtful) = (false, false, false);
        (self.is_for_whole_statement, self.is_for_clients_transaction) = (false, false);
        (self.has_failed, self.is_after_look) = (false, false);
        self.has_used_table = false;
        self.reservation.take()
    }

    /// The request's last answer is about to leave. Its client may look the ID up before the server reports the request's
    /// end, and a lookup closes a session that still holds it.
    pub fn before_last_answer(&mut self, thread: &Thread, is_denied: impl FnOnce() -> bool) {
        let may_go_on = (self.is_outlived && !thread.is_autocommitting()) || self.may_client_go_on();
        if !self.has_failed || (may_go_on && !is_denied()) {
            return;
        }
        let is_attempt = thread.is_writing() || thread.is_calling() || thread.is_running_block();
        let is_unseen = (self.is_read_of_function(thread.has_stored_function()) && !is_attempt)
            || self.may_come_before_payment(thread.error() != 0);
        if !is_unseen {
            self.reservation = None;
        }
    }

    /// Whether the client's statement is a `SELECT`, a `SET` or the like with `autocommit`, in which only a function can write.
    fn is_read_of_function(&self, has_function: bool) -> bool {
        has_function && !self.was_manual && !self.has_client_tried
    }

    /// Whether the client may take the ID for that of its next transaction. Its statement has succeeded, and either a program
    /// has fetched the ID, or no lasting table could be written.
    fn may_come_before_payment(&self, has_failed: bool) -> bool {
        let was_in_transaction = self.was_manual || self.is_for_clients_transaction;
        !has_failed
            && ((self.was_asked_for && self.has_run_program) || !(self.could_write || was_in_transaction))
    }

    /// Whether the client may take a transaction to be open after its statement, or the ID for its next one's. With `autocommit` off, a call begins one.
    fn may_client_go_on(&self) -> bool {
        self.is_for_clients_transaction
            || self.is_given_again
            || (self.is_in_manual_call() && !self.was_asked_for)
    }

    /// Whether the client held it, and had no `autocommit`, when it sent a statement that has entered a program.
    fn is_in_manual_call(&self) -> bool {
        self.was_manual && self.is_for_whole_statement && self.has_run_program
    }

    /// A schema change has committed what was open. If that wrote nothing, its ID must not go to the schema change.
    /// Nor does a program's change get the ID: it would read `void` after a failure, though a handler may go on and commit.
    pub fn begin_schema_change(&mut self, thread: &Thread) {
        if thread.is_run_by_program() {
            self.cast_doubt();
        }
        if self.was_left_open {
            self.end_implicitly();
            self.is_outlived |= self.is_for_whole_statement;
        }
    }

    /// The statement has committed what was open, and may yet fail.
    pub fn note_implicit_commit(&mut self) {
        if self.was_left_open {
            self.end_implicitly();
        }
    }

    /// With `autocommit` off a mere read opens a transaction, and so does a chained `COMMIT`.
    /// A client that then says `BEGIN` may mean the ID for what follows.
    fn end_implicitly(&mut self) {
        if self.has_client_tried || self.is_for_whole_statement {
            return self.abandon();
        }
        self.cast_doubt();
        self.has_used_table = false;
    }

    pub fn use_table(&mut self, thread: &Thread) {
        self.watch_for_look(thread);
        if thread.is_run_by_program() || thread.is_calling() {
            self.first_look.get_or_insert(thread.transactions_ended());
        }
        self.has_used_table = true;
    }

    pub fn lock_for_writing(&mut self) {
        (self.could_write, self.could_transaction_write) = (true, true);
    }

    pub fn note_lost_work(&mut self) {
        self.has_lost_work = true;
    }

    /// The transaction has ended without a commit in the log.
    pub fn abandon(&mut self) {
        if self.is_for_whole_statement {
            (self.has_failed, self.has_abandoned) = (true, true);
            self.has_used_table = false;
        } else {
            self.take();
        }
    }

    pub fn end_statement(&mut self, ending: &Ending) {
        let was_open = self.is_open();
        let has_left_begin =
            self.had_begun && !ending.has_begun && (!ending.commits_first || ending.has_failed);
        // Under `LOCK TABLES` no statement locks its own.
        if ending.has_locked_tables {
            self.lock_for_writing();
        }
        let has_unlocked = std::mem::replace(&mut self.had_locked_tables, ending.has_locked_tables)
            && !ending.has_locked_tables;
        let is_explicit_end = ending.ends_transaction && (was_open || !ending.is_autocommitting);
        let is_implicit_end =
            self.was_left_open && (ending.commits_first || has_unlocked || ending.is_autocommitting);
        let is_by_setting =
            !(ending.ends_transaction || ending.has_failed || ending.is_nested || ending.is_call);
        if (has_left_begin && !is_by_setting) || (is_explicit_end && !ending.has_failed) {
            self.abandon();
        } else if has_left_begin || (is_implicit_end && !ending.has_failed) {
            self.end_implicitly();
        }
        self.had_begun = ending.has_begun;
        if ending.is_autocommitting {
            self.has_used_table = false;
            self.is_given_again |= ending.is_block
                && self.is_for_whole_statement
                && !(ending.has_failed || self.has_failed || self.was_asked_for);
            // It may have failed before InnoDB heard of it. A handler may also go on, and the statement around it commit.
            // A call may fetch the ID of the client's next transaction, so it spends only one that it has not asked for.
            // And one that has tried no write may have been a check before the payment.
            let is_clients_call = ending.is_call && !ending.is_programs && !self.was_asked_for;
            self.has_failed |=
                ending.is_attempt || (is_clients_call && (ending.has_failed || ending.is_block));
            if is_clients_call && !self.has_failed {
                self.cast_doubt();
            }
            // A program that turns `autocommit` on ends its client's transaction, even one that has used no table.
            self.has_failed |= self.is_in_manual_call();
        } else {
            // It may have failed before it opened a table, but its client will still take it for a part of a transaction.
            self.has_used_table |=
                ending.has_failed && (ending.is_attempt || ending.is_call) && self.reservation.is_some();
        }
        self.was_left_open = self.is_open();
        let is_clients_try =
            ending.is_attempt || (ending.is_call && (self.has_failed || !ending.is_autocommitting));
        let may_be_payment = ending.is_autocommitting || ending.has_failed || self.could_write;
        self.has_client_tried |= is_clients_try && !ending.is_programs && may_be_payment;
        if ending.has_failed || ending.is_rollback || (ending.is_attempt && self.could_transaction_write) {
            self.note_lost_work();
        }
        self.has_tried |= ending.is_attempt || self.has_lost_work;
        let is_over = std::mem::take(&mut self.has_abandoned)
            || (ending.is_autocommitting && !ending.leaves_transaction_running);
        self.has_tried &= !is_over;
        self.could_transaction_write &= !is_over;
        let has_missed = is_over && std::mem::take(&mut self.has_lost_work);
        if ending.is_nested && !ending.ends_request {
            self.is_outlived |= has_missed && self.is_for_whole_statement;
        } else {
            self.end_clients_statement(ending, has_missed);
        }
    }

    fn end_clients_statement(&mut self, ending: &Ending, has_missed: bool) {
        if self.is_read_of_function(ending.has_function) {
            if ending.has_failed || has_missed || self.is_outlived || self.could_write {
                self.cast_doubt();
            }
            self.has_failed = false;
        }
        if ending.may_be_attempt && !self.is_open() {
            self.cast_doubt();
        }
        // A driver sends no `ROLLBACK` before the first table, so this may be all that shows a connection's return to its pool.
        if self.was_manual && ending.is_autocommitting && ending.is_setting && !self.was_asked_for {
            self.cast_doubt();
        }
        if self.was_denied && self.is_doubtful && ending.is_rollback && ending.ends_transaction {
            self.take();
        }
        let (may_go_on, may_be_step) =
            (self.may_client_go_on(), self.may_come_before_payment(ending.has_failed));
        (self.could_write, self.could_transaction_write) = (false, false);
        self.first_look = None;
        if std::mem::take(&mut self.is_after_look) && self.is_open() {
            self.cast_doubt();
        }
        self.was_denied |= ending.is_denied;
        self.was_manual = !ending.is_autocommitting;
        (self.was_asked_for, self.has_lost_work, self.has_run_program) = (false, false, false);
        // The program may have left a later transaction for the client to commit.
        self.has_tried &= self.is_outlived && self.is_open() && !ending.is_denied;
        // The client may also go on in a transaction that the program has ended.
        let is_ended = (ending.ends_transaction || ending.commits_first) && !self.is_given_again;
        let is_over_unseen = may_go_on
            && (self.is_outlived || self.has_failed || self.is_given_again)
            && !ending.is_denied
            && !is_ended;
        self.has_failed |= is_over_unseen;
        self.is_outlived = self.has_tried || is_over_unseen;
        if self.has_failed && !self.is_outlived {
            let begins_after_check = may_go_on
                && ending.commits_first
                && ending.has_begun
                && !(ending.has_failed || self.has_client_tried);
            if may_be_step || begins_after_check {
                (self.has_failed, self.has_client_tried) = (false, false);
                self.cast_doubt();
            } else {
                self.take();
            }
        }
        // With its own end, the client has let the ID go.
        self.may_follow_check &= !ending.ends_transaction;
        self.may_follow_check |= self.is_doubtful
            && ending.is_autocommitting
            && (ending.is_call || ending.has_function)
            && !(ending.has_failed || has_missed);
        self.is_for_whole_statement = self.reservation.is_some() && !self.is_open();
        self.is_for_clients_transaction = self.reservation.is_some() && (self.is_open() || is_over_unseen);
    }

    pub fn is_open(&self) -> bool {
        self.had_begun || self.has_used_table
    }
}
