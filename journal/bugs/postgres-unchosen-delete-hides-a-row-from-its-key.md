# A deletion that was never chosen hid a row from its key

**Found by** an independent test of the core.

**How it showed.** A primary that was cut off deleted a row, and read its key. As the primary again it had the row by a scan, but not by that key, and a second insert of the key succeeded.

**The cause.** The read marked the index entry as dead. Such a hint passes the barrier, and we had reasoned that a page's image in the WAL always undoes it. But a page that is dirty already logs none, so only replay from the checkpoint before does that.
A checkpoint cannot end on such a primary, since its record waits. A restart point that began before the promotion writes no record, and did end.

**The fix.** A primary's checkpointer waits, before each sync that it makes without a lock, until all WAL so far is chosen. Every page that a restart point relies on has been written by its last sync.

**Not chosen.** The tester suggested the same wait at the write of the control file. By reading, that can deadlock: the writer holds the lock that a long record needs in order to get a new segment.
Waiting there only for finished WAL would miss a commit behind a process that hangs.

**The cost** is up to one round of the log for each file that a checkpoint syncs.

**Test.** The script of this name.
