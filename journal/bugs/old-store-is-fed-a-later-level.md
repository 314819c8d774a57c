# A store that was too old went on applying the log

**How it showed.** A tester of the operator's tools found it. A MariaDB store of da5c29de, beside a newer log node at format level 3, stayed "recovering", said nothing, and applied rows and schema changes.

**Cause.** It cannot read the membership, but took that for a late view. Nothing else stops it before a record of an unknown kind.

**Harm.** It does not know that a change is provisional. In two trials it left out a denied `GRANT`, and an `ALTER TABLE` whose primary was lost, since it waited for their void results.
By reading, it runs such a change if anything else follows it, as when an operator has voided that result.

**Fix.** A store says which level it reads when it attaches. The log node refuses one that is too old, and says so. If the level rises under an attached store, its subscription ends before the next record.

**Test.** `log::strangers::a_store_that_is_too_old_for_the_level_gets_no_more_of_the_log`.

**Cost.** `Call::Attach` has an added field, which an older log node passes over. A store from between the two releases does not send it, and is refused at level 3 too.
The old store does not exit: it says that it waits for its log node, and status shows it as behind.
