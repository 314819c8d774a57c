# A query that had failed was taken for one without rows

A tester who checked the promises found it. In a power cut a healthy user was told that its account had been dropped. With a damaged table, `synod verify` passed and counted
8,000 rows of 12,000, and a schema change that needs an empty table was let through. da5c29de does the same.

**Cause.** A query that fails after it has named its columns succeeds, and only has no result. Synod's connection to its own server took that for a statement that returns no rows.

**Fix.** It asks for the error then. That covers every query of Synod's own.

**Test.** `mariadb::server::copies::a_table_that_cannot_be_read_is_not_taken_for_an_empty_one` fails without the fix.

**Cost.** None.
