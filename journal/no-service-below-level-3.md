# No store serves below format level 3

## The problem

0f3f3aec could run beside 4d1d0fb and da5c29de, at their levels 1 and 2. There it had to behave as they do, so it kept four of their bugs until an operator ran `synod finish-upgrade`:
a [denied statement ran](bugs/denied-role-granted-by-switchover.md), an [old password](bugs/old-password-works-after-rebuild.md) or a [removed user](bugs/old-grant-makes-a-removed-user.md) came back on a rebuilt member,
and the row store [dropped collations](bugs/row-store-ignores-collations.md). Four tests were expected to fail for those reasons. A stopped cluster of an old build also came up at its old level, and stayed there.

## The options

| option | why not, or why |
|---|---|
| Mend each bug at the old levels | Each of those entries has an attempt or an argument: a member that behaves better than an old peer differs from it |
| Refuse to start until `finish-upgrade` has run | That command needs running stores, and every user of an old folder would pay a step |
| Refuse old folders | Stored data must open whole |
| **The leader raises the level by itself** | No step and no way to forget it. The price is that a rolling upgrade works only from 0f3f3aec |

## The design

- A leader whose membership is below level 3 proposes that level as soon as its epoch record is chosen, and grants no lease until that is chosen too. An older log node then stops, as at any level that it cannot read.
- A store waits for the level as well, before it follows the log or gives rows to anybody. The leader alone would not do: a new store may be attached to a log node of 0f3f3aec, which raises nothing.
- Every schema change is now provisional. An old one that ends the log is treated as provisional too. Its client cannot have been answered, since the old builds also waited for the result.
- A member that has replayed old statements about accounts under later entries is *in doubt*. It refuses logins with 1040 until a primary has logged its users, and does not stand for primary while another member might know better.
- If every member says that it is in doubt, the primary logs a reset. Each member makes the configured users anew from their entries, and locks the accounts that an old `GRANT` may have brought back. The primary then logs its users as usual.

Three other designs for the doubt were considered, and not built.

| design | against |
|---|---|
| The doubting primary hands over | It needs a new order from a store to the log, and has a window in which it is the primary. Not standing needs neither |
| Stand after some seconds, whoever has not answered | A member that was only slow to start would cost the configured users every grant beyond their entries. Waiting costs only time, and `member remove` ends it |
| The primary resets its own accounts, and logs the usual record | The others take an account on its list as rightful, and would leave it unlocked. And if that primary dies first, its accounts differ from its successor's |

A primary that is not in doubt admits clients at once, and logs its users within a second. Its own accounts are right, and any member whose accounts are not refuses logins until then.

## What went

The code that wrote old formats or talked to old peers: schema changes that are not provisional, the hook that voided one from the server's crash handler, the check of `DROP DATABASE`, the older way of comparing rows and views,
the raise in `dispute`, the check of accounts in `finish-upgrade`, and the fallbacks for confirmations and readiness. Whatever reads old data stays, and so do the places of fields on the wire.

## The recordings

The old tests made old logs with the new build's own writer, which is gone. `tests/system/promises/older_folders/record` runs the old builds themselves, and keeps a stopped cluster of three and its archive for each build and engine.
The six files take 2.6 MB. One idle MariaDB cluster took 303 KB with `xz -1` and 98 KB with `zstd -12 --long`, which sees that the members' files are alike. They have no certificates, since those would expire.

What we got wrong:

- We expected an unpacked folder to start. Every log node rightly took itself for a copy, and none had a vote. The tests now write the new inodes into the old state files, and leave every other byte.
- Two tests that ran one recording at the same time shared the log nodes' receipts in `/dev/shm`, and took each other's disks for old. They now take turns.
- We expected a configured user's own password to outlast the upgrade from 4d1d0fb. That build never kept one across a start.
- The recordings found [two ways](bugs/rebuilt-member-has-another-owner.md) in which a rebuilt member differed from the rows of 4d1d0fb. Only one was known.
- The simulator's scripts had always run at level 1, where an epoch has no nonce. At level 3 an altered nonce stops the member that gets it, as an altered checksum would. The other two go on.

## An attempt to break it

Two things broke, on real processes.

- A member in doubt [took an old password as it started](bugs/old-password-works-as-a-member-starts.md).
- Founders that were created by different builds have different first levels. When the newer one led, it proposed nothing, the others' stores waited for ever, and `finish-upgrade` said that all was done.
  A nonce in an epoch record shows that its leader was at level 3, so a log that has one now counts as that level. That needs no new record, which a leader could not know to be due.
  The script `a_founder_that_was_created_below_level_3_learns_it_from_a_leader_that_was_not` failed without it.

| scene that held | engines | result |
|---|---|---|
| One, two or all stores are killed during the reset | MariaDB | The reset is done again, and all members end alike |
| An archive is restored across a reset | MariaDB | It has all rows, and no old password works |
| Folders of 4d1d0fb and da5c29de with their certificates | both | They open, finish the upgrade and take a new member |
| A cluster of 0f3f3aec at level 2 is upgraded one member at a time, under load | both | Upgraded stores wait and say why, so `member wait` does not return. Once a new log node leads, all serve. No commit was lost |
| The same, and the last old member is killed | both | Writes went on after 0.7 s, and no commit was lost |

`dispute void` on the void result of an old change was only read. A member that replays it then runs the change, as the store that stopped there has.
