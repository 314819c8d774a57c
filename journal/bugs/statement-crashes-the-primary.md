# Five statements crashed the primary

They crash a stock server too. Three were cascades into an index on a virtual column, or a hashed key, of a table that the server had not opened: a child that was made after the statement
was prepared, a `SET NULL` that went on as an update, and a `NULL` for a primary key. Such an index is now refused in a table that a cascade changes, whichever of the two comes first.

Test: `mariadb::foreign_keys::no_cascade_leads_to_an_index_on_a_virtual_column`.

Cost: that refusal, at adoption too. A table that has both from an earlier build keeps them, and can still crash the primary. `synod check` names it.
