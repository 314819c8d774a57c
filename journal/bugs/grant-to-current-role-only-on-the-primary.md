# A grant to `CURRENT_ROLE` went to another account on the replicas

`GRANT ... TO CURRENT_ROLE` gave the right to the role on the primary, and to the user on the replicas. The session's role is not logged. A reviewer of operations found it at da5c29de.

A statement about accounts whose logged text has `CURRENT_ROLE` now gets 1235, which says to name the role. `DEFINER = CURRENT_ROLE` and `SET DEFAULT ROLE CURRENT_ROLE` still
work, since the server logs those with the name.

Test: `mariadb::accounts::rights::an_account_statement_means_the_same_whoever_sends_it`. Cost: that refusal.

An attack hid `CURRENT_ROLE` behind `/*!GRANT SELECT ON d.*/*`, which `tokens` took for the start of a comment, and `CURRENT_USER` behind `[#]` in `sql_mode` `MSSQL`. Members differed after both.
`tokens` now knows whether an executable comment is open, and names in square brackets are refused. Both are in the same test.
