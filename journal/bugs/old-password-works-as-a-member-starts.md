# A member that was in doubt took an old password as it started

**How it showed.** All three members had replayed an old `SET PASSWORD`, and were killed during the [reset of the accounts](../no-service-below-level-3.md), while a client kept trying that password.
In one of eight runs it logged in on a member that had just started again.

**Cause.** The doubt is kept in a table. The server takes logins before the library has read that, and until then the library barred nobody. The session waited for the library's proofs, but its login had been judged already.

**Fix.** The doubt is read before the proofs count as done, and a login waits for them. Starting out in doubt would also do, but every member would then refuse its first logins with 1040.

**Test.** `older_folders::accounts::a_member_that_has_replayed_old_passwords_admits_nobody_as_it_starts_again` connects as soon as the port opens. Without the fix that login succeeded. Eight more runs with the kills let no old password in.

**Cost.** None, since each session waited at that point anyway.
