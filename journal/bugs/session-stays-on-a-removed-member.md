# A router followed a removed member

Whoever kept a removed member's disk forced it to a high epoch. A router that started with an old folder and heard it first sent it
clients, and it acknowledged payments that the cluster never saw. Its sessions stayed there once the router knew better. With one
old member down, all sessions went there for good. It was known before, and a reviewer of the journal showed it at da5c29de.

The router took the highest epoch. It closed sessions only for a higher one, asked only the members that the best view named, and
needed two reports to doubt anybody.

Now `Hearsay::believed` leaves out a log node whose certificate another's membership has revoked by a removal. One word is enough. If two
accuse each other, two members outweigh one, and otherwise neither is believed. The router asks the members of every view, keeps each
one's last view, and closes at once the sessions of a member that it no longer believes. At its start it waits for a majority, or
for every member to answer or refuse, for up to 5 s. A member that was forced to vote alone counts only if the router saw that happen,
a second member is in that era, or `forced-epoch` in its folder says so. The binlog server shares all this, and leaves such a log node too.

The tests are `access::strays::a_removed_member_that_is_forced_and_removes_the_others_wins_no_router_and_no_command` and those in
`hearsay.rs`. No test plays a removed member against the binlog server.

**Cost.** A failover waits for nothing new. A router that starts while a majority is silent takes up to 5 s. One that starts after
a recovery to one member leads nowhere until a second is back or it has `forced-epoch`. While one member's word stands against a removed
member's, there is no route. Speed was not measured.

**What is left.** A router that has heard from no member that knows of the removal, and watches the removed one being forced, sees just
what it would see in a real recovery. Two removed members can second each other. A deployed `revocations` ends both.

**Why the router cannot know.** Take a router that hears only member 3, at first in an old epoch and then forced. In one history 3 was removed while it was down, and the others are out of reach. In the other
they are lost, and the operator has forced 3. Member 3 has the same disk and certificate in both, and the router the same folder, so it does the same in both. Only something from the operator can tell them apart.

**An attempt that failed** therefore had the router believe a lone recovery only by `forced-epoch` or a second member. That made the known issue's test stop failing as expected. But after a real
`synod member force --config`, the running router led nowhere: `nobody_is_led_back_to_members_that_were_given_up` and two more tests of real recoveries failed. Every recovery to one member would
leave all clients out until each router had been given the file and a SIGHUP, where the runbook promises writes within seconds. And by reading, the removed member's keeper could still give it a second voter.
It was undone. The test is `access::strays::a_router_that_sees_a_removed_member_being_forced_does_not_follow_it`, which is expected to fail.
