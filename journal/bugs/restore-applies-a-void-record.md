# A restore applied a void record

**How it showed.** The archiver was down while a record was voided. Neither the command nor status named the archive, and a restore had the record.
It was known before, and a reviewer of operations showed it at da5c29de.

**Cause.** Only `follow` and `create` wrote voids to the catalog, and the cluster did not know whether they had.

**Fix.** `synod dispute void` writes the ruling to every place that it can reach, after the archiver's checks of the place and its history. It leaves another user's folder alone.
For the rest it waits for their archivers, and then exits with 1. Each archive's state counts its voids, so status names a place that lacks one. A restore from such a place
still cannot know, since it must work without the cluster.

**Test.** `backup::voids::a_ruling_reaches_an_archive_without_its_archiver_or_names_the_place`. No engine has a part in the cause.

**Cost.** A field in the membership, from format level 3. Below that level the command only warns of a place that it cannot reach, and status says nothing.

**Attack.** What stays open has a test: `backup::voids::a_place_that_was_never_told_of_a_ruling_does_not_restore_the_record`.

**Why no restore can know.** It has nobody to ask. Its one input is the place, which holds no key that the old cluster would accept, and it must work when that cluster is gone.
Take two histories that are the same until the place is cut off. In one the record is then voided, and in the other it stands and was acknowledged. The place has the same bytes in both, so a restore does the same in both.
To leave the record out loses a payment in the second, and to refuse forbids every restore. The cluster could only refuse to rule until every place has heard, which would keep all writes stopped while one is away.
An option that names the old cluster would help only an operator who can reach both, and that one can run `synod dispute void` again, which tells the place.

**So a fix must give up one of two promises.** By that argument, a restore can be right in both histories only if one of them cannot happen. Either the place lacks the record while it can still be voided,
or no ruling is made while a place that has it is away. The first breaks [what the archiver promises](../../docs/operating/backups.md): a commit is in the place after about `--interval`, whatever the stores do.
The second breaks [what a void needs](../../docs/operating/incidents.md#a-record-that-members-cannot-apply): only a majority of the log nodes.

**An attempt that failed** built both halves. The archiver wrote a record only once most stores had applied it, and `synod dispute void` refused while a place that had the record was out of reach.
With the stores of two members of three killed, the primary acknowledged 20 commits, and 15 s later the archive had none of them. Without the change it had all.
The loss of that cluster would have lost them, with no operator's doing, which is worse than the bug. And a record that the refusal protects stays in force for as long as the place is away. It was undone.
