"""No recipe of examples/ commits a part of a payment that has failed, or confirms one that it has not committed.

The pool has one connection, and resets nothing. By each recipe, in both languages, a payment fails after its credit, for an error of
the server's or of the program's. Another one follows it.

More cases: rowstore
"""

import contextlib
import runpy
import sys
from pathlib import Path

import pymysql
from clientkit import with_the_java_example
from lib import ACCOUNTS, Cluster, verdict

CREDIT = "UPDATE account SET balance = balance + 1 WHERE id = 2"
DEBIT = "UPDATE account SET balance = balance - 1 WHERE id = 1 -- a comment"
FAIL = "INSERT INTO account VALUES (1, 0)"
JAVA = """
    var real = DriverManager.getConnection(url);
    Commits.Connect pool = () -> (Connection) java.lang.reflect.Proxy.newProxyInstance(
        Main.class.getClassLoader(), new Class<?>[] {Connection.class},
        (proxy, method, values) -> method.getName().equals("close") ? null : method.invoke(real, values));
    for (var recipe : new String[] {"one round trip", "asking", "by key"})
        for (var last : new String[] {"FAIL", "DEBIT", "", "DEBIT"}) {
            Commits.Work work = it -> {
                it.createStatement().execute("CREDIT");
                if (last.isEmpty()) throw new ArithmeticException();
                it.createStatement().execute(last);
            };
            try (var payer = new Commits.OneRoundTrip(pool)) {
                if (recipe.equals("asking")) Commits.commitOnce(pool, work);
                else if (recipe.equals("by key")) Commits.commitByKey(pool, it -> {}, work);
                else payer.commitOnce("CREDIT; " + (last.isEmpty() ? "nonsense" : last));
                System.out.println("paid");
            } catch (SQLException | ArithmeticException declined) {
            }
        }
"""

recipes = runpy.run_path(Path(__file__).resolve().parents[2] / "examples/commits.py")
cluster = Cluster().create("--lease", "3s", members=1, engine="rowstore" if "rowstore" in sys.argv[3:] else "mariadb")
cluster.sql(ACCOUNTS)
pooled = cluster.connect()
hang_up, pooled.close = pooled.close, lambda: None


def pay(recipe, last):
    def work(cursor):
        cursor.execute(CREDIT)
        if not last:
            raise ArithmeticError
        cursor.execute(last)

    if recipe == "asking":
        recipes["commit_once"](lambda: pooled, work)
    elif recipe == "by key":
        recipes["commit_by_key"](lambda: pooled, lambda cursor: None, work)
    else:
        recipes["OneRoundTrip"](lambda: pooled).commit_once(f"{CREDIT}; {last or 'nonsense'}")


def balances():
    return [it for (it,) in cluster.sql("SELECT balance FROM account WHERE id < 3 ORDER BY id")]


paid = 0
for recipe in ("asking", "by key", "one round trip"):
    for last in (FAIL, DEBIT, "", DEBIT):
        with contextlib.suppress(pymysql.Error, ArithmeticError, TypeError):
            pay(recipe, last)
            paid += 1
hang_up()
found = [(paid, balances())]
said = with_the_java_example(cluster, JAVA.replace("CREDIT", CREDIT).replace("DEBIT", DEBIT).replace("FAIL", FAIL))
found.append((said.count("paid"), balances()))
verdict(found != [(6, [94, 106]), (6, [88, 112])], f"payments and balances after Python, and after Java: {found}")
