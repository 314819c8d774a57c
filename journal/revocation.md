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

## Expiry

Certificates last a year. Expiry cuts no open connection, and validity begins in 1975, so that neither a forgotten date nor a
clock set back stops a running cluster. A clock more than a year *ahead* does keep its member from connecting.

## What is left

- A node that is cut off, or has an empty disk, does not know of a revocation until it has caught up. Until then a
  removed member can [lie to it](absurd-messages.md#what-this-is-not) as a present one can. We tried it on real processes:
  one false accusation, given to an empty disk, was passed on and stopped writes until `member force`.
- A router that has just started follows a removed member in its file until two others have answered. Two removed members
  in its file can tell it that the others were removed.
- Both gaps exist because the log must be heard first. The list of trusted authorities is in a file, so the runbook says to
  replace the authority after removing a machine that may be in hostile hands.
- `synod status` believes any member in its file. Removing with `--dir` deletes the entry; with `--config` you must.
- `member force` can undo a revocation, as it can any recent record. `synod cert status` lists those in force. If it
  undoes a removal whose number was used again, removing that number once more does not revoke the newer holder.
- Without TLS nothing is proved, and so nothing is revoked.
