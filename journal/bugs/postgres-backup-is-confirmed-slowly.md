# A backup of PostgreSQL took minutes to be confirmed

**The problem.** In two runs of the outside check on overloaded cores, `backup create` had copied the rows in 10 s, and was still comparing them after 180 s.

**The causes** were found by reading. Those two runs were not traced.

| Cause | Now |
|---|---|
| Each snapshot logged in twice on every member. One is taken every 500 ms, and up to two more for each range with a page that is being written. On slow cores that meant two to six logins for each range | The store keeps its sessions |
| Each range prepared three statements and then ran them. On the primary all six answers wait for a round of the log | They are not prepared, so three do |
| Tables were read by rising OID, so a pass never ended while tables were made faster than it read them | The newest comes first |

**A wrong guess.** We had blamed the schema changes, as on MariaDB. But here they end no step, and that workload keeps only one new table for every eleven changes. The same workload was confirmed in 7.7 s
on four shared cores, and in 66.8 s when those were crowded. Beside the latter run, the fixed build took 47.7 s. Those are single runs, and the three changes were not timed apart.

**What is left.** Each table still costs three rounds and a wait for every replica's replay, so confirming is still slow on starved cores. A pass still goes on to new databases, since one can be a copy of a member's own files.

The tests are in `postgres::comparison`.
