# A member whose log differed was rebuilt in silence

After two disks of three had gone back and been vouched for, the third member had the only copy of a payment. The other two opened the same
epoch again, and trimmed what followed its log. Logs are matched by slot and epoch, and their checksums met only where a hole could be
filled. So the third member skipped ahead, its store was rebuilt, it kept nothing, and status said healthy. It was known before, and a reviewer of the log showed it at da5c29de.

An epoch record now carries the nonce of its leader's process, and so does its row of the epoch table. A member stops, and keeps its files, if a
peer has opened one of its epochs with another nonce. That needs no entry of the epoch. It also ends a sibling: a follower that was further
in such an epoch acknowledged the leader's entries, though it had others in their slots.

The tests are the two `differences::*_opened_twice*`, among the simulator's scripts. Its seeds now found their clusters at the newest format level, as real ones are.

An attack took both engines through a rolling upgrade from da5c29de, `finish-upgrade`, a wiped member, a power cut, restores and a force, with the older router,
archiver and commands. Nobody stopped. But a cluster with one founder created by this build and two by da5c29de stopped once that one led, since the others
took its nonce for implausible. They now accept it: see `differences::founders_that_were_created_at_different_levels_follow_each_other`. They must run this build to read it.

**Cost.** It takes format level 3, so epochs that were opened before `synod finish-upgrade` are not told apart. Nor are those that the table has forgotten, after
1,024 elections. A full table grows by about 16 KiB.
