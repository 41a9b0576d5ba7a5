"""A right, or a membership that brings it, is granted and revoked, and tried through every node."""

import itertools

from .record import Call
from .stock import script

PASSWORD, MOST_NODES = "a long phrase", 7


class Doorkeeper:
    """Each round has a user of its own, so that a grant in doubt excuses no later answer."""

    def __init__(self, seed, nodes):
        self._nodes, self._table = nodes, f"secret_{seed}"
        self._question = f"SELECT one FROM {self._table}"
        self._group = f"initiates_{seed}"
        self._users = (f"visitor_{seed}_{n}" for n in itertools.count())
        self._user = None

    def roles(self):
        return [(self._let_in_and_out, 0)]

    def opening(self):
        return [
            Call("create table", self._table, f"CREATE TABLE {self._table} AS SELECT 1 AS one"),
            Call("role", self._group, f"CREATE ROLE {self._group}"),
            Call("role", self._group, f"GRANT SELECT ON {self._table} TO {self._group}"),
        ]

    def audit(self, _rng):
        steps = [f"SET ROLE {self._user}", self._question, "RESET ROLE"]
        return [script("visit", self._user, steps)] if self._user else []

    def _let_in_and_out(self, session, _index, rng):
        """The user signs in while they have the right, and stays connected when it is taken."""
        user = next(self._users)
        creation = Call("role", user, f"CREATE USER {user} PASSWORD '{PASSWORD}'")
        if not session.send(creation, rng.choice(self._nodes)).ok:
            return 0.3
        self._user = user
        right = rng.choice([f"SELECT ON {self._table}", self._group])
        nodes = rng.sample(self._nodes, min(len(self._nodes), MOST_NODES))
        with session.of_user(user, PASSWORD) as visitor:
            for kind, sql in [
                ("create grant", f"GRANT {right} TO {user}"),
                ("drop grant", f"REVOKE {right} FROM {user}"),
            ]:
                session.send(Call(kind, user, sql), rng.choice(self._nodes), rng.choice([2, 10]))
                for node in rng.sample(nodes, len(nodes)):
                    visitor.send(Call("visit", user, self._question), node)
        return 2
