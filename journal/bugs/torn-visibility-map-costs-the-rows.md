# A torn page of a visibility map was taken for damage

**Found by** an independent test of power cuts and scarce resources.

**How it showed.** A power cut tore one page of a `_vm` file on each member. After the next checkpoint every scrub called the rows damaged, and nothing served again.

**The cause.** The scrub assumed that a checkpoint mends every torn page. But clearing a bit of that map logs no image, and the server blanks such a page only in its memory. The free space map is the same.

**The fix.** Each start blanks the pages of both maps that fail their checksums, before the server runs. A blank page claims nothing, so that is safe for the member, and [now for the others](postgres-blanked-visibility-map-breaks-vacuum-elsewhere.md).
Having the scrub pass over the maps would not have been enough: a base backup checks them too, and would have failed for ever.

**The cost.** A start reads all maps, which are about a 3,500th of large tables, and at least 32 KiB for each small one that has them.

**Tests.** The script of this name, and `postgres-restart-changes-rows`, which tears every map.
