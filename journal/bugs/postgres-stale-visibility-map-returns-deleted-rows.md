# A visibility map that was blanked only in memory brought deleted rows back

**Found by** an independent test of the fix for stale pages, the [notes of pages](../postgres-page-notes.md). No release had it.

**How it showed.** After a power cut, some deletes and a return to 97bbc832, a member counted 1,000 deleted rows by an index-only scan. `synod verify` passed.

**The cause.** The power cut kept a page of the map and lost its note, so the library gave the server a blank page. The deletes found no bit to clear, and the page was never written.
The disk kept the bits, and only the note hid them. They counted again once the notes were ignored or made anew.

**The fix.** A buffer gets a blank page only after the disk durably has one. A base backup still blanks just its copy, since it may have met a write whose note is yet to come.
A start need not look for such pages: until the server has read one, it has missed no change.

**The cost.** One write and one sync for each page of a map that does not fit its note. A page covers 255 MiB of its table.

**Test.** The script of this name.
