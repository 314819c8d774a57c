//! Logs the configured users once their entries have changed, or the log has statements from below format level 3.
//!
//! A replay cannot tell a user that was removed and added again from one that has stayed, and would give it its former grants.
//! Nor does an earlier build's log say under which entry a password was set. A later record with
//! [the users' rows](crate::accounts::configured) mends both. It is the result of no schema change.
//!
//! A member that is [in doubt](IN_DOUBT) admits no client until that record comes. It becomes the primary only if all members
//! are in doubt, and then logs a [reset](crate::legacy::doubtful::Doubtful::describe_reset) first.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use synod_mariadb_server::{CHANGE_OF_USERS, LOGGED_USERS, tokens};
use synod_types::Timestamp;
use xxhash_rust::xxh3::xxh3_64;

use crate::accounts::configured;
use crate::commit::sequencer::Sequencer;
use crate::rules::expressions::is_listed;
use crate::rules::variables::split_settings;
use crate::state::ProviderState;

/// Stands in place of the sum on a member that has applied a statement about accounts from below level 3 under later entries, for
/// all it knows.
const REPLAYED: &str = "replayed";

/// The same, if its own entries or its rows are newer than the statement. Otherwise it has only done late what the others did at
/// once.
const IN_DOUBT: &str = "in doubt";

#[derive(Default)]
pub struct Roster {
    /// The term that has yet to see whether the log has its entries.
    term: Mutex<Weak<Sequencer>>,
    is_in_doubt: AtomicBool,
    /// Keeps a reading from overwriting a later one.
    reading: Mutex<()>,
}

impl Roster {
    pub fn begin_term(&self, sequencer: &Arc<Sequencer>) {
        *self.term.lock() = Arc::downgrade(sequencer);
    }

    /// Whether this member is [in doubt](IN_DOUBT), as of the last [`read_doubts`](Self::read_doubts).
    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt.load(SeqCst)
    }

    /// Call this at the start, and whenever a record may have changed that. A failure counts as a doubt until the next reading.
    pub fn read_doubts(&self, provider: &ProviderState) {
        let _reading = self.reading.lock();
        let logged = provider.catalog().look(|sql| sql.cells(&format!("SELECT entries FROM {LOGGED_USERS}")));
        let is_in_doubt = logged.is_none_or(|it| it == [IN_DOUBT]);
        if is_in_doubt != self.is_in_doubt() {
            provider.logins.admit_all_from(if is_in_doubt {
                u64::MAX
            } else {
                provider.server.next_connection()
            });
            self.is_in_doubt.store(is_in_doubt, SeqCst);
        }
    }

    /// Call this now and then. It logs nothing while a schema change runs.
    pub fn update(&self, provider: &ProviderState) {
        if self.is_in_doubt() {
            self.read_doubts(provider);
        }
        let Some(sequencer) = self.term.lock().upgrade() else { return };
        let Some(before) = sequencer.last_change() else { return };
        let Some(logged) =
            provider.catalog().look(|sql| sql.cells(&format!("SELECT entries FROM {LOGGED_USERS}")))
        else {
            return;
        };
        if logged == [IN_DOUBT] {
            if let Some(reset) = provider.schema.doubtful.describe_reset(provider) {
                sequencer.log_users(&reset, before);
            }
            return;
        }
        // Without a row, the log has no statement about accounts, and so a replay leaves the users as their entries say.
        if let Some(logged) = logged.first() {
            let Some(users) = configured::describe(provider, None) else { return };
            if *logged != sum_of_entries(&users) {
                if !sequencer.log_users(&users, before) {
                    return;
                }
                tracing::info!("logging the configured users, since the log has other entries");
            }
        }
        let mut term = self.term.lock();
        if term.as_ptr() == Arc::as_ptr(&sequencer) {
            *term = Weak::new();
        }
    }
}

/// Notes that the log has a change from below level 3, which may be about accounts. A blank sum matches no entries.
/// `replayed` is the time of a statement about accounts that is older than this start.
pub fn note_old_change(provider: &ProviderState, replayed: Option<Timestamp>) {
    let statement = match replayed {
        None => format!("INSERT IGNORE INTO {LOGGED_USERS} (id, entries) VALUES (1, '')"),
        Some(Timestamp(time)) => format!(
            "INSERT INTO {LOGGED_USERS} (id, entries) \
             VALUES (1, IF((SELECT time FROM {CHANGE_OF_USERS}) > {time}, '{IN_DOUBT}', '{REPLAYED}')) \
             ON DUPLICATE KEY UPDATE entries = IF(entries = '{IN_DOUBT}', entries, VALUES(entries))"
        ),
    };
    provider.catalog().look(move |sql| sql.query(&statement));
    if replayed.is_some() {
        provider.schema.roster.read_doubts(provider);
    }
}

/// Notes that a reset has ended any doubt. The primary then logs its users, and every member takes those.
pub fn note_reset(provider: &ProviderState) {
    provider.catalog().look(|sql| {
        sql.query(&format!("REPLACE INTO {LOGGED_USERS} (id, entries) VALUES (1, '{REPLAYED}')"))
    });
    provider.schema.roster.read_doubts(provider);
}

/// Is true of `SET`, which is logged only for passwords and roles.
pub fn is_about_accounts(statement: &[u8]) -> bool {
    let all = Vec::from_iter(tokens(statement));
    let words = split_settings(&all).map_or(&all[..], |(_, words)| words);
    let kind = words.iter().find(|word| !is_listed("create or replace alter drop rename", word));
    kind.is_some_and(|word| is_listed("grant revoke set user role", word))
}

/// Whether such a change may have undone here what an entry has done, so that the primary's rows are needed.
pub fn has_replayed(provider: &ProviderState) -> bool {
    provider
        .catalog()
        .look(|sql| sql.cells(&format!("SELECT entries FROM {LOGGED_USERS}")))
        .is_some_and(|it| it == [REPLAYED] || it == [IN_DOUBT])
}

/// Every member notes which entries the log has last had, since it may become the primary. What an old change has noted stays
/// until the users are logged `by_themselves`, since only that record mends all of them and lists [the others](crate::legacy::doubtful).
pub fn note(provider: &ProviderState, users: &[u8], by_themselves: bool) {
    let statement = format!(
        "INSERT INTO {LOGGED_USERS} (id, entries) VALUES (1, '{}') ON DUPLICATE KEY UPDATE \
         entries = IF({by_themselves} OR entries NOT IN ('', '{REPLAYED}', '{IN_DOUBT}'), VALUES(entries), entries)",
        sum_of_entries(users)
    );
    provider.catalog().look(move |sql| sql.query(&statement));
    if provider.schema.roster.is_in_doubt() {
        provider.schema.roster.read_doubts(provider);
    }
}

fn sum_of_entries(users: &[u8]) -> String {
    let entries =
        users.split(|&byte| byte == b'\n').filter(|line| line.starts_with(configured::ENTRIES.as_bytes()));
    xxh3_64(&Vec::from_iter(entries).concat()).to_string()
}
