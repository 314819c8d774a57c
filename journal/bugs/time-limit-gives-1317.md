# A statement that ran out of time got 1317

**How it showed.** On a busy machine `a_statement_that_fails_leaves_all_members_the_same` got 1317 in place of 1969. Who found it was not recorded.

**Cause.** Synod's own waits, as for a schema change's turn or for a strong read, gave 1317 whatever had interrupted them.

**Fix.** They ask the server why, and give 1969 for `max_statement_time`.

**Tests.** The two `mariadb::schema::one_blow_never_finds_every_member_...` now demand 1969. The first was seen to fail without the fix.

**Cost.** None.
