# A former primary's cache undid a `SETVAL()`

**How it showed.** A tester of the core found it. `NEXTVAL(s)` gave 1 on one primary, the next acknowledged `SETVAL(s, 500)`, and the first, once it was the primary again, gave 2.

**Cause.** The first kept its cached values, 2 to 1000. The second began at 1001, so its `SETVAL()` had nothing to do, and logged no step that would have reset that cache.

**Fix.** No cache outlasts its term. A member notes which sequences it has stepped, and flushes those tables at its next promotion. Requests of the new term wait for that.
A flush of all unused tables would miss a sequence that a reader has open just then, so each is named, and tried until that reader has been closed.

**Test.** `mariadb::sequences::a_former_primary_keeps_no_cache_that_undoes_a_setval`.

**Cost.** The cached values are skipped, as after a restart. If a reader holds such a sequence, the new primary's requests wait until it is closed, for which it gets a second. They get 1205 after 5 s, for as long as no `KILL` ends it.
