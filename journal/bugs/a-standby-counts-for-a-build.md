# A standby counted for a build

**Problem.** The primary lets a [build](../online-schema-changes.md) take effect once a replica is ready, so that no failover waits for it. It asked every other member. A ready standby was enough, though no failover goes to one, and a slow standby held the change up.

**Cause.** Builds and standbys were written side by side. Reading the code showed it.

**Fix.** Only the other voters' stores are asked, and barred ones only if there are no others.

**Test.** `mariadb::schema::builds::a_standby_has_no_say_in_when_a_build_takes_effect`. No test covers barred members.

**Cost.** A slow standby or barred member stands still at the second record until its build is done.

## Every other change counted it too

A change that a crash could split waits for another store to pass the last such change, and a stream of changes waits for a store that lags. Both counted standbys.
So one member with a stuck or dead standby answered such changes with 1205. The runtime now leaves standbys out of both answers, and such a cluster behaves as one member does.
The test is `mariadb::schema::last_copy::no_change_waits_for_a_standby`. The cost is that a standby no longer counts as the spare copy while all voting replicas are down.
