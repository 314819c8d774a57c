"""After wrong clocks, `restore --time` succeeds at another point than the one that was asked for.

Steps, on the row store: all members' clocks are 25 s ahead for a while, and are put right. Pay, and note the time. Delete the
accounts by mistake. Later, restore to the time that was noted.
Expected: the balance is 70, or the time is refused (backups.md: "refused, and never rounded").
Happens: the restore succeeds without the payment.
With `control` no clock is wrong.
"""

from wrongclocks import restore_to_a_time

restore_to_a_time("ahead")
