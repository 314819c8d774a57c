# The configured users were logged during a dispute

Found by reading. A MariaDB primary logs its configured users when the log has other entries, and did so even while a dispute had stopped all writes.
That record asked only whether commits were held back, and not whether they were refused. It now waits for the dispute's end, and for room on the disk. Who found it was not recorded.

The test is `mariadb::accounts::configured_users::the_users_are_not_logged_while_a_dispute_stops_all_writes`. The cost is that the record comes later.
