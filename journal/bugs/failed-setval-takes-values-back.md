# A SETVAL() that failed set its sequence back, and values were given twice

Found by a tester of [another fix](unchosen-step-survives-a-crash.md), and older than that. Eight sessions ran `NEXTVAL()` and `SETVAL()`, and some got a `KILL QUERY`.
In a minute 19 of 20,000 values were given twice, with no fault. In another run the log had steps to 316, 317, 318 and then 315.

**Cause.** The server's `SEQUENCE::set_value` notes the sequence's state before it takes the sequence's lock. If it then cannot write the row, it returns to that state, whatever was given meanwhile.
Here that lock is held for a round of the log, and a step can be refused, so both the wait and the failure are common.

**Fix.** Both functions lead through a lock of ours, which `NEXTVAL()` shares and `SETVAL()` has alone. So the state that it notes is the present one.
A check of each step against the stored row would not do, since a sequence can also go back within its cache.

**Test.** `mariadb::commit::sequences::a_setval_that_fails_takes_back_no_value`. It depends on a race, and failed five runs of five without the fix.

**Cost.** The lock is one for all sequences, so a `SETVAL()` holds up every `NEXTVAL()` for up to two rounds of the log, and only one runs at a time.
A schema change that needs a table from a session which waits for that lock holds up all writes for a second, until the step ahead of that session gets 1205. That used to take a wait for the same sequence.

**Attack.** A tester of this fix ran ten sessions on three sequences beside `KILL QUERY` and schema changes, through 17 rounds of a switchover, a stop, a crash, a pause or a backup's lock. Nothing hung, and none of 10,000 values was given twice.
A stop without a majority took as long as with no `SETVAL()`. A read-only user is refused before the lock, and so is a replica's session, unless it is the owner's, whose step fails at once.
