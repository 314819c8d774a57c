# A spoiled dictionary under a valid checksum is not mended (open)

**How it shows.** A tester found that some members whose `ibdata1` had spoiled pages under valid checksums answered no query. Of 23 such harms that were tried since, 13 had the member rebuilt and 7 did not show.
The other three were in a table's own records in InnoDB's dictionary. Each read of that table then got 1932 or 1034. Status names the table, and the member is not rebuilt. No member was seen to answer nothing at all.

**Cause.** The scrub goes by checksums, and a start reads only the server's own tables.

**Why it stays.** No fix has been tried. An error alone must not cost the rows, since all members can get it alike.

**Test.** The [script](../../tests/known-bugs/spoiled-dictionary-is-not-mended.py) is expected to fail.
