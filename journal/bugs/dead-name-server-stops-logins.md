# One dead name server stopped all logins

**How it showed.** With the first of two name servers silent, each lookup took the C library's 5 s. Every new connection through the router got error 1040, and status said "no primary" of a cluster that took writes.

**Cause.** Each dial looked its name up anew, within the same limit as the connection. A name's addresses were also tried one after the other, so one that dropped packets hid the rest.

**Fix.** All dials to members go through one lookup. It still asks every time, but waits only 50 ms if it has an earlier answer. The next address is tried after 100 ms.
A cache with a lifetime was the other option, but the C library does not give the lifetime, and a guessed one would delay following a member that has moved.
The fence of a forced recovery now waits for its lookup, where a slow one made a running member seem to be off.

**Commands.** That left a process's first lookup as slow as ever, and every command is a new process. So `synod status` said `unavailable` of a cluster that took writes, and `switchover` found no log node.
Commands now wait for their first lookups before a poll's time limit begins. Status must answer in 2 s, so it sets the C library's timeout to 1 s, the least there is, and its second poll gets through.
If no name is found by then, it says `unknown`. A file of last known addresses would work with all name servers dead, but not at the first call or in a folder that is read-only, so we did not build it.

**Cost.** With two silent name servers, or one that takes over a second, status is `unknown`.

**A second reading** took out each of the three changes to the commands in turn, and the test in `operations::name_servers` failed each time.
