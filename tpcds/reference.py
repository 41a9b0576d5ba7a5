"""PostgreSQL's answers. They are kept on disk, since it takes far longer to give them than we do."""

import hashlib
import json
import threading
from contextlib import ExitStack

import psycopg

from promises.judge.oracle import private_server

NUMERIC_OID = 1700
QUERY_CANCELED = "57014"
RERUN_TIMEOUT_S = 10

#: Its estimates for these queries are often a single row, for which it would choose loops that take hours.
SETTINGS = "SET enable_nestloop = off; SET work_mem = '256MB'; SET max_parallel_workers_per_gather = 0"


def outcome(connection, sql):
    """The column names and the rows as text, numbers without trailing zeros; or else the error's code and message."""
    try:
        result = connection.execute(sql).pgresult
    except psycopg.Error as error:
        if connection.closed:
            raise
        return {"error": error.sqlstate, "message": str(error)}

    def cell(row, column):
        text = result.get_value(row, column)
        if text is None:
            return None
        text = text.decode()
        return text.rstrip("0").rstrip(".") if result.ftype(column) == NUMERIC_OID and "." in text else text

    columns = range(result.nfields)
    names = [result.fname(column).decode() for column in columns]
    return {"names": names, "rows": [[cell(row, column) for column in columns] for row in range(result.ntuples)]}


def load(connection, table):
    with connection.cursor().copy(f"COPY {table.name} FROM STDIN (FORMAT csv)") as copy, table.csv.open("rb") as file:
        while piece := file.read(1 << 20):
            copy.write(piece)


def indexes(table):
    """For the correlated subqueries, which PostgreSQL runs once for each row."""
    keys = [name for name in table.columns if name.endswith(("_item_sk", "_customer_sk", "_manufact", "_category"))]
    return "".join(f"CREATE INDEX ON {table.name} ({key}); " for key in keys) + f"ANALYZE {table.name}"


class Reference(ExitStack):
    """Starts a server when the first answer is asked for that is not on disk."""

    def __init__(self, tables, folder):
        super().__init__()
        self.tables, self.folder = tables, folder / "answers"
        self.folder.mkdir(exist_ok=True)
        self.address, self.starting = None, threading.Lock()

    def answer(self, query, changes=()):
        """The query's outcome after the changes, with its ties broken."""
        asked = "; ".join([*(change.statement for change in changes), query.text])
        kept = self.folder / hashlib.sha256(asked.encode()).hexdigest()
        if not kept.exists():
            kept.write_text(json.dumps(self.rerun(query, changes)))
        return json.loads(kept.read_text())

    def rerun(self, query, changes):
        with psycopg.connect(self.started(), autocommit=True) as connection:
            connection.execute(SETTINGS)
            # A temporary table hides the real one, so several reruns can go side by side.
            changed = {change.table.name: change.table for change in changes}
            for name in changed:
                connection.execute(f"CREATE TEMPORARY TABLE {name} AS TABLE public.{name}")
            for statement in [change.statement for change in changes] + [indexes(table) for table in changed.values()]:
                connection.execute(statement)
            described = outcome(connection, f"SELECT * FROM ({query.text}) q LIMIT 0")
            if "error" in described:
                return described
            return outcome(connection, query.with_ties_broken(len(described["names"])))

    def has_row(self, sql):
        """Whether the query runs and has a row, or None if it takes too long to tell."""
        with psycopg.connect(self.started(), autocommit=True) as connection:
            connection.execute(f"{SETTINGS}; SET statement_timeout = '{RERUN_TIMEOUT_S}s'")
            answer = outcome(connection, sql)
            return None if answer.get("error") == QUERY_CANCELED else bool(answer.get("rows"))

    def started(self):
        with self.starting:
            if not self.address:
                self.address = self.enter_context(private_server())
                with psycopg.connect(self.address, autocommit=True) as connection:
                    for table in self.tables:
                        connection.execute(f"CREATE UNLOGGED TABLE {table.definition()}")
                        load(connection, table)
                        connection.execute(indexes(table))
            return self.address
