//! Tells by their values that the loose writes to a child have nothing to do with a transaction's parents.
//!
//! Reading each write set costs time under the commit lock. So a foreign key is only watched for a while after it has
//! [failed a transaction](crate::commit::cascade_conflicts), whose retry then needs nobody to wait for it. Only whole numbers are compared, since no
//! collation makes two of those equal.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use synod_mariadb_record::Draft;

use crate::commit::cascade_conflicts::{READABLE_BYTES, Work};
use crate::commit::conflicts::table_hash;
use crate::commit::key_graph::{Link, Name};

/// A key is watched for this long after it has last failed a transaction.
const WATCH: Duration = Duration::from_secs(600);
/// With more different values than this, a watch begins anew.
const MAX_VALUES: usize = 1 << 20;

#[derive(Default)]
pub struct Suspects(HashMap<Link, Watch>);

struct Watch {
    /// The values of all loose writes after this are known.
    since: Instant,
    end: Instant,
    /// When each was last written.
    values: HashMap<u64, Instant>,
}

impl Suspects {
    pub fn watch(&mut self, link: &Link) {
        let now = Instant::now();
        let watch =
            self.0.entry(link.clone()).or_insert(Watch { since: now, end: now, values: HashMap::new() });
        watch.end = now + WATCH;
    }

    /// The transaction is being sequenced.
    pub fn add(&mut self, work: &Work, draft: &Draft, is_loose: impl Fn(&Link) -> bool) {
        if self.0.is_empty() {
            return;
        }
        let now = Instant::now();
        self.0.retain(|_, watch| now < watch.end);
        for (link, watch) in &mut self.0 {
            if !is_loose(link) || !link.child.iter().any(|it| work.tables.contains(it)) {
                continue;
            }
            let is_readable = !work.has_cascaded && watch.values.len() < MAX_VALUES;
            match is_readable.then(|| values(draft, link.child, &link.child_column)).flatten() {
                Some(values) => watch.values.extend(values.into_iter().map(|it| (it, now))),
                None => (watch.since, watch.values) = (now, HashMap::new()),
            }
        }
    }

    /// Whether no loose write since the transaction began has a value of its rows of the parent. No cascade may have changed those.
    pub fn clears(&self, link: &Link, work: &Work, draft: &Draft) -> bool {
        let Some(watch) = self.0.get(link).filter(|it| it.since < work.began) else { return false };
        let is_untouched = |value: &u64| watch.values.get(value).is_none_or(|&time| time < work.began);
        values(draft, link.parent, &link.column).is_some_and(|values| values.iter().all(is_untouched))
    }
}

fn values(draft: &Draft, table: Name, column: &str) -> Option<Vec<u64>> {
    (draft.bytes() <= READABLE_BYTES).then(|| draft.integers(|it| table_hash(it) == table[0], column))?
}
