# Orderly reboots beside a member that is down

A member that stops in order takes tokens from its peers, and votes after a reboot once it gets them back. Decided on 2027-01-08.

## The problem

After a reboot a disk [may be old](old-disks.md), so its member asks enough peers to be sure. With one of three down that takes the one that is down, and writes stopped until an operator vouched.
Machines are rebooted for patches far more often than they lose power, and a large fleet always has some member down.

## Options

A copy of the disk can be taken after the stop, and started twice. Whatever the first start shows, the second can show too. So something outside the disk must change at the first start, and every start must go by the same thing.

| option | why not |
|---|---|
| A flag on the disk that says "stopped in order" | Every copy has it |
| Leave the final mark with all peers, and ask any majority | One start goes on with A, and its copy with C. The two majorities share only the disk that forgets |
| Always name one peer | Every restart would then depend on that peer, also in a healthy cluster. It would save a reboot only if the third member failed just then |
| Keep the token on the peer's disk | That disk may go back too, and bring a spent token with it. In memory, a peer's restart costs only the shortcut |
| Let a restart with a receipt vote without spending | It commits with C, unseen by A. Its copy then spends the token at A. This is the planted bug `TokenKeptByRestart` |
| Let a vouched disk do so | The same, though the operator was right: `TokenKeptByVouch` |
| Take tokens only if the machine is shutting down | A process cannot tell without asking its service manager, and operators stop services first and reboot later |
| **Take tokens only if a survey could not end, from all peers that answer** | Chosen. [The argument](../crates/log/paxos/src/tokens.rs) is short |

## The price

C is down, B is stopped in order, A is lost, and C returns. B and C used to go on if B had not rebooted. Now they wait for A, or for `member vouch --fenced`. No design avoids that, by the fifth row.
Stopping a whole cluster one member after another has the same effect. Stopping all at once, as `synod down` does, leaves no token. A stop that takes tokens lasts a tenth of a lease period longer, and two saves.

Three cases still need an operator: a power cut, two orderly reboots that overlap, and a member that fails only after the other has stopped.

## What we got wrong

- **A restart spent only one token of two.** That does keep any copy from getting both back. But with five members the simulator moved a disk, vouched for it beside one issuer, and returned its copy to the first machine, beside the other (seed 270000001152). Every start now spends them all.
- **The same three faults lose a commit with no token involved** (seed 270000003610). The first machine still has its receipt, and a vouched survey has not asked the peer that the copy meets. To both it is a mere restart, so no rule can help: that machine has gone back with its memory. It is now part of assumption 3, and the new seeds keep to it.
- **A primary issued tokens while it waited to hand over.** So when all log nodes were stopped at once, its followers bound themselves to a process that was about to end. A test of vouching failed once, and that led us to it.

Two more rules came from reasoning alone. A change of voters cancels tokens, since an older disk could then finish a survey without any issuer. And tokens are saved in two steps, so that the receipt has them before they are of use.

## Checks

The simulator's seeds from 2.7 x 10^11 stop a member, start it, and start its copy, with another minority away each time. The model has `--stops`. Both catch each of the three planted bugs by a lost commit.
`TokenSpentTwice` is the hardest, because the issuer's witness exposes most second starts. It takes a first start whose votes the issuer never sees.
The model with a stop has three voters that do not change. With one rollback and one election it passes, in 448,646 states. The planted bugs take a second election or an append, and **without a bug those larger models did not finish** in the minutes that they were given on three busy cores.
Four and five are left to the simulator, and a change of voters to a script.

## A second reading

On real processes, a member stopped and rebooted, and then committed while its issuers were frozen. Its disk then went back to before the stop or after it, with a reboot or without.
We did that with three members, with five, and with two and a log-only one. In none of the twelve runs did the old disk help to take a write, and no commit was lost. A token did not survive the removal of a voter.
Restarts of a bare majority at random moments never left it stuck, in 90 rounds. The simulator passed 6,000 new seeds, from 274718000000.

The price is real. Stop members 1, 2 and 3 in turn, and start 1 and 2: 0f3f3aec takes writes, and this release waits for `member vouch --fenced 3`. The other two pairs go on, and so does any pair after `synod down`.
We found no safe cure. When member 2 stops, it cannot know whether it will reboot or member 3 will stop next. A refused connection does not prove that the issuer has ended, and a token that expires would make safety depend on clocks.

We also guessed that two overlapping restarts could give each member the other's token, and that both would wait for ever. They cannot, since a node issues no token while it surveys. A script now checks that.
