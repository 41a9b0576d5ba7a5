"""What the stories of `history.py` are made of. In their texts `@` is the story's name."""

from collections.abc import Callable
from typing import NamedTuple

# A list is sent as a transaction.
Statements = str | list[str]
# What to ask PostgreSQL, or else an error or the rows themselves.
Expected = Statements | list[list[str]]


class Step(NamedTuple):
    """A write. `theirs` is for PostgreSQL, if that needs another text. After a hasty one the next is sent at once."""

    ours: Statements | None
    theirs: Statements | None = None
    is_hasty: bool = False


class Probe(NamedTuple):
    """A read. `theirs` may depend on the stage. `user` is a password with which to ask as the story's user."""

    promise: str
    ours: Statements
    theirs: Expected | Callable[[int], Expected] | None = None
    user: str | None = None


Story = tuple[list[Step], list[Probe]]
# A stage that the next step passes through.
HALFWAY = Step(None)
