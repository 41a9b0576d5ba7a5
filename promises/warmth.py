"""Has small captures answer from cached levels and circuits, as large ones do."""

import copy
import random

from .record import Call
from .session import Session

# What EXPLAIN says of them.
SIGNS = {"a cached level": "A cached level covers it", "a circuit": "In circuits"}


def ask_warmly(session: Session, call: Call, capture: str, node: int, rng: random.Random) -> None:
    """Sends a scenario twice, and between the two asks how it is answered."""
    call.facts["settings"] = {
        "shrink_thresholds": rng.choice([1000, 1_000_000]),
        "long_scan_terms": 0,
        "level_cache": rng.choice(["wait", "DEFAULT"]),
        "merge_limit_terms": rng.choice([0, "DEFAULT", "DEFAULT"]),
    }
    facts = {fact: value for fact, value in call.facts.items() if fact != "steps"}
    for each in [copy.deepcopy(call), Call("explain", capture, f"EXPLAIN {call.sql}", facts), call]:
        if not session.send(each, node).ok:
            return
