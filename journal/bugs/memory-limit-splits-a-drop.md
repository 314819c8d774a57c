# A memory limit stopped a `DROP DATABASE` on the primary alone

Under `SET STATEMENT max_session_mem_used`, the primary's session stopped, and its client got 1290. Appliers have no such limit, so the replicas dropped the
database, and all writes stopped. A reviewer of schema changes found it at da5c29de.

The same variable was already refused if the session had set it, but `SET STATEMENT` could name any. It now [goes by a list](set-statement-crashes-replicas.md),
which lacks this one, so the statement gets 1235 before it is logged.

Test: `mariadb::accounts::rights::a_schema_change_sets_only_listed_variables`. Cost: that refusal.
