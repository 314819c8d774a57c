# Bugs in segments, storage and history

**A chosen entry lost after a power cut and damage** (simulator, seeds 150156 and 535846; fixed in a3d09c7). The watermark had
not reached the disk, so a flipped bit in the last synced record passed for a torn write, and the node kept its vote. Our
own damage test had missed it because it opened the folder once, to look, before doing harm. See
[torn-or-damaged.md](torn-or-damaged.md). Test: `no_damage_to_the_last_sync_before_a_power_cut_passes_for_a_torn_write`.

**Outcomes forgotten for ever, though both peers had them** (fault run, seed 5; 1454869). History started a few milliseconds
before it was told of any peer, and found that *all* of no peers lacked a hole. It could have sent its store to fetch a
checkpoint in the same way. Test: `a_log_node_that_starts_alone_without_its_entries_waits_for_its_peers_outcomes`.

**Two crashes in a row cost the vote** (seeded crash test; 7dd166a). A skip had reached one copy of the state. Recovery carried
it out on the log, and then overwrote that same copy first; a tear left the older state over the newer log. It hid because
the simulated disk chose how a sync fails by the parity of a counter, so this one always failed the harmless way (c2a9893).
Test: `a_skip_that_only_one_state_file_knows_of_outlives_a_crash_while_it_is_finished`.

**Cut records came back** (seeded damage test, seed 998; 98558ce). A cut was committed by the watermark and the file truncated
without a sync; a crash and the loss of the watermark undid both. Test:
`records_that_were_cut_stay_cut_when_the_watermark_is_lost`.

**A reader saw a hole that was not there** (0fca17f). A cut into a sealed segment renames it, and a reader that came just then
took the file for missing. It showed only on a loaded machine. Test:
`a_reader_beside_a_writer_that_cuts_sees_chosen_entries_and_no_damage`.

**A panic after two days as a replica** (found by reading; 1c2b71a). Records stored the step from the previous key in 32 bits,
and a binlog's keys jump over all that other primaries wrote. Test: `keys_may_jump_by_any_amount`.

**A file size limit killed the process without a word**, by `SIGXFSZ`. The signal is now ignored, so the write fails as on a
full disk. Test: `a_full_disk_stops_its_log_node_which_rejoins_with_its_vote_once_mended`.

**History served an entry that had been cut** (simulator, seed 532011, one in a million). Copying an old backup *over* a folder
leaves the segments of two logs side by side, and history checked epochs only up to the saved base. It now knows the epoch of
every chosen slot. Reading further, a later restart could also have taken the other log's entries for accepted ones, so when
segments overlap beyond the base, the node gives up its vote and writes those entries afresh. Test:
`entries_of_an_old_backup_copied_among_the_files_are_never_served_or_recovered_later`.

**A test's fault: half a tail can be zeros.** `a_damaged_binlog_is_found_and_costs_nothing` once waited in vain for a truncation to
be found. It cut the file at half its length, but a tail doubles as it grows, so just after that its middle lies beyond the last
record, and nothing is lost. The tests now harm the middle of what was written.
