//! Refuses a write set with which a replica's foreign keys might do something else than the primary's did.
//!
//! InnoDB checks keys and cascades as it changes a row, and a replica does so later, at the write set's place in the log.
//! Locks do not keep out all that may come in between:
//!
//! - A cascade locks no gap before the children that it finds, and below `REPEATABLE READ` any lock on a gap can be lost. So a
//!   *loose* write can add a child: one that has not locked every parent of it, since it ran without `foreign_key_checks`, or
//!   since the parent's key is not unique.
//! - A schema change can add a key, and while it copies a child, the parent has none for a moment.
//!
//! A session that has lost to a loose write gets a [`Claim`] for its next transaction, so that a stream of them cannot keep it out.
//! A claim is short. A slower transaction gets through if [the values](Suspects) show that those writes are to other parents' children.

use std::cell::{LazyCell, RefCell};
use std::collections::{HashMap, HashSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use synod_mariadb_record::Draft;
use wsrep::Thread;

use crate::client_error::{self, ClientError};
use crate::commit::cascade_values::Suspects;
use crate::commit::conflicts::{Conflicts, table_hash};
use crate::commit::key_graph::{Link, Name, Relinking};

/// A write set is read under the commit lock only up to this size. A larger one may have removed any key.
pub const READABLE_BYTES: usize = 1 << 20;

/// Loose writes wait for a claim twice as long as the refused transaction took, within these bounds.
const SHORTEST_CLAIM: Duration = Duration::from_millis(100);
const LONGEST_CLAIM: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(1);

/// What a transaction has done, as far as foreign keys care.
pub struct Work<'a> {
    /// A moment before its first change of a row.
    pub began: Instant,
    /// Those that it has written, by itself or through cascades.
    pub tables: &'a [u64],
    pub skips_foreign_keys: bool,
    pub has_cascaded: bool,
    pub keeps_gaps_locked: bool,
}

impl Work<'_> {
    pub fn may_miss_children(&self) -> bool {
        self.has_cascaded || !self.keeps_gaps_locked
    }
}

/// What has happened to the tables in one term, and when it last did.
pub struct CascadeConflicts {
    /// Nothing is known of the time before this.
    since: Instant,
    /// By each of their parent's names. Is `None` until they have been read.
    links: Option<HashMap<u64, Vec<Link>>>,
    written: HashMap<u64, Instant>,
    written_unchecked: HashMap<u64, Instant>,
    /// By parent, its columns whose children a schema change has worked on.
    relinked_parents: HashMap<u64, HashMap<String, Instant>>,
    /// The children whose parent one has worked on.
    relinked_children: HashMap<u64, Instant>,
    suspects: Suspects,
}

impl CascadeConflicts {
    pub fn new() -> Self {
        Self {
            since: Instant::now(),
            links: None,
            written: HashMap::new(),
            written_unchecked: HashMap::new(),
            relinked_parents: HashMap::new(),
            relinked_children: HashMap::new(),
            suspects: Suspects::default(),
        }
    }

    pub fn knows_links(&self) -> bool {
        self.links.is_some()
    }

    pub fn set_links(&mut self, links: HashSet<Link>) {
        self.suspects = Suspects::default();
        let by_parent = self.links.insert(HashMap::new());
        for link in links {
            for name in HashSet::from(link.parent) {
                by_parent.entry(name).or_default().push(link.clone());
            }
        }
    }

    /// A schema change is over. `None` means that it may have done anything.
    pub fn relink(&mut self, change: Option<Relinking>) {
        let Some(change) = change else { return *self = Self::new() };
        let now = Instant::now();
        for link in change.of_children {
            for name in link.parent {
                self.relinked_parents.entry(name).or_default().insert(link.column.clone(), now);
            }
        }
        self.relinked_children.extend(change.of_parents.iter().flat_map(|it| it.child).map(|it| (it, now)));
        self.set_links(change.links);
    }

