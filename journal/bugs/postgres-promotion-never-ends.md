# No PostgreSQL member could be promoted if the log ended just before the end of the WAL buffers

**The problem.** A [repaired test](../fault-test-changes.md#a-postgresql-primary-that-cannot-write-its-wal) with 64 kB of WAL buffers failed in 5 runs of 40. Each new primary got as far as `archive recovery complete`,
and the watchdog ended its term. The log did not move, so the next met the same fate, for ever. In those runs the log ended 16 or 32 bytes before a multiple of 64 kB.

**The cause.** A promotion's first record has 42 bytes or more. If it wraps around the buffers, the server writes it in two steps, and the barrier asks only for the first.
The tap also sends the two halves one by one, and stopped once it had sent what was asked for. The store lets the start of an unfinished record be written, but not before a whole record of the new timeline is chosen.
With the default 16 MiB of buffers that is 5 of 2 million places at which the log can end. No commit was at risk, but only another `wal_buffers` would have ended the outage.

| Option | Verdict |
|---|---|
| The barrier asks for all that is finished | The WAL writer would then start rounds of the log that nobody waits for. Not built |
| The store lets that half be written | The server would write to a timeline that a restart may not keep. Not built |
| The tap sends all that it has once found finished | Chosen. It also covers a send that a full socket cuts short |

Without the fix, `forks::a_primary_is_promoted_though_its_first_record_wraps_around_the_wal_buffers` waited in vain for a primary.

**A wrong guess.** The test's first failures were blamed on `wal_init_zero` and on the wait for proposed commits. Neither had a part in them.
