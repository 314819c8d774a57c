# Who gives orders, and how certificates are revoked

**Problem.** A removed member, with its own certificate and the stock command line, added itself again, removed the others
and ruled alone. Any member's certificate could give orders, nothing was ever revoked, and certificates lasted until 4096.
Built in 4e0d821, 465dbda, cccc0f8 and a4ec2d7. The options that lost were reasoned about, not built.

## Orders are not relayed

A follower used to pass an order on under its own certificate, so the leader had to obey members. To keep that, the
administrator would have to sign each order, with a nonce against replay. Instead the follower names the leader and the
client goes there. That costs one more handshake for an order, and the command line usually asks the leader first anyway.
Only the fence is still relayed, and it changes nothing that asking for an outcome does not.

## What is revoked is in the log

`member remove --config admin.toml` has no authority key and reaches no member's files, so a revocation list in files
could not follow from a removal. It had to be part of the membership record. There were three forms it could take.

| form | what goes wrong |
|---|---|
| allow only the present members' keys | A node that is far behind refuses the leader that joined meanwhile, and so never catches up |
| list the revoked serial numbers | The leader does not know every certificate that a member was ever issued. The list grows, and travels to every router |
| refuse what was issued before the time of removal | It trusts two clocks to agree |
| **the oldest valid serial of each identity** | A holder's certificates can only be revoked oldest first, and all routers are one holder |

A serial is a generation and a renewal. A removal raises the generation of that number, which covers certificates that the
leader has never seen; `cert revoke` raises the renewal. There are eleven entries at most. A node that is behind refuses
too little, never too much.

Only a *chosen* removal counts. While it is unchosen, the leaver may hold the only copy of that record, and an election
can need its answer.

## And a copy lies beside the certificates

The log alone was not enough. A member with an empty disk knew of no revocation until it had caught up, and a removed
member that reached it first was believed. On real processes one false accusation, given to such a member, was passed on and
stopped writes until `member force`. It could as well have been a forged log.

| option | what goes wrong |
|---|---|
| An empty disk listens only to the members in its `[[peers]]` | A number that is used again lets its former holder in, and a file that is out of date shuts out a new leader |
| Replace the authority after each removal | That was the runbook's advice. It takes three deployments, and waits for every member |
| **A list in each `tls/` folder** | It is only as new as the last deployment |

Only the last was built. An empty disk gets its certificate from the administrator's folder, so the list arrives with the key
that it needs anyway, and the runbook's commands stay as they were. A process adds up what the file and the log tell it, and
forgets nothing until it exits. Before, each report from the log *replaced* the list, which with an empty log would have wiped
out the file's. A file that cannot be parsed stops a start, and is ignored with a warning at a reload.

The files only grow too, so a lie written there would last. A command records what it has itself ordered, and what two log
nodes report. Processes do not write the file: the next deployment would overwrite it, and their keys may be mounted read-only.

**`member force` can undo a removal,** as it can any recent record. If the number had been used again, removing it once more
raised the generation only to that of the newer holder, which stayed valid; a test showed it. So `member remove --dir` also
revokes the generation of the certificate in the folder, and `member add` issues above both the file and the log.

## One place cuts connections

A check in the handshake leaves a subscription from before the removal open for ever. Checks in each server would be
forgotten by the next one. So the credentials keep a weak handle on every socket, dialled or accepted, and cut those whose
certificate or authority no longer counts. The price is an uncontended lock around each read and write.

Three cases needed more.

- **A store's link to its own log node carries the lease.** Cutting it would make each rotation a failover. It is spared if
  both ends are on one machine, where a thief would have the new key too. The tests rotate everything under load, and
  demand the same epoch and not one payment refused or unanswered.
- **A store learns of revocations from its log node.** Started alone it knows of none, and would answer a removed
  member. So it gives no rows until it has seen a membership.
- **A router believes the highest epoch**, so a removed member could have named itself primary. If the router took any one
  node's revocations, that member could instead declare the others removed. It takes those that two members report.
  At first that was not enough for a router that had just started. A removed member that answered before the others could
  say that they had all moved, and kept that router's clients for good. Now the addresses in the file are always watched.

An order cannot lock out whom the cluster needs, either: the leader asks a member which certificate it uses before
revoking older ones, and an administrator cannot revoke the one in hand.

## A member that missed the removal

A member that was down during a removal, and has not been deployed to, knows of it from neither its log nor its `tls/`. Two tests
in `access/stale_member.rs` play the removed member against it.

| the removed member | before | now |
|---|---|---|
| gives orders | Refused: that takes the administrator's certificate | The same |
| asks for a checkpoint | Refused: a store that has not caught up sends none | The same |
| reads rows through `verify` | **It got a snapshot** | Refused until the store has caught up. The rows can be newer than the log node's folder, and so than the removal |
| calls as soon as the log node listens, while the others are up | **It was followed as leader** | It is refused |
| calls while the member reaches no other | It reads the log, gets the vote, and is followed | The same |

**A log node now asks before it listens.** At each start it asks the members that it knows, and those that they name, for their
revocations, and takes those that two report, as a router does. Until then it answers only questions. That costs a handshake
with each, or half a lease period if one is silent. With one report enough, any member could make it refuse all the others.

The other options were reasoned about, not built.

| option | why not |
|---|---|
| Serve nobody until a leader has been heard | The removed member can send the heartbeat. And the log that it protects ends before the removal, so that member was entitled to all of it |
| Listen to nobody until a majority of the others has answered | Of three members with one dead, the second could never restart |
| Keep the revocations in the store's folder too | `member force` can undo a removal, and there would be one more place to take it back |

The last row of the first table cannot be closed. Of three members, one that hears only the removed member sees exactly what it
would see if nobody had been removed and the third were dead, and in that case it must vote and follow.

## Expiry

Certificates last a year. Expiry cuts no open connection, and validity begins in 1975, so that neither a forgotten date nor a
clock set back stops a running cluster. A clock more than a year *ahead* does keep its member from connecting.

## What is left

- A node that is cut off, and whose `tls/` is from before a revocation, does not know of it until it has caught up or is
  deployed to. The same goes for one that started while fewer than two members that know of it could answer. Until then a removed member can [lie to it](absurd-messages.md#what-this-is-not) as a present one can.
- [Routers](bugs/session-stays-on-a-removed-member.md) and [commands](bugs/txn-believes-a-removed-member.md) with such a folder depend on hearing a member that knows.
- A removal with `--config` reaches only the operator's own folder until the next `cert renew` or `member add`.
- Without TLS nothing is proved, and so nothing is revoked.
