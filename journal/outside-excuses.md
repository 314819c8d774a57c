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

## What is left

- **Errors at the wrong time:** 1180, 1040 and 1041 on a well cluster, and 1095 for one's own session. The record does not tie each `KILL` to its victim, and a busy machine can overload a member.
- **Times:** faults of followers and those without `hurt` are not timed, a needless failover is not seen, and a deposed primary's late OK can cut a gap in two. `--short` judges no times, and the machine was too busy to try stricter ones.
- **`pending`** is judged only if the lookup lies wholly between two faults, which is about a second. One that waits longer is caught only in the last round.
- **Narrow excuses that need a hostile or long run to try:** any exit of a harmed member until it is well, alarms beside a planted row that blame a sound member, a rebuild after any change that could be split, a missing sequel in a trimmed log, and D26's few cases.
- **What is not recorded:** the ID in a call's 1180, D13 by strong reads on PostgreSQL, and digests of all definitions, indexes and sequences.

## Runs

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
