"""Migrates and uses a Django project, as `mod.rs` describes. Arguments: port, user, password, database."""

import contextlib
import datetime
import itertools
import select
import sys
import tempfile
import time
from pathlib import Path

import django
from django.apps import apps
from django.conf import settings
from django.core.management import call_command
from django.db import OperationalError, connection, transaction

BORN = datetime.date(1815, 12, 10)

login = dict(zip(["PORT", "USER", "PASSWORD", "NAME"], sys.argv[1:], strict=True))
settings.configure(
    DATABASES={"default": {"ENGINE": "django.db.backends.mysql", "HOST": "127.0.0.1", **login}},
    INSTALLED_APPS=["django.contrib.auth", "django.contrib.contenttypes", "django.contrib.sessions", "shop"],
    MIGRATION_MODULES={"shop": "generated"},
    DEFAULT_AUTO_FIELD="django.db.models.BigAutoField",
    USE_TZ=True,
)
django.setup()
Customer, Order = apps.get_model("shop.Customer"), apps.get_model("shop.Order")


@transaction.atomic
def serve(number):
    # After the failover, this is a connection's first write.
    Customer.objects.exists()
    with contextlib.suppress(InterruptedError), transaction.atomic():
        with transaction.atomic():
            Customer.objects.create(email=f"regretted{number}@example.com", born=BORN)
        raise InterruptedError
    customer, is_new = Customer.objects.get_or_create(email=f"{number}@example.com", born=BORN)
    if is_new:
        Order.objects.bulk_create(Order(customer=customer, details={"item": item}) for item in ["tea", "crème"])
    if number % 3 == 2:
        Customer.objects.filter(email=f"{number - 1}@example.com").delete()


with tempfile.TemporaryDirectory() as folder:
    sys.path.append(folder)
    Path(folder, "generated").mkdir()
    Path(folder, "generated/__init__.py").touch()
    call_command("makemigrations", "shop", verbosity=0)
    call_command("migrate", "shop", verbosity=0)
    connection.cursor().execute(
        "CREATE TRIGGER counted AFTER INSERT ON orders FOR EACH ROW "
        "UPDATE customers SET orders = orders + 1 WHERE id = NEW.customer_id"
    )
    print("ready", flush=True)

    for number in itertools.count():
        while True:
            try:
                serve(number)
                break
            except OperationalError:
                # Django does this at the end of a request that has failed.
                connection.close()
                time.sleep(0.05)
        if select.select([sys.stdin], [], [], 0)[0]:
            break

    # Django's own applications are migrated on the new primary: some twenty changes, forwards and then backwards.
    call_command("migrate", verbosity=0)
    apps.get_model("auth.User").objects.create_user("ada").groups.create(name="staff")
    call_command("migrate", "auth", "0001", verbosity=0)

assert Order.objects.filter(details__contains={"item": "tea"}).count() == Customer.objects.filter(born=BORN).count()
print(number + 1)
