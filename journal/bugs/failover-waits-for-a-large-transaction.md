# A failover waited for a transaction of millions of rows

On MariaDB, a crash of the primary just after a transaction of 4,000,000 short rows stopped writes for 17 s. A replica must apply it before it takes over, and only its bytes were limited.

A commit is now refused with 1041, before anything is logged, if InnoDB has changed over 500,000 rows for it, or has spent over 4 s of the processor's time on those changes.
Cascades count. Temporary tables, what was rolled back, waits for locks and the time to find the rows do not.

A limit on rows alone failed: after an update of five indexes in 500,000 rows, writes stopped for 26 s. A late acknowledgement would not help, since a replica must apply what is chosen either way.

The tests are `mariadb::failovers::a_transaction_of_too_many_rows_is_refused_also_if_they_cascade` and `mariadb::failovers::a_transaction_of_fewer_rows_is_refused_if_their_indexes_take_too_long`.
On a busy machine, one run each, writes stopped for 2.6 s after 500,000 inserts, for 3.6 s after an update of one index in 400,000 rows, and for 3.8 s after one of five indexes in 80,000.

**Cost.** Larger transactions must be split, and so must the tables of a dump that was made with `--no-autocommit`. The second limit depends on the machine: there it refused an update of five indexes
in 100,000 rows. Each change of a row reads the thread's clock twice, which was not measured. Waits for the disk are not counted, so with data beyond memory a replica can still take longer.
