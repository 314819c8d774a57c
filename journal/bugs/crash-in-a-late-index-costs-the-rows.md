# A crash in the build of a table's 43rd index cost every member its rows

**Found by** an independent test of what the journal had left open.

**Problem.** All members build an index at once. After one crash of all three, each scrub found a blank page of the unfinished index, and each member gave its rows up.

**Cause.** [The excuse for such pages](a-crash-in-an-index-build-is-taken-for-damage.md) read only the file's first page of segments, which has room for 42 indexes.

**Fix.** The scrub follows both of the file's lists of such pages.

**Cost.** A read for each further page of segments, and only after a blank page was found.

**Test.** `tests/fixed-bugs/crash-in-a-late-index-costs-the-rows.py`, and `a_blank_page_is_lost_only_once_its_index_is_finished` in the audit crate.
