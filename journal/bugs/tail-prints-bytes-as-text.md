# `synod tail` printed bytes as text

**Found by.** An independent test of clients and connectors, at 97bbc832.

**Problem.** The address 10.1.2.3 was a string of control characters, and 10.0.0.1 was `{"hex": ...}`. A Latin-1 client's statement lost its `ü`.

**Cause.** Bytes were printed as text whenever they were UTF-8 without a NUL, and each statement was read as UTF-8.

**Fix.** Bytes are always `{"hex": ...}`. A statement is read in its client's character set, by the rule for a column's text.

**Cost.** A program that took a `BLOB` for a string must decode it.

**Tests.** `tests/fixed-bugs/tail-prints-bytes-as-text.py`, and `record/tests/decoding.rs`.
