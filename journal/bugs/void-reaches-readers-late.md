# A void reached readers only with the next commit

**How it showed.** On an idle cluster a binlog replica kept the rows of a void record, got heartbeats, and showed no lag.
It was known before, and reviewers of operations and of the runtime showed it at da5c29de.

**Cause.** A log node sent its rulings only before a batch.

**Fix.** A ruling wakes every subscription, and the binlog server and `tail` act on it at once. A stream also looks at the rulings before it begins, since one that is at the end already gets nothing from a subscription.

**Test.** `mariadb::binlog::voids::on_an_idle_cluster_just_the_readers_that_had_a_void_record_are_stopped`.

**Cost.** One more short connection to a log node for each stream. A log node of an earlier build still sends a ruling only with a batch.

**Attack.** The archiver, `tail` and binlog server of da5c29de went on running when a new log node pushed a ruling without a batch, and that node then used no CPU time.
