# A `KILL` left half of a `RENAME TABLE`, and stopped all writes (partly open)

**How it showed.** A `RENAME TABLE` of twelve tables with triggers got a `KILL QUERY` while it waited for `mysql.table_stats`. It failed with 1064, and its first table kept the new name. Both replicas
renamed all twelve, and stopped at the result.

**Cause.** The server denies a `KILL` of a logged schema change, except while that uses the tables of statistics, with `wsrep_on` turned off. The interruption failed the parsing of the table's triggers, and then
also the undoing of the earlier renamings, which parses theirs. The primary did not take 1064 for an interruption, so it logged that as a result.

**Fix.** When a session's schema change raises 1064 while it is interrupted, the interruption is dropped and the error becomes 1317. A primary whose change was stopped halfway with that error logs no result, so
the change is void, and the replicas go on.

**Still open.** That primary gives its rows up and is rebuilt. Dropping the interruption was meant to let the server undo it all, but the change still counts as having had an effect, probably since a renaming rewrites the text of a trigger.
A second attempt dropped the interruption at the error of the wait for the statistics, so that the change would succeed. That changed nothing, probably since the server raises no error there.
Holding back a client's `KILL` while a renaming runs was not tried.

**Siblings.** Some twenty other changes were held at the tables of statistics or of routines, and sent a `KILL`: `DROP` and `CREATE OR REPLACE` of tables, sequences, procedures and databases, `ALTER TABLE` in several forms, and `ANALYZE`.
None was left half done. The server denies a `KILL` during a wait to write `mysql.proc`.

**Tests.** In `mariadb::kills`: `a_kill_amid_a_renaming_of_tables_with_triggers_stops_no_replica`, and `a_kill_amid_a_renaming_of_tables_with_triggers_costs_no_rows`, which is expected to fail.

**Cost.** A failover and a rebuild, in place of a stop of all writes. Speed was not measured.
