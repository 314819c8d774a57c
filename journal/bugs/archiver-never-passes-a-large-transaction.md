# An archiver behind a thin link never passes a large transaction

A tester of the tools found it.

**How it showed.** After a transaction of 48 MB on MariaDB, an archiver with a link of 10 MB/s archived nothing more, and did not complain. `synod tail` stuck likewise, and `synod dispute show` failed.

**Cause.** They took 3 s without a whole batch, or 10 s for a dispute, for an idle or frozen log node, though bytes were flowing. The archiver and `tail` then subscribed again, and asked for the same transaction from its start.

**Fix.** All three use `Subscription::next_unless_silent`, which gives up only after a period in which no byte has come.

**Test.** `backup::obstacles::a_transaction_that_is_long_on_its_way_is_archived_and_printed`. It does not play a dispute.

**Cost.** A log node that freezes in the middle of a batch is left after up to two such periods, not one.

A tester of this fix found the same in the binlog server, which left a log node after 30 s without a whole batch, or once a confirmation was late. Over 100 kB/s no reader got past a transaction of 4 MB.
It now stays while bytes arrive, so it too leaves a log node that freezes in the middle of a batch one round later. The test is `mariadb::binlog::positions::a_transaction_that_is_long_on_its_way_reaches_a_reader`.

**What is left.** A reader gets no heartbeat while the binlog server is behind. So a replica's `slave_net_timeout` must be longer than that link needs for one transaction. That was read, and not played.
