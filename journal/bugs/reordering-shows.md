# Clients could tell that their statements were reordered

**Found by** an independent test of commits on MariaDB, and another of the journal's open leads.

**Problem.** [Reordering](../mariadb-reordering.md) ran a request's inserts and cool updates ahead of its busy rows. If anything went wrong, it rolled back and ran the request as it came.

- A join with `SKIP LOCKED` got an account without some of its pockets, though every payer locks the account first. That was 12 to 17% of its answers.
- The hidden rollback dropped the client's savepoint, and half a payment then committed.
- A hidden insert, which the written order would never have reached, made two other clients deadlock.
- A time limit of 3 s ended a request after 6 s, and a `KILL QUERY` between the two runs could be lost.

Its own test of payments that cannot deadlock also failed once in CI. That output was not kept, so we do not know by which assertion.

**Cause.** The order of locks is part of what a transaction does. The design listed the ways in which another order shows, and the list had needed eleven repairs before these.

**Fix.** Reordering is deleted. A client's statements run once, in the order in which they were written.

We first worked out on paper what could be kept. Each line is a way of telling, and the rule that it forces.

| A client can tell by | So one must |
|---|---|
| Any state that a rollback ends | Take only requests that open with `BEGIN` |
| A time limit or a kill that meets two runs | Leave out sessions with a limit, and still find a way to keep a kill between the runs |
| Two others who insert the key of a hidden insert, and deadlock at its rollback | Never move an insert ahead of a statement that can fail or wait. Any update of a busy row can |
| `SKIP LOCKED`, `NOWAIT` or a timeout of 0, in any statement | Stop all reordering before each of them, and make it wait for that. A queue of jobs would then turn it off for good |

The third rule leaves only updates that change places among themselves. That had been measured, on payments with foreign keys: 5,932 a second as they came, and 5,965 reordered.
The inserts carried the gain, from 9,304 to 17,162. So the part for which we could argue gained nothing, and still had the hole of the kill. It was not built.

**Cost.** See [what the fixes cost](../cost-of-fixes.md). A client gets most of it back by writing its inserts first, as the manual advises.
The metrics `synod_mariadb_reordered_requests_total` and `synod_mariadb_repeated_requests_total` are gone.

**Tests.** `skip-locked-misses-rows-beside-reordering`, `reordering-drops-a-savepoint` and `reordering-deadlocks-two-bystanders` in tests/fixed-bugs, and `mariadb::session::busy_rows`.
