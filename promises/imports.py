"""Loads from folders of files, which several nodes read and send on to the shards."""

import itertools

from . import workload

LOADS_PER_TABLE, FILES_PER_LOAD, ROWS_PER_LOAD = 6, 8, 4000


class Importer:
    """One client. It fills a table, keeps it while it fills the next, and then drops it."""

    def __init__(self, folder, seed, nodes):
        self._folder, self._nodes = folder, nodes
        self._names = (f"imported_{seed}_{n}" for n in itertools.count())
        self._tables, self._loads = [], LOADS_PER_TABLE

    def roles(self):
        return [(self._import, 0)]

    def opening(self):
        return []

    def audit(self, _rng):
        return [workload.scan(table) for table in list(self._tables)]

    def _import(self, session, _index, rng):
        def send(call):
            return session.send(call, rng.choice(self._nodes), rng.choice([2, 10]))

        if self._loads < LOADS_PER_TABLE:
            send(self._next_load(rng))
            session.send(workload.scan(self._tables[-1]), rng.choice(self._nodes))
            return 1.5
        name = next(self._names)
        if send(workload.create_table(name, workload.SALES, "BY (sale_id)")).ok:
            self._tables.append(name)
            self._loads = 0
        if len(self._tables) > 2:
            send(workload.drop_table(self._tables.pop(0)))
        return 0.3

    def _next_load(self, rng):
        table, number = self._tables[-1], self._loads
        self._loads += 1
        call = workload.load(table, number, workload.sales_rows(number, ROWS_PER_LOAD, rng))
        folder = self._folder / f"{table}-{number}"
        folder.mkdir()
        lines = call.facts["csv"].splitlines(keepends=True)
        for part in range(FILES_PER_LOAD):
            (folder / f"{part}.csv").write_text("".join(lines[part::FILES_PER_LOAD]))
        call.sql = f"COPY {table} FROM '{folder}/' (FORMAT csv)"
        call.facts["settings"] = {"shrink_thresholds": rng.choice([1, 1000, 1_000_000])}
        return call
