# A query that no KILL ends held up a schema change

**How it showed.** On MariaDB, a reader called `LOCATE` on texts of some megabytes, which takes many minutes. The next `ALTER TABLE` stopped all writes until then. On a replica it stopped the applier.
A reviewer of security found it at da5c29de.

**Cause.** The server looks for a `KILL` only between rows, and a change that is logged waits for its locks without a limit.

**Fix.** After four seconds the keeper ends the change's wait as `lock_wait_timeout` would. Its client gets 1205, and its result is void. An applier cannot give up, and nothing but the end of the process ends
such a query, so a replica's store restarts. So does a primary's after seven seconds, if its change waits within InnoDB. No test has that last case.

At first a `DROP DATABASE` that gave up cost the primary its rows, since the server deletes `db.opt` before it waits. That file is now put back.
An attack timed out some twenty kinds of change. `CREATE OR REPLACE DATABASE` cost the rows in the same way, and has the same fix. `OPTIMIZE` waited anew for each of its tables, and so stopped writes
for over a minute. It now waits in vain only once (`a_change_of_many_tables_waits_in_vain_only_once`).

**Test.** `mariadb::maintenance::holdups::a_query_that_no_kill_ends_fails_a_schema_change_and_restarts_a_replica`.

**Cost.** Each such change stops writes for four seconds, and fails, also behind a long rollback. A replica that restarts loses all of its sessions, and is rebuilt if the change is one that a crash could have split. A user who may lock rows can have it restart at will. Nothing was measured.

The restart is still open. `REPLACE`, `LIKE` and `SUBSTRING_INDEX` on such texts outlasted a `KILL` by four seconds too, so a guard on `LOCATE` alone would mend nothing. None was built.

**Later attempts** failed too. `REGEXP_REPLACE` and `EXTRACTVALUE` outlast a `KILL` as well, so there are at least six such functions.

- Bounding the texts: with `max_allowed_packet` at 128 KiB and a time limit of a second, `LIKE` and `EXTRACTVALUE` still ran six seconds after a `KILL`. The latter needed 8 KB of text.
- Looking for a `KILL` in something that the loops call: stack samples show such a call in four of the six. `REPLACE` and `SUBSTRING_INDEX` spin within their own methods, so any user could still choose those.
- Abandoning the function from outside, as a signal handler would: a debugger made each of the six threads return from its innermost expression. Five queries then ended, but with 0 or NULL as their result in place of an error.
  `EXTRACTVALUE` went on in its outer loops. Unwinding further would pass frames that may own memory or locks, which only the end of the process frees safely. So that was not built.
