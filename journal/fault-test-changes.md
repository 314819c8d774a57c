# Changes to fault tests

When a fault test fails, the system is mended, not the test. Sometimes a test is itself wrong, or asserts behaviour that
was changed on purpose. It is then replaced by one as strict, and someone who did not write the change checks that. This
file lists every change to a fault test's limits, timing, workload or seeds: what changed and why, and then what the
check found. A new entry goes at the end of its section, with *Check: pending*.

Up to 5b3795b no such list was kept, and nothing records who checked those changes at the time. Their entries were
written afterwards from the diffs, by a reviewer who wrote none of them and did not run the old tests. The same reviewer
searched the later history for changes that had no entry. In each section the changes up to 5b3795b come first.

## What is still weaker

Many changes were weaker as first made, and their entries say how that was put right. These were not, or only in part:

- An append, a member change and a power cut are model-checked with two members, or with three whose connections keep
  their order. Three in any order are not covered, as 761b054 left it.
- The harness's seeds replace a member only once the newcomer is well (a42bb10). A removal before that is left to other tests.
- Timing scenarios are judged by the stores' final rows, and not against the logs (424c37e).
- The test of trimming has 24 times as long to make its payments (169af4c).
- The simulator no longer overwrites a majority's files in place and then reboots, which the system cannot notice.
- On MariaDB an abort is excused after InnoDB reports a failed write, and a binlog reader is believed when it is told
  that the log has been trimmed.
- No test inserts into a MariaDB table that has kept a default from a sequence (96a71fb).
- The test of upgrades no longer lengthens the header of a schema change's result (bb8825f). Only a unit test reads such a header.
- Only the scenario `outrun`, which no `make` target runs, shows that pacing keeps a backlog short (41ef790).
- On the row store no test crashes a wrong primary before it has flushed the disputed record (fed51c2).
- Only a primary is killed while it records a schema change that has failed, and only root can run the test for a change without effect (35ad7a5).
- In `backup::replaying` the owner sets the new user's password, which that user once did (9f817d8).
- `backup::voids` gives no order while every store restarts. The simulator drops a pause that begins within another (2cf18e8), and its operator vouches in more cases (2c3895e).
- The test of a MariaDB backup beside schema changes pauses 500 ms between them, since the comparison starves without that (2315df9f).
- No attempt to get past MariaDB's gate runs with `O_DSYNC`, or while InnoDB is urged to write pages (dc595f54, a4fbf2c4).
- Seven tests of the row store's cold reads skip themselves unless `/var/tmp` is on ext4, XFS or Btrfs (d0bc6bc8).
- No test reaches the PostgreSQL library's own refusals of `wal_level` and of having no workers.

## The simulator and the scripted tests

### `scripts/planted` (00df13f, 6749a98)

The search for the rarest planted bug, `CountInherited`, began at seed 16,000. It was moved to 32,000 and then to
44,000, each time to just before a seed that was known to find it, because changes to the core had changed what seeds
do. dd6db55 corrected the comment from one seed in ten thousand to one in tens of thousands.

*Check:* The demand was the same: a failure within 200,000 seeds. But a start that is chosen by its answer shows only
that the simulator can find the bug, and would hide that it finds it less and less often. That did happen later. It is
made up for: the script now searches a range of seeds in which the race is common, and has no chosen start (6f13023,
below).

### The simulator, every seed

It now runs the real trimming, filling and outcomes beside stores that flush late, so each seed plays out differently.
New checks: enough copies after every step, true outcomes, every store catches up. Stores can be lost too. The next disk
is lost only once the last one's store has flushed what it lost, and not already when it votes, because two overlapping
losses are more than three members promise to survive; runs that lose a majority's disks are as before. A run is not
over while a removal still waits.

*Check:* It was weaker. In seeds 0 to 999, runs that keep a majority lost 172 log disks at 5b3795b and only 96 after,
and 10 runs lost two or more, against 34, because a loss that came too early was dropped. It now waits its turn: 167 log
disks, 43 stores, and 25 such runs. The rest of that gap is overlap beyond the promise. Copies were counted only when a
log's stretches or the chosen point moved; now it is every step. The other checks are the same or stricter.

### The simulator's seeds

One run in three gets a fourth act, which loses a majority and forces. The first three acts, and their checks, are
unchanged. After a force the oracle accepts `forgotten` for IDs from before it, one change of several votes to exactly
the kept members, and a halt by a member that was given up.

*Check:* As strict: each allowance needs a recovery to have been forced first, so none reaches the first three acts. The
new act checks only one kind of refusal, for want of a copy, and its operator never gives up; a script now has one who
does.

### The simulator's oracle and database

A base may forget all but its last 1,024 epochs, so its table must now be the end of the true one, and at least that
long. The oracle's own stays whole. A simulated primary whose epoch is forgotten gives its clients no verdict.

*Check:* As strict: up to 1,024 epochs the comparison is the old one, and seeds open about six each. So no seed forgot
an epoch, until some drew a smaller table (below).

### `sim`, the plan of a seed

The `rejoin` setting is gone. The seeds that drew strict rejoin still draw only rollbacks, now two at once with five
members; all others draw them among the rest. New faults: a disk changed under a running machine, a disk moved between
machines, and a rollback while all who know better are down. Runs that lose a *majority* of disks draw a copy where they
drew files overwritten in place, since after a reboot those are a rollback that leaves no trace; a story has that case
without the reboot.

*Check:* Stricter for a minority of disks: rollbacks went from 15% of plans to all that lose disks. Weaker for a
majority overwritten in place and rebooted, which the system really no longer notices. That is not restored: a change
time is the only trace, and a `chown` leaves the same one ([old-disks](old-disks.md)).

### `sim`, the bare majority

A member that has lost power must hear from more than a bare majority, on purpose. If one in the majority has not yet,
everyone is healed until it has; then the minority is cut off and progress is demanded as before. The seeds that drew
strict rejoin skipped this act, and now have it. New check: a mere restart never waits.

*Check:* Weaker as edited: while everyone was healed, the minority could lead and repair the others, and the majority
then had only to keep going. Now nothing but the messages of a survey passes the cut, so the majority must elect and
catch up by itself again. 30,000 seeds pass. A second reviewer checked that mend (30fda4e). Votes, appends, filling and
checkpoints are all cut; a survey may still fetch the minority's log, as it must. But the surveys had 30 periods of
their own, which doubled the limit for the first commit. The two now share the old 30, and 10,000 seeds pass. In 2,000
seeds, 313 of 601 such acts need the minority's answers.

### `without_strict_rejoin_that_one_case_loses_a_commit`

Removed: it asserted the loss. `the_cluster_waits_for_the_last_copy_of_a_commit` has the same case, and demands that
nothing is lost.

*Check:* Stricter: the story now has all four kinds of old disk, each with and without a reboot.

### `force_ends_the_wait_of_members_that_have_rebooted`, `no_number_in_any_message_stops_the_cluster`, and two scripts of a survey

They set strict rejoin and restarted. Now they reboot, which starts the same survey.

*Check:* As strict: every restart that surveyed in the message being tested still does, and the assertions are the same,
including the count of twenty kinds of message.

### `sim`, the faults of a seed

Only additions. A disk loss that would be one too many is put off, where it was dropped. Seeds that lose no disks may
shrink to one voter, or to two if they end in a forced recovery; before, none went below three.

*Check:* Stricter. Shrinking takes a little from larger clusters: in 2,000 seeds, changes among three or more voters
went from 1,868 to 1,809, and those with fewer from 323 to 549. A loss that is put off is dropped when the chaos ends,
so it cannot reach the later acts.

### `sim`, the size of the epoch table

One seed in four keeps three rows. It is drawn last, so the rest of each plan is the same.

*Check:* Slightly weaker as edited: a primary took `Forgotten` on trust, and so skipped its verdicts. It now demands as
many later epochs as the table keeps. In 2,000 seeds that ends 3 tenures, against 1,289 that get verdicts.

### `a_forced_epoch_waits_for_every_member_kept_and_leaves_only_them_a_vote`

`force` now takes the time of day, and the script passes one in 2065.

*Check:* Stricter: with a time of zero it missed that kept members ignored a real forced epoch as implausible. Its steps
and assertions are the same.

### `scripts/planted`

The search for `CountInherited` starts at seed 106,000, not 44,000, because seeds play out differently. Three bugs were
added.

*Check:* As strict: it must still find a seed that fails with the bug and passes without, and all nine are caught.
Whether the simulator finds that bug as often as before is not known: it has been seen at 16666, 44922 and 106397, each
time in another version.

### The simulator, `scripts/planted`

The kinds of fault and the planted bugs are listed from their enums, so that a new one cannot be left out. The script
tries the same nine bugs from the same seeds, in the enum's order. Several names in the simulator changed too. Seeds 0
to 2999 give the same counts.

*Check:* As strict: the enum has the same 14 kinds in the order of the old list, and the same nine bugs, each searched
for from the same seed. The commit that renamed things changes no number.

### The simulator: when the next disk may be lost

Seeds 260633 and 279403 lost a majority of the disks at once and then demanded progress, because a rolled-back disk that
was about to be exposed counted as repaired ([checking-the-core](checking-the-core.md)). The old conditions stay, with
one more: the disks that are still lost, with the next, must be a minority. A loss that is held back happens later,
except for the rollback in `rollback.rs`, which is dropped as it is under the old conditions.

*Check:* As strict, within the promise: with and without the new condition, seeds 0 to 2999 lose 3,361 and 3,360 disks,
197 and 196 of them by rollback, and expose 158 and 159 old disks. Runs that lose a majority on purpose skip the
condition, and no check changed.

### `absurd_numbers`, `implausible::a_position_is_plausible_one_year_ahead_but_not_two`, `Cluster::settle`

The story of the first moved to `every_message.rs`, with the same messages, numbers and assertions. The second moved a
base's position and left an entry after it, which is now reported because it does not follow; the entry is left out.
`settle` and the oracle are lenient if `has_liar` is set, which only the new `nearby_numbers` does.

*Check:* As strict: the story's steps are the same line for line, and each forged message still meets a copy of the
cluster as it was on arrival. The position is still accepted at one year and refused at two, and now for no other
reason. Without `has_liar`, the oracle and the limit of 10,000 messages are unchanged.

### The simulator, seeds from 10^12 on

They found the cluster with rows, and an ID of the inherited epoch may be called forgotten. Lower seeds never use that
epoch, and do exactly what they did.

*Check:* As strict: lower seeds draw nothing more and inherit nothing. The allowance is for epoch 10 alone, which no
member can lead, since an epoch's last digit names its leader.

### The simulator, and `seeds.rs`

Trimming now keeps and zeroes spare files, so a seed draws other damage and other crash points than it did. The plans,
faults and checks are the same. The test also requires that files are reused.

*Check:* As strict: the simulator gained a counter and nothing else. Damage to a spare is wasted, since a restart
removes it, but in seeds 0 to 4999 only 6 of 721 damaged files were spares. The counter would also count a spare that
was discarded at a roll, so it is the two planted bugs that prove reuse.

### `a_leader_whose_disk_is_stuck_resigns_once_its_backlog_is_full`

A leader with a stuck disk now hands over after about a period, on purpose. The followers' stores no longer stand in
this script, so that it still shows what happens when nobody can take over. Steps, times and assertions are the same.

*Check:* As strict for what it still covers: one line of set-up differs. The case that it no longer has, with followers
that can take over, is in the harness as a stuck log disk, and in `sickness.rs` as a slow one.

### `every_message`, `absurd_numbers`

The story goes on to send `Ping`, `Pong` and `Promising`, so 23 kinds are expected instead of 20. `nearby_numbers` draws
from the same story, so its draws differ.

*Check:* Stricter: steps were only added at the story's end, and every earlier kind is still required.

### The simulator, seeds from 2 x 10^12 on

They also make members sick, and prefer, bar and drain them. Lower seeds draw the same plans as before.

*Check:* As strict for lower seeds: the new step returns before it draws a number. Their runs do differ once a primary
hands over, since the simulated primary then releases its lease. The new seeds have a tenth as many other faults, so
they add to the old and replace none.

### `sickness::a_network_that_is_congested_for_everybody_causes_no_failover`

It failed before it was first committed, in 0bb177a, and was altered until it passed. The simulated thin link was made
to deliver in order, and the congestion to set in by three steps. No entry was written then.

