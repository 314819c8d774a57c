# A torn page that was free cost a member its rows

A power cut inside `CREATE INDEX` can leave a page torn that its table does not use, and that nothing writes again. The scrub took it for damage. It
now passes over a table's free pages, and flushes before it judges any other.

That alone would have left a member that cannot be copied, since `mariadb-backup` fails at such a page. So it is told to list bad pages, and its
preparation clears the free ones. Any other still fails the copy.

It cannot clear a page of `ibdata1`: the preparation stops with "Unexpected tablespace". So a torn page outside a table's own file still counts as
damage, and the member is rebuilt.

Test: `mariadb::false_alarms::a_torn_page_that_is_free_costs_neither_the_rows_nor_their_copies`. Cost: three flushes before real damage is reported,
and a second for each such page in a copy.

An attack on this fix found that it spoiled copies. The preparation clears a page as if all had 16 KiB. In a table with `KEY_BLOCK_SIZE = 8` it cleared pages 8 and 9, which held
rows, in place of page 4, and reported success. A copy now fails before its preparation if it lists a page of any file but an ordinary table's. The same holds for a backup that is adopted. Test:
`mariadb::false_alarms::a_torn_free_page_of_a_compressed_table_spoils_no_copy`.

Two parts are open. Such a compressed table keeps its member from being copied until it is rebuilt, as before. And
`mariadb::false_alarms::a_torn_free_page_of_the_system_tablespace_costs_no_rows` is expected to fail.
