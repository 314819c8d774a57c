# An SP-GiST index made sound members give up their rows

**Found by** an independent test of the fix for stale pages, the [notes of pages](../postgres-page-notes.md). No release had it.

**How it showed.** After inserts of rising keys and a vacuum, with no fault, the primary said that a page "is older than it was written".
Such a page can lie unread. With each member primary once, one backup then made all three give up their rows.

**The cause.** The notes assumed that a page's LSN never falls. SP-GiST initializes a free page, which zeroes its LSN, and may then not use it. The buffer is still dirty from the vacuum, so it is written.
A page without an LSN got no note, and so kept that of its earlier version.

**The fix** names no kind of index. The rule is that no page which the server has written is called stale. So each write of a logged relation is first held against its note, by the test that readers use.
If it would not fit, the note is cleared and synced, and only then is the page written. That covers a lower LSN, none, and a blank page, from a buffer or past the buffers, also from an extension.
The clearing takes the lock under which a reader judges a page, so nobody holds the new page against the old note.

Clearing the note after the write would not do, since a power cut could keep the page and the old note. A stale page cannot clear its own note this way, because it is caught as it is read.

**The cost.** One more read of eight bytes for each write of a page, and one sync for each LSN that falls. Such a page has no note until it has an LSN again.

**Tests.** The script of this name, and `postgres-reused-pages-raise-no-alarm`, which has every kind of index.
