# Fuzzing

`make fuzz` runs four libFuzzer targets side by side, ten minutes each on one core, with overflow checks and debug assertions
on and no sanitizer. Two full runs, on a shared and very busy 32-core VM; the second went on from the first's corpus.

| target | inputs, at 2ae7644 | inputs, at 761b054 | edges reached | crashes |
|---|--:|--:|--:|--:|
| `mysql_protocol` | 864,667 | 323,203 | 7,239 | 0 |
| `sql` | 1,377,173 | 743,285 | 9,251 | 0 |
| `peer_frames` | 1,927,501 | 1,285,989 | 4,219 | 0 |
| `segment_recovery` | 737,283 | 389,313 | 1,556 | 0 |

The commits are those of the code under test. Coverage was still creeping up when the runs ended.

`segment_recovery` ran for ten more minutes on segment format 2 (213c9d6), from an empty corpus on the same busy machine:
1,370,265 inputs, 1,569 edges, no crash.

**Random bytes alone would test only the first check.** A checksum, a login or a keyword stops nearly all of them. So:

- `mysql_protocol` talks to the real server over a socket. Most inputs get a valid login first, and some get framing and two
  prepared statements as well.
- `sql` runs on a real store, from a few seeds and a dictionary of the parser's keywords. Besides panics it checks that answers
  come in order, that each value has its column's declared type, and that a failed statement commits nothing.
- `peer_frames` lets three real Paxos cores talk, and alters their frames with the checksums mended. Invented frames are tried as
  the log's peer and client messages, and as a change record. It looks for panics only: Paxos promises nothing about forged messages.
- `segment_recovery` writes, cuts, crashes and damages a log on the simulated disk, misdirected writes included, and checks what
  is read back against a model.

I expected forged messages to trip the core's assertions, and they did not. To be sure that the target gets far enough, I put a
panic at a follower skipping to a base, which takes an election, appends and a lagging member. The run stopped there within its 20 s.

**Not covered:** TLS, the router's own loop, the messages of history transfers and of the store's port, and a log node's state and
outcome files, which have damage tests of their own.
