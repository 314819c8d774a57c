# A grant to `CURRENT_ROLE` went to another account on the replicas

`GRANT ... TO CURRENT_ROLE` gave the right to the role on the primary, and to the user on the replicas. The session's role is not logged.

A statement about accounts whose logged text has `CURRENT_ROLE` now gets 1235, which says to name the role. `DEFINER = CURRENT_ROLE` and `SET DEFAULT ROLE CURRENT_ROLE` still
work, since the server logs those with the name.

Test: `mariadb::rights::an_account_statement_means_the_same_whoever_sends_it`. Cost: that refusal.
