# Rolled-back disks when the voters change

A survey ends on more than half of the voters, on everybody, or on an operator's word. Decided on 2027-01-05; it holds.

## The problem

A survey ended on a majority of the *other* voters, or on all of them. That argument ([old-disks](old-disks.md)) took the voters as
fixed, and nothing checked it: the model never surveyed, and the simulator lost a disk only while everybody agreed on three or more
voters. An attack on real processes lost acknowledged commits in two ways, with one disk. We gave the model snapshots, rollbacks and
reboots first, and ran it on the core as it was. It found those two, and two more.

| the voters of the old log | what had happened since | found with `--led --in-pairs --rollbacks 1` and |
|---|---|---|
| one | The cluster had grown. The old disk asked nobody, and led alone | `--members 1 --spares 2 --changes 2 --elections 1` |
| four | One was removed, by two of the three who stayed. The other two ended the survey | `--members 4 --changes 1 --elections 1` |
| two, and a learner | The learner had got its vote, and decided with the disk that went back | the same as the first |
| two, by a removal that a deposed leader had only proposed | The member to be removed had decided with the disk that went back | `--members 3 --changes 1 --elections 2` |

Each repair of a disk in a cluster of three passes through the third row. [The survey's module](../crates/log/paxos/src/election/survey.rs) now has the argument.

## Options

| for | option | why not |
|---|---|---|
| a sole voter | Trust its disk unless its configuration names peers | The configuration can be on the same disk |
| | Have `synod up` vouch if its folder has one member | `member add --config` leaves no trace in that folder |
| | **Wait for an operator** | Chosen. A cluster of one now needs a command after a reboot |
| "everybody" | Always ask learners too | A learner that is down would hold up three or five voters, and the argument needs it only for an even number |
| two voters becoming one | Choose the removal only once the leaving voter holds it | If that one dies just then, nothing is chosen again and `force` sees a majority. |
| | Assume that no disk goes back across that | Our first choice. Without the assumption the model loses a commit in six steps |
| | Have the last leader of two wait for an operator | Every crash of that machine would need one, also while a third member's disk is repaired |
| | **Drain the leaving voter first** | Chosen. Both hold that record, and it needs no new format. The price is a vouch if one of two reboots while the other is drained |
| a power cut to all | Go on if the survivors' marks match what they recorded of each other | Witnesses compare those already. With `--vouches-blindly` the model keeps them, and still loses a commit |
| vouching | End the survey at once, as a receipt does | Our first idea. No peer need then have saved the boot, and a later, lower one could not cancel its votes |

A vouched survey does not excuse the disk, so a returning member that knows better still exposes it.

We meant to delete what the argument does not use: a witness's marks, and the check of inodes. But they are all that notices a machine
resumed with its memory, most disks restored from copies, or a wrong vouch, and tests hold each to that. So nothing went.

A review found one more by reading. A promise carried witnesses only of the voters in the promiser's own log. With five voters, one that had
missed a member's joining did not cancel that member's forgotten promise. A promise now carries every witness. The model cannot reach that
case, so a script spells it out.

## What the model covers

Message by message, three members with one rollback take 11.7 million states, and a change of voters is out of reach. So `--in-pairs`
takes larger steps: two members talk until they are done. That keeps every split and every lag, and loses the races within one exchange.
It allows a rollback only under the page's assumptions. All of these passed, on a busy machine.

| `--led --rollbacks 1` and | states |
|---|--:|
| `--in-order --elections 1 --appends 1` | 11,675,111 |
| `--in-pairs --elections 1 --appends 1 --outages 1 --vouches 1` | 2,147,331 |
| `--in-pairs --members 1 --spares 2 --changes 2 --elections 2 --appends 1` | 5,000,042 |
| `--in-pairs --members 2 --spares 1 --changes 2 --elections 2` | 570,906 |
| `--in-pairs --members 3 --changes 1 --elections 2` | 252,197 |
| `--in-pairs --members 3 --changes 2 --elections 1`, which shrinks to one voter | 109,547 |
| `--in-pairs --members 3 --spares 1 --changes 2 --elections 1`, which takes in three to four to three | 13,310,913 |
| `--in-pairs --members 4 --changes 1 --elections 1` | 4,742,597 |

Two rollbacks among five voters across a change are left to the simulator.

The simulator's seeds from 4 x 10^11 on found clusters of one to five, and split them around a change. Our first version drew backups and
splits independently, and 5,000 seeds missed two of the three planted bugs: some peer had always seen the disk further on than its backup.
With the backup taken as the split begins, each is caught within the first 700.

## Logs that differ

When an assumption fails, one epoch can write a slot twice. A slice now names the running checksum at its start, until the follower has
matched. We first took that for enough. But an idle or restarted leader has no entries in memory and sends its base, so the follower skips.
History therefore compares too, when it fills the hole. The test of that first passed with the comparison taken out, since the others still
had the entries in memory.

The member that notices cannot know that it is the wrong one, so it keeps everything and stops. It used to exit, which status showed as
a member to be started again, and each start let it vote for a moment. It now leaves a mark, and stays up only to say why.
