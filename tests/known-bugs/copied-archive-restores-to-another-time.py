"""All members' clocks are 25 s ahead for a while. From a copy of the archive, `restore --time` succeeds at another point.

Expected: it has the payment from 5 s before that time, or is refused. In the control no clock is wrong. It is played on request.
"""

from wrongclocks import restore_to_a_time

restore_to_a_time("ahead", is_copied=True)
