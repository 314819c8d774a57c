# A backup of PostgreSQL took minutes to be confirmed

**The problem.** In two runs of the outside check on overloaded cores, `backup create` had copied the rows in 10 s, and was still comparing them after 180 s.

**The causes** were found by reading. Those two runs were not traced.

| Cause | Now |
|---|---|
| Each snapshot logged in twice on every member. One is taken every 500 ms, and up to two more for each range with a page that is being written. On slow cores that meant two to six logins for each range | The store keeps its sessions |
| Each range prepared three statements and then ran them. On the primary all six answers wait for a round of the log | They are not prepared, so three do |
| Tables were read by rising OID, so a pass never ended while tables were made faster than it read them | The newest comes first |

**A wrong guess.** We had blamed the schema changes, as on MariaDB. But here they end no step, and that workload keeps only one new table for every eleven changes. The same workload was confirmed in 7.7 s
on four shared cores, and in 66.8 s when those were crowded. Beside the latter run, the fixed build took 47.7 s, and later 13.8, 62.1 and 64.2 s beside five other clusters. Those are single runs, and the three changes were not timed apart.

**What is left.** Each table still costs three rounds and a wait for every replica's replay, so confirming is still slow on starved cores. A pass still goes on to new databases, since one can be a copy of a member's own files.

The tests are in `postgres::comparison`. Without the fix, one comparison of three databases took 60 logins on a replica, and a backup waited for a table that was made during its comparison.

The comparison no longer begins with `synod_wait(0, 0)`, since every request to a primary now [waits for such commits](postgres-replica-shows-a-commit-first.md). Its keys have changed, which no release has used.
