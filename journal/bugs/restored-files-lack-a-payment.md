# A member restored from a file backup lacked a payment

A tester of the core found it. A MariaDB member was restored from a `tar` of its running machine. It gave strong reads without an acknowledged payment, became primary, and acknowledged an overdraft.

The backup had read a table's file before an InnoDB checkpoint, and the redo log after it. Such rows recover to the later position, and every page has a right checksum.

Each start now notes the inode and birth time of `ibdata1`. If they have changed, the rows are marked as doubted. They stay in place, and the store serves nothing until a peer's checkpoint has replaced them.
Only when every peer has answered that it lacks a donor too are they used as they are, so that a move of all members costs no copy. A peer that is down or still starting is waited for.
Setting them aside as a spare would not do, since a spare comes back as soon as one round of asking has failed. Doubted rows that are ahead of the log are kept for the operator, as before.
Checkpoints, restored and adopted rows, and the folders of earlier builds have no note, and get one at their first start. `--adopt` refuses a copy, and says how to insist.

The tests are in `mariadb::copied_files`.

It costs a rebuild after a harmless copy too, such as a move to another disk, and a wait for every peer if none that is up has rows. A peer of an earlier build never gives that answer.
Removing `synod-origin*` and `ibtmp1` avoids both, and `synod member remove` ends the wait for a peer that is gone. There are two new files in the data directory, and two new reasons for which a donor declines.

Still open: a copy that is written over the old files keeps their inodes. We built a note that also had the change time of a file that nothing writes. It caught `cp -a` over the old files.
But it missed `rsync --inplace`, which passes over that file, and it rebuilt a sound member after `chown -R` or `cp -al`. Done to all members, either would make their next start wait for every peer. So it was undone.

A tester of this fix found that it could spread the loss. With all three members on copies, the first to hear from both others used its own, and replaced theirs. A torn copy so deleted two sound ones, and status said healthy.
Now a copy that has `ibtmp1`, as a running store's has, waits for a peer whose copy lacks it. And a store that has told a peer that it has no rows keeps its copy in `diverged-*` when that is replaced.
Among copies that look alike, the first still wins. The cost is a folder to delete on the other members after a move of all.

A tester of this fix also found that a restored member stayed down after `synod member force`, since it waited for those that the force had given up. Now it does not.

That tester also took up three cases that had been left:

- **A copy from before the upgrade** has no note. But the server makes `ibtmp1` at each start, so one that was written before it was born has been restored with its times, as by `tar`, `cp -a` or `rsync -a`. That now counts as a copy.
  A clock that is set back just before a crash can so cost a rebuild. An old copy without that file or its time, or on a file system without times of birth, differs in nothing that we could find from the folder of an upgraded member.
- **The only copy that is left**, if it is a running store's, is now kept as a spare while the rows are made anew from the log, if that is whole. If the log is trimmed, the missing commits are in no member's log or rows, so no member can supply them or
  tell that they are missing. The copy is then used with a warning, since most of it is right and it may be all that there is.
- **`--adopt` of a copy during which the store started or stopped** is now refused, like every copy. The cost is that the operator must remove the note from a harmless one.
