# `GRANT PROXY` stopped all writes

Anybody may grant `PROXY` on its own account, even a read-only user. That succeeded on the primary. An applier is no account, so both replicas got 1698
and stopped, and a restore failed at the same record. Reviewers of operations and of security found it at da5c29de.

`GRANT PROXY` and `REVOKE PROXY` now get 1235 from everybody, before they are logged. A role that is named `proxy` can still be granted.

Test: `mariadb::accounts::rights::an_account_statement_means_the_same_whoever_sends_it`.

Cost: that refusal. No such statement ever worked on a cluster of several members. One that an earlier build has logged must still be voided.
