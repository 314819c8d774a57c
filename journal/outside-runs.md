# Earlier runs of the outside check

The latest runs are in [its results](../tests/outside/RESULTS.md), and the numbers are those of [its promises](../tests/outside/PROMISES.md). "The README" is the project's, as it was then.

Every member ran as its own processes on one 32-core machine. **The machine was busy** with other work, at a load average of mostly 20 to 200.
So B14, which needs spare cores, was seldom judged. Broken runs are listed too.

## At da5c29de: the plain faults

Some of these ran before the hostile kinds were added. `--without hostile` now gives their deck, though seeds under 18 drew other faults.

| engine | members | seed | seconds | options | broken |
|---|--:|--:|--:|---|---|
| rowstore | 5 | 8 | 200 |  | none |
| rowstore | 3 | 9 | 200 |  | none |
| rowstore | 3 | 12 | 60 | `--faults restart,power-all-and-vouch,old-disk,kill-after-large,pause,full-disks,no-majority,switchover` | none |
| rowstore | 3 | 15 | 200 | `--lease 0.2` | B13 B14 B17 |
| rowstore | 5 | 17 | 200 | `--lease 0.3 --without slow-follower-and-kill` | none |
| rowstore | 3 | 22 | 80 | `--faults failed-sync,kill-in-a-rebuild,restart,power-all-and-vouch,old-disk,kill-after-large,pause,full-disks,no-majority` | none |
| rowstore | 5 | 27 | 230 |  | none |
| mariadb | 5 | 7 | 200 |  | B15 D26 D28 |
| mariadb | 3 | 10 | 240 |  | B3 B15 D7 D15 D16 D26 D28 |
| mariadb | 3 | 11 | 200 | `--faults kill-in-schema-changes,cut-off-in-schema-changes,power-all-in-schema-changes,switchover,power-minority,pause` | B3 B15 D7 D15 D16 D26 D28 |
| mariadb | 3 | 13 | 150 | `--faults power-in-turn-in-schema-changes,kill-in-a-rebuild,kill-successors` | B10 B15 D26 D28 |
| mariadb | 3 | 14 | 150 | `--lease 0.3` | B15 D26 D28 |
| mariadb | 3 | 18 | 60 | `--faults failed-sync` | B1 B3 B4 B6 B7 B15 B16 D1 D7 D15 D26 D35 D37 D38 |
| mariadb | 3 | 20 | 60 | `--faults restart,pause,no-majority,old-disk,kill` | B15 D26 |
| mariadb | 3 | 23 | 170 | `--faults failed-sync,power-in-turn-in-schema-changes,power-minority --without savepoints` | B15 D26 D28 |
| mariadb | 5 | 24 | 200 | `--without failed-sync` | B15 D26 D28 |
| mariadb | 3 | 25 | 330 | `--without failed-sync` | B13 B14 B15 D26 D28 |
| mariadb | 5 | 29 | 190 | `--without failed-sync` | B3 B13 B14 B16 B17 D28 D35 D37 |
| mariadb | 3 | 30 | 40 | `--faults kill,switchover` | B15 D26 |
| rowstore | 3 | 102 | 240 | | B14 |
| mariadb | 3 | 103 | 300 | `--without failed-sync` | B13 B14 B15 D26 D28 |
| rowstore | 3 | 3215 | 360 | `--lease 3` | B13 B14 |
| mariadb | 3 | 4101 | 300 | `--without failed-sync` | B3 B13 B15 D7 D15 D16 D26 D28 D37 |
| rowstore | 3 | 4102 | 220 | | none |
| rowstore | 5 | 4103 | 220 | | none |
| mariadb | 5 | 4118 | 200 | `--without failed-sync` | B15 D26 D28 |

| cause | broke |
|---|---|
| MariaDB: a failed sync rolled an acknowledged commit back on the primary | B1, B3, B7, B10, B16, B17, D35, D38 and what follows from them |
| MariaDB: a cascade was lost beside a copy of its child table | B3, D7, D15, D16, D37 |
| A slow follower held up a failover, once for over 30 s | B13, B14, B17 |
| MariaDB: the ID of a failed `CALL` read `committed` | B15 |
| MariaDB: `COMMIT RELEASE` got no answer | D26 |
| MariaDB: a recovering member said 1049, and gave its role as bytes | D28 |

## At da5c29de: the hostile faults

Many of these end that build's cluster, so they were played a few at a time, with `--faults`.
Most runs on MariaDB were `--without 'retry,kill inside,call notes,release'`, and the short ones also without `schema` and `backup`. D28 broke in most of them, as above, and is left out here.

| engine | members | seed | faults | broken |
|---|--:|--:|---|---|
| rowstore | 3 | 4107 | `hostile` | B1 B4 B15 D70 (`removed-member-leads-alone`), D17 (`delete-by-a-double`), B7\* |
| rowstore | 5 | 4125 | `hostile` | B1 B4 B15 D17 D70, as above |
| rowstore | 3 | 4122 | those of the README's first record for `doctor.py` | D17 |
| mariadb | 3 | 4105 | both `denied-`, both `removed-`, `functions-in-views`, `refused-replace`, `drop-of-a-hidden-sequence`, `reader-writes`, `delete-by-a-double`; with `retry` and `kill inside` | D72 (both `denied-`, `functions-in-views`); D12 (the sequence); D12 D19 (`refused-replace`); B1 B4 B15 D70 (`removed-member-leads-alone`); B4 D1 D20 D23 (half payments), and so B3 B5 B7\* B10 D7 D10 D15 D16 D18 D60 D64 |
| mariadb | 3 | 4109 | `kill-all-in-locked-alters` | B16 B17 D35 |
| mariadb | 3 | 4111 | `odd-commands`, `cursor-loop`, `child-beside-a-cascade` | D36 (the first two); B3 D15 D37 D55 (the third) |
| mariadb | 3 | 4112 | `versioned-comments` | B3 D55 D72 |
| mariadb | 3 | 4112 | `set-statement` | B16 D35 D36 |
| mariadb | 3 | 4112 | `wide-key` | B3 D36 D55 |
| mariadb | 3 | 4112 | `deep-expression` | B16 B17 D35 D36 |
| mariadb | 3 | 4112 | `grant-proxy` | B3 B16 B17 D35 D37 |
| mariadb | 3 | 4113 | `planted-row-beside-a-rebuild`, `reader-writes` | B3 D37 D50 |
| mariadb | 3 | 4115 | `column-assigned-twice` | B3 B16 B17 D19 D35 D37 |
| mariadb | 3 | 4115 | `databases-named-like-files` | B16 B17 D35 D37 D60 D64 |
| mariadb | 3 | 4121 | `refused-replace`, `planted-row-beside-a-rebuild`; with calls and `release` | B3 B15 D12 D19 D26 D37 D50 |
| mariadb | 5 | 4123 | `planted-row-beside-a-rebuild`, `removed-member-leads-alone`, `reader-writes` | B1 B4 B15 D70 |

\* The check went on copying the log of a removed member, and compared that too. It no longer does.

`reader-writes` and `removed-member-returns` broke nothing. From seeds 4121 and 4122, `doctor.py` caught 79 of 79 spoiled records, and saw every verdict say `BROKEN`.

One run was on a trial build: da5c29de with early forms of the fixes for schema changes without a result, for cascades, for 1205 and for stored functions.
On MariaDB with three members and seed 4117, `--without 'kill inside,call notes,release'`, it played both `denied-`, `child-beside-a-cascade`, and kills, cuts and power cuts in schema changes.
Only D28 broke. Three rebuilds of a former primary were excused.

## After the fixes

Three runs at a time shared 16 cores, beside CI, at a load average of up to 104. No run was repeated, and each played its whole deck.

| engine | members | seed | seconds | options | longest gap | broken |
|---|--:|--:|--:|---|--:|---|
| mariadb | 3 | 503 | 400 | `--without hostile` | 11.32 s | B13 B14 B15 D26 D28, D37\* |
| mariadb | 5 | 503 | 400 | `--without hostile` | 0.85 s | B15 D26 D28, D37\* |
| mariadb | 3 | 505 | 330 | `--faults hostile` | 0.24 s | B15 D26 D28 |
| mariadb | 5 | 505 | 330 | `--faults hostile` | 0.76 s | B15 D26 D28 |
| rowstore | 3 | 501 | 360 | | 6.48 s | B14 |
| rowstore | 5 | 501 | 360 | | 0.94 s | none |
| mariadb | 3 | 503 | 120 | `--faults kill-in-a-rebuild --without hostile` | 1.71 s | B14 B15 D26 D28 |
| mariadb, at da5c29de | 3 | 503 | 120 | the same | 2.68 s | B14 B15 D26 D28 |

\* The verdicts excused this at the time. They now call it broken.

