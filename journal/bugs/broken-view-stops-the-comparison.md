# One broken view ended all comparison

After an index or a partition that a view names was dropped, `synod verify` always failed. After a failover no table was compared, and status said healthy beside a
wrong balance. Opening the view failed with an error that the comparison did not expect, and the list of tables was taken from the same reading. A reviewer of the runtime found it at da5c29de.

Views are [no longer opened](comparison-runs-a-users-function.md). Beside an earlier build they still are, and any lasting error counts as the view's definition.
The list of tables no longer needs the rest of the catalog, and a table that cannot be opened does not fail it.

Test: `mariadb::maintenance::views::views_that_cannot_be_opened_are_compared_like_any_other`. Cost: none that was measured.
