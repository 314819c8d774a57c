# Open: a cloned disk's former machine returns, and a commit is lost

**Found by** the simulator, and then shown on real processes by a review of the manual's caveats.

**Problem.** A member runs from a clone of its disk, is vouched for, and commits with a second member. Both go down. Its former machine, which has not rebooted, makes a majority with the third, and they serve without the commit.

**Cause.** The former machine's receipt still fits its disk, so its start looks like a restart. Neither it nor the third member has heard of the clone.

**Considered, and not built.**

- Honour a receipt only while the disk has stayed mounted. A service with a mount namespace of its own gets a new mount at each start, so every restart would count as a reboot.
- Honour it only while the block device has stayed attached, by the kernel's `diskseq`. The script would pass, since it swaps loop devices. But a disk that is cloned from a snapshot is never detached, so the loss would stay.
- Left to try: note the machine on the disk, and have `synod member vouch` demand a fence of the former one, as a force does. That makes the runbook's step a refusal, and needs a test with two machine IDs.

**Test.** The script of this name in `tests/known-bugs`.
