//! What one session shows to the store and to the other sessions.
//!
//! A transaction ID that a session has handed out lives in its slot:
//!
//! ```text
//! free --> drawing --> held --> committing --> free, once the commit is chosen or has failed
//!                       |  \--> free, if the transaction ends without a commit
//!                       \-----> fenced, by the store; the session then never commits again
//! ```
//!
//! The session and the store both leave `held` by a compare-and-swap, so exactly one of them wins. A number that has been
//! drawn and is in no slot can therefore enter the log no more, unless it is sequenced already.
//!
//! An ID that has a sequel, and so will read `unclear`, stays as a *former* one for as long as its attempt may go on. It is
//! `committing` whenever the session has a commit or a sequel that is not chosen, and can be fenced at all other times.

use std::sync::LazyLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Instant;

use crate::lsn::SharedLsn;
use crate::{Door, Lsn, Memory};

const FREE: u64 = 0;
/// These four are combined with the number, shifted by two bits. While it draws, that is the lowest that it can get.
const DRAWING: u64 = 0;
const HELD: u64 = 1;
const COMMITTING: u64 = 2;
const FENCED: u64 = 3;
/// If a session has more former IDs, the rest share one number: see [`Aliases`](crate::aliases::Aliases).
const FORMERS: usize = 8;
/// For so long after the first lookup of a former ID, work under a new one may go on. It may be that of a pool's next user.
const SPARED_SECONDS: u32 = 10;

/// The slot of one server process. It passes to a later process when this one exits.
#[repr(C, align(64))]
pub struct Slot {
    claim: AtomicU64,
    /// The last is for the shared number.
    formers: [AtomicU64; FORMERS + 1],
    /// When that sparing ends, by the store's clock, or 0 if it has not begun.
    spared_until: AtomicU32,
    /// The role that has logged in, by its OID.
    owner: AtomicU32,
    /// The session's process, or 0 once it has begun to exit.
    pub pid: AtomicU32,
    /// The door by which the last session came in, or 0.
    pub(crate) door: AtomicU64,
    /// Set from the arrival of a request until an answer has left outside a transaction.
    pub is_at_work: AtomicU32,
    /// Where the WAL ended after the commit that the claim is about.
    committed_by: SharedLsn,
    /// Where the WAL ended when the process last joined [`Memory::committing`].
    pub committing_from: SharedLsn,
    /// The last ticket that the session has drawn for a turn.
    pub ticket: AtomicU64,
    /// What must be chosen before the answer that the session is sending may leave, or 0 if it sends none.
    pub answering: SharedLsn,
}

/// What became of an attempt to fence an ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fencing {
    /// It is sequenced already, or never will be.
    Closed,
    /// It may yet be sequenced.
    Open,
}

impl Slot {
    /// Makes it the slot of a new session. An earlier session's commit stays in it until the next draw.
    pub fn occupy(&self, pid: u32, owner: u32) {
        self.pid.store(0, SeqCst);
        let _ = self.claim.fetch_update(SeqCst, SeqCst, |claim| (claim & 3 != COMMITTING).then_some(FREE));
        self.formers.iter().for_each(|former| former.store(FREE, SeqCst));
        self.owner.store(owner, SeqCst);
        self.pid.store(pid, SeqCst);
    }

    /// Notes the door of the session that is about to [occupy](Self::occupy) it.
    pub fn enter_by(&self, door: Door) {
        self.door.store(door.encode(), SeqCst);
    }

    /// What must be chosen before the next [`draw`](Self::draw).
    pub fn last_commit(&self) -> Lsn {
        self.committed_by.get()
    }

    /// Draws a number and holds it, in place of any earlier one. Gives `None` if the session is fenced.
    pub fn draw(&self, memory: &Memory) -> Option<u64> {
        assert!(memory.chosen() >= self.last_commit(), "a fence must find an ID until it is sequenced");
        let drawing = (memory.last_number() + 1) << 2 | DRAWING;
        self.change(|claim| (!self.is_fenced() && claim & 3 != FENCED).then_some(drawing)).then(|| {
            let number = memory.draw_number();
            self.claim.store(number << 2 | HELD, SeqCst);
            number
        })
    }

    /// Returns whether the session may commit under `number`, which it holds.
    pub fn begin_commit(&self, number: u64) -> bool {
        self.change(|claim| (claim == number << 2 | HELD).then_some(number << 2 | COMMITTING))
    }

