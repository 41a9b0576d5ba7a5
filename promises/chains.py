"""A table so large that scenarios shuffle, and read subqueries in bulk, with no setting to make them.

It is generated, and never changes. So PostgreSQL needs to answer each scenario only once.
"""

from .record import Call

QUERY = (
    "SELECT a.id % 5 AS part, count(*) AS pairs, sum(a.seconds * b.seconds) AS product "
    "FROM links a JOIN links b ON b.id = a.follows GROUP BY 1"
)
CLASSES = "UPDATE links SET follows; UPDATE links SET seconds BY (id)"
SCENARIOS = [
    # The key of the join changes, so every row moves to the node of its new partner.
    "UPDATE links SET follows = follows + 1",
    "UPDATE links SET follows = follows / 2 WHERE seconds < 50",
    # The subquery reads every shard, and gives a tenth of the rows.
    "UPDATE links SET seconds = 0 WHERE id IN (SELECT follows FROM links WHERE seconds % 10 = 3)",
]


class Chains:
    """One client, which asks through any node."""

    def __init__(self, rows, nodes):
        self._rows, self._nodes = rows, nodes

    def roles(self):
        return [(self._ask_large, 0)]

    def opening(self):
        rows = (
            f"SELECT n::bigint AS id, n::bigint * 7919 % {self._rows} AS follows, "
            f"n % 100 AS seconds FROM generate_series(1, {self._rows}) n"
        )
        table = f"CREATE TABLE links DISTRIBUTED BY (id) AS {rows}"
        capture = f"CREATE CAPTURE chains AS {QUERY} ALLOW ({CLASSES})"
        return [
            Call("large table", "links", table, {"rows": rows}),
            Call("large capture", "chains", capture),
            *map(_what_if, SCENARIOS),
        ]

    def audit(self, rng):
        return [_what_if(rng.choice(SCENARIOS))]

    def _ask_large(self, session, _index, rng):
        session.send(_what_if(rng.choice(SCENARIOS)), rng.choice(self._nodes))
        return 0.5


def _what_if(change):
    facts = {"change": change, "settings": {"undeclared": "'refuse'"}}
    return Call("large what if", "chains", f"WHAT IF ({change}) SELECT * FROM chains", facts)
