# The row store dropped a table while a dispute had stopped all writes

**How it showed.** Inserts got 1040, since both replicas had stopped at a record. `DROP TABLE` was acknowledged all the same. A reviewer of the runtime found it at da5c29de.

**Cause.** A drop makes room, so it skipped the test for a full disk. The test for a dispute was in the same call.

**Fix.** A drop passes over a full disk, and over nothing else.

**Test.** `runbook::disputes::the_row_store_drops_nothing_during_a_deadlock`.

**Cost.** None.
