# Other people's software on MariaDB

The engine's own tests were written by those who knew what it could do. So it was given software that knew nothing of it:
frameworks, a dump, an online schema change, and MariaDB's tests for Galera.

## Refusing keyless tables, and nothing else

`wsrep_mode = REQUIRED_PRIMARY_KEY` looks for the words in the statement. So it refused `CREATE TABLE ... LIKE` and keyless
temporary tables, and yet it let `ALTER TABLE ... DROP PRIMARY KEY` through. Only the last option was built.

| option | against |
|---|---|
| Allow keyless tables | They stay identical, but a replica scans the table for each changed row, and strong reads and failovers wait for that |
| `innodb_force_primary_key` | It refuses temporary tables too, and any unique key satisfies it |
| The same, with Aria for temporary tables | `ROLLBACK` would silently leave their rows |
| **Read each statement that is about to be logged** | It goes by words, so `DROP COLUMN` or `DROP INDEX` can still remove a key |

A temporary table's statements are never logged, so that needs no rule for them. What slips through costs speed and nothing else.

Allowing `LIKE` opened a hole at once: the server does not check the source's engine, and a copy of `information_schema.ENGINES`
was a MEMORY table on every member. A copy of a system table, or of a temporary table that is not InnoDB, is now refused.

## MariaDB's Galera suite

`mariadb-test-run` starts its servers itself, so it cannot start members. `scripts/galera-suite` runs each of the 497 files of
10.11.19's `galera` suite unchanged with `mariadb-test`, on a new cluster of two, and compares the output with the recorded result.
A test that writes to its second node is run again with both names on the primary. A test's own server options are not applied.
`synod verify` ends each run. The suites for three nodes and for streaming were not tried.

| outcome | tests | |
|---|--:|---|
| passed | 62 | 37 on a primary and a replica, 25 with both names on the primary |
| refused on purpose | 101 | 78 make a keyless table; 21 use another engine, XA or a cached sequence; 2 `CREATE TABLE ... SELECT` |
| failed | 63 | below |
| not run | 271 | 92 need a debug build; 76 have servers restarted; 37 need a binlog; 32 drive Galera itself; 25 skip themselves; 6 are disabled; 3 stream |

The script sorts failures by patterns, and not every one was followed to its cause. 37 need two writers: most expect one to abort the
other, where on one server it waits for a lock. 6 read Galera's counters, 6 a setting that Synod fixes, and 3 expect its steps in
`AUTO_INCREMENT`. 6 expect something else of the set-up, such as `root@localhost` or the `sys` schema. In 5 the superuser bypasses
the log, which `synod verify` or a replica found each time. In no other test did the members differ.

**It found one bug.** `SHOW CREATE TABLE` on a replica missed a table whose creation had been acknowledged, because
`wsrep_sync_wait` left `SHOW` out. It is now a strong read, apart from `SHOW STATUS` and `SHOW VARIABLES`, which monitoring needs
from a member without a majority. A smaller gap remains: the server looks a procedure up before it waits, so `CALL` on a replica
can get 1305 for one that was created a moment ago.

The keyless tables hide much of the suite, so it was run once more, before that fix, with their check taken out. Then 91 passed,
and again the members differed only where the superuser had bypassed the log.

## What looked like our fault

- sysbench 1.0.20 died of a segmentation fault at every failover. It does the same when an ordinary server kills its connections
  and it is told to reconnect. So the test lets the failover end it, and runs it again.
- A Django filter on a JSON key found no rows. Django 3.2 compares `JSON_UNQUOTE(...)` with a quoted `JSON_EXTRACT(...)` there. The
  rows were right, and the test uses `contains`.
- `pt-online-schema-change` needed only `--recursion-method none`, since it may not run `SHOW SLAVE HOSTS`. Its options for
  triggers and foreign keys, and a failover in the middle of its copy, were tried by hand and without load.
