# A zeroed definition or a spoiled list of partitions was not taken for damage

A tester of the core found it. A member whose `.frm` began with zeros, or whose `.par` had a flipped bit, failed every read of that table, and was never repaired.

Zeros read as the version of a server from before MariaDB 10.0, whose files are passed over. Nothing looked at a `.par`.

The list of checksums now also notes each name that had a table's header, and each definition whose `.par` passed its own checksum. A file that was sound once and is not now is damage, and at a start so is a `.par` that is short or missing.
A file that never was sound is left alone, since every member may have it. The errors 1033 and 1696 now start a scrub.

The test is `mariadb::server::copies::a_zeroed_definition_or_a_spoiled_list_of_partitions_is_damage`.

It costs up to two more entries for each table in `synod-definitions`, which an earlier build drops. Damage from before a member's first look with this build is not found.
