# A damaged page is taken for a dispute (partly open)

A tester of the promises found it, also in da5c29de.

**How it shows.** A MariaDB store is killed, four bytes of a table's page are spoiled, and it is started. Its replay gets 1034, and it says that it cannot apply the record. Status asks for a ruling, though the record is sound.
A sole member with the whole log took no writes after 95 s. One of three, with another down, served nothing after 95 s, while writes went on. With both others up it was outvoted, and served after 6 s. Nothing was lost, and no answer was wrong.

**Cause.** Every failure of an applier was a `Fault::Mismatch`. An error among `SIGNS_OF_DAMAGE` only woke the scrub, which gave no verdict before the store stopped at the record.

**Fix.** An applier that has met such an error, in a write set or in a schema change, scrubs before it blames the record. Only a wrong checksum or a missing file costs the rows. The error alone does not,
since all members could get it from one record.

**Test.** `mariadb::server::copies::a_damaged_page_that_a_record_meets_is_no_dispute`. The script that first showed the bug passed three runs of three.

A tester of this fix found that a table's file that was cut short still led to a dispute, since the scrub stopped at its end. The two pages there now count as pages of zeros: they are lost if they stay in use,
and missing, after InnoDB has written all of its pages. The test is `a_page_of_zeros_is_damage_only_if_it_is_in_use_and_a_flush_does_not_write_it`. A cut just before two free pages is still missed.

**Cost.** A real dispute with such an error is reported one scrub later, at no more than 250 MiB a second. That was not measured.

**What is left.** The scrub passes over compressed files and those from before MariaDB 10.5, so damage there is still a dispute. `CHECK TABLE` could judge them, but it can fail on all members alike, and was not tried.
The [script](../../tests/known-bugs/damaged-page-is-taken-for-a-dispute.py) now plays a compressed table, and is expected to fail.
