# Rows that were given up answered a strong read

A member was cut off during `member force`, and held commits that it gave up. When the network healed, a strong read there returned those, and lacked
one that the new primary had acknowledged. The read compared positions only, and a recovery uses them again. The store's own check came too late. A reviewer of the log found it at da5c29de.

A confirmation now names its leader's epoch. If a recovery lies between that and the last epoch for which the rows were checked, `Runtime::confirm`
waits for the local log to reach it, and asks whether it holds the rows' last transaction, and the last that the engine was given. If not, the read gets no position, and
fails. Both engines go through that function.

The tests are `given_up_rows::a_store_that_was_given_up_answers_no_strong_read`, one for each engine.

**Cost.** `Confirmed` has an added field, so it is decoded twice, and there is a new question. A new store beside an old log node asks twice, and is not
protected. The check runs once after each recovery and each start. Speed was not measured.
