# The way to a FULLTEXT counter crashed a member

**How it showed.** Once, in the SQL fuzzer's seed 63068, a replica's applier got SIGSEGV in Synod's `numbering::raise` as it locked a partitioned table. Another table had a `FULLTEXT` index. No mark was lost, and no members differed.
The primary died in the same place in 3 of about 28 runs of `mariadb::rules::foreign_keys::a_cascade_reaches_children_that_a_replica_has_never_opened`. The SQL fuzzer found it.

**Probable cause.** It came with [the wider mending of those counters](fulltext-hides-rows-after-a-crash.md). The place of a handler's `row_prebuilt_t` was taken from the first word that points to any such object, and kept for all handlers.
That function follows no other pointer by itself, so the word in that place was bad. One that the server never initializes can be left from an earlier handler, and happen to point to such an object.
A look at one running server's handlers found no such word.

**Fix.** The place is now that of the word which is empty before InnoDB opens a table, and points to such an object afterwards.

**Attempt that fell short.** Demanding that the object names the handler's own table would pass a stale word, if the new object lies where the old one did.

**Test.** `a_word_that_is_left_from_an_earlier_handler_is_not_taken_for_the_way` plants such a word. The tests in `mariadb::apply::fulltext` show that the right one is found. The test that had crashed passed 56 runs of 56.

**Cost.** Some 500 guarded reads, at a server's first opening of a table.

**Attack.** Three members inserted, deleted their highest rows and altered two tables with `FULLTEXT` indexes beside two with partitions, and were stopped or killed after each of 39 rounds. None crashed or failed to find the counters,
and `MATCH` found every row on each. The same was not run without the fix.
