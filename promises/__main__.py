"""Holds whatif to its promises. See docs/promises.md."""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import nullcontext
from pathlib import Path

from .clients import Clients
from .judge import judge, oracle
from .lab import episodes
from .lab.cluster import Cluster
from .lab.identities import BY_NAME_DECK
from .lab.stage import FIRST_CALM_S, RECOVERY_S, Stage
from .record import CALM, DUTIES, SCALE_FROM_SEED, Recorder, add_event, now
from .session import seems_whole_to

INSIDE_NAMESPACES = "PROMISES_INSIDE_NAMESPACES"
# Long enough for each large scenario to be timed several times with all nodes up.
LARGE_CALM_S = 45


def run(options):
    """Start a cluster here, break it under load, and judge the record. Needs root."""
    if INSIDE_NAMESPACES in os.environ:
        return break_a_cluster(options)
    # Processes, mounts and firewall rules all end with these namespaces, however the run ends.
    # The shell is their init, which reaps the voters of killed nodes.
    unshare = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
    init = ["bash", "-c", '"$@"; exit $?', "init"]
    with tempfile.TemporaryDirectory() as scratch:
        command = [*unshare, *init, sys.executable, "-m", "promises", *sys.argv[1:]]
        if subprocess.call(command, env={**os.environ, INSIDE_NAMESPACES: scratch}):
            raise SystemExit("The run itself failed, so there is no verdict.")
    return judge_record(options)


def break_a_cluster(options):
    scratch = Path(os.environ[INSIDE_NAMESPACES])
    subprocess.run(["mount", "-t", "tmpfs", "scratch", scratch], check=True)
    recorder = Recorder(options.record)
    for log in options.record.glob("*.log"):
        log.unlink()
    first_binary = (options.upgrade_from or options.binary).resolve()
    shape = {name: getattr(options, name) for name in ("own_etcd", "node_cores", "by_name", "zones")}
    shape["lists"] = options.seed >= SCALE_FROM_SEED
    cluster = Cluster(first_binary, options.nodes, scratch, options.record, **shape)
    addresses = [node.address for node in cluster.nodes]
    clients = Clients(addresses, recorder, options.seed, cluster.import_folder, options.large_rows)
    deck = [episodes.BY_NAME[name] for name in options.episodes or []]
    Stage(cluster, clients, recorder).play(
        options.seed,
        options.seconds,
        deck or episodes.OWN_ETCD_DECK * options.own_etcd + BY_NAME_DECK * options.by_name,
        options.ruin,
        first_calm_s=LARGE_CALM_S if options.large_rows else FIRST_CALM_S,
        upgrade_to=options.upgrade_from and options.binary.resolve(),
    )
    for node in cluster.nodes:
        for log in node.disk.folder.glob("*/*.log"):
            shutil.copy(log, options.record / f"node-{node.index}-{log.name}")
    return 0


def record(options):
    """Put load on a cluster that someone else breaks, and record it.

    PGUSER, PGPASSWORD, PGSSLMODE and PGSSLROOTCERT say how to connect. The faults have to be over
    when the time is up, or SIGTERM comes, for then all is read back through every node that is left.
    """
    clients = Clients(options.addresses, Recorder(options.record), options.seed)
    clients.set_up()
    clients.start()
    print("The load is running.", flush=True)
    ended = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: ended.set())
    ended.wait(options.seconds)
    clients.finish(clients.reachable_nodes())
    return 0


def announce(options):
    """Tell a running record of a fault that is about to begin, and of what the service owes in it."""
    add_event(options.record, "phase", options.fault, options.nodes, options.duty)
    add_event(options.record, "fault", options.fault, options.nodes)
    return 0


def recover(options):
    """Wait until every node says that the cluster is whole, and tell a running record."""
    deadline = now() + RECOVERY_S
    while now() < deadline:
        if all(seems_whole_to(address, len(options.addresses)) for address in options.addresses):
            add_event(options.record, "phase", "all up", duty=CALM)
            return 0
        time.sleep(0.3)
    add_event(options.record, "breach", f"not whole again after {RECOVERY_S} s")
    return 1


