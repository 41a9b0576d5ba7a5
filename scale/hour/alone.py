"""Each kind of request with the cluster to itself, which is what it costs before any waiting."""

import time
from collections.abc import Iterator
from itertools import islice
from pathlib import Path
from random import Random

import psycopg

from .business import Business, Draw, named
from .traffic import waits_file

TIMEOUT_S = 15
#: The first requests of a kind ask for levels, which are made in the background.
FIRST_REQUESTS = 3
SETTLING_S = 20
EACH_KIND_S = 1.5
EACH_KIND_MAX = 200


def ask(connection: psycopg.Connection, draw: Draw, rng: Random) -> Iterator[str]:
    """Lines for `waits_file`, until a request fails."""
    while True:
        request, due, miss = draw(rng), time.time(), ""
        try:
            connection.execute(named(request.name, request.sql))
        except psycopg.Error as error:
            miss = str(error.sqlstate)
        yield f"{due:.3f},{request.name},{request.group},{(time.time() - due) * 1e3:.3f},{miss},{connection.info.host},0"
        if miss:
            return


def alone(business: Business, connection: psycopg.Connection, rng: Random, out: Path) -> None:
    out.mkdir(parents=True, exist_ok=True)
    connection.execute(f"SET statement_timeout = '{TIMEOUT_S}s'")
    quick = []
    with waits_file(out / "first.csv") as file:
        for draw in business.kinds():
            end = time.time() + TIMEOUT_S / 2
            for line in islice(ask(connection, draw, rng), FIRST_REQUESTS):
                print(line, file=file)
                if time.time() > end:
                    break
            else:
                quick.append(draw)
    time.sleep(SETTLING_S)
    with waits_file(out / "alone.csv") as file:
        for draw in quick:
            end = time.time() + EACH_KIND_S
            for line in islice(ask(connection, draw, rng), EACH_KIND_MAX):
                print(line, file=file)
                if time.time() > end:
                    break
