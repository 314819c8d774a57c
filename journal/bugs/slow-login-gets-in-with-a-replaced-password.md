# A slow login got in with a replaced password

The test `a_replaced_password_opens_no_session_while_a_statement_meets_it` found it, once, on a busy machine. A replica whose `[[users]]` had a new password let the old one in.

**Cause.** A replica [has the primary's account](old-password-works-after-rebuild.md) while it runs a statement about that user. Connections from before the end of that are meant to stay barred,
by their numbers. The first free number was asked of one of Synod's own sessions, and those all have the number 0. So the bar ended for all at once, and a login that had seen the old password got in.

**Fix.** The number is read from the server's counter.

**Test.** `mariadb::accounts::configured_users::a_login_that_outlasts_such_a_statement_is_refused` needs no race, and fails without the fix.

**Cost.** What was meant from the start: on a member whose entry differed from the primary's, an older connection gets 1040 for a login or a `COM_CHANGE_USER` as that user.
