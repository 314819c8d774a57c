# Mutants: would the tests notice?

## The problem

A million seeds had passed, and six planted bugs were caught. Then 23 more bugs were put in by hand, at 5b3795b. Nine
passed every test and the simulator, and three needed 100,000 seeds. Passing seeds shows little about a rule that
only matters after five unlucky events in a row.

## Scripts

| option | what we saw |
|---|---|
| More seeds | 5,000 take about 30 s of one core. Four of these bugs were in the core, and 100,000 seeds had not found them |
| Keep a lucky seed | Any change to the core changes what a seed does |
| Larger models | Two elections with a member change do not finish ([checking-the-core](checking-the-core.md)) |
| **Spell the race out** | 88 scripts run in 0.3 s, and each says why its rule exists |

A [script](../crates/testing/sim/src/script.rs) drives real cores one message at a time, under the simulator's oracle. Each of
these bugs was put in again at 649da01, and failed the test named.

| bug | test | what then happens |
|---|---|---|
| A member change before the epoch record is chosen | `a_change_waits_for_the_leaders_epoch_record` | One slot is chosen twice |
| A new disk's acknowledgement counts for the old vote | `a_new_disks_acknowledgement_does_not_count_for_the_former_disk` | A commit is lost |
| An exposed old disk counts in an election | `a_promise_stops_counting_once_its_disk_is_exposed_as_old` | A commit is lost |
| A fetch is served after a higher promise | `a_fetch_is_not_served_after_a_higher_promise` | The candidate adopts a later epoch's base, and panics |
| A deposed primary is told the new epoch's position | `a_deposed_primary_is_told_of_no_position_beyond_its_own_epoch`, in `node` | It is told that a refused transaction's position is chosen |
| Two changes at once (passed 5,000 seeds) | `a_change_waits_for_the_one_before_it` | One slot is chosen twice |
| An epoch is promised twice (likewise) | `an_epoch_is_not_won_twice_by_a_member_that_has_forgotten_it` | One epoch is opened twice |
| A skip drops accepted entries (likewise) | `a_skip_keeps_the_accepted_entries_that_the_base_bears_out` | A copy of a commit is dropped |

So none of them was harmless. The other four concern trimming, holes and who may speak for whom, and are tested where
those are decided.

## cargo-mutants

Bugs chosen by hand are those we could think of. `make mutants` tries every flipped comparison and emptied function in
the log's safety code, and fails on a survivor that [the list](../scripts/mutants-harmless) does not excuse.

| crate | mutants | did not compile | caught, or hung | survived |
|---|--:|--:|--:|--:|
| `paxos`, before any script | 762 | 100 | 468 | 194 |
| `paxos`, with the scripts of 8c984b2 | 774 | 95 | 609 | 70 |
| `types` | 217 | 17 | 153 | 47 |
| `storage`, without its slow crash tests | 293 | 41 | 192 | 60 |
| `segments`: format, scan and recovery | 243 | 22 | 177 | 44 |

The code was changing meanwhile, so each row is of a different commit, up to 20d8fa3. We wrote tests for the survivors and
ran them again at 918ae43, with the store's seat in `node`. Five more were killed after that run. The list then excused 52:
boundaries of timers and soft limits, work done twice, sizes of reads, and code that only a planted bug reaches.

These runs took about an hour in all on six cores of a busy machine. `make mutants SINCE=commit` tries only the lines
that have changed since then.

None of those survivors pointed at a bug in the code. They showed what nothing held it to:

- The append check never met a resend that contradicts the log, though that is the check the design is named for.
- Every limit on memory and back-pressure could be removed.
- Answers meant for an earlier boot could be believed.
- No segment was larger than one stride of its index. An index that outlived a cut would have made good records holes.
- A page of outcomes that is damaged during a transfer could have let a committed ID read as absent.

Some of these are also covered by tests on real processes, which are too slow to run for each mutant.

## The second round

Copies, receipts, forced recovery, the bounded epoch table and the checks of a message's form all came after 20d8fa3.

| what, and at which commit | mutants | did not compile | caught, or hung | survived |
|---|--:|--:|--:|--:|
| `paxos`, lines changed from 20d8fa3 to 6f75724 | 230 | 17 | 183 | 30 |
| `types`, likewise | 83 | 4 | 69 | 10 |
| `storage`, likewise | 120 | 12 | 84 | 24 |
| all of `history` at 6f75724, with most of the tests of cb59c07 | 287 | 51 | 208 | 28 |
| all of `paxos` at ede9335, with tests for the first row's survivors | 946 | 111 | 789 | 46 |
| `node`: the store's seat, at ede9335 | 46 | 4 | 41 | 1 |
| `node`: `serve/outcome.rs`, by hand against one test on real processes | 7 | 2 | 5 | 0 |

Each survivor was then run again and killed, or is among the 78 that the list now excuses, or was deleted with its code
(ad09247). That second run also took in the few lines of `types` and `history` that had changed by dd4f748.

Writing tests for the checks of a message's form turned up one gap. A piece could name a recovery forced in an epoch
above its sender's, and a follower that took it stopped (ec88a45). The rest were rules that no quick test held the code to:

- A survey could be answered before the asker's new boot was saved, and a late forced `Prepare` could excuse a later reboot.
- Followers need never have been told that they may trim, and the leader's own store could be left out of what is needed.
- A recovery could count on transactions that it was about to cut, to bridge a hole.
- History's own epoch table was never asked about an entry older than its first row.
- A backup that was restored twice could take the same identity twice.

`history` had one test of its own beside its policy, and relied on the seeds. Those check that no answer is wrong, but not
when a node gives up or how often it asks. So we first wrote [tests](../crates/log/history/src/tests/cluster.rs) that set holes
up by hand on simulated time, and did not count the survivors without them.

A hang counts as caught, which is wrong on an overloaded machine. At a load of 200 on 32 cores, mutants that other runs
had killed, or that no test could kill, took the whole 90 s. We threw those two runs away, and the script now names every hang.

## Making it affordable

The crates in question do not need RocksDB, so they get a profile of their own. At optimisation level 0 a rebuild took
2.7 s of CPU and 200 seeds 6.1 s. At level 1 they took 2.9 s and 1.5 s. Scripts run before seeds, since the first test
program that fails ends a mutant's run.

We first let the tool make its own copies of the tree. It builds the dependencies again in each copy for each run, and
again for each choice of packages. Its check that the tests pass without a mutant also runs only the mutated crate's
tests, so a broken script would have seemed to catch everything. `scripts/mutants` therefore keeps its own copies, and
makes that check itself.

## What is left out

- The durations in `paxos/src/config.rs`, and the wording of messages.
- The rest of `segments`, which includes its disks and so the memory that holds a receipt, and all of `node` but the store's
  seat. `serve/outcome.rs` needs running nodes, so it was mutated once and is not part of `make mutants`.
- Nothing has been mutated since the renaming that followed dd4f748.
- No single run has covered everything. The lines of `types`, `storage` and `segments` that have not changed since 20d8fa3
  were mutated only in the first round.
- The tool does not swap one value for another of the same type, nor drop a statement. Most of the bugs in the first
  table are of that kind, so it does not replace thinking of them.
