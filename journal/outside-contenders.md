# Contending clients in the outside check, and its excuses

**The problem.** At 97bbc832 the outside check passed while a second checker found nine bugs. It prepared no statement, paid by no function, looked up no declined payment and kept no snapshot open.
It had also gained six excuses, and could not play its deck with a log-only member.

**Choice.** The second checker's clients now run beside the first ones, in a database and two processes of their own, and its seven faults are in the deck.
A second program was not tried: it would double the time of a run, and those clients would never meet the hostile faults.

**Cost.** A seed shuffles the larger deck into another order. A run needs more CPU, so B14 is judged less often on a small machine. `--without contenders` gives the old load.

## The six excuses

| Excuse | Now |
|---|---|
| D21 was not judged on PostgreSQL | Gone. But 08007 need not name the ID |
| A cancelled `CALL` on PostgreSQL could have committed | Gone |
| An I/O error in a power cut | Gone: it breaks D28, as a known issue. So is a wider one, which excused any reader's error while any member's disk was failing |
| A snapshot on a PostgreSQL primary need not reach its position | Gone, and its rows are replayed |
| A void change could read `aborted`, or get 1290 | Gone. One that is in the log must read `void` |
| After "in the middle of a schema change", all of a member's alarms | Only that very message, and only if a change that a crash could split was sent about then. D37 covers only the plain ones |

The last can still hide a rebuild after a plain change, if one of the other kind was sent in the same episode. The message does not name its statement.

## The changes between 97bbc832 and bc67e875

They were checked by somebody who had not written them.

- D21 on PostgreSQL, and the cancelled `CALL`: stricter. `void` for a failed change: as exact.
- **08007 was weaker.** It used to break D28, and then passed even for a request that had committed nothing. That now breaks D21 and D28.
- **`DROP DATABASE` on PostgreSQL is weaker.** Its ID had to say what happened, and may now read `unclear` either way. That stays, as [a cost of a fix](bugs/postgres-lost-drop-database-reads-aborted.md).
- The doctor had lost its note that reads `aborted`, and had no case for `void`. It has both.
- The check failed on PostgreSQL, under B1 and D10, for every `CALL` that tried again. It took an ID's sequel for that commit, but the sequel is now an entry of its own. It must now be in the log, and before the commit.

## What it found

On MariaDB, `START TRANSACTION WITH CONSISTENT SNAPSHOT` stopped all writes for 5 s, dozens of times in one run. Only D53 noticed, and only three times, since 1205 is a documented error.
The first guess was schema changes, which were merely waiting too. The check still times no stall without a failover.
