# A call lost its answer at a switchover

**How it showed.** In the SQL fuzzer's seed 63021, a `CALL` inside a transaction committed a schema change, and the primary then handed over. Its client lost the connection, and the store warned that the answer should
have been 1180. Nothing false was said. c933f687 does the same. The SQL fuzzer found it.

**Cause.** The procedure's next statement was an `EXECUTE`, which is refused as it begins if the member's role has changed. That refusal alone did not look at what the request had committed, so it stayed 1290. The last check
of an answer then closed the connection.

**Fix.** It is now made truthful like every other refusal.

**Test.** `mariadb::session::answers::a_call_that_has_committed_is_answered_if_its_next_statement_meets_a_switchover`. Cost: none is known.
