# A void took the payments of a change that stays

**Found by** an independent test of the fixes to `dispute void`.

**How it showed.** After the void of an `ADD UNIQUE`, the members added a column and stopped again, since their table lacked the key. The void of that result demanded every later payment on the table. With 2,100 of them it was refused, and no member could be trusted.

**Cause.** The command took every disputed change to have ended otherwise on the stopped members. [An earlier fix](void-of-an-alter-changes-a-later-value.md) had made its dependents compulsory.

**Fix.** A result has no dependents if it is a success, and each store that has stopped at it says only that the change "left other definitions". A store says that once the error codes agree. The command reads those words, since older stores send them too.

**Options that lost.** If the dependents were optional, the manual's command would still take them. A digest of the columns alone would be exact, but needs a new field in the result.

**Cost.** If the columns do differ, as after a void change of the default character set, later rows that stop the members are voided one by one. A difference that a logged row cannot show stops nobody.

**Test.** The script of this name in `tests/fixed-bugs`.
