"""On MariaDB, an ID reads `aborted` only if its attempt has changed no row, and `committed` only if all of that is there.

Each session takes an ID and sends a step that changes nothing, in one of several ways. The server cannot know whether the step was
the attempt, or only came before it, so both are played. The rows alone judge. Plain steps must also leave a definite answer.
"""

import itertools

from lib import Cluster, must, need, verdict
from wire import Wire, error_of

PAY = "INSERT payment VALUES (?, '')"
FUNCTIONS = {
    "constant": "DO 0",
    "looks": "SELECT n INTO @n FROM account WHERE id = 1",
    "calls": "CALL tariff()",
    "scratches": "INSERT scratch VALUES (1)",
    "misses": "UPDATE account SET n = 1 WHERE id = 9",
    "declines": "IF @never THEN DELETE FROM account; END IF",
    "fails": "INSERT account VALUES (8, 0), (1, 0)",
    "swallows": "DECLARE CONTINUE HANDLER FOR 1062 DO 0; INSERT account VALUES (1, 0)",
    "waits": "DELETE FROM locked",
}
CALLERS = ("SELECT {}()", "DO {}()", "SET @x = {}()", "SELECT * FROM of_{}")
PLAIN = [form.format(it) for it in list(FUNCTIONS)[:4] for form in CALLERS] + [
    "SELECT * FROM account",
    "/* a tag */ EXPLAIN UPDATE account SET n = 1",
    "SET STATEMENT max_statement_time = 99 FOR EXPLAIN DELETE FROM account",
]
UNCERTAIN = [form.format(it) for it in list(FUNCTIONS)[4:] for form in CALLERS] + [
    "CALL tariff()",
    "CALL sums()",
    "CALL checks()",
    "INSERT scratch VALUES (1)",
]
WRITES = [
    "UPDATE account SET n = 1 WHERE id = 9 ORDER BY id DESC",
    "INSERT account VALUES (1, 0)",
    "INSERT nowhere VALUES (1)",
    "DELETE FROM locked",
    "UPDATE account SET n = SUM(1)",
    "UPDATE account SET n = @@nothing",
    "UPDATE account SET n = (1, 2)",
    "ALTER TABLE account ADD UNIQUE (n)",
]
SENDERS = {
    "text": Wire.query,
    "prepared": Wire.execute,
    "among others": lambda client, sql: client.query(f"DO 0; {sql}; DO 0"),
    "immediate": lambda client, sql: client.query(f'EXECUTE IMMEDIATE "{sql}"'),
}
PAYMENTS = ("{}; COMMIT", "BEGIN; {}; COMMIT")

cluster = Cluster().create("--lease", "3s", members=1)
admin, holder, keys, wrong = cluster.connect(), cluster.connect(), itertools.count(), []
must(
    admin,
    "CREATE TABLE account (id INT PRIMARY KEY, n INT); INSERT account VALUES (1, 0), (2, 0)",
    "CREATE TABLE payment (id INT PRIMARY KEY, txn TEXT); CREATE TABLE locked (id INT PRIMARY KEY)",
    "CREATE PROCEDURE tariff() SET @cents = 3",
    "CREATE PROCEDURE sums() INSERT scratch SELECT n FROM account",
    "CREATE PROCEDURE checks() IF @@autocommit THEN START TRANSACTION; DO looks(); COMMIT; END IF",
    "CREATE PROCEDURE next_id() BEGIN SELECT synod_txn_id(); DELETE FROM account WHERE id = 9; END",
)
for name, body in FUNCTIONS.items():
    must(admin, f"CREATE FUNCTION {name}() RETURNS INT BEGIN {body}; RETURN 1; END")
    must(admin, f"CREATE VIEW of_{name} AS SELECT {name}() AS it")


def begin(opening="DO 0", question="SELECT synod_txn_id()"):
    client = Wire(cluster.port)
    client.query(f"CREATE TEMPORARY TABLE scratch (n INT); SET lock_wait_timeout = 0; {opening}")
    return client, need(client.value(question), "no ID was given")


def judge(client, txn, allowed, *story):
    client.close()
    [(status,)] = must(admin, f"SELECT synod_txn_status('{txn}')")
    if status not in allowed.split():
        wrong.append(f"{story}: {status}")
        print(wrong[-1])


def pay(client, form, stored="''"):
    key = next(keys)
    answer = client.query(form.format(f"INSERT payment VALUES ({key}, {stored})"))
    need(must(admin, f"SELECT id FROM payment WHERE id = {key}"), f"the payment has failed: {answer}")


