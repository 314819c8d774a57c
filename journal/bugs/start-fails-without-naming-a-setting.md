# Three settings stopped a start, and the message named none

**How it showed.** A tester of the operator's tools found it, on MariaDB. With `autocommit = 0`, `sql_safe_updates = 1` or `innodb_force_primary_key = 1` in the options file, a store ended with the error of one of its own statements.

**Cause.** Those statements do not work under these settings, which the list of refused ones lacked.

**Fix.** They are refused by name, with what to do instead.

**Test.** `settings::tests::an_option_is_recognised_however_it_is_spelled`, which fails without the fix.

A tester of this fix found that it also refused `skip-sql-safe-updates`, with which the last release starts, so that an upgraded store would not have. And `skip-autocommit` got the old message.
`skip-` and `disable-` now count as the value 0.

A tester of other fixes found a fourth, `EMPTY_STRING_IS_NULL` in `sql_mode`, with which da5c29de does not start either. Another found `innodb_fast_shutdown = 2`. Both are refused by name too.

**Cost.** No format changes, and the check runs only at a start. The options file must spell the harmless values as `0`, `off` or `false`, and for `autocommit` as `1`, `on` or `true`.
Any other spelling is refused, and so is a harmful value that a later line would override.
A tester of that last refusal found that it stops a store which da5c29de starts: `innodb_fast_shutdown = 2` failed only the start of one that has no rows yet. It is kept, since such a member could not come back from a lost disk,
and the changelog says to remove the setting before an upgrade.
