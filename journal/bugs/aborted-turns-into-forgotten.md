# An `aborted` ID turns into `forgotten` (a limit)

A tester found it, in going through what the journal had left open.

**How it shows.** An ID reads `aborted`, and the log is trimmed. Two members of three are lost, the survivor's files of outcomes are damaged, and the cluster is forced.
The ID then reads `forgotten`.

**Cause.** An ID is `aborted` if it is not among the chosen ones. Once the log is trimmed, only the members' files of outcomes list those, and here all three copies are gone.

**Why no fix can cover all damage.** A primary hands out n IDs. Any subset of them may commit, each with an update that the last commit overwrites, so all 2^n histories end in the same rows. After trimming, all else that a member keeps apart from
its outcomes has a size that does not grow with n, such as the base and its checksum. So for a large n, two of those histories leave the same bytes there, and some ID is committed in one and aborted in the other. Once the outcomes are destroyed, the survivor
must give that ID the same answer in both. `aborted` would make a client pay twice in one, and `committed` would lose a payment in the other. Any file that told them apart would be one more file of outcomes.

**The first attempt, for lesser damage.** That leaves the fault with which it was found, one flipped bit in each file, which redundancy can outlast. Beside each file of outcomes a spare was written, with two more copies, and read if the file was damaged.
In a test of the storage, the ID stayed known as absent after one flipped bit in the middle of every file. With two in each it was lost as before. It was not kept:

- It triples the files: ten million IDs with gaps took 3.9 MB, which fails the test of their size. It also adds a write and a sync to each save, which trimming waits for.
- It hides damage. Five tests failed since a damaged page was no longer noticed and fetched again from a peer, so a member would wear its spares out in silence. That would need a repair of its own.
- A build that is rolled back to would leave the spares stale. A wrong spare could give a false `aborted`, which is far worse than a vague answer after three faults.

**Fix, for lesser damage.** Each file now ends in a parity of its rows of 64 bytes, and a hash of 128 bits. If the checksum fails, each row in turn is mended by the parity, and only bytes with that hash are believed.
The trailer is in the file itself, so it cannot be stale. A mended page counts as damage, as a lost one does. With one flipped bit the ID now reads `aborted`.

**Cost.** 80 bytes a file, which earlier builds ignore. A mended page is not written anew, and a file beyond repair is hashed once for each row before it is given up. Speed was not measured.

**The limit.** After a lost file, one of over 1 MiB, or damage in more than one row, such as a lost sector, the ID reads `forgotten`. That is the safe answer, since it allows no retry.

**Tests.** In the storage's tests: `outcomes_outlast_a_flipped_bit_anywhere_in_each_of_their_files`. `promises::lost_outcomes` wipes a sector, and demands `forgotten` for both an aborted and a committed ID.
