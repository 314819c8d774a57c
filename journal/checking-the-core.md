# Checking the core: a simulator and a model checker

## The problem

Real processes show a few thousand failovers an hour, in the orders that real timing happens to give. The bugs that
matter in consensus need four or five unlucky events in a row.

## What we chose

Both tools drive the **real core**, and one oracle judges both. A TLA+ model was the alternative (not built): it reaches
larger bounds, but proves things about a second description of the protocol, and the bugs below were in the gap between
such a description and the code. The simulator also runs the **real segment files**, on a disk that tears and reorders
sectors. That paid for itself: three of the four bugs that needed more than 4,000 seeds were in recovery, not in Paxos.

Each seed leaves out about half the kinds of fault, shrinks the core's limits so that skipping and back-pressure happen
in a short run, and may aim a fault at a node right after it promises, opens an epoch or cuts its log.

## The million seeds

`make sim SIM_SEEDS=1000000`, at c65dd1f, on 8 cores: **all passed**, in 656 s. That is 5.9 billion steps, 60 million
faults, 5.7 million epochs, 193 million commits acknowledged and 6.5 million refused, 3.6 million skips, 473,000 votes
regained and 17,411 rolled-back disks exposed. The tests run 5,000.

It first passed at 3278434, on the third attempt. Seed numbers belong to the commit named, since any change to the code changes what a seed does.

| seed | what broke | mended in |
|---|---|---|
| 3, 48 (first version) | The core asked to be woken at a time that had passed, so a node would spin | 98006e7 |
| 110 (first version) | Strict rejoin waited for ever for a disk that was gone ([old-disks.md](old-disks.md)) | 98006e7 |
| 4349 (first version) | After a `cp` over a live folder, files of two logs were recovered as one, and the core panicked. Epoch records now name the epoch before them | bb49156 |
| 150156, 535846 and five more with a damaged disk, at a32bc37 | **Lost commits.** A power cut, and then damage to the last synced record, passed for a torn write ([torn-or-damaged.md](torn-or-damaged.md)) | a3d09c7 |
| 665804, at a32bc37 | No election ever ended: a candidate did not ask the one member whose log had removed that member | c3b0f6c |
| 532011, at f29b1ba | **Wrong data.** After a `cp` over a live folder, history served an entry that had been cut ([bugs-storage.md](bugs-storage.md)) | 759244e |

The lost commits showed in about one seed of 130,000. The few thousand that run on every change
would never have seen them: run the million after any change to the core or to recovery.

What the simulator missed: a deaf leader's release never gets out over real TCP ([elections.md](elections.md)).

## The model checker

`make model`, at f29b1ba. Every state within these bounds, with three members unless it says otherwise. "Led" begins
with a settled primary. Messages arrive in any order or never; a leader backs up once for each follower.

| bounds | states | deepest | seconds on 8 cores |
|---|--:|--:|--:|
| 2 elections, 1 append | 6,693,401 | 32 | 17 |
| 2 elections, 1 power cut | 39,307,166 | 38 | 73 |
| 5 members, 1 election | 21,841 | 16 | 0.1 |
| led, 2 elections, 1 append | 16,520,626 | 35 | 45 |
| led, 1 election, 1 append, 2 power cuts | 35,413,170 | 34 | 83 |
| led, 1 election, 1 append, 1 empty disk | 4,101,169 | 45 | 16 |
| led, 1 election, 1 member added or removed | 4,713,655 | 35 | 20 |
| led, 1 append, 1 member added or removed | 4,738,130 | 31 | 23 |
| led, 1 election, 1 strong read | 1,456,868 | 23 | 5 |

It found nothing that the simulator had not. These did **not** finish in the 200 s they were given, so they are not
covered: 3 elections; an election with an append and a read, with two appends and a power cut, with a member change and an
append or a power cut, or with two member changes; two elections with a member change; an append with two member changes.

### An append, a member change and a power cut

This model did not finish in 57 minutes of one core, and 761b054 dropped it. Most of its states come from a new member
catching up: five messages to it, each of which may overtake the others, be rejected and be sent again. A power cut
multiplies that by about 230, since every fsync becomes a step. We tried to shrink it on a copy with two founders:

