"""A client's connections, which turn whatever happens to a statement into a line of the record."""

import os
import socket
import threading
import time
from contextlib import contextmanager, suppress

import psycopg

from .record import LOST, SILENT, UNSENT, now

DEFAULT_TIMEOUT_S = 10
PATIENCE_S = 60
VOTERS = 5
NUMBER_OIDS = {20, 21, 23, 1700}

# A machine that lost power closes no connection, so TCP has to notice.
KEEPALIVE = {"keepalives_idle": 2, "keepalives_interval": 1, "tcp_user_timeout": 8000}


def connect(address):
    """The user, the password and TLS come from libpq's own variables, such as PGPASSWORD."""
    host, port = address.rsplit(":", 1)
    return psycopg.connect(
        host=host,
        port=port,
        user=os.environ.get("PGUSER", "whatif"),
        dbname="whatif",
        autocommit=True,
        prepare_threshold=None,
        connect_timeout=5,
        **KEEPALIVE,
    )


def as_sent(cursor):
    """A result's column names, which of them are exact numbers, and its rows as text."""
    result, columns = cursor.pgresult, cursor.description or []
    rows = [
        [result.get_value(row, column) for column in range(len(columns))]
        for row in range(result.ntuples)
    ]
    return (
        [column.name for column in columns],
        [column.type_code in NUMBER_OIDS for column in columns],
        [[None if value is None else value.decode() for value in row] for row in rows],
    )


@contextmanager
def patience(connection, seconds):
    """Hangs up on a node that takes longer. Yields an event that tells whether it did."""
    gave_up = threading.Event()
    with socket.socket(fileno=os.dup(connection.fileno())) as line:

        def hang_up():
            gave_up.set()
            with suppress(OSError):
                line.shutdown(socket.SHUT_RDWR)

        timer = threading.Timer(seconds, hang_up)
        timer.start()
        try:
            yield gave_up
        finally:
            timer.cancel()
            timer.join()


def ask(address, sql):
    """The rows, or None if the node does not give them at once. This is not recorded."""
    with suppress(psycopg.Error), connect(address) as connection, patience(connection, 3):
        return connection.execute(sql).fetchall()


def seems_whole_to(address, size):
    """Whether the node serves, counts so many nodes as up, and says that nothing lacks.

    Fewer than five nodes cannot seat the catalog's voters, and have to own up to exactly that.
    """
    health = ask(address, "SELECT under_replicated, missing_copies, nodes_up FROM whatif.health")
    return health == [(max(0, VOTERS - size), 0, size)]


class Session:
    """One client. It keeps a connection to each node that it has used."""

    def __init__(self, addresses, recorder):
        self._addresses, self._recorder = addresses, recorder
        self._connections = {}
        self.current = None

    def send(self, call, node, timeout_s=DEFAULT_TIMEOUT_S):
        call.node, call.timeout_s, call.start = node, timeout_s, now()
        call.outcome, call.message = self._outcome(call)
        call.end, self.current = now(), None
        # A script that failed has left its transaction open.
        is_spent = call.outcome in (UNSENT, LOST, SILENT) or ("steps" in call.facts and not call.ok)
        if is_spent and node in self._connections:
            self._connections.pop(node).close()
        self._recorder.call(call)
        return call

    def cancel(self, node):
        """Sends the protocol's cancel request for the statement that another thread waits for."""
        with suppress(KeyError, psycopg.Error):
            self._connections[node].cancel_safe(timeout=PATIENCE_S)

    def close(self):
        while self._connections:
            self._connections.popitem()[1].close()

    def _outcome(self, call):
        try:
            connection = self._prepare(call)
        except psycopg.Error as error:
            return UNSENT, str(error)
        with patience(connection, PATIENCE_S) as gave_up:
            try:
                self._execute(connection, call)
            except psycopg.Error as error:
                return error.sqlstate or (SILENT if gave_up.is_set() else LOST), str(error)
        return call.outcome, ""

    def _prepare(self, call):
        """A connection with the call's settings. One that a restart has ended is made anew."""
        settings = {"unreachable_timeout": f"'{call.timeout_s}s'", **call.facts.get("settings", {})}

        def configured(connection):
            with patience(connection, PATIENCE_S):
                changes = (f"SET {name} = {value}" for name, value in settings.items())
                connection.execute("; ".join(["RESET ALL", *changes]))
            return connection

        if call.node in self._connections:
            with suppress(psycopg.OperationalError):
                return configured(self._connections[call.node])
            self._connections.pop(call.node).close()
        connection = self._connections[call.node] = connect(self._addresses[call.node])
        connection.add_notice_handler(self._count_notice)
        return configured(connection)

    def _execute(self, connection, call):
        call.start, self.current = now(), call
        if "steps" in call.facts:
            for step in call.facts["steps"]:
                time.sleep(step.get("pause_s", 0))
                cursor = connection.execute(step["sql"])
                step.update(result=as_sent(cursor), tag=cursor.statusmessage)
        elif "FROM STDIN" in call.sql:
            with connection.cursor().copy(call.sql) as copy:
                copy.write(call.facts["csv"])
        else:
            call.columns, call.numeric, call.rows = as_sent(connection.execute(call.sql))

    def _count_notice(self, _notice):
        if self.current:
            self.current.notices += 1
