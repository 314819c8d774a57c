# `ALTER USER CURRENT_USER` stopped all writes

It succeeded on the primary. An applier is no account, so both replicas found no such user, and stopped. So they did for `RENAME USER`, `DROP USER`, a grant of a role and
`REVOKE ALL PRIVILEGES`, each with `CURRENT_USER`. The server logs the sender only with some statements. A reviewer of operations found it at da5c29de.

`senders.rs` now lists those, and refuses `CURRENT_USER` in any other statement about accounts. It also refuses `SET DEFAULT ROLE` for a name with a quote, which the server
logs unescaped, and `SET PASSWORD` beside other assignments, which an applier would run too.

Test: `mariadb::accounts::rights::an_account_statement_means_the_same_whoever_sends_it`. Cost: those refusals, with 1235, before anything is logged.