    /// The commit that was begun is in the WAL before `lsn`.
    pub fn finish_commit(&self, lsn: Lsn) {
        self.committed_by.set(lsn);
    }

    /// The commit that was begun has failed, and the session holds `number` again.
    pub fn cancel_commit(&self, number: u64) {
        let was_begun =
            self.change(|claim| (claim == number << 2 | COMMITTING).then_some(number << 2 | HELD));
        assert!(was_begun, "only the session ends its commit");
    }

    /// Gives up a number that is held.
    pub fn release(&self) {
        self.change(|claim| (claim & 3 == HELD).then_some(FREE));
    }

    /// The commit that was begun is a sequel. So `number` becomes a former ID, which is committing.
    pub fn make_former(&self, number: u64, memory: &Memory) {
        self.spared_until.store(0, SeqCst);
        let [own @ .., shared] = &self.formers;
        if !own.iter().any(|it| change(it, |claim| (claim == FREE).then_some(number << 2 | COMMITTING))) {
            change(shared, |claim| match claim {
                FREE => Some(memory.draw_number() << 2 | COMMITTING),
                _ => (claim & 3 == HELD).then_some(claim & !3 | COMMITTING),
            });
            memory.aliases.insert(number, shared.load(SeqCst) >> 2);
        }
        self.claim.store(FREE, SeqCst);
    }

    /// Returns whether the former IDs let the session commit. None can then be fenced until they are settled.
    pub fn commit_under_formers(&self) -> bool {
        self.formers.iter().all(|former| {
            change(former, |claim| (claim & 3 == HELD).then_some(claim & !3 | COMMITTING));
            former.load(SeqCst) & 3 != FENCED
        })
    }

    /// Whether any former ID is committing.
    pub fn has_unsettled_formers(&self) -> bool {
        self.formers.iter().any(|former| former.load(SeqCst) & 3 == COMMITTING)
    }

    /// All that the session has committed is chosen. Its former IDs can be fenced again if they `stay`, and are given up otherwise.
    pub fn settle_formers(&self, stay: bool) {
        for former in &self.formers {
            let next = |claim: u64| if stay { claim & !3 | HELD } else { FREE };
            change(former, |claim| matches!(claim & 3, HELD | COMMITTING).then(|| next(claim)));
        }
    }

    /// Gives up `number`, if it is a former ID that could be fenced.
    pub fn release_former(&self, number: u64, memory: &Memory) {
        if memory.aliases.get(number).is_some_and(|it| self.formers[FORMERS].load(SeqCst) == it << 2 | HELD) {
            memory.aliases.remove(number);
        }
        for former in &self.formers {
            change(former, |claim| (claim == number << 2 | HELD).then_some(FREE));
        }
    }

    /// Whether the store has promised somebody that this session's transaction will not commit.
    pub fn is_fenced(&self) -> bool {
        self.claims().any(|claim| claim.load(SeqCst) & 3 == FENCED)
    }

    /// A number is among the former ones before it leaves the first, so they must be read in this order.
    fn claims(&self) -> impl Iterator<Item = &AtomicU64> {
        std::iter::once(&self.claim).chain(&self.formers)
    }

    /// Gives `None` if this slot has nothing to do with `number`.
    pub(crate) fn fence(&self, number: u64, asker: Option<u32>) -> Option<Fencing> {
        self.claims().find_map(|word| self.fence_in(word, number, asker))
    }

    fn fence_in(&self, word: &AtomicU64, number: u64, asker: Option<u32>) -> Option<Fencing> {
        loop {
            let claim = match word.load(SeqCst) {
                // It may be drawing this very number.
                drawing if drawing & 3 == DRAWING && drawing != FREE && drawing >> 2 <= number => {
                    return Some(Fencing::Open);
                }
                claim if claim >> 2 != number || claim == FREE => return None,
                claim => claim,
            };
            let may_abort = asker.is_none_or(|role| role == self.owner.load(SeqCst));
            match claim & 3 {
                FENCED => return Some(Fencing::Closed),
                HELD if may_abort && !self.is_spared_by(number) => {
                    change(word, |now| (now == claim).then_some(claim | FENCED))
                }
                _ => return Some(Fencing::Open),
            };
        }
    }