No acknowledged commit was lost, and all members ended with the same rows. The last two runs were made to trace the second cause below.

| cause | broke |
|---|---|
| A follower of three with a slow disk held up a failover: 8.10 and 11.32 s on MariaDB, and 6.48 s on the row store | B13, B14 |
| MariaDB: the only replica that could take over had paused, to make a checkpoint for a third member. It got the lease, and lost it before it caught up. That took 1.38 s in the first run. In the last two it took over 1.1 s in 2 and 3 of 17 kills, so it is not new | B14 |
| MariaDB: the ID of a failed `CALL` read `committed` | B15 |
| MariaDB: `COMMIT RELEASE` got no answer | D26 |
| MariaDB: a recovering member said 1049, and gave its role as bytes | D28 |
| MariaDB: a former primary had finished a schema change that became void, and was rebuilt: 3 times with three members, and 4 with five. Status named a dispute meanwhile. A cut link was enough, and so was a plain `ALTER TABLE`. **This came with the fix for D72** | D37 |

One more gap was over the lease and not judged: 2.48 s after a power cut on MariaDB, while a sync took 0.36 s.

The check excused more here than in the first runs above, so the two long plain records of MariaDB were also judged by its former rules.
Those add D37 and B3 for the rebuilds and their disputes, and B15 and D22 for 17 IDs that read `void` where they expect `aborted`. None of those changes took effect.

| what is excused | what it hid here | what it could hide |
|---|---|---|
| The rebuild of a former primary after a void change | D37, as above. Each of the seven alarms named the void change | Any other alarm of that member, and any dispute, until the cluster is well. The reason is not read |
| `void` or `aborted` for such a change | nothing | An ID that goes from one to the other, since it is not asked for again |
| An exit after a failed sync, until the member is well | nothing: D38 asks for the exit | A second exit, for another cause |
| Later alarms after a crash in the middle of a change | nothing: each such alarm named that crash itself | Another rebuild of that member before the cluster is well. A difference in status still counts |
| 1235 and its like for `COMMIT RELEASE` or `CALL`, and a status of its own for a call's ID | nothing: no such answer came | D15, D25 and D26, on a build that refused them all |

### On the build with the last mends

Two more runs, one after the other, on eight cores beside CI, at a load average of up to 28. Each was made once, and a rebuild after a void change was no longer excused.

| engine | members | seed | seconds | options | longest gap | broken |
|---|--:|--:|--:|---|--:|---|
| mariadb | 3 | 601 | 300 | `--without hostile` | 9.26 s | B14 B15 D26 D28 |
| rowstore | 3 | 603 | 200 | | 0.75 s | none |

No acknowledged commit was lost, and all members ended with the same rows. MariaDB played its whole deck. The row store's time ran out before `kill`, `power-all-and-vouch`,
`slow-follower-and-kill` and `replace`, so it did not meet the fault that broke B14 above. Each cause is among the README's known issues.

| cause | broke |
|---|---|
| A follower of three with a slow disk held up a failover for 9.26 s. Every other gap was under a second | B14 |
| The ID of a failed `CALL` read `committed` | B15 |
| `COMMIT RELEASE` got no answer | D26 |
| A recovering member said 1049, and gave its role as bytes | D28 |

D37 held, but that issue is still open: no former primary happened to keep a void change. Five rebuilds after a crash in the middle of a schema change were excused, as `docs/using/mariadb.md` allows.

### At 27a8203f

Two or three runs at a time, beside builds. The load average was 75 to 116 during most of MariaDB's runs, and 37 to 85 during the row store's.

| engine | members | seed | seconds | options | faults played | longest gap | broken |
|---|--:|--:|--:|---|--:|--:|---|
| mariadb | 3 | 701 | 200 | | 14 of 58 | 1.88 s | B15 D26 D28 |
| mariadb | 5 | 703 | 200 | | 22 of 58 | 1.01 s | B15 D26 D28 |
| rowstore | 3 | 705 | 200 | | none | | no verdict: the run failed in its setup |
| rowstore | 3 | 705 | 200 | the same, started again | 35 of 43 | 4.85 s | B14 |
| rowstore | 5 | 707 | 200 | | 37 of 43 | 0.77 s | none |
| mariadb | 3 | 709 | 120 | `--faults`: the four `-in-schema-changes`, both `denied-`, and `kill-all-in-locked-alters` | 2 of 7 | 0.62 s | B15 D26 D28 |
| mariadb | 3 | 711 | 150 | `--faults`: the four `-in-schema-changes` | all, 15 in sum | 1.18 s | B15 D26 D28 D37 |

No acknowledged commit was lost, and all members ended with the same rows. Seed 711 was added because the time of 709 ran out before any of those four faults.

| cause | broke | among the README's known issues |
|---|---|---|
| A follower of three with a slow disk held up a failover for 4.85 s | B14 | yes |
| The ID of a failed `CALL` read `committed` | B15 | yes |
| `COMMIT RELEASE` got no answer | D26 | yes |
| A recovering member gave its role as bytes, and in seeds 709 and 711 said 1049 | D28 | yes |
| Seed 711: a `CREATE TABLE` got 1005, an I/O error, 5 ms after a power cut had begun to shut that disk down. Its ID read `aborted`, and it took no effect. The check means to excuse such errors, but does not for schema changes | D28 | no: the gap is in the check, which was left as it is |
| A former primary had finished a schema change that became void, and was rebuilt: after 3 of 4 cuts, and after 1 of 3 kills, which was of its log node alone | D37 | the cut is. The kill has the same cause, and is not named |

- **No run played its whole deck.** 22 faults met MariaDB in no run, among them `failed-sync`, `power-all`, `pause`, `empty-disk` and `planted-row-beside-a-rebuild`. `kill` and `deep-expression` never met the row store.
- In the run that failed, the primary handed over 2 s after its start, with no fault, because "its log's disk is slow". The setup does not retry the 1290 that it then got. Whether that disk was slower than the others is not known.
- Four gaps on MariaDB were over the lease and not judged, since no core was idle: 1.86 and 1.88 s after kills, and 1.14 and 1.18 s after cuts in schema changes.
- Eight rebuilds after a crash in the middle of a schema change were excused, seven of them in seed 709. No power cut cost a primary its rows for a void change, in nine that came amid schema changes.
- In seed 711 `synod load` got an I/O error (1030) as it read its payments back, about when the last power cut came. So its own books were not checked there. The recording clients' were.

## With the fixes of parts 2 to 4

Three runs at a time, and four during the last three of the table. The load average was 49 to 143, and mostly over 100. Each run was made once.

| build | engine | members | seed | seconds | faults played | longest gap | broken |
|---|---|--:|--:|--:|---|--:|---|
| with the fixes | mariadb | 3 | 811 | 960 | all 58, 92 in sum | 2.87 s | B14 D37 |
| with the fixes | mariadb | 5 | 813 | 960 | all 58, 83 in sum | 1.53 s | D28 D37 |
| with the fixes | rowstore | 3 | 815 | 400 | all 43, 70 in sum | 2.54 s | none |
| with the fixes | rowstore | 5 | 817 | 400 | all 43, 63 in sum | 0.97 s | none |
| with the fixes | mariadb | 3 | 823 | 100 | `kill-successors` and `cut-off-in-schema-changes`, 13 in sum | 1.74 s | B14 D37 |
| 27a8203f | mariadb | 3 | 823 | 100 | the same, 11 in sum | 1.96 s | B14 B15 D26 D28 D37 |
| 27a8203f | mariadb | 3 | 821 | 200 | `kill-in-large`, `bridge-and-kill` and `kill-in-schema-changes`, 26 in sum | 1.20 s | B14 B15 D26 D28 D37 |

No acknowledged commit was lost, and all members ended with the same rows. The last three runs were made to trace the first four.

| cause, all on MariaDB | broke | at 27a8203f too |
|---|---|---|
| A former primary had finished a schema change that became void, and was rebuilt: 4, 3 and 2 times. At least three came after a kill of both its processes | D37 | Yes, after cuts and a kill of the log node. After a kill of both it was not seen |
| A cut amid schema changes stopped writes for 1.12 to 1.13 s, three times. In the one that was traced, the new primary had its lease after 0.69 s, and took 0.43 s more to call the open change void | B14 | Yes: 1.14 and 1.87 s |
| Three primaries were killed in turn, and writes stopped for 1.36 to 1.66 s, three times. In the one that was traced, all three stores had gone within a second, and the first was still starting | B14 | Yes: 1.96 s |
| Seed 813: one `CALL` got 1030, an I/O error, 29 ms after a power cut had begun to shut that disk down. Its ID read `aborted`, and it took no effect. The check means to excuse such errors, but does not for writes, and was left as it is | D28 | Its like, in seed 711 |

