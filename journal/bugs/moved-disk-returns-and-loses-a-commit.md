# Open: a cloned disk's former machine returns, and a commit is lost

**Found by** the simulator, and then shown on real processes by a review of the manual's caveats.

**Problem.** A member runs from a clone of its disk, is vouched for, and commits with a second member. Both go down. Its former machine, which has not rebooted, makes a majority with the third, and they serve without the commit.

**Cause.** The former machine's receipt still fits its disk, so its start looks like a restart. Neither it nor the third member has heard of the clone.

**Considered, and not built.**

- Honour a receipt only while the disk has stayed mounted. A service with a mount namespace of its own gets a new mount at each start, so every restart would count as a reboot.
- Honour it only while the block device has stayed attached, by the kernel's `diskseq`. The script would pass, since it swaps loop devices. But a disk that is cloned from a snapshot is never detached, so the loss would stay.
- Left to try: note the machine on the disk, and have `synod member vouch` demand a fence of the former one, as a force does. That makes the runbook's step a refusal, and needs a test with two machine IDs.

**Tried: no receipts.** The former machine and the third member have the same bytes as if the clone had never run, and the second member had merely died. So any rule of theirs that waits in the script also waits there.
We played that plain scene: one member is dead, and another crashes and starts again. With its receipt, a write succeeded 0.1 s after the start. With the receipt removed, none did in 40 s.
So every restart beside a dead member would need an operator to vouch, and that was not kept. Only the vouching can refuse, and it has nothing but the operator's word for the former machine.

**Test.** The script of this name in `tests/known-bugs`.
