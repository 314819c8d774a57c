# Two forces that could not be finished

Both were found by killing `member force` at each of its steps, and by running it as a user who may only read `admin.toml`.

**A folder that cannot be written.** The command moved the kept members into the new generation, and only then found that it could not write the generation's file. Running it again failed in the same place,
and the old majority no longer helped, since a member never leaves a generation. The command now makes a file in that folder before it changes anything. Writing the generation first would be worse:
if a member then refused to enter, the router beside that file would reach nobody. The members' own folders get the file after the election, since each log node writes it too.

**A kill after the election.** The second run said that nothing needs forcing. So nobody was told to copy the file, no revocation was recorded, and `synod up` would have started the given-up members.
A run that finds a majority in the generation that the operator's file names, without the fenced members, now does the rest. It asks for that file so that it never adopts a removed member's recovery.

A kill also left a draft named `generation-ID.PID`, which the manual's `generation-*` matched. Drafts now begin with a dot.

**Tests.** `force::generations::force_changes_nothing_if_it_could_not_record_the_generation` and `a_force_that_was_broken_off_after_its_election_is_finished_by_running_it_again`. Both failed without the fix.
