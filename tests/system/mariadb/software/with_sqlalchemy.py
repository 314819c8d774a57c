"""Uses SQLAlchemy's ORM, as `mod.rs` describes. Arguments: port, user, password, database."""

import datetime
import itertools
import select
import sys
import time

import sqlalchemy as sql
from sqlalchemy import orm

BORN = datetime.date(1815, 12, 10)
Base = orm.declarative_base()


class Customer(Base):
    __tablename__ = "customers"
    id = sql.Column(sql.BigInteger, primary_key=True)
    email = sql.Column(sql.String(100), nullable=False, unique=True)
    born = sql.Column(sql.Date, nullable=False)
    orders = sql.Column(sql.Integer, nullable=False, server_default="0")
    history = orm.relationship("Order", cascade="all, delete", passive_deletes=True)


class Order(Base):
    __tablename__ = "orders"
    id = sql.Column(sql.BigInteger, primary_key=True)
    customer_id = sql.Column(sql.ForeignKey("customers.id", ondelete="CASCADE"), nullable=False)
    details = sql.Column(sql.JSON, nullable=False)
    placed = sql.Column(sql.DateTime, server_default=sql.func.now())


def serve(session, number):
    email = f"{number}@example.com"
    if not session.query(Customer).filter_by(email=email).first():
        history = [Order(details={"item": item}) for item in ["tea", "crème"]]
        session.add(Customer(email=email, born=BORN, history=history))
    if number % 3 == 2:
        with session.begin_nested():
            session.query(Customer).filter_by(email=f"{number - 1}@example.com").delete()


port, user, password, database = sys.argv[1:]
engine = sql.create_engine(f"mariadb+pymysql://{user}:{password}@127.0.0.1:{port}/{database}", future=True)
Session = orm.sessionmaker(engine)
trigger = (
    "CREATE TRIGGER counted AFTER INSERT ON orders FOR EACH ROW "
    "UPDATE customers SET orders = orders + 1 WHERE id = NEW.customer_id"
)
sql.event.listen(Order.__table__, "after_create", sql.DDL(trigger))
Base.metadata.create_all(engine)
print("ready", flush=True)

for number in itertools.count():
    while True:
        try:
            with Session.begin() as session:
                serve(session, number)
            break
        except sql.exc.OperationalError:
            # The pool has dropped the connection by itself.
            time.sleep(0.05)
    if select.select([sys.stdin], [], [], 0)[0]:
        break

[key] = sql.inspect(engine).get_foreign_keys("orders")
assert (key["referred_table"], key["options"]) == ("customers", {"ondelete": "CASCADE"}), key
with Session() as session:
    sweet = session.query(Order).filter(Order.details["item"].as_string() == "crème")
    assert sweet.count() == session.query(Customer).filter_by(born=BORN).count()
print(number + 1)
