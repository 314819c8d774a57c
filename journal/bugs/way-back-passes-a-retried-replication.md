# The way back passed a replication that had been retried

**Found by** an independent test of [an earlier fix](way-back-reopens-a-server-that-lacks-payments.md).

**Problem.** The old server's replication failed, and the cluster was stopped. After `START SLAVE` and `STOP SLAVE`, a restart, or `RESET SLAVE ALL` and a restart, the script reopened the server without a payment.

**Cause.** Each of those discards the relay log and the error. The script took two equal places, or no files at all, for proof that nothing was left to apply.

**Fix.** Equal places count only if the relay log has got past its first file, which it does on reaching the cluster. Otherwise it is empty, so the script may start replication. It then demands a heartbeat, which the binlog server sends only at the end of the log.
That also lets through the server that had caught up and was then restarted, which the first attempt refused. Without the files, it refuses if `mysql.gtid_slave_pos` has a row that is newer than the closing's.

**Tried.** We guessed that a start leaves the name of the source's file empty. It does not: both files keep the applied place.
Demanding the cluster's last position from the operator would prove more. It was not built, since no command gives that for a stopped cluster.

**Cost.** A server that is restarted after the cluster has stopped is refused until the cluster runs again. The script leaves a heartbeat period of 1 s if it has asked in vain.
It still cannot know of commits that a server never received, because it never followed, or was stopped or cut off in good order before them. Letting it catch up is the operator's step.

**Tests.** The script of this name in `tests/fixed-bugs`.
