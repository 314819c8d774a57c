# Preparing an UPDATE of a join crashed the primary

Beside an `OPTIMIZE TABLE`, the server closed the statement's tables and opened them again, while its columns still pointed into the old ones. A stock server crashes too.
[Our guard](../server-crashes.md#an-update-of-a-join-that-opens-its-tables-twice) watched for a table that was given back before any was locked, which every preparation does.
It was known before, and a reviewer of transactions showed it at da5c29de.

Now the server's method that resolves the columns leads to us, and its second run for one statement fails with 1205. That replaces the old guard.

Test: `mariadb::rules::crashes::preparing_an_update_of_a_join_beside_a_rebuild_crashes_nothing`.

Cost: such a preparation gets 1205, and must be sent again. We did not refuse these statements on tables with triggers, since `pt-online-schema-change` gives any table triggers.
