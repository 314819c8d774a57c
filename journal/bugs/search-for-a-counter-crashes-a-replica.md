# The way to a FULLTEXT counter crashed a replica

**How it showed.** Once, in the SQL fuzzer's seed 63068 at 3ec20c8f, a replica's applier got SIGSEGV in Synod's `numbering::raise` as it locked a partitioned table. Another table had a `FULLTEXT` index. No mark was lost, and no members differed.

**Probable cause, which is not shown.** Since 8029e392 the place of a handler's `row_prebuilt_t` was taken from the first word that points to any such object, and kept for all handlers. Before, the table's number had to match.
A word that the server has not initialized may point to another table's. A look at one running server's handlers found no such word.

**What was done.** The object must now also point to the handler's own `TABLE`.

**Test.** None fails without it. With it `mariadb::fulltext` passes, and the seed's first four rounds passed once, which says little of so rare a crash. Cost: a longer search, once in a process. It was not measured.