| on two founders, at 7d5f8ee | without the power cut | with it | |
|---|--:|--:|---|
| as it was | 3,686 | 845,094 | |
| skip a delivery that changes nothing | 2,842 | 694,293 | Sound, since a message need never arrive. Not worth its code |
| that, and forget how far a sender's disk had got | 1,936 | 145,482 | Not sound: it blinds the witnesses |
| never remove a delivered message | 6,029 | not in 8 s | We expected fewer states, as it merges the subsets of stale messages. The rejections pile up instead |
| **connections lose messages but keep their order** | | 75,446 | A narrower bound, not a reduction. It is what TCP does, short of a reconnection |

So the model is back in two narrower forms. Both passed at 7d5f8ee.

| led, 1 append, 1 member added or removed, 1 power cut | states | deepest | where |
|---|--:|--:|---|
| 2 founders, messages in any order | 845,094 | 33 | `make test` |
| 3 founders, `--in-order` | 20,056,403 | 42 | `make model`: 18 minutes of one core, on a busy machine |

Three founders with messages in any order are still not covered. Without the power cut, keeping the order takes them from
4,738,130 states to 44,395.

Neither form has an election, so no second leader ever shows that a commit is missing. They check the core's assertions,
the moving of votes and every node's base. A member change that races an election *and* a commit is left to the simulator
and the scripts.

Our first model had no end. A reordered `Accept` is rejected, the resend can be reordered too, and the counter that
tells the attempts apart makes each round a new state.

## The checks can fail

`make planted` turns on each planted bug, and fails unless some seed breaks with it and passes without.

Five are caught within the first few dozen seeds. Two of those, acknowledging before fsync and forgetting a promise, are
caught by the witnesses, which see an honest disk go backwards. *Counting inherited entries as chosen* takes four elections
in just the wrong order. At first 50,000 seeds missed it, and that showed a weakness in the simulator: a cut link still
delivered what was already on its way, so a new leader's epoch record nearly always got out. With that mended, seed 16666
found it (44922 as of 6749a98).

### When the loss went out of reach

Later, 420,000 seeds lost no entry to that bug. To see where the trail ended, both versions ran the first act of seeds 0 to 99,999
with the bug planted, and counted the seeds that got through each step:

| | 5b3795b | 5e80d11 |
|---|--:|--:|
| an inherited entry is chosen too early | 19,901 | 10,725 |
| while a voter's log ends in a higher epoch, and could replace it | 76 | 21 |
| that voter wins, and the entry is lost | 4 | 0 |

So nothing masks the bug, but the simulator had become weaker at it, and had always been weak. The drop comes with power cuts and lost
disks. Of the first 4,000 seeds, the 362 that have neither took the first step 65 times before and 60 times after. The others took it 755 times
before and 361 times after. We take the cause to be the [survey](old-disks.md): a member that has rebooted now adopts the highest log before it
votes, which evens out the very tails that the bug needs. That was not tested by itself, and the last row's numbers are too small to compare.

Picking a lucky seed again would only have hidden this. Seeds from 5 x 10^11 on now cut nine leaders in ten off within a few round trips
of their election, and send one entry at a time. They know nothing about the bug. Five of the first 325 lose an entry to it, and
30,000 pass without it. The oracle's check of the rule itself is switched off while this bug is planted, so `make planted` must show the loss.

## Long runs since the simulator has stores

Seeds 100,000 to 279,403 were run in stretches, each on the code as mended after the stretch before, and not all again at the end.
Three failures were real. All three need an epoch table that has overflowed, and are told in [epoch-table](epoch-table.md).

**Seeds 260633 and 279403 were the simulator's own mistake.** Both ended with a majority that had no vote, and a cluster that
rightly waited. The traces show three disks of five lost within 92 ms, and two of three within 87 ms. The simulator loses the next
disk once the last one says that it votes, and its store has flushed what it lost. Our first guess blamed the second test, which is
empty before the first transaction. That is half of it, and an idle log would do as well. The first test was wrong too. Both disks
had been moved to another machine, and were then rolled back into the first, whose receipt matched. Such a disk makes no survey. It
follows a leader, which ignores it, and gives up its vote when the testimony arrives. In that round trip it passed for repaired.

A disk now counts as lost until it has a vote that no running peer would refuse. That holds back only a loss that would leave no
majority. In seeds 0 to 5,999 the simulator lost 6,833 disks before the change and 6,834 after it, and the planted bugs are all caught.
Seeds 300,000 to 346,999 then passed, at 318f288.
