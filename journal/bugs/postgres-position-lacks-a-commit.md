# A read on a PostgreSQL primary lacked a commit below its position

**Found by** a review of the manual's caveats.

**Problem.** About one snapshot in 1,500 beside six writers lacked a commit at or below its `synod_position()`.

**Cause.** Commits become visible in any order, and the position was that of the last one shown. A `COMMIT PREPARED` counted as shown by every snapshot.

**Fix.** The walk over recent commits notices such a hole. A client's `SELECT` that names the function at `READ COMMITTED` takes another snapshot before it starts. Any other gets 40001. `COMMIT PREPARED` is noted under the prepared transaction's xid.

A lock around all commits was rejected, since a `DROP` would hold it for a round of the log. Giving the position before the hole was rejected, since the read would then show commits beyond it.

**Cost.** A rare 40001 above `READ COMMITTED`, and in writes, views and functions that ask for the position.

**Tests.** `postgres-position-lacks-a-commit.py` and `postgres-two-phase-commit-moves-a-snapshots-position.py`, which an independent test of clients found. The checker in `tests/outside` no longer excuses the primary.
