# An archiver behind a thin link never passes a large transaction

A tester of the tools found it.

**How it showed.** After a transaction of 48 MB on MariaDB, an archiver with a link of 10 MB/s archived nothing more, and did not complain. `synod tail` stuck likewise, and `synod dispute show` failed.

**Cause.** They took 3 s without a whole batch, or 10 s for a dispute, for an idle or frozen log node, though bytes were flowing. The archiver and `tail` then subscribed again, and asked for the same transaction from its start.

**Fix.** All three use `Subscription::next_unless_silent`, which gives up only after a period in which no byte has come.

**Test.** `backup::obstacles::a_transaction_that_is_long_on_its_way_is_archived_and_printed`. It does not play a dispute.

**Cost.** A log node that freezes in the middle of a batch is left after up to two such periods, not one.

**What is left.** The binlog server has a limit of its own, and looks for another log node after 30 s behind the log without a batch. That was read, and neither played nor changed.
