# An adopted cluster called old commits aborted

A cluster that adopted another's backup had its payments, but read their IDs as `aborted`, on which a client pays again. It began at the first epoch, and so took those IDs for its own.
A reviewer of operations found it at da5c29de.

Adoption now sets `founding_epoch` as a restore does: from the clock, and beyond the epoch of the backup's last commit. The old IDs read `forgotten`.

The test is `mariadb::server::adoption::a_cluster_that_adopts_anothers_rows_calls_its_ids_forgotten`. An adopted cluster's IDs are longer. One that an earlier build has founded stays as it is.
