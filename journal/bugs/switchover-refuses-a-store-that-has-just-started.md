# A switchover refused a store that had just started

**How it showed.** Once, in `mariadb::maintenance::false_alarms::a_torn_page_that_is_free_costs_neither_the_rows_nor_their_copies`, status said healthy a tenth of a second after a store had started. `synod switchover` then called that member behind.
One of the project's tests found it.

**Cause,** by reading. Until the leader has heard of a store, status takes that member's own word. The leader's first news is of the position at which the store started, and the next comes a heartbeat later.

**Fix.** If the member that is named is a replica and not ready, the command looks again, five times in half a second.

**Test.** `only_a_replica_that_is_not_ready_gets_a_second_look` plays such news to the loop that looks again. No test holds that moment in a real cluster.

**Cost.** Such a refusal comes half a second later.
