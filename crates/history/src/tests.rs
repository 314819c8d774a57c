//! What the simulator cannot stage. It runs everything else in this crate.

use synod_segments::SimDisk;
use synod_storage::{Options, Storage};
use synod_types::{ClusterId, Durable, Incarnation, Slot, Tip, Write};

use super::*;

/// A host on which no time passes, and no peer can be reached.
struct Alone;

impl Link for Alone {
    async fn ask(&mut self, _: Request) -> Option<Response> {
        None
    }
}

impl Host for Alone {
    type Link = Self;

    fn now(&self) -> Duration {
        Duration::ZERO
    }

    async fn sleep(&self, _: Duration) {
        std::future::pending().await
    }

    async fn blocking<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        work()
    }

    async fn dial(&self, _: MemberId, _: &str) -> Option<Self> {
        None
    }

    fn count_damage(&self) {}

    fn count_filled(&self, _: u64) {}
}

/// Its store may have every row. But if the members that have the outcomes of the hole were removed
/// now, nobody could ever say which of those transactions committed.
#[test]
fn a_node_that_skipped_is_no_copy_until_it_has_saved_the_outcomes_of_the_hole() {
    let options = Options { cluster: ClusterId(1), member: MemberId::new(1), segment_bytes: 1 << 20 };
    let mut storage = Storage::open(Arc::new(SimDisk::new(1)), &options, Incarnation(2)).unwrap().storage;
    let base =
        Base { slot: Slot(9), tip: Tip { position: Position(70), ..Tip::default() }, ..Base::default() };
    let durable = Box::new(Durable::new(options.member, Incarnation(2), base.clone()));
    storage.write(&Write::Skip { keep: Slot(0), durable }).unwrap();
    let settings = Settings {
        retention_minimum: 0,
        retention_budget: 0,
        disk_reserve: 0,
        outcome_retention: Duration::MAX,
        scrub_interval: Duration::MAX,
    };
    let History(shared) = History::open(Alone, settings, storage.history(), base.clone()).unwrap();
    let covered_after = || {
        shared.publish();
        shared.state.borrow().coverage.after
    };
    assert_eq!(covered_after(), None);

    shared.outcomes.adoption().give_up(shared.files.holes()[0].through, base.epoch());
    assert_eq!(covered_after(), None);
    outcomes::save(&shared).unwrap();
    assert_eq!(covered_after(), Some(Position(70)));
}
