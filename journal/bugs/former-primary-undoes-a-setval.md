# A former primary's cache undid a `SETVAL()`

**How it showed.** A tester of the core found it. `NEXTVAL(s)` gave 1 on one primary, the next acknowledged `SETVAL(s, 500)`, and the first, once it was the primary again, gave 2.

**Cause.** The first kept its cached values, 2 to 1000. The second began at 1001, so its `SETVAL()` had nothing to do, and logged no step that would have reset that cache.

**Fix.** No cache outlasts its term. A member notes which sequences it has stepped, and flushes those tables at its next promotion. Requests of the new term wait for that.
A flush of all unused tables would miss a sequence that a reader has open just then, so each is named.

**A tester of this fix found** that it waited for such a reader to be closed, which a session on the socket file never is. An owner's open transaction that had read the sequence
made the new primary answer every request with 1205, even the owner's `SHOW PROCESSLIST`. Now a sequence that cannot be flushed has its cache used up by a `SETVAL()` to its stored
value, which no reader holds up. `an_owner_who_reads_a_sequence_holds_up_no_promotion` shows it.

**Test.** `mariadb::commit::sequences::a_former_primary_keeps_no_cache_that_undoes_a_setval`.

**Cost.** The cached values are skipped, as after a restart. The new primary's first requests wait for one to three short statements for each such sequence. They get 1205 after 5 s, for as long as a lock keeps both ways shut.
