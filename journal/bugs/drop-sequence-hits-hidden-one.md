# DROP SEQUENCE dropped a sequence that a temporary one hid

`DROP SEQUENCE a, b`, where `a` was temporary and hid a lasting one, dropped the lasting one on all members. A reviewer of schema changes found it at da5c29de.

**Cause.** The server logs the statement as it was typed, and takes temporary tables out only for `DROP TABLE`.

**Fix.** A `DROP SEQUENCE` that is to be logged gets 1235 in a session that has temporary tables.

**Test.** `mariadb::rules::replacements::a_sequence_that_a_temporary_one_hides_is_not_dropped`.

**Cost.** Such a session must drop its temporary tables first.
