# A TRUNCATE was checked before its turn

A `TRUNCATE` passed its check while the change that gave its table an unfit parent was still waiting. It then failed on the primary alone, whose cache took the key for fit from then on.
It was known before, and a reviewer of schema changes showed it at da5c29de.

That other change is [now refused](unfit-key-wakes-at-a-restart.md), before it drops the old parent. So nothing that comes between the check and the turn can make a key unfit.

Test: `mariadb::rules::foreign_keys::no_statement_leaves_a_key_that_does_not_fit`. It has no cost of its own.
