# Checkpoints that are large and slow to make

The stand-in's checkpoint is a flat folder of hard links, made in the time of one flush. So a recipient gave up on any donor that
was silent for 15 s. A MariaDB backup has a folder for each database, takes minutes to make, and may be one file of hundreds of
gigabytes. With a test engine whose checkpoint has subfolders and takes 17 s, no rebuild ever finished.

**A keep-alive must mean progress.** A plain timer on the donor would keep a recipient waiting for ever on a donor whose disk has
hung, while a healthy one stands by. Asking each engine to report progress would have widened the trait, and `mariadb-backup` has
none to report. So the donor looks at its outgoing folder every 3 s, and sends a keep-alive while the files change. The last step,
syncing them, changes nothing and takes longer the more was written, so the files may stand still for as long as they had been
changing. A donor that is stuck from the start is still left after 18 s.

**Resuming inside a file** makes both ends hash what was sent before, since the checksum covers the whole file. They used to do
that one after the other, and the donor in silence. Now they do it at the same time, and the donor sends a keep-alive for each
16 MiB, which any disk that works reads within 15 s. Saving the hash's state with the partial file would avoid the reading, but
would no longer catch a part that a power cut has torn. No test resumes within a file large enough to take 15 s.
