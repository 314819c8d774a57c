# Some threads of `synod load` stayed with a former primary

After a primary was frozen for 3 s, writes resumed within a second, but the slowest payment took 11 or 12 s. That showed first with [runners](../mariadb-runners.md) on, in two runs of three, and in neither of two without.
We suspected a lost wake-up. But no socket was silent for 3 s afterwards, and a longer run had such payments without runners too.

Each sending thread chose its own server, and looked for another only while *no thread* was being answered. Once the first had found the new primary, any that had not yet found it stopped looking, until the next silence.
All threads now share one choice. Giving each its own measure of silence would have opened more connections at low rates.

| Six freezes, 200 connections, one run each on crowded cores | The slowest payment |
|---|--:|
| Before, with runners | 6.8 s |
| Before, without them | 6.3 s |
| After, with runners | 1.7 s |

**No test fails without the fix.** Any silence of 30 ms hides the bug, and six single switchovers did not show it. It lost no payment, but overstated latencies and understated the rate after a failover.
