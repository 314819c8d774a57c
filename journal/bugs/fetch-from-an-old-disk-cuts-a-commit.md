# A candidate cut a commit for what it fetched from an old disk

This was found by reading, and then shown in the simulator, at c933f687 too. It was not played on real processes. A reviewer of another fix found it.

A member promised, and described the highest log. Before the candidate's fetch arrived, that member's disk went back, and it took a new identity. It then answered with its old log,
which ended in an entry that was never chosen. The candidate had restarted, and so did not know that its own entries there were chosen. It cut them, and the next leader lacked an
acknowledged payment, though only one disk of three had gone back. All of that must happen within the lease period for which a fetch waits.

The cause was that a fetch knew its source by the member's number alone, and no witness accuses a new identity. It now takes slices only from the identity that described the log.
That holds for a survey too. It was not enough, and [the boot must now be the same](fetch-from-an-unaccused-old-disk.md) as well.

The test is `nothing_is_fetched_from_a_disk_that_has_gone_back_since_its_promise`, among the simulator's scripts. Before the fix, the oracle found the payment missing.

**Cost.** Such a fetch runs out of time, as it did. No message or format has changed.

**Why no seed found it.** A seed hardly ever loses a disk unless every member has a leader, and then nobody fetches. The backup must also end in entries that were never chosen, and the fetcher
must not have saved what is chosen. `FETCHING_SEEDS` now line that up. With the source known by its number alone, seed 290000000027 finds the loss. With it known by its identity, 290000001189 does.
