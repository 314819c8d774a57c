# Adoption made a slot that nobody read

- **Found by** an independent test of the operator's tools.
- **How it showed.** With a log-only member, the old server kept all its WAL.
- **Cause.** Each founder got a slot, even one without a store.
- **Fix.** Only those with a store get one.
- **Cost.** Nothing.
- **Test.** `tests/fixed-bugs/adoption-leaves-a-slot-that-nobody-reads.py` shows it.
