# A restore past a voided `ALTER` turned a payment of 500 into one of 3

**Found by** an independent tester who followed up [the same bug on members](void-of-an-alter-shifts-later-payments.md). `backup verify` and `restore` both succeeded.

**Cause and fix** are those of that bug, since a restore uses the same appliers. An archive that holds such a payment beside an earlier release's ruling now stops the restore at that payment.

**Test.** The script of this name in `tests/fixed-bugs`.