def judge_record(options):
    """Hold a record to the promises."""
    with nullcontext(options.oracle) if options.oracle else oracle.private_server() as dsn:
        verdict = judge(options.record, dsn)
    report = verdict.report()
    (options.record / "verdict.txt").write_text(report + "\n")
    print(report)
    return 1 if verdict.broken else 0


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m promises", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def command(name, action):
        summary = action.__doc__.splitlines()[0]
        flags = commands.add_parser(name, help=summary, description=action.__doc__)
        flags.set_defaults(action=action)
        flags.add_argument("--record", type=Path, default="target/promises", help="its folder")
        return flags

    running, recording = command("run", run), command("record", record)
    announcing, recovering = command("announce", announce), command("recover", recover)
    judging = command("judge", judge_record)
    for flags in (running, recording):
        flags.add_argument("--seed", type=int, default=1)
        flags.add_argument("--seconds", type=float, default=300)
    for flags in (running, judging):
        flags.add_argument("--oracle", help="a PostgreSQL with the C locale [default: start one]")
    running.add_argument("--binary", type=Path, default="target/release/whatif")
    running.add_argument("--nodes", type=int, default=7, help="five or more")
    running.add_argument("--episodes", nargs="+", choices=episodes.BY_NAME, help="only these")
    # Checks that a loss beyond the promises gives errors and no wrong answer. Off, since it
    # destroys the cluster. Turn it on for long runs. The gain was not measured. Runs with this and
    # the next switches are in journal/promise-runs.md.
    running.add_argument("--ruin", action="store_true", help="end by destroying 3 or 4 disks")
    # Makes sure that each episode is met. Off, since the run then has no set length. Turn it on
    # with --episodes. The gain was not measured.
    once = {"dest": "seconds", "action": "store_const", "const": None, "default": argparse.SUPPRESS}
    running.add_argument("--once", help="deal each episode once, however long that takes", **once)
    # Fits dozens of nodes on a machine: 60 without it took 69 GB. Off, since a node that shares its
    # core starves. Turn it on for such runs, on a machine that does nothing else.
    running.add_argument("--node-cores", type=int, default=0, help="for each [default: all]")
    # Three of its episodes catch version 0.2. Off, since it replaces the voters and their episodes.
    # Turn it on after a change to the catalog.
    running.add_argument("--own-etcd", action="store_true", help="in place of voters on the nodes")
    # Caught version 0.2 counting a disk twice, which no run by address did. Off, so that old seeds
    # run as before. Turn it on after a change to how nodes know each other.
    running.add_argument("--by-name", action="store_true", help="nodes go by `localhost`")
    # Spares the first episode on zones its rolling restart, of some seconds a node. Off, since that
    # restart is a test too. Turn it on for dozens of nodes, or to have every episode meet zones.
    running.add_argument("--zones", action="store_true", help="begin with three zones")
    # Checks an upgrade. Off, since it needs a second program. Turn it on for a release. The
    # gain was not measured.
    running.add_argument("--upgrade-from", type=Path, help="start on this program")
    # Makes scenarios really shuffle. Off, since it takes time and memory. Turn it on after a change
    # to shuffles or subqueries. The gain was not measured.
    running.add_argument("--large-rows", type=int, default=0, help="add a table; 5000000 shuffles")
    for flags in (recording, recovering):
        flags.add_argument("--addresses", type=lambda text: text.split(","), required=True)
    announcing.add_argument("fault", help="its name")
    announcing.add_argument("duty", choices=DUTIES, help="see promises/record.py")
    announcing.add_argument("nodes", type=int, nargs="*", help="victims, by place in --addresses")
    return parser.parse_args()


if __name__ == "__main__":
    arguments = parse_arguments()
    sys.exit(arguments.action(arguments))
