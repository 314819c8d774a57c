"""What the scripts about drivers and binlog readers share."""

import os
import re
from pathlib import Path

import pymysql
from lib import WORK, Stock, code_of, command, need, succeed, wait, write


def send_together(session, *statements):
    """Sends each as a request of its own without waiting, as MariaDB's driver for Node does. Gives rows or errors' numbers."""
    packets = [(len(it) + 1).to_bytes(4, "little") + b"\x03" + it.encode() for it in statements]
    session._write_bytes(b"".join(packets))
    answers = []
    for _ in statements:
        try:
            session._next_seq_id = 1
            session._read_query_result()
            answers.append(session._result.rows or ())
        except pymysql.Error as error:
            answers.append(code_of(error))
            if not session.open:
                break
    return answers + [2013] * (len(statements) - len(answers))


def streamed_ids(cluster, gtid):
    """The first column of each row that `mariadb-binlog` gets after that GTID."""
    file = cluster.sql("SHOW BINARY LOGS", member=20)[0][0]
    where = ("--no-defaults", "--read-from-remote-server", "-h127.0.0.1", "-P", cluster.port + 20, "-uu", "-pp")
    start = [f"--start-position={gtid}", "--skip-gtid-strict-mode"] if gtid else []
    printed = succeed(command("mariadb-binlog", *where, "--verbose", "--to-last-log", *start, file))
    return [int(it) for it in re.findall(r"^###   @1=(\d+)", printed, re.MULTILINE)]


def replica_by_the_manual(cluster, *options):
    """A stock replica with the settings that docs/using/binlog.md asks for."""
    replica = Stock("replica", "--innodb-strict-mode=0", *options)
    replica.replicate(cluster)
    return replica


def compare(cluster, replica, query):
    """What is wrong with the replica once it has read the whole log, or None."""
    head = cluster.head()
    error = lambda: replica.replica_status()["Last_SQL_Error"]
    need(wait(lambda: replica.position() >= head or error(), 60), "the replica lags")
    if error():
        return f"the replica has stopped: {error()}"
    ours, theirs = cluster.sql(query), replica.sql(query, database="d")
    return None if ours == theirs else f"`{query}` gives {ours}, but {theirs} on the replica, which reports no error"


def with_the_java_example(cluster, body, *jars):
    """Runs Java statements beside examples/Commits.java, with the router's `url`. Gives what they print."""
    example = Path(__file__).resolve().parents[2] / "examples/Commits.java"
    jars = [f"/usr/share/java/{it}.jar" for it in ("mariadb-java-client", *jars)]
    need(all(map(os.path.exists, jars)), f"install {jars}")
    url = f"jdbc:mariadb://127.0.0.1:{cluster.port}/d?user=u&password=p&socketTimeout=9000&allowMultiQueries=true"
    main = f'public static void main(String[] _0) throws Exception {{ var url = "{url}"; {body} }}'
    write(f"{WORK}/Main.java", f"import java.sql.*; class Main {{ {main} }}")
    path = ":".join([WORK, *jars])
    succeed(command("javac", "-cp", path, "-d", WORK, example, "Main.java"))
    return succeed(command("java", "-cp", path, "Main"))
