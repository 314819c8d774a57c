# A leader without a store blocked a sound majority

**Found by** an independent test of the log.

**Problem.** A member whose store was down led a vacant epoch, and could not reach the only other store. That store and the log-only member were a majority, and never elected a primary.

**Cause.** The other store needs a leader to catch up, so it could stand only for a vacant epoch, and a vacant epoch blocks another. Only a leader with a lease ever looked for a successor.

**Fix.** A vacant leader [gives way](cut-between-two-sites-stops-writes.md) too, after one and a half periods. It then stands for no vacant epoch for four periods, but does stand as soon as its own store is ready.

**Cost.** While no store is ready and a link is cut, the vacant epoch may move, until a member leads that hears everybody.

**Tests.** `fixed-bugs/leader-without-a-store-blocks-the-majority.py`, and the simulator's seeds from 2.6 x 10^11 on.

## An independent test of the fix

A vacant leader gave way to an older build without a store, which never gave way back. And one router's complaint kept a vacant leader from giving way at all.

It now gives way only to a member whose pong says that its store runs, and it ignores complaints, since any primary is better than none.
The script is `fixed-bugs/vacant-leader-gives-way-to-an-older-build-for-good.py`, which needs an older build.