    /// Whether the session is at work under a later ID than `number`, and has time left.
    fn is_spared_by(&self, number: u64) -> bool {
        static START: LazyLock<Instant> = LazyLock::new(Instant::now);
        if self.claim.load(SeqCst) >> 2 <= number || self.is_at_work.load(SeqCst) == 0 {
            return false;
        }
        let now = START.elapsed().as_secs() as u32;
        let _ = self.spared_until.compare_exchange(0, now + SPARED_SECONDS, SeqCst, SeqCst);
        now < self.spared_until.load(SeqCst)
    }

    fn change(&self, next: impl FnMut(u64) -> Option<u64>) -> bool {
        change(&self.claim, next)
    }
}

fn change(word: &AtomicU64, next: impl FnMut(u64) -> Option<u64>) -> bool {
    word.fetch_update(SeqCst, SeqCst, next).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Mapping;

    #[test]
    fn either_the_fence_or_the_commit_wins_and_never_both() {
        let (memory, _) = Mapping::create().unwrap();
        let slot = memory.take_slot(3);
        for _ in 0..2000 {
            slot.occupy(1, 10);
            let number = slot.draw(&memory).unwrap();
            let (may_commit, fencing) = std::thread::scope(|scope| {
                let fence = scope.spawn(|| memory.fence(number, None));
                (slot.begin_commit(number), fence.join().unwrap())
            });
            assert_eq!(may_commit, fencing == Fencing::Open);
        }
    }

    #[test]
    fn only_the_owner_or_an_administrator_aborts_and_the_session_then_gets_no_other_id() {
        let (memory, _) = Mapping::create().unwrap();
        let slot = memory.take_slot(0);
        slot.occupy(1, 10);
        let number = slot.draw(&memory).unwrap();
        assert_eq!(memory.fence(number, Some(11)), Fencing::Open);
        assert_eq!(memory.fence(number + 1, None), Fencing::Open, "it is not handed out yet");
        assert_eq!(memory.fence(number, Some(10)), Fencing::Closed);
        slot.release();
        assert_eq!((slot.begin_commit(number), slot.draw(&memory)), (false, None));
    }

    #[test]
    fn a_former_id_stops_its_sessions_commits_until_it_is_given_up() {
        let (memory, _) = Mapping::create().unwrap();
        let slot = memory.take_slot(0);
        slot.occupy(1, 10);
        let replace = |stay| {
            let number = slot.draw(&memory).unwrap();
            assert!(slot.begin_commit(number));
            slot.make_former(number, &memory);
            assert_eq!(memory.fence(number, None), Fencing::Open, "its sequel is not chosen");
            slot.settle_formers(stay);
            number
        };
        assert_eq!((memory.fence(replace(false), None), slot.is_fenced()), (Fencing::Closed, false));
        let [first, _] = [true; 2].map(replace);
        assert_eq!(memory.fence(first, Some(11)), Fencing::Open);
        assert_eq!(memory.fence(first, Some(10)), Fencing::Closed);
        slot.settle_formers(false);
        assert_eq!((slot.commit_under_formers(), slot.draw(&memory)), (false, None));
    }

    #[test]
    fn each_of_many_former_ids_stops_its_session_and_no_other_id_does() {
        let (memory, _) = Mapping::create().unwrap();
        let slot = memory.take_slot(0);
        for asked in 0..3 * FORMERS {
            slot.occupy(1, 10);
            let numbers = [(); 3 * FORMERS].map(|()| {
                let number = slot.draw(&memory).unwrap();
                assert!(slot.begin_commit(number));
                slot.make_former(number, &memory);
                assert_eq!(memory.fence(number, None), Fencing::Open, "its sequel is not chosen");
                slot.settle_formers(true);
                (number, memory.draw_number())
            });
            let ((own, others), (released, _)) = (numbers[asked], numbers[(asked + 1) % numbers.len()]);
            slot.release_former(released, &memory);
            for number in [others, released] {
                assert_eq!((memory.fence(number, None), slot.is_fenced()), (Fencing::Closed, false));
            }
            assert_eq!((memory.fence(own, None), slot.is_fenced()), (Fencing::Closed, true));
        }
    }

    #[test]
    fn a_commit_on_its_way_to_the_log_outlasts_its_session() {
        let (memory, _) = Mapping::create().unwrap();
        let slot = memory.take_slot(0);
        slot.occupy(1, 10);
        let number = slot.draw(&memory).unwrap();
        assert!(slot.begin_commit(number));
        slot.finish_commit(Lsn(100));
        slot.release();
        slot.occupy(2, 10);
        assert_eq!(memory.fence(number, None), Fencing::Open);
    }
}
