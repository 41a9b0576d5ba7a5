"""Episodes aimed at the node that books work, while another user floods the cluster.

The flood is not recorded, since it may be refused. The everyday load is owed all that it is owed without one.
"""

import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from random import Random
from typing import TYPE_CHECKING

import psycopg

from ..record import ANSWERING, PROMPT
from ..session import ask, connect, patience
from . import faults
from .cluster import Node
from .strain import repeating

if TYPE_CHECKING:
    from .stage import Stage

FLOODERS, FLOODED_ROWS, FLOOD_PAUSE_S = 12, 20_000, 0.02
WARM_UP_S, OUTAGE_S = 3, 12


@contextmanager
def _flood(stage: "Stage", rng: Random) -> Iterator[None]:
    nodes = stage.cluster.nodes
    rows = f"SELECT i FROM generate_series(1, {FLOODED_ROWS}) i"
    with connect(nodes[0].address) as connection:
        connection.execute(f"CREATE TABLE flooded DISTRIBUTED BY (i) AS {rows}; GRANT SELECT ON flooded TO PUBLIC")
        if not connection.execute("SELECT FROM pg_roles WHERE rolname = 'flood'").rowcount:
            connection.execute("CREATE ROLE flood")

    def flood(node: Node) -> None:
        with suppress(psycopg.Error), connect(node.address) as connection, patience(connection, 3):
            connection.execute("SET ROLE flood")
            for _ in range(20):
                if (count := connection.execute("SELECT count(DISTINCT i) FROM flooded").fetchall()) != [(FLOODED_ROWS,)]:
                    stage.breach(f"a flood's query counted {count}")
                time.sleep(FLOOD_PAUSE_S)

    with ExitStack() as stack:
        for node in [rng.choice(nodes) for _ in range(FLOODERS)]:
            stack.enter_context(repeating(lambda node=node: flood(node), every_s=FLOOD_PAUSE_S))
        time.sleep(WARM_UP_S)
        yield
    stage.await_whole(nodes)
    ask(nodes[0].address, "DROP TABLE flooded")


def _gate(stage: "Stage", asked: list[Node]) -> list[Node]:
    """The node that knows of the flood, as the first of these that answers sees it."""
    for node in asked:
        for (peer,) in ask(node.address, "SELECT gate FROM whatif.gate WHERE user_name = 'flood'") or []:
            return [it for it in stage.cluster.nodes if it.peer == peer]
    stage.breach("no gate knows of the flood")
    return []


def gate_and_its_successor_down(stage: "Stage", rng: Random) -> None:
    with _flood(stage, rng), ExitStack() as stack:
        victims: list[Node] = []
        for _ in range(2):
            for gate in _gate(stage, stage.cluster.others(*victims)):
                victims.append(gate)
                stage.phase(PROMPT, victims)
                stack.enter_context(stage.inflict(rng.choice(faults.OUTAGES), gate, rng))
            time.sleep(rng.uniform(1, 4))
        time.sleep(OUTAGE_S / 2)


def two_gates_at_once(stage: "Stage", rng: Random) -> None:
    """Only some nodes reach the gate, or its answers are late or lost."""
    with _flood(stage, rng):
        for gate in _gate(stage, stage.cluster.nodes):
            stage.phase(ANSWERING, [gate])
            fault = rng.choice([faults.partial_partition, faults.one_way_partition, faults.packet_loss, faults.delay])
            with stage.inflict(fault, gate, rng):
                time.sleep(OUTAGE_S)


DECK = [gate_and_its_successor_down, two_gates_at_once]
