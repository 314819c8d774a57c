# A stored column was stale

In an `UPDATE` of a join, a column `a * 2` held 14 beside `a = 50`. For all tables but the first, the server computes such columns before the `BEFORE` trigger, and not again.
It was known before, and a reviewer of the fault tests showed it at da5c29de.

Now the stored columns of each such row are computed once more, and the statement gets 1235 if that gives another row. Keeping the new value would be kinder, but the server has
checked the constraints with the old one, and we could not give its errors for a value that is out of range.

Test: `mariadb::commit::generated::a_trigger_in_an_update_of_several_tables_leaves_no_stored_column_behind`.

Cost: that refusal, only for a row that would be wrong. The second computation was not measured.
