# A payment committed after its replaced ID had read `unclear`

**Found by** an independent test of clients.

**Problem.** A client heard `unclear`, found no row and paid again. Then its first `COMMIT` arrived. The ID had been made `unclear` by a request for a new one, by `dblink` or by a foreign table.

**Cause.** A log node said `unclear` as soon as it had the sequel, and asked the primary nothing. The session had forgotten the ID by then anyway.

**Fix.** On every engine `unclear` now needs the fence, as `aborted` does. A PostgreSQL session keeps its last eight such IDs in its slot, where a lookup fences them like the current one. They stay until the client ends a transaction, or lasting rows are committed. While a commit is not chosen, the lookup waits.
Work under a new ID may be that of a pool's next user, so it is spared for ten seconds, as on MariaDB.
Writing the sequel only at the next commit was considered. It needs no change to the log, but another server's commit comes before that.
So was having the lookup only signal the session. An unanswered fence is asked again only after a lease period.

**Cost.** `unclear` needs a live primary or a closed epoch. A commit that is named as a sequel, or follows one in the same attempt, keeps its locks for one round of the log. A lookup can close an idle session whose attempt is not known to be over, and another role hears `pending` there.

**Tests.** `tests/fixed-bugs/postgres-replaced-id-aborts-nothing.py`, `tests/fixed-bugs/postgres-unclear-id-has-ended-its-attempt.py`.
