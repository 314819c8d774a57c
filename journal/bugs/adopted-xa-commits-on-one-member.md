# An adopted XA transaction committed on one member

Adoption kept a prepared XA transaction. A user's `XA COMMIT` then committed it on the primary alone, since the server goes straight to InnoDB for that. A reviewer of operations found it at da5c29de.

Adoption now refuses a backup in which `XA RECOVER` finds one. For rows that were adopted earlier, the library stands in for the two functions of InnoDB's that end such a transaction, and
gives 1235. No interface of the server hears of the statement before that, and its text can be hidden in `EXECUTE IMMEDIATE`.

The tests are `a_prepared_transaction_and_a_partition_that_lies_elsewhere_are_not_adopted` and `a_prepared_transaction_cannot_be_ended_outside_the_log`, in `mariadb::server::adoption`.

It costs two more hooks. A transaction that was adopted earlier keeps its locks until the machine's owner ends it on each member.
