"""A slow upload over HTTP keeps the room of its long statements while it waits for its client, and keeps others out.

Promise: server/src/quota.rs: "No client may keep a share while it is waited for and others want one."
What happens: another long statement waits 30 s and gets 53000. The same COPY over PostgreSQL's protocol gives way.
Cause: server/src/http/sql.rs, copy can now have long statements, and its wait for the body does not give way.
"""
import socket
import threading
import time
from contextlib import suppress

import psycopg

import lab

COPY, OTHER = "COPY t FROM STDIN".ljust(1_600_000), "SELECT 1".ljust(1_600_000)


def by_wire(cluster):
    with suppress(psycopg.Error), cluster.connect().cursor().copy(COPY) as copy:
        for _ in range(36):
            copy.write("1\n"), copy.connection.pgconn.flush(), time.sleep(1)


def by_http(_):
    with suppress(OSError), socket.create_connection(("127.0.0.1", 18080)) as link:
        link.sendall(f"POST /api/copy?sql_bytes={len(COPY)} HTTP/1.1\r\nHost: 127.0.0.1:18080\r\n"
                     f"Content-Type: application/octet-stream\r\n"
                     f"Content-Length: {len(COPY) + 72}\r\n\r\n{COPY}".encode())
        for _ in range(36):
            link.sendall(b"1\n"), time.sleep(1)


with lab.Cluster(flags=["--memory-mib", "1024", "--http", "127.0.0.1:18080"]) as cluster:
    lab.must(db := cluster.connect(), "CREATE TABLE t (a integer)")

    def beside(upload):
        threading.Thread(target=upload, args=[cluster], daemon=True).start(), time.sleep(2)
        return lab.timed(lab.run, db, OTHER)

    print(control := beside(by_wire))
    assert control[0] == [(1,)], "the control"
    got = beside(by_http)
    lab.verdict(lab.failed(got[0]), f"we give {got}")
