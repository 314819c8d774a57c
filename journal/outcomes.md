# Outcomes: when they expire, and what they rest on

A log node keeps the IDs of chosen transactions for a day, in pages that outlive the log's entries. Two things that they
leaned on turned out not to hold.

## The time of day

Pages bore the time at which they were closed. Setting one member's clock 25 hours ahead for three seconds made 133 of
246 outcomes, all minutes old, read `forgotten` for good. The comment said that a jump makes them "forgotten early or late,
but never wrong". But a client that cannot look up its payment must guess, so forgetting early is a failure too.

| option | why not |
|---|---|
| Believe the time of day only if it has moved about as far as the monotonic clock | It says nothing across a restart, which is when clocks are most often wrong |
| The monotonic clock alone | It starts afresh with each boot, so a member that restarts daily would keep everything |
| Times in the log, from the leader | One bad clock then harms every member, and the commit path pays for it |
| **Count the time that the folder has been in use** | Chosen |

The count is saved with the outcomes and stands still while no process runs, so it can only be slow. Outcomes are kept
for the retention plus any downtime. An idle member that has pages writes the count once a minute.

On real processes, with a retention of two minutes, one log node's time of day was moved 25 hours ahead and back, both while it ran
and across restarts. 5b3795b forgot 160 of 240 outcomes, and this code none. libfaketime hangs the binary as it starts, so a preloaded
`clock_gettime` did the moving.

A page from a peer keeps its *age*: the peer sends its own count first. Treating such pages as new would have been simpler,
but a cluster whose members are rebuilt in turn would then hand them round for ever.

## That chosen means chosen for good

"Every ID in here was chosen, so sets from any source can be added up" was true until a [forced recovery](force.md).
A member that had lost its state files still had outcomes through position 51, and the forced log ended at 1. It skipped
the new commits as already recorded and called them `aborted`.

There were three ways for outcomes to get ahead of their own log: outliving its state files, being saved before the log
was durable, and being taken from a peer that was ahead.

My first design let them run ahead, and dropped the pages that a forced epoch contradicts. IDs are not in log order, so a
page cannot be cut at a position: it goes whole, with up to an hour of good outcomes. A sole survivor with a trimmed log
could not gather those again, just when the operator needs them to reconcile. So outcomes are never allowed ahead. They
carry an *anchor*, the slot and epoch of the last entry that they draw on, and are saved or taken over only once the log has
that entry. Then nothing ever needs to be undone.

Under load the log's saved base always trails by up to a lease period, so "wait until the log has caught up" would never
save. So each save makes a draft, and writes the newest draft that the log has caught up with. At first only one draft was
kept. Trimming waits for saved outcomes, and so trailed by one to two lease periods of writes: a test of disk use saw 22 MB
where it allows 12, and failed.

## Gaps

Outcomes used to be complete *up to a point*, with one more stretch beyond it that lived only in memory. A damaged page moved the point
back, and everything after it had to be gathered again. That is harmless while a peer has it all. In seed 243651 the sole survivor of a forced
recovery found an old page damaged. It still had every later ID in its other pages, but no longer knew that it had. It waited for a member
that was away, its log was trimmed meanwhile, and in the end it gave up the current epoch too.

| option | why not |
|---|---|
| Keep the stretch beyond the damaged page in memory | A restart loses it, and a new member is never told of it. That member then gives the stretch up, and passes its `forgotten` on |
| Trim nothing while there is a gap | The member that might close it can be away until the disk is full |
| **Keep a set of spans, save it, and send it** | Chosen, in 5e80d11. A damaged page takes out its own span and no more, and a peer is asked for exactly the gaps |

Writing the tests for this found three more faults. Entries beyond a gap were trimmed without ever being recorded, if they dated from before
a restart. A gap of nothing but epoch records waited for every member, and held up a vote. And giving up a gap that ended with an epoch's
record forgot that epoch too, though none of its transactions was in the gap.

The first version gave up one gap for each round of questions, and a round waits six seconds for a member that is gone. In seed 1048164 a recovery left
seven gaps, and no vote could be given for over half a minute. They now go together, less whatever a peer's files still hold. Before, only a gap's first entry was
looked for, so the rest could be given up while a peer had it.

A round still dialled each absent member three times, one after another. With four of them a vote took over half a minute to come back (seed 6024450).
A member that is silent at a round's first question is now left out of the rest, so it costs two seconds.

In seed 33347 a member got its vote back, and only then reported a gap. At a start it had called its outcomes safe because it knew of no hole,
but damage is found only by reading. It now reports nothing until it has read the entries whose outcomes it had not saved.

**What is left.** IDs are not in log order, so giving up one transaction still turns every *unknown* ID of its epoch, and of earlier ones, from
`aborted` into `forgotten`. While a gap is open, an unknown ID after it is `pending`. And a damaged page goes unnoticed until a lookup, a peer or the scrubber reads it.
