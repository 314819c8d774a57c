# The outside check's excuses

**Problem.** An independent reader judged each excuse in [tests/outside](../tests/outside/README.md) by one question: could a run break the promise and still end in `held`? Many could. The check had also raised two false alarms.

## What changed

| Was | Is |
|---|---|
| Any code from 2000 up was a lost connection, so the row store's 3024 was "no answer" | Only 2000 to 2999 leave doubt, and of those only 2003, 2006 and 2013 pass D28 |
| An error without a number was a lost connection | Only if its text says so. Any other breaks D28 |
| Every refused login on PostgreSQL was a lost connection | Recovery, a stop, a changed role and a missing primary are allowed, by their text, since libpq gives no SQLSTATE there |
| A write could commit after 1412, 1094, 1095 or 1644 | Every error but 1180 is held to "not committed", for schema changes too |
| 1969, 3024, 1094, 1095 and 1644 were right for any request | Only for one with a deadline, a `KILL` or a call. 1290 from the primary of a well cluster breaks D28 |
| A pipeline kept its last error, or none after a close | The first counts. With MySQL's protocol the later ones are judged under D28 |
| Ignored errors, those of a retry's sequel and those of upkeep were dropped | All are judged under D28 |
| `failed-sync` excused all that both processes said until the cluster was well | Only the failing process, up to its first start on a sound disk |
| A lost disk excused any alarm of both processes | Only of the one whose files were lost, and never "members differ" |
| `pending` was allowed until the last round | Not between two faults, while one primary lasts |
| A schema change with no status ended the schema's checks in silence | It breaks B15 and D22 |
| A check that was cut short left the exit status at 0 | The status is 2. A member that shows nothing after a hostile request cuts its scene short |
| No report from `synod load`, no verdict | A missing report, or a status other than 0, breaks B1 |
| The binlog reader could stop for good | It must reach the last commit |
| A fault with no new epoch was not timed | Its longest gap is held to 10 s |
| known.py took any I/O error, and `/health/primary` passing for any time | Only beside a failing disk, and for a third of a lease after the successor's first commit. Two dead entries are gone. It takes the session that outlives `recovering`, once the README lists that |

**The false alarms.** D53 counted only some clients' commits, and now counts the contenders' too. D54 knew only epochs that a client had seen, and allowed a member 10 s before its epoch.
It now takes each epoch with a lease from the log nodes' output, and allows no time before the member leads it.

**Wrong guesses.** We first took an epoch's beginning from its first entry in the log. That entry is an ordinary write, so sound primaries passed up to 86 ms "early", and an epoch without a write has none.
Holding 1644 to "nothing committed" failed some 175 times a run: the procedure commits a note and then signals, as the manual allows. So 1644 denies the payment, and not the note.

`doctor.py` has 22 more spoiled records. We ran those and 17 older ones on one MariaDB record, and it caught 38. The other, D53's, had no case there. By hand, on a row store's record, a true outage broke D53, and one in which the contenders still committed did not. The rest of `doctor.py` was not run.

## An independent check

It read the changes since 97bbc832 and every excuse, and ran the check on build 92187778. It found that these could hide a broken promise, and narrowed them. Only the first was seen to hide one.

| Excuse | What it could hide | Now |
|---|---|---|
| A rebuild "in the middle of a schema change", if any change that a crash could split was sent in that whole fault | D37. With seed 4114 a kill at the end of a plain `ALTER TABLE` cost a member its rows, which is a known issue. The verdict was `held`, for another client's `CREATE FUNCTION` | Only if such a change was under way in the 2 s before that store's crash, and never if the store blames its foreign keys |
| All that a process says while its disk fails | D36 and D37 | Not a panic of Synod's, a bad pointer or "members differ" |
| A lost disk excused "does not fit" | D37 | It does not |
| D38 asked only that no commit was lost | A process that goes on after a failed sync | That process must exit |
| D26 covered only `COMMIT RELEASE`, far from any fault and any session's `KILL` | 1180 or a closed connection on a well cluster | Every payment of record.py between two faults, unless its own session was sent a `KILL`. That is up to 1,500 cases in a short run |
| 1095 for any `KILL`, and 1041 for any write | D183 and D147 | 1095 never, and 1041 only beside full disks |
| "Serializable mode in a hot standby" for any session | D28 on a primary | Only for a replica's |
| Errors of a `ROLLBACK`, of `synod_last_commit()` and of a schema change's lookup were dropped | D28 | They are judged |
| A `DROP DATABASE` that PostgreSQL still lists could read `aborted` | B15 and D12, if it has left the database invalid | Then it must read `unclear`, and have got no denial |
| known.py took `unclear` for any guarded `UPDATE`, and for any call of the function that declines | A failed or unanswered one that reads `unclear`, and an outcome that changes | Only if it said OK. No ID may have two outcomes |
| `/health/primary` was judged only after a successor's commit, and D32 not at all | D54 in a minority, and D32 | It must fail a lease period after the majority has gone. A replica's 1290 on a well cluster must name the primary |

**Found sound:** `void` for a logged and unanswered change, 1644 after a note, PostgreSQL's sequel, 1412, the commits that D53 counts, D54's epochs, and the labels of a failing disk's errors and of the role `recovering`.

