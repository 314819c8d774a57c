# A backup by a second path cut a gap in the archive

**Found by** an independent test that followed up leads about backups.

**Problem.** The archiver was down, and `backup create` reached its place through another mount. The log before that backup was never archived, though the cluster still had it.

**Cause.** `create` needed some log after its backup. It asked the cluster, by the place's path, whether that had an archiver. On a no it began a new stretch, and an archiver goes on only from the last.

**Fix.** It begins one only if every log node that answers has trimmed what follows the last stretch. An ID in the catalog would have told the paths apart, but changes what the cluster stores.

**Cost.** In a place without an archiver, such a `create` may copy more of the log than it needs.

**Test.** `tests/fixed-bugs/second-path-cuts-a-gap-in-the-archive.py`.