- A follower of three at 400 ms a sync stopped writes for 2.48 and 2.54 s on the row store, and for 2.56 and 2.87 s on MariaDB. The cores were too busy for a verdict, but B14 does not hold there.
  Seven more gaps of the two long runs on MariaDB, of up to 1.53 s, were over the lease and not judged.
- D26 is judged only far from any fault or `KILL`, which left two cases in the long runs. In all, 4,889 `COMMIT RELEASE` said OK there. Thirteen committed without an answer: twelve during a fault, and one at a `KILL`.
- 41 alarms after a crash in the middle of a schema change were excused in those two runs, as `docs/using/mariadb.md` allows. Most came in `kill-all-in-locked-alters`.

**Excuses that were taken back.** A call's ID may no longer give a status of its own. `COMMIT RELEASE` and a `KILL` inside a transaction may no longer get 1235 or its like.
The four long records were judged with and without that, to the same verdicts. The two calls that commit after a `ROLLBACK` may still get 1235, and no other refusal.
The other three excuses of the table above stay.

**The first version of the check** also judged the four long records. It finds nothing on the row store. On MariaDB it adds:

| it calls broken | for |
|---|---|
| D28 | 1235 for those two calls, 11,093 times. Neither ever commits now, though the one that tries again did at 27a8203f. That is [the cost of a fix](bugs/id-before-a-call-says-committed.md) |
| D28 | 1969, which a client asks for by `max_statement_time`. That version had no such client |
| B15, D22 | 20 schema changes whose IDs read `void`, where it expects `aborted`. None took effect |
| B3, D37 | The disputes over void changes, and the rows that the check itself plants, of which that version does not know |

## After the last fixes

The build has the later fixes of snapshots and `synod_position()`, denied logins, starts after a crash, and the comparison of backups.
Two runs at a time, beside CI, at a load average of about 20 to 50. Each run was made once, and the check was not changed.

| engine | members | seed | seconds | faults played | longest gap | broken |
|---|--:|--:|--:|---|--:|---|
| mariadb | 3 | 911 | 900 | all 58, 102 in sum | 2.48 s | B14 D37 |
| rowstore | 3 | 913 | 360 | all 43, 69 in sum | 2.46 s | none |
| mariadb | 5 | 915 | 480 | 54 of 58 | 1.10 s | D28 D37 |

No acknowledged commit was lost, and all members ended with the same rows. Seed 915 did not get to `power-all-and-vouch`, `kill-in-large`, `wide-key` and `drop-of-a-hidden-sequence`.

| cause, all on MariaDB | broke | among the README's known issues |
|---|---|---|
| A former primary had finished a schema change that became void, and was rebuilt: 3 times in seed 911, and 6 in seed 915 | D37 | yes |
| Seed 911: a follower of three at 400 ms a sync stopped writes for 2.44 and 2.48 s, with cores to spare | B14 | yes |
| Seed 911: a kill just after 100,000 rows stopped writes for 1.13 s. The new primary had its lease after 0.07 s, and 0.84 s later called an open schema change void and took writes. Probably it was still applying those rows, which its output does not show | B14 | in part: a failover amid schema changes is, and so is one after 100,000 rows with 20 indexes |
| Seed 915: a `CREATE TABLE` got 27, a failed sync, 4 ms after a power cut had begun to shut that disk down. Its ID read `aborted`, and it took no effect | D28 | no: it is the check's own gap, as in seed 711 |

- Three gaps were over the lease and not judged, since the cores were busy: 2.46 s beside the slow follower on the row store, and in seed 911 1.23 s at a cut and 1.49 s after kills in turn.
- The workload does not show [the rows that a `FULLTEXT` index hides after a crash](bugs/fulltext-hides-rows-after-a-crash.md). That was found by hand in this build.

## At c933f687

Four to seven runs at a time, beside builds and tests. The load average was 55 to 330, mostly about 200, and next to no core was idle. **So no gap over the lease was judged for B14.**
The first four were meant to play their whole decks, and only one did. The others were added for what those left out.

| engine | members | seed | seconds | faults played | longest gap | broken |
|---|--:|--:|--:|---|--:|---|
| mariadb | 3 | 1021 | 900 | 35 of 58. It ends when the cluster is not well in time | 2.76 s | B16 D35 D37, D15\*, D28† |
| mariadb | 5 | 1023 | 900 | 27 of 58 | 1.47 s | D37, D15\* |
| rowstore | 3 | 1025 | 360 | all 43 | 3.55 s | none |
| rowstore | 5 | 1027 | 360 | 40 of 43 | 2.27 s | none |
| mariadb | 3 | 1029 | 390 | 17 that 1021 lacks | 3.82 s | D15 |
| mariadb | 5 | 1031, 1033 | 390 | 2 and 5 begun | | no verdict: both were stopped, to spare the machine |
| rowstore | 5 | 1035 | 45 | none | | no verdict: its setup lost a connection, when the leader heard no majority |
| rowstore | 5 | 1035 | 35 | the three that 1027 lacks | 1.16 s | none |
| mariadb | 5 | 1037 | 70 | 6 that 1023 lacks | 0.16 s | D15 |

\* When judged again, without the excuse for it. † Only before the check was mended.

No acknowledged commit was lost, and all members ended with the same rows. `kill`, `bridge-and-kill` and `kill-in-large` met MariaDB in no run with a verdict. In seed 1021 the books of `synod load` were not checked.

