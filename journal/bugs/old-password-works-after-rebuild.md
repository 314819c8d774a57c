# A replaced password worked again on a rebuilt member

`SET PASSWORD` gave a configured user a password, and its entry later got another. A member that was rebuilt from the start of the log took the first, and
not the second. It had applied today's entry as it started, and the old statement afterwards. The members' comparison passes over configured accounts.

The primary now logs, with the result of each statement about accounts, the rows that the configured users had before it. An applier whose entries are others puts
those rows in place, runs the statement, and applies its own entries again. It ends the sessions that such a user has opened in between.

Test: `mariadb::configured_users::a_member_that_replays_the_log_ends_with_the_accounts_of_the_others`.

Cost: format level 3, and a few kilobytes for each configured user in each such result, with its password's hash. An old statement takes a `FLUSH PRIVILEGES` more, and
meanwhile a login meets the password of that time. The speed was not measured.

Refusing such statements would have broken what the documents promise. The first attempt ran the start's own blocks of SQL, which a session inside the server passes over without an error.
