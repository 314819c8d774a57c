# A sound sequence was called damaged

**Found by** an independent test of moving in.

**Problem.** With `innodb_checksum_algorithm = crc32`, a sequence kept every backup from being restored, and its server from being adopted.

**Cause.** Files in that format are judged by `CHECK TABLE` and `CHECKSUM TABLE`, and a sequence does not pass those.

**Fix.** A sequence is judged by reading its one row.

**Cost.** None.

**Test.** `tests/fixed-bugs/sound-sequence-is-called-damaged.py`.
