"""What the clients' scripts share. Each prints one row of the table in docs/clients.md, if all its checks pass."""

import os
import sys
import traceback
from decimal import Decimal
from importlib.metadata import distributions, version
from pathlib import Path

URL = "postgresql://{PGUSER}@{PGHOST}:{PGPORT}/{PGDATABASE}".format(**os.environ)
DOUBLED = "WHAT IF (UPDATE plans SET rate = rate * 2) SELECT * FROM revenue"
"""In our own syntax. Tools that parse SQL use `autumn.revenue`, which is the same scenario."""
DOUBLED_ROWS = [("Basic", Decimal("3")), ("Plus", Decimal("0.4"))]

_checks = []


def check(function):
    """Its docstring says what the client was seen to do."""
    _checks.append(function)


def expect(found, expected):
    assert found == expected, f"expected {expected!r}, found {found!r}"


def expect_doubled(rows):
    expect(sorted((name, Decimal(str(revenue))) for name, revenue in rows), DOUBLED_ROWS)


def version_beside(program, package):
    """Of a package in the program's own environment."""
    folders = [str(folder) for folder in Path(program).parent.parent.glob("lib/*/site-packages")]
    return next(iter(distributions(name=package, path=folders))).version


def report(client, package=None, client_version=None):
    failures = 0
    for function in _checks:
        try:
            function()
        except Exception:
            failures += 1
            print(f"{function.__name__}: {traceback.format_exc(limit=-3)}", file=sys.stderr)
    print(f"| {client} | {client_version or version(package)} | {'; '.join(done.__doc__ for done in _checks)} |")
    sys.exit(failures)