for opening, step, how in itertools.product(("DO 0", "SET autocommit = 0"), PLAIN + UNCERTAIN + WRITES, SENDERS):
    is_manual = opening != "DO 0"
    must(holder, "LOCK TABLES locked WRITE" if "waits" in step or "locked" in step else "UNLOCK TABLES")
    # The step comes before the attempt, which is made. With autocommit off, a step that fails is a part of it.
    if step in PLAIN or (step in UNCERTAIN and not (is_manual and any(it in step for it in ("waits", "fails")))):
        for form, stored in zip(PAYMENTS, ("synod_txn_id()", "''")):
            client, txn = begin(opening)
            SENDERS[how](client, step)
            pay(client, form, stored)
            is_plain = step in PLAIN and not (is_manual and "BEGIN" in form)
            judge(client, txn, "committed" if is_plain else "committed unclear", opening, step, how, form)
    # The step is the attempt, and another payment follows it.
    if step not in PLAIN:
        for between in ["ROLLBACK; SELECT synod_txn_id()", "ROLLBACK"]:
            client, txn = begin(opening)
            SENDERS[how](client, step)
            client.query(between)
            pay(client, PAYMENTS[0])
            allowed = "void" if "ALTER" in step else "aborted" if "synod" in between else "aborted unclear"
            judge(client, txn, allowed, opening, step, how, between)
must(holder, "UNLOCK TABLES")

client, txn = begin(question="CALL next_id()")
pay(client, PAYMENTS[1])
judge(client, txn, "committed unclear", "an ID from a procedure that goes on")

for step, store in itertools.product(
    ("SELECT declines()", "CALL tariff()", "BEGIN NOT ATOMIC DO 0; END"),
    ("SET @t = synod_txn_id()", "SELECT synod_txn_id() INTO @t", "SELECT @t := synod_txn_id()"),
):
    client, txn = begin()
    client.query(step)
    pay(client, store + "; {}", "@t")
    judge(client, txn, "unclear", "a stored ID", step, store)

    client, txn = begin()
    for request in (step, "BEGIN", store):
        client.query(request)
    pay(client, PAYMENTS[0], "@t")
    judge(client, txn, "unclear", "an ID stored by a request of its own", step, store)

    client, _ = begin()
    for request in (step, "BEGIN", store, PAY.replace("?", str(next(keys)))):
        client.query(request)
    txn = client.value("SELECT synod_txn_id()")
    client.query("COMMIT")
    judge(client, txn, "committed", "a pool's next user asks, and then commits", step, store)

client, txn = begin("BEGIN")
pay(client, "LOCK TABLES payment WRITE; {}; UNLOCK TABLES")
judge(client, txn, "unclear", "an ID from before tables were locked")

client, txn = begin("SET completion_type = CHAIN; COMMIT")
pay(client, PAYMENTS[1])
judge(client, txn, "committed unclear", "an ID after a chained commit")

for decline in (FUNCTIONS["misses"], "DO misses()", "SET x = misses()", "IF misses() THEN SET x = 1; END IF"):
    client, txn = begin()
    pay(client, f"BEGIN NOT ATOMIC DECLARE x INT; {decline}; {{}}; END")
    judge(client, txn, "unclear", "a note of a declined payment", decline)

DIVIDE = "UPDATE account SET n = n + 10 DIV ? WHERE id = 1"
for opening, statement, rows, allowed in [
    ("DO 0", DIVIDE, [(1,), (0,)], "unclear"),
    ("DO 0", DIVIDE, [(0,), (1,)], "aborted"),
    ("BEGIN", DIVIDE, [(1,), (2,)], "committed"),
    ("DO 0", PAY, [(-1,), (-1,)], "aborted"),
    ("DO 0", PAY, [(-1,), (-2,)], "committed"),
]:
    client, txn = begin(opening)
    client.batch(statement, rows)
    client.query("COMMIT")
    judge(client, txn, allowed, opening, statement, rows)

client, txn = begin()
client.query("SELECT declines()")
client.query(f"SELECT synod_txn_status('{txn}')")
if error_of(client.query(PAY.replace("?", str(next(keys))))):
    wrong.append("a session's own lookup has closed it")
judge(client, txn, "aborted", "a payment after the session's own lookup")

client, txn = begin()
need(error_of(client.query("CREATE TABLE account (id INT PRIMARY KEY)")) == 1050, "the table was made again")
if "void" not in (said := cluster.synod("txn", txn)):
    wrong.append(f"the command calls a failed change {said}")
verdict(wrong, f"{len(wrong)} IDs of about {next(keys)} misled: {wrong}")
