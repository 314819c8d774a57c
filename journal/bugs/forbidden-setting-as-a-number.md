# A forbidden setting passed as a number

**How it showed.** A tester of the promises found it. With `transaction-isolation = 0` in the options file, every session read uncommitted rows. `innodb_flush_method = 3` and `innodb_lock_wait_timeout = 0K` passed too.

**Cause.** The check knew the names of the forbidden values, and the server takes other spellings.

**Fix.** It lists the values that are allowed, and a lock wait must be a plain number above 0.
A tester of this fix found that `skip-transaction-isolation = serializable` still gave dirty reads, since the server takes 0 after `skip-`. A value after such a prefix now counts for nothing.

**Test.** `settings::tests::an_option_is_recognised_however_it_is_spelled`, in `synod-mariadb-server`.

**Cost.** A harmless value that is given as a number, by its beginning or with a suffix is refused too. The error says what to write.
