# A damaged page is taken for a dispute (open)

A tester of the promises found it, also in da5c29de.

**How it shows.** A MariaDB store is killed, four bytes of a table's page are spoiled, and it is started. Its replay gets 1034, and it says that it cannot apply the record. Status asks for a ruling, though the record is sound.
A sole member with the whole log took no writes after 95 s. One of three, with another down, served nothing after 95 s, while writes went on. With both others up it was outvoted, and served after 6 s. Nothing was lost, and no answer was wrong.

**Cause.** By reading, every failure of an applier is a `Fault::Mismatch`. An error among `SIGNS_OF_DAMAGE` only wakes the scrub, which gives no verdict before the store stops at the record.

**Why it stays.** No fix has been tried. The store might scrub before it reports a mismatch with such an error.

**Test.** The [script](../../tests/known-bugs/damaged-page-is-taken-for-a-dispute.py) plays the sole member, and is expected to fail.
