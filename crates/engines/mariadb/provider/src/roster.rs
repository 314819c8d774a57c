//! Logs the configured users once their entries have changed, or once the cluster's level allows it.
//!
//! A replay cannot tell a user that was removed and added again from one that has stayed, and would give it its former grants.
//! Nor does an earlier build's log say under which entry a password was set. A later record with
//! [the users' rows](crate::configured) mends both. It is the result of no schema change, so an earlier build passes over it.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use synod_mariadb_server::LOGGED_USERS;
use xxhash_rust::xxh3::xxh3_64;

use crate::configured;
use crate::member::Member;
use crate::schema;
use crate::sequencer::Sequencer;
use crate::table_rules::look;

/// Stands in place of the sum on a member that has applied a change from below level 3 under later entries, for all it knows.
const REPLAYED: &str = "replayed";

/// The term that has yet to see whether the log has its entries.
#[derive(Default)]
pub struct Roster(Mutex<Weak<Sequencer>>);

impl Roster {
    pub fn begin_term(&self, sequencer: &Arc<Sequencer>) {
        *self.0.lock() = Arc::downgrade(sequencer);
    }

    /// Call this now and then. It does nothing while the level is too low, or a schema change runs.
    pub fn update(&self, member: &Member) {
        let Some(sequencer) = self.0.lock().upgrade() else { return };
        if !schema::knows_provisional(member) {
            return;
        }
        let Some(before) = sequencer.last_change() else { return };
        let Some(logged) = look(member, |sql| sql.cells(&format!("SELECT entries FROM {LOGGED_USERS}")))
        else {
            return;
        };
        // Without a row, the log has no statement about accounts, and so a replay leaves the users as their entries say.
        if let Some(logged) = logged.first() {
            let Some(users) = configured::describe(member, None) else { return };
            if *logged != sum_of_entries(&users) {
                if !sequencer.log_users(&users, before) {
                    return;
                }
                tracing::info!("logging the configured users, since the log has other entries");
            }
        }
        let mut term = self.0.lock();
        if term.as_ptr() == Arc::as_ptr(&sequencer) {
            *term = Weak::new();
        }
    }
}

/// Notes that the log has a change from below level 3, which may be about accounts. A blank sum matches no entries.
pub fn note_old_change(member: &Member, is_replayed: bool) {
    let (verb, sum) = if is_replayed { ("REPLACE", REPLAYED) } else { ("INSERT IGNORE", "") };
    look(member, move |sql| {
        sql.query(&format!("{verb} INTO {LOGGED_USERS} (id, entries) VALUES (1, '{sum}')"))
    });
}

/// Whether such a change may have undone here what an entry has done, so that the primary's rows are needed.
pub fn has_replayed(member: &Member) -> bool {
    look(member, |sql| sql.cells(&format!("SELECT entries FROM {LOGGED_USERS}")))
        .is_some_and(|it| it == [REPLAYED])
}

/// Every member notes which entries the log has last had, since it may become the primary. What an old change has noted stays
/// until the users are logged `by_themselves`, since only that record mends all of them and lists [the others](crate::doubtful).
pub fn note(member: &Member, users: &[u8], by_themselves: bool) {
    let statement = format!(
        "INSERT INTO {LOGGED_USERS} (id, entries) VALUES (1, '{}') ON DUPLICATE KEY UPDATE \
         entries = IF({by_themselves} OR entries NOT IN ('', '{REPLAYED}'), VALUES(entries), entries)",
        sum_of_entries(users)
    );
    look(member, move |sql| sql.query(&statement));
}

fn sum_of_entries(users: &[u8]) -> String {
    let entries =
        users.split(|&byte| byte == b'\n').filter(|line| line.starts_with(configured::ENTRIES.as_bytes()));
    xxh3_64(&Vec::from_iter(entries).concat()).to_string()
}
