"""A warehouse so large, and changed so little, that a refresh works from the changes alone."""

import time

from .record import Call, now
from .stock import ITEMS, Warehouse

MOVES = 40_000
CATCHING_UP_S = 120


class Depot(Warehouse):
    """If it `follows`, no client refreshes its capture, which has to do that by itself."""

    def __init__(self, name, nodes, follows):
        super().__init__(name, nodes)
        self._follows = follows

    def roles(self):
        refreshers = [] if self._follows else [(self._refresh, 0)]
        return [(self._keep_stock, 0), (self._ask_worth, 0), *refreshers]

    def opening(self):
        tables, capture = super().opening()
        if not self._follows:
            return [tables, capture]
        tables.facts["follows"] = True
        sql = f"ALTER CAPTURE {self._capture} REFRESH EVERY '2 seconds'"
        return [tables, capture, Call("schedule", self._capture, sql)]

    def settle(self, session, node):
        """Once nothing is written any more, a capture that follows has to catch up."""
        sql = f"SELECT stale FROM whatif.captures WHERE name = '{self._capture}'"
        deadline = now() + CATCHING_UP_S
        while self._follows and now() < deadline:
            if ["f"] in session.send(Call("staleness", self._capture, sql), node).rows:
                return
            time.sleep(1)

    def _first_moves(self):
        old = (
            f"INSERT INTO {self._moves} SELECT -n - 1, 1 + n % {ITEMS - 1}, n * 7 % 1000 "
            f"FROM generate_series(1, {MOVES}) AS series (n)"
        )
        return [*super()._first_moves(), old]

    def _changes(self, number, rng):
        """Mostly appends. At times a price changes, or an old move is corrected or deleted."""
        stock, moves, old = self._stock, self._moves, -rng.randrange(2, MOVES)
        update = f"UPDATE {stock} SET trail = trail || ' {number}' WHERE item = 0"
        append = (
            f"INSERT INTO {moves} SELECT {number * 1000} + item, item, units FROM {stock} "
            f"WHERE item % 23 = {rng.randrange(23)}"
        )
        corrections = [
            f"UPDATE {stock} SET price = price + 0.5 WHERE item = {rng.randrange(1, ITEMS)}",
            f"UPDATE {moves} SET units = units + {number} WHERE move_id = {old}",
            f"DELETE FROM {moves} WHERE move_id = {old}",
        ]
        changes = [update, append, *rng.sample(corrections, rng.randrange(2))]
        return update, rng.sample(changes, len(changes))
