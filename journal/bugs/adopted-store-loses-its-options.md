# A cluster that adopted a store's folder lost its MariaDB options

A tester of the operator's tools found it. The old cluster had a time zone in its options file, and an index on the day of a `TIMESTAMP`. In the new one a search by day gave
the payment of another day on every member, and `verify` passed.

**Cause.** Only the rows were copied. The options that the store had last run with lay beside them, and were not read.

**Fix.** They now check the rows and go to each new member, as in a restore, unless the operator names an options file. The trial of an adopted backup is not run,
as it is not in a restore: these rows come from a member, and may be the last copy.

**Test.** `given_up_rows::a_stores_rows_found_a_cluster_with_their_mariadb_options` fails without the fix.

**Cost.** None in speed or format. Options that are secrets are left out, as in a backup.
