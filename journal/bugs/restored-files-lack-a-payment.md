# A member restored from a file backup lacked a payment

**How it showed.** A MariaDB member was restored from a `tar` of its running machine. It gave strong reads without an acknowledged payment, became primary, and acknowledged an overdraft.

**Cause.** The backup had read a table's file before an InnoDB checkpoint, and the redo log after it. Such rows recover to the later position, and every page has a right checksum.

**What a member does now.** A start that finds its files to be a copy marks them as doubted. They stay in place, and the store serves nothing until a peer's checkpoint has replaced them.
Only when every peer has answered that it has no rows either does the copy count:

| the copy | the log is whole | the log is trimmed |
|---|---|---|
| looks as an orderly stop leaves it | it is used, so a move of all members costs no rebuild | the same |
| may be torn | the rows are made anew from the log | it is neither served nor sent until an operator removes `synod-origin-doubted` |

A peer that is down is waited for, unless a force has given it up. Setting the copy aside as a spare would not do, since a spare comes back as soon as one round of asking has failed. `--adopt` refuses a copy, and says how to insist.

## How a copy is noticed

1. **The origin.** Each start notes the inode and birth time of `ibdata1`. That catches every copy into new files.
2. **`ibtmp1`.** The server makes it at each start, so one that was written before it was born has been restored with its times. That catches some copies from before there were notes, and counts only where there is no pulse.
3. **The pulse.** A restore over the old files keeps their inodes. So the server replaces a second note every second, by a rename, and its text is that new file's own inode and birth time. A restore puts an old text into another inode.
   The birth time matters, since ext4 hands out the same two inodes in turn.
4. **The times of a stop.** When the server exits in good order, it lists each file's time of modification, and the next start demands the same. That catches single files. If only some differ, the copy is torn. If all do, it has merely not kept its times.

## What was tried, and what went wrong

- **A note with the change time of a file that nothing writes** caught `cp -a` over the old files. But it missed `rsync --inplace`, which passes over that file, and it rebuilt a sound member after `chown -R` or `cp -al`. It was undone.
- **The first fix could spread the loss.** With all three members on copies, the first to hear from both others used its own and replaced theirs, so a torn copy deleted two sound ones. Now a torn copy waits for a stopped one, and a store that has told a peer
  that it has no rows keeps its copy in `diverged-*`.
- **The only copy beside a trimmed log** was at first used with a warning, since most of it is right. That serves wrong balances unasked, so it now waits.
- **A pulse only when the position moves** would spare an idle disk. But InnoDB can flush and checkpoint long after the last commit, so a backup of an idle member can be torn too.
- **The list of times among the rows** would outlive a rollback to the previous release, which knows nothing of it, and the next upgrade would take the member for a copy. So it lies in the store's `tmp/`, which every release empties as it starts.
  The pulse and the list also name the origin that they were written for, and count for no other.
- **Sizes in that list** add nothing, since no restore changes a size without the time. They would only have made a truncated file a copy instead of damage.

**Tests.** `mariadb::server::copied_files`, and `origin::tests` in the runtime for the usual tools. By hand, one member went back and forth between 0f3f3aec and this build seven times under writes, with stops and kills, and was never taken for a copy.

**Cost.** One small write, sync and rename a second on each member, and a sync of each file at a stop; neither was measured. A harmless copy costs a rebuild, and a wait for every peer if none that is up has rows.
A file that is edited by hand while its store is stopped, or a `mariadbd` that is run on it by hand, makes the rows a torn copy. Removing `synod-origin*` and `ibtmp1` before the start avoids all that.

## False alarms

A wrong "torn" on all members at once stops a cluster with a trimmed log until an operator acts. So these were tried on all three members of one:

| what was done | taken for a copy |
|---|---|
| `chown -R` and `chmod -R`, after a stop and after a kill | no |
| Kills 0.05 to 1.5 s after a start | no |
| New files in the data directory, as a package upgrade leaves them; `tmp/` removed | no |
| `touch` of every file | after a kill, no. After a stop, a stopped copy, and the cluster served by itself |
| `touch` of only some files after a stop | torn, and the cluster waited. That cannot be told from files that were put back |
| **`ibtmp1` last written before its birth, and then a kill** | **torn, and the cluster waited** |

The last is what a clock leaves that is set back after a start, if the power then fails. The sign adds nothing to a true pulse, so it is now ignored beside one (`a_clock_that_is_set_back_before_a_crash_makes_no_copy`).
An old copy that `cp -r` wrote over a killed member's files was noticed. File systems without times of birth, or with inode numbers that change at each mount, were not tried. On the latter every start after a reboot would find a copy.

## What no note can see

After a crash there is no list of times. So a single file that is put back then goes unnoticed, and so does a backup that has read the pulse in the last second before the crash. Every note is then the true one, and every page has a right checksum.
The comparison of the members finds such rows and replaces them, and [the notes of pages](old-page-allows-an-overdraft.md) now show a single file at once. On a file system that keeps no times of birth, the pulse has only the inode, and can miss a restore after a crash whenever that is handed out again.
A snapshot of a whole disk is no copy in this sense, since InnoDB recovers it as after a power cut.
