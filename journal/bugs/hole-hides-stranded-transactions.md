# One hole in an old log hid the stranded transactions before it

**How it showed.** Of 4,003 stranded transactions, `member stranded` listed 471 when 50 bytes were damaged, and none when the last file was cut short. It did fail, and said why.

**Cause.** It walked back from the end, and stopped at the first hole. After the loss of a region there may be no other log to try.

**Fix.** It steps over each hole, lists all that it can read, and still fails. The test is `a_hole_in_an_old_log_hides_no_stranded_payment_before_it`.
