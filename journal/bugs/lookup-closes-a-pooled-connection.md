# The lookup of a declined payment closes its idle connection

**Found by** an independent test of the fixes for transaction IDs.

**Problem.** With autocommit off a client takes an ID, reads and declines. Its pool sends `SET autocommit = 1`. A lookup then closes the connection, and the next user's first statement fails.

**Cause.** The ID is doubtful. `tests/fixed-bugs/change-of-autocommit-spends-an-id.py` sends the same requests, and then pays under that ID.

**Fix.** None. The server cannot tell the next user's write from a payment that is still on its way. Three ways were weighed:

- Spending the ID makes such a payment read `aborted`, which invites paying twice.
- Answering `unclear` without stopping the session lets the payment [commit after its client has looked](replaced-id-aborts-nothing.md).
- Answering `pending` lasts for as long as a silent connection does.

**Cost.** One error, for a connection that has committed nothing.

**Tests.** `tests/known-bugs/lookup-closes-a-pooled-connection.py`.
