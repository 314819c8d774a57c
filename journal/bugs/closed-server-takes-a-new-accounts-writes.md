# The closed server took a new account's writes

**Found by.** An independent test of moving in.

**Problem.** The closed server followed the cluster, and so got a new account unlocked. That could write after a restart, or at once if it was privileged.

**Cause.** Only the accounts that existed at the closing were locked, and MariaDB cannot persist `read_only`.

**Fix.** The cut-over leaves two procedures on the old server, and a GTID of a reserved domain in its `gtid_slave_pos`. A replica names that as it connects.
To such a reader, the binlog server sends each statement about accounts inside a compound statement that calls both. The second locks whatever is open. Between them `tx_read_only` is on, and a session that has slipped in is ended.

Only the last option was built. The others were judged by reading.

| Option | |
|---|---|
| Demand `read_only` or `skip_networking` in the old server's options | The command cannot check that without a restart, and privileged accounts ignore the first |
| A locked anonymous account, whose host sorts before `%` | An account for one exact host still wins |
| A trigger on each table | It misses new tables and schema changes |
| Send the calls as further events of the group | A replica that is stopped inside a group runs all of it again |
| **One compound statement** | Chosen. The operator's steps stay the same |

**Cost.** Two `FLUSH PRIVILEGES` for each such statement. If the old server crashes between the statement and the lock, that one account stays open until replication sends the statement again. A binlog server of an earlier build adds no calls, and nor does a stream that goes by file and offset.

**Tests.** `tests/fixed-bugs/closed-server-takes-a-new-accounts-writes.py`, and `account-changes-open-the-closed-server.py` beside it.
