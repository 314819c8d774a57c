# A crash lost the words of rows that had committed late

**How it showed.** Eight clients wrote ten rows at a time, in transactions of up to 80 ms. After six kills of the store, `MATCH` lacked 220 of 30,750 rows for good. Who found it was not recorded.

**Cause.** A row gets its number when it is written, and its words are cached when it commits. InnoDB saves the cache now and then, with the highest number. A start reads only the rows above that.

**Fix.** [One transaction at a time adds documents](../fulltext-turns.md), so none is ever below the saved number. The test is `mariadb::commit::fulltext_turns::a_crash_loses_no_row_whose_transaction_was_open_beside_a_saving`.
The rest of this page is about what came before, all of which is gone.

**The first fix, of a part.** A commit that adds a document at or below the saved number has InnoDB begin to save. No function does that, so it changes the size with which InnoDB compares its cache.
The same load then lost 18 of 30,740 rows, and in another run none of 28,610.

**Cost.** InnoDB saves more often while transactions overlap. That load committed as much as before, but it pauses. A search could miss rows during a saving, which [has since been mended](search-misses-words-that-are-being-saved.md).

**What that left open.** The saving runs in the background, from the commit's first document on. It can end before the last, and a crash can come before it ends.
One way to close that was tried on a stock server, with a debugger: a saving recorded a number below the open transaction's, so that a start read from there. The late row was found after a kill.
But the start had also read rows that were saved, and **each later saving failed** with "(Duplicate key) writing word node".

A tester built a second way, and undid it. A thread asked for a saving again and again while a late commit ran, and the commit then waited up to 2 s for the cache to be empty.
The script passed in three runs of three, having failed in three. But eight kills under eight writers lost 37 of 25,480 rows with it, and 40 of 28,590 without.
InnoDB adds the words and commits the rows in one call, so the rows can reach the disk before any saving that we wait for.

These ways were thought through, and not built:

- No saving could run while an open transaction has a lower number than a cached row. Under steady overlap none ever would, and the cache would grow without a limit.
- A start could make each table anew that may have such a row. After a power cut every member would, and no write would be taken meanwhile.
- A start could add only the missing documents. To know which, it must read the whole index into a temporary table.
- A commit could add the earlier documents of open transactions. It would read rows that are being written or rolled back.

**An attack** had six clients commit out of order, and roll back to savepoints, while the index was dropped, added and optimized eight times each. No server crashed, and each member found all 17,085 rows.
