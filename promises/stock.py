"""A warehouse, whose two tables are changed in place, and the clients that change and read them.

Changes do not commute, so an answer has to tell which it saw and in what order. Every transaction
adds its number to the `trail` of item 0, and every answer shows that trail. The judge checks that
the trail was allowed, and replays exactly those transactions on PostgreSQL.

A call here is a script of steps. A step that asks the capture lists its `scenarios`, and its rows
tell by `side` to which of them they belong.
"""

import itertools

from . import workload
from .record import SCALE_FROM_SEED, Call
from .warmth import ask_warmly

ITEMS = 300
KEEPERS, REFRESHERS, READERS = 2, 2, 2
ISOLATION_LEVELS = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]


class Warehouse:
    def __init__(self, seed, nodes):
        self._stock, self._moves, self._capture = (
            f"{stem}_{seed}" for stem in ("stock", "moves", "worth")
        )
        self._nodes, self._numbers = nodes, itertools.count(1)
        self._is_warm = seed >= SCALE_FROM_SEED
        self._query = (
            "SELECT s.bin, max(s.trail) AS trail, count(*) AS moves, "
            "sum(m.units * s.price + s.units) AS worth "
            f"FROM {self._stock} s JOIN {self._moves} m USING (item) GROUP BY 1"
        )
        self._trail = f"SELECT trail FROM {self._stock} WHERE item = 0"
        self._totals = [
            f"SELECT bin, count(*) AS n, sum(item * units) AS total FROM {self._stock} GROUP BY 1",
            f"SELECT count(*) AS n, sum(move_id * item + units) AS total FROM {self._moves}",
        ]

    def roles(self):
        return [
            *((self._keep_stock, n) for n in range(KEEPERS)),
            *((self._refresh, n) for n in range(REFRESHERS)),
            *((self._ask_worth, n) for n in range(READERS)),
            (self._take_stock, 0),
            *[(self._ask_worth_warmly, 0)] * self._is_warm,
        ]

    def opening(self):
        """Item 0 has a bin of its own, and a move that nothing deletes."""
        items = [f"({n}, {n % 6}, {n}, {n * 37 % 1000 / 10}, NULL)" for n in range(1, ITEMS)]
        tables = [
            f"CREATE TABLE {self._stock} "
            "(item integer, bin integer, units integer, price numeric(9,2), trail text)",
            f"CREATE TABLE {self._moves} (move_id bigint, item integer, units integer)",
            f"INSERT INTO {self._stock} VALUES (0, -1, 0, 1, '0'), {', '.join(items)}",
            f"INSERT INTO {self._moves} VALUES (0, 0, -1)",
        ]
        capture = (
            f"CREATE CAPTURE {self._capture} AS {self._query} "
            f"ALLOW (UPDATE {self._stock} SET price; DELETE FROM {self._moves} BY (units))"
        )
        return [
            _script("opening", self._stock, tables, query=self._query),
            Call("refresh", self._capture, capture),
        ]

    def audit(self, rng):
        return [self._snapshot(0, rng), self._question(rng)]

    def _keep_stock(self, session, _index, rng):
        call = session.send(self._transaction(rng), rng.choice(self._nodes), rng.choice([2, 10]))
        if call.ok or call.in_doubt:
            session.send(_script("snapshot", self._stock, [self._query]), rng.choice(self._nodes))
        return 1

    def _refresh(self, session, _index, rng):
        call = Call("refresh", self._capture, f"REFRESH CAPTURE {self._capture}")
        call.facts["settings"] = workload.route(rng)
        session.send(call, rng.choice(self._nodes), rng.choice([2, 10]))
        session.send(self._question(rng), rng.choice(self._nodes))
        return 4

    def _ask_worth(self, session, _index, rng):
        session.send(self._question(rng), rng.choice(self._nodes))
        return 0.5

    def _ask_worth_warmly(self, session, _index, rng):
        step = self._under([self._declared(rng)])
        call = _script("pinned", self._stock, [step], capture=self._capture)
        ask_warmly(session, call, self._capture, rng.choice(self._nodes), rng)
        return 0.3

    def _take_stock(self, session, _index, rng):
        pause_s = 12 if rng.random() < 0.1 else rng.uniform(0, 2)
        session.send(self._snapshot(pause_s, rng), rng.choice(self._nodes))
        return 0.5

    def _transaction(self, rng):
        """One statement, one message, or a block that reads its own writes and may roll back."""
        number, stock, moves = next(self._numbers), self._stock, self._moves
        update = (
            f"UPDATE {stock} SET units = (units * 3 + {number}) % 1000, "
            f"trail = trail || ' {number}' WHERE item = 0 OR item % 7 = {rng.randrange(7)}"
        )
        others = [
            f"INSERT INTO {moves} SELECT {number * 1000} + item, item, units FROM {stock} "
            f"WHERE item % 23 = {rng.randrange(23)}",
            f"DELETE FROM {moves} WHERE move_id > 0 AND move_id % 29 = {rng.randrange(29)}",
            f"UPDATE {moves} m SET units = m.units + s.bin FROM {stock} s "
            f"WHERE s.item = m.item AND s.item % 11 = {rng.randrange(11)}",
        ]
        changes = rng.sample([update, *rng.sample(others, 2)], 3)
        draw = rng.random()
        if draw < 0.15:
            changes = steps = [update]
        elif draw < 0.4:
            steps = ["; ".join(changes)]
        else:
            ending = "ROLLBACK" if draw < 0.5 else "COMMIT"
            steps = [_begin(rng), self._trail, *changes, self._query, ending]
        return _script("transaction", stock, steps, number=number, changes=changes)

    def _snapshot(self, pause_s, rng):
        """Others commit and refresh during the pause, and none of that may show."""
        baseline = {"sql": f"SELECT 0 AS side, * FROM {self._capture}", "scenarios": [[]]}
        rerun = self._under([self._undeclared(rng)])
        later = [{"sql": self._totals[0], "pause_s": pause_s}, self._totals[1], baseline, rerun]
        steps = [_begin(rng), self._trail, *[baseline] * rng.randrange(2), *later, "COMMIT"]
        return _script("snapshot", self._stock, steps, capture=self._capture)

    def _question(self, rng):
        declared, undeclared = [self._declared(rng)], [self._undeclared(rng)]
        refuse = {"undeclared": "'refuse'"}
        changes, settings = rng.choice(
            [
                (declared, refuse),
                (undeclared, {}),
                (declared + undeclared, {}),
                (undeclared + declared, {}),
                (undeclared, refuse),
            ]
        )
        step = self._under(changes) if rng.random() < 0.5 else self._side_by_side(changes)
        return _script(
            "pinned",
            self._stock,
            [step],
            capture=self._capture,
            settings={**settings, **workload.route(rng)},
            to_be_refused=bool(settings) and changes is undeclared,
        )

    def _under(self, changes):
        sql = f"WHAT IF ({'; '.join(changes)}) SELECT 0 AS side, * FROM {self._capture}"
        return {"sql": sql, "scenarios": [changes]}

    def _side_by_side(self, changes):
        sql = (
            f"SELECT 0 AS side, * FROM what_if('{self._capture}', '{'; '.join(changes)}') "
            f"UNION ALL SELECT 1, * FROM {self._capture}"
        )
        return {"sql": sql, "scenarios": [changes, []]}

    def _declared(self, rng):
        reprice = f"UPDATE {self._stock} SET price = price * {rng.randrange(50, 150) / 100}"
        return rng.choice(
            [
                f"{reprice} WHERE bin = {rng.randrange(6)}",
                f"{reprice} WHERE item IN (SELECT item FROM {self._moves} WHERE units > 800)",
                f"DELETE FROM {self._moves} WHERE units > {rng.randrange(1000)}",
            ]
        )

    def _undeclared(self, rng):
        return rng.choice(
            [
                f"UPDATE {self._stock} SET units = units + 1 WHERE item % 5 = {rng.randrange(5)}",
                f"UPDATE {self._moves} SET units = units * 2 WHERE item < {rng.randrange(1, ITEMS)}",
                f"INSERT INTO {self._moves} VALUES (-1, {rng.randrange(ITEMS)}, 7)",
            ]
        )


def _begin(rng):
    return f"BEGIN ISOLATION LEVEL {rng.choice(ISOLATION_LEVELS)}"


def _script(kind, name, steps, **facts):
    steps = [{"sql": step} if isinstance(step, str) else dict(step) for step in steps]
    return Call(kind, name, "; ".join(step["sql"] for step in steps), {"steps": steps, **facts})
