//! The usual tools, on plain files that stand for a server's.

use std::process::Command;
use std::time::Duration;

use tempfile::TempDir;

use super::*;

const SIGNS: Signs = Signs {
    note: "synod-origin",
    pattern: "synod-origin*",
    anchors: &["ibdata1"],
    scratch: "ibtmp1",
    is_timed: |name| !name.starts_with("synod-"),
};

/// A folder with a `store` in it.
struct Machine(TempDir);

impl Machine {
    fn with_a_running_store() -> Self {
        let machine = Self(tempfile::tempdir().unwrap());
        machine
            .run("mkdir -p store/tmp store/engine/d; cd store/engine; touch ibdata1 ibtmp1 d/t.ibd d/u.ibd");
        machine.beat();
        machine
    }

    fn rows(&self) -> std::path::PathBuf {
        self.0.path().join("store/engine")
    }

    fn run(&self, script: &str) {
        // The kernel's clock for files advances in steps.
        std::thread::sleep(Duration::from_millis(20));
        assert!(Command::new("sh").args(["-ec", script]).current_dir(&self.0).status().unwrap().success());
    }

    fn beat(&self) {
        SIGNS.note_start(&self.rows()).unwrap();
    }

    fn stop(&self) {
        self.run("rm store/engine/ibtmp1");
        SIGNS.note_stop(&self.rows()).unwrap();
    }

    fn verdict(&self) -> Option<Copy> {
        SIGNS.judge(&self.rows()).unwrap()
    }
}

#[test]
fn a_running_stores_backup_is_noticed_however_it_is_written_back_after_a_crash() {
    for restore in [
        "cp -a backup/. store",
        "cp -r backup/. store",
        "tar -C backup -c . | tar -C store -x",
        "tar -C backup -c . | tar -C store -x --overwrite",
        "rm -r store; cp -r backup store",
    ] {
        let machine = Machine::with_a_running_store();
        machine.run("cp -a store backup");
        // A file system may hand out the same two inodes in turn.
        machine.beat();
        machine.beat();
        assert_eq!(machine.verdict(), None);
        machine.run(restore);
        assert_eq!(machine.verdict(), Some(Copy::Torn), "{restore}");
    }
}

#[test]
fn a_single_file_that_is_put_back_after_a_stop_is_noticed() {
    for restore in ["cp -a t.ibd store/engine/d", "cp t.ibd store/engine/d", "mv t.ibd store/engine/d"] {
        let machine = Machine::with_a_running_store();
        machine.run("cp -a store/engine/d/t.ibd .; echo payment > store/engine/d/t.ibd");
        machine.stop();
        machine.run(restore);
        assert_eq!(machine.verdict(), Some(Copy::Torn), "{restore}");
        machine.run("rm store/engine/synod-origin*");
        assert_eq!(machine.verdict(), None, "the operator has vouched for it");
    }
}

#[test]
fn a_stopped_stores_copy_is_not_taken_for_a_torn_one() {
    for copy in ["cp -a old store", "cp -r old store", "mkdir store; tar -C old -c . | tar -C store -x"] {
        let machine = Machine::with_a_running_store();
        machine.stop();
        machine.run(&format!("mv store old; {copy}"));
        assert_eq!(machine.verdict(), Some(Copy::Stopped), "{copy}");
    }
}

#[test]
fn what_writes_no_file_makes_no_copy() {
    for is_stopped in [false, true] {
        let machine = Machine::with_a_running_store();
        if is_stopped {
            machine.stop();
        }
        machine
            .run("chown -R $(id -u) store; chmod -R go-r store; cp -al store links; mv store a; mv a store");
        assert_eq!(machine.verdict(), None);
    }
}

/// All members can lose their power at once, soon after their clocks were corrected.
#[test]
fn a_clock_that_is_set_back_before_a_crash_makes_no_copy() {
    let machine = Machine::with_a_running_store();
    machine.run("touch -d '1 hour ago' store/engine/ibtmp1");
    assert_eq!(machine.verdict(), None);
    machine.run("rm store/engine/synod-origin-pulse");
    assert_eq!(machine.verdict(), Some(Copy::Torn), "without a pulse that is the only sign of a restore");
}

/// The release before these notes empties `tmp/`, renews only the origin, and leaves the pulse as it finds it.
#[test]
fn a_store_that_a_release_without_these_notes_has_run_in_between_is_no_copy() {
    for is_moved in [false, true] {
        let machine = Machine::with_a_running_store();
        let dir = machine.rows();
        machine.stop();
        if is_moved {
            machine.run("mv store old; cp -a old store");
        }
        machine.run("rm -r store/tmp; mkdir store/tmp; echo payment > store/engine/d/t.ibd");
        replace(&dir.join(SIGNS.note), SIGNS.origin(&dir).unwrap().as_bytes()).unwrap();
        assert_eq!(machine.verdict(), None);
    }
}
