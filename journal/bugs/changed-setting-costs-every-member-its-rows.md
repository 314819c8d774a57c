# A failure of replay was blamed on the rows, on all members at once

**Found by** independent tests of PostgreSQL's members and of scarce resources.

| Script | What replay met | What the store did |
|---|---|---|
| `changed-setting-costs-every-member-its-rows` | Two restarts after `track_commit_timestamp` was turned on, a page of commit times that was never made | All three gave up their rows |
| `used-up-quota-costs-the-rows` | `EDQUOT`, which the server calls an internal error | Both replicas gave up their rows |
| `full-lock-table-stops-the-replicas` | A table of locks that a reader had filled | Both stores exited |

**The cause.** The store sorted the server's last error by a list of codes, and took every internal one for damage. But all members replay the same WAL with the same settings, so they fail together.

**The fix.**

- A failure of replay is a stall: the store keeps its rows, and tries again after a pause that grows to 5 s. Each try reads the options file anew.
  The rows are blamed only for a damaged page, or from the fourth failure at one position on, if a serving peer has applied all that is chosen. A shortage never counts, and `errno` says what is one.
- Replay gets zeros beyond the end of a file of commit times, as it does if the file is missing. Pinning the setting would not have helped a cluster that was stuck already.
- Rows that seem damaged go to `retired/damaged`, on every engine, and stay until others serve. Before, they were erased once a peer's had arrived, though those had replayed nothing yet.
  If no peer has any, the store says how to vouch for them. Of the copies that fail after them only two are kept, or they would fill the disk.

**Not chosen.** Taking such rows back unasked, marked as doubted, would start a server on them. With real damage they would then go back and forth without end, and an operator would race with that to vouch.

**The cost.** Damage that shows only in replay takes three more starts to mend. The old rows take room until the new ones have caught up. An alarm on all members still stops the cluster until somebody vouches.

**Tests.** The three scripts, `postgres-shared-failure-costs-the-rows`, and the runtime's `contract`.
