# PostgreSQL's census swallowed a failed sync

**The problem.** [The census](postgres-short-file.md) syncs the server's files before it believes their lengths or pages. If that failed, it only logged a warning. But once Linux has reported a lost write to one caller, a process
that opens the file later hears nothing. The server's next checkpoint could then succeed without that write, and give up the WAL that would have restored it.

**How it was known.** The warning stood in a store's output after the outside check's `failed-sync`. No loss was seen, since that fault loses no write.

**The fix.** A failed sync stops the server at once, as one of its own does. The next start replays from the last checkpoint. One that ends in the moment before the signal arrives could still pass the loss on, which the comparison would find.
Rebuilding the member would close that gap too, but one failing disk array could then retire every member's rows.

The test, in `postgres::damage`, puts a pipe among the files, since a pipe cannot be synced. Without the fix the member ran on.

**A second reading** found that a file which could not be opened counted as a failed sync. So a store that was short of descriptors for a moment would have exited. That is a warning again, and its test uses a link that the store does not follow.

**The gap is closed.** With the [notes of pages](../postgres-page-notes.md), the store syncs none of a running server's files, so only the server can hear of a lost write. Both tests gave way to
`the_census_of_a_running_server_neither_opens_nor_syncs_its_files`, which has the same pipe and the same link.
