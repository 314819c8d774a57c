# Disks that come back empty or old

## The problem

Paxos assumes that an acceptor never forgets. A commit is on A and B; A is down; B returns from last night's backup. B and
C are a majority, and go on without the commit.

## One remedy

A vote belongs to an *incarnation* of a disk, not to a member. A disk that is in doubt takes a new incarnation, which has
promised nothing and so can have forgotten nothing. It keeps its entries, catches up, and the leader moves the vote to it
through the log. The vote moves in two steps (take, then give), because `{A, B, C}` and `{A, B', C}` have majorities that
do not meet.

The alternative is to let the old identity recover its state from a majority. It is quicker and needs no membership
change, but votes that are still in flight make it subtle; see the survey below. We use it when nothing
shows whether a disk is old.

## Four ways to notice

| the disk is | noticed by |
|---|---|
| empty, damaged, or copied file by file | the node itself, when it opens the folder |
| rolled back while its machine stayed up | the *receipt*, which the machine keeps in memory |
| rolled back across a reboot | *witnesses*: each boot announces what it began with, and peers remember and pass on how far earlier boots reached |
| the same, while everybody who knows better is unreachable | nobody. So after a reboot a node *surveys* its peers before it votes |

Our first design for witnesses kept only the highest boot count and the highest mark. An old disk can hide from that: it
boots once more and promises a higher epoch, and now leads on both counts. So a witness also keeps what each boot *began*
with, and a sticky flag.

## The survey, and five holes in it

A node takes over the highest promise and log of a majority of the other voters before it votes. That rule was wrong when the voters
change, and [rollbacks-across-changes](rollbacks-across-changes.md) overturns it.

1. **It could wait for ever** (simulator, seed 110 at the time). One member loses its disk, another restarts, and waits
   for an answer from an identity that no longer exists. Now an answer from every *member* is enough.
2. **With five members it was not safe** (found by reasoning; the simulator had not hit it). B acknowledges an entry to
   leader A, is rolled back, and surveys C, D and E, who do not have the entry yet. Then C receives it. A counts A, B and
   C, but B has forgotten, and B, D and E can elect without it. Now a node answers a survey only after saving a witness of
   the new boot, and shows its witnesses with each vote, so C's vote cancels B's. Both were mended in 98006e7.
3. **Two old disks of five vouched for each other** (reasoning, then a story; 112960b). The simulator had lost only one
   disk at a time. Now a member that is surveying itself counts only if *all* have answered. The price is that after a
   power cut of five machines, four are not enough.
4. **A disk that knew no members skipped it,** as having nothing to forget. But it may be a snapshot from before the disk
   caught up and got its vote. Our first mend gave such a disk a new identity. That broke a `force` during which an empty
   member rebooted, so it surveys like any other.
5. **It asked only the members in its own log,** who may all be gone (simulator; 94a40bf). It now asks any stranger that speaks.

## When to survey

At first the survey was a setting, `rejoin = "strict"`, and off: with three members it makes a restart wait for both
others. We documented the fourth row above as a limit. Then a run on separate machines restored a block snapshot while a
peer was down, and lost 2,655 acknowledged commits. A right answer comes before time, so the default had to change. We built two:

- **Always** (5f8e3a7). Every start surveys.
- **Only without a receipt** (16224ab). After each sync, and before anyone is told of it, the node writes what the disk now
  holds to `/dev/shm`. A disk that holds as much at the next start votes at once.

Share of simulated time without a commit, from `crates/testing/sim/examples/availability.rs`: 50 seeds of five minutes a cell, the
same faults for each design. Every 10 s one member restarts for 1 s, or with chance 0.1 leaves for a minute. These rates are
far above real ones, so only the comparison means anything. It was measured before the simulator had stores of its own.

| members | away at most | restarts that are reboots | never (unsafe) | always | without a receipt |
|--:|--:|--:|--:|--:|--:|
| 3 | 0 | 0% | 1.6% | 1.5% | 1.6% |
| 3 | 0 | 100% | 3.6% | 3.5% | 3.4% |
| 3 | 1 | 0% | 5.0% | **35.6%** | **6.8%** |
| 3 | 1 | 20% | 5.2% | 35.9% | 21.9% |
| 3 | 1 | 100% | 5.8% | 32.2% | 32.2% |
| 5 | 1 | 0% | 1.7% | 1.6% | 1.7% |
| 5 | 1 | 100% | 2.8% | 2.8% | 2.8% |
| 5 | 2 | 0% | 2.3% | **13.7%** | **3.2%** |
| 5 | 2 | 20% | 2.5% | 14.1% | 8.6% |
| 5 | 2 | 100% | 3.2% | 14.8% | 14.7% |

