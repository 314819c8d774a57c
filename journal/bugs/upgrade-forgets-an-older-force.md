# An upgrade took the protection from a cluster that 0f3f3aec had forced

**The problem.** [Generations](../force.md#generations) replaced the rules that kept the two sides of a forced recovery apart. But a recovery of 0f3f3aec founded no generation,
so after an upgrade such a cluster had neither. A step in the changelog was to cover that. It was left undone in these runs, each of which compared the two builds on real processes.

| scene | 0f3f3aec | after the upgrade |
|---|---|---|
| The kept member is down, two given-up members run, and a router with `forced-epoch` starts | 1040 | It acknowledged a write on the given-up members, and read rows that lacked a commit |
| A removed member is forced with 0f3f3aec, and a router without revocations starts | 1040 | The same, on the removed member |
| A given-up member is upgraded, and returns to a leader of 0f3f3aec | It set its log aside | It cut an acknowledged commit that it did not know to be chosen |

A script of the simulator showed a fourth. Given-up members that only heard of the forced epoch went above it. Three runs on real processes did not get there, since the kept member's log reached them first.

**Options.**

| option | why not, or why |
|---|---|
| Keep the step in the changelog | An upgrade that is less safe until an operator acts is a wrong default |
| Derive a generation from `forced-epoch` | Members of 0f3f3aec cannot say which generation they are in, so a rolling upgrade would stop |
| Bring back all the old rules | They were 500 lines, and most of them let a rival rejoin, which nothing needs now |
| **Bring back only the rules that refuse** | Chosen |

**Fix.** `OlderRecoveries` has the rules for routers and commands, which used to have one copy each. They do not believe a member whose epoch is from before the recorded recovery, or whose log has gone above it without it.
Below level 4 they do not believe a lone voter of an unrecorded one either, now even if they have seen it being forced. In the core, a member that holds more than such a recovery kept stops as contradicted,
takes no permission to trim across it, and does not outbid an era that it has only heard of.

**Tests.** `access::older_recoveries`, and the scripts in `forcing` about an earlier release. Its first two tests and the two scripts about keeping and outbidding failed without the fix. The first form of the latter passed without it, because a member that had heard nothing stood first.

**Cost.** About 150 lines, and one more small file that a router reads four times a second. Not measured.

**What is left.** A given-up member that has promised the forced epoch without getting its log can still lead the others above it, as in 0f3f3aec. That release then gave those members up again.
In this one a kept member that meets them stops as contradicted, and a router that lacks `forced-epoch` may follow them. It takes a majority of the old voters, running before any upgraded member has led and removed them.
