"""Episodes aimed at states that last under a second, which the others meet only by chance."""

import time
from contextlib import ExitStack

from ..record import PROMPT, SAFE
from . import faults

SILENCES = 6
# Long enough for the silent to be heard and trusted again.
RESPITE_S = 3


def blackout_that_ruins_the_latest_load(stage, rng):
    """The power fails as a load is acknowledged, and the two disks that it needs most are ruined.

    Nobody else writes meanwhile, so the new files are that load's own.
    """
    cluster = stage.cluster
    stage.phase(SAFE, cluster.nodes)
    with ExitStack() as darkness:
        with stage.lone_load(rng.choice(cluster.nodes), rng) as load:
            earlier = set(cluster.copies(cluster.nodes))
            load()
            darkness.enter_context(faults.blackout(cluster, rng))
            stage.note("blackout", cluster.nodes)
        latest = set(cluster.copies(cluster.nodes)) - earlier
        missing = stage.ruin_disks(cluster.most_precious_pair(rng, among=latest), rng)
    stage.recover_if_asked(missing)


def two_holders_fall_silent_again_and_again(stage, rng):
    """Each time scenarios are sent before any node suspects them. Later the network is slow too.

    On a quick network a request that lags is repeated elsewhere, and answered, long before its node
    is given up. Only on a slow one does the answer come from the hedge against a silent node.
    """
    nodes = stage.cluster.nodes
    victims = stage.cluster.holders_of_one_shard(rng)[:2]
    stage.phase(PROMPT, victims)
    _silence_repeatedly(stage, rng, victims)
    stage.phase(SAFE, victims)
    stage.note("delay everywhere", nodes)
    with stage.cluster.network.delay(nodes, nodes):
        _silence_repeatedly(stage, rng, victims)


def _silence_repeatedly(stage, rng, victims):
    with stage.volleys(stage.cluster.others(*victims)) as volley:
        for _ in range(SILENCES):
            volley()
            with ExitStack() as silence:
                for node in victims:
                    silence.enter_context(stage.inflict(faults.pause, node, rng))
                volley()
            time.sleep(RESPITE_S)


DECK = [blackout_that_ruins_the_latest_load, two_holders_fall_silent_again_and_again]
