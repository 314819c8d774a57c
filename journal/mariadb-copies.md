# Rebuilding and adopting MariaDB's rows

## A checkpoint is a prepared backup

A dump would hold one transaction open for hours, and the recipient would rebuild every index. Copying the files under
`FLUSH TABLES WITH READ LOCK`, as Galera's rsync method does, stops the donor for the whole copy. Neither was built. `mariadb-backup` copies pages while
commits go on, checks each one, and pauses the provider only at the end.

**The donor prepares it.** Streaming the backup straight to the recipient would save the donor's disk, but a stream cannot be resumed, and the
runtime already resumes and checks a folder of files. The price is room for a second copy on the donor. Preparing there also gives the position before
anything is sent. InnoDB stores the epoch and the running checksum with it, so a checkpoint needs no description of ours.

On six shared cores of a busy machine, a member with 800 MB of rows was emptied four times, under payments and with four schema changes every 2 s.
It was back in 9 to 13 s. The donor, a replica, paused for about a second each time; the longest gap between commits in the whole run was 331 ms, all
125,328 payments were there, and `synod verify` passed. Comparing 1.3 million of those rows took 15 s on the same cores, under the same payments.

## Adoption

InnoDB's stamp can be written only by a commit, so adopted rows have none, or that of the cluster they came from. The first plan was to
have the provider overwrite it at the first start, and to remove a marker file once that was durable. That has a crash window, and needs the
old stamp erased, since InnoDB keeps the highest one. Instead **the cluster is founded at the rows' own position**, or at 1 if they have none, and a
small file gives the founding tip. It stands in for any stamp that is not beyond it. The first commit is beyond it, so nothing is ever erased.

The tables are checked again on the copy, by a scratch server without a network. `synod check` alone would not do: it sees only what its user may see,
and the database may have changed since.

## What the tests found

- **A damaged member died instead of rebuilding.** On a fault the runtime closes the queue, sets the rows aside and restarts the process. The first
  applier took the closed queue for a shutdown, and ended the process a millisecond sooner. It now waits.
- **The alert for damage could never have fired.** It goes by a counter, and the restart that repairs the damage also reset that. The store's folder now
  keeps the count for as long as the process ID lives. This was found by reading the alert, after the tests had passed.
