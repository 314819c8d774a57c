# Adoption missed an account that had SUPER through a role

Adoption names the accounts that could bypass the log. It missed one with `SUPER` through a role, which then changed a row on one replica. It read `information_schema.user_privileges`, which has no roles.
A reviewer of operations found it at da5c29de.

It now reads the grant tables. It names accounts and roles, `PUBLIC` among them, that hold such a right or may write in `mysql`, and all that reach one of those by roles or as a proxy.
`CREATE USER`, `SET USER` and `BINLOG REPLAY` count too.

Test: `mariadb::server::adoption::an_account_is_named_however_it_could_get_around_the_log`.

Cost: none.
