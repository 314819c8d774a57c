# A read-only user held up writes with statements that were denied

The server checks the right to grant a role only after it has logged the statement. So each `GRANT role` of a read-only user's held up all writes like a
schema change, and a loop of them slowed payments. It also gave such a user a way to put text before the appliers. A reviewer of security found it at da5c29de.

Now whatever a read-only user offers to the log gets 1142 first. That replaces the narrower rule about triggers and events.

Test: `mariadb::accounts::rights::nothing_of_a_read_only_user_is_logged`.

Cost: a `read-only` user that has been granted a right such as `CREATE` keeps the grant, but cannot change the schema with it. Make it `read-write`.
