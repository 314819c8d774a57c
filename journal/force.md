# Going on without a majority

`synod member force` is the one place where a chosen entry can stop being chosen. Everything else in the code assumed
that this never happens, and attacking the command on real processes showed how far that assumption had spread. Six
cluster tests were written first. Five failed for the reasons below. The sixth failed only on a wait of its own, which shows nothing.

| what happened | cause |
|---|---|
| "Safe: every commit up to 1105", from a survivor that held 10. The two full copies were then moved aside | The command went by what a member *knew* to be chosen, not by what it held |
| A new, acknowledged commit read `aborted`, and a lost one `committed` | [Outcomes](outcomes.md) ran ahead of the log beside them |
| A transaction that had been refused was committed, without a word | The best log's unchosen tail is adopted, as in any election |
| Members that had restarted could not be forced | They ignore every Prepare until their survey ends, and it waited for the dead |
| A second recovery, from a member that had missed the first, went on in epoch 10043 after 10101 | Epochs leapt by a fixed 10,000, so IDs could be used twice |

## The decision is one pure function

`Recovery::plan` takes an account from each survivor and returns what the operator is told. The command and the
simulator both call it. Three things in it were not obvious.

- **The store is asked directly.** My first thought was to use the flushed position that the log node reports. But a
  former primary's store does not attach to its log node until its epoch is closed, which takes a majority. The commonest
  survivor would have seemed to have no rows, and been refused.
- **A store that is ahead of the log is no copy.** It will be found to have diverged, and be rebuilt. So a store counts
  only if its last transaction lies on the best log, which the epoch table can tell however much has been trimmed.
- **A majority that answers may be no majority.** Two of three that have both rebooted wait for the third for ever.

## Refused transactions are named, not dropped

The tail of the best log holds two kinds of transaction that no survivor can tell apart: those that were acknowledged
just before the loss, and those that a later election refused. Cutting the tail would lose the first kind, which is the
usual one, since a member learns that an entry is chosen a moment after it accepts it. So the tail is kept, and its IDs
are printed. Where a survivor's log has seen the later epoch, that log is the best one and the question does not arise.
A deposed primary's store may also have heard of the refusal from a peer. That lives only in its memory, and is not used.

## Epochs that cannot have been used

| option | why not |
|---|---|
| A larger fixed leap | Two recoveries from the same old log still land on the same numbers |
| A random leap | Unique, but the later recovery may land *below* the earlier, whose members then outrank it |
| **The time of day, as a floor** | Chosen. Epochs fall into eras of a million, and a forced era is at least the number of the present second |

The clock is only a floor: a recovery also skips a whole era beyond what the survivors have seen. So a wrong clock
matters only for a second recovery by members that missed the first. The price is transaction IDs with 14 digits before
the dash. The gain, beyond uniqueness, is that any member can tell from two epochs that a recovery lies between them,
with nothing new in the log. The leap first collided with the rule that ignores messages implausibly far ahead: four cluster
tests failed, while the simulator passed because it retries for longer. That rule now counts epochs only beyond the clock's range.

## An attempt that fails

A forced `Prepare` used to end a member's survey at once, and for good. If the attempt then failed, the command said so,
and the operator might bring the missing member back instead. But the kept members were free by then to elect a leader
the ordinary way, on a disk that had been rolled back. A script lost an acknowledged commit like that. The simulator could not,
because its operator never gives up.

Now a member that is surveying promises a forced epoch and goes on surveying. It stops only when that epoch's leader speaks,
which is after every kept member has promised. Waiting for the epoch's record instead would close the last gap, a leader that dies
just then. But a member would have to follow a leader and adopt a survey's log at the same time, and an operator whose leader died at
that point cannot know whether the recovery took effect anyway.

## Members that come back

