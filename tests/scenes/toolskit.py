"""What the scripts about the operator's tools share."""

from lib import *
from moving import OLD_PORT, OldMariaDB, OldPostgres, as_app  # noqa: F401
from postgres import Postgres  # noqa: F401
