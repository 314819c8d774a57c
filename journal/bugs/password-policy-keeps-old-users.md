# With a password policy, changes of the configured users failed in silence

**How it showed.** A tester of the operator's tools found it. After `INSTALL SONAME 'simple_password_check'`, a replaced password still logged in, and a user that was made read-only
still committed. A restored or adopted cluster had no users. Status said healthy.

**Cause.** The policy refuses an account without a password, and any statement with a hash. That ended the script of each start, whose errors the server only prints.

**Fix.** The statements name a method that has no password, and the hash is then written into the account's row, which ends up as before. No setting of the server is changed.
And before it serves, a store checks that the entries on record are just those of its file, whatever may have ended the script.

**Tests.** In `mariadb::accounts::configured_users`: `a_password_policy_keeps_no_entry_from_being_applied` and `a_store_that_cannot_apply_its_users_does_not_serve`.

A tester of this fix found that a store stopped if a user's name did not fit `character_set_server`, such as `latin1`: the script's literals had question marks for it. They are now UTF-8
(`a_users_name_need_not_fit_the_servers_character_set`). Such an account had been on record under the wrong name, so it is made anew once, and loses other grants.
After a rollback to da5c29de that one user cannot log in, since that build looks for the wrong name again.
A name that ends in a space stops a store with no error of the server, so the store now names the users.

**Cost.** A store that cannot apply its users stops, where it used to serve with the old ones. Each changed entry takes a `FLUSH PRIVILEGES`.
