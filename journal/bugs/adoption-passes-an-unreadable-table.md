# Adoption passed a partition that lay elsewhere

A partition with `DATA DIRECTORY` passed `synod check` and adoption. No member could read it, and `OPTIMIZE` crashed the primary. The server does not show that option among a partitioned table's.
A reviewer of operations found it at da5c29de.

`synod check` now reads the definitions of partitioned tables. Adoption refuses any link to a file elsewhere, before a server can follow it.

The test is `mariadb::server::adoption::a_prepared_transaction_and_a_partition_that_lies_elsewhere_are_not_adopted`. It refuses nothing that worked.
