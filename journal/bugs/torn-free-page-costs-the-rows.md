# A torn page that was free cost a member its rows

A power cut inside `CREATE INDEX` can leave a page torn that its table does not use, and that nothing writes again. The scrub took it for damage. It
now passes over a table's free pages, and flushes before it judges any other. A reviewer of the fault tests found the bug at da5c29de, with the fuzzer.

That alone would have left a member that cannot be copied, since `mariadb-backup` fails at such a page. So it is told to list bad pages, and its
preparation clears the free ones. Any other still fails the copy.

Test: `mariadb::maintenance::false_alarms::a_torn_page_that_is_free_costs_neither_the_rows_nor_their_copies`. Cost: three flushes before real damage is reported,
and a second for each such page in a copy.

An attack on this fix found that it spoiled copies. The preparation clears a page as if all had 16 KiB. In a table with `KEY_BLOCK_SIZE = 8` it cleared pages 8 and 9, which held
rows, in place of page 4, and reported success. Nor can it clear a page of `ibdata1`: it stops with "Unexpected tablespace".

So only an ordinary table's pages are left on its list. Synod clears the others itself once the redo log has been applied, at their own size, and only if the file's allocation map
has them free. Any other fails the copy. The same holds for a backup that is adopted. The scrub now passes over the free pages of `ibdata1` and the undo files too.
A map that is encrypted cannot be read, so beyond the first 16,384 pages of such a file, or fewer if it is compressed, a torn free page still fails the copy.

Tests, in `mariadb::maintenance::false_alarms`: `a_torn_free_page_of_a_compressed_table_spoils_no_copy` and `a_torn_free_page_of_the_system_tablespace_or_an_undo_file_costs_no_rows`.
`files::tests::only_a_free_page_is_cleared_whatever_its_size` has the pages that must stay. It costs one sync for each page that is cleared, which was not measured.

A second attack read the clearing and ran those two cluster tests, and found no way to clear a page in use. It tore no pages of its own.
