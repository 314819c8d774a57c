"""The Java example's `OneRoundTrip` reports a payment as committed if a line comment has swallowed its `COMMIT`.

The payment's last statement ends in `-- credit`. The recipe appends `; COMMIT; SELECT synod_txn_id()` on the same line.

Expected: the payment commits, or the recipe throws.
What happens: it returns an ID, which it does only for a commit. That ID reads `aborted`, and the payment is nowhere.
With `control` the comment is left out.
"""

from clientkit import with_the_java_example
from lib import ACCOUNTS, CONTROL, Cluster, verdict

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(ACCOUNTS)
said = with_the_java_example(
    cluster,
    r"""
    try (var payer = new Commits.OneRoundTrip(() -> DriverManager.getConnection(url))) {
        System.out.println("committed " + payer.commitOnce(
            "UPDATE account SET balance = balance - 5 WHERE id = 1; -- debit\n"
            + "UPDATE account SET balance = balance + 5 WHERE id = 2%s"));
    } catch (Exception error) {
        System.out.println("refused");
    }"""
    % ("" if CONTROL else " -- credit"),
)
balances = [it for (it,) in cluster.sql("SELECT balance FROM account")]
status = said != "refused" and cluster.sql(f"SELECT synod_txn_status('{said.split()[-1]}')")[0][0]
verdict(
    status and balances != [95, 105, 100],
    f"the recipe said {said}; the ID reads {status}, and the balances are {balances}",
)
