# A call that had committed lost its answer to a late error

**How it showed.** Found by the fuzzer, in seed 90028. A `CALL` had committed a `TRUNCATE`, and the primary handed over during its next write. Its client lost the connection, and the store warned that the answer
should have been 1180. Nothing false was said. A search for siblings found the same when a call has committed and its schema change is then stopped by the time limit.

**Cause.** Both errors are put in place of the server's, and did not look at what the request had committed. A lone write that fails makes up for its round to a majority, which gave 1290. The time limit gave 1969.
The last check of an answer then closed the connection, as in [an earlier bug](call-loses-its-answer-at-a-switchover.md).

**Fix.** The first is now made truthful like every other refusal. A schema change is judged by its error's number, so that is replaced only once the change has ended.

**Tests.** `mariadb::session::answers::a_call_that_has_committed_is_answered_if_its_next_write_fails_after_a_switchover` and `..._if_its_schema_change_takes_too_long`. Cost: none is known.

A loop of that seed's call through 131 switchovers did not repeat it. The role must end while the write runs, and an earlier write in the call hides it.
