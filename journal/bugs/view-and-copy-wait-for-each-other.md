# A schema change met the last step of a copy

**How it showed.** `mariadb::schema::last_copy::a_stream_of_views_does_not_hold_up_the_only_rebuild` got 1040 in about one run of twenty. One of the project's tests found it.

**Cause.** While `mariadb-backup` holds the commit order, the server refuses each schema change that gets as far as the provider. That check also came too early. A view that had passed it was logged behind
the hold, with a lock for which the copy then waited.

**Fix.** The provider declines to leave flow control, so the server makes no such check. A change waits for the hold itself, before it is logged, and no hold begins between then and its claim.
It gets 1205 after two seconds. A view or a trigger gets that after a tenth, since the copy may be waiting for its lock.

**Test.** `mariadb::maintenance::holdups::a_copy_and_a_schema_change_do_not_wait_for_each_other`. Without the fix the two had not ended after 90 s. The test that first showed it is unchanged.

**Cost.** The error is 1205 in place of 1040. The machine's owner cannot set `wsrep_desync`, which did nothing. Nothing was measured.