Three real members on two cores of a very busy machine, in ms from starting a log node to the next write, five tries each.
A reboot is a deleted receipt. The first two columns are 5b3795b with each value of the setting.

| | never (unsafe) | always | without a receipt |
|---|--:|--:|--:|
| all three reboot | 135-193 | 126-213 | 132-196 |
| one is down, another restarts | 96-119 | until it is back | 43-94 |
| one is down, another reboots (one try) | 106 | until it is back | until it is back |

A survey is free while there is a member to spare. With none, the receipt turns a crash, an upgrade or a full disk from an
outage back into a moment, so we kept it and removed the setting. Reboots cost the same in both, and that is the real price
of this decision: **three members do not survive one down and one rebooted; five do.** ([An orderly reboot](orderly-reboots.md) has since become an exception.) On the commit path it adds one
write of 128 bytes to memory for each sync, and witnesses to each acknowledgement. We have not measured those.

## Why a receipt, and not a mark of the mount

The first idea was a flag that dies with the mount, since a rollback needs a new one. We did not build it. `dd` and
`rsync --inplace` need no new mount, and our systemd unit gives each start a mount namespace of its own, so mount IDs would
differ after every restart. A receipt compares *contents*: the identity, the number of the last save, the promise, and the
last slot with its epoch.

| suspicion | what happens |
|---|---|
| Remount, loop device, `dd`, `cp` over the files | The disk holds less than its receipt, and loses its vote. If it holds as much, it has forgotten nothing |
| Restart in the middle of a survey | No receipt is written until the survey's result is durable |
| A new container, a deleted receipt, no `/dev/shm` | No receipt, so a survey. It costs only time |
| The sandbox of our systemd unit | Under systemd 252, `PrivateDevices` and `ProtectSystem=strict` leave the machine's `/dev/shm` writable. The receipt lasted through `systemctl restart` and a kill |
| Another user plants a receipt | A file that others could have written is refused |
| A receipt older than the disk: the disk ran on another machine, was rolled back, and returned | The receipt fits, wrongly. But the other machine's boot surveyed, so enough peers saved its number, and boots that survey are numbered above any run of boots that do not. Every quorum has a member that exposes the disk |

Taking out the survey, that numbering, the comparison, or the wait for the survey's end each fails a story in
`crates/testing/sim/tests/stories.rs`. Random seeds were another matter: with the survey taken out, 5,000 of them passed, because
the loss takes four faults in the right order. Seeds now draw those four as one fault, and seed 93 found it.

## Testimony that comes too late

A disk went back, surveyed, caught up and voted. Another member then lost its disk, which three members survive. But an `Ack` from
before the rollback was still on its way. It exposed the first disk, which gave up its vote and left one voter of three (seed 4016503).

The survey is safe without any such testimony, since it exists for the case in which none arrives. So a witness now names the last boot
that finished a survey, and an account from after that survey replaces any from before it. Until then testimony counts as it did, which
still stops a cluster that has lost more disks than it can bear. Two boots with one number never excuse each other: the second one's
witness is what cancels the first one's votes.

That costs a field in the state file, and one more save after a reboot. Three ways to do without the field fell to reasoning.

| option | why not |
|---|---|
| Raise what the boot *began* with when its survey ends | A peer that has heard only the survey's first message still sets the flag, which is sticky |
| Count the end of the survey as a new boot | Peers save witnesses lazily, so after a power cut they have forgotten that boot, and flag the next |
| Put the number of finished surveys at the top of the boot number | An old disk's new boot would be lower than its forgotten one, and so would not cancel that one's votes |

## A `chown` took every vote

To notice files copied in place, the state recorded the change time of a file that was never written. A `chown -R` moves
that too, and cost all members their votes at the next restart. The two cannot be told apart by time stamps. A copy in place
is just a rollback, so that file went (64d1a52). One thing is lost: if *most* folders are overwritten in place and their
machines rebooted, nothing stops the cluster from going on from the backup. We looked again for a way to have that back. `cp -a`
restores the modification time and extended attributes, and a file whose name counts the boots would miss every backup from the same boot.
Most disks going back is beyond the promise, and block snapshots always did it unseen, so it stays lost.

## What no design reaches

- **A machine whose memory goes back with its disk,** such as a virtual machine resumed from a snapshot. Its process never
  restarts, so no rule for restarts helps. A peer that saw it further on exposes it (c80b4e4); if all of those are
  unreachable, commits can be lost. Here alone the receipt is weaker than surveying always: that would still catch a snapshot
  with memory which was taken while the log node was stopped.
- **Most disks going back at once,** across a reboot. What they alone held is gone, and there may be nobody left to say so.
- **The operator's word.** `synod member force` takes the kept disks as they are. Witnesses from before it count no more,
  or a returning member could take the only voter's vote (simulator; 82ad78d).
