# A torn page that was free cost a member its rows

A power cut inside `CREATE INDEX` can leave a page torn that its table does not use, and that nothing writes again. The scrub took it for damage. It
now passes over a table's free pages, and flushes before it judges any other.

That alone would have left a member that cannot be copied, since `mariadb-backup` fails at such a page. So it is told to list bad pages, and its
preparation clears the free ones. Any other still fails the copy.

It cannot clear a page of `ibdata1`: the preparation stops with "Unexpected tablespace". So a torn page outside a table's own file still counts as
damage, and the member is rebuilt.

Test: `mariadb::false_alarms::a_torn_page_that_is_free_costs_neither_the_rows_nor_their_copies`. Cost: three flushes before real damage is reported,
and a second for each such page in a copy.