| cause, all on MariaDB | broke | among the README's known issues |
|---|---|---|
| After `kill-in-a-rebuild` a member took about 110 s to serve again: 31 s for a checkpoint of 195 MB, and 49 s to start and catch up. It needed no help. This was not tried on a quiet machine | B16, D35 | no |
| A former primary had finished a schema change that became void, and was rebuilt: 2 times in seed 1021, and 5 in seed 1023 | D37 | yes |
| A procedure that rolls back and tries again under its caller's ID got 1235 | D15 | yes |
| A `CALL` got 1030, an I/O error, 44 ms into a power cut, and took no effect | D28 | no: it was [the check's mistake](fault-test-changes.md#the-outside-check-takes-an-io-error-in-its-own-power-cut) |

Among the gaps that were not judged are some whose causes the README does not name. On the row store: 3.55 and 2.27 s at a kill after 100,000 rows, and 2.54 s for a store cut from its log node. On MariaDB: 2.43 s at a switchover.

**The excuses that the first version of the check lacks** were held against the promises' words. That version also judged seeds 1021 and 1023. All that it adds is of the kinds in the first five rows.

| excuse | do the words allow it? |
|---|---|
| 1235 for a call that notes its failed payment | Yes. Had it committed the note, `committed` would break B15 and `aborted` D25 |
| 1235 for a call that tries again | **No.** D15 promises MariaDB's SQL, and no other promise forces this refusal. It now breaks D15 |
| 1969 for a client that has set `max_statement_time` | Yes, as D30's deadline. It must have committed nothing |
| `void` for a schema change that took no effect | By B15 and D22, yes. But at da5c29de `void` meant an operator's ruling, and the check still does not ask twice whether it is final |
| Disputes over a void change do not count for B3, and alarms beside a planted row for nothing | Yes. The first break D37, and a fault explains the second. The rows are compared all the same |
| An exit after a failed sync, until the member is well | Yes: D36 allows it and D38 demands it |
| Later alarms after a crash in the middle of a schema change | Only those of that rebuild. It is wider than D37, but hid nothing in seeds 1021 and 1023. Neither version asks whether the change was a plain one, which D37 protects |
| Any error for a hostile request, and a member that does not answer a look | Wider than D28, but only in scenes that the first version does not have |

## With the fixes that followed c933f687

Up to four runs at a time, beside builds and tests. The load average was 50 to 200, and the cores were busy at every gap over the lease. **So none of those was judged for B14.** Each run was made once, and the check was not changed.

| engine | members | seed | seconds | faults played | longest gap | broken |
|---|--:|--:|--:|---|--:|---|
| mariadb | 3 | 1101 | 900 | all 58, 71 in sum | 4.64 s | D37 |
| mariadb | 5 | 1103 | 900 | 56 of 58 | 1.16 s | D37 |
| mariadb | 5 | 1111 | 170 | the last seven of that deck, with the two that it lacks, 12 in sum | 1.54 s | none |
| rowstore | 3 | 1105 | 360 | all 43, 44 in sum | 4.54 s | none |
| rowstore | 5 | 1107 | 360 | 42 of 43 | 1.26 s | none |
| rowstore | 5 | 1113 | 10 | `kill-router`, which 1107 lacks | | none |
| mariadb, by the first version of the check | 3 | 1109 | 200 | 25 of 37 | 2.89 s | B3 B15 D22 D37 |
| mariadb, `--rate 200` | 3 | 824 | 150 | `power-all-in-schema-changes`, 19 times | | D28 |
| the same, at c933f687 | 3 | 824 | 150 | the same, 18 times | | D15 D28, both for a call's 1235 |

No acknowledged commit was lost, and all members ended with the same rows. Every fault met each of its engines, with three members and with five. D15 held: no call got 1235 with the fixes.

| cause, all on MariaDB | broke | among the README's known issues |
|---|---|---|
| A former primary had finished a schema change that became void, and was rebuilt: 3 times in seed 1101, 5 in 1103 and once in 1109 | D37. By the first version also B3, for the dispute in status | yes |
| Four schema changes that took no effect read `void`, where the first version expects `aborted`. That is so at c933f687 too | B15 and D22, by that version alone | no: [their words allow it](#at-c933f687) |
| Seed 824: two requests in a power cut got 1146 and 29 | D28 | no: it is the check's mistake |

**Errors in a power cut.** The check shuts a disk down while its server still runs, and excuses errors until that member boots. Both requests were under way within 70 ms of the shutdown, on connections to servers that were then unplugged and killed.
Their answers came 0.7 and 0.8 s after the boot, probably as the kernel sent them again, and so missed the excuse.
Two earlier runs of this seed broke D28 with 3 and with 1030, under a check that did not yet excuse I/O errors for writes and schema changes. Neither error came again, and those records were not found.
A stock server without Synod, cut in the same way 73 times amid schema changes, gave 3, 1030 and 1146 too. Its 3 always said "Input/output error", and its 1030 never did, so that one could still raise a false alarm.

- The longest gaps were on MariaDB 4.64 s for primaries killed in turn, and on the row store 4.54 s at a kill after 100,000 rows. The README does not name the second cause. Beside a slow follower they were 2.9 to 3.1 s.
- Rebuilds after a crash in the middle of a schema change were excused: 8 in seed 1101, 12 in 1103, 22 in 1111, and in seed 824 five, against four at c933f687. In seed 1111 `kill-all-in-locked-alters` cost up to four of five members their rows at once.
- The ID of a call that notes its failed payment now reads `unclear`. Both versions of the check accept that, since B15 leaves out a call of several transactions.

## With the late fixes that followed c933f687

Two runs at a time, beside CI, at a load average of about 40 to 80. Each was made once, and the check was not changed.

| engine | members | seed | seconds | faults played | longest gap | broken |
|---|--:|--:|--:|---|--:|---|
| mariadb | 5 | 1201 | 660 | all 58, 84 in sum | 1.04 s | D37 |
| rowstore | 5 | 1203 | 300 | all 43, 50 in sum | 0.79 s | none |
| rowstore | 3 | 1205 | 300 | all 43, 53 in sum | 2.89 s | B14 |

The gap of 2.89 s was a kill beside a follower of 400 ms a sync, which is a known issue. So are the two rebuilds of a former primary after a void schema change, which broke D37.
No acknowledged commit was lost, and all members ended with the same rows. Each run played every fault of its engine. MariaDB was not run with three members, and its run had no case for D2.

## At c73c8a10

Three runs at a time, beside other tests. The load average was 40 to 240, mostly about 190, **so B14 was seldom judged.** Each run was made once, and the check was not changed.

| engine | members | seed | seconds | faults played | longest gap | broken |
|---|--:|--:|--:|---|--:|---|
| mariadb | 3 | 7001 | 780 | all 58, 64 in sum | 2.49 s | B14 D37 |
| mariadb | 3 | 7010 | 480 | 47 of 58 | 1.13 s | D37 |
| mariadb | 5 | 7002 | 720 | 46 of 58 | 0.81 s | D37 |
| mariadb | 5 | 7011 | 240 | the 12 that 7002 lacks, 30 in sum | 0.83 s | none |
| mariadb | 5 | 7009 | 480 | 48 of 58 | 1.66 s | D28 D37 |
| rowstore | 3 | 7004 | 330 | all 43, 46 in sum | 2.49 s | none |
| rowstore | 5 | 7003 | 330 | all 43, 45 in sum | 0.91 s | none |
| mariadb, by the first version of the check | 3 | 7007 | 360 | all 37, 38 in sum | 2.53 s | B3 B15 D22 D37 |
| mariadb, the same | 5 | 7006 | 360 | 32 of 37 | 2.00 s | B3 B15 D22 D37 |
| rowstore, the same | 3 | 7005 | 240 | all 37, 45 in sum | 2.52 s | none |
| rowstore, the same | 5 | 7008 | 240 | 35 of 37 | 0.80 s | none |

No acknowledged commit was lost, and all members ended with the same rows. Every fault met each of its engines, with three members and with five.

| cause, all on MariaDB | broke | among the README's known issues |
|---|---|---|
| A former primary had finished a schema change that became void, and was rebuilt: 15 times in six runs | D37. By the first version also B3, for the dispute in status | yes |
| Seed 7001: a follower of three at 400 ms a sync stopped writes for 2.49 s, with cores to spare | B14 | yes |
| Eleven schema changes that took no effect read `void`, where the first version expects `aborted` | B15 and D22, by that version alone | no: [their words allow it](#at-c933f687) |
| Seed 7009: a request that began 82 ms after its member's disk was shut down got 29, an I/O error. The answer came 0.7 s after the boot, and so missed the excuse | D28 | no: it is the check's mistake, as in seed 824 |

Not judged were 2.1 to 2.5 s beside the slow follower, 1.1 to 2.0 s at a kill after 100,000 rows on MariaDB, and 1.72 s for primaries killed in turn.

**The promises that this check leaves out** were each tried by one-off scripts, which are not in the repository. They ran on both engines where a promise covers both, but D51 only on MariaDB.
D40 to D42 had a lease of 3 s, and D40 was held only to 10 s. These broke, and none was among the known issues. Each has since been fixed, and has a file in [the journal](bugs):

| cause | broke |
|---|---|
| A MariaDB replica that got SIGTERM in the last step of a copy never exited. So `member remove` failed in 2 of 16 runs, of which one was traced | D45 |
| While a primary's log node was frozen, its store passed `/health/primary` for nearly two lease periods beside its successor. The plain `/health` of a cut-off replica or log node passes too | D54 |
| `synod up` failed on a healthy cluster with `store.require_tls` | D55 |
| MariaDB's forbidden settings were let through as numbers, such as `transaction-isolation = 0` | D58 |

**The scripts of the bugs at da5c29de:** of 158, 151 showed no bug. Two show known issues: an `aborted` ID that turns `forgotten`, and statements that stop a binlog replica. One wants `member force` to go on from
a store that is ahead of its log, which [now takes `--adopt`](bugs/force-throws-away-the-survivors-commits.md). Three lacked a build of 4d1d0fb or an LZ4 plugin.
One could not set up since its function is now refused, and showed no bug without that function.

## With the merged fixes after c73c8a10

Four runs at a time, beside other tests. The load average was 30 to 140, mostly about 110, **so B14 was seldom judged.** Each run was made once, and the check was not changed.

| engine | members | seed | seconds | faults played | longest gap | broken |
|---|--:|--:|--:|---|--:|---|
| mariadb | 3 | 7101 | 600 | all 58, 64 in sum | 2.50 s | D37 |
| mariadb | 5 | 7102 | 600 | all 58 | 0.95 s | D37 |
| rowstore | 3 | 7104 | 330 | all 43, 50 in sum | 2.50 s | none |
| rowstore | 5 | 7103 | 330 | all 43, 59 in sum | 0.80 s | none |
| mariadb, by the first version of the check | 3 | 7105 | 330 | all 37, 51 in sum | 2.46 s | B3 B15 D22 D37 |
| rowstore, the same | 3 | 7106 | 240 | all 37, 49 in sum | 2.47 s | none |

No acknowledged commit was lost, and all members ended with the same rows. Both causes are as above: a former primary was rebuilt after a void schema change, three times in each run on MariaDB,
and seven changes that took no effect read `void`, which only the first version objects to.

Not judged were 2.5 s beside the slow follower, in every run with three members, and in seed 7101 also 1.26 s at a kill after 100,000 rows and up to 1.51 s for primaries killed in turn.
That seed's second `removed-member-leads-alone` was cut short: the removed member had lost its rows in the middle of a schema change, so it could not be forced.

**The scripts of the bugs at da5c29de** each gave the same verdict as at c73c8a10.

**A one-off script broke D52 on MariaDB,** as it does at da5c29de. A damaged page that a replay meets is taken for a record that does not fit. So the member was not rebuilt within 95 s
in a cluster of one, or with another of three down. With all three up it served after 6 s.

## After the last of those fixes

At baf12547. Two runs at a time, beside CI, so the machine was busy: the load average was about 20 to 50. Each run was made once, and the check was not changed.

| engine | members | seed | seconds | faults played | longest gap | broken |
|---|--:|--:|--:|---|--:|---|
| mariadb | 3 | 7201 | 480 | all 58, 67 in sum | 2.46 s | B14 |
| mariadb | 5 | 7202 | 480 | all 58, 59 in sum | 1.25 s | none |
| rowstore | 3 | 7204 | 240 | all 43, 44 in sum | 2.47 s | B14 |
| rowstore | 5 | 7203 | 240 | all 43 | 0.73 s | none |

No acknowledged commit was lost, and all members ended with the same rows. No fault was left unplayed, but MariaDB's runs had no case for D2.

B14 broke once on each engine, with cores to spare, at a kill beside a follower of three at 400 ms a sync. That is a known issue. The gap of 1.25 s, at a kill after 100,000 rows, was not judged, since next to no core was idle.

D37 held beside nine void schema changes, but that issue is still open. Rebuilds after a crash in the middle of a schema change were excused, as above, and so were two aborts of MariaDB on a failing disk.

## At cfbf7385

Two runs at a time, beside builds and tests. The load average was 10 to 130, mostly about 90, **so B14 was seldom judged.** Each run was made once, and the check was not changed.

| engine | members | seed | seconds | faults played | longest gap | broken |
|---|--:|--:|--:|---|--:|---|
| mariadb | 3 | 8101 | 600 | 49 of 58 | 2.11 s | D37 |
| mariadb | 3 | 8111 | 190 | the 9 that 8101 lacks, 15 in sum | 2.93 s | B14 D37 |
| mariadb | 5 | 8102 | 600 | 45 of 58 | 2.20 s | D28 D37 |
| mariadb | 5 | 8109 | 230 | the 13 that 8102 lacks, 20 in sum | 0.92 s | D37 |
| rowstore | 3 | 8104 | 280 | 42 of 43 | 2.55 s | none |
| rowstore | 3 | 8112 | 5 | `delete-by-a-double`, which 8104 lacks | | none |
| rowstore | 5 | 8103 | 280 | all 43, 44 in sum | 0.98 s | none |
| mariadb, by the first version of the check | 3 | 8105 | 340 | all 37, 38 in sum | 2.45 s | B3 B14 B15 D22 D37 |
| rowstore, the same | 3 | 8107 | 230 | all 37, 45 in sum | 2.48 s | none |

No acknowledged commit was lost, and all members ended with the same rows. Every fault met each of its engines, with three members and with five.

| cause, all on MariaDB | broke | among the README's known issues then |
|---|---|---|
| Seed 8102: in a power cut a `CREATE TRIGGER` got 1142, "this session's account has been dropped or renamed". A query of Synod's own had met an I/O error, and one that fails after it has named its columns was taken for one without rows | D28 | no |
| A former primary had finished a schema change that became void, and was rebuilt: 13 times in five runs | D37. By the first version also B3, for the dispute in status | yes |
| A follower of three at 400 ms a sync stopped writes for 2.45 and 2.51 s, with cores to spare | B14 | yes |
| Nine schema changes that took no effect read `void`, where the first version expects `aborted` | B15 and D22, by that version alone | no: [their words allow it](#at-c933f687) |

Not judged were 2.5 to 2.9 s beside the slow follower, 1.1 to 2.2 s at a kill after 100,000 rows, and on MariaDB up to 2.11 s at other kills and cuts.

**By hand, the first cause also broke D50 and D55,** as it does at da5c29de: `synod verify` passed on a sole member with a damaged table, which it took for empty.
It also let an `ALTER TABLE` with an unrepeatable default past its check, which then failed at the same page.

One-off scripts found nothing else. On both engines they tried D4, D32, D48, D54, D57 with da5c29de but short of `finish-upgrade`, D63, `verify` in D62, and the old IDs of D65.

## At 5ed2acbe

Three runs at a time, beside CI. The load average was about 30 to 105. Each run was made once, and the check was not changed.

| engine | members | seed | seconds | faults played | longest gap | broken |
|---|--:|--:|--:|---|--:|---|
| mariadb | 3 | 8201 | 600 | all 58, 69 in sum | 2.46 s | B14 D28 D37 |
| mariadb | 5 | 8202 | 660 | all 58, 66 in sum | 1.01 s | D37 |
| rowstore | 3 | 8204 | 280 | all 43, 51 in sum | 2.46 s | B14 |
| rowstore | 5 | 8203 | 260 | all 43, 46 in sum | 0.77 s | none |
| mariadb, by the first version of the check | 3 | 8205 | 340 | all 37, 39 in sum | 2.44 s | B3 B14 B15 D22 D37 |
| rowstore, the same | 3 | 8206 | 230 | all 37, 43 in sum | 2.49 s | B14 |

No acknowledged commit was lost, and all members ended with the same rows. MariaDB's runs had no case for D2. One gap was not judged: 1.47 s for primaries killed in turn, in seed 8205.

| cause | broke | among the README's known issues then |
|---|---|---|
| Seed 8201: 3 ms into a power cut an `UPDATE` got 1146, "doesn't exist", for a table that had just got a trigger. Its transaction committed nothing | D28 | no |
| Seed 8205: a kill after 100,000 rows stopped writes for 1.43 s, with 25% of the cores idle. The first successor lost its lease before it had caught up | B14 | in part: only for long indexes or starved replicas |
| A follower of three at 400 ms a sync stopped writes for 2.44 to 2.49 s, in every run with three members | B14 | yes |
| MariaDB: a former primary had finished a schema change that became void, and was rebuilt: 10 times in three runs | D37. By the first version also B3, for the dispute in status | yes |
| MariaDB: nine schema changes that took no effect read `void`, where the first version expects `aborted` | B15 and D22, by that version alone | no: [their words allow it](#at-c933f687) |

**The 1146 repeats by hand,** as it does at da5c29de: a sole member gets a trigger on a table, its disk is shut down, and the table is read. If it was read once before the shutdown, the answer is right.
It has since been [fixed](bugs/failed-disk-denies-a-table.md), in 110cb577.

**The scripts of the bugs at da5c29de:** of 158, 152 showed no bug. One shows a known issue, the statements that stop a binlog replica, and one wants `member force` to go on without `--adopt`.
The same four as at c73c8a10 could not set up: three lacked a build of 4d1d0fb or an LZ4 plugin, and one's function is now refused.

## At 110cb577

Four runs at a time, each made once, at a load average of about 10 to 60. **They were short, and did not play the whole deck.**

| engine | members | seed | seconds | faults played | longest gap | broken |
|---|--:|--:|--:|---|--:|---|
| mariadb | 3 | 8301 | 170 | 26 of 58 | 1.25 s | B14 |
| mariadb | 5 | 8302 | 170 | 18 of 58 | 0.78 s | none |
| rowstore | 3 | 8303 | 170 | 28 of 43 | 0.79 s | none |
| mariadb | 3 | 8304 | 120 | only `power-in-turn-in-schema-changes`, 17 times | not measured | none |

No acknowledged commit was lost. In seed 8301 a kill after 100,000 rows stopped writes for 1.25 s, with 34% of the cores idle.

**By hand, the fix of the 1146 holds in part.** None of 25 statements on missing tables, views and databases, or with long or odd names, got 1040. With a definition that cannot be opened, `SELECT` and `UPDATE` get 1040.
But `DESCRIBE`, `SHOW COLUMNS`, `SHOW INDEX` and `CREATE TABLE ... LIKE` still say 1146, a view of the table says 1356, and `information_schema` leaves it out.

**By hand, D15 broke,** as it does at da5c29de. If the primary cannot look up a table's `.TRG` file as it opens the table, it commits inserts without their trigger, and goes on doing so after the fault has ended.
All members get those rows. A link to itself shows it, and so does an `EIO` injected into `access`. Without the fault the trigger runs. No run of the check showed it. It has [since been fixed](bugs/failing-disk-hides-a-trigger.md).

## At 575cbd70 and 7aa95c17: before early commit

Two ran at a time, each on four cores of a busy 32-core machine, at a load average of about 30 to 170. **All had `--lease 3`, so they do not show that a failover takes under a second.**
Each run was made once, and the check was not changed. Each played every fault of its engine, the hostile ones too: 58 on MariaDB, and 43 on the row store.

| build | engine | members | seed | seconds | faults in sum | acknowledged writes | longest gap | broken |
|---|---|--:|--:|--:|--:|--:|--:|---|
| 7aa95c17 | mariadb | 3 | 9202 | 690 | 63 | 61,512 | 3.69 s | B14 D37 |
| 7aa95c17 | mariadb | 5 | 9201 | 740 | 86 | 40,993 | 2.22 s | D37 |
| 7aa95c17 | rowstore | 3 | 9203 | 290 | 46 | 54,621 | 2.87 s | none |
| 7aa95c17 | rowstore | 5 | 9204 | 320 | 48 | 52,661 | 2.14 s | none |
| 575cbd70 | mariadb | 3 | 9101 | 900 | 86 | 63,183 | 2.81 s | D28 D37 |
| 575cbd70 | mariadb | 5 | 9102 | 900 | 73 | 44,186 | 2.34 s | D37 |
| 575cbd70 | rowstore | 3 | 9104 | 420 | 67 | 57,757 | 2.71 s | none |
| 575cbd70 | rowstore | 5 | 9103 | 420 | 64 | 64,061 | 2.06 s | none |

No acknowledged commit was lost, no read or lookup was wrong, and all members ended with the same rows. The writes are the recording clients'. `synod load` made 300 payments a second beside them.

| cause, all on MariaDB | broke | a [known issue](../README.md#known-issues) |
|---|---|---|
| A former primary had finished a schema change that became void, and was rebuilt: 2, 3, 7 and 4 times, in the table's order | D37 | yes |
| Seed 9202: a kill beside a follower of three at 400 ms a sync stopped writes for 3.69 s, with 55% of the cores idle | B14 | yes |
| Seed 9101: 0.1 s into `failed-sync` a `CREATE TABLE` got error 27, MariaDB's own for a sync that has failed. It took no effect, its ID read `aborted`, and the store exited | D28 | no. The check excuses that error only in a power cut, and was left as it is |

- The slow follower cost 2.5 to 2.9 s in the other runs with three members. That is within this lease, and would not be within the default one.
- 8 to 12 alarms in each run on MariaDB came after a crash in the middle of a schema change, and were [excused](../tests/outside/README.md#how-to-read-it).
- PostgreSQL was not run: this check did not speak its protocol.

## At 46296382, 3394f2f1 and d62ee45d

Up to four ran at a time, on six cores of a crowded 32-core machine. **All had `--lease 3`, so they do not show that a failover takes under a second.** Each run was made once.
The writes are the recording clients'. `synod load` was asked for 300 payments a second beside them.

| build | engine | members | seed | seconds | kinds of fault | load average | acknowledged writes | longest gap | broken |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| **d62ee45d** | mariadb | 3 | 9401 | 870 | 61 of 61 | 52-114 | 16,698 | 2.63 s | D37 |
| **d62ee45d** | postgres | 3 | 9402 | 640 | 47 of 47 | 53-106 | 18,865 | 4.65 s | none |
| **d62ee45d** | postgres | 5 | 9405 | 540 | 45 of 47 | 58-127 | 15,454 | 2.91 s | D28 D37 |
| **d62ee45d** | rowstore | 3 | 9403 | 400 | 43 of 43 | 52-106 | 22,102 | 3.02 s | none |
| **d62ee45d** | rowstore | 5 | 9404 | 300 | 37 of 43 | 86-127 | 10,647 | 2.27 s | none |
| 3394f2f1 | postgres | 3 | 9305 | 560 | 45 of 47 | 135-453 | 9,784 | 4.46 s | none |
| 3394f2f1 | postgres | 5 | 9310 | 480 | 33 of 47 | 163-338 | 6,699 | 3.13 s | D28 |
| 3394f2f1 | postgres | 3 | 9311 | 60 | 1 of 2 | 190-232 | 3,158 |  | D53 |
| 3394f2f1 | postgres | 3 | 9312 | 35 | 4 of 4 | 205-250 | 2,635 | 2.30 s | none |
| 3394f2f1 | mariadb | 3 | 9306 | 100 | 5 of 5 | 135-179 | 1,588 | 2.06 s | none |
| 3394f2f1 | mariadb | 3 | 9307 | 110 | 3 of 3 | 199-246 | 1,695 | 2.13 s | D37 |
| 3394f2f1 | rowstore | 3 | 9309 | 300 | 41 of 42 | 199-453 | 12,271 | 4.95 s | none |
| 46296382 | mariadb | 3 | 9301 | 900 | 58 of 58 | 118-300 | 17,566 | 6.29 s | D28 D37 |
| 46296382 | mariadb | 5 | 9302 | 900 | 43 of 58 | 163-453 | 10,278 | 4.76 s | D37 |
| 46296382 | rowstore | 3 | 9303 | 420 | 43 of 43 | 111-214 | 17,768 | 3.94 s | none |

The runs of 46296382 used that commit's check, which had no builds and no reader port. These had further options:

| seed | options |
|--:|---|
| 9306 | `--faults builds,failovers-in-builds,crashes-in-builds,odd-commands,refused-replace`. A mistake in the check had every build refused |
| 9307 | `--faults builds,failovers-in-builds,crashes-in-builds` |
| 9309 | `--log-only 1` |
| 9311 | `--faults removed-member-returns,removed-member-leads-alone` |
| 9312 | `--faults cut-off-in-schema-changes,power-all,full-disks,pause-store-alone`. It took 125 s in all |

No acknowledged commit was lost, no read or lookup was wrong, and all members ended with the same rows. MariaDB with five members was not run on d62ee45d.

| cause | broke | a [known issue](../README.md#known-issues) |
|---|---|---|
| MariaDB: a former primary had finished a schema change that became void, and was rebuilt | D37 | yes |
| Seed 9301: a `CALL` that was sent just before a power cut got the server's own I/O error, 1030, and committed nothing. Its client read that 0.8 s after the member had booted | D28 | no. The check excuses that error only until the boot, and was left as it is |
| Seed 9405: after `power-in-turn-in-schema-changes`, one PostgreSQL server would not start, since a WAL location just before a segment's end belonged to an older timeline than the file it had last read. The member was rebuilt | D37 | yes |
| Seed 9405: a write got the server's own I/O error, 58030, in that power cut, and sent no `COMMIT` | D28 | no. The check could not tell which member was behind the router, and so did not excuse it |
| Seeds 9310 and 9405: early in the run, `CREATE DATABASE` got 55006, three times in all. No client had a session in `template1` | D28 | yes |
| Seed 9311: during `backup create`, and before any fault, the recording clients had no commit for 5.4 s. Status said `healthy`, with the advice that no replica keeps up | D53 | yes |

**Seven runs had a gap that would have broken B14 had the cores not been busy.** In five of them the longest followed a kill beside a follower of 400 ms a sync, which is a known issue.

## At 1c40fbd7 and 8c2fd81e

All ran on eight cores of a crowded 32-core machine, and those of 8c2fd81e one at a time. Of 1c40fbd7 up to six ran at a time. **That overloaded the cores, so B14 was seldom judged there, and none of those played a whole deck.** Each run was made once.
The writes are the recording clients'. `synod load` was asked for 300 payments a second beside them.

| build | engine | members | seed | lease | seconds | kinds of fault | load average | acknowledged writes | longest gap | broken |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| **8c2fd81e** | mariadb | 3 | 9601 | 1 s | 590 | 63 of 63 | 9-32 | 91,998 | 2.45 s | B14 |
| **8c2fd81e** | postgres | 3 | 9603 | 1 s | 440 | 49 of 49 | 35-55 | 38,481 | 5.00 s | B4 B14 D20 D30 |
| 1c40fbd7 | mariadb | 3 | 9501 | 1 s | 720 | 30 of 61 | 128-375 | 5,890 | 4.22 s | B14 |
| 1c40fbd7 | mariadb | 5 | 9502 | 3 s | 700 | 16 of 61 | 128-351 | 1,344 | 3.56 s | B16 D35 |
| 1c40fbd7 | postgres | 3 | 9503 | 1 s | 440 | 14 of 47 | 125-375 | 5,728 | 5.36 s | D60 D64 |
| 1c40fbd7 | postgres | 5 | 9504 | 3 s | 440 | 29 of 47 | 128-375 | 5,116 | 9.32 s | B11 D60 D64 |
| 1c40fbd7 | rowstore | 3 | 9505 | 1 s | 240 | 35 of 43 | 131-212 | 15,367 | 2.13 s | none |
| 1c40fbd7 | rowstore | 5 | 9506 | 3 s | 240 | 27 of 43 | 140-224 | 10,281 | 2.05 s | none |
| 1c40fbd7 | postgres | 3 | 9508 | 1 s | 150 | 7 of 7 | 163-270 | 4,580 | 1.23 s | D36 |
| 1c40fbd7 | mariadb | 3 | 9510 | 1 s | 90 | 2 of 2 | 261-351 | 1,459 |  | none |
| 1c40fbd7 | rowstore | 5 | 9511 | 1 s | 70 | 2 of 2 | 318-362 | 1,548 |  | none |
| 1c40fbd7 | postgres | 3 | 9515 | 1 s | 105 | 11 of 11 | 125-181 | 5,735 | 0.36 s | none |
| 1c40fbd7 | mariadb | 3 | 9517 | 1 s | 140 | 15 of 15 | 122-165 | 2,231 | 2.82 s | none |
| 1c40fbd7 | mariadb | 3 | 9519 | 1 s | 100 | 4 of 5 | 72-156 | 11,997 |  | none |

Seeds 9501 to 9506 used that commit's check, which had no orderly reboots. In 9508 and 9515 one reader on each member set `synod.strong_reads`, which the check did not yet do.
These had `--faults`:

| seed | faults |
|--:|---|
| 9508 | `orderly-reboots,spent-tokens,cut-off,cut-off-follower,no-majority,pause,switchover` |
| 9510, 9511 | `orderly-reboots,spent-tokens` |
| 9515 | `kill-follower,restart,kill-router,kill-server,power-minority,power-majority,power-all,power-all-and-vouch,failed-sync,power-all-in-schema-changes,delete-by-a-double` |
| 9517 | `kill,kill-all,kill-successors,restart,pause,power-all,power-all-and-vouch,damaged-log,lone-copy,full-disks,kill-in-schema-changes,power-all-in-schema-changes,child-beside-a-cascade,column-assigned-twice,delete-by-a-double` |
| 9519 | `grant-proxy,deep-expression,drop-of-a-hidden-sequence,planted-row-beside-a-rebuild,removed-member-leads-alone` |

No acknowledged commit was lost, no read had wrong rows, no lookup was wrong, and all members ended with the same rows.

| cause | broke | a [known issue](../README.md#known-issues) at that commit |
|---|---|---|
| Seeds 9601 and 9603: a kill beside a follower of three at 400 ms a sync stopped writes for 2.45 and 5.00 s, with cores to spare | B14 | yes |
| Seed 9603: the third of three primaries that were killed in turn, each while the last was restarting, cost 2.17 s, with 25% of the cores idle | B14 | yes |
| Seed 9603, once: a procedure rolled its payment back, committed a note of that, and was cancelled at its next statement. The client got 57014, which the check takes to mean that nothing in the request was committed. The ID rightly read `unclear` on every member. [PostgreSQL's page](../docs/using/postgres.md#functions) allows this, so the check is stricter than the manual here. It was left as it is | B4, D20, D30 | no |
| Seed 9501: a kill beside a follower of three at 400 ms a sync stopped writes for 4.17 s, with 28% of the cores idle | B14 | yes |
| Seed 9502: after `kill-in-a-rebuild` the rebuilt member took 108 s to catch up, and a second was also still behind after 90 s. That ended the run after 16 faults. The overload is the likely cause, but that was not shown | B16, D35 | no |
| Seeds 9503 and 9504: before any fault, `backup create` had copied the rows within about 10 s, but had not confirmed them when the check ended it after 180 s. The restore then refused the unconfirmed backup. In a trial of that step alone, seed 9513, confirming took 36 s. The cause is not known | D60, D64 | no |
| Seed 9504, once and before any fault: a replica behind the reader port gave position 28667. A read that was sent to the primary 29 ms later got 28666 from `synod_wait(0, 200)`, and then rows that were newer than both. B11's words concern one member, but the check also wants strong reads to be in order across members | B11 | no |
| Seed 9508: at an orderly stop of a replica, a PostgreSQL backend that was already exiting got the server's SIGQUIT. Synod's library panicked on a thread-local buffer that had been destroyed. ca411d67 has a fix, and seed 9603 had no panic | D36 | no |

Two scenes were cut short: `removed-member-leads-alone` in seed 9503, where the forced member did not serve in time, and `reader-writes` in seed 9504, where a login timed out.

## At 6a2f2d63 and 85e27797

All ran on eight cores of a crowded 32-core machine, two or three at a time, with a lease of 1 s. **So a gap over the lease was often not judged under B14.**
The writes are the recording clients'. `synod load` was asked for 300 payments a second beside them.

| build | engine | members | seed | seconds | kinds of fault | load average | acknowledged writes | longest gap | broken |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| 6a2f2d63 | mariadb | 3 | 9701 | 800 | 63 of 63 | 47-100 | 46,776 | 3.74 s | B3 B14 D37 |
| 6a2f2d63 | mariadb | 5 | 9702 | 1000 | 63 of 63 | 48-129 | 33,778 | 3.14 s | none |
| 6a2f2d63 | postgres | 3 | 9704 | 600 | 49 of 49 | 52-117 | 35,133 | 4.15 s | B4 B11 B14 D20 D30 |
| 6a2f2d63 | postgres | 5 | 9703 | 800 | 49 of 49 | 56-128 | 30,553 | 1.21 s | B11 D60 D64 |
| 6a2f2d63 | rowstore | 3 | 9705 | 360 | 45 of 45 | 24-94 | 61,768 | 2.51 s | B14 |
| 6a2f2d63 | rowstore | 5 | 9706 | 400 | 45 of 45 | 25-50 | 66,884 | 0.84 s | none |
| 6a2f2d63 | postgres | 5 | 9703 again | 800 | 42 of 49 | 100-183 | 7,109 | 7.28 s | B11 D53 |
| 85e27797 | mariadb | 3 | 9717 | 780 | 46 of 66 | 78-163 | 12,382 | 4.27 s | none |

Seed 9703 was played again to trace its restore. Seed 9717 had `--set mariadb.runners=2`.
The decks of 6a2f2d63 did not yet have the three scenes of `features.py`. These runs of that build, with three members, played them:

| engine | seed | seconds | faults | acknowledged writes | broken |
|---|--:|--:|---|--:|---|
| mariadb | 9711 | 65 | `keyless-tables,events-through-failovers`, and a draft of `streamed-rebuild`; no backup | 6,323 | none |
| postgres | 9713 | 70 | `streamed-rebuild,kill`; no backup | 3,382 | B11 |
| mariadb | 9715 | 30 | `streamed-rebuild` | 5,096 | none |

No acknowledged commit was lost, no read had wrong rows, no lookup was wrong, and all members ended with the same rows.

| cause | broke | a [known issue](../README.md#known-issues) at that commit |
|---|---|---|
| Seed 9701: `kill-in-a-rebuild` killed the primary just after a `CREATE VIEW` had taken effect there, while only two stores had the rows. The change was void. The former primary stopped at it, status named a dispute, and that member was rebuilt unaided | B3, D37 | yes |
| Seeds 9701, 9704 and 9705: a kill beside a follower of three at 400 ms a sync stopped writes for 3.74, 4.15 and 2.45 s, with cores to spare | B14 | yes |
| Seeds 9703, 9704 and 9713, 20 times: a strong read gave a lower position than an earlier one on another member. In all seven cases of 9704, the primary's `synod_wait(0, 200)` was up to 10 behind what a replica had given within the last 10 ms. No rows went back. B11's words concern one member, but the check also wants strong reads in order across members | B11 | yes, as seen once |
| Seed 9703: `synod restore` to position 235,535 gave no answer in 300 s. Seed 9704's, to position 258,859, took 14 s. The second run of 9703 restored another position in 22 s. The cause is not known | D60, D64 | no |
| Seed 9703 again: after `kill-server`, with no idle core, status said healthy 5 s into an outage of 7.28 s | D53 | no |
| Seed 9704, three times: a `CALL` was cancelled after it had committed its note, which the manual allows. [That rule has been replaced](fault-test-changes.md#a-cancelled-call-and-three-more-scenes-in-the-outside-check), and under the new one this record breaks only B11 and B14 | B4, D20, D30 | no |

### As a new user, at 5a4a9d43

These ran once, on a fresh clone of 5a4a9d43 that reused a build folder, on a machine that already had Debian's packages.

| step | outcome |
|---|---|
| `make up`, a payment, its lookup and `make down`, on each engine | passed |
| `make package`, unpacked outside the checkout. On each engine: 300 payments a second for 12 s, a kill of the primary, a lookup, and `synod verify` | passed, with no payment missing |
| The tests of `make upgrade`, from 0f3f3aec under load, on the row store and MariaDB | both passed |
| On those two engines: 0f3f3aec begins an archive, the cluster and the archiver are upgraded at up to 200 payments a second, and the package restores that archive | passed: no payment missing, and the restored rows equal the cluster's |
| The simulator, on 14,900 fresh seeds: from 97,000,000 above the start of each range of `make sim` | all passed. The first 10,000 were stopped after 150 s on crowded cores, and then run to their end |

## From e839d39a to 392117b3: before the last changes

These ran one at a time on five cores of a crowded machine, often beside a compiler, with a lease of 1 s. So B14 was seldom judged. Each run was made once.

| build | engine | members | seed | seconds | kinds of fault | load average | acknowledged writes | longest gap | broken |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| e839d39a | postgres | 3 | 9801 | 600 | 50 of 50 | 67-110 | 21,064 | 6.03 s | B14 |
| e839d39a | mariadb | 3 | 9803 | 850 | 56 of 66 | 63-589 | 21,793 | 3.74 s | none |
| a trial merge | mariadb | 3 | 9805 | 270 | 14 chosen | 65-95 | 13,683 | 0.82 s | none |
| f03eeb89 | postgres | 5 | 9807 | 700 | 46 of 50 | 86-145 | 11,740 | 2.98 s | none |
| 96442cae | mariadb | 3 | 9809 | 200 | 11 chosen | 65-107 | 7,074 | 8.18 s | none |

MariaDB had `mariadb.runners=2`. Seed 9805 played the ten faults that 9803 had not reached and four more, with `store.compare_interval=1s`. Seed 9809 played those about cascades, schema changes and rebuilds.
The trial merge was main with the changes to [the runners](mariadb-runners.md) and to [PostgreSQL's wakings](postgres-speed.md), before they landed.

- **B11 held on PostgreSQL,** in both runs. It had broken in all four runs of 6a2f2d63, and e8b21094 was the fix.
- Seed 9801 broke B14 with 1.19 s, for a store that was cut from its log node, while 31% of the cores were idle. The next primary took writes after 0.68 s, and a schema change got its OK after 0.91 s. Why the writers took longer was not shown.
- The 6.03 and 3.74 s were beside a follower of 400 ms a sync. The 8.18 s was a kill after 100,000 rows, while a build and another cluster shared the cores.

### Aimed at single changes

| change | what was tried | outcome |
|---|---|---|
| PostgreSQL's wakings, and MariaDB's runners and gathering, in the trial merge | On each engine, twice: 96 connections paid flat out on one hot row or by Zipf's law for 50 s, through two kills, two freezes and a switchover | All 296,596 payments were there, and `synod verify` passed. The longest gap was 818 ms |
| A PostgreSQL commit in one request no longer wakes the tap itself | A request or a procedure commits and then sleeps. Meanwhile it is looked up or read on the primary or a replica, or its session is ended | Right in all 12 cases |
| MariaDB reads cascades ahead, and frees large files in the background (96442cae) | 42 updates and 6 deletions, each cascading to 2,000 rows or more that 64 MiB cannot hold, beside 27 schema changes. Three kills, two of them straight after a `DROP` of 72 MB of rows | All members had the right rows, and writes resumed within 0.1 s. Schema changes aborted most deletions, and a mistake in the script failed its inserts |
| A cut-over notices writes that bypass the binlog (f03eeb89) | An ordinary account calls a privileged definer's procedure that runs its argument as SQL, and so turns `sql_log_bin` off | **The cut-over succeeded, and the cluster lacked that write.** 6932c09f mends it. After that it refused, also by way of `sys.execute_prepared_stmt`. A privileged role and `skip_replication` lost nothing |

The simulator passed 14,900 fresh seeds at e839d39a, from 131,000,000 above the start of each range of `make sim`.
At f03eeb89 `make stories` passed on each engine, and so did `make up`, the package and `make upgrade`.
The scenario `returning-primary` on PostgreSQL gave no verdict at 96442cae: it had not set its scene of 6,000 sessions after 420 s on those cores, and was stopped.

A reading of 0f3f3aec's manual beside this one found four narrower promises that the changelog lacked: the lease of a store with 200 threads, the waits for a busy row, the order of changes in a transaction, and sorts near a full disk. It has them now.

## At 6c06bbf6 and d63429f5: after the last changes

Each ran once, on ten cores of a crowded 32-core machine, two at a time, with a lease of 1 s. **So a gap over the lease was not always judged under B14.**
The writes are the recording clients'. `synod load` was asked for 300 payments a second beside them.

| build | engine | members | seed | seconds | kinds of fault | load average | acknowledged writes | longest gap | broken |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| 6c06bbf6 | postgres | 3 | 9911 | 700 | 50 of 50 | 9-105 | 55,039 | 5.73 s | B14 D28 |
| 6c06bbf6 | postgres | 5 | 9912 | 800 | 49 of 49 | 9-105 | 54,743 | 1.00 s | none |
| 6c06bbf6 | rowstore | 3 | 9914 | 400 | 45 of 45 | 22-69 | 88,377 | 2.45 s | B14 |
| 6c06bbf6 | rowstore | 5 | 9913 | 400 | 45 of 45 | 29-69 | 74,163 | 0.75 s | none |
| d63429f5 | mariadb | 3 | 9915 | 900 | 66 of 66 | 15-106 | 95,808 | 3.35 s | B14 |
| d63429f5 | mariadb | 5 | 9916 | 1000 | 65 of 65 | 8-106 | 101,785 | 1.64 s | none |

Seed 9915 had `--set mariadb.runners=2`. The two builds differ only in the MariaDB engine.

No acknowledged commit was lost, no read had wrong rows, no lookup was wrong, and all members ended with the same rows.

| cause | broke | a [known issue](../README.md#known-issues) at that commit |
|---|---|---|
| Seeds 9911, 9914 and 9915: a kill beside a follower of three at 400 ms a sync stopped writes for 5.73, 4.12, 2.45 and 3.35 s, with cores to spare | B14 | yes |
| Seeds 9911 and 9915: the primaries were killed in turn, and a failover took 1.28 and 1.40 s. With no idle core, another of 9911 took 3.13 s | B14 | yes, but listed only for MariaDB |
| Seed 9915: a kill just after a transaction of 100,000 rows stopped writes for 1.46 s. Seed 9916 had 1.54 and 1.64 s on busy cores, which were not judged | B14 | guarantee 19 allows 10 s |
| Seed 9911, once: in a power cut, a read on a replica got PostgreSQL's own I/O error, 58030, from the disk that had been shut down. The check excuses that only until the disk is back, and the client noted it 28 ms later. The answer was true, and the check was left as it is | D28 | no |

D133 is broken on MariaDB, which refuses `DROP TABLE` on a full disk. That is a known issue, and the record does not try it.

### The three failures near each engine's main number

These are runs of `synod-faults scenario failover --trials 3 --rate N` at d63429f5, with three members on 20 cores. The first three shared those with another check. The load average was 8 to 28.
The log grew at 97% of the offered rate or more before each fault, and every verdict held. The last columns are the worst gaps in ms.

| engine | payments | offered a second | reached through a trial | crash | freeze | cut-off |
|---|---|--:|--:|--:|--:|--:|
| rowstore | transfers | 77,400 | 64,256 to 77,377 | 158 | 800 | 783 |
| mariadb | transfers | 17,000 | 9,677 to 16,994 | 449 | 920 | 953 |
| postgres | the harness's own | 9,040 | 8,978 to 9,002 | 151 | 741 | 755 |
| rowstore | double-entry | 77,400 | 61,789, so no fault was played | | | |
| mariadb | double-entry | 17,000 | 16,786, and then 14,612, which ended the run after one trial | 330 | | |
| rowstore | double-entry | 50,000 | 48,475 to 49,983 | 213 | 798 | 861 |
| mariadb | double-entry | 12,000 | 7,108 to 11,995 | 393 | 962 | 902 |

The scenario's own payments are lighter than those of the main number. For the last four runs, `--synod` named a script that adds `--payment double-entry` to `synod load`.

On PostgreSQL the scenario does not use `synod load`. So this check, with seed 9918, played a pause, two cut-offs and two kills in 35 s, beside 9,040 double-entry Zipf payments a second on 128 connections.
It reached 6,763 a second, and all 244,467 payments were there. **That run broke B14,** and nothing else: after the pause the recording clients had a gap of 1.85 s, though `synod load` had one of 0.84 s. The cause was not shown. The other gaps were 0.47 to 0.96 s.

### As a new user, at d63429f5

These ran once, on a fresh clone of d63429f5 that reused a build folder, on a machine that already had Debian's packages. The load average was 8 to 28.

| step | outcome |
|---|---|
| `make up`, a payment, its lookup and `make down`, on each engine | passed |
| `make package`, unpacked outside the checkout. On each engine: 2,000 double-entry payments a second for 15 s, a kill of the primary, and `synod verify` | passed, with no payment missing |
| `make upgrade`, from 0f3f3aec under load, on the row store and MariaDB | both passed |
| On those two engines: 0f3f3aec begins an archive, the cluster and the archiver are upgraded at 1,000 payments a second, and the package verifies and restores that archive | passed: no payment missing, and the 200,000 restored rows equal the cluster's |

The simulator passed 14,900 fresh seeds at 6c06bbf6, from 173,000,000 above the start of each range of `make sim`. At d63429f5 `make stories` passed on each engine.
