# A member restored from a file backup lacked a payment

A tester of the core found it. A MariaDB member was restored from a `tar` of its running machine. It gave strong reads without an acknowledged payment, became primary, and acknowledged an overdraft.

The backup had read a table's file before an InnoDB checkpoint, and the redo log after it. Such rows recover to the later position, and every page has a right checksum.

Each start now notes the inode and birth time of `ibdata1`. If they have changed, the rows are marked as doubted. They stay in place, and the store serves nothing until a peer's checkpoint has replaced them.
Only when every peer has answered that it lacks a donor too are they used as they are, so that a move of all members costs no copy. A peer that is down or still starting is waited for.
Setting them aside as a spare would not do, since a spare comes back as soon as one round of asking has failed. Doubted rows that are ahead of the log are kept for the operator, as before.
Checkpoints, restored and adopted rows, and the folders of earlier builds have no note, and get one at their first start. `--adopt` refuses a copy of a store that was not stopped in good order, and says how to insist.

The tests are in `mariadb::copied_files`.

It costs a rebuild after a harmless copy too, such as a move to another disk, and a wait for every peer if none that is up has rows. A peer of an earlier build never gives that answer.
Removing `synod-origin*` avoids both. There are two new files in the data directory, and one new reason for which a donor declines.

Still open: a copy that is written over the old files keeps their inodes. We built a note that also had the change time of a file that nothing writes. It caught `cp -a` over the old files.
But it missed `rsync --inplace`, which passes over that file, and it rebuilt a sound member after `chown -R` or `cp -al`. Done to all members, either would make their next start wait for every peer. So it was undone.

No fix has been tried for the rest. A copy from before the upgrade has no note, and a copy that is the only one left is served with a warning.
`--adopt` also takes a copy during which the store was started or stopped, if it lacks `ibtmp1`.
