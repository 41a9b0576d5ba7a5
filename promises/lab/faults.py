"""What can befall one node. Each fault is a context: entering breaks, and leaving mends."""

import signal
import time
from contextlib import contextmanager

COMMIT_STEPS = ["staged", "secured", "manifest", "swapped", "announced"]
CLOCK_JUMPS_S = [-86_400, -3600, -20, 20, 3600, 400 * 86_400]


@contextmanager
def kill(cluster, node, rng):
    node.kill()
    yield
    node.start()


@contextmanager
def pause(cluster, node, rng):
    node.signal(signal.SIGSTOP)
    yield
    node.signal(signal.SIGCONT)


@contextmanager
def power_loss(cluster, node, rng):
    """Unsynced writes are dropped, and the peers hear nothing, not even a reset."""
    node.signal(signal.SIGSTOP)
    node.disk.cut_power()
    with isolation(cluster, node, rng):
        node.kill()
        yield
        node.disk.restore_power()
    node.start()


@contextmanager
def empty_disk(cluster, node, rng):
    node.kill()
    yield
    node.disk.replace_with_empty()
    node.start()


@contextmanager
def old_disk(cluster, node, rng):
    node.kill()
    yield
    node.disk.replace_with_backup()
    node.start()


@contextmanager
def isolation(cluster, node, rng):
    others = cluster.others(node)
    with cluster.network.cut([node], others), cluster.network.cut(others, [node]):
        yield


def one_way_partition(cluster, node, rng):
    sides = rng.sample([[node], cluster.others(node)], 2)
    return rng.choice([cluster.network.cut, cluster.network.bar])(*sides)


@contextmanager
def partial_partition(cluster, node, rng):
    """Some nodes reach the victim and some do not, so they disagree on whether it is up."""
    some = rng.sample(cluster.others(node), rng.randrange(1, len(cluster.nodes) - 1))
    with cluster.network.cut([node], some), cluster.network.cut(some, [node]):
        yield


def packet_loss(cluster, node, rng):
    return cluster.network.lose([node], cluster.others(node), rng.choice([5, 20, 50]))


def delay(cluster, node, rng):
    return cluster.network.delay([node], cluster.others(node))


@contextmanager
def full_disk(cluster, node, rng):
    node.disk.fill()
    yield
    node.disk.free()


def flipped_bits(cluster, node, rng):
    return _damage(node, False, rng)


def cut_off_files(cluster, node, rng):
    return _damage(node, True, rng)


@contextmanager
def _damage(node, cut_off, rng):
    while_running = rng.random() < 0.5
    if not while_running:
        node.kill()
    spoiled = node.disk.damage(cut_off, rng)
    if not while_running:
        node.start()
    yield
    node.kill()
    node.disk.mend(spoiled)
    node.start()


@contextmanager
def clock_jump(cluster, node, rng):
    node.set_clock(rng.choice(CLOCK_JUMPS_S))
    yield
    node.set_clock(0)


@contextmanager
def voter_alone(cluster, node, rng):
    """The node lives on, while its voter dies or freezes."""
    node.signal_voter(rng.choice([signal.SIGKILL, signal.SIGSTOP]))
    yield
    node.signal_voter(signal.SIGCONT)


def worker_panic(cluster, node, rng):
    return _armed(node, rng.choice(["gather::task=3%return", "store::write=3%panic"]))


def crash_in_commit(cluster, node, rng):
    return _armed(node, f"commit::{rng.choice(COMMIT_STEPS)}=return")


@contextmanager
def _armed(node, failpoint):
    """Starts the node again with a failpoint, and gives it time to run into it."""
    node.kill()
    node.start(failpoint)
    deadline = time.monotonic() + 8
    while node.running and time.monotonic() < deadline:
        time.sleep(0.1)
    yield
    node.kill()
    node.start()


@contextmanager
def blackout(cluster, rng):
    """Every node loses power at the same instant. They return one by one."""
    for node in cluster.nodes:
        node.signal(signal.SIGSTOP)
    for node in cluster.nodes:
        node.disk.cut_power()
    for node in cluster.nodes:
        node.kill()
        node.disk.restore_power()
    yield
    for node in rng.sample(cluster.nodes, len(cluster.nodes)):
        node.start()
        time.sleep(rng.uniform(0, 0.5))


@contextmanager
def all_down(cluster):
    """Every node is killed, and then started again."""
    for node in cluster.nodes:
        node.kill()
    yield
    for node in cluster.nodes:
        if not node.running:
            node.start()


# After these the node is simply down. After the others it is up, and misbehaves.
OUTAGES = [kill, pause, power_loss, empty_disk, old_disk, isolation]
AILMENTS = [
    one_way_partition,
    partial_partition,
    packet_loss,
    delay,
    full_disk,
    flipped_bits,
    cut_off_files,
    clock_jump,
    voter_alone,
    worker_panic,
    crash_in_commit,
]
