# A default that called synod_role() grew with each ALTER TABLE

The function stands for a cast of itself to text. The server stores the default with that cast, and parses it again, so each change added one. The 387th got 1436.
It was known before, and a reviewer of schema changes showed it at da5c29de.

A table that has 200 casts around such a call now gets no more. One cast would do, but earlier builds have no limit: during an upgrade, members would then show other definitions for every such table.
A refusal was no choice, since `DEFAULT (synod_txn_id())` is meant to work.

The test is `mariadb::rules::unrepeatable::a_default_that_calls_a_function_of_synods_stops_growing`. Opening such a table reads its `.frm` file again, which was not measured.
A table that is past the limit already looks different on an earlier build, so set its default anew before the upgrade.

An attack found that such a default [could keep a store from starting](own-function-keeps-a-store-down.md), as it did before.
