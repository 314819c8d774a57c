# The client library: push back, don't resend

Built in 40f023d. The options not taken were reasoned about, not built.

**Overload.** The first plan was a library that keeps every unchosen batch and sends again after "overloaded" or "out of
order". On a pipeline that is go-back-N: one refusal makes every batch behind it out of order too, and all are sent twice
just when the log has least to spare. Instead the log node keeps the refused batch and stops reading that connection. TCP
slows the store, renewals go on over the other connection, and nothing is sent twice. Batches that reach `append` out of
order wait there for their turn. The log still judges every send by itself: the tests lose, re-split and reorder
batches through `Lease::append_unordered`, which exists only under a feature that they turn on.

**An attachment never reconnects.** An epoch belongs to one run of one store. If the library reconnected, the log node would
have to tell the same run from a new one, and could no longer release the lease the moment the socket closes, which is what
makes a crash cost milliseconds and not most of a second. The price: a reset on loopback costs a failover.

**A grant uses up the offer to stand.** With "stands" as a level in each report, a frozen primary's last report would go on
saying so, and it could be elected again before it had discarded anything.

**A caller of `confirm` waits for the *next* round.** The round under way may have begun before a commit that the caller has
already seen acknowledged. `a_confirmed_position_covers_every_commit_before_it_on_any_member` keeps one under way at all times.

**A subscription is a position, not a queue.** Each step sends what follows it, from memory or else from files. So there is no
hand-over between the two to get wrong, and a stuck reader costs one step of memory.
