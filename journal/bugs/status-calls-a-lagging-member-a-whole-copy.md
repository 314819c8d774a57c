# Without a majority, status called a lagging member a whole copy

**Found by** an independent test of the runbooks.

**Problem.** Survivors at position 2 of 22 got `copy yes`, and status said that the cluster could lose another member and keep its data. An operator reads that just before choosing to force.

**Cause.** Status took the highest position among those that answered for the log's end.

**Fix.** If the silent voters could have chosen something by themselves, `copy` is `no` or unknown, and the data is said to be at risk. Half of an even number is enough to tell, since the other half is no majority. The rule that counted standbys once they were all that answered has gone.

**Cost.** A survivor that does have everything is no longer told so. Nothing that answers could know it.

**Test.** `tests/fixed-bugs/status-calls-a-lagging-member-a-whole-copy.py`.
