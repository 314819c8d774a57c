# Follows examples/commits.py. Pays by every recipe until its input ends, and then prints
# how many payments each recipe was asked to make.
import itertools
import os
import sys
import threading
import traceback

port, user, password, database = sys.argv[1:]
PAY = "INSERT INTO paid VALUES (%s, %s, synod_txn_id())"
stop = threading.Event()


def connect():
    return pymysql.connect(
        host="127.0.0.1",
        port=int(port),
        user=user,
        password=password,
        database=database,
        read_timeout=30,
        client_flag=pymysql.constants.CLIENT.MULTI_STATEMENTS,
    )


def asking(payments):
    for payment in payments:
        commit_once(connect, lambda cursor: cursor.execute(PAY, payment))
        time.sleep(0.02)  # Each payment has a connection of its own, and ports are few.


def one_round_trip(payments):
    payer = OneRoundTrip(connect)
    for payment in payments:
        payer.commit_once(PAY, payment)


def by_key(payments):
    for payment in payments:
        commit_by_key(
            connect,
            lambda cursor: cursor.execute("INSERT INTO payment_keys VALUES (%s, %s)", payment),
            lambda cursor: cursor.execute(PAY, payment),
        )
        time.sleep(0.02)


def payments(name, numbers):
    while not stop.is_set():
        yield name, next(numbers)


def fail(failure):
    traceback.print_exception(failure.exc_value)
    os._exit(1)


threading.excepthook = fail
counters, threads = {}, []
for recipe, count in ((asking, 2), (one_round_trip, 8), (by_key, 2)):
    name = f"python_{recipe.__name__}"
    counters[name] = itertools.count()
    threads += [threading.Thread(target=recipe, args=(payments(name, counters[name]),)) for _ in range(count)]
for thread in threads:
    thread.start()
sys.stdin.read()
stop.set()
for thread in threads:
    thread.join()
for name, numbers in counters.items():
    print(name, next(numbers))
