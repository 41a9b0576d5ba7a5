"""Episodes about who is a member: seeds, retirements, and nodes that pass for what they are not."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from ..record import ANSWERING, PROMPT, SAFE, now
from ..session import ask
from . import faults
from .strain import repeating

# Long enough to be given up for lost, or to be let in.
ABSENCE_S = 20


def wiped_seeds(stage, rng):
    """All name just one or two seeds, and not the cluster's size. Those return on empty disks."""
    cluster = stage.cluster
    seeds = cluster.nodes[: rng.choice([1, 1, 2])]
    stage.phase(SAFE, cluster.nodes)
    with ExitStack() as stack:
        with faults.all_down(cluster):
            for node in cluster.nodes:
                peers = ",".join(seed.peer for seed in seeds)
                stack.enter_context(node.configured(seeds=peers, nodes=None))
        if not stage.await_whole(cluster.nodes):
            return
        stage.phase(PROMPT, seeds)
        with ExitStack() as absent:
            for node in seeds:
                absent.enter_context(stage.inflict(faults.empty_disk, node, rng))
            time.sleep(rng.choice([0, ABSENCE_S]))
        stage.await_whole(cluster.nodes)


def retiring_nodes_paused(stage, rng):
    """A shard's holders are retired, and paused while they hand over. Then their disks are taken."""
    cluster = stage.cluster
    rack = cluster.holders_of_one_shard(rng)[: len(cluster.nodes) - 4]
    stage.phase(PROMPT if len(rack) < 3 else SAFE, rack)
    with cluster.network.delay(rack, cluster.others(*rack)):
        _retire(stage, rack)
        with ExitStack() as stack:
            for node in rack:
                stack.enter_context(stage.inflict(faults.pause, node, rng))
            time.sleep(ABSENCE_S)
    _await_retirement(stage, rack)
    join_anew(rack)


def retired_node_boots_again(stage, rng):
    """Its machine is started once more before it is given back. It must stay out of the cluster."""
    (node,) = stage.aim(1, rng)
    rest = stage.cluster.others(node)
    stage.phase(PROMPT, [node])
    _retire(stage, [node])
    _await_retirement(stage, [node])
    stage.note("boot after retirement", [node])
    node.start()
    deadline = now() + ABSENCE_S
    while node.running and now() < deadline:
        time.sleep(0.1)
    if (node.peer,) in (ask(rng.choice(rest).address, "SELECT address FROM whatif.nodes") or []):
        stage.breach(f"node {node.index} has retired, and is a member on its old disk")
    join_anew([node])


def voters_destroyed_as_one_retires(stage, rng):
    """Two voters lose their disks at the instant that a third, which retires, gives up its vote."""
    cluster = stage.cluster
    retiring, *lost = rng.sample(cluster.voters(), 3 if len(cluster.nodes) > 5 else 2)
    stage.phase(PROMPT, [retiring, *lost])
    _retire(stage, [retiring])
    deadline = now() + ABSENCE_S
    while retiring.voter_metrics() and now() < deadline:
        time.sleep(0.01)
    for node in lost:
        node.signal(signal.SIGSTOP)
    with ExitStack() as stack:
        for node in lost:
            stack.enter_context(stage.inflict(faults.empty_disk, node, rng))
    _await_retirement(stage, [retiring])
    join_anew([retiring])


def _retire(stage, nodes):
    for node in nodes:
        stage.note("retirement", [node])
    with ThreadPoolExecutor(len(nodes)) as pool:
        list(pool.map(stage.cluster.retire, nodes))


def _await_retirement(stage, nodes):
    for node in nodes:
        stage.await_exit(node, "retire")
        if node.exit_status > 0:
            stage.breach(f"node {node.index} was retired, and exited with {node.exit_status}")


def join_anew(nodes):
    for node in nodes:
        node.kill()
        node.disk.replace_with_empty()
        node.disk.back_up()
    for node in nodes:
        node.start()


def crash_loop(stage, rng):
    """A node has lost its disk, and fails late in every start. The others must make its copies."""
    (node,) = stage.aim(1, rng)
    stage.phase(ANSWERING, [node])
    stage.note("crash loop", [node])
    node.kill()
    node.disk.replace_with_empty()
    taken = stage.cluster.others(node)[0].address

    def supervise():
        if not node.running:
            node.kill()
            # So that it fetches no copy in the moments that it lives.
            node.start("store::write=pause")

    with node.configured(sql=taken), repeating(supervise, every_s=1):
        stage.await_copies(stage.cluster.others(node), "beside a node that never starts")
    node.kill()
    node.start()


def cloned_disk(stage, rng):
    """All restart, and one of them on a copy of a voter's disk."""
    cluster = stage.cluster
    voters = cluster.voters()
    original = rng.choice(voters)
    clone = rng.choice(cluster.others(original))
    stage.phase(SAFE, cluster.nodes)
    stage.note("cloned disk", [clone])
    with clone.configured(**{"moved-from": original.peer}), faults.all_down(cluster):
        clone.disk.replace_with_copy_of(original.disk.folder)
    stage.expect_service_without([clone], voters, "beside a clone")
    join_anew([clone])


def nodes_under_other_names(stage, rng):
    """Two restart with their addresses spelt another way. The old names lead to the same disks."""
    victims = stage.aim(2, rng)
    stage.phase(ANSWERING, victims)
    stage.note("other name", victims)
    for node in victims:
        node.kill()
        with node.configured(peer=f"localhost:{node.peer_port}"):
            node.start()
    # No disk is lost, so no file may lack a copy at any time.
    with repeating(lambda: stage.count_copies(since=now()), every_s=2):
        time.sleep(ABSENCE_S)
    for node in victims:
        node.kill()
        node.start()


DECK = [
    wiped_seeds,
    retiring_nodes_paused,
    retired_node_boots_again,
    voters_destroyed_as_one_retires,
    crash_loop,
    cloned_disk,
    nodes_under_other_names,
]