**A false alarm.** A read under `SET STATEMENT max_statement_time = 5` waited those 5 s without a majority, and got 1969. The record lacked its text, so that broke D28.
**Finding A below** is listed, but had no label. It has one now, for IDs whose preparation got 1317 or 3024. A write whose preparation failed counts as not sent, so it no longer spoils the sums.

**Wrong guesses.** D38's check first asked for the store's exit. On PostgreSQL it is the WAL writer whose sync fails and that exits, and in 3 cases of 8 the store started its server again by itself. So the check follows the process that met the failure.
D32's first knew only MariaDB's wording. `doctor.py` has 13 more cases. Those and the older ones about excuses were run, and all were caught.

**Its runs.** Two ran at once on four cores that other work shared, at load averages of 70 to 340. The 29 had 322 faults, 176,000 acknowledged writes and a million reads. None lost a commit or read a wrong row.
The check grew stricter during the first few, and the table leaves out the findings of the wrong guesses above.

| engine | run | seeds | exit | findings, with letters as below |
|---|---|---|--:|---|
| rowstore | short, 99 to 108 s | 4100 to 4102, 4104, 4105 | 0 | none |
| rowstore | short | 4103 | 3 | A |
| mariadb | short, 134 to 381 s | 4100 to 4105 | 3 | C, and B in all but one |
| postgres | short, 124 to 337 s | 4100 to 4105 | 3 | B, mostly with D |
| rowstore | one log-only member; five members | 4112; 4117 | 3 | A |
| postgres | the whole deck | 4110 | 3 | B |
| postgres | one log-only member | 4115 | 1 | B, D, and D53 once |
| mariadb | the whole deck | 4111 | 3 | B, C, D |
| mariadb | faults in schema changes, one log-only member | 4114 | 1 | B, C, the hidden rebuild, and the false alarm |
| mariadb | runners | 4116 | 1 | B, C, and B14: 3.3 s beside a slow follower, which is a known issue with no label |
| all three | failed syncs | 4121, 4123, 4125, 4127 | 0 or 3 | C |

D53's finding was `healthy` 0.3 s after a new primary had begun to take writes, and 1.4 s before a recorded commit, at a load average of 300. That shows no outage, and the check was left as it is.
**A short run still has one limit of time that a busy machine can miss:** all must be well within 90 s. That took up to 12 s on the row store, 83 s on PostgreSQL and 85 s on MariaDB, the last two at load averages near 300.
After `empty-disk`, MariaDB took 45 to 85 s with an even seed, which replays the whole log, and under 20 s with seeds 4101 and 4103.

## What is left

- **Errors at the wrong time:** 1040 on a well cluster, which the manual allows beside a schema change, 1317 and 1927 with no `KILL`, and the contenders' 1180.
- **Hangs:** a client's own timeout always passes as a lost connection, so "the waits end on time" of D29 is not judged.
- **Times:** faults of followers and those without `hurt` are not timed, a needless failover is not seen, and a deposed primary's late OK can cut a gap in two. `--short` judges no times, and the machine was too busy to try stricter ones.
- **`pending`** is judged only if the lookup lies wholly between two faults, which is about a second. One that waits longer is caught only in the last round.
- **Narrow excuses that need a hostile or long run to try:** any exit of a harmed member until it is well, alarms beside a planted row that blame a sound member, and a missing sequel in a trimmed log.
- **Wide labels:** "after a void change" takes any such rebuild, though the known issue names only some changes. A declined payment's `unclear` is taken whether or not its connection has committed since.
- **What is not recorded:** the ID in a call's 1180, D13 by strong reads on PostgreSQL, and digests of all definitions, indexes and sequences.

## Runs before that check

All were `--short` with three members, on build 96ad592f. Three or four ran at once on four shared cores, at load averages of 90 to 280. Each took 57 to 205 s.

| engine | seeds | exit | findings |
|---|---|--:|---|
| rowstore | 2, 4, 5, 7, 8, 11, 12, 102 | 0 | none |
| rowstore | 3, 6, 9, 10, 101 | 1 | A |
| mariadb | 2 to 8, 101 | 1 | B, C |
| postgres | 2, 101 | 1 | B |
| postgres | 3, 4, 6 to 9 | 1 | B, D |
| postgres | 5 | 1 | B, D, E |

Seed 101 played `failed-sync`, `damaged-log`, `old-disk` and `empty-disk`. Seed 102 played three hostile faults, `full-disks` and `kill-router`.
The runs of seed 2 first had the wrong guesses above, and exited with 1. The table gives the verdicts on their records once those were mended. No other run raised a false alarm.

- **A, new:** on the row store, a prepared write that gets 3024 or 1317 can keep its ID, which reads `committed` after the session's next payment. A failed preparation spends the ID only for the codes of `UNSOUND`. One member and no fault show it with 3024, and 97bbc832 has it too.
  If the next payment took no ID, the check counts the refused update as applied, and then also reports wrong sums and reads.
- **B:** the ID of a payment that a function declines reads `unclear` after the connection's next commit. The manual says so, but D162 promises `aborted`, and no known issue listed it. It is listed now, and known.py takes it, as it takes the guarded `UPDATE` on PostgreSQL, whose fix was undone.
- **C:** a MariaDB session outlives the role `recovering`.
- **D, known:** a server passes on the I/O error of its disk in a power cut.
- **E, labelled as known:** a primary that woke from a freeze passed `/health/primary` once, 0.32 s after its successor's first commit. The known issue names only a cut.
