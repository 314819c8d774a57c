# Two inserts into a partitioned table stopped all writes

The table had a key `WITHOUT OVERLAPS`. Both replicas called the second row a duplicate, though they did not have it. The server's check of overlaps is wrong in an applier on partitions.
A reviewer of the fault tests found it at da5c29de, with the fuzzer.

A table can no longer have both, and `synod check` and adoption name one that does.

The test is `mariadb::rules::unrepeatable::a_key_without_overlaps_is_not_partitioned`. It costs such tables. One that an earlier build has made
[takes no inserts or updates](inherited-unfit-key-wakes-at-a-restart.md) until `ALTER TABLE ... REMOVE PARTITIONING`. No fix of the applier was tried.
