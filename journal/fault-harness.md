# Checking the promises from outside

**Problem.** A checker written by somebody who knows the code checks what the code does. This one was written from the
documents, before the system first ran, and drives only the binary. The options not taken were reasoned about, not built.

## Replay the log; do not search for an order

A general linearizability checker searches for some order that explains the history, which is exponential in the
number of unanswered requests, and fault runs make hundreds. Synod publishes its order, so the checker replays
`synod tail` and compares, in O(n log n). Every transaction writes its own mark into each row, so a wrong read names
the transaction it came from. The price is that the whole log is needed, though runs trim it within seconds. So each
member's log is followed live, and a position that no member showed fails the run instead of being skipped.

## Spoil links without knowing the configuration

Rewriting each peer's address to a proxy covers only the links that the file lists, and misses members added later. A
preloaded library on `connect` covers every link: it binds a source address that names the caller, and either sends the
connection to one relay or leaves it to nftables. Both are kept because they fail differently. The relay can delay
(this kernel has no netem), can cut one direction of a live connection, and delivers stale bytes on healing; but it
turns "connection refused" into "accepted, then closed" and hides TCP's back-off. The timing scenarios use real packets.

The same library slows and fails fsync, which needs no privileges, unlike cgroup limits. It also kills a process at its
n-th disk operation. That is how "killed again while discarding" is made certain without a hook: try n = 1, 2, 3, ...

## Cut power on one machine

SIGKILL leaves the page cache, so it says nothing about fsync. With `--privileged` each member gets an ext4 image, and a
power cut is `EXT4_IOC_SHUTDOWN` without a log flush, then a remount. That drops unsynced data and unsynced renames. It
does not tear sectors or reorder writes in a drive's cache.

## 60,000 transactions in flight

MySQL sessions wait for each answer, so 60,000 in flight would take 60,000 connections; the limit on open files here
is 20,000. Instead 1,000 sessions pipeline 60 each into the frozen primary's sockets, at 30,000 a second. The client
library cannot pipeline, so it logs in and hands over its socket.

## Never more harm than is promised for

Disks are only destroyed when `synod status` shows every member well. A flipped bit may go unnoticed for the rest of a
run, so that member counts as hurt until it is wiped, and later victims are swapped for it if need be.
