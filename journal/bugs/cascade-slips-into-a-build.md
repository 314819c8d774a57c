# A cascade slipped into a build, and the members differed

**Problem.** A [build](../online-schema-changes.md) that allows no writes trusted the server's lock on its table. But the server locks a statement's children as if each cascade were of the statement's own kind.
A `DELETE` that goes on by `ON DELETE SET NULL` and then `ON UPDATE CASCADE` takes only a reader's lock on the last table, and InnoDB changes its rows all the same.
Such a build keeps no log of writes, so it lost the change of each row that it had read already.

**How known.** A script sent such deletions beside `FORCE, LOCK = SHARED` on 20,000 rows. 19,868 rows should have kept their parent, and the members had 19,955, 19,959 and 19,960.
With `ADD INDEX ..., LOCK = SHARED`, InnoDB later marked the new index as corrupt. No release had this bug, since a change used to hold up all commits.

**Fix.** Every build that allows no writes locks all tables from which cascades lead to its own. A copy locked only its direct parents, and a chain with one more table would have passed those.
Replicas take the same locks, since their appliers lock no children at all, and a discarded build ends a moment after the log goes on. We saw no harm from that moment in eleven tries with a paused replica.

**Test.** `mariadb::schema::builds::no_cascade_reaches_a_build_that_allows_no_writes`.

**Wrong guess.** We first tried a chain of `ON DELETE CASCADE` alone. The server locks all of that.

**Other options.** We could show the server each key as cascading for updates and deletions alike, but every statement would then open more tables. Or such tables could be left out of builds, and then all writes would wait. Neither was built.

**Cost.** Even an insert into one of those tables waits for such a build.