    /// Whether the thread's transaction may be sequenced now.
    pub fn check(
        &mut self,
        thread: &Thread,
        work: &Work,
        draft: &Draft,
        conflicts: &Conflicts,
    ) -> Result<(), ClientError> {
        let is_since = |time: Option<&Instant>| time.is_some_and(|&time| time >= work.began);
        let has_removed = removals(work, draft);
        let is_relinked = |table: &u64| {
            let mut columns = self.relinked_parents.get(table).into_iter().flatten();
            is_since(self.relinked_children.get(table))
                || columns.any(|(column, time)| is_since(Some(time)) && has_removed(*table, column))
        };
        if is_since(Some(&self.since)) || work.tables.iter().any(is_relinked) {
            return Err(ClientError::aborted());
        }
        if !work.may_miss_children() {
            return Ok(());
        }
        let all = self.links.as_ref().ok_or_else(ClientError::aborted)?;
        let links = work.tables.iter().filter_map(|table| all.get(table)).flatten();
        let is_loose = |link: &Link| conflicts.may_have_many_parents(link.child[0]);
        // The write set lacks the rows that a cascade has changed, in a child of one of the transaction's tables.
        let is_whole = |table: Name| !work.has_cascaded || links.clone().all(|link| link.child != table);
        let has_missed = |link: &Link| {
            let written = if is_loose(link) { &self.written } else { &self.written_unchecked };
            link.child.iter().any(|name| is_since(written.get(name)))
                && has_removed(link.parent[0], &link.column)
                && !(is_whole(link.parent) && self.suspects.clears(link, work, draft))
        };
        if !links.clone().any(has_missed) {
            return Ok(());
        }
        links.clone().for_each(|link| self.suspects.watch(link));
        let children = links.map(|link| (link.child[0], is_loose(link))).collect();
        let length = (2 * work.began.elapsed()).clamp(SHORTEST_CLAIM, LONGEST_CLAIM);
        OWED.set(Some(Owed { connection: thread.connection(), children, length }));
        let why = "the transaction was rolled back, since another may have added a child to a row that it has changed; try it again";
        Err(ClientError::new(client_error::ABORTED, why))
    }

    /// The transaction is being sequenced.
    pub fn add(&mut self, work: &Work, draft: &Draft, conflicts: &Conflicts) {
        let is_loose =
            |link: &Link| work.skips_foreign_keys || conflicts.may_have_many_parents(link.child[0]);
        self.suspects.add(work, draft, is_loose);
        let now = Instant::now();
        let writes = work.tables.iter().map(|&table| (table, now));
        if work.skips_foreign_keys {
            self.written_unchecked.extend(writes.clone());
        }
        self.written.extend(writes);
    }
}

/// Says whether the transaction may have removed a value from a table's column. Its write set is read at the first question.
pub fn removals(work: &Work, draft: &Draft) -> impl Fn(u64, &String) -> bool {
    let removed = LazyCell::new(move || removed_values(work, draft));
    move |table, column| {
        removed.as_ref().is_none_or(|it| it.get(&table).is_some_and(|columns| columns.contains(column)))
    }
}

/// By table, the columns in lower case from which the transaction has removed a value. `None` if it may be any.
fn removed_values(work: &Work, draft: &Draft) -> Option<HashMap<u64, HashSet<String>>> {
    if work.has_cascaded || draft.bytes() > READABLE_BYTES {
        return None;
    }
    let mut removed = HashMap::<u64, HashSet<String>>::new();
    draft.for_each_removal(|table, column| {
        removed.entry(table_hash(table)).or_default().insert(column.to_lowercase());
    })?;
    Some(removed)
}

/// Holds back the commits of loose writes to some children, for as long as its transaction lives, or until it runs out.
pub struct Claim {
    /// Each with whether any write to it is loose.
    children: Vec<(u64, bool)>,
    end: Instant,
}

struct Owed {
    connection: u64,
    children: Vec<(u64, bool)>,
    length: Duration,
}

thread_local! {
    static OWED: RefCell<Option<Owed>> = const { RefCell::new(None) };
}

static CLAIMS: Mutex<Vec<Weak<Claim>>> = Mutex::new(Vec::new());
/// Spares other commits that lock.
static HAS_CLAIMS: AtomicBool = AtomicBool::new(false);

/// The thread's transaction has begun to write.
pub fn claim(thread: &Thread) -> Option<Arc<Claim>> {
    let owed = OWED.take().filter(|owed| owed.connection == thread.connection())?;
    let claim = Arc::new(Claim { children: owed.children, end: Instant::now() + owed.length });
    let mut claims = CLAIMS.lock();
    claims.push(Arc::downgrade(&claim));
    HAS_CLAIMS.store(true, Relaxed);
    Some(claim)
}

/// Waits for the claims that are in force now, if this commit would fail their transactions.
pub fn give_way(thread: &Thread, work: &Work) {
    if !HAS_CLAIMS.load(Relaxed) {
        return;
    }
    let in_force = |claim: &Weak<Claim>| claim.upgrade().filter(|it| Instant::now() < it.end);
    let claims = {
        let mut claims = CLAIMS.lock();
        claims.retain(|claim| in_force(claim).is_some());
        HAS_CLAIMS.store(!claims.is_empty(), Relaxed);
        claims.clone()
    };
    let is_hit = |(child, is_loose): &(u64, bool)| {
        (*is_loose || work.skips_foreign_keys) && work.tables.contains(child)
    };
    while claims.iter().filter_map(in_force).any(|it| it.children.iter().any(is_hit))
        && !thread.is_interrupted()
    {
        crate::runners::alight();
        std::thread::sleep(POLL);
    }
}
