# Following the runbook, and what status may promise

**The problem.** Each procedure had a test, but on a young, healthy cluster, and in the test's own words. The document had drifted:
the router's step lacked its `chown`, and the fleet's sizes were wrong.

The tests now read the commands from `docs/operating/incidents.md`, and run them under load, with the log trimmed and a member dead. A machine is
a folder, and a stand-in for `systemctl` reads the installed unit files. Containers with a real systemd would also check the
sandboxing and restarts, but need privileges that a test run may not have. Under root the services run as `nobody`, and with the
`chown` taken out of the document the router never comes up.

With a member dead, three procedures could not finish as written:

| procedure | what stopped it | now |
|---|---|---|
| Upgrading | "Go on only once it says healthy" | `synod member wait N`, and no upgrade without a vote to spare |
| Stores that differ | `verify` refuses while a store is down | `--skip-unready` |
| Replacing the authority | It waits for every member, rightly | The dead member is replaced or removed first |

**Status** said "needs no help" of any member that was behind. Being behind is not catching up, so it now says that only of a gap
that shrank between two looks. What it cannot see from the gap it asks: the leader, whom it hears from, and a store, whether anyone
would lend it a checkpoint. A follower's own word was no use, since it remembers its leader however long that has been silent.

**A reused member number** stranded a member that had been down. It dialled the number's old address, so its answers never reached
the new holder; if that one led, it never learned the new address either. Carrying addresses in every heartbeat would have mended that
case. Answering on the peer's own connection while ours is down is smaller, and also covers a stale `[[peers]]` entry. It does not help
if the former machine still answers at the old address, so the runbook has that one stay off.
