# One dead name server stopped all logins

**How it showed.** With the first of two name servers silent, each lookup took the C library's 5 s. Every new connection through the router got error 1040, and status said "no primary" of a cluster that took writes.

**Cause.** Each dial looked its name up anew, within the same limit as the connection. A name's addresses were also tried one after the other, so one that dropped packets hid the rest.

**Fix.** All dials to members go through one lookup. It still asks every time, but waits only 50 ms if it has an earlier answer. The next address is tried after 100 ms.
A cache with a lifetime was the other option, but the C library does not give the lifetime, and a guessed one would delay following a member that has moved.
The fence of a forced recovery now waits for its lookup, where a slow one made a running member seem to be off.

**Cost.** A process's first lookup of a name is as slow as ever. So `synod status`, which must answer in 2 s, still reaches nobody, but names the lookup as the cause.
