"""What the clients' scripts share."""

import os
import sys
import unittest
from decimal import Decimal

URL = "postgresql://{PGUSER}@{PGHOST}:{PGPORT}/{PGDATABASE}".format(**os.environ)
DOUBLED = "WHAT IF (UPDATE plans SET rate = rate * 2) SELECT * FROM revenue"
"""In our own syntax. Tools that parse SQL use `autumn.revenue`, which is the same scenario."""
DOUBLED_ROWS = [("Basic", Decimal("3")), ("Plus", Decimal("0.4"))]

_checks = unittest.TestSuite()


def check(function):
    """Checks run in the order in which they are written."""
    _checks.addTest(unittest.FunctionTestCase(function))


def expect(found, expected):
    assert found == expected, f"expected {expected!r}, found {found!r}"


def expect_doubled(rows):
    expect(sorted((name, Decimal(str(revenue))) for name, revenue in rows), DOUBLED_ROWS)


def run_checks():
    sys.exit(not unittest.TextTestRunner().run(_checks).wasSuccessful())
