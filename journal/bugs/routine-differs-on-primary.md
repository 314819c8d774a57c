# A routine differed on the primary

Under `NO_BACKSLASH_ESCAPES`, `COMMENT 'C:\data'` had one backslash on the primary and two on the replicas. The server words a routine's head anew for the log, and escapes
its texts in any mode. No digest covers routines, so only the comparison noticed. A reviewer of schema changes found it at da5c29de.

In that mode, the texts that have a backslash must now be the same as typed and as logged. Otherwise the statement gets 1235. The body is logged as it is, and may have any.
The other way in which a routine differed was [its maker's rights](routine-grant-outvotes-the-primary.md).

Test: `mariadb::accounts::rights::a_routine_is_refused_if_the_server_would_log_other_text_for_it`. Cost: that refusal.
