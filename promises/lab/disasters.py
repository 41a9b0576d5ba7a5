"""Backups, restores, growth and the recovery of the catalog, each with nodes lost in its midst."""

import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from ..record import PROMPT, SAFE, Call
from . import faults

# After these, whatever the node was doing is over.
DEATHS = [faults.kill, faults.power_loss, faults.empty_disk]
RESTORE_ATTEMPTS = 3


def backup_interrupted(stage, rng):
    _lose_two_workers(stage, rng, "backup")


def exchange_interrupted(stage, rng):
    """Two nodes are lost while rows move. In two hops they are relays as well."""
    _lose_two_workers(stage, rng, "shuffle")


def _lose_two_workers(stage, rng, kind):
    """Any two but the coordinator, which is owed its answer."""
    coordinator = stage.await_coordinator(kind, patience_s=15)
    victims = rng.sample(stage.cluster.others(*coordinator), 2)
    stage.phase(PROMPT, victims)
    time.sleep(rng.uniform(0, 0.15))
    with ExitStack() as stack:
        for victim in victims:
            stack.enter_context(stage.inflict(rng.choice(faults.OUTAGES), victim, rng))
        time.sleep(rng.uniform(2, 8))


def growth_interrupted(stage, rng):
    """Two nodes die at some step, at times its own. With the load paused, it has to end."""
    coordinator, victims = rng.choice(stage.cluster.nodes), stage.aim(2, rng)
    shards = stage.cluster.shards() + rng.randrange(1, 8)

    def grow():
        call = Call("grow", "", f"ALTER CLUSTER SET shards = {shards}")
        return stage.session().send(call, coordinator.index)

    stage.phase(PROMPT, victims)
    stage.note("growth", [coordinator])
    with ThreadPoolExecutor(1) as pool, ExitStack() as stack:
        growing = pool.submit(grow)
        time.sleep(rng.uniform(0, rng.choice([0.5, 4])))
        for victim in victims:
            stack.enter_context(stage.inflict(rng.choice(DEATHS), victim, rng))
        time.sleep(rng.uniform(2, 8))
    growing.result()
    if stage.await_whole(stage.cluster.nodes):
        with stage.load_paused():
            again = grow()
        if not again.ok or stage.cluster.shards() != shards:
            stage.breach(f"it did not grow to {shards} shards: {again.outcome} {again.message}")


def three_voters_gone(stage, rng):
    """The others go on after `whatif cluster recover`. Of the three disks only one returns."""
    gone = rng.sample(stage.cluster.voters(), 3)
    left = stage.cluster.others(*gone)
    stage.phase(SAFE, stage.cluster.nodes)
    stage.await_commit()
    with ExitStack() as stack:
        for fault, node in zip([faults.kill, faults.empty_disk, faults.empty_disk], gone):
            stack.enter_context(stage.inflict(fault, node, rng))
        time.sleep(10)
        stage.note("recovery", left)
        try:
            stage.cluster.recover(rng.choice(left))
        except subprocess.SubprocessError as error:
            return stage.breach(f"the catalog was not recovered: {error}")
        stage.await_catalog(left)
        time.sleep(10)


def restore(stage, rng, backup, reads):
    """On a new cluster, which loses two nodes meanwhile, and two disks once it has said yes."""
    nodes, number = stage.cluster.nodes, int(backup.column("backup")[0])
    if not stage.await_whole(nodes):
        return
    sql = f"RESTORE BACKUP {number} FROM '{stage.cluster.backup_folder}'"

    def send(call, node):
        call.facts["restored"] = number
        return stage.session().send(call, node.index)

    def take_inventory(node):
        names = "SELECT name FROM whatif.tables UNION ALL "
        names += "SELECT name FROM whatif.captures WHERE state = 'committed'"
        return send(Call("inventory", "", names), node)

    ended = threading.Event()

    def watch():
        while not ended.wait(0.05):
            take_inventory(nodes[0])

    with ThreadPoolExecutor(2) as pool:
        watching = pool.submit(watch)
        try:
            with ExitStack() as stack:
                attempt = pool.submit(send, Call("restore", "", sql), rng.choice(nodes[1:]))
                time.sleep(rng.uniform(0, rng.choice([0.3, 2])))
                for victim in rng.sample(nodes[1:], 2):
                    stack.enter_context(stage.inflict(rng.choice(DEATHS), victim, rng))
                time.sleep(rng.uniform(1, 5))
            attempt.result()
            if not stage.await_whole(nodes):
                return
            for _ in range(RESTORE_ATTEMPTS):
                if not take_inventory(nodes[0]).rows:
                    send(Call("restore", "", sql), rng.choice(nodes))
        finally:
            ended.set()
        watching.result()
    lost = stage.cluster.most_precious_pair(rng)
    with ExitStack() as stack:
        for node in lost:
            stack.enter_context(stage.inflict(faults.empty_disk, node, rng))
        left = stage.cluster.others(*lost)
        for read in reads:
            send(read, rng.choice(left))
        take_inventory(rng.choice(left))
