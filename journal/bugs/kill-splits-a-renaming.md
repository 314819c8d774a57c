# A `KILL` left half of a `RENAME TABLE`, and stopped all writes

**How it showed.** A `RENAME TABLE` of twelve tables with triggers got a `KILL QUERY` while it waited for `mysql.table_stats`. It failed with 1064, and its first table kept the new name. Both replicas
renamed all twelve, and stopped at the result. Who found it was not recorded.

**Cause.** The server denies a `KILL` of a logged schema change, except while that uses the tables of statistics, with `wsrep_on` turned off. The interruption failed the parsing of the table's triggers, and then
also the undoing of the earlier renamings, which parses theirs. The primary did not take 1064 for an interruption, so it logged that as a result.

**First fix.** When a session's schema change raises 1064 while it is interrupted, the interruption is dropped and the error becomes 1317. A primary whose change was stopped halfway with that error logs no result, so
the change is void, and the replicas go on.

**Attempts that failed.** That primary still gave its rows up and was rebuilt. Dropping the interruption was meant to let the server undo it all, but the change still counted as having had an effect, probably since a renaming rewrites the text of a trigger.
A second attempt dropped the interruption at the error of the wait for the statistics, so that the change would succeed. That changed nothing, probably since the server raises no error there.

**Second fix.** The server opens a table's `.TRG` file just before it parses the triggers, and by then denies a `KILL` again. So a session's `RENAME TABLE` drops any interruption as it opens such a file, and
renames all its tables. The first fix stays, for any other change that may parse triggers after a `KILL`, though none is known and no test reaches it now.

**Siblings.** Some twenty other changes were held at the tables of statistics or of routines, and sent a `KILL`: `DROP` and `CREATE OR REPLACE` of tables, sequences, procedures and databases, `ALTER TABLE` in several forms, and `ANALYZE`.
None was left half done. The server denies a `KILL` during a wait to write `mysql.proc`.

**Tests.** In `mariadb::session::kills`: `a_kill_amid_a_renaming_of_tables_with_triggers_stops_no_replica` and `a_kill_amid_a_renaming_of_tables_with_triggers_costs_no_rows`.

**Cost.** One more step is reported from `open64`. The `KILL` is answered with OK and does not stop the renaming. Speed was not measured.