This is how it was up to 0f3f3aec. [Generations](#generations) have replaced it, and the end of the section before.

Moving the absent members' folders aside worked only where the command could reach them, and hid the best copies when
its judgement was wrong. Now it moves nothing. It takes the vote from folders within its reach, since `synod up` would
start them together. A member that returns finds out by itself:

- Its log node sees that the forced log branched off below its own. It moves *all* its files to `diverged-T` and starts
  again. Waiting for a conflict with a chosen entry was not enough: the chosen point is saved lazily, so the last second
  of acknowledged commits looks unchosen after a restart, and would simply have been cut.
- It trims nothing until the leader has compared logs with it. A heartbeat can arrive before any entry, and at first its permission
  to trim was taken, though the positions in it are those of another history. A script showed it; the simulator had not.
- It answers `pending` for every ID until a leader has borne out its log.
- Its store checks its last transaction against the epoch table. Before, a store that came back after the new log had been
  trimmed took its rows for merely old, and deleted them once it was rebuilt.

A divergence with no recovery behind it still stops the node, because a person should look at that.

## In the simulator

One run in three now ends with a lost majority, a recovery and the members' return. At d37b9fe the first 5,000 seeds force 1,433 times,
are refused 60 times for want of a copy, and set 647 logs aside. With the two fixes taken out (`ForceIgnoresHoles`,
`OutcomesAhead`), a seed among the first 200 fails for each. The six cluster tests were all passing when the simulator first ran, and it still
found six more bugs:

| runs that failed | bug |
|---|---|
| 22 of 1,000 | A kept store behind the trimmed log waited for a majority of the *members* to say that they lack an entry. After a recovery most members are dead and have no vote. Only voters count now |
| 9 of 1,000 | A member that had come back served its lost entries to peers until it heard from the leader. Filling checked them against the epoch table; a reader at a hole did not |
| 3 of 2,000 | Outcomes that only the lost members had left a gap that waited for them, until trimming spread it over new commits. Once every voter lacks them they are given up, as far as the forced epoch and no further |
| 2 of 2,000 | I had a returning member look for the forced epoch's record. But if the forced log holds refused entries, the conflict comes before that record, and the member had cut its commits by then. Every piece of a log now names the recoveries in it |
| 3 of 3,000 | The recovery was refused though all was there: a hole in the best log was bridged by another survivor's unchosen entries, which I had not counted |
| 1 of 4,000 | A survivor whose own log had removed it was kept, and the election adopted its higher log, unannounced |

The simulated store has only positions, so the store's own check for lost rows is covered by the cluster tests alone.

## Generations

**The problem.** Given-up members stayed in the cluster, and spoke the same protocol under the same identity as the kept ones. So when
a majority of them came back, two histories met, and epochs had to decide between them. Nine fixes each added a rule to that contest
([the story](bugs/given-up-members-outbid-a-force.md)), and two expected failures were left: the given-up members could outbid the recovery
and lose what they had acknowledged, and a router followed a removed member that it saw being forced. The rules lay in the core, the
router, the commands and the binlog server, and each had its own idea of which log was the rival.

| option | why not |
|---|---|
| One more rule | A member that has promised the forced epoch without getting its log looks just as it does after a force that failed. No rule can tell those apart |
| Only remove and revoke the given-up members | It is the right wall, but it needs TLS, and it rises only once the removal is chosen. It also does nothing about a removed member that is forced |
| A new cluster ID | Segments, outcomes, archives and certificates are all keyed by the ID |
| The generation in every message | An added field makes each message decode twice, for ever after. It would not cover stores, routers or archivers either |
| **The generation in the handshake** | Chosen. One comparison covers every kind of connection, and costs nothing for each message |

**How it works.** The command picks a number above every epoch that the survivors know of, from the time of day as before. Each kept
log node saves it in its state and starts again. Only then comes the forced election, whose membership removes the others, names the
generation and has level 4. Every other process reads the number from a file beside its configuration.

These parts were not obvious:

- **The log node starts again,** instead of closing its connections. A connection may have delivered messages that are still in a buffer,
  and the core remembers epochs that it has heard of. A new process has neither, and the code to start again was there.
- **The number is in the log's state and in a file.** The state ties it to the log, so an old log that is given the new file refuses
  to start, and moves nothing. The file is for a folder that has no state: a new member, a lost disk, the store. The log node writes it.
- **No ordinary election can be won in a generation that is not founded yet.** Without that, kept members that are a majority of the
  old voters could go on without the forced log. With it, a force that fails has exactly one way forward, which is to run it again.
- **The command alone talks to every generation.** After a failure it finds the members in several. My first plan polled each
  generation in turn and merged the answers, but then the members' reports of removals would not have been weighed together.
- **A refusal names the listener's generation,** after both certificates have been checked. So a router that lacks the file learns that
  the members which still answer it may have been given up, and leads nowhere. It disregards a member that another has removed.
- **The number has the source's digit.** Two operators who force different survivors in the same second still found different generations.
- **The file's name has the cluster's ID,** because the configuration files of several clusters may share a folder.
- **A frozen process counts as running, and a proxy with nothing behind it does not.** Both accept a connection. The proxy then hangs up.

**What it costs.** Routers reach nobody until they have the file, so writes no longer go on within seconds by themselves. A force
that is broken off can no longer be taken back, except by emptying the kept members. Given-up members cannot rejoin with their old
folders. On one run with MariaDB and three members the command took 2.4 s, of which two lease periods are its check for a majority.

**Clusters that an older build has forced** stay in generation 0. Two things serve them. Below level 4 a slice still lists the
recoveries in its log. I had meant to delete that, but a follower of 0f3f3aec takes a leader that leaves one out for a rival, and ignores it.
And a leader removes a member that has no vote, and that it has witnessed only before the recovery. Waiting for `finish-upgrade` would have left
the whole upgrade with neither the old rules nor a wall. Those two were not enough, and
[some of the old rules came back](bugs/upgrade-forgets-an-older-force.md).

I tried this by hand on both engines: 0f3f3aec forced one of four members, and two came back. Then each member was upgraded and made the
primary under 200 payments a second through an old router, beside an old archiver and, on MariaDB, an old binlog server with a reader.
The fourth member was removed as soon as a new build led. No payment was lost, and the archiver and the reader had every commit.

**What stayed, against the plan.** A store still checks its rows after each election of a forced cluster. Narrowing that would delete
no line, and it guards rows that a rival of 0f3f3aec has left. The history's checks of a peer's entries stay too, since a kept member
that has lost its state files may still have outcomes of the lost history.

**What the tests found.** The script of absurd numbers stopped a cluster with one flipped generation in a membership, since nobody
could be elected under it. Such a slice is now implausible. And a backup whose source was powered off and given up waited in vain for a
position that the force had taken back. The earlier test had kept that source running, which the fence no longer allows.

In the simulator the given-up members now run beside the new generation, all at once, and a second oracle judges them. In half of
the runs they vote as if they had never been powered off. One force in five is broken off and run again. The wall itself is the
simulator's own code, so only the tests on real processes show that the handshake has it. `GenerationsTalk` takes it out, and seed 0 then fails.
Of 24,100 seeds from the six ranges of `make sim`, 6,376 forced, the given-up members opened 829 epochs of their own, and none failed.

**An attempt to break it,** on real processes. It found [two forces that could not be finished](bugs/force-cannot-be-finished.md), and the upgrade above. The rest held:

| scene | engines | result |
|---|---|---|
| The command is killed at seven points, at three of them with a kept log node, under load | both | No acknowledged commit was lost. After the fix, a second run finished each |
| Two forces in a row, and then two new members, under load | both | No loss, and `verify` passes |
| A half-done force is abandoned as the manual says, with and without a reboot of the others | both | No loss. Until then the router leads nowhere |
| A kept member's whole folder goes back to before the force | both | It serves nobody. Given the file it refuses its log, and with an empty log it catches up |
| A force on the folders of 4d1d0fb and da5c29de | both | It goes straight to level 4 with all rows |

By reading, only an administrator's certificate crosses generations, and only `member force` asks to. The shipped units may write to the folder of the configuration file.
After the fixes, 16,700 new seeds from the six ranges passed, with 4,451 forces. `nor_does_one_that_guesses_within_tls` had failed once on crowded cores since the handshake changed.
It passed 12 times on each engine beside other load, and its clients never make that handshake. So the failure is not explained.

## What is left

- Given-up members that were never powered off, and are a majority of the old voters, serve whoever knows only them. They see just what
  they would if the kept members had died, and must then go on. So it is after a reboot too, if no kept member was among their voters.
- A removed member's keeper can still force it in generation 0 with the older release, if its disk is from level 3. A router that has no
  list of revocations, and hears no other member, doubts it only while it votes alone below level 4.
- If the only copy of the rows is a store that is ahead of every log, the command refuses.
  [A new cluster can adopt that store](bugs/force-throws-away-the-survivors-commits.md).
- A running member whose own log has removed it is given up, even if that log is the highest. It keeps its files.
- The plan used to believe a log file until a read found it damaged. In seed 2006586 it called a position safe that the survivors could
  never reach. The command now has them read the files that it counts on. That is little if a store can be used, and the whole log if none can.
  A store's own files are still believed.
