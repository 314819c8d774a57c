//! Collects a transaction's write set, checks it at `COMMIT`, and hands it to the sequencer.

use std::sync::Arc;

use synod_mariadb_record::Draft;
use synod_telemetry::Counter;
use synod_types::MAX_TXN_BYTES;
use wsrep::{Flags, Thread};

use crate::client_error::{self, ClientError};
use crate::commit::cascade_conflicts::{self, Claim, Work};
use crate::commit::conflicts::{Keys, table_hash};
use crate::commit::sequencer::{Offer, Unsettled};
use crate::commit::write_sets;
use crate::schema::rehearsal;
use crate::standing::Standing;

/// InnoDB writes these tables outside the log, so members have other rows in them.
const STATISTICS: [&str; 2] = ["innodb_index_stats", "innodb_table_stats"];

#[derive(Default)]
pub struct WriteSet {
    keys: Keys,
    draft: Draft,
    claim: Option<Arc<Claim>>,
}

impl WriteSet {
    pub fn append_key<'a>(&mut self, thread: &Thread, parts: impl Iterator<Item = &'a [u8]>, is_write: bool) {
        if self.keys.written.is_empty() && self.claim.is_none() {
            self.claim = cascade_conflicts::claim(thread);
        }
        self.keys.add(parts, is_write);
    }

    pub fn append_data(&mut self, events: &[u8]) {
        // Once it is too large it will be refused, so the rest need take no memory.
        if self.draft.bytes() <= MAX_TXN_BYTES {
            self.draft.append(events);
        }
    }
}

/// Returns once the transaction is sequenced, and it is its turn. The caller must then commit it.
pub fn certify(
    standing: &Standing,
    refused: &Counter,
    thread: &Thread,
    transaction: u64,
    rows: &mut WriteSet,
    flags: Flags,
) -> Result<Unsettled, ClientError> {
    if !flags.is_whole() {
        return Err(ClientError::new(
            client_error::NOT_SUPPORTED,
            "XA and streamed transactions cannot be replicated",
        ));
    }
    if let Some(code) = thread.spoiling_interruption().filter(|_| thread.is_autocommitting()) {
        return Err(ClientError::interrupted_with(code));
    }
    let summary = write_sets::check(refused, thread, &mut rows.draft)?;
    if thread.is_denied() {
        return Err(ClientError::denied_before());
    }
    if crate::session::with(thread, |local| local.is_cut_off) {
        return Err(ClientError::cut_off());
    }
    if thread.commits_on_the_side() {
        return Err(ClientError::ended_by_kill());
    }
    // Without its checks, InnoDB does not name a row's parent among the keys.
    if summary.skips_foreign_keys || flags.must_be_serial() {
        rows.keys.set_serial();
    }
    let work = Work {
        began: thread.first_change().unwrap_or_else(std::time::Instant::now),
        tables: &rows.keys.written,
        skips_foreign_keys: summary.skips_foreign_keys,
        has_cascaded: flags.must_be_serial(),
        keeps_gaps_locked: thread.locks_what_writes_read(),
    };
    if rows.keys.has_written_rehearsal {
        return Err(rehearsal::reserved_name());
    }
    if STATISTICS.iter().any(|table| rows.keys.written.contains(&table_hash(["mysql", table]))) {
        return Err(ClientError::unrepeatable(
            "each member keeps InnoDB's statistics by itself; use ANALYZE TABLE, or an index hint",
        ));
    }
    if rows.claim.is_none() {
        cascade_conflicts::give_way(thread, &work);
    }
    let sequencer = standing.sequencer_for(thread)?;
    if work.may_miss_children() {
        sequencer.read_links();
    }
    sequencer.commit_rows(
        thread,
        &mut rows.draft,
        Offer::Rows { transaction, keys: &rows.keys, work: &work, flags },
    )
}
