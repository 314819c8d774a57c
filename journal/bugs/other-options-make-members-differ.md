# Nothing noticed a member with other options

**Found by** a review of the manual's caveats.

**Problem.** A MariaDB member with another `div_precision_increment` gave another value for a virtual column, and `synod verify` passed.

**Cause.** No option was compared.

**Fix.** With its list of tables, a store names eight settings that bear on expressions and schema changes. `synod verify` tells of one that differs, and nobody is rebuilt for it. This notices the difference and does not prevent it. That takes the values in the log, which is a new format. Refusing such options was rejected, since existing indexes were built under them.
The settings were first entries of the catalog. A store of 97bbc832 lacked those, so `verify` raised a false alarm amid a rolling upgrade.

**Cost.** One more question for `synod verify`. The settings of a store of 97bbc832 are not compared.

**Tests.** `tests/fixed-bugs/other-options-make-members-differ.py`. A change of such an option [is now refused](other-option-keeps-deleted-rows-in-an-index.md).