*Check:* Delivery in order is fair, since the link stands for TCP. **The gradual onset was weaker, and hid a real bug:**
sudden congestion for everybody caused a failover. A comment in the test admitted that, and
[real processes then showed it](sick-primaries.md#a-link-that-is-suddenly-thin). 1c685c1 mended the system and added a
story that drops to the lowest rate at once and allows no candidacy, for 10 periods. Both stories pass, and together
they cover both onsets. The version that failed is in no commit, so it could not be compared.

### The simulator: when `force` may be refused

Seed 189921 demanded a forced recovery from a log whose last three transactions were never chosen, because the stores
had applied three others and so were at the same position. Stores that are ahead of every log were exempt already, but
by position alone. A store is now exempt too if that log holds another transaction where the store has its last, going
by the true log.

*Check:* The test was wrong, and the refusal right. The first version let any log of that length excuse a refusal; only
the best one does now, as the checker asked.

### The simulator: a new check on choosing

`scripts/planted` stopped finding `CountInherited`: none of seeds 0 to 420,000 lost an entry to it. The script's seeds
and limits are unchanged. The oracle now also fails whoever chooses an entry before a record of its own epoch, which
seed 106022 shows.

*Check:* Sound, and no weaker on real code. But **`scripts/planted` proves less**: it catches the broken rule, and no
longer shows that random schedules reach the loss. Why they do not is open. A scripted test still plays it.

### The simulator, seeds from 5 x 10^11 to 10^12, and `scripts/planted`

They cut most new leaders off at once. Other seeds draw the same plans and faults as before. The script looks for
`CountInherited` in 2,000 of them, with the oracle's check of the rule switched off for that planted bug alone, and
demands a lost entry. Its lucky start seed is gone. `seeds.rs` runs 300 of them.

*Check:* Stricter: the script demands the loss itself again. Other seeds draw nothing more, since the new draw is behind
the flag. These seeds have a thirtieth as many other faults, so they add to the old and replace none. No planted bug
exercises the oracle's check of the rule any more.

### The simulator: when `force` may be refused

The exemption moved into a function of its own, unchanged. The simulator still picks the best log by itself, and now
also fails a plan or a refusal that went by another.

*Check:* Stricter: the two conditions are the same, term for term, and the two new checks can only fail a run.

### The simulator: the operator of `force`

Like the command, it now has the kept members read the log files that a first plan counts on, and then plans again. Seed
2006586 had stalled after a plan that counted on a damaged file. The checks are the same.

*Check:* As strict: the system was mended, and the operator does what the command now does, in the same order. A refusal
is still judged by the stretches that the history itself reports, so a check that threw good files away would excuse its
own refusal. That was so before.

### The simulator, seeds from 10^13 on (e1b2223)

New seeds, from 10^13 on, have an archiver. `everyone_votes` no longer compares the archives of two memberships, which
no other seed has. Every other seed draws and does what it did.

*Check:* As strict, from the diff: lower seeds draw nothing more and schedule no archiver, and their memberships have no
archive to leave out. In the new seeds a demanded removal is excused if that member comes to lead, and still counts as a
change of members.

### Small additions that had no entry (01b7ab3, 90c993c, 99c1f23, 5f8e3a7)

A refusal to force must be for a copy that is really missing. `scripts/planted` looks for one more bug. The script of a
follower with no room has a third case. While strict rejoin was the default, the simulator's default plan had it too.

*Check:* The first three only add. The last changed no seed, since each still drew that setting for itself.

### The simulator's operator vouches, where a survey can no longer end by itself

A sole voter now waits after a reboot, and so does one of an even number of voters while a learner is down
([why](rollbacks-across-changes.md)). The simulator asked for progress in both cases. Its operator now vouches for a sole voter whose
disk has not been lost, and after a forced recovery that keeps one member or an even number. Nowhere else, and no limit has changed.

*Check:* As strict on safety, which the oracle judges as before. On progress it gives up only what was changed on purpose. After a forced
recovery that keeps an even number it vouches whether or not anybody is stranded, so a survey that hung there for another reason would pass.

### `bad_messages::a_follower_cuts_nothing_to_make_room_for_an_entry_that_it_cannot_take`

It moves a slice back by one slot. A slice now names the checksum at its start, and with the old one the follower stopped before it
reached the code under test. The test now takes the checksum out, and demands the same.

*Check:* As strict. A slice need not have a checksum, so this one is still one that can arrive, and it reaches the same code.

### The model's rollbacks, and the simulator's operator once two voters are drained to one (2c3895e)

The model spared a disk that would go back from a time as the only voter, and one of two voters. It now spares neither. The simulator's
operator vouches whenever a member waits only for itself, which now includes one of two voters while the other is drained.

*Check:* The model is stricter. The operator does more than the entry on its vouching says, though its code is the same. It still never
vouches for a disk that has been lost, and the wait that it ends is on purpose.

### Readiness in time

The core's `ready_lag` was a count of transactions, and is now a time. The simulator drew 5 or 100,000, and draws a tenth of the lease period or all of it.
Two scripts set it to 1 so that a store two or three transactions behind was not ready. They set half and a tenth of a period, which their stores exceed, and
assert the same. The other scripts' stores never apply anything, and were always within 100,000, so for them the limit is infinite. The script of the successor no longer
asserts the position that paces the primary, which `scripts/readiness.rs` does.

*Check:* As strict. Seeds 0 to 1999 have 11,516 epochs against 11,430 before, 21,509 candidacies against 20,830, and 2,282 lost disks against 2,293.
Three small models with a crash or a wipe have the same numbers of states as before. The two scripts still need a store that is passed over, and the
others never reached the old limit. The new script asserts the pacing position in more cases than the old one did.

### The simulator's store reports its waits (9b347cf, 123664c, a928b67)

A frozen store now reports the freeze as a wait for the CPU. A store with a slow disk reports a fifth of each sync, where the core used to divide by five.
A sick member's delays draw from the seed's random numbers, but only for the new sickness `Lossy`.

*Check:* As strict: the core decides by the same figure for a disk, and a freeze can now cause a handover too. No limit changed. The fifth is an assumption,
so only the scenario `sick-primary` tests the real store's discount.

### Pauses among the lasting faults (2cf18e8)

Seed 300000006727 failed, and the simulator was changed: a recurring pause is left out while its machine is paused already.

*Check:* The simulator was wrong. `Fault::Pause` overwrites the end of the pause, so a short one woke the machine and left its postponed events asleep, which no real
machine does. The limits are the same. The faults are a little milder, since a long pause that falls within a short one is dropped too, where taking the later end would have kept it.
That needs two pausing faults on one member. The seed was not replayed for this check.

### The pacer's unit tests (41ef790)

`a_slow_successor_keeps_a_short_backlog_and_is_never_idle` and `a_successor_that_is_quick_stuck_or_far_behind_slows_nobody` went with the old pacer. Four new
tests count what the primary sends at a given pace. This had no entry.

*Check:* Weaker. The old tests closed the loop, and bounded the backlog at 250 ms and the rate from below. The new ones have no replica, and so no backlog. That is left to
`outrun`, which is run by hand and [misses its limit](readiness.md#where-it-stands) after a large transaction. The second test's demand was given up on purpose: a
replica that is far behind now paces the primary, and a stuck one halves its time for 60 periods.

### Outcomes that a majority has lost

Seed 16145 failed with `forgotten`, after [more losses than the cluster promises to survive](bugs/simulator-loses-a-majority-of-outcomes.md). That answer is now allowed in one more case: a disk
is lost while so many others are damaged, have kept their votes, and still report missing outcomes, that together they are a majority of the voters. It is allowed only for IDs up to the epoch of that moment.
A member that has got a new vote is never excused, since it must have its outcomes by then. No fault, timing, seed or other check has changed. `Counts::outcomes_lost` says how often it happens.

*Check:* as strict within the promises, which count a member as lost until it has its data back. The old checker demanded more. False answers are caught as before. The excuse covers all earlier IDs, and not just the lost ones,
but arose 3 times in seeds 0 to 19,999. It rests on the node's own report, so a node that was slow to repair would have widened it unseen. `five_thousand_seeds_are_safe_and_make_progress` now allows it at most 5 times.

## The model checker

### `small_models_are_safe` (761b054)

Two slow models left the tests, and four quick ones came. The message says that the large ones are kept for
`make model`.

*Check:* **Weaker, and the message was false of one model.** An election with an append and a power cut did move, and
got a second cut. An append with a member change and a power cut was dropped: it did not finish, and no model that
remained had all three. Today it is back in two narrower forms (4156de8, below): two members in `make test`, and three
with ordered connections in `make model`. The original bounds, three members with messages in any order, are still not
checked.

### The model checker

A removal may now wait for copies inside the leader, and every log counts as complete, as before.

*Check:* As strict: the properties and actions are the same. `--led --changes 2` has 4,672 states, against 6,146, since
the core now refuses a removal before followers have reported; `--changes 1 --crashes 1` has 677 in both. Copies are not
checked here.

### `small_models_are_safe`, `scripts/model`

Bounds were added, and none changed: an append, a member change and a power cut, which 761b054 dropped. Three members
did not finish in any order, so there are now two members in any order, and three with connections that keep their order
([checking-the-core](checking-the-core.md)).

*Check:* Yes, with limits. No bound or check was weakened. Both forms reach a chosen removal and a new voter, and the
two-member one passes (924,945 states at dd4f748); the other was not run to its end again. Both are narrower than what
was dropped, as said above. 761b054 dropped a second model too, an election with an append and a power cut, which
`make model` covers with two cuts. Like the original, the restored model has no election, so it cannot see a lost
commit: the two-member form still passed with a leader that chose on its own disk alone, which a model with an election
caught at once. Since then every model also checks that a chosen entry is on the disks of a majority, and the two-member
form catches that bug.

### `--spares`

A model with `--changes` had one spare machine. The number is now a bound of its own, and every model that had one names it.

*Check:* As strict. Every model with `--changes`, in the tests and in `scripts/model`, names its one spare.

## The fault harness and its stories

### Replacing a member, and error 1927 (a42bb10)

The harness was written before the system ran, and was now fitted to the real commands. A replacement had removed the
old member straight after adding the new one; it now waits in between until everybody is well. Error 1927 was accepted,
as an answer that settles nothing. The message gives no reason for either.

*Check:* **Weaker in both.** With that wait, no replacement removes a member while the newcomer lacks data, and a
removal while voters lacked data was later found to [lose commits](copies.md). The wait is still there. It is made up
for elsewhere: the scenario `shrink` makes such a removal on real processes, and the simulator counts the copies after
every step. Since cd3c042, 1927 must mean that nothing was committed.

### How fresh a writer's reads must be (e8a6b57, 24fcb8d)

The first runs failed on two things that the interface allows. A transaction's later plain reads are now dated from its
first, whose snapshot they share. And the writers that stay on one member ask for `latest`, since a replica's reads are
local by default.

*Check:* The test was wrong, and the first change is exact: locking reads are still dated by themselves. **The second
was weaker,** because those writers asked for `latest` on a primary too, which would hide a deposed primary whose
default reads are stale. 24fcb8d made them ask only on a replica, and they still do.

### Aftershocks, and the scenarios' load (77831b6)

A blow to the primary is sometimes repeated on each successor, three more writers keep commits in flight, and a power
cut may first slow the fsyncs. A scenario's load had run for a fixed time; it now runs until 2 s after the scenario,
which starts only once the log has grown at 97% of the rate for two seconds. `stale-primary` had passed at a fraction of
the rate, after its load had ended.

*Check:* Stricter. Aftershocks come from a generator of their own, so a seed keeps the faults that it had. The load lost
its time limit, so one that hangs now hangs the run, and cannot pass it.

### `returning-primary`, error 1927, and `make faults` (cd3c042)

The lagging store now starts when the old primary returns, since it used to have caught up by then. A store that is
killed while discarding must report the count too. 1927 is a refusal, and the ID of any transaction that is not in the
log must not be used by another. Lookups are shared among sessions, 4,000 each. `make faults` got a setting for the
number of episodes.

*Check:* The checks are all stricter. **But that setting is 10, where the harness's own default had given 20,** and the
message does not say so. It halved `make faults` shortly before CI began to run it (0aa847c), and it stayed 10 until after da5c29de. A
seed's first ten episodes are the same either way, and [the last check](measurements.md#the-last-check) ran 20.

### Schema changes and heavy seeds (f29b1ba)

Every seed also makes and drops tables. Half of the seeds that had the default retention now write a large log and keep
a few seconds of it, so that a member misses more than its peers hold in memory.

*Check:* Stricter, and the faults that a seed draws are the same. The default retention went from four seeds in ten to
two. The commit left out a new file, so the harness does not build from here until f1cedd0.

### The scenarios' connections (f161419)

The load has 1,000 connections, where it had 256, which could not reach 30,000 payments a second on eight cores.

*Check:* The workload was changed because a scenario failed, but it had failed in its warm-up, before any fault. The
rate that it must reach and the limits are the same, and more clients must reconnect after a failover. `--skew zipf`
left the command, and is the default. As strict.

### Suspensions, and a short lease (23d003b)

A lone freeze of the primary or a minority, in a healthy cluster, became a suspension: the clock stops too, and the
victim wakes cut off. Every seventh seed has a lease of 200 ms.

*Check:* Stricter on the whole, but it replaced a fault instead of adding one, and a suspension always lasts 2.1 s.
Seeds still draw a plain freeze if it has other victims, overlaps another fault, or comes before the cluster has
recovered. The plain case is in the scenarios `failover` and `stale-primary`, and in the stories.

### What judges a timing scenario (424c37e)

`failover` and `steady` copy no logs, and the checker took that for an empty log and every commit for lost. Their
recorded writers only insert, so they are now judged by the stores' final rows.

*Check:* The test was wrong, and could not pass. The new check is narrower than a replay: it finds a lost or a wrongly
refused insert, as a test of the checker shows, but does not judge the order, reads or lookups. That is still so, and
also for the later timing scenarios. The seeds make those checks, under the same kinds of fault but at a lower rate.

### `faults`, seeds that set `log.rejoin=strict`

The setting is gone. Those seeds delete the receipt at every stop, which has the same effect. A power cut deletes it
too, and so does every other rollback.

*Check:* As strict for the stops that the harness orders, and the draw is the same. A log node that exits by itself now
keeps its receipt, where it used to survey; that is the new default's behaviour.

### The Python of the stories, since ported, and of `sql::lost_answers`

Only formatted, by ruff (8f29974). The syntax trees are the same, except that one `subprocess.run` spells out its
default, `check=False`.

*Check:* As strict: parsed before and after, only `cluster.py` differs, in that argument.

### `synod-faults`, and its stories

Only additions: four scenarios, and `--races`. What a seed or a story draws, does and checks is unchanged. The retry of
a member change moved so that a scenario can use it, the preloaded library has one more knob, which seeds leave off, and
plots no longer have the rate in their titles.

*Check:* As strict: the retry is the same line for line, with the same 60 s and 90 s. The knob has the same place in
Rust and in C, and adds zero. Without `--races` the stories are drawn from the same list.

### `synod-faults`, and the support of the cluster tests

Both now run on `synod-cluster`. No test's body, no schedule and no check changed. The tests' clusters are laid out by
`synod up --no-start` instead of the library behind it, and their proxies have threads of their own. The harness takes
its ports from the tests' range, and signals a process by its pid file if it has no live child of that name.

*Check:* Slightly weaker as edited: damage to a folder that could not be listed had been an error, and became a fault
that was silently left out. It is an error again. Settings, leases, the order of files to damage, waiting for a freeze
or a kill, and the search of the output for panics are the same.

### The stories and races

Ported from Python to `synod-faults stories`, with the same 36 claims, requests, faults and limits. The client is the
`mysql` crate instead of PyMySQL. The random generator differs, so a story's seed draws another order and other victims
than it did. The control now requires each of 15 claims to fail and all others to hold. A reply of the wrong shape now
breaks the claim about positions, where it used to end the watching thread.

*Check:* As strict: compared with d92da09 claim by claim, the requests, error numbers, counts, pauses and time limits
are the same, and the control is stricter. A faster client might have used up the 5,000 holds before the faults were
over, but one run refunded 1,588. Old records of a seed cannot be replayed.

### The relay of `synod-cluster`

Its listen backlog is the system's largest, and was 128. A thousand clients that reconnected through it waited seconds
for TCP to try again, which failed `sick-primary` with 400 ms of delay though the new primary was in after 2.0 s. No
limit changed. It also gained a delay line, which only the new condition uses.

*Check:* As strict: only the relay's own queue grew, and the relay is no part of the system. Connections that it passes
on still meet the real backlogs of the router and the stores.

### `synod-faults`, with `--engine mariadb`

New, and different only as [promises.md](../docs/guarantees.md#on-mariadb) lists. Two allowances came after runs had
failed: an abort by InnoDB that follows its own report of a failed write or fsync, on a harmed disk; and a snapshot that
misses a commit which overlaps it, as on a stock server. On the stand-in the plans, SQL and checks are unchanged, though
the checker was rearranged and a saved history has another shape.

*Check:* Both allowances were read, beside the server's source, and have entries of their own below. The rearrangement
(9eb3d23) was checked later, line by line, by someone who did not write it. On the stand-in no read is a lower bound, so
its earliest and latest positions are the reported one, and every comparison is the old one. `Doomed` and InnoDB's abort
cannot arise there, and its SQL, random draws and limits are the same. **One small loss:** an update's after image no
longer had to have its key. That is restored: see `Isolated` below.

### `files_in` of `synod-cluster`

It no longer follows links, which led the damage of a MariaDB store to the machine's installed plugins. The stand-in's
folders have no links.

*Check:* As strict: the only links in a store's folder are its plugins, which each start makes anew. So copies and sizes
lose nothing by leaving them out, and no damage is wasted on them.

### `NoCrash`, on MariaDB

An abort is excused if it follows InnoDB's own report of a failed write or fsync.

*Check:* The test was wrong, and this is nearly as strict. InnoDB calls `abort()` there on purpose, which is the safe
answer to a failed fsync, and a provider could only disguise it. It is excused only while an exit with 1 would be, and
the member must still recover. Three small gaps: the error number is not looked at; an abort that prints nothing is
judged by the previous abort's lines; and `ends_in_failed_io` has no test.

### `Agreed` and `Atomic`, on MariaDB

A read's rows need no longer be those of one position.

*Check:* **Weaker, and the old check was right: it found wrong answers.** The cause is InnoDB's, whose `snapshot_ids`
walks the open transactions while they commit, and no commit order prevents that. Stored rows still agree, and strong
reads still see every acknowledged commit. But a read can show a payment's credit, inside a later payment's row, without
its debit. `Atomic` passes that, since it looks only at each row's last writer. Any number of reads may use the
allowance, and none is counted, so a fault of ours that showed concurrent commits out of order would pass too. **Taken
back:** [the system is mended](mariadb-snapshots.md), and `check/reads.rs` is again what it was before b923271. With it,
`returning-primary` fails on the old library and holds on the new.

### `Isolated`, and the reading of `synod tail`

MariaDB now logs whole rows, so a before image with only the key is no longer accepted. `workload/tail.rs` and that
comparison are again what they were before 9eb3d23.

*Check:* Stricter. `tail.rs` is byte for byte what it was before 9eb3d23, and a before image must again equal the whole
row.

### The story `commits-interrupted`

It failed in CI, and then in three runs of six: "KILL QUERY interrupts" needs one of about 160 kills to find a request
before its commit, and since statements became cheaper only zero to two do. The random kills, their seed and every check
are unchanged. After them, twelve more requests are now held before their commits by a lock and killed there, and a new
check demands that each is stopped.

*Check:* The test was wrong: it rested on luck, and no answer had been wrong. Every check on answers is as strict, and
the new requests are held to them too. On the stand-in the old claim is now met by the held requests alone, so it says
nothing about the random kills any more. On MariaDB all twelve got 1213 in each of three runs, which the new check
accepts and the description omits, and the random kills still gave 143 to 175 interruptions.

### Fault runs on MariaDB: a binlog reader

New: `mariadb-binlog` follows every run, and what it gets is held against the log (`Binlog`). The binlog server is
killed and cut off whenever the router is. No draw, limit or existing check changes, but the reader adds load.

*Check:* As strict: only processes were added to two faults, and no draw changed. The new check has a gap. The reader
skips ahead whenever it is told that the log is trimmed, and nothing checks that it was.

### What CI runs, and the relay's rate limit (9b8efd9, 9eb3d23, fb6eaf8)

CI also plays the stories, and seeds 1 and 3 on MariaDB with 6 episodes. A limit on the rate, which the relay cannot
enforce, is refused when it is asked for, where the relay had panicked.

*Check:* Only additions: the stand-in still gets seeds 1 to 4 with 10 episodes. MariaDB gets less than that, and both
its seeds are odd, so CI never runs a seed with five members there.

### Cutting the power in one place (23f5d82)

The fault runs and the SQL fuzzer share one function.

*Check:* As strict: the same steps in the same order, and the same draw. The delay of syncs is lifted after the remount, while the victims are still down.

### The SQL fuzzer's model, grammar and excuses (49b7c59, 5e427d5, 51578e8, 9921e45, c7a6940)

These followed its first findings, and had no entry.

- `DO f()` was a step like any other. It now ends what the model knows of its transaction.
- A function no longer swallows a failed statement with a handler. Procedures and blocks still do.
- The server's own error 1180 may end a transaction, and a failed savepoint statement outside one may spend its ID.
- Three more warnings are excused: two about reading the tables' keys, and a scrub that stops because its store is closed.
- A lock wait of zero is set by sessions, since it is refused for a whole server.

*Check:* **The first was weaker, and hid a real bug:** a `DO` swallowed a deadlock, and the `COMMIT` of the lost transaction said OK. df58b3c
mended the system and added a test of that case, but the fuzzer still makes no claim about a transaction with a `DO`. The second gives up
comparing members after such a function, where only the claim about its marks was wrong. The rest is as strict: members are still compared, and
none of those warnings tells of rows. The grammar still draws defaults that have since been refused, so some of its `CREATE TABLE`s now only fail.

### The SQL fuzzer hears the server's errors, and a fault run its rebuilds

Nothing is excused that was found before. The fuzzer's seeds on MariaDB draw other SQL unless three divides them, multiples of four have five members, and multiples of five trim.
The row store's seeds 1 and 2, which CI runs, are as they were. The excuse of a warning that nothing prints is gone.

Every `[ERROR]` line of a server is now a finding, but for a list in `alarms.rs`: a schema change that fails on a replica, a read that meets a lock, an abort, or a newer row or table,
a full temporary table, and an I/O error in a round with a crash. The widest is `Incorrect information in file`. Sessions with interrupted statements logged it of sound tables, and so did trials of
refused definitions. A table that stays unreadable is found when the members are read. Thirteen seeds failed on such lines while the list was being made.

A run of `synod-faults run` or `scenario` now fails if a store has said that its rows diverged, unless the run had a fault and the reason is a schema change that became void with its primary.
`record` cannot read the stores' output, and is as it was.

*Check,* by reading: stricter. Each excuse is of a line that was never heard before, and no older check is gone.

### The SQL fuzzer excuses a line by its cause

[Seven of 80 seeds](sql-fuzzer.md#at-c933f687) failed on one line each, with a system that did as documented. Each such line is now excused only beside its cause, and is a finding otherwise:

| line | only if |
|---|---|
| `Cannot add field` | the session that logged it got 1118 in that round |
| `Foreign key check fail: Operation interrupted` | that session got 1213, 1317, 1927 or 1969 |
| `closing session N`, for a row lock | session N had sent `SET @variable`, for which [no applier can abort it](bugs/reader-stops-a-replica.md) |
| Any error of the server but a crash, and a restart for a failed commit | it comes between the cut of that member's power and its store's death |

A session counts for the member that it went to, or through the router for those that were primary in that round. One rule for any line of a session whose statement failed was not taken. It is weaker: a statement that damages an index as it is interrupted fails too.

Two older excuses are narrower. `Input/output error` was excused on every member in a round with any crash, and now follows the last row, which is wider in words and narrower in time. `Incorrect information in file` was excused always.
It is now a finding if any client got 1033 in that round, unless it names a refused definition's trial. The rest of it was tried on a stock 10.11 server, with reads under a tiny `max_statement_time`, each after `FLUSH TABLES`.
A table with an expression for a default gave the line 139 times in 6,476 reads. No read got another error than 1969, and the table then passed `CHECK TABLE`. A plain table and a partitioned one never gave it.

A function whose handler swallows a failed insert of marks is back, which 5e427d5 had removed. Nothing is claimed of the row that it may leave, but members must agree on it. So MariaDB's seeds draw other SQL. The row store's are as they were.

*Check,* by reading: **weaker than it said in two ways, which are mended.** The text above is as mended.

- Sessions were matched by number alone, and each server counts its own. Error 1213 is common, so one on the primary could excuse an interrupted check of a foreign key on a replica.
- A cut's excuse lasted until the line `Starting MariaDB`, so it covered whatever the next store said before that. It now ends while the store is held down.

What is left: a round's two primaries, or two lives of one server, can still share a number. One `SET @variable` excuses its session's closing for any later row lock. `Flagged corruption` is excused inside a cut,
where it was not before, but the round's `CHECK TABLE` still finds damage that lasts. No excuse touches the marks, the comparison of members or a crash. The trial on a stock server was not repeated.

*Check of the two mends,* by reading: both only narrow an excuse, and each has a unit test on either side of its bound.

### The SQL fuzzer excuses four more lines by their causes

[Seeds](sql-fuzzer.md#at-c73c8a10) 63020, 63026, 63035, 90035, 90055 and 90068 failed on these alone, with a system that did as documented. Each is a finding as before without its cause:

| line | only if |
|---|---|
| `refused the write set of session N`, for rows that the server had not recorded | the line says that the transaction met a duplicate under a key `WITHOUT OVERLAPS`, and session N got 1213 with the very same reason, or had hung up |
| `closing session N`, for a row lock | session N had sent `CREATE TEMPORARY TABLE ... SELECT`, and its client did lose the connection |
| `because the target schema directory doesn't exist` | the session that logged it got 1025 in that round |
| a donor that `is recovering itself`, and rows that `are taken back` | all members lost power in that round, and this one has said that it stopped in a schema change |

To excuse a refusal whenever its client got 1213 would have been weaker. Seed 50047 had the same line and the same error, and was [a bug](bugs/rows-examined-leaves-a-row-unlogged.md). The statements do not show
what a handler has swallowed either. So the store now adds the cause to its refusal, if the server's late check of a key has given 1062 in a stored program or a prepared statement of that transaction.
Another bug in such a transaction would go unheard, though its commit is refused all the same. The marks, the comparison of members, the grammars and the faults are unchanged.

*Check:* by reading and by scripts, without replaying the seeds. The last two rows are as narrow as their causes: only a power cut to all gives several cuts in a round. The first was too wide. The store also named
an overlap for an ordinary duplicate in a table with a hashed key, which the grammars make. That is mended, with a test. An overlap that a procedure or a prepared statement has rolled back properly still counts.
The second is as wide as the excuse for `SET @variable`: the copy may be from an earlier transaction, and every closed session loses its connection. So a session that is closed needlessly after a copy goes unheard.
Both hide only a refusal or a closing, and never a lost mark or a difference between members. Accepted with that mend.

## Storage and the simulated disk

### `SimDisk`: how a sync fails (c2a9893)

Whether the disk refused a sync, or the process died before it, went by the count of operations. The seed now decides,
so seeds play out differently.

*Check:* Stricter: a given sync had always failed in the same way.

### The size of the state in the tests (c5b636c)

The founding state got an address of 700 bytes, so that a write of it spans sectors and can be torn.

*Check:* Stricter, for every crash test of the storage.

### Damage after a power cut (a3d09c7, de3de11)

The format changed so that [damage is told from a torn write](torn-or-damaged.md), and five tests changed with it. The
6,000 seeds of damage came after a power cut, where they had come after a recovery, and accepted any state that the cut
might have left. A tail is truncated only within its records, and not in the zeros after them. The last entry is lost by
a flipped bit, not by a truncation. The file of history that may be deleted without costing the vote is the oldest, not
the tail. And an entry whose write failed on a full disk may be there all the same.

*Check:* **The first was weaker:** nothing held a folder any more to the tail that its own recovery had vouched for.
de3de11 put that form back beside the new one, and both run today. Both skip the comparison when the state files are
gone; such a folder has no vote, and `no_patch_outlives_the_log_that_it_was_part_of` shows that it keeps no history. The
others follow the design. A missing tail now always costs the vote, which is the safe side. The commit's new test tries
every length and every bit of a tail, zeros included. An entry whose write failed was never acknowledged.

### `outcomes::` in `crates/log/storage/tests`

Outcomes are now saved only as far as the log beside them, so these tests give each folder the log whose entries they
record. The size test counts only the outcomes' files. Seeds, faults and limits are the same.

*Check:* As strict: seeds, faults, byte limits and assertions are the same. The helper `transfer` now does nothing if
the import is refused, but both logs hold the whole chain in the random test, so it never is.

### `every_crash_leaves_a_prefix_of_the_writes_and_the_vote`

Each life also marks the disk as verified, so that receipts meet every crash. That may fail like any write.

*Check:* Stricter: the assertion that no crash costs the vote now covers receipts too. Seeds and faults are the same.

### `a_copy_loses_its_vote_and_nothing_else`, `real_copying_tools_are_caught`

Files copied in place lose the vote when they are older than what they replace, no longer when they are the same: by its
time stamps such a copy cannot be told from a `chown`. The tests now copy older files, also with `dd`.

*Check:* As strict without a reboot: a copy that is the same as what it replaces has forgotten nothing. Across a reboot
the survey takes over, which `files_restored_in_place_before_a_reboot_cost_no_commit` tests on real processes. A second
reviewer found that the real tools could be caught for either cause. They are now two tests, each with its exact cause,
and new files must be caught after a reboot too.

### `SimDisk`

It has no change times and no `sync_all`, which nothing uses any more. It has a memory, which a power cut clears.

*Check:* As strict: what a crash tears or loses is the same. Files overwritten in place leave no trace, as in the entry
on the plan of a seed.

### Tests of `synod-history` and of the stored outcomes

Outcomes are asked for, saved and given up by spans, so the calls changed. Steps and expected values are the same. The
simulator's history sends other requests, so seeds play out differently.

*Check:* As strict, from the diffs of 5e80d11 and 2e6bcaa: each expected value is unchanged. One assertion now compares
all the saved spans, where it compared one point.

## Cluster tests

### `sigterm_on_a_primary_hands_over_first` (5c6eec4)

The lease is 20 s and was 60, the longest gap must be under 10 s and not 15, and 32 payers keep commits in flight. The
message does not mention it.

*Check:* As strict: the limit is tighter, and a lease that lapsed would still break it, though only by about 3 s.

### `after_force_a_store_that_is_ahead_of_the_log_gives_up_the_lost_commits` (823344d)

The commit that is to be lost is a plain insert, whose ID the test now takes so that it can look it up. It used to
delete from the empty table first.

*Check:* Stricter: the faults are the same, and the lookup is one more assertion.

### `store_disk`: a full disk (6e08064)

The test had made the store ignore SIGXFSZ. The store now does that itself, so the test no longer does.

*Check:* Stricter: the limit on files and the assertions are the same.

### `rebuild`: the four interrupted transfers (9e1e92c)

The log's budget is 1 GiB and was 4 MiB, with which the log could rightly pass the checkpoint while its transfer was
stalled. The tests now write 40 MiB meanwhile.

*Check:* The tests were wrong, since they demanded more than the budget promises. They are stricter about what they are
for: only the checkpoint's hold on the log can now let the transfer resume. The case that they had met by chance, a log
that passes the checkpoint, got no test of its own. The harness's seeds with a small budget may meet it, and nothing
shows that they do.

### `overload_slows_the_primary_and_loses_nothing` (7b73d00)

The test runs on two threads and makes its payloads more cheaply. On one thread and a busy machine, building 50 MB of
batches kept the test's own engine from renewing its lease.

*Check:* As strict: the test was starving itself. A payload is still 256 bytes that depend on the ID, and each is still
compared. The amounts, the lease and the assertions are the same.

### `Cluster::freeze` (eba19f5)

It returns only once every thread has stopped. On a busy machine a process had run on for long enough to accept a batch.

*Check:* As strict: the fault that the tests ask for is now really in place. No limit changed.

### `trimming` (169af4c)

One payer had 90 s for 1,536 payments, which a starved machine missed. It now has 90 s for each 64.

*Check:* **A limit was loosened after a failure,** 24-fold: the least rate that passes went from 17 payments a second to
0.7. The amounts and the bounds on disk use, which are what the test is about, are the same. It has not been put back,
because tests hold no limits on speed. So trimming that only slowed commits would pass here, and is left to the
benchmarks.

### `log_disk`: reading a mended log back (c65dd1f)

A node that was killed within a period of its start had saved no chosen point, and the test waited for a transaction
that a lone node cannot vouch for. It now sleeps for three periods first, and demands that the saved point covers all
that was chosen.

*Check:* The test was wrong, and is now stricter: it could pass after reading only a part of the log. The price is a
fixed sleep.

### `log_disk` and `store_disk`: where a file is harmed (288dfdc)

A bit is flipped, or a file cut, in the middle of what it holds, and no longer in the middle of its length. That could
lie in the zeros reserved after the last record, and the tests then waited in vain for damage to be found.

*Check:* The tests were wrong, and are as strict: the harm now always meets data, and the assertions are the same. Harm
to the zeros is tried in the tests of the segments.

### `log::lease`: the two switchover tests

They gave the order with a member's certificate, which is now refused. They use the administrator's; nothing else
differs.

*Check:* Checked by a reviewer who did not write it, against 5b3795b. Three lines differ, each only in whose certificate
it shows. The same nodes are asked, a follower among them, and faults, timing and assertions are unchanged. The first
test's watcher now has the administrator's certificate too, which takes the same path as a member's. As strict.

### `membership::force_says_what_may_be_lost_and_then_goes_on_with_one_member`

It asserted that `member force` moves the absent members' folders away, so that they cannot form a second cluster. The
command now moves nothing. The test starts both old members while the forced one is down, and asserts that each has its
whole log and no vote.

*Check:* As strict: it tests the purpose of the old assertion, that neither old disk can vote, and also that both keep
their logs. The rest is unchanged.

### `sql::lost_answers::the_guides_code_pays_exactly_once_however_the_answer_is_lost`

Only moved: its faults and assertion are the same. The code that it takes from the guide has changed, and now looks up
every failure.

*Check:* As strict: `mishaps.py` is unchanged byte for byte, as are the arguments and the assertion. Only the second
recipe now takes 1290 on trust, and the new test beside it covers that.

### `isolation::` in `crates/engines/rowstore/transactions/tests`

The store no longer rolls back by itself after a conflict or a deadlock, so three tests drop the loser before they look
at its locks, and one no longer commits it.

*Check:* Weaker as edited: nothing showed any more that a conflict frees its locks before the client speaks.
`the_loser_of_a_conflict_or_a_deadlock_frees_its_locks_without_waiting_for_its_client` now does, and that its commit
fails. The stories in `sql::isolation` are unchanged; only their harness moved.

### `filling_disks`: the leader's disk, and the primary store's

They expected a full primary to refuse writes while two members had room. It now hands over, which a new test demands.
These two first kill the other stores, so that nobody can take over; their assertions are the same.

*Check:* Slightly weaker as edited: no test let a primary's disk fill through its own writes while its peers were
healthy. The handover test now does, for the log and for the store. The old assertions are all still made.

### `log/*` (the test engine, `mangled_batches`, `lease`, `strangers`), `advice`

They follow the client library and the new words: `send` is `append_unordered`, each append must now succeed, a second
attachment is matched by type and not by text, the oversized frame is a plain string, and status says "sent" for "lent".
Steps, timing and seeds are the same.

*Check:* Stricter: `append_unordered` posts just as `send` did, and an append that goes nowhere now fails the test. The
frame is still a MiB. `rebuild` and `catch_up` changed only in names, a comment and the protocol's version.

### `access::removal`: the store without its log node, the member that slept, and the new router

A removal now also writes a list into the `tls/` folders, from which these processes would learn of it before they
start. The tests delete that file first, so that they still show what the log alone does. Nothing else differs.

*Check:* As strict: each file is deleted before its process starts, and `member remove` reloads no running process, so
those too learn from the log alone. No assertion changed.

### `access::crowds::handshakes_of_sql_clients_run_on_a_thread_that_gives_way_to_payments`

It read a thread's count of sleeps straight after a login, and failed once on a busy machine, where that low-priority
thread had not slept again yet. It now waits for the count to rise.

*Check:* As strict: the count must still rise above the same reading, and the test holds no time limit.

### `forgotten_epochs::a_former_primary_rejoins_though_the_log_has_forgotten_its_epoch`

It failed in about two runs of three, waiting for the returning store to be told that its epoch was forgotten. The store
was told the true end of the epoch instead: the test had seen only one log node forget it, and had restarted both since.
It now waits until both have. Its faults and assertions are the same.

*Check:* As strict: the test was wrong, since either answer is true. It only adds a wait for the case that it is named
for, and that wait can fail.

### `forgotten_epochs`, the script and the cluster test (320d9cd)

Rows now go only once a majority's stores have flushed. The cluster test allowed 2,047 switchovers where it had allowed
1,025, and flushes every 200 ms. The script sets its stores' flushes, runs longer, and compared the returning member
with another where it had used the true log.

*Check:* Weaker as edited. The cluster test now stops at 1,025 epochs and waits for the flush, and the script compares
both members with the end of the true log.

### `filling_disks`

Its small disk is now shared with the runbook's tests, so mounting it became a method, and taking room adds to the
ballast where it replaced it. Each of the older tests takes room once, so their sizes, steps and assertions are the
same.

*Check:* As strict: each older test does take room once, from a new disk, and no step or assertion changed. Asking for
more room than is free is no longer an error, which can only leave a test less room than before.

### `crates/engines/runtime/tests/contract.rs`, and `rebuild::only_another_member_can_fetch_a_checkpoint`

The test engine keeps its checkpoints in subfolders, and the intruder's copy of the manifest has the new list of
folders. `Cluster::write` names the database once it exists, and `Ledger::check_member` leaves out the stand-in's
settings on MariaDB. Faults and limits are the same.

*Check:* As strict, from the diffs: the old test's body is now a function that both tests call, and the manifest only
gained a field. `check_member` makes the same comparisons on both engines, and still asks the stand-in for strong reads.

### `dashboard::failovers_from_before_the_dashboard_started_have_their_cause_and_gap`

It goes on to a third failover, of a frozen store. The first two and their checks are the same.

*Check:* As strict: five lines were added and none changed. The cluster still settles after the second failover, and the
check of the gap still looks at that one.

### `protocol::hanging_logins_take_nobodys_place`

`store.max_connections` is 5 and was 4, because one connection is now kept for an administrator.

*Check:* As strict: there are still 400 hanging logins, exactly four ordinary sessions get in, and the fifth gets 1040.

### `dashboard::a_browser_sees_a_primary_killed_and_replaced`

Before the kill it now also takes a backup, and waits for the page to show its age. No step or check was removed.

*Check:* As strict: three lines were added, and none changed.

### The payers of the cluster tests

A test may call `expect_errors`, after which an error that would have failed it counts as a refusal, and so must not
have committed. Only the new tests that drop the table of payments do.

*Check:* As strict: the flag is off unless a test sets it, and only `backup::restoring` does. A refused payment must
still be absent.

### `filling_disks::a_replica_waits_for_room_before_it_has_used_up_the_reserve`

It failed once, and the system was mended. It had been passing although the replica did use up the reserve, since a
store that has filled its disk also says that it waits for room. One assertion is added, that the disk never became
full; the old code fails it four times in four.

*Check:* Only an added assertion, as a reviewer who did not write it confirmed from dba3159.

### `trimming::tail_names_a_dropped_table_from_the_oldest_position_on_with_no_store_running` (c65e47a)

To fill the log sooner it writes rows of 8,000 bytes and not 600, and so demands over 100 rows back and not 1,000.

*Check:* As strict about what it is for: every row that is read must still have its table's and its column's names.

### `filling_disks`, `access::crowds` (416b46f, 037bd1e)

The code that takes room on a disk, and the code that raises the limit on descriptors, each became a function that
another test shares.

*Check:* As strict: the sizes and the number of routers are the same.

### `old_disks` and `runbook::outages`: vouching in place of force

After a power cut with a member missing, status and the runbook named `synod member force`. They now name `synod member vouch`, so
the first test demands those words, and the second runs that command. Both still check every payment. `force` on rebooted members
is still covered in `force`.

*Check:* As strict. The second also demands 20 more payments before the dead member is replaced.

### `access::stale_member`: a log to give out

One test hung in two of six runs on tmpfs. It killed member 5 before that had first saved its chosen point, and then waited for the first
chosen entry from it. The set-up now waits until member 5 knows of a commit, and has one more switchover, whose promise saves that.

*Check:* As strict. Only the set-up gained steps, all before member 5 is killed, and member 1 is still the primary at its end.

### `filling_disks::log_that_is_kept_for_a_dead_replica_leaves_room_for_the_row_stores_compaction`

It failed on a fast machine. The system was wrong: the test's own burst of writes made the log [trim itself to nothing](filling-disks.md#log-that-is-kept-as-a-courtesy),
so no quarter of it was left to wait for. The test now demands that the burst costs no log, and failed there without the fix. It also sized the disk from one reading of
what the store had pending, which a flush changes, and now follows that reading. Its limit of a quarter is the same.

*Check:* As strict, and it demands more. The store is still left short of seven eighths of the log. The pause of 3 s lets the burst's rate lapse,
so that the log cannot yield to writes in the store's place. A resize that fails is ignored, which can only keep the log from yielding.

### The recipes for lost answers, and errors that quote no value

The test of mishaps ends with balances of 95 and 105, not 96 and 104. `commands::every_server_names_a_bad_configuration_file_and_its_fault`
expects a line's number and its fault, where it expected the line's text.

*Check:* As strict, or stricter. The four mishaps and their count of payments are as they were. A fifth payment must be made exactly once and then
be left unknown, and all of it runs on both engines. Each server must still refuse each bad file, and name it.

### `runbook::upgrade`: what the next release adds (846cff8, bb8825f)

The next release has format level 3, since this one has 2. Its longer header for MariaDB's records is left out of a schema change's result,
which now has a digest in that place.

*Check:* The levels are as strict. Slightly weaker for results: no test has an older build read one whose header goes on after the digest.

### Status exits with 1, and lag is a time

The tests' `status()` demanded exit 0. It now demands 1 exactly when the report has an alarm, and 0 otherwise. `advice::a_follower_that_is_cut_off...` made its follower count as
behind with 10,001 transactions, and now waits until status says that it is. Loops that wait for some words of the status no longer demand exit 0 meanwhile, a stopped cluster must give 1, and a
stopped binlog server is looked for in the JSON. Every fault run also asks for the status about once a second.

*Check:* Weaker in two ways. Exit 0 meant that there was no difference and no dispute, so each call of `status()` asserted that. It now takes the expected code from
`ClusterReport::alarm`, the very function under test, and accepts both. A difference still fails a test when its cluster is dropped, but a dispute does not. And plain
`status` no longer says that the binlog server is down, so the test that demanded those words now reads a field that an operator does not see.
The rest is as strict: the follower is in the same state with the same advice, and the loops wait for the same words. The harness is stricter, since it used to miss
"a majority outvoted" whenever status exited with 1. Its new client is started last, so the others draw what they did. Put right since: `status()` demands that there is no
dispute and no difference.

### A wrong primary flushes before it is crashed (fed51c2)

The test of a wrong primary in `runbook::disputes` now runs on the row store too. On both engines it waits until the primary has flushed the disputed records, and only
then kills all stores. This had no entry.

*Check:* Weaker on MariaDB, where the test passed without the wait. A primary that comes back without the record must apply it again or meet the void first, and then keeps its
wrong row. No test has that now, though the runbook says that restarts change nothing. By hand, a MariaDB primary that was killed just after the commit came back with the
record, and was rebuilt after the void. That was one run, and the row store was not tried. Put right since: MariaDB's case does not wait.

### A store that waits at a record is stopped, and not killed (7f6937b, fed51c2)

`void_what_nobody_can_apply` killed two stores before the ruling. It now kills one, and stops the other, which must exit with 0. On the row store it repeats an insert too.

*Check:* Stricter: a killed store still hears of the ruling when it starts, and the old repeated schema change has a test of its own.

## Cluster tests on MariaDB

### Seeding the binlog's replicas, and the unit test of failed statements

The tests take `CHANGE MASTER` from the page. The unit test of `has_failed_cleanly` went with that function.

*Check:* As strict. The page's statement has the same TLS and retry options, and the tests add the same heartbeat period. A real replica is now compared after
failed statements of each kind that the unit test had, except a `RENAME USER` that fails halfway, for which `CREATE USER` and `DROP USER` stand.

### `mariadb::schema::a_long_change_keeps_the_lease_and_a_crash_in_it_costs_only_the_primarys_rows`

A crash inside a plain `RENAME TABLE` no longer costs the rows. The statement now starts with a comment, which keeps it
on the path that rebuilds. Faults, timing and assertions are the same.

*Check:* As strict: one string differs, and the test still requires the rebuild. The plain statement has a new test of
its own.

### `mariadb::schema::a_statement_that_fails_leaves_all_members_the_same`

Its time limit is now the session's, since one in the statement's text is refused. The hidden `CREATE OR REPLACE` is now
inside a stored program, the only place where it still gets as far as a rebuild. Errors and checks are the same.

*Check:* As strict for the cases that it has: the six errors and the checks are unchanged. The description omits that
the session is now reset after each statement, which clears the limit. The refused time limit has a case in
`hostile.rs`. The plain `EXECUTE IMMEDIATE` of a hidden `CREATE OR REPLACE` is no longer tried with a count of the rows
afterwards.

### `mariadb::schema::a_long_change_keeps_the_lease...` and `mariadb::server::copies::the_documented_command...`

A comment no longer hides what kind a statement is, so theirs now starts with `SET STATEMENT`, which keeps it on the
path that rebuilds. Faults, timing and assertions are the same.

*Check:* As strict: one prefix differs, and both tests still require the path that cannot tell how far the statement
got.

### `mariadb::schema::a_statement_that_fails_leaves_all_members_the_same`

The hidden `CREATE OR REPLACE` must now cost no member its rows, and two more forms of it must get 1235.

*Check:* Stricter: every member must now keep its rows, and all are counted. The last form no longer has to end in an
error, but had it succeeded the count would be 1.

### `mariadb::server::copies::a_member_with_a_damaged_system_table_is_rebuilt` and `..._wsrep_table_...`

They share one body. Harms and assertions are the same.

*Check:* As strict: the same eight harms, in the same order, with the same three assertions.

### `mariadb::server::copies::a_damaged_page_or_a_missing_file...`, `mariadb::rules::hostile::no_kind_of_statement_reads_stale_rows...` and `mariadb::session::sessions::a_request_that_has_committed...`

Cases were added: a page of zeros, objects that a replica lacks, and a failed `EXECUTE`. None was removed.

*Check:* Stricter: the diff only adds cases. The write that the frozen replica misses now also creates a table.

### `mariadb::commit::commits::a_write_that_commits_nothing...`

Cases were added: `autocommit = 0`, a prepared statement, `INSERT IGNORE` and a procedure. None was removed.

*Check:* Stricter: four cases were added, and the old ones expect the same errors.

### `mariadb::rules::hostile::a_schema_change_does_the_same_on_every_member_or_nothing`

Cases were added: a session's time zone, `ALTER` of a routine, and a copy of a temporary table. None was removed.

*Check:* Stricter: cases were only added.

### `mariadb::binlog`: the stock readers, and a position that is ahead (0f591c9)

Two tests depended on timing. The Python reader's library no longer reconnects by itself, since by GTID it would start
again where it first began. The reader now retries after any error of the driver or the socket except 1236, where it had
retried only the driver's operational errors. And the position that must be refused is just beyond the end, where a zero
had been appended to it.

*Check:* The refusal is no weaker. **The reader is more forgiving:** a passing error of another kind, such as a packet
out of order, would have failed the test and is now retried. What it must have read in the end is the same, and the two
real replicas in that test are held to what they were.

### `mariadb::commit::traps::a_server_that_is_tied_to_its_parent_stays_so_when_it_starts_over` (94144f6)

It killed the server together with its parent, and so could not fail. It now kills only the parent.

*Check:* Stricter.

### Small additions that had no entry (ad44a7d, f7ea207, 1a25c42)

One more system table is truncated. A replica's 1290 must name the primary. In the test of schema changes, one member
runs in another time zone.

*Check:* Stricter: each only adds a case or a demand.

### Members now compare their rows by themselves

`runbook::repairing_a_store_that_differs` altered one store of four, which is now mended before an operator could act. It alters two, so that
there is no majority, and makes the same demands of `synod verify` and of the repair by hand. It then alters one, and sees that mended.

Other tests on real processes turn the comparison off, so that a difference stays until they look for it. Fault runs leave it on, and now also
fail if a member keeps rows that were outvoted.

*Check:* The runbook's test and the fault runs are as strict, and demand more. But with the comparison off, the other tests no longer ran what users
run. It is now off only where a test plants a difference or damage and looks for that itself. Any other test fails if a member finds a difference.

### `mariadb::rules::hostile::a_write_set_holds_just_what_the_primary_committed`

It expected 1213 for a commit after a duplicate key with both checks off. InnoDB [no longer undoes](checking-write-sets.md) the earlier
insert, so the commit must now succeed, and that row must be there. The members are compared as before.

*Check:* As strict. It demands exactly rows 1 and 3, and that the members agree.

### The archive's tests of lost files, once the catalog is kept twice

`each_missing_cut_altered_or_swapped_file_is_found_and_never_restored` demanded that a restore is refused without the catalog. It now demands
that it succeeds without either of its files, and still that the harm is found. Counts of files are one higher. The test of `prune` has
an empty piece where it had a missing one. Two cluster tests follow the new words of `list`.

*Check:* As strict. Every harm to every file must still be found, and only the catalog's two files have joined those that a restore can do
without. The test of `prune` now also demands that no file is deleted. A backup with a missing piece takes the same path there as one with an
empty piece, and `backup::damage` removes each file in turn.

### `mariadb::commit::commits::a_member_that_cannot_apply_a_row_sets_its_rows_aside_and_starts_over`

A store now [restarts and tries again](disputes.md#finding-the-record) before it gives its rows up. The deletion that the test plants was not
durable by then, so the restart mended it. The test now waits until InnoDB has flushed it, and demands the same.

*Check:* As strict. The deletion and the assertions are the same. The comparison is off, so only the applier can find the missing row.

### `backup::voids`, which voids a record while no store runs

It now passes `--without-dispute`, and demands the same. `runbook::disputes` demands that the order is refused without that.
It also waits until each store has tried the record a second time: it could give its order while all three were restarting for that.

*Check:* As strict in what they assert, and the refusal is a new demand. The wait does step round one case: an order that is given while every
store restarts may now be refused, and no test gives one then. Such a refusal changes nothing, and the order can be repeated.

### Two expectations of MariaDB's schema changes

`mariadb::rules::hostile::a_schema_change_does_the_same_on_every_member_or_nothing` let `AUTO_INCREMENT` move to a new column if the statement said
where to start. That is [now refused](judging-schema-changes.md) on a table with rows. `mariadb::schema::a_statement_that_fails_leaves_all_members_the_same`
expected a lost connection, from a restart, for a hidden `CREATE OR REPLACE ... SELECT`. It now demands error 1235.

*Check:* As strict. Each case still demands one exact answer and members that agree, and `mariadb::rules::definitions` keeps the allowed case, on a table without rows.

### `mariadb::rules::hostile::a_schema_change_does_the_same_on_every_member_or_nothing`, for savepoints

A trigger that sets a savepoint was refused, and is now accepted. `mariadb::commit::write_sets` checks what such savepoints do.

*Check:* As strict. `savepoints_undo_the_same_rows_on_every_member` fires such a trigger, and demands the exact rows on every member.

### `mariadb::commit::sequences::a_default_from_a_sequence_in_prepared_statements_harms_no_member`

It allowed errors and a crash of the primary. Such a default is [now refused](checking-write-sets.md#default-nextval). The test in its place demands that, and
that the same prepared inserts all succeed through a trigger. An accepted `CREATE OR REPLACE` in `mariadb::rules::definitions` now has a constant for such a default.

*Check:* Stricter for new tables, which must take all 400 inserts. **Weaker for a table that already has such a default.** Those keep it, and
this was the test of the guard that stops a step from landing in another session's write set. The restart of the primary went too.

### A time limit on `DROP TABLE`, and a failing `CREATE OR REPLACE`

`mariadb::rules::hostile::a_schema_change_does_the_same_on_every_member_or_nothing` expected a refusal of `DROP TABLE` under `max_statement_time`. That limit now
ends once a change is logged, so the test demands that the statement succeeds, and that members agree. In `mariadb::binlog::statements`, a
`CREATE OR REPLACE` with a duplicate column now fails in its rehearsal and drops nothing. To keep a failure that has dropped the table, it has a bad foreign key instead.

*Check:* As strict. Each case still demands one exact answer. A limit of 60 s never runs out, but `a_sessions_time_limit_does_not_stop_a_logged_change`
has one that does, and `mariadb::rules::definitions` has the duplicate column. The same change puts a `KILL` aside, and added no test of that.

### Small additions beside the fixes for write sets and schema changes

`mariadb::rules::hostile` has one more kind of lock that holds up the log, and two defaults with an `@`. Django's payments begin with a nested
transaction that is rolled back. The power cut in `mariadb::schema::outcomes` follows three statements that write a file again with the same bytes.

*Check:* Stricter: each only adds a case.

### A malformed record on the row store

`replica::a_batch_with_a_foreign_payload_is_not_applied_even_in_part` expected `Incompatible` for a malformed record, which stopped the store for good. Such a record is now a
`Mismatch`, so that an operator can void it. The test expects that, at the record's exact position, and adds a record of a later version, which is still `Incompatible`. In both cases
nothing of the batch may be applied, as before.

*Check:* Stricter. The malformed payload is the same, and must now be named by its position. `Incompatible` is still demanded, of the later version, and the
rows must be untouched after each.

### Seeing that a schema change has been logged

`mariadb::rules::definitions::replicas_refuse_the_same_without_the_primary` killed the primary once the process list showed the change as waiting for a table. In about one run of ten it
never did. A stack of the server showed that it was waiting for that lock all the same, under another name: `wsrep_handle_mdl_conflict` renames the waiter's state whenever another
session lets go of the table. The test now waits for `synod_mariadb_schema_change_running`, which is 1 from when the change is chosen. The lock still keeps it from finishing.

*Check:* As strict: the kill and the assertions are the same. The metric rises once the change is chosen and marked as started, so the kill may come just before
the wait for the lock, when nothing has changed either. The explanation holds: `MDL_lock::reschedule_waiters` reaches that function with the waiter's
context, and `wsrep_handle_locked` spares the holder of `LOCK TABLES`. The test now relies on that, and no longer sees the wait.

### A deadlock under `DO`, and a failed schema change in doubt

`mariadb::commit::write_sets` expected OK for a `DO` that lost a deadlock, and 1213 for the `COMMIT` after it. The `DO` itself now gets 1213, so the test expects that, and still
demands that the row is on no member. The fuzzer makes claims about transactions with a `DO` again. `mariadb::schema::outcomes` expected a closed connection for a failed change
whose result is not chosen, and now expects 1180.

*Check:* As strict. The client is told of the deadlock a statement sooner, and the rows that must be on each member are the same. A `COMMIT` that must fail after a swallowed
rollback is still in `a_write_set_that_is_not_what_innodb_holds_is_refused`. The fuzzer is stricter. Error 1180 says "unknown", as a closed connection does, and any other answer still fails.

### `DELETE HISTORY` commits nothing

The fuzzer's grammar had it among the schema changes, and so took its OK for a commit of the open transaction. In seed 21009 the `COMMIT` after it got 1213, and the
rows were rightly gone. It is now one of the writes, and is drawn more often.

*Check:* The fuzzer was wrong: the server parses it as `SQLCOM_DELETE`, which has no implicit commit. It is now held to the claims of any write, which is stricter.
Every seed draws other statements than it did, so a pass of 21009 shows nothing by itself.

### The marker's draft (35ad7a5)

`a_crash_while_a_change_without_effect_is_recorded_costs_no_rows` was deleted with the code that read a draft, since the position is now stored after the marker.
`a_power_cut_inside_a_truncation_costs_no_rows` is new. This had no entry.

*Check:* The old test could not stay, and the new one is stricter where it runs: it cuts a real replica's power at every disk operation. But it passes without running unless it
may mount, and its statement succeeds, whereas the old one failed with 1051. The round trip of a marker with errors and dropped tables is kept.

### A write set that is not what InnoDB holds (d9fbcc0)

The test provoked that with a duplicate under a hashed key, which is now rolled back properly. It uses an overlap of periods instead. This had no entry.

*Check:* As strict: the same three scripts must get 1213, and four refusals are still counted. The hashed key has a test of its own, which demands the right rows on each member.

### Three new tests of schema changes got other statements (2c299c8, b9cf1dc, 36a269b)

The test of the time limit dropped a hashed key, and now drops an ordinary one by copying. The sweep of power cuts over a child table ran `ALTER TABLE ... ADD`, and now runs
`CREATE INDEX`, both by copying. The `TRUNCATE` that spoils a cached foreign key is refused now, so the machine's owner sends it. None had an entry.

*Check:* The first test was wrong: dropping a hashed key from 100,000 rows took 40 ms with the client's start, so it does not go through them. The third is stricter, since it
waits for a replica to run the change again. The second is weaker, because the new statement replaced the old one instead of joining it. Sweeps of `ALTER TABLE` remain for a parent,
and for dropping a key. Put right since: both statements are swept.

### An unmount waits while the file system is busy

Twice on a busy machine a sweep of power cuts ended in the harness, at `umount: target is busy`, after the store had been killed and waited for. Who held the file system
was not traced. A child that another test has just forked holds our descriptors until its `exec`, and the kernel may close a dead server's files late. `Disk::unmount` now tries
again while it is busy, for as long as any tool may take. Where the power is cut, that has happened by then.

*Check:* As strict. Only an unmount that would have ended the test in the harness is tried again, no fault, workload or assertion has changed, and a process that keeps the file
system for 120 s still fails the test. The scenarios that roll a disk back unmount without a power cut, but their unmount always flushed everything, so the wait saves nothing that used to be lost.

### The simulator's seeds found their clusters at the newest format level

They were founded at level 1, where an epoch record has no nonce. This had no entry.

*Check:* As strict. The level draws no random number, and all that the core does with it is to set and accept the nonce. A nonce can only make a member halt with `Differs`,
which fails any seed. `scripts/planted` still catches every bug. The seeds no longer run logs without nonces, but the scripts and the model do.
`absurd_numbers` is among those: it passes only because a nonce is implausible at level 1. At a real cluster's level a forged nonce stops a member, as a forged checksum does.

### The test of the documented command removes one more file

Its rows now [come back unaided](bugs/crashes-in-turn-set-every-copy-aside.md), so the command would have nothing to do. After the kill it deletes `synod-before-change`,
which leaves the rows as an earlier build would. The fault and the assertions are the same.

*Check:* as strict. The kill comes at the same step, the rows are still set aside, and the documented command still has to bring back both rows. The case with the file is in `mariadb::schema::last_copy`.

### Segments beyond the catalog's end are restored

Two tests of the archive asserted [the bug](bugs/restore-stops-a-segment-short.md): that a restore of the end leaves out one segment that the catalog does not count, and is
refused if there are two. They now demand all of that log. The second still demands that `prune` refuses, and makes all of its old demands once one of the two segments is lost.

*Check:* As strict. Each old assertion that is gone demanded the short or refused restore, and an exact end stands in its place. The first test still demands that the segment is passed over once
the log has gone on, and the second still makes its four old demands. That a given-up segment is passed over *before* the log has gone on was no longer demanded. It has a test again, for the case
in which a backup shows it. Where nothing in the place does, the segment is restored: it holds commits that were chosen.

### A schema change without a result is void

Three tests asserted that all members run a change whose primary was lost before its result, which was [a bug](bugs/denied-role-granted-by-switchover.md). With the same faults they now
assert that none does: `a_long_change_keeps_the_lease_and_a_crash_in_it_costs_only_the_primarys_rows`, `a_primary_that_fails_a_change_and_cannot_log_that_skips_it_like_the_others`
and `the_documented_command_brings_back_the_last_copy_after_a_crash_in_a_schema_change`. The SQL fuzzer accepts one more warning: that a store holds a change whose primary was lost
before its result, and only from a store that has crashed or ended a term in that round. A change that took effect and has any other void result is still a finding.

`a_session_and_an_applier_name_the_same_error` had the next primary log its applier's error for such a change. With the same fault, it now asserts that the change is void and that only the
former primary is rebuilt, once. It then runs the statement without a fault, so that appliers must still end in the session's error. That version is now called
`a_failure_that_has_dropped_a_table_and_lost_its_primary_is_void`.

*Check:* The three tests have the same faults, and assert the opposite outcome on the same members. The fuzzer's warning is that of the new rule, and needs the end of a term.
The fourth test was weaker, since nothing showed which of its errors an applier logs, and that matters until an upgrade is finished. So `a_session_and_an_applier_name_the_same_error`
has its former fault and assertions again, on a cluster that is founded at format level 2, and also demands that the table is gone.

### `mariadb::session::answers::a_deletion_that_is_killed_does_not_say_ok`

Each round left its transaction to the next round's `BEGIN`, which now gets 1213 if the deletion was killed. So each round ends with a `COMMIT`, which must succeed after
an OK and get 1213 after an error. The kills, their timing and the check of the rows are unchanged.

*Check:* Stricter. The kills and the assertion on the rows are as they were, and each round still begins with the row in place. The commit that `BEGIN` made in silence
now has its answer checked.

### `mariadb::schema::private_state::a_reader_that_is_interrupted_as_it_opens_a_table_leaves_the_triggers_whole`

It failed once on a busy machine, where its read under a limit of 10 ms succeeded. That read was `SELECT SLEEP(1)` from an empty table, which never sleeps. So it said OK whenever
the timer's thread was later than the parsing of the trigger. The read now sleeps on an empty table too, and must get 1969 every time. It also says whether it had opened the table,
and is then sent again, so the limit must still run out before that. The limit, the trigger and the last check are unchanged.

*Check:* Stricter. Every attempt must give 1969, and it is repeated only until the limit runs out before the select list is evaluated. The limit, the trigger and the last check are unchanged.

### `mariadb::session::ids::a_transaction_that_is_aborted_while_it_prepares_a_select_cannot_commit`

It waited for the change to show `Waiting for table metadata lock`, as a sign of the abort. The server [sometimes replaces that state](bugs/aborted-session-holds-up-a-schema-change.md),
which had misled the keeper too. The test now waits until the session itself shows as aborted while it still writes its answer. Its fault and its assertions are unchanged.

*Check:* As strict. It waits for the abort itself while the answer is still being written, and its fault and assertions are unchanged.

### Three recoveries that lose a store's commits say so

`force::a_kept_member_whose_outcomes_and_rows_outlived_its_log_goes_by_the_forced_log` and `membership::after_force_a_store_that_is_ahead_of_the_log_gives_up_the_lost_commits`
forced with `--yes`. Each now demands that this is refused, and then adds `--give-up-rows`. Their faults and their other assertions are the same.
`backup::interruptions::a_backup_whose_rows_are_given_up_while_it_is_copied_starts_over` only adds that word.

*Check:* As strict. The first two assert the new refusal as well, and then reach the same recovery with the same checks. The third needs rows to be given up, which is what the added word allows.

### A majority is lost with the primary last

`routing::without_a_majority_the_router_says_so` killed the primary and then a follower. Once the other two elected a successor in between, and the router rightly
led to it while its lease lasted. The follower now goes first. The same two members die, and the assertions are the same.

*Check:* Not as strict by itself. The old test was wrong where a successor is elected between the two kills, since the router must lead to a primary that has a lease; with a pause there, `da5c29de` opens the session too. But the new order
no longer loses a majority during a failover. So the old order is back beside it, as `routing::the_router_says_so_too_when_the_majority_is_lost_during_a_failover`. That allows a session only if
the survivor has reached a later epoch, lets it commit nothing, and then demands the same refusal and the same ill health. The two together are as strict.

*Check of the added test,* by reading: it keeps the old order, and allows a session only in a later epoch and with no commit. The old assertions are unchanged.

### Two tests needed a `CREATE OR REPLACE` that fails after its drop

A missing parent is now found in a trial, before anything is logged. `a_session_and_an_applier_name_the_same_error` gives the primary a parent for the trial alone, and takes it
away while the statement waits, so that the statement fails as before. The list of statements for binlog replicas drops the table that the failure now leaves. It no longer
sends a replacement that fails after its drop, but still has other failures that drop tables.

*Check:* The first is as strict. It waits until the change runs, so the trial must have passed, and the statement then drops the table and fails as before, under the same fault and
assertions. One more command must now fit into the four seconds for which the change is held. The list has lost one case, for which no statement is known any more. Its new `DROP TABLE`
demands that the table is still there, and a failed `DROP TABLE` and `DROP DATABASE` still send readers the tables that were dropped.

### A file for `LOAD DATA INFILE` moved, and ranges got a field

`mariadb::commit::write_sets::every_way_to_change_rows_is_accounted_for` now writes its file into `store/files`, the only folder that SQL may read. The ranges in `audit` name `is_as_stored`.

*Check:* As strict. The same rows are loaded by the same statement, no assertion has changed, and the new field acts only on the catalog.

### A long schema change shows on replicas only if its primary has finished it

`alarms::a_long_schema_change_shows_on_the_primary_and_then_on_the_replicas` killed the primary inside a change, and demanded that the replicas run it, which was
[a bug](bugs/denied-role-granted-by-switchover.md). It is now two tests. The first has the same fault and the same assertions up to the kill, and then demands that writes go on.
The second holds only the replicas, kills the primary after the change, and makes all the old assertions that followed the kill.

*Check,* by reading: as strict. The old demand was the bug itself, and each old assertion is in one of the two. The first also leaves the pipes on the replicas, so it would hang if one
ran the void change. In the second the lag has had less time to grow, but status gives that advice only from a lag of one lease on.

### Both tests of a failure after a drop get past the trial

`a_session_and_an_applier_name_the_same_error`, and the second half of `a_failure_that_has_dropped_a_table_and_lost_its_primary_is_void`, still named a parent that was never there.
The trial refuses that before the drop, so both failed. They now take the parent away while the statement waits, as the first half did. Their faults and assertions are the same.

*Check,* by reading: as strict. The old statement no longer gets as far as the drop, so the old tests could not reach their fault. The 1146 in the first, and the `CREATE TABLE` after the 1005
in the second, show that the new one does. In both, one more command must now fit into the four seconds for which the change is held, so a very slow machine can fail them.

### The runbook's lone member is outvoted only once the copies are cleared

`runbook::repairing_a_store_that_differs` spoiled a member a second after two of the four that run had been copied from a third. It demanded that a donor and its copy count as two of the
three votes, which is [a bug](bugs/wrong-donor-outvotes-the-right-member.md). It now first demands that a pass clears both copies, though a member is down. Its faults and its other assertions are the same.

*Check,* by reading: the old test was wrong. With one voter down and one spoilt, the three that agree were at most two witnesses. The new one keeps every fault and assertion, and adds one, but
**its second fault comes later, so it demands less:** it no longer shows that a member which goes wrong just after a copy is rebuilt unaided. It is not: a known difference keeps the copies
from being cleared, so that waits for the missing voter or an operator. That is the cost of the fix. The new wait is skipped for a member that was rebuilt from the log, which is no copy.

### The outside check excuses five more things

`tests/outside` was loosened for behaviour that the fixes brought: the rebuild of a former primary after a void change, `void` for its ID, an exit after a failed sync, later alarms after
a crash inside a change, and a refusal of `COMMIT RELEASE` or `CALL`.

*Check:* **Weaker.** The first hid a real break of D37, which is now a known issue, and has been taken back. The others hid nothing in the runs so far.
[The results](outside-runs.md#after-the-fixes) say what each could hide, and what the former rules say of the same records.
[Most of the last has been taken back since](outside-runs.md#with-the-fixes-of-parts-2-to-4), which only makes the check stricter.

### Debezium's reader writes each line at once

`a_snapshot_under_load_and_the_stream_after_it_miss_no_payment` now and then missed payments that Debezium had delivered. With `PYTHONUNBUFFERED`, `print` wrote each word by itself, and the
connector's log came in between. In the one failure that was traced, the five missing payments were the five torn lines. The workload and the assertions are the same.

*Check,* by reading: as strict. All five had been delivered. A payment that is really missing still fails the test, and a duplicate can no longer hide in a torn line.

### The next release has the next format level

This build reads level 3, so `next-release.patch` and `runbook::upgrade` now go from 3 to 4, where they went from 2 to 3. Nothing else in them has changed.

*Check,* by reading the difference from da5c29de: as strict. Each of the four places is one level higher, so the older release is still refused by exactly one level.

### A replay no longer warns of newer users

`backup::replaying::every_kind_of_statement_is_replayed_with_the_clusters_options_and_without_its_newer_users` demanded the warning that a statement had ended otherwise, which was
[a bug](bugs/restore-keeps-revoked-right.md). It now demands that there is none, and waits for the record that follows its last change of users before it ends the archive. All else is the same.

*Check,* by reading: stricter. The same statements must now end as on the primary, and the two clusters are compared as before. The wait only fixes the archive's end, which is
still demanded exactly. No test demands the warning any more, which a log from below level 3 still gives.

### The comparison with MariaDB strips its index hint

`random_statements_give_what_mariadb_gives` sent both servers `/*M! IGNORE INDEX (PRIMARY) */`, and counted on the row store to skip it. That was a bug: such a comment can hold a condition.
The row store now runs it, so the test leaves the hint out for the row store alone. Seeds, statements and assertions are the same.

*Check,* by reading: as strict. That hint is the generator's only such comment, MariaDB still gets it, and the row store gets the tokens that it ran before.

### Three calls that try again under an ID

Three cases of `mariadb::session::ids::an_id_reads_committed_just_if_its_payment_was_made` expected `committed`
of a procedure that commits after a failure or a `ROLLBACK`. They now expect 1235 and `aborted`, since [that commit is refused](bugs/id-before-a-call-says-committed.md).

*Check,* by reading: as strict. Each still compares the ID's status with the rows, and now also demands the error. Only the outcome that they pin has changed. The page at da5c29de described
the old one, but said to settle such a call by key, which still works. Its promise holds too: `aborted` means that the call committed nothing.
A fourth, `second_try` in `mariadb::session::id_owners`, had been changed too, though nothing fails in it. That refusal was wrong, and the case is as it was.

## Tables that only an earlier build can make

Unfit foreign keys, and indexes on virtual columns under a cascade, are now refused. Three tests in `mariadb::commit::generated`, two in `mariadb::schema::private_state` and
`mariadb::rules::definitions::a_table_is_not_copied_while_a_foreign_key_does_not_fit_its_parent` need them, and now make them on each member behind the log's back. Their checks are the same.
`a_foreign_key_that_only_the_replicas_find_unfit_does_not_stop_them` gives the replicas alone the child, since the primary would refuse the `ALTER` whatever its cache says.

*Check,* by reading: as strict. Each table is whole before the first checked statement, and a logged change then has the members look again. The last test still waits for a replica's second run, and for agreement.

## A crash in a transaction

`mariadb::rules::crashes::a_crash_in_a_transaction_undoes_it` crashed the primary with a temporary table's default from a sequence, which is now refused. It sends `SIGSEGV` to the
session's thread instead, at the same point: after the first row of an `INSERT`. Its checks are the same.

*Check,* by reading: as strict. Linux gives a signal that is sent to a thread's ID to that thread if it can take it, and the first row is written by then.

## Keys of the most parts

An index of 32 parts is now refused. `mariadb::maintenance::sums::a_key_of_the_most_parts_is_compared` makes its tables on each member behind the log's back, and checks the same.
The expected failure beside it now expects the refusal, and runs its range over 31 parts.

*Check,* by reading: as strict. The old crash has its expected failure again, in `mariadb::legacy::inherited`.

## An update of a join that starts over early

`mariadb::rules::crashes::an_update_of_a_join_that_must_open_its_tables_again_fails` expected 1205 of a prepared statement that starts over before it has resolved its columns, since the guard could not
tell that from the harmful case. It now expects that one to succeed, and counts its change of the row. The plain statement must still fail.

*Check,* by reading: as strict. A success that changed nothing would spoil the count, and a crash would fail the test.

### A restore of a wrong backup may fail

`backup::witnesses::a_restore_has_no_wrong_row_that_nobody_has_noticed` was expected to fail, and demanded the right balance. Neither of its two backups is confirmed, so nothing tells which is right.
It now demands that the restore fails and names the table, and that `--backup` with the older one gives every right balance. Its fault is the same.
The tests that damage each file of a place pass over `.reserve`, as they do `.lock`. Nothing reads it.

*Check,* by reading: as strict. The wrong row still reaches no restore, and all three balances are now checked. `.reserve` holds no data, and only its length is read.

### `id_owners::after_a_change_of_user_only_the_new_one_can_abort_a_transaction` writes a row each time

It failed twice in about 90 runs. Its second `REPLACE` changed no row, so the `COMMIT` had nothing to refuse, and raced with the closing of the session. Each round now inserts a row of its own.

*Check,* by reading: the old test was wrong, and the new one is as strict. The assertions are the same, and the second round now has a write that must not get in.

## Two expected failures on what the parser reads

`mariadb::accounts::rights` had one for a change that was prepared under another collation, and one for a block that ran in another `sql_mode`. Their requests are now the first cases of the first two tests in `mariadb::schema::parsing`.
*Check: as strict. The old ones passed on a refusal or on equal members. The new ones demand the refusal, and that nothing is logged.*

### The kill in a replacement cannot miss it

`membership::changes_finish_though_the_primary_dies_midway` polled status for six members, and once under load missed the second in which there were six. It then killed nobody, and waited in vain.
It still polls, and now also watches member 1's view, so it kills at the latest when the sixth member has its vote. The changes, the load and the assertions are the same.

*Check,* by reading: the old test was wrong, and the new one is as strict. The kill is never later than before, and a vote comes before the old member is removed.

### Only the rename can open the pipe

`mariadb::rules::hostile::a_schema_change_that_times_out_before_it_is_logged_does_not_run` made the file of `u`'s triggers a pipe. The member reads its tables in the background, and a reader that is stuck
there keeps the rename from beginning. That fits the one failure, which was not reproduced. The pipe is now that of a name which exists only inside the rename. The times and the assertions are the same.

*Check,* by reading: as strict. The rename still holds the lock of `t` while the `TRUNCATE` times out.

### A replica that is missed

`mariadb::schema::last_copy::a_change_that_a_crash_could_split_is_refused_unless_another_copy_is_safe` waited until no replica's store was listed as live. That is also so while the replica's log node
is silent and not listed at all, and it may then still pass on the store's last report. No primary can know of a death that it has not been told of. The test now waits until that node has seen its store
go, and the leader lists the store as dead. Its statements and checks are the same.

*Check,* by reading: the old wait could end on an empty list, before the fault was known. The new one waits for just what the old one meant to, and demands the same refusals.

### A read-only user's subquery

`mariadb::accounts::users::a_read_only_user_keeps_no_row_from_a_writer` expected the session to be closed for the locks of its `SET @v = (SELECT ...)`. There are none now, so it expects a payment to succeed
without any wait, after that statement and seven like it.

*Check,* by reading: stricter. The payment used to wait until the reader was closed, and now may not wait at all.

### An image that another test kept alive

`old_disks::a_disk_rolled_back_block_by_block_costs_no_commit` failed now and then with "the cluster went on without a commit". Whoever takes a mount namespace meanwhile, as the tests of full disks do,
gets a copy of its mount. The file system then outlives `umount`, so the image is not rolled back. Beside a loop of `unshare --mount sleep 6` it failed at the first try.
It now mounts in a namespace of its own, and passed beside that loop. Its checks and timing are the same.

*Check,* by reading: as strict. Only where the image is mounted has changed, and in CI the test cannot be skipped.

### Two tests of positions ask again after a stuck commit

In `mariadb::reads::freshness`, a read now gets 1205 in place of a position if a commit has been stuck for a second, as on a busy machine. Two tests ask again after that one message.

*Check,* by reading: as strict. Every position that is given must still be exact, and each read must get one.

### Tables of an earlier build are made while the members do not compare

`inherit` makes such a table on one member after another. Once the members compared in between, and rightly said that they differ. Its seven tests with several members now turn that off.
Six end with `synod verify`, as before, and the seventh is expected to fail.

*Check,* by reading: as strict. No assertion is gone, and each of the six still demands that no rows were replaced and that `synod verify` passes. What they lose is a comparison at a chance moment.
The seventh also loses a table that it never used. But the new assertion in `inherit` would have failed `mariadb::rules::crashes::a_temporary_table_takes_no_default_from_a_sequence`, of one member, which now turns comparing off too.

### A start on a full disk has something to recover

`mariadb::server::stops::a_store_that_starts_on_a_full_disk_says_so_and_ends` needs a recovery that must write. It had relied on what a start leaves unwritten in the server's own tables. Schema changes and
comparisons now close all tables, so the store recovered without room, and the test waited in vain. Two forms that tried again were given up: a reader found each looser, and a third never met the case.
The test now leaves pages of an Aria table unwritten before the kill. Its assertions are the first ones.

*Check,* by reading: its assertions are as strict. Its scene is narrower: the one member does not compare, and a start on a full disk after only ordinary writes is no longer tried.

### A copy of a compressed table with a torn page succeeds

`mariadb::maintenance::false_alarms::a_torn_free_page_of_a_compressed_table_spoils_no_copy` demanded that the copy be refused. It now demands that it arrives, that the members agree, that the torn page
is zeros, and that all later pages are the donor's. The expected failure for `ibdata1` now passes. It also tears a page of an undo file, has the member copied, and demands that a page in use counts as damage.

*Check,* by reading: as strict. The first still fails if any later page is cleared, and the second keeps both of its former assertions.

### Half a `DROP TABLE` is finished

`mariadb::schema::last_copy::rows_are_taken_back_only_if_they_hold_no_part_of_the_change` demanded that half of `DROP TABLE a, b` stays aside. That is now finished on purpose, so the statement starts with
`SET STATEMENT`, which no recovery finishes. The assertions are the same. The expected failure's second table now has partitions, and its former statement has a test that passes.

*Check,* by reading: as strict. The first still has half a `DROP` that must stay aside, and the second fails at the same assertion. The test that passes did not show that foreign keys were
ignored, so `no_recovery_drops_a_table_that_a_foreign_key_would_have_kept` was added. For that, its helper was split in two, with the same steps.

### Five things that were weaker are put back

- `rebuild::a_store_whose_checkpoint_the_log_passes_in_transfer_gets_a_newer_one` is the case that 9e1e92c left without a test.
- The Python binlog reader fails again on a packet out of order, and on the driver's other errors that are no outage (0f591c9).
- `backup::replaying` has its event again whose time has passed before the replay, which 01e8d8d removed without an entry.
- `mariadb::schema::last_copy::a_kill_while_a_failed_change_is_recorded_costs_no_rows` kills a sole member at every thirteenth operation of a `DROP TABLE` that fails with 1051 (35ad7a5).
- `format::tests::fields_that_a_later_build_adds_are_skipped` also reads a result whose header goes on after its digest (bb8825f).

Nothing else in those tests has changed.

*Check,* by reading: each only adds a case or a demand, and the event is the one that 01e8d8d removed. The Python reader still retries after an `OSError` or a closed connection, which it did not before 0f591c9.

### A call may commit again after its ID's transaction has failed

[That is no longer refused](bugs/id-before-a-call-says-committed.md). `mariadb::session::id_owners::a_call_commits_nothing_once_the_transaction_of_its_id_has_failed` is now `only_a_second_try_commits_under_the_id_of_a_calls_failed_transaction`.
It has every case that it had, and twelve more. Those that expected 1235, `aborted` and no row now expect no error, `unclear` and the rows. Three cases of `mariadb::session::ids::an_id_reads_committed_just_if_its_payment_was_made` changed likewise.
`a_lookup_right_after_a_refused_call_leaves_its_session_open` now runs at format level 2, where the refusal remains. `tests/outside` no longer excuses 1235 for a call, and its doctor checks that.

*Check,* by reading and running: as strict. Every earlier case is there, and none that declines may read `committed`. The check then narrowed second tries, so four cases that had come to expect `committed` after a bare `ROLLBACK`
now expect `unclear`. The two with `add_up` got a further write, so that they still tell equal values from others. A third reader found that as strict: each case still demands one outcome and its rows, and the changed ones claim less of a program that rolls back by itself.

### The script on hidden rows of a `FULLTEXT` index has new cases

Its tables `later`, `con` and `ignored` are in `mariadb::apply::fulltext::no_table_gives_a_new_row_the_number_of_a_deleted_one`, which kills all stores and asks each member. `mended` is
`a_row_that_is_written_after_a_crash_is_not_taken_for_a_deleted_one`. The script now shows two siblings that are open.

*Check,* by reading: each table is there, with the same 20 rows, and every member is asked where the script asked one.

### A position through a view

`position-through-a-view-is-below-its-rows.py` is deleted. Its case is the first of `mariadb::reads::freshness::a_lone_statement_gets_the_position_of_its_rows_however_it_reaches_the_function`,
which has the same writer and demands the exact position, for 2,000 reads in place of 15 s.

*Check:* it demands more of each read, and makes fewer. It fails on c933f687.

### The script on the row store's collations has new cases

Its two tables are now refused, which it counted as right, and are the first two cases of `like_mariadb::no_new_table_keeps_apart_keys_that_its_collation_takes_for_one`. It now shows what is left.

*Check,* by reading: both tables are there, and the test demands the refusal.

### A replica follows `SET STATEMENT innodb_strict_mode`

`tests/known-bugs/binlog-statements-that-stop-a-replica.py` has lost that case, which is fixed. `mariadb::binlog::statements` has it.

*Check:* the test had the case, but the fix made a stopped replica run an `ALTER TABLE` twice. It is now only for `CREATE TABLE`. So the script has its case back, as it was, and the test has lost its
new `ALTER TABLE` and `CREATE INDEX` of such a table.

### A reader by offset names the offset that it was given

`tests/known-bugs/reader-by-offset-is-stopped-wrongly.py` is deleted. It worked out the slot's end by itself, which a reader that has applied the record names too, and which must be refused.
`mariadb::binlog::voids::on_an_idle_cluster_just_the_readers_that_had_a_void_record_are_stopped` has its case with a stock replica, which connects three times from the offset that it was sent.

*Check:* the script's request is rightly refused. With the offset that `mariadb-binlog` was sent, it passes. But that reader is still stopped at the start of the next file, so the script is back with that case, and has
the other as its control.

### A stopped binlog server is looked for in words again

`fleet::the_machine_that_is_to_serve_a_binlog_runs_its_server` has its assertion back, beside the one on JSON.
`alarms::a_binlog_server_that_does_not_run_is_no_trouble` demanded that status says nothing of it. It now demands those words, and still that status is healthy and exits with 0.

*Check,* by reading: the first is stricter. The second demands the opposite wording, as the change means it to, and is as strict on the exit status. It now checks the word `healthy` too.

### Rows with many indexes are judged by their time

`mariadb::apply::failovers::a_transaction_of_fewer_rows_is_refused_if_they_have_too_many_entries_in_indexes` had 11 indexes in 100,000 rows and 40 in 50,000, at the limit of 2,000,000 entries, which is
[gone](bugs/failover-waits-for-many-indexes.md). It now has 10 in 100,000, at the limit that is left. `rows_with_many_indexes_are_refused_only_if_they_have_taken_long` has both sides of the new one.
No test demands that over 1,000,000 entries commit on a slow machine any more, since they must not.

Two scripts of known bugs keep what is left of them, with the same limit of 10 s: `failover-waits-for-many-indexes.py` has 10 long indexes in place of 20 short ones, and
`failover-waits-for-a-schema-change.py` lifts its time limit. Their former cases are now refused, as that test and `a_costly_change_of_a_small_table_is_undone_unless_the_session_allows_it` show.

*Check,* by reading: as strict about refusals, each of which is still tried on both sides of its limit. Weaker in one way: the last step of the new test takes a refusal after 6 s, so on a slow machine nothing shows that
over 1,000,000 entries can commit. Both scripts keep their fault and their limit. The first now has keys of half the length, gives up on a transaction after 75 s, not 200, and then counts as skipped.

### Pacing leaves a busy replica's primary a quarter of the time

The pacer's unit test wanted exactly half of the rate while a replica is busy. It now wants exactly the [quarter](bugs/slow-replicas-delay-a-failover.md) that has replaced that. The scenario `outrun` is unchanged.

*Check,* by reading: as strict. It still demands an exact count, of the new rule, and the case of a replica that keeps up is unchanged.

### The outside check takes an I/O error in its own power cut

A write or a schema change that got MariaDB's I/O error, just as the check shut that disk down, broke D28 in four runs. That was the check's mistake. D28 forbids undocumented errors, and at da5c29de
`docs/lost-answers.md` says of "any other error" that the statement did nothing, while `docs/mariadb.md` leaves the SQL to MariaDB. The check's first README already excused errors while a disk fails,
and its code asked writes and schema changes for a mark that they never got.

The excuse now holds only on MariaDB, for an error that says "Input/output error", from the member whose power is being cut, before it boots. Such a request must have committed nothing, which
was not demanded before. The row store documents 1040 for a failed disk, and gets no excuse. Nor does `failed-sync`. Workload, faults and timing are the same.
Seed 1021 has one such error, 44 ms into a cut, and no longer breaks D28. On that record `doctor.py`'s five new cases were caught: another member, time or error, and a write or a change that took effect.

One excuse was taken back: 1235 for a procedure that only tries again now breaks D15. [The results](outside-runs.md#at-c933f687) weigh the others.

*Check,* by reading, and by judging seed 1021's record again with nine changes: as strict as it says. D28 breaks if that error comes from another member, before the cut, without a cut, in other words, or without an ID.
A committed write with that error breaks B4 and D20. A `failed-sync` opens no window, since no boot follows its mark. The nine windows lasted 1.3 to 2.9 s. Two things are not said above. The error's number is not looked at,
so 1105 in those words passes. And a 1180 in those words must have committed nothing too, which is more than is promised and could raise a false alarm. Schema changes were checked only by reading.

### Scripts of known bugs that made way for tests

From da5c29de to c933f687, 96 scripts were deleted from `tests/known-bugs`. Each bug's file in `bugs/` names the tests that took over. Five scripts have theirs under another name: `renamed-reader-makes-triggers`,
`replay-revives-an-old-password` and `restore-keeps-a-revoked-right` in `mariadb::accounts::configured_users`, and `routine-grants-only-on-the-primary` and half of `routine-differs-on-primary` in `mariadb::accounts::rights`.

*Check:* **Weaker in part.** Every script was read beside the bodies of its tests. Most of their helpers were not read, no Rust test was run, and no fix was taken out to see its test fail.
Other tests were searched for only a few of the missing cases. Every named test exists. Sixty scripts keep their cases, often on fewer members, with `synod verify` for the members' own comparison,
or as the refusal that is the fix. These 22 lost some. What is in bold has been put back since:

| script | what its tests lack |
|---|---|
| `status-healthy-while-writes-stop` | **The global read lock** |
| `appliers-wait-for-each-other-for-ever` | **`ON DELETE CASCADE`, which is the deadlock** |
| `crash-in-rename-false-alarm`, `crash-leaves-half-a-rename` | **In the first, a kill of both replicas, and of the primary in a renaming that fails. In the second, a kill of both replicas** |
| `reader-stops-a-replica` | **Both replicas held, and then a failover** |
| `truncate-is-checked-before-its-turn` | The race |
| `broken-view-stops-the-comparison` | **The members' own comparison, after a failover** |
| `routine-grants-only-on-the-primary` | **The restore** |
| `replay-with-todays-users` | Two members that replay at once |
| `recovering-member-gives-wrong-answers` | **A lookup, a count and `SHOW DATABASES` during the rebuild**, though only while the store has no rows |
| `show-under-lock-tables-crashes` | **The function that writes, and the replica** |
| `expression-is-printed-from-cache` | **`MONTHNAME`** |
| `constant-in-a-virtual-key-takes-a-time-zone` | **The read on a replica** |
| `binlog-position-skips-a-running-alter` | **The offset of `SHOW MASTER STATUS`**, though no reader starts from it |
| `tail-calls-a-held-position-trimmed` | **That all held payments are printed, and not just the last** |
| `tail-hangs-once-its-members-are-replaced` | A replacement in which no log node restarts |
| `strangers-keep-logins-out` | The crowd that only begins handshakes |
| `strangers-take-all-connections` | The way through the router |
| `slow-follower-stalls-a-failover`, `failover-waits-for-a-large-transaction` | The failover |
| `rulings-run-out` | The second dispute, and the commands |
| `verify-false-alarm-during-an-upgrade` | That the command itself sees an older build |

Fourteen more have another fault or limit:

- The simulator stands for processes in `failed-force-costs-two-logs`, `failover-waits-for-a-slow-link`, `rebooted-member-never-says-that-its-log-differs`, `second-machine-deposes-the-primary`
  and `waits-for-a-removed-member`. A unit test does in `copy-of-a-live-place-is-refused`.
- Nothing is killed in `killed-restore-does-not-start-over` and `interrupted-replace-skips-the-revocation`. Both stopped stores go down in `restarted-primary-forgets-a-deadlock`, and not one.
- The cause is staged otherwise in `adopted-table-unreadable-with-status-healthy`, `prune-cannot-free-a-full-place`, `stopped-archiver-leaves-commits-out` and `start-sleeps-on-a-full-disk`.
- `failover-waits-for-a-checkpoint` has no limit on its time.

These 36 scripts were played on c933f687, at a load average of about 200. Of `status-healthy-while-writes-stop` and `strangers-keep-logins-out` only the lost case was.
31 found their bug gone. The LZ4 table and the crowd of handshakes could not be set up. Three said that it is there:

- `slow-follower-stalls-a-failover`: 7.8 s, against its limit of 4 s. It was not played on a quiet machine.
- `second-machine-deposes-the-primary`: two changes of primary. A second play and the control had none. The second showed two more handovers than needed while it set the scene, which may be the cause.
- `verify-false-alarm-during-an-upgrade`: it only imitates the older build, and the fix acts only beside a real one. So it proves nothing now.

The cases in bold are in their bugs' tests, which have lost nothing, and in three new ones. With the binary and the library of da5c29de, these three fail, and so does the cascade:

- `mariadb::maintenance::false_alarms::a_kill_of_the_primary_in_a_renaming_that_fails_or_of_both_replicas_costs_nothing`, at the primary's case
- `mariadb::maintenance::holdups::a_failover_ends_though_a_reader_holds_up_each_replica`
- `mariadb::maintenance::views::members_compare_their_rows_beside_a_broken_view_after_a_change_of_primary`

The other cases were not seen to fail by themselves, since each follows one that the same bug breaks.

*Check of what was put back,* for the eight scripts that had cases in bold then: each was read beside its test, and the tests were run. They have their scripts' cases, and none has lost an assertion.
The failover beside readers has the harness's 90 s where the script had 20 s. The member that is rebuilt is asked once, and not all through its rebuild. The runs on da5c29de were not repeated.

Five cases were put back after that check: those of `crash-leaves-half-a-rename`, and of the four rows from `expression-is-printed-from-cache` on. Two tests have a member more for them.
On da5c29de the kill of both replicas fails. The tests of the binlog and of `tail` fail there at their older cases, and the other two were not run there.

*Check of those five,* by reading: each keeps its earlier assertions. The renaming's files are now held against the primary's, and not the other member's of two, which was the primary too.

### A test's folders are made before the members compare

`mariadb::maintenance::false_alarms::the_table_of_a_refused_statement_counts_for_nothing` makes 200 folders on one member after another, which are databases to the server. It failed once on a busy machine with
"members differ: in database d161", since the members' first comparison fell in between. They were right. They now start without comparing, get their folders, and are restarted with the default interval.
The statements, counts and assertions are the same. `CREATE DATABASE` would need no restart, but took 23 s. It passed five times of five, and on da5c29de it still fails, with 1040 for a `DROP TABLE`.

*Check,* by reading: as strict. The members compare again before the first statement, and nothing after that has changed.

### A time limit must give 1969

Both `one_blow_never_finds_every_member_...` took 1317 or 1969 for a statement that ran out of time, and now take only 1969. `a_sessions_time_limit_does_not_stop_a_logged_change` tried again after 1317,
which was [the wrong error](bugs/time-limit-gives-1317.md), and now does after 1969 alone.

*Check,* by reading: stricter, since each takes one error where it took two, or the right one where it took the wrong.

### A look at the objects waits for a member that changes its role

`a_denied_statement_takes_effect_nowhere...` failed once on a busy machine. A strong read had succeeded, and the owner's look at the same member then got 1040. A member gives that between two roles, as when
a primary loses its lease or hands over. Which it was is not known. The look now goes again after 1040 or 1290, and after nothing else. What it must show is unchanged.

*Check,* by reading: as strict about what the member holds. A member that never serves still fails it, at the harness's usual limit.

### The script on hidden rows of a `FULLTEXT` index has one case

Its table `dropped` is `plain` in `mariadb::apply::fulltext::a_table_that_gets_an_index_again_after_a_start_hides_no_row`. Its table `slow` had 20 short rows, of which the saving may now miss some.
`a_row_that_commits_after_later_ones_were_saved_is_saved_too` has one row, and the script has 20 long ones, which are still lost.

*Check,* by reading: `dropped` is whole, and every member is asked. `slow` is weaker as a test, with one row, but the script keeps its 20 and the README its row.

### A dump waits for its primary

`a_dump_loads_though_an_options_file_turns_explicit_defaults_off` got 1290 once. Its restarted store had served as a replica for 10 ms, and the router already led there. It now waits until the cluster is settled.

*Check,* by reading: as strict. Only the wait is new, and both answers that it demands are the same.

### Tables of an earlier build no longer fail

Four tests that were expected to fail now pass: the two of ranges over 32 parts, `a_cascade_into_a_virtual_index_crashes_no_server` and `a_partitioned_key_without_overlaps_from_an_earlier_build_stops_no_replica`.
The last is unchanged. The others keep their statements, have more cases, and check the answers. The cascade now has three members.
The script `inherited-unfit-key-wakes-at-a-restart.py` is deleted. Its one case is in `mariadb::legacy::inherited::an_unfit_key_that_wakes_at_a_restart_stops_no_replica`. The script planted its tables behind a running primary's back,
which looks at keys only after a start or a schema change, and so it still failed. With a `CREATE VIEW` after the planting, as `inherit` has, it passes, and fails without the fix.
`a_default_from_a_sequence_gives_each_insert_its_own_number` inserts into a table that has kept such a default, which no test did any more.

*Check:* as strict. The replacement has the script's key, rows, restart and `DELETE`, and demands 1451 and members that agree. A real upgrade does not leave the script's state: only a schema change makes a table,
and a new build starts without any knowledge of keys. With the script's tables made by `da5c29de`, the first upgraded primary refused the `DELETE`, and so did the last after a restart of both replicas.

### A failure that drops a table everywhere is now a `DROP TABLE`

The second half of `a_failure_that_has_dropped_a_table_and_lost_its_primary_is_void` expected a failed replacement to lose its table on all members, which is [a bug](bugs/failed-replacement-loses-the-table.md).
It now sends a `DROP TABLE` of two tables that fails at the second, and makes the same checks. An applier still runs that replacement in `a_session_and_an_applier_name_the_same_error`.

*Check:* it was weaker, since no session logged a failed replacement any more. The change is undone: only a fault of the machine now costs the primary its rows, and the test is as it was.

### The script on a failed `DROP DATABASE` in an upgrade is gone

Its case is in `mariadb::rules::replacements::no_key_stops_the_drop_of_a_database_halfway_in_an_upgrade`, which demands that nothing is dropped. That has no member of da5c29de. CI never ran the script.

*Check:* as strict for an upgraded primary. The script's statement is in the test, and what drops nothing is void, so no member of any build runs it. The test does not read the collation.

### A pipe that holds up a `DROP TABLE` lets other readers go

`a_sole_member_comes_back_unaided_from_half_a_drop_of_tables` waited in vain for its first table to go, in one run of CI and in 2 of about 11 by hand. In both of those the member's own reading of
`information_schema` was stuck in the test's pipe, with a lock that the statement needed. While the first table is there, the pipe is now swapped for a new one, and whoever waits in the old one is let go.
The statement, the moment of the kill and the assertions are the same, also for the other tests that share this code.

*Check,* by reading: as strict for all four callers. The old pipe is opened only if the first table is still there after the swap, and the statement reads the triggers only once that has gone.
The server's source was not reread for that order, on which the test relied before too. Three of these tests then passed 36 runs of 36.

### A replacement on a full disk waits, so its script has another fault

`failed-replacement-loses-the-table.py` failed the making of a file with `ENOSPC` for good, and such a statement now waits for room. It gives `EIO` instead, and is still expected to fail.
The full disk is in `mariadb::rules::replacements::a_replacement_that_no_replica_can_undo_waits_for_room`, for which the shim has a new knob.

*Check,* by reading: as strict. Only the error's number differs; the file that fails, the statement and the verdict are the same. The new test asks more of the full disk than the script did:
the statement must succeed, and the members must agree. It did not fail the files of a `FULLTEXT` index, and now has that case too.

### A late slice at the chosen point

`fetches::a_late_slice_that_starts_at_the_chosen_point_halts_nobody` is no longer expected to fail. Its sibling below the chosen point is also played without the echo in `Fetched`,
as an earlier build answers. The messages and their order are the same.

*Check,* by reading: stricter. The halt that was expected now fails the test, and the sibling's old case is the one without the echo.

### A temporary table in a listing

`a_temporary_table_that_a_listings_function_has_made_crashes_no_shutdown` is no longer expected to fail. Its listing now gets 1235, which is asserted after the stop, and it has more ways to make the table.

*Check:* stricter. The stop and the rows are asserted as before, the old listing is still sent, and the function still works outside a listing.

### A primary that has replayed old passwords

`finishing_the_upgrade_takes_old_passwords_from_a_primary_that_has_replayed_them` was expected to fail, and could never pass: it had a sole member keep `app` and lose `gone`, which one `GRANT` had made alike.
`an_upgrade_waits_for_an_operator_if_every_member_has_replayed_old_passwords` has its scene, and demands a refusal. `a_primary_that_has_replayed_old_passwords_leaves_the_end_of_the_upgrade_to_another` has it with three members,
and demands the same passwords on each with no operator's SQL.

*Check:* as strict with three members. A sole member's passwords are now mended by an operator, so there the test shows only that the upgrade is not finished with the old ones.

### The script on the row store's collations shows a key's order

Its three cases are fixed, and are in `sql::oracle::collations`, which demands MariaDB's own answers for the first two and 1235 for the third. It now shows what is left.

*Check,* by reading and running: as strict. The test has a `TEXT` in `utf8mb4_bin` against `'a '`, a `VARCHAR` in `CHARSET=utf8mb4` against `'A'`, and the key in such a database.
It takes no refusal for the first two, which the script did.

### A call waits for a switchover by `@@read_only`

The procedure of `a_call_that_has_committed_is_answered_if_its_next_statement_meets_a_switchover` looped until `synod_role()` changed, which was [a bug](bugs/router-leads-to-a-replica.md).
It now loops until `@@read_only` is set, which the end of the term does. The other statements and the assertion are the same.

*Check,* by reading: as strict. The pipeline sets `@@read_only` in the statement before the one that ends the role, and the loop used to wait for that end. `EXECUTE` would have to get a whole round
from a majority between the two to pass its wait, and must give 1180 even then. It passed 10 runs of 10 on a busy machine.

### Plain `/health` is waited for

`monitoring::health_endpoints_lead_a_balancer_to_the_primary_and_to_fresh_replicas` asked each process once. [The check now needs a primary](bugs/health-passes-in-a-minority.md), of which each process
learns in its own time, so the test waits for 200. It now also demands 503 of a member that is cut off, and 200 of all afterwards.

*Check:* stricter on the whole. It gives up only that 200 comes at the first asking, which was never promised, and the answer now follows a gauge that is refreshed once a period.
Every process must still reach 200, and the old code, which passes on a member that is cut off, cannot meet the new demand.

### A late write waits for a switchover by `@@read_only`

The function of `a_call_that_has_committed_is_answered_if_its_next_write_fails_after_a_switchover` looped until `synod_role()` changed, which it [no longer does](bugs/router-leads-to-a-replica.md) within a session.
So the session was closed in its loop. It now loops until `@@read_only` is set, like its sibling. The other statements and the assertion are the same.

*Check,* by reading and running: as strict. `@@read_only` is set in the statement before the one that ends the role, and the write would need a whole round from a majority between the two to get 1062.
That would fail the test, not pass it. It passed 12 runs of 12 on a busy machine. With [its fix](bugs/call-loses-its-answer-to-a-late-error.md) taken out it failed 3 of 3, so it still reaches the late round.

### A flood's metric may come after the port

`access::crowds::a_router_whose_address_is_blocked_for_a_flood_still_gets_its_clients_in` failed once on a busy machine: the restarted store listened, and did not have `synod_flood_blocks_total` yet.
The same wait, with the same limit, now takes that for no block so far.

*Check,* by reading: as strict. The wait still ends only at a count above zero, so a metric that never comes fails it at the same limit. The flood and the login are the same.

### A member is left implausibly far behind by promises

`absurd_numbers::a_member_that_is_implausibly_far_behind_still_catches_up` drove two members' epochs up by `Preempted` alone. To follow that across an era was [a bug](bugs/given-up-members-outbid-a-force.md).
Each now also gets a `Prepare` just above that epoch. The distance, the times and both assertions are the same.

*Check,* by reading and by a run: as strict. The first assertion still demands that A is more than 50 times `LARGE` ahead while C is below epoch 100, so the test cannot pass without that distance,
and C must recover as before. `Preempted` is still sent. That it alone raises the next epoch across an era is no longer shown, since that was the bug.

### A member without the forced log does not outbid the recovery

In `forcing`, `a_member_that_was_given_up_and_has_only_a_heartbeat_of_the_recovery_does_not_outbid_it` and `a_kept_member_without_the_forced_log_does_not_help_the_others_to_outbid_it`
are no longer expected to fail, since [their bug](bugs/given-up-members-outbid-a-force.md) is fixed. Their bodies are the same.

*Check,* by reading and by a run: stricter. Only the marks have gone, so the assertions that had to fail must now hold. Neither shows what the other side commits meanwhile,
which `a_rival_commits_nothing_while_the_holders_of_the_recovery_are_down` now does.

### A survey before the upgrade is finished

`surveys::nor_do_they_before_the_upgrade_is_finished` is no longer expected to fail, since [its bug](bugs/survey-counts-an-outdated-answer.md) is fixed. Its body is the same.

*Check,* by reading and by a run: stricter. Only the mark has gone, so the oracle's check that had to fail must now hold.

### Plain `/health` is also asked of a replica that is cut off

`monitoring::health_endpoints_lead_a_balancer_to_the_primary_and_to_fresh_replicas` passed with the store's half of [that fix](bugs/health-passes-in-a-minority.md) taken out, since it asked only a deposed primary.
It now ends by cutting off a replica, whose store must answer 503 and say that it hears from no primary. All before that is the same.

*Check,* by reading and by a run: stricter. It only adds a step, which waits for a condition, and a store's plain `/health` has those words from that half of the fix alone.

### A page of outcomes needs two flipped bits to be lost

[A parity now mends one](bugs/aborted-turns-into-forgotten.md). So the tests that lose a page flip a second bit, 64 bytes after the first, and assert what they did: `a_damaged_page_is_fetched_again_from_a_peer`,
`a_page_that_is_damaged_during_a_transfer_voids_the_transfer`, `no_mix_of_gaps_crashes_damage_and_snapshots_makes_a_chosen_id_absent`, `a_damaged_page_is_found_unasked_and_gathered_again_from_the_node_s_own_files`
and those that use `lose_the_first_page`. The script `aborted-turns-into-forgotten.py` passed with its one bit, and now wipes a sector to show what is left. The simulator is unchanged: it still cuts and deletes those files.

*Check,* by reading and by a run: as strict. Bits 300 and 812 are in the same column of two rows, so the page is lost as it was with one, and each test asserts what it did. In the random test, bit 712 of a short file
falls into its trailer, which leaves it beyond repair too. The simulator's single flipped bits in those files are now mostly mended, so only its cut and deleted files make it gather outcomes again.

*A second check,* of the script, by reading: its steps and its verdict are the same, and its damage is heavier. But its former case, one bit and then a force, is **no longer played on real processes.**
`outcomes_outlast_a_flipped_bit_anywhere_in_each_of_their_files` flips every bit in turn and has no peer to ask, but it is a test of the storage alone.

### A damaged page is found, so its script has a compressed table

`damaged-page-is-taken-for-a-dispute.py` [passes now](bugs/damaged-page-is-taken-for-a-dispute.md), and its case is in `mariadb::server::copies::a_damaged_page_that_a_record_meets_is_no_dispute`.
The script spoils a compressed table instead, and is still expected to fail. It puts older rows back in the place of a crash, so that the update is sure to be applied again. The verdict is the same.

*Check,* by reading and running: as strict. The script showed the bug and its control passed. The update is now sure to be applied again, and the former case is an ordinary test that allows no dispute.

### A replacement outlasts an I/O error, so its script fails a sync

`failed-replacement-loses-the-table.py` failed the making of a file with `EIO` for good, and such a statement now waits. It fails the sync of the new definition instead, and is still expected to fail. The statement and the verdict are the same.
The former fault is in `mariadb::rules::replacements::a_replacement_that_no_replica_can_undo_outlasts_a_fault_of_the_machine`, where it passes once the statement waits. The shim has a new knob for the error's number.

*Check,* by reading and running: as strict. The script got error 27 and lost the table, and its control passed. The former fault must now end in a table that takes a row.
A fault that never passes is no longer played: the statement then waits, which the bug's file gives as the cost.

### The wrapping of a server is shared

`one_crash_of_a_check_at_the_start_costs_no_rows` installs its wrapper through `wrap_the_server`, and so after its store has stopped instead of before. The wrapper and the assertions are the same.

*Check,* by reading: as strict. A running store never read the wrapper or the setting, so the order makes no difference.

### The script on searches that miss rows for a moment is gone (4d3cc644)

`mariadb::apply::fulltext::no_search_misses_a_row_whose_words_are_being_saved` has its four readers. It wrote 12 rows and waited for the saving of each, where the script wrote for 120 s.

*Check,* by running both without the fix: **it was weaker.** The script showed the bug in 5 runs of 5, and the test in 8 of 10. The test now writes 60 rows, and failed 10 of 10, by the 21st row at the latest.
It takes 20 to 60 s on a busy machine. With the fix it passed 12 of 12, and the old script missed none of 352 rows.

### The script on a `FULLTEXT` index beside a virtual column is gone (e5634350)

Its statement gets 1235, which the case `apart` of `mariadb::apply::fulltext::a_table_that_gets_an_index_again_after_a_start_hides_no_row` demands.

*Check:* as strict for the bug. The test has the script's table, deletions, purge and kill, and asks three members. It lacked the script's control, which adds the column after the index.
That is the way round the refusal, so `apart` now does it too. The old script stops at the 1235, and its control passes.

### An earlier build's key on `DEFAULT()` (d17e94af)

`unrepeatable::such_a_key_from_an_earlier_build_shows_each_row_once` is no longer expected to fail. It has two members, more tables and more reads, and a schema change now follows the planting.

*Check:* stricter. The old key, writes and read are there, and both members must count one row. The old test also passes word for word, so the new schema change hides nothing.

### A cascade into an earlier build's versioned table (aabf4868)

`inherited::a_cascade_leaves_the_same_history_on_all_members` is no longer expected to fail. Its `DELETE` must now get 1451, as must four other ways to a cascade.

*Check:* as strict about the history, which is still compared with its times, and has more rows. It no longer demands that the `DELETE` succeeds: the fix is a refusal, and the old test stops there.
A cascade that ran would fail the test at once, and the way round the refusal is played.

### An ID from before a `BEGIN` (ca36e25d, 202d3b2d)

`id_owners::an_id_from_before_a_begin_is_not_aborted_if_the_call_pays_later` is no longer expected to fail. It has a table of cases, each with four openings and one exact outcome.

*Check:* stricter in its cases and answers, but **weaker in two points.** Each lookup came only after a further commit, which could turn an ID that was wrongly still held, and so read `aborted`, into `unclear`.
And the procedure paid by an `UPDATE`, for which a second try has other rules than for the old `INSERT`. Each case is now also looked up at once, and the old scene is back and must read `unclear`. All pass.

### A `KILL` amid a renaming costs no rows (6a86c471)

`kills::a_kill_amid_a_renaming_of_tables_with_triggers_costs_no_rows` is no longer expected to fail.

*Check,* by reading: stricter. Only the mark is gone. The scene, which sends its `KILL` only once the change is seen to wait, and the assertion are the same.

### The script on the row store's answers has no padded key (f9f88a1a)

That case is in `like_mariadb::a_padded_key_is_never_ordered_against_a_character_below_the_blank`.

*Check:* as strict. The script took MariaDB's order or a refusal of any statement. The test has the same key, demands the refusal of the `INSERT`, and that none of its rows stays.
It runs no separate processes, but on those the old script's case passes too.

### A cascade into a child that was never opened clears no indexed text

`mariadb::rules::foreign_keys::a_cascade_reaches_children_that_a_replica_has_never_opened` had one child with both a `FULLTEXT` index and a `SET NULL` on its column, which [is now refused](bugs/fulltext-loses-rows-as-on-a-stock-server.md).
That child keeps its actions, and a second child has the index, with `CASCADE` for both. The statements and the fault are the same, and the search joins all three tables.

*Check,* by reading and by a run: as strict. The replica still meets both actions of `c`, and the cascade on to `g`, before it has opened either. An update and a deletion still cascade into a `FULLTEXT` index,
and the count is 1 only if that has the new word and all three tables have followed. The `SET NULL` into such an index is no longer shown, since that is refused.

### A reader with an old snapshot no longer waits for itself

`mariadb::reads::freshness::a_read_reports_the_position_of_its_own_snapshot` had its reader send `DO synod_wait()` inside a transaction with an older snapshot. That is refused with 1205, which
[the `DO` used to hide](bugs/do-hides-a-failed-wait.md). A second session on the same replica now waits, so the member is still ahead of the snapshot. The assertions are the same.

*Check,* by reading and by a run: as strict. The reader still asks with its old snapshot on a member that has applied the later write, and must get the same 0 after each of the five openings.

### A first backup is compared with the log

`a_restore_of_a_first_backup_has_no_wrong_row` [passes now](bugs/restore-has-an-unnoticed-wrong-row.md), and has lost its mark. Its steps and its assertion are the same, and have moved into a function that two new tests share.

*Check:* a tester who did not write it compared the two. The cluster, the fault, the order of the steps and the assertion are the same, and without its mark the test must now pass. It is as strict.

### The router that leads to the members that have outbid a recovery starts anew

`force::members_that_have_outbid_a_recovery_set_their_logs_and_rows_aside` commits on those members through the router, which [now refuses that](bugs/given-up-members-outbid-a-force.md) if it has seen the recovery.
So the test restarts the router first. It has no TLS, so that one knows nothing. The faults and the assertions are the same.

*Check,* by reading and by a run: as strict. The other side still commits, and its logs and rows must still be set aside. A router that has run throughout no longer has to find the recovery again here,
but `force::whoever_knows_of_a_recovery_does_not_follow_members_that_have_outbid_it` demands that of one which has the record, and this test of one which has followed the other side.

### The link that carries no memo is limited in both directions

`force::whoever_knows_of_a_recovery_does_not_follow_members_that_have_outbid_it` needs a member that gets none of the recovery's log. Its relay limited only what the caller sent, but a log node also sends on
a connection that its peer has opened. In 1 run of 18 the member caught up, so there was no other side. The relay now limits both directions. The test also has one more assertion, and none has changed.

*Check,* by reading and by a run: stricter. The members, the faults and their order are the same. The relay now also withholds the memo on the way back, as the scene always meant, and the test still demands that members 1 and 3
have no row. The new assertion demands one more refusal. The record that it writes is replaced before the router's restart, so the next assertion tests what it did.

### A waiting applier has one of two states

`mariadb::maintenance::holdups::a_replica_stops_while_its_owner_locks_a_table_that_an_applier_needs` waited in vain for its applier to show "Waiting for table metadata lock", once in CI and in 6 of 32 runs on a busy machine.
In one such run the applier's stack was in `MDL_context::acquire_lock` for that table, as the test means, but it showed "Waiting to execute in isolation". The server seems to write that when another session,
such as the comparison's, is done with the table. The test now takes either state. The lock, the write, the stop and its assertions are the same.

*Check,* by reading: as strict. The second state [is known](bugs/aborted-session-holds-up-a-schema-change.md) as that of a statement that still waits for its table, and no schema change is under way that could show it.
So the stop still comes only once a session waits behind the owner's lock. The pattern is anchored, and so takes no third state. Neither version asks whether that session is the applier.

### A list of fields has no former column

`mariadb::reads::freshness::a_replica_that_is_behind_has_no_former_column_in_a_list_of_fields` is no longer expected to fail, since [its bug](bugs/field-list-denies-a-table.md) is fixed. It asks for all columns, where it asked for the dropped one.

*Check,* by reading: stricter. The replica's commits are held over the same `DROP`. The old test took any answer without that column, and the new one demands 1040, and then the right list.
It adds a long list, a session that does not wait, and a replica that catches up meanwhile. It no longer sends a pattern.

### A `FULLTEXT` index keeps a row that gets a lower key

`mariadb::apply::fulltext::a_row_that_gets_a_lower_key_in_the_same_transaction_stays_in_the_index` is no longer expected to fail, since [its bug](bugs/fulltext-loses-rows-as-on-a-stock-server.md) is fixed. It has three members and eight tables, where it had one of each.

*Check,* by reading: stricter. A row is still inserted with the key 2 and given the key 1 before its commit, and nothing writes its text again. The count is exact, and each member must find just the rows that have the word.

### A `SET NULL` into a `FULLTEXT` index is refused

`mariadb::apply::fulltext::no_foreign_key_sets_a_column_of_the_index_to_null` replaces `a_row_stays_in_the_index_when_a_foreign_key_sets_one_of_its_columns_to_null`, which was expected to fail.

*Check,* by reading: as strict about the index, in which three members must still find the row after the same `DELETE`. It **no longer demands that the `DELETE` succeeds:** the fix is a refusal, so the old test would stop there.
The test demands 1235 for that and four other ways to it, and plays the way round the refusal.

### An ID from before a block, or a call that asks for one

In `mariadb::session::id_owners`, `an_id_does_not_pass_on_from_a_block_that_runs_no_write` and `an_id_does_not_pass_on_from_a_call_that_rolls_back_and_asks_for_an_id` are no longer expected to fail. Each has a table of cases.

*Check,* by reading: stricter. The first case of each is the old scene, word for word. It took any outcome but `committed`, and now must read `unclear`.

### A range over a `CHAR` without padding

`a_range_over_a_char_key_without_padding_finds_every_row` has moved from `mariadb::maintenance::false_alarms` to `mariadb::reads::plans`, and is no longer expected to fail, since [its bug](bugs/range-over-a-nopad-key-misses-rows.md) is fixed.

*Check,* by reading: stricter. Its first case has the old table, rows, query and count, and there are eleven more. The control with `IGNORE INDEX` has gone, which only showed that this count is right.

### Two scripts on the row store are gone

The last case of `answers-differ-from-mariadb.py` is in `like_mariadb::small_cases_get_mariadbs_answer_or_are_refused`. The four of `named-collation-refuses-too-much.py` are in `like_mariadb::a_named_collation_refuses_only_what_it_might_change`.

*Check,* by reading: stricter in their answers. The first script took MariaDB's answer or a refusal, and the test demands the refusal. The second took any answer that was no error, and the test demands the right one,
with another name for the database. Neither test runs separate processes, which these answers do not depend on.

### A binlog replica's machine is in another time zone

Each replica that the tests in `mariadb::binlog` seed now runs in `JST-9`, with `time_zone = '+00:00'`. `a_replica_gets_the_effect_of_each_schema_change` adds two columns with `DEFAULT NOW()`, for [this bug](bugs/binlog-replica-takes-its-own-time-zone.md).

*Check,* by reading: stricter. Its sessions have the zone that they had on a machine in UTC, and `SYSTEM` now differs from the members'. The former statements and the comparisons are all there.

### The scrub's test of a page of zeros has two free pages

The map in `a_page_of_zeros_is_damage_only_if_it_is_in_use_and_a_flush_does_not_write_it` had pages 2 and 3 in use, though its file ends before them. The scrub now takes that for a file that was cut short, so the map has them free.

*Check,* by reading: as strict. The bit of page 1, the flushes and the three answers are the same, and the first is now sure to come from that page. Two new cases have page 2 in use.

### More cases, new fields and new knobs

`each_table_that_could_not_be_created_is_named`, `a_programs_own_statement_hears_of_the_abort_and_keeps_its_session`, `an_option_is_recognised_however_it_is_spelled` and the binlog's `statements.txt` have more cases.
The tests of the attached store, of strangers and of the router's views fill in new fields. The shim has two more values of `Starved`, and the knob `StarvedBy`.

*Check,* by reading: as strict. No case or assertion has gone, and the former values of `Starved` fail the same calls with the same error.

### An interrupted transaction goes back before it is asked for its ID

`mariadb::session::answers::a_kill_during_the_preparation_of_a_commit_does_not_spend_its_id` ended by asking an interrupted transaction for its ID. That now gets 1213 on purpose, since a retry would take the ID for its own.
The test sets a savepoint at the start, and returns to it before it asks. The 3,000 kills are the same, and it still demands the first ID.

*Check,* by reading and by a run: as strict about the ID. A return to a savepoint cannot bring back an ID that is spent, so the old bug would still give another one. It also fails if the kills have ended the transaction.
The test no longer demands that an interrupted transaction tells its ID at once, which [the guide](../docs/using/transaction-ids.md) now rules out.

### The scripts and the model begin at format level 3

Both founded their clusters at level 1. A leader now raises such a cluster before it grants a lease, so they begin at level 3, as every real cluster does.
`a_leader_raises_an_old_level_before_it_grants_a_lease` plays the raise itself.

At level 1 an epoch has no nonce, so `no_number_in_any_message_stops_the_cluster` saw every inflated nonce dropped as implausible. At level 3 any number can be a nonce, and a wrong one
makes its recipient conclude that its log has forked, and stop. 0f3f3aec does the same. For those 16 copies of a message the test now demands that the other two members still choose a payment.
All other numbers are judged as before.

*Check,* by reading and by a run: the new level is right, but the 16 cases were weaker than they had to be. They did not look at which members had stopped, and dropped the restarts and the demand that all three end level.
The old demand cannot stand whole. At level 3 a leader draws any number as its nonce, and a member that meets another one [must stop](../docs/operating/incidents.md#logs-that-contradict-each-other), since its log may have forked.
The old test passed only at a level at which no cluster serves. See [the stricter form](#a-wrong-nonce-stops-only-the-member-that-gets-it).

### Tests of clusters that serve below format level 3 are gone

No store serves below level 3, so these tests could no longer set their clusters up. See [the decision](no-service-below-level-3.md).

| test | what holds its line now |
|---|---|
| The ten tests of `configured_users` that began at level 2, `a_denied_statement_takes_effect_nowhere_before_the_upgrade_is_finished`, and `text_compares_by_its_collation_before_the_upgrade_is_finished` | `promises::older_folders`, on folders that the older builds themselves wrote, with the same kinds of statement. Two cases have no successor: a `GRANT` that races the first logging of the users, and a member that catches up on old statements under unchanged entries |
| `a_change_of_tables_is_summed_as_earlier_builds_do_until_an_upgrade_is_finished` | The older digest is no longer written. `older_folders` rebuilds members from logs that have it |
| `a_session_and_an_applier_name_the_same_error`, `no_key_stops_the_drop_of_a_database_halfway_in_an_upgrade`, `a_lookup_right_after_a_refused_call_leaves_its_session_open`, and the second cluster of `a_replacement_that_no_replica_can_undo_waits_for_room` | Nothing: they tested behaviour that only a cluster below level 3 had |
| `beside_an_older_build_the_accounts_that_each_start_makes_hide_no_row`, the second half of the test of views, which asked with `is_as_stored` unset, and the assertion in `mariadb::maintenance::audit` that the slow digest reads no past rows | Nothing: no store compares itself with those builds |

`a_store_that_is_too_old_for_the_level_gets_no_more_of_the_log` now attaches its store before the first election, since that raises the level. Its three assertions are the same.

*Check,* by reading and by runs: weaker by the two cases that it names, which can both still happen. They are back, as `a_statement_about_accounts_does_not_stand_in_for_the_first_logging_of_the_users` and
`a_member_that_has_caught_up_logs_the_users_unless_its_entries_have_changed` in `older_folders::accounts`. The recordings hold the statements of the other eight, and their expected failures have become demands.
The two that restarted a member in doubt had no successor either, and [that hid a bug](bugs/old-password-works-as-a-member-starts.md), which has its test now. The last two rows tested code that is gone.

### A call's second try reads `unclear`

An ID now [speaks for exactly one transaction](bugs/id-before-a-call-says-committed.md), so the promise of `committed` for a second try is withdrawn.

- In `tests/outside`, B15, D22 and D25 demand `unclear` of a call that has committed and whose first transaction failed, and D23 demands the ID's sequel in the log. The record shows that failure by the SQL that was sent:
  with `'call retries'` the procedure always signals in its first transaction. Every other write is held to what it was, and an `unclear` for a call that committed nothing still breaks them. `doctor.py` has seven cases for this, in place of one.
- In `mariadb::session::id_owners`, five second tries expect `unclear` in place of `committed`, and `a_handler_that_repeats_its_update_and_then_declines_has_not_paid` is no longer expected to fail.
  `an_abort_at_a_read_fails_the_call_and_leaves_its_id_clear` is now `a_try_after_an_abort_at_a_read_leaves_the_id_unclear`, and demands one payment.
- `a_lookup_right_after_a_refused_call_leaves_its_session_open` used a refusal below level 3, which is gone. Its procedure now signals 1235 itself. The 3,000 rounds and the assertions are the same.
- `a_procedure_that_tries_again_after_a_refused_commit_keeps_its_id` is now `mariadb::session::answers::the_id_of_a_procedure_that_may_try_again_speaks_for_its_first_try`. Its handler sets a variable, and the ID must read `unclear` just if
  that is set and the call has paid. The 300 timings are the same.

*Check: sound, and tightened.* The entry matches the diff. A committed `'call retries'` has always failed its first transaction, so demanding `unclear` there is exact, and the changed system tests each still demand one answer.
Two older gaps let more through than the rule allows: any answer passed for an ID that belonged to no recorded write, and a call that committed only its note could read `void`, `forgotten`, or `pending` for good.
Now every `unclear` needs a recorded call whose first transaction failed, and a note must read `unclear`. `doctor.py` has a case for each.

### Damage keeps a file's time, and a torn copy waits for an operator

A MariaDB store now takes a file whose time of modification has changed since its stop for a restored one. So `flip_a_bit`, `truncate`, the harness's `Disk::damage`, `overwrite` in `mariadb::server::copies` and
`spoiled-dictionary-is-not-mended.py` now keep that time, as a failing disk does. The bytes that they change are the same, and the store must still find the damage itself.

`mariadb::server::copied_files::the_only_copy_gives_way_to_a_whole_log_and_is_used_beside_a_trimmed_one` demanded that a running store's copy is used beside a trimmed log. Its first half is now `the_only_copy_gives_way_to_a_whole_log`.
A new test demands that such a copy is neither served nor sent, also after a restart, and then has the same balance once an operator has vouched for it. `a_copy_that_is_written_over_the_old_files_is_replaced` is no longer expected to fail,
and `long-name-stops-a-rebuild.py` has become `mariadb::server::copies::a_table_with_the_longest_name_is_rebuilt`.
`adoption::a_prepared_transaction_cannot_be_ended_outside_the_log` runs a server by hand on a stopped store, and now removes `synod-origin` afterwards, as an operator would have to.
The three tests of torn free pages in `mariadb::maintenance::false_alarms` keep the file's time too. Without that the member was rebuilt as a copy, and they mostly passed without meeting the page. So `assert_no_rows_were_replaced` now also fails for a copy.

*Check:* As strict. The diffs change no damaged byte, and the new test of the last copy is stricter than the old. The change missed three tests of torn pages, which passed on rebuilt rows until they kept the time too. A search of the system tests, the harness, the outside check and the known bugs for other writes to a stopped store found none that passes for that reason.

### No table is replaced any more

`CREATE OR REPLACE` of an existing table or sequence now gets 1235.

- Tests that only used it to make a table anew now send `DROP TABLE IF EXISTS` and `CREATE TABLE`: `caches`, `copies`, `false_alarms`, `generated`, `hostile`, `inherited`, `parsing`, `plans`, `unrepeatable`, `write_sets` and the binlog's `statements.txt`.
  `parsing` renames each partitioned table aside, so that all of them are compared. One case of `caches` and one of `statements.txt` now demand the refusal.
- Cases of `definitions`, `private_state` and `replacements` that demand 1235 for another reason now use a free name, so that this refusal cannot stand in for theirs.
- `private_state::a_failure_that_has_dropped_a_table_and_lost_its_primary_is_void` gets its failure after a drop from `DROP TABLE t, missing`, with 1051 for 1005. Its other assertions are the same.
- `replacements::no_table_or_sequence_is_replaced` takes the place of `a_replacement_that_fails_leaves_the_old_table`, of the five tests of the trial and of the waiting, which are deleted, and of `failed-replacement-loses-the-table.py`.
  One test of a name that is taken during the wait takes the place of the two in `private_state` that had the trial run again. The shim's knob `StarvedBy` has gone with its only user.
- The fuzzer's grammars keep every alternative, and gain a `DROP` followed by a `CREATE`, so that tables and sequences are still made anew. The outside check is unchanged.

*Check:* Nearly as strict. The deleted tests played only the trial and the waiting, which are gone, and the new one demands that the rows survive. One gap: no test was left in which an applier replaces a table. The rolling upgrade now has that.

### A backup is confirmed as it is taken, and two limits have tests of their safe answers

`synod backup create` now compares the members, and fails for a wrong one. So `backup::witnesses` and the backup during a dispute in `backup::voids` pass `--no-compare`, and get the same unconfirmed backups as before.

- `a_backup_is_compared_even_if_it_is_confirmed` relied on a pass that confirmed a backup after its table was dropped. It now gets its confirmed wrong backup from a sole member, and asserts the same. A new test demands that such a pass confirms nothing.
- `a_restore_of_a_first_backup_has_no_wrong_row_if_the_log_starts_later` was expected to fail. It now demands a refusal, also after a second backup of that member, and the wrong row only for `--backup`.
- `a_place_that_was_never_told_of_a_ruling_does_not_restore_the_record` was expected to fail. Under a new name it demands that the command and status name the place, that a restore has the rows as that place knew them, and that it lacks the record once the place is told.
- `aborted-turns-into-forgotten.py` has become `promises::lost_outcomes`, with the same damage. It demands `forgotten`, and also for an ID that has committed.

*Check:* As strict. `--no-compare` gives those tests the backups that they had, and both limits assert their safe answers. The command that they pinned failed too often, though: see "A backup is confirmed from the last rewrite on".

### A force founds a generation, and removes the members that it gives up

See [the decision](force.md#generations). Every call of `member force` now names the members that are down with `--fenced`. That is the only change in
`tests/outside` (`force_alone` names all other numbers), and in the tests that are not listed here.

| test | change |
|---|---|
| The simulator's fourth act | Given-up members came back one at a time and had to set their logs aside. Now they all run at once beside the new generation, a second oracle judges them, their old logs must not open in the new generation, and they are added again with empty disks. The count `logs_set_aside` gave way to `stray_epochs`, with the same floor. Seeds draw other numbers from the force on. Only a sole kept voter is vouched for, and no longer an even number |
| `forcing`: the three `a_member_that_holds_more...` and `a_member_that_was_given_up_...` scripts about cutting and trimming, the six about rivals, the two about outbidding by given-up members, and `a_member_that_has_promised_a_failed_force_is_led_again...` | Gone with the meeting that they played. `members_that_were_never_powered_off_go_on_apart...` asserts that neither side cuts, skips or halts, and that the given-up side never hears a forced epoch. It replaces the expected failure too |
| `forcing::a_force_that_fails_does_not_excuse_a_disk_from_its_survey` | The same until the missing member returns. The force is then run again, where an ordinary election followed before |
| `forcing::what_a_member_remembers...` | The member that remembers can no longer send anything, so the script asks whether its memory would expose the disk, before and after |
| `forcing::a_force_that_fails_costs_nobody_its_log` | The three members that stayed behind go on, and must choose the payment |
| `implausible`: a slice with a recovery above its epoch | Gone, since no build from level 4 on reads that field |
| `force::members_that_have_outbid...`, `a_second_force_goes_on_from_the_holder...`, `whoever_knows_of_a_recovery...`, and the unit tests of `has_outbid` and of the binlog server's `is_given_up` | Gone: no member can promise a recovery's epoch from outside it. `force::generations` has a second cluster on real processes, and asserts that routers and commands stay off it and that no file moves |
| Six tests in `force` | They run on both engines. The command first waits for the stores to answer. `force_names_a_refused_transaction...` waits a second for no acknowledgement, in place of the row store's `synod_wait_ms` |
| `force::the_runbook_recovers...` | The lost members return as new ones. The old log must be refused where it was set aside before. The old rows must still be kept |
| `force::a_second_force_by_a_member_that_missed_the_first...` | It has no TLS, since the first force revokes the others. The first force's member no longer rejoins, so the lost ID is looked up on the second's |
| `given_up_rows::...answer_no_strong_read...` | The frozen store's member is kept with an empty log, since a given-up store can no longer attach to the forced log |
| `membership::force_says_what_may_be_lost...` | `synod up` must start no given-up member, their logs must still exist, and they are added again |
| `runbook::outages::going_on_without_a_majority...` | It follows the new procedure: it copies the file to the router and adds a member |
| `strays::a_removed_member_that_is_forced_and_removes_the_others...` | The router must now never follow the removed member. A command must believe the one member that tells of the removal, where it believed neither |
| `strays::a_force_from_a_log_that_missed_a_removal...`, `removal::a_number_that_was_used_again...` | The force does the removal. The former holder is given the new generation, so that only its certificate keeps it out. In the first, the revoked serial may now be one higher |
| `strays::a_reader_that_has_followed_a_recovery...` | The reader is given the file. In this and two other tests of `strays`, the expected message is the new one |
| `backup::interruptions::a_backup_whose_rows_are_given_up...` | The source's store stays up as before, at an address that the operator's file no longer has. A second test powers it off |

*Check,* by reading and by runs: as strict for a force of this release. Where two histories used to meet, the tests now demand that they never do and that no file moves, which is more.
It was weaker for a cluster that 0f3f3aec has forced, where they can still meet, and [four protections had gone with their tests](bugs/upgrade-forgets-an-older-force.md). Those are back, in `access::older_recoveries`,
the scripts about an earlier release, the script about a failed force's promise, and the case of `implausible`. The scripts about a rival are not: below level 4 a kept member no longer tells a rival apart, which that entry lists as left.

### The start of the file after a void record must be refused

`tests/known-bugs/reader-by-offset-is-stopped-wrongly.py` demanded that a reader which never got a void record is served from the start of the next file. A reader that has applied the record sends the same bytes,
so [no server can do that safely](bugs/binlog-reader-is-stopped-wrongly.md). The script is deleted. `mariadb::binlog::voids::the_start_of_the_file_after_a_void_record_is_refused_and_the_place_that_was_told_is_served`
demands the refusal with no transaction sent. It keeps the script's control, which is the offset that the reader was told, and adds the GTID.

*Check: sound.* The request for a file's start carries only its name and the offset 4, so the script's demand could be met only by also serving a reader that holds the void row. The test has such a reader, since it reads `901`
before the ruling. It demands the refusal's words, no transaction, and the later row from both places that were told. It has two members where the script had three, which changes only how the dispute arises.

### Tests that needed overlapping documents, other engines' temporary tables, or a prepared default from a sequence

Each of these now waits or is refused, so the tests that used them have changed.

- `mariadb::apply::fulltext::a_row_that_commits_after_later_ones_were_saved_is_saved_too` and `tests/known-bugs/fulltext-hides-rows-after-a-crash.py` had a second writer commit while the first was open, which would now wait for ever.
  `mariadb::commit::fulltext_turns::a_crash_loses_no_row_whose_transaction_was_open_beside_a_saving` has the script's six tables, rows and kill. The first writer commits once InnoDB has saved, or after a second if the other still waits.
  The expected failure about a phrase has become `a_phrase_is_found_in_a_row_whose_transaction_was_open_beside_a_later_one` in the same way.
- In `mariadb::commit::dropped_errors`, the temporary table `m` is InnoDB's and no longer in memory. The expected failure has become `an_interrupted_deletion_from_a_temporary_table_fails`, with the same 100 deletions. It also demands 1235 for five engines.
- `mariadb::rules::crashes::a_range_over_a_temporary_tables_key_of_32_parts_crashes_no_server` demands 1235 for three engines in place of their ranges, and the function `h()` of the test after it makes an InnoDB table.
  One opening of `mariadb::commit::write_sets::savepoints_undo_the_same_rows_on_every_member` and one line of `mariadb::software::copies_and_temporary_tables_need_name_no_key_but_an_unfit_table_is_refused` demand that refusal too.
- The fuzzer's `scratch_engine` is InnoDB in three cases of four, where it was in one, so that as many temporary tables exist.
- The expected failure `mariadb::legacy::inherited::a_default_from_a_sequence_in_a_prepared_insert_harms_no_other_session` has become a test that the `PREPARE` is refused, as are the other ways to run such a write again.

*Check: as strict.* Compared with the diffs of 5db596d1 and c888177c by somebody who wrote neither. Each scene that is gone can no longer be reached, and a test demands the wait or the refusal in its place.
The crash test keeps the script's tables, rows and kill, and also searches for a phrase. The test of savepoints no longer opens with a write to a table that cannot roll back, since no client can make one.
The hooks for ranges over 32 parts in `MEMORY`, MyISAM and Aria now have no test, and only the machine's owner can make such a table.

### The general tests run on every engine

Tests that ran only on the row store now run on MariaDB too, through `for_each_engine!`. On the row store they keep their workloads, limits and assertions, apart from the last two rows here.
On MariaDB they demand what its documents promise, where that differs. Each difference is a field of `Engine` in `tests/system/support/engines.rs`.

| Test | Difference |
|---|---|
| All that expect 1040 at the login of a member that is not fit to serve | MariaDB may admit the client. It must then call itself `recovering`, and give 1040 to a strong read and to a local one |
| `failover::a_deposed_primary_refuses...`, `a_crashed_primary_serves_nothing...`, `forgotten_epochs` | MariaDB stores nothing unchosen, so no count or message of discarding is demanded. The rows must still be absent and the IDs aborted. Its waits last 5 s, so 1180 is allowed in place of 1290 once that long has passed |
| `routing::a_deposed_primary_refuses_every_request...` | MariaDB may close a session with requests unread. Each answer that comes must be 1290, and no row may be committed |
| `reads` | MariaDB reports no position in the protocol, so a commit's comes from `synod_last_commit()`. It is asked for local reads where the row store's are local by default. Its `synod_wait()` gives the 1205 that the row store gives at the read |
| `store_disk::an_old_store_catches_up...`, `..._both_folders_old_catches_up` | MariaDB distrusts copied files, so it must be rebuilt, where the row store must not be |
| `store_disk::another_clusters_folder...` | On both engines the folder is moved, and no longer copied. MariaDB replaces a copy before it compares it with the log |
| `membership::force_restores_the_votes...` | On both engines it waits until every store answers. MariaDB takes SQL connections before that, and the command then refused, as it should |

Tests that had a copy or a loop for each engine use the macro too. That changes only their names.

The fault harness now reaches each engine through `dialect/`. It sends the same requests and makes the same checks. The fuzzer no longer writes `waits-N.txt` for the row store, where that held only an error.

*Check: as strict.* Compared with the diffs of 1d1b9bd1 and 2ccd1ebb by somebody who wrote neither. Every allowance for MariaDB hangs on a field that is off for the row store, and no limit, count or workload has changed.
Of the two changes for both engines, the moved folder has the same bytes as the copied one, and the wait comes before a command whose assertions are the same.
On MariaDB the test of a deposed primary's requests passes even if no answer comes, so there it proves only that nothing is committed.
In the harness each branch on the engine has become a field with the same value. The row store's `deadline_error`, 3024, already counted as not committed.

### A backup is confirmed from the last rewrite on

`backup create` no longer fails when a table is dropped or emptied meanwhile. Two tests demanded that such a backup stays unconfirmed. Both now demand that the position with the wrong row is still refused.

- `backup::confirming::a_table_that_is_emptied_before_the_comparison_confirms_no_backup` is now `..._is_restored_only_from_then_on`. The command must succeed, a restore of the backup's own position must fail, and a plain restore must have the right rows.
- `backup::witnesses::a_pass_confirms_no_backup_whose_table_was_dropped_in_between` is now `a_pass_confirms_no_position_before_a_table_was_dropped`. Both earlier backups must be confirmed only from the drop on, and a restore of the wrong one's position must fail.

*Check,* by reading 2315df9f and 02ff0895: the first test is as strict. A restore of the position with the wrong row must still fail, and the plain restore must now have the right rows from that same backup.
The second accepted a confirmation that [was not safe](#a-pass-confirms-no-backup-after-a-rewrite), and has been put back. 02ff0895 only adds a test.

The new `a_backup_beside_schema_changes_is_confirmed_and_restored` had its workload eased. On MariaDB it pauses 500 ms after each `CREATE` and `DROP`, because with changes back to back the comparison got nowhere and `create` failed.
That limit is documented, but not fixed. So no test takes a MariaDB backup beside more than about four schema changes a second, or demands that a starved `create` gives up and leaves its backup unconfirmed.
The test's tables are tiny, so it also does not show that the comparison of a large table goes on after a change.

### `mariadb-binlog` no longer reads a large transaction by offset

That is [now refused](bugs/binlog-coordinates-lose-rows.md#attack), and two tests in `mariadb::binlog::positions` did it on their way to something else.

- `a_transaction_that_is_long_on_its_way_reaches_a_reader` starts the tool at the first transaction's GTID. The link, the transaction, the time allowed and the assertion are the same.
- In `readers_go_on_from_a_former_name` the replica meets the large transaction as before. The tool starts just after it, still under the former name, and must print the two small ones that follow.

*Check: sound.* The first test is about a slow link, and the tool still has to get the whole transaction over it in the same time. The second is about a former name, which the tool still gets, with two transactions to print.
The replica must have one row more. What the tool no longer does is withdrawn in the changelog, and `mariadb::binlog::large` demands the refusal, no row of that transaction, and all of them from the GTID in the message.
No test sends the tool into a large transaction under a former name any more.

### The outside check demands more of `unclear`

These only add demands. D22 breaks for an `unclear` without a recorded call whose first transaction failed. D25 demanded that a call which committed its note is not `aborted`, and now demands `unclear`, or `pending` before the last lookup.
In `doctor.py`, "commits without an answer" also removes the waits that could excuse it.

*Check: sound.* Every answer that failed before still fails: `aborted` for a note is not among the two that now pass, and the line for B15 is unchanged. The change to `doctor.py` makes its spoiled commit count wherever it lies, and still demands `BROKEN`.

### A lost PostgreSQL primary's WAL ends with a segment

`a_primary_that_is_lost_with_segments_of_an_unchosen_record_on_its_disk_rejoins` passed without the erasing of an unfinished record, which it is meant to check. It now kills the old primary's store and removes
the last segment that has part of the record, as a power cut can. It waits for three segments with parts, where it waited for 32 MiB. The final assertions are the same, and without the erasing the member never catches up.

*Check: sound.* 97fb13fd then changed the wait from exactly three segments to at least three. That wait only sets the scene: a record of 40 MiB can touch four, and a poll could then miss the count of three.
The last such segment is removed either way, so at least two stay, and the WAL ends at a segment inside the record. The member must still catch up without a rebuild. Judged from the diffs, without a run.
The old primary is now always killed and restarted, so this test no longer has one that rejoins while its store keeps running.

### A wrong nonce stops only the member that gets it

For its 16 inflated nonces, `no_number_in_any_message_stops_the_cluster` now demands that no other member stops, and that the recipient stops only because its log differs. If it does, the others must choose a payment, and it gets an empty disk.
Then comes the same demand as for every other number: all three are level and vote, and choose a payment before and after a restart of the primary. No member may stop during that, for any number.

*Check: sound.* It is stricter than the form before it. The two others must choose a payment alone only if the recipient has stopped, but otherwise all three must, twice. The other numbers keep the oracle and gain the test for halts.
For these nonces the oracle is off, as it was, so agreement is shown by equal bases at the end and not at every step.

### The SQL fuzzer knows the second wording of an interrupted foreign key check

Seed 120038 failed on the server's line `WSREP: Foreign key check fail: 12 on table PRIMARY`. The session that logged it had got 1969 for that `DELETE`, and nothing else was found.
12 is InnoDB's number for an interruption. The same line for a secondary index spells the error out, and was excused already. This one is now excused on the same terms: only if that very session
was told 1213, 1317, 1927 or 1969.

*Check: sound.* The server has that message in two forms, with `%d` and with `%s`, and 12 is `DB_INTERRUPTED` in InnoDB's `db0err.h`. The new text has the number between fixed words, so no other error matches it.
It has the same four errors and the same test of the session as the first wording, and excuses only the line: rows and outcomes are compared as before.

### A pass confirms no backup after a rewrite

`backup::witnesses::a_pass_confirms_no_position_before_a_table_was_dropped` is again `a_pass_confirms_no_backup_whose_table_was_dropped_in_between`, with its former text: both earlier backups must stay unconfirmed.
`backup::confirming::a_wrong_row_that_moves_behind_the_comparison_is_found` moves the row through one more table, `aux`.

*Check: stricter,* by reading 94db86d8 and e4251f61. The first test is byte for byte what it was before 2315df9f. The second keeps its three steps and their assertion, and gains a fourth.
The first drops a table on the row store. It does not play the swap of two MariaDB tables during a pass, which was the reason for 94db86d8, though the same rule covers both.

### The fault harness gains PostgreSQL

No assertion, limit, workload or seed changes for the row store or MariaDB. The freshness check of `check/reads.rs` is now a function of its own, which is passed over only for a history with `commits_overtake`.
`scenario/load.rs` was split so that other payers can replace `synod load`, and the shim moved to a temporary folder. On PostgreSQL, `stale-primary` and `returning-primary` raise the limits on connections and
on idle transactions. The second was added after a first try in which sessions timed out before the fault. [postgres-faults](postgres-faults.md) says where its checks differ.

*Check: as strict for the row store and MariaDB,* by reading dd0db6eb, 03875853 and 77b20a9a. Each looser check hangs on a field that is off for them, and their clients draw the same random numbers.
The two raised limits are the server's settings, and only let the scene be set. `stale-primary` still fails on PostgreSQL, and `returning-primary` has not been run there.
PostgreSQL is held to less: a read on its primary is judged row by row, the rows are inferred from what clients asked for, and the ID of a declined payment that ends with `COMMIT` is not checked.
A planted bug that confirmed no read went unnoticed.

### The planted bug `no-barrier` waits a second (4c8bf33b)

This had no entry, and a reviewer wrote it from the diff. Without any wait the server reused its WAL buffers before they were read, and the cluster did not last until the test began. The planted bug now writes unchosen WAL after a second.
So `postgres::escapes` leaves the old primary alone for 2 s, where it was 1 s. It also makes its logical slot before the tables, and waits until that has been read to its end.

*Check: stricter.* A leak has twice as long to show, the slot must now print what is chosen, and the planted bug must still be found in `pg_wal`.

### A search from 0f3f3aec to 7d936a1f for changes without an entry

A reviewer who wrote none of it listed the Rust tests whose names have gone, and read the diffs of the files below, which had lost many lines. Apart from the entry above, nothing needed a new one.

| File | What became of its lines |
|---|---|
| `plans.rs` | It has moved and grown. `CREATE OR REPLACE` became `DROP` and `CREATE`, and one expected failure is now a demand |
| `replacements.rs` | See [No table is replaced any more](#no-table-is-replaced-any-more). Beyond that entry, `a_definition_is_judged_as_under_its_own_name` lost three cases (1059, 1005 and 1280), which showed that a failing replacement keeps the old table. Every replacement is now refused |
| `configured_users.rs` | Only [the ten tests at level 2](#tests-of-clusters-that-serve-below-format-level-3-are-gone) and their helpers are gone |
| `old_voters.rs`, `promises/witnesses.rs` | Loops and copies for each engine became `for_each_engine!`, with the same steps and assertions |
| The fuzzer's `contents.rs` | Its queries moved unchanged to `dialect/`, with the four catalogs and `CHECK TABLE ... EXTENDED` |

### Two tests raced with work in the background

Both failed in one run of CI, and then about once in a hundred runs by hand.

`history::a_statement_that_waits_for_a_row_keeps_the_version_that_was_made_meanwhile` got 1213 for its `DELETE`. A scan that waits for a row's current version
blocks the gap before it, and the holder's update inserts its history there. A plain server gives the same deadlock every time. The test had passed only while purge had not yet removed
the last round's rows, at which the scan then waited. The row now has an older version, so the scan always waits there, and that version is expected too.

`failing_disks::a_damaged_definition_is_not_taken_for_one_without_rules_or_columns` got 1290 for its second statement. The first had started a scrub, which found the damage and rightly
took the member out of service. The files are now 80 zeros in place of 512: the server fails on their header as before, and the scrub takes them for files that are being written.
That showed a second race, in 39 of 480 runs on a crowded machine. The table was flushed before it was damaged, so a task in the background could open it again, and the query then had no reason to fail. It is now flushed afterwards, and passed 160 runs of 160.

*Check: as strict,* by reading b7f0637b. In the first test each statement must still be seen waiting before the holder makes its version, and all versions and their overlaps are still compared. The second demands the same three errors.
Its 1033 shows that the server takes 80 zeros for damage, and `t` is still open when it is damaged. No test has a scan wait at the current version, which deadlocks on a plain server too.

## Early commit on MariaDB

**`traps::neither_kill_nor_a_timeout_nor_a_shutdown_gives_a_false_answer_to_a_commit`** read the table on the primary while four commits waited for frozen log nodes, and demanded no rows.
InnoDB now has those rows, and the answer is held back. So the test demands that the read is seen waiting, and that every row which it gets in the end is committed.

**`commits::sessions_that_commit_on_their_own_threads_lose_no_payment_in_a_failover`** no longer looks for the message that the committer's thread is off, since there is no such thread. Its faults and its check of the ledger are as before.
`first_steps::the_example_of_mariadbs_settings_takes_effect` has lost the same assertion. The unit tests of lending and of counting hot rows went with that code.

*Check: as strict,* by reading. Without the gate the read would end at once, and the wait for it would fail. The two lost assertions were about a line of output, and the settings' example must still take effect.

**The sieges in `mariadb::commit::escapes` were weakened without an entry** (dc595f54). They no longer set `innodb_max_dirty_pages_pct = 0`, and the second no longer runs with `O_DSYNC`. So nothing urged InnoDB to write a page with an unchosen commit.
Their scene cannot have those settings, since it needs writes that are answered at once, and a page that waits for the fence stops those. One run hung in that way.
`so_does_a_statement_that_commits_nothing` now has both settings, fills the redo log as well, and demands the right rows without a rebuild.

The sieges have also gained 17 attempts, and now count rows that come before an error as a leak.

*Check: made up for, in the main.* With `no-fence` planted, `so_does_a_statement_that_commits_nothing` failed three times of three, since its statement did not end with a lost connection. It passed with the fence.
The sieges are stricter, and each new attempt must leak when the gate is taken out. One loss remains: a4fbf2c4 gave the test with `O_DSYNC` a scene of its own, with one commit and no readers.
So no attempt to get past the gate runs with `O_DSYNC`, with `innodb_flush_log_at_trx_commit = 1`, or while InnoDB is urged to write pages.

## Tests that need a change to hold up all writes now say `LOCK = EXCLUSIVE`

A long `ALTER TABLE` is now [built beside the log](online-schema-changes.md). Four tests used one only to keep a change running, so each has got `LOCK = EXCLUSIVE`, which is never built. Nothing else in them has changed:
`operations/outages.rs`, `a_schema_change_that_crashes_the_primary_is_not_run_by_the_others`, `the_binlogs_end_is_not_beyond_what_the_next_read_sees`, and the harness's trial `held-up-schema`.

`a_change_that_holds_up_writes_for_a_second_is_undone_unless_the_session_allows_it` now has a writer, since a copy that nobody waits for is no longer undone. It demands the same error, with `LOCK = EXCLUSIVE` and without.
The scripts `failover-waits-for-a-schema-change.py` and `starved-primary-holds-up-writes.py` have become `no_failover_waits_for_a_build_and_no_crash_in_one_costs_the_rows` and `a_small_tables_change_is_undone_by_the_clock_too`.

*Check:* the tests with `LOCK = EXCLUSIVE` are as strict as before, since they take the path that they took then. `held-up-schema` was played, and held. The test with a writer demands more than it did.
The removal of the first script lost strictness, because its bug is open for any change that is not built. It is back with `LOCK = EXCLUSIVE` and nothing else changed, and showed 14.2 s without writes.
Played as they were, the two scripts now show 0.0 s and 8.0 s, so those two cases are fixed. Their successors time nothing: the second would pass with any limit below a minute.
So the build now fails unless that limit is below the 10 s that the script demanded.

## PostgreSQL's refusals, now that backups and limits work

`the_commands_that_are_not_built_say_so` is gone, since those commands are built. In `a_store_refuses_programs_and_settings_…`, the case `max_worker_processes = 0` is gone, because a member now takes the higher
value from its WAL. For the same reason the server itself refuses `wal_level = minimal`, in other words than the library's. The test of TLS asks about its own session only, since the comparison has sessions too.

*Check: sound, with one loss.* The removed test only demanded "not built yet", and `postgres::backups`, `adoption` and `damage` now run those commands. The test of TLS still demands that a login without it is refused.
Nothing reaches the library's own refusals of `wal_level` and of no workers any more.

## Long keys count against a transaction

**`failover-waits-for-many-indexes.py`** is removed, since [its transaction](bugs/failover-waits-for-many-indexes.md) is now refused when it is slow. Played once each way, it showed a gap of over 12 s without the limit, and 1041 with it.
`mariadb::apply::failovers::few_entries_are_refused_only_if_their_keys_are_long_and_they_have_taken_long` tries both sides of that limit. It times no failover, and nothing plays the case of cold pages, which is still open.

*Check: it was less strict.* The new test is right about the limit, but a transaction that is quick still commits, and nothing timed the failover after it.
`mariadb::apply::failovers::rows_with_ten_long_indexes_are_refused_or_delay_no_failover` now has the script's rows, keys, memory, crash and 10 s. It passed once, in 112 s on crowded cores.
It runs only by name, since it depends on timing. Neither outcome of the script could fail CI.
A script for cold pages deleted 100,000 such rows by a cascade. On crowded cores that got no answer, with a timeout of 75 s, so the script was not kept and that case still has no test.

## The general tests and the stories on PostgreSQL

Three requests change on every engine. On PostgreSQL one request is one transaction, so the last story sends its insert and `synod_last_commit()` apart, and `reads::set` has a `BEGIN` and a `COMMIT`.
The runbook test of force fills the log with random letters in place of as many `m`, which PostgreSQL compressed. The rest applies only to PostgreSQL:

- `promises::reads` requires a read to report exactly the position of the last commit. PostgreSQL adds entries of its own to the log, so there it may report a later one. `postgres::snapshots` checks that it is before the next commit.
- The stories require a commit without a majority to get 1290, or 1180 with its ID. On PostgreSQL it must lose its connection, within the same time. A replica's refusal of a write need not name the primary there.
- PostgreSQL's replicas have no strong reads, so both kinds of test wait there for a position that the primary has given.

*Check: sound.* On the row store and MariaDB, every assertion is as strict as before, and no limit, timing or seed has changed. `reads::set` no longer tries a commit outside `BEGIN`.
On PostgreSQL the test of strong reads shows only that `synod_position()` and `synod_wait()` work, since the bridge calls them before each read, even on the primary. For the same reason
the general test of a deposed primary cannot show a missing confirmation there. `postgres::gate` does.

## The SQL fuzzer knows that a deposed MariaDB primary may restart

Seed 77102 failed only because a primary that was cut off warned that it restarts its server, which early commit does by design. That one warning is now explained, and only
in the output of a store that has also said that it is no longer primary. The members' rows are compared as before.

*Check: sound,* by reading 299a6905. Only that whole sentence is excused, so a restart for any other reason is still a finding, and so are rows that are set aside after it.
The fuzzer cannot tell whether the restart was needed. `escapes::a_switchover_under_load_restarts_nothing` and the two tests of a commit that was chosen do that.

## The applier's deadlock, now that rows are regrouped

`an_applier_that_loses_a_deadlock_to_a_reader_tries_again` needs an applier that holds one table while it waits for the next. Its three inserts are now [regrouped](applying-payments.md) into one statement,
which opens its tables together. So the applier lost no deadlock, and the test waited in vain.

The test now plays its scene twice, and each must bring a new deadlock. The first transaction also changes a key in each table, and so is applied as it was logged. The second does that in two tables only.
It is regrouped, and loses after its early part has inserted a row. The assertions and limits are the same.

*Check: stricter,* by reading 12204f85. It demands two deadlocks where it demanded one, and still no restart and equal rows. Nothing asserts that the second transaction is in fact regrouped.

## A removal of a file is one crash point in MariaDB, and was two

Synod's library now comes before the tests' shim in `LD_PRELOAD` (d4e019eb). Before, the server's `unlink` passed the shim's `unlink`, then the library's, and then the shim's `unlinkat`.
Both of the shim's counted as crash points. Now only the last does. No test's code has changed.

No file was removed between those two points, so a kill at either left the same files. The shim still sees each removal, each renaming, and the sync of the folder after them.
So a sweep that tries every point, and the harness's random kills, reach the same states as before. A sweep with a stride, as in `schema::power_cuts` and `schema::last_copy`,
tries the same share of the points, but other ones after the first removal. Any change in the number of syncs does that too. We judge the tests to be as strict as they were. This comes from reading the code.

*Check: as strict,* by a second reading. The library's `unlink` calls `unlinkat`, where the shim has a crash point. Its `rename`, `fdatasync` and `write` go to the next library, and its `pwrite64` calls `pwrite`.
The shim has all four. Between the two former points the library only stopped the purge, before it removed the log of schema changes.

## Log-only members and standbys

**`wait_until_settled`** no longer waits for a log-only member to apply the log. **The simulator** leaves standbys out of its majorities, and expects no rows of a log-only member.
**`strangers.rs`** attaches with the new field `process: None`, and the harness claims its ports by UDP.

*Check: passed.* Each exception depends on a kind of member that no earlier test or seed has, and no limit or assertion has changed for the others. The count of copies still tries every majority against its files.

**After a force, the simulator's operator adds full members before log-only ones.** Seed 280000002636 asked for a second log-only member beside two full ones, which is refused by design, and called that no progress.
All members must still join. Seeds without log-only members keep their order.

**`donors_without_room_for_a_copy_...`** has a sparse file as large as its disk, in place of 15 TiB. **The cold reads' tests** [fit themselves to the machine](cold-reads.md#on-other-machines).

*Check: the donors' test is as strict,* by reading d0bc6bc8. A copy of that file still cannot fit, and the test still demands two streams.
*The cold reads' tests are weaker on some machines.* Seven pass without running unless `/var/tmp` is on ext4, XFS or Btrfs, and a container's overlay is none of those. The test runner hides their notice of that.
Two of them are about damaged or wrong rows. Under a limit below 20,000 descriptors, the test of open files opens only an eighth of that limit. On ext4 with 20,000 descriptors, all run as before.

## The outside check on PostgreSQL

On MariaDB and the row store no verdict or limit changes, and from one seed `workload.py` gives the same statements as before. These are added:

- One more client reads through the reader port. `--without 'reader port'` leaves it out, as a build before that port needs.
- MariaDB's deck has three more scenes, of online builds, so a seed now shuffles it differently. `--without builds,failovers-in-builds,crashes-in-builds` gives the former order.
- `PANIC`, and a child's end by signal 6 or 11, count as crashes.

[The list](../tests/outside/PROMISES.md#postgresql) says where PostgreSQL is held to less.

*Check: as strict on MariaDB and the row store,* by reading 1d07c1b4 and 6a8327e6. `dialects.py` has their former statements, timeouts and rules for which reads are strong. Each new exception needs PostgreSQL or a log-only member.
The list leaves out three things about PostgreSQL. An entry's rows are taken from the clients' own record, so they prove nothing about the log. The workload takes extra locks to make its order serial, and `deadlock_timeout` is 10 ms.

## The test of PostgreSQL's gate waits for the first scrub

A primary begins its first scrub about 10 s after it starts, and that switches to a new segment of WAL. If the store is frozen just then, no commit can be written, and
`a_row_that_is_read_by_its_key_waits_only_for_what_it_rests_on` would wait in vain for one to reach the gate. This was reasoned, and not seen. The test now begins after that scrub.
It also names every statement that was answered, and not only the first. Its statements and limits are as before.

*Check: as strict,* by reading 13436b1e and b98a650f. The same statements must be held for the same 2 s. `no_vacuum_function_or_failed_transaction_opens_the_gate` waits for the scrub too.

## A replica's failed disk sets no rows aside

`a_replica_whose_disk_fails_in_a_schema_change_starts_no_dispute` has one more assertion: no rows are set aside as diverged.

*Check:* stricter. Its faults, workload and other assertions are the same.

## The bytes that fill a hole are counted exactly

`a_hole_is_filled_from_several_peers_that_each_have_a_part` required ten entries of 1,000 bytes to count as 10,000 to 12,000 bytes. That count includes each entry's size in memory,
which has grown with the membership's new fields. The test now requires exactly the bytes of the ten missing entries.

*Check: stricter,* by reading fd65196e. The old range would have let one entry be counted twice. It no longer shows that `Entry::bytes` is near an entry's real size, since both sides now use that.

## The two tests of a deposed primary whose commit is chosen let the replica catch up first

They need the commit to reach the leader's log, and [the pacer could hold it back](checking-early-commit.md). They now wait until the cluster has settled, and commit twice more, before the freeze.
Their assertions and limits are the same.

*Check: as strict,* by reading d62ee45d. The table is empty again before the commit, so the final count of 1 still proves that it was chosen. The answer and the absence of a restart are demanded as before.
That the pacer caused the failures is reasoned from the code, and was not seen.

## Changes since 5fdec1c4 that had no entry

These come from comparing the tests with this file, as far as d62ee45d. The reviewer wrote none of them, and judged by reading.

- **The test of PostgreSQL's gate** has a lease of 3 s in place of the default, so that the primary does not change while it sets up (4a9ae214). Its reader begins with `synod_role()` in place of a row.
  *Check: as strict.* That answer needs a confirmation too, so the reader's next statement still shows that one is not used twice.
- **The known bugs' scripts** no longer take "the schema change at position N is being built" for an alarm (93773097). *Check: as strict.* Only the notice that a build has begun has those words.
- **`a_large_table_is_changed_under_load_as_the_documentation_says`** replaces the change in the manual's recipe with its own, since its table has no `amount` (54759e32).
  *Check: as strict.* It adds the same column and index as before. The recipe's own `MODIFY` is not run.
- **The slow table of `schema::builds`** has 20,000 rows in place of 80,000, and its foreign key no longer cascades (2e6e7c6e). *Check: it lost the cascade,* which `no_cascade_reaches_a_build_that_allows_no_writes` now tries.
- **`a_build_does_not_wait_for_a_standby`** has half as long (c7bfe9b4). *Check: stricter.*
- **`a_standby_has_no_say_in_when_a_build_takes_effect`** was removed because it passed without its fix (39fe7aa2). It is back unchanged, and `keeping_from_build` no longer rests on a session that the replica may close (beec3f00). *Check: stricter.*
- **The outside check's doctor** spoils only an answer that is a count, for D16 (110d5fdb). *Check: as strict.* The checker must still notice it.

## Approvals of schema changes

[The next primary now finishes an approved change](taking-over-schema-changes.md).

- **The outside check** no longer sets rebuilds, alarms and disputes "after a void change" apart. They break D37 like any other, and a dispute breaks B3 too. Its doctor has two more cases for that.
- **`a_primary_that_is_cut_off_in_a_change_keeps_its_rows`** is no longer expected to fail.
- **Four tests of `schema::provisional`, and `a_failure_that_has_dropped_a_table_and_lost_its_primary_is_void`,** need a void change that has taken effect. They now cut the links from the primary to the other stores first, so that no approval arrives. Their assertions are the same.
- **`a_denied_statement_takes_effect_nowhere_...`** also demands that none of its statements is approved.

*Check: stricter.* The outside check only loses an excuse. The five tests still reach a void change that has taken effect, and assert that. A configured read-only user shows nothing about approvals, since Synod stops it first, so `takeover` now tries an account made in SQL.

## A change that is not built gets at most 8 s

- **The scenario `held-up`** needs a change that holds up writes for 8 s. That change is now undone at that moment, so the scenario accepts error 1969, but only after the full 8 s. What it demands of status is the same.
- **`failover-waits-for-a-schema-change.py`** needed a change of 14 s. `no_session_can_let_a_change_that_is_not_built_outlast_a_failover` takes its place.

*Check: the scenario is as strict,* and asked status six times in its outages. *The new test was weaker:* its session's own limit of 60 s would have given the same error. That is now an hour, which no test run outlasts.
The test has no failover, so the old script was run once with a change of 7.3 s. Writes stopped for 5.7 s.

## Blank pages and strong reads on PostgreSQL

- **`postgres::damage::the_comparison_passes_over_payments_...`** puts an earlier version of page 3 back, where it used to blank that page. A blank page now stops its server before the comparison can name it,
  and has a test of its own. The assertions are the same. *Check: as strict.* A page that differs in one row is harder to notice than a blank one.
- **The general tests' bridge to PostgreSQL** logs in with `synod.strong_reads=on` when a test asks for strong reads. It used to ask the primary for its position and call `synod_wait()` before each request,
  so those tests now check the engine and not the bridge. *Check: stricter.* `read_everywhere` still covers `synod_wait()` with a position from the primary.
- **The story of the idle primary that is deposed** has a second reader, which finds a row by its key, and a second `DELETE`. The first read and all waits are as before. *Check: stricter.*
- **`postgres::gate`** has more statements that must be held: with a function that calls `nextval()`, with `RETURNING`, and after a write that nothing has confirmed. One more must be answered. Nothing was taken out. *Check: stricter.*
- **The simulator's rule that no member waits after a mere restart** now excepts a disk that holds [tokens](orderly-reboots.md). Only the new seeds with an orderly stop make such a disk. *Check: as strict for every earlier seed,* since only `stop_and_start_twice` stops a core. The exception is a promise withdrawn, which the changelog gives. A script checks that a stop with a voter to spare keeps no token.
- **The model** may take several snapshots of one disk, where it took one of each. With `--rollbacks 1`, as in every earlier model, the steps are the same. *Check: as strict.* Every model in `scripts/` and the tests has at most one rollback, and with more the steps are a superset.
- **Nine more general tests run on PostgreSQL.** On the other engines no assertion is weaker. On PostgreSQL, a stranded commit must lose its connection in place of getting an error, and the test of switchovers waits for the former primary to restart.
  A restarted member's refusal is asked for until its server answers. The members' logs begin at position 2 there, may differ in length, and show no rows to match with the payments. *Check: as strict.* Each exception depends on a flag or a name that only PostgreSQL has, and these tests did not run there before.
- **The outside check's `erase`** removes a folder again if files came or went meanwhile. A quitting server's `postmaster.pid` once crashed it. *Check: as strict.* It asserts that the folder is gone.
- **`following::all_kinds_of_changes_...`** also follows an `ALTER EVENT` and two `CREATE ROLE`s. Nothing was taken out. *Check: stricter.*
- **`postgres::readers`** also logs in with a password that was changed while replay is frozen. Nothing was taken out. *Check: stricter.*

## A page that fails its checksum on PostgreSQL

- **`a_page_that_fails_its_checksum_...`** once got the right sum where it expects silence. It now takes its table from `table_at_rest`, like its neighbours: 10,000 rows in place of 1,000, frozen, and with autovacuum off. The fault and the assertions are the same, but that the rows are also counted.
  The old table had never been read. A first read on the primary after the checkpoint, as by autovacuum, puts whole pages in the WAL, and the restarted replica writes those over the damage.
  With such a read added, the old test failed in just that way, and the new one passed. We do not know which reader came in the original failure.
  One race is left, which we have not seen: if the test is held up until the scrub has found the page, its session opens after the rebuild. *Check: as strict.* The same bytes are damaged, and silence and a rebuild are still demanded.

## Reordering and `ROW_COUNT()`

- **`a_reordered_request_is_answered_as_it_came`** has one more update in its request with a trigger. The statement before the trigger's [may no longer move](bugs/mariadb-reordering-could-be-told.md), so without it nothing would be reordered. The assertions are the same.
  *Check: as strict.* It still demands that the request is reordered, and then meets the trigger and the duplicate.

## Changes that had no entry, as far as 10434c0e

These come from comparing the tests with this file since 9b856ab7. Their reviewer wrote none of them.

- **`no_session_can_let_a_change_that_is_not_built_...`** sets a limit of an hour, where it had 60 s (a41065ff). *Check: stricter.* The test still does not tell 8 s from a minute.
- **`a_statement_that_is_approved_at_its_start_...`** uses an account made in SQL (d2af5c20). *Check: stricter,* since it now reaches the server's own checks. `a_denied_statement_takes_effect_nowhere_...` still has a configured reader.
- **Six tests of refusals** (`traps`, `audit`, `definitions`, `hostile`, `copies`, `software`) used a table without a key, which is now allowed. Each now adds something that still needs a key.
  *Check: as strict.* The errors are the same, and `copies` adopts one more table.
- **The fuzzer's seeds 1000000 to 1999999** make tables without a key (0bd2f354). *Check: as strict.* The seeds that CI runs send what they did.
- **`an_answer_waits_only_for_the_writers_...`** holds one more read (0af81703), and **`a_reordered_request_keeps_its_id_...`** has an abort by a schema change (ee5fa53c). *Check: stricter.*
- **`make sim` and `small_models_are_safe`** have orderly stops too. **`folder_on_disk`** fails in CI where it skipped. *Check: stricter.*
- **The outside check's network** is 192.0.2.0/24. *Check: as strict.*
- **`make test`** runs three tests for eight cores, where it ran two (7ff8f638). *Check: as strict.* Every limit must now hold on a busier machine.

## A removed member dials a store that has just started

`a_removed_member_is_refused_everywhere_...` waited for the restarted store's SQL port, and then dialled its other port, which opens later. On crowded cores that connection was refused.
The test now waits for that port too. No assertion has changed.

*Check: as strict.* The wait only opens a connection, and the dial had to succeed before too.

## A frozen checkpointer on PostgreSQL

- **`the_stores_sessions_give_way_...`** now waits for the first scrub before it freezes the checkpointer. The fault, the statements and the assertions are the same.
  It failed in 1 of 26 crowded runs. The stacks showed that the checkpointer was frozen while it synced the record of the promotion's checkpoint, and that `CREATE DATABASE` waited for its lock on the WAL.
  No server can write in that state. The scrub waits for a later checkpoint, so the checkpointer is idle after it. `postgres::gate` shares that wait, unchanged.
  *Check: as strict.* The freeze is there to hold up the backup's own checkpoint, and still does.

## Orderly reboots in the outside check

- **The deck has two more faults,** `orderly-reboots` and `spent-tokens`, so a seed now shuffles the whole deck into another order. A run that names its faults plays what it did.
  No verdict or limit has changed. *Check: stricter for a whole deck.* To repeat an earlier seed, use the check of its own commit.
- **CI's run of the outside check** came with 7ff8f638 and went with 2fab9460, since two open bugs would fail it at random. *Check: weaker, and not replaced.* CI is as it was at 0f3f3aec, and both bugs are known issues.

## More threads in `synod load`

A test that runs `synod load` above 500 requests a second now sends from [more threads](bad-seconds.md#the-clients-threads). No test's rate, connections or assertions changed.
*Check: as strict.* The threads share out the same rate and connections, and every payment is still read back. Runs at `--rate max`, and the outside check at its usual 300, send as before.

## Runners on MariaDB

- **The unit tests of the lanes** call a `Runner` an `Entrant`. *Check: as strict.* With that name replaced in the old file, the two differ by one import.
- **`statements_that_wait_on_runners_...`** and two tests beside it put the value of `GET_LOCK`, `SLEEP` or `BENCHMARK` in a second column, and no longer in the key. An interrupted `GET_LOCK` gives `NULL`, for which the key sometimes raised 1048 before the 1317, with or without runners.
  *Check: stricter.* It still demands exactly 1317 and no row. The column takes `NULL`, so now only the `KILL` can keep that row out.

## A cancelled CALL, and three more scenes in the outside check

- **A cancelled `CALL` on PostgreSQL.** The procedure `pay` rolls its payment back, commits a note, and raises an error. A cancel between the last two gives 57014, which the check took to mean that the request had committed nothing.
  That broke B4, D20 and D30 in seeds 9603 and 9704. The rule was wrong: the manual says that a request with several transactions can commit one and then fail, as in any PostgreSQL, and that its ID then reads `unclear`.
  The note is now allowed only on PostgreSQL, only after 57014 or 57P01, and only if every member says `unclear` at the end. The payment must still be absent.
  `doctor.py` has five more spoiled records, one beyond each edge of that rule. The two verdicts stay in the results.
  *Check: as strict as the manual, and weaker only by that one case.* The old rule demanded what no PostgreSQL gives. A record of seed 9801 was spoiled in turn with a note after 40P01, a note after 25006,
  a payment beside the note, a cancelled second try, and an ID that one member calls `aborted` or `pending` or was not asked about. Each broke B4 and D20. Only 57014 and 57P01 with `unclear` on every member passed.
- **The deck has three more faults:** `keyless-tables`, `events-through-failovers` and `streamed-rebuild`. So a seed shuffles a deck with any of them into another order. MariaDB's members now run with `event_scheduler = ON`.
  One of the four readers on each PostgreSQL member now sets `synod.strong_reads`, and is held to D5. No limit has changed.
  *Check: as strict for MariaDB.* The three scenes and `event_scheduler = ON` only add demands, and `doctor.py` spoils each new promise. A seed from before the change no longer replays the same order.
  *Check: stricter on PostgreSQL.* That reader was one of three that read locally, and two still do. In seed 9801 replicas' strong reads gave 74,590 cases, and one stale read planted among them broke D5 and D117.

## Forcing just after a kill

- **`Cluster::force` first waits until the SQL port of each killed store refuses connections.** At a load average near 100, a PostgreSQL server outlived its killed store, and `synod member force` rightly refused.
  That failed `a_survivor_whose_store_was_catching_up_...` once. No assertion has changed.
  *Check: as strict,* by reading c39a9f99. A server that never exits now fails the wait, where it failed the command. The test that a force refuses beside a frozen store still does, since that store was not killed.

## A PostgreSQL primary that cannot write its WAL

- **`a_postmaster_that_hangs_...` leaves its pipe in place,** in the folder that each start makes anew. It used to remove the pipe once the postmaster waited for it. On 18 a signal restarts that `open`, which then found no file, and so the hang ended.
  No assertion about the cluster has changed.
  *Check: as strict,* by reading 6055da82. The wait that is gone only saw the hang begin. Without a hang there would be no failover and no message on both members, and those are still demanded.
- **`a_primary_that_cannot_write_its_wal_...` now fills its table before the fault.** The test freezes a session at its first wait for the log, and took that for a write of WAL. With an empty table it was the making of the table's map of free space.
  The fault then existed only if the WAL writer had happened to reach the barrier too. On crowded cores the test failed in 2 runs of 16. In both, the WAL writer was asleep, the table had one page and no map, and the next `CREATE TABLE` had committed. So `healthy` was true.
  The session is now frozen in the middle of a record. No limit has changed, and the test also demands that the `CREATE TABLE` is never committed.
  *Check: stricter,* by reading 0293b6b7. The count of 1,000 still shows that none of the frozen session's rows is committed, and the waits are the same.

## A cut-over begins by ending all sessions

- **The tests in `mariadb::server::following`** held a cut-over up with a lock on the old server, which they took before it began. It now [ends that session](bugs/cut-over-misses-an-unlogged-write.md#sessions-that-are-older-than-the-watch).
  So `cut_over_behind` first holds it at an empty table on the cluster, takes the same lock, and lets it go on. The faults and the answers that they demand are the same.
- **A `DELETE` by the cut-over's account on the closed server** must get 1142 in place of 1792, and now after a restart too.
  *Check,* by reading a54fd6d9: the held-up cut-overs are as strict, and the refused write is stricter. *Weaker in one point:* that 1792 was the only proof that the closing sets `tx_read_only`. So an `UPDATE` in `mysql`, which that account may still send, must now get it.

## A statement on many tables

- **`a_statement_on_more_tables_than_the_disk_has_time_for_...`** demanded that 50 tables and 50 missing names are dropped at 20 ms a sync. [Missing names now count](bugs/failover-waits-for-a-large-drop.md), so 51 of them must be refused, and the allowed statement has only the 50 tables.
  *Check: weaker as first written.* That draft also went down to 12 ms, and lost the `DROP DATABASE` that must succeed. Both are as they were again.
  The checker added a table with 60 parents that must be allowed, and two more spellings that must be refused.

## Changes that had no entry, as far as 6c06bbf6

These come from the commits since 10434c0e that take lines out of a test. Their reviewer wrote none of them, and read the diffs.

- **`a_crash_on_a_runner_is_reported_...`** sends its signal with `tgkill` (7af72e04). *Check: as strict.* It demands the same report, and the signal now surely reaches the runner.
- **`a_writer_reloads_its_tables_...`** came with 6eaa93e8, failed, and went with the speed-up that it tested (8c38c6b3). *Check: nothing is lost,* since no promise rested on it.
- **Three tests in `following`** have a procedure with dynamic SQL, or demand 1792 again (6932c09f). *Check: stricter.* That closes the point that was weaker above.
- **The test of adoption on PostgreSQL** leaves a transaction with many subtransactions open (2d363847). *Check: stricter.*
- **The governor's test of a ride's time** needs 51 ties of 100 in place of one (091f5b27). *Check: stricter.*
- **Code was moved into helpers or files** in `backups` (2d363847), `forks` (ee67b93b), PostgreSQL's `support` (e8b21094), `following` (17e89007), `read_ahead` (bc07e306), `lost_answers` (dd0acf30) and two scripts of known bugs (e73126c3).
  *Check: as strict.* The faults, waits and assertions are the same.
- **The fuzzer and the outside check take settings** (b2267081, 148a5153), and the doctor can spoil one more kind of look (4a22f557). *Check: as strict.* With no setting they run as before.
- **Four scripts of known bugs went with their bugs,** and one plays what is left of its own (d131d86b, c3a43caf, d79acd58, 18c44e06, bc07e306). *Check:* each has an ordinary test in its place.
  *Narrower in one point:* those for a large `DROP` and for a cascade demand the refusal and the reading ahead, and time no failover. Only the control of `cold-cascade-delays-a-failover.py` still does.

## The fixes of lost payments and wrong IDs, since 97bbc832

Each check was made by somebody who had not written the change.

- **`dropped_errors::a_do_hides_no_refusal_...`** demanded OK for `DO (SELECT id FROM t)`, and demands 1242. *Check: as strict.* The old answer was a stock server's, and no bug in itself.
- **`id_owners`** demands `unclear` in three scripts that demanded `aborted`, and in five that demanded `committed`. *Check: as exact.* One of them records a cost of the fix, and no bug.
- **`users::a_read_only_user_keeps_no_row_from_a_writer`** demanded OK for a `CHECKSUM TABLE` that had been refused, and demands 1142. *Check: as strict.*
- **`gate::a_row_that_is_read_by_its_key_...`** demanded the shortcut that was the bug. It is now `no_read_by_a_key_opens_the_gate`. *Check: stricter.*
- **`functions::an_id_speaks_for_exactly_one_transaction`** demanded `aborted` in two cases that look like a driver's hidden retry. They demand `unclear`, and four new ones `aborted`. *Check: as strict.*
- **The fault harness** checks the IDs of declined payments on PostgreSQL, and takes 08007 for an unknown outcome. *Check: stricter.*
- **The outside check** demands `void` for a schema change that failed without effect, and `unclear` for a `DROP DATABASE` on PostgreSQL. It judges D21 there too. *Check: as strict or stricter.* Its doctor has no case for that `void`.
- **`a_comparison_under_payments_logs_in_once_...`** counts `template0` too, and **the two `the_scrub_finds_` tests** turn the comparison off, which now reads that database. *Check: as strict.*
- **Two tests of the census** demanded a reaction to syncs and opens that the store no longer makes. One test now demands that it makes none. The test of a lost write also removes that file's notes, so that the comparison must find it. *Check: as strict.*
- **`a_new_primary_makes_an_overdue_checkpoint_at_once`** and `verified-backup-cannot-be-restored.py` write `postgresql.auto.conf`, since `ALTER SYSTEM` is refused. *Check: as strict.*
- **`large_records::a_primary_that_is_lost_with_segments_...`** [often failed to set its scene](bugs/a-test-sent-its-large-record-too-late.md). It has no comparison, and tries up to eight times to set it. *Check: as strict.* Only the scene is repeated, and the verdict is given once.
- **`witnesses::damage_to_the_log_costs_...`** demanded a prune that left only a backup which `restore` refuses. *Check: stricter.*
- **`confirming::a_backup_is_no_longer_confirmed_once_...`** adds `--with-dependents`, without which its void is now refused. *Check: as strict.*
- **The rolling upgrade** starts from 97bbc832, and lost two checks of a change of level. *Check: nothing is lost,* since both builds have level 4, and the runbook's test has that refusal.
- **The tests of adoption on PostgreSQL** run `synod cut-over`. They demanded that a restart alone hands over, which was the bug. *Check: as strict.* One script lets the operator promote and repeat, as the command advises.
- **`force-trims-the-log-that-it-called-safe.py`** was cut from twelve clusters to two. *Check: weaker,* since it passed on 97bbc832 in 3 of 6 runs. It has twelve again, and its sibling its six.
- **The tests in `stale_member`** wait for health between their first two switchovers. One failed when the second came 0.15 s after the first, and was rightly refused. *Check: as strict.*
- **`removal-takes-the-last-good-copy.py`** waits until its planted row is durable. A crash within a second took that row, so that no member could apply the payment, and the scene had no good copy. *Check: as strict.*
- **`postgres-id-tells-the-truth-in-every-shape.py`** demanded `committed` after a volatile function that wrote nothing. It demands `unclear` there, and `committed` after a `STABLE` one. *Check: as exact.* The old answer was true, so this records a cost of the fix.
- **Three rows of the row store's `session/ids.rs`** demanded `aborted` for a committed payment, and demand `unclear`. *Check: as strict.*
- **`second-cut-over-founds-a-second-cluster.py`** starts its first cluster after the second is laid out, which would otherwise be refused. *Check: as strict.*
- **`tests/known-bugs/run`** became `tests/scenes/run`, which plays the fixed bugs too. A script's limit rose from 300 s to 600 s. *Check: as strict.*
- **The outside check** no longer excuses a cancel after a `CALL` has committed its note on PostgreSQL, and its doctor was adapted. *Check: stricter on D21, and weaker in two points.* It let 08007 pass without a commit, which is mended. A `DROP DATABASE` may still read `unclear`.
- **`older_folders/record`** was changed to record the folders of 97bbc832. *Check: as strict.* It only adds PostgreSQL.

## The fixes of wrong answers, since 97bbc832

Each check was made by somebody who had not written the change.

- **`session::reordering`** became `session::busy_rows`, and lost the tests that counted reordered requests. *Check: weaker,* since three checks of a waiting request still applied. They are back.
- **`escapes::besiege`** turns strong reads off inside transactions, whose requests would otherwise never reach the gate. *Check: as strict.*
- **Tests of schema changes that fail halfway** demand 1180 in place of the server's error. *Check: a little weaker,* since they no longer see the inner error. One of them demands that again.
- **`a_do_does_not_swallow_the_deadlock_...`** demands 1213 for the lost transaction's `COMMIT`, which said OK. *Check: stricter.*
- **`MANUAL | ID | SET autocommit = 1`** demands `unclear` in place of `committed`, on MariaDB and the row store. *Check: as exact.* A pool sends these very requests between two users, so this records a cost of the fix.
- **`schema::builds`** said `FORCE` for its endless index. *Check: weaker, and it failed.* It has its old text again.
- **`false_alarms::rows_are_compared_though_...`** makes three tables outside the log, since they are now refused. *Check: as strict.*
- **`postgres::adoption`**, `postgres-cut-over-leaves-one-writer.py` and `moving.py` pass the closed server's new bar on logins. *Check: as strict or stricter.*
- **`two-cut-overs-at-once-found-two-clusters.py`** demands that exactly one cluster takes writes. *Check: stricter there, but it waited 15 s in place of 60, and its control let either win.* Both are undone.
- **Three scripts follow a new refusal's advice,** and keep their verdicts: those of an abandoned force, of a void of a like name, and of ignored options. *Check: as strict.*
- **The unit test of two clocks** demanded the earlier one, which was a bug. *Check: as exact.*
- **The test of renewing every certificate** demands the new certificate's own serial in place of `0.1`. *Check: as strict.*
- **The SQL fuzzer** takes an event's own error, and the warning of an overdue event, as routine. *Check: as strict for the earlier seeds,* which run no events. The second hides a known issue. A line about an event that is killed while it is parsed was added on the advice of that grammar's author.
- **The SQL fuzzer's client** asks for its ID again after a failure before its first mark, as the manual says. *Check: a little weaker.* It would miss an ID that is needlessly replaced there.
- **The outside check** judges a PostgreSQL sequel apart from its commit, and lost its excuse for a primary's snapshots. *Check: stricter there.* It takes `void` for any logged MariaDB change that was unanswered and had no effect.
- **The unit test of `reads/excuses.rs`** let a stored function run in a snapshot without a wait, which was a bug. It demands the wait. *Check: stricter there, but no row was left to show that a snapshot's excuse lasts into a second statement.* One is added.
- **`restore-to-a-time-picks-another-point.py`** was split into its fixed and its open cases. *Check: as strict.*
- **`a_statement_about_accounts_does_not_stand_in_...`** gives up its loop after 90 s, where it [hung](bugs/doubtful-members-outvote-the-right-accounts.md).

## The fixes of IDs, the binlog, wrong copies and cut links, since 9ec97122

- **`session::id_owners`** demands `unclear` in place of `committed` in four cases, where a procedure reads with autocommit and then pays. The server cannot tell them from a declined call. Two new cases demand `committed` for a read inside the transaction. *Check: as exact, but the promise is weaker,* since four payments that decline nothing read `unclear`.
- **`manual-pool-shares-an-id.py`** uses the real Connector/J on both engines. It had imitated that by PyMySQL's `server_status`, which a result's end does not update, so the old text still reports the bug. *Check: stricter.*
- **`recipe-never-ends-under-release.py`** makes its setting after connecting. PyMySQL's own `COMMIT` behind `init_command` closed each connection, so the old text still reports the bug. *Check: stricter,* but it no longer covers the setting as an `init_command`.
- **`old-failed-change-reads-committed.py`** has not been seen to pass, since it met the runner's 600 s on a loaded machine. `dropped-void-change-reads-committed.py` plays the same with a padded list. The unit test of that list allows for its new first entry. *Check: as strict.*
- **`postgres::functions`** demands `aborted` in place of `unclear` after an `UPDATE` of no row with autocommit on. The `unclear` case stays, with a locking read. For the same reason `postgres-id-tells-the-truth-in-every-shape.py` sends a failing write in two checks, and `postgres-id-beside-a-uuid-reads-aborted.py` a locking read. *Check: weaker,* since that rule let a payment read `aborted`. It is undone, and all three demand what they did before.
- **`every_type.jsonl`** expects `{"hex": ...}` for a `TINYBLOB`, whose string was the bug. *Check: as strict.*
- **The unit test of `binlog/src/queries.rs`** follows the new rewritten text, and has lost `ROLLBACK TO SAVEPOINT`, since no text ends a snapshot now. *Check: its subject has changed,* and `binlog-address-keeps-an-ended-snapshot.py` covers the old one.
- **`an_indexed_virtual_column_is_computed_under_the_servers_settings`** demands 1235 for a key that is added in a session's own zone, and then adds it in the server's. *Check: a little narrower,* since it no longer fills a key in a session's own zone.
- **`no_statement_about_accounts_is_run_while_the_users_cannot_be_read`** holds its lock on the socket file, since a network session can no longer turn `wsrep_on` off. *Check: as strict. It has the same lock and assertions, and the holder's success is checked.*
- **`void-of-a-new-partition-takes-other-payments.py`** voided the result of the table's `CREATE`, so taking the payment was right. It now voids the `ALTER`, and still fails at 9ec97122. *Check: stricter, and the old one was wrong. The commit of an `ALTER` gives its own position, so the one before was not the `ALTER`.*
- **`way-back-passes-a-failed-replication.py`** and `way-back-goes-on-after-its-refusal.py` make replication fail by a stray file. An independent test found that their function no longer does, so that the first proved nothing. Both now wait for the error. *Check: stricter,* since the first now waits for the error.
- **`new-disk-after-a-force-never-rejoins.py`** and `lost-disk-steps-omit-the-options-file.py` copy the member's whole folder, since the fix was to the runbook. With the old steps they still fail. *Check: as strict for the new runbook,* though they would not notice if that went back.
- **`stood-back-member-cannot-take-over.py`** waits until the member follows its successor, and 2 s more, before that is killed. As first written it failed one run of two with the fix. *Check: weaker,* since it leaves out a successor that dies before its first heartbeat. That case is a known issue.
- **`postgres-wait-beside-a-frozen-store-ignores-its-limit.py`** also demands an answer from a lookup. *Check: stricter,* though it still takes any answer.
- **`failed-rename-reads-committed.py`** demands exactly 1050 and `void`, on three members and from `synod txn`. *Check: stricter.*
- **`status-advises-a-vouch-that-loses-a-forces-writes.py`** vouches even without advice, and the advice alone fails it. *Check: stricter.*
- **`Home`**, in `synod-cluster`, ends a run of CI in which a test hangs. *Check: it weakens no assertion,* but leaves other tests' clusters running. That it acts only in CI came after the check.
- **The outside check** [lost many excuses](outside-excuses.md). D53 now counts all clients' commits, and D54 takes its epochs from the log nodes, since both had raised false alarms. A procedure's own 1644 no longer denies its note.
  `known.py` newly takes a session that outlives `recovering`, and on MariaDB a declined function's `unclear`. *Check: stricter, but for those two labels, which still break their promises.* An independent check found, by reading, that the three changes for false alarms hide nothing, and by a run, that one excuse hid a broken D37.
  It [narrowed that and others](outside-excuses.md#an-independent-check).
- **That check's own changes** are stricter, with four exceptions. 1969 is right for a read under `SET STATEMENT max_statement_time`, which had raised a false alarm. A change that a crash could split counts for 2 s before the crash, and no longer for 2 s before the boot.
  Logins and reads that set the tables up, or fetch the final rows, wait up to a minute. `known.py` takes two more listed issues. *Check, by reading: two hide nothing, one leaves an older gap, and one is weaker.*
  1969 is taken only for the read that asks for it, though also before its 5 s. A labelled finding still breaks its promise and the run. The preparation's label has gone with its fix, and a write whose preparation failed must still be absent.
  The crash's 2 s also count before a SIGTERM, which must finish the change. So D37 could break unseen at an orderly stop, as before, and so it could beside another client's change that a crash could split.
  The minute hides no wrong row. But a PostgreSQL member that status calls well may now keep the last login or read waiting that long, in place of 2 s and 5 s, and D35 does not see it.
- **The SQL fuzzer** asks for its ID again after a `ROLLBACK TO` that fails first in a request of several statements, as it does after a write that could not run. [The server cannot know what followed](bugs/missing-savepoint-makes-an-id-unclear.md), so the ID read `unclear`, which ended about 4 seeds in 10 early. A replaced ID must still read `aborted`. *Check: weaker than the promise.* The manual names no `ROLLBACK TO` among the statements that make an ID `unclear`, so the fuzzer was right, and now steers round a known issue that only `missing-savepoint-amid-a-request-makes-an-id-unclear.py` still shows. It also asks again if the `ROLLBACK TO` comes last, as in `SAVEPOINT a; ROLLBACK TO s`, which reads `unclear` too though nothing follows. It accepts no new status, and a lone `ROLLBACK TO` is judged as before. Undo it with the fix. It is undone.
- **`a_sole_member_comes_back_unaided_from_half_a_change`**, which is expected to fail, drops a table with a space in its name, since [partitions no longer stop it](bugs/void-drop-has-dropped-a-table.md). Its former scene is a test that must pass.
  The unit test of `half_drop` now demands that a table with partitions is noted. *Check: as strict.* The expected failure keeps its kill and its message, and the former scene must now also let both tables be made again. Both are undone, with their fix.
- **`a_session_that_was_opened_during_recovery_ends_with_the_role_that_follows`** demanded that a session which had heard `recovering` goes on as a replica's, which the manual denies. It now demands that this one is closed, and the old outcome of one that has sent nothing.
  `a_member_names_no_role_before_the_server_is_ready` asks for the role in new sessions, and reads in the first that hears `replica`. *Check: the first is stricter, and the old one was wrong,* though its wait for the closing has no limit of its own. *The second has the same assertion, and is a little narrower:* it asks in no session that is older than the role, and was not run without the wait that it guards.
- **One case of `no_later_transaction_commits_under_the_id_of_a_calls_failed_one`** demanded `committed` for a procedure that reads with autocommit off, begins anew and writes. That write may be the note of a refusal, and the manual gives `committed` only for the first transaction that used a table. It now demands `unclear`. *Check: as strict, and the old one was wrong.* It still demands one status and the exact rows, and the transaction that held the ID wrote nothing.
- **`void-drop-has-dropped-a-table.py`** has one more table, which only its case `odd` drops, and **`way-back-passes-a-retried-replication.py`** has three more cases. *Check: the first is as strict, and fails without its fix. The second is stricter.* The first is undone, with its fix.
- **`a_single_file_that_is_put_back_after_a_crash_is_outvoted`** demanded a limit that is gone: the member is now rebuilt before it can be outvoted. `..._is_never_served` has the same scene without the comparison, and demands the right balance from the first session that can read the table. *Check: stricter.* It judges that session's second answer, which an old page would spoil too.
- **`old-page-allows-an-overdraft.py`** has four more cases, also judges the member's first answer, and demands that the member has noticed. *Check: stricter.* As before, it takes an error in place of the last balance and payment.
- **`installed-plugins-option-stops-a-start.py`** demanded a start with the plain name. It now demands a refusal that names `loose_` and costs no rows, then follows that advice through both steps, and also demands that the setting holds. *Check: weaker.* The start that it demanded still fails, and only the message is new. It also waits 60 s in place of 30. What it demands with `loose_` is stricter. So the old script is an expected failure again, and the new one is `plugins-option-is-refused-without-advice.py`.
- **`other-option-keeps-deleted-rows-in-an-index.py`** and **`restore-replays-under-the-backups-old-options.py`** could no longer restart a member with the new setting. If that is refused they now put the old one back, and go on to the same verdict. The first also fails on an error or a rebuild. The second's control has the setting from the founding. *Check: the first is stricter, and the second as strict for a change that is made on this build.* All their cases fail without the fix. With it, no test replays under other options, as a cluster still would that changed them on an earlier build.
- **`backup-has-a-view-that-was-never-summed.py`** has a case in which the view is sound, beside one with every escape, and the backup must pass. *Check: stricter.* The damaged case has the same verdict, and fails without the fix.
- **`postgres-wrong-passwords-keep-others-out.py`** also demands that wrong passwords are counted, and is now played only on request, since busy cores can fail it. *Check: its verdict is stricter, and it fails with the delay. CI is weaker:* it no longer plays this.
- **`history-has-two-rows-with-one-key.py`** has a second row, and reads only the first one's key. **`snapshot-is-empty-through-a-new-view.py`** reads an unchanged table before the sum. **`postgres-login-meets-older-rights.py`** demands TLS, which it had preferred. *Check: as strict, and the second stricter.* Each fails without its fix.
- **These scripts have more cases,** and their former case as it was: `damaged-file-map-is-never-noticed.py`, `interrupted-force-takes-writes-that-abandoning-loses.py`, `postgres-ignores-the-operators-login-rules.py`, `postgres-restarted-replica-is-not-scrubbed.py`,
  `postgres-snapshot-is-wrong-after-a-migration.py`, `postgres-strangers-take-all-connections.py`, `procedure-commits-behind-its-own-handled-abort.py` and `reprepared-insert-loses-its-rows.py`. *Check, by reading: stricter.*
- **The unit tests of PostgreSQL's slots and scrub, and the router's mock protocol,** follow new signatures. *Check: as strict.* No assertion has changed.
- **`known.py`** takes a row store's `unclear` for a write that was never sent, since its preparation was interrupted. That ID read `committed` before [its fix](bugs/timed-out-preparation-keeps-its-id.md). The finding still breaks B15 and D22, but the short run in CI exits with 3 for it. *Check: weaker for that finding alone. It hides no `committed` and no loss.*
  A record with the finding exits with 3. It exits with 1 if it is edited so that the ID reads `committed`, or the error is not an interruption, or a write that is in the log passes as such a write. That last ID gets the label too, but the log, the sums and the reads give new findings. By reading, an acknowledged write never gets it.
  The label is a little wider than the known issue: it does not ask whether the connection has committed since, or whether the ID read `aborted` before.
- **26 scripts take their shared set-up from `tests/scenes`** (0393be85 and dba0b9a6), and `crash-in-recovery-makes-a-page-old.py` takes its own from `longredo.py` (321128bf). *Check, by reading: as strict.* No limit, timing, workload, seed or verdict has changed, nor any control.
