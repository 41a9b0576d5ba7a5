"""PostgreSQL, which defines the right answer."""

import glob
import os
import shutil
import subprocess
import tempfile
from collections import Counter
from contextlib import contextmanager
from decimal import Decimal
from pathlib import Path

import psycopg

from .. import workload
from ..session import as_sent


@contextmanager
def private_server():
    """Starts a PostgreSQL that listens only on a socket of its own, and yields its address."""
    initdb = max(glob.glob("/usr/lib/postgresql/*/bin/initdb"), default=shutil.which("initdb"))
    if not initdb:
        raise SystemExit("Judging needs PostgreSQL's server, or --oracle.")
    user = "postgres" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory() as home:
        if user:
            shutil.chown(home, user)

        def run(program, *arguments):
            command = [Path(initdb).with_name(program), "-D", f"{home}/data", *arguments]
            subprocess.run(command, user=user, cwd=home, check=True, stdout=subprocess.DEVNULL)

        run("initdb", "-U", "oracle", "--locale=C", "-E", "UTF8", "--auth=trust", "--no-sync")
        run("pg_ctl", "start", "-w", "-l", "log", "-o", f"-h '' -k {home} -F -c jit=off")
        try:
            yield f"host={home} user=oracle dbname=postgres"
        finally:
            run("pg_ctl", "stop", "-m", "immediate")


def bag(columns, numeric, rows):
    """A result in a form that compares as answers must: in any order, numbers by value."""

    def value(text, is_number):
        return Decimal(text) if is_number and text is not None else text

    return columns, Counter(tuple(map(value, row, numeric)) for row in rows)


class Oracle:
    """One connection, whose temporary tables hold what the record says was loaded."""

    def __init__(self, dsn, history):
        self._history = history
        self.connection = psycopg.connect(dsn, autocommit=True, prepare_threshold=None)
        for name, columns in workload.DIMENSIONS.items():
            self._create(name, columns, [0])

    def _create(self, table, columns, numbers):
        self.connection.execute(f"CREATE TEMPORARY TABLE {table} ({columns})")
        with self.connection.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv)") as copy:
            copy.write("".join(self._history.loads[table][n].facts["csv"] for n in numbers))
        self.connection.execute(f"ANALYZE {table}")

    @contextmanager
    def holding(self, table, numbers):
        """A sales table with exactly these loads."""
        with self.connection.transaction(force_rollback=True):
            self._create(table, workload.SALES, sorted(numbers))
            yield

    @contextmanager
    def after(self, changes):
        with self.connection.transaction(force_rollback=True):
            for change in changes:
                self.connection.execute(change)
            yield

    def rows(self, sql):
        return bag(*as_sent(self.connection.execute(sql)))

    def holds(self, sql):
        """Whether a query runs and returns a row."""
        try:
            with self.connection.transaction():
                return self.connection.execute(sql).fetchone() is not None
        except (psycopg.DataError, psycopg.ProgrammingError):
            return False
