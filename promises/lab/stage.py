"""Plays episodes on a cluster under load, and writes down what it did."""

import itertools
import math
import random
import time

from ..record import ANSWERING, CALM, COPIES, SAFE, Census, now
from ..session import ask, seems_whole_to
from . import episodes
from .cluster import Node

RECOVERY_S = 120
ASKS_FOR_RECOVERY = "cannot prove that they have its latest changes"
# Longer than voters that have proof wait for a silent one.
REFUSAL_S = 30
# More than the first tables, so some are captures.
FIRST_WRITES_WITH_LISTS = 6
FIRST_CALM_S, CALM_S, COLLECTING_S = 5, 1, 3


class Stage:
    def __init__(self, cluster, clients, recorder):
        self.cluster, self._clients, self._recorder = cluster, clients, recorder
        self._episode, self._victims = "start", []
        self._asked_at = now()
        self._spent_s = 0.0

    def play(self, seed, seconds, deck, end_in_ruin, first_calm_s=FIRST_CALM_S, upgrade_to=None):
        """Deals episodes until the time is up, or the cluster does not recover from one.

        With no `seconds`, the deck is dealt once. With `upgrade_to`, all nodes are stopped after the
        first calm, and started as that program.
        """
        everyone = [node.index for node in self.cluster.nodes]
        if not self.await_whole(self.cluster.nodes):
            return
        self._episode = f"start, with cells of {[len(cell) for cell in self.cluster.cells()]}"
        deck = deck or episodes.deck_for(seed, len(self.cluster.cells()), len(everyone))
        self.phase(CALM, [])
        self._clients.set_up()
        if self.cluster.has_lists and not upgrade_to:
            self._expect_lists()
        self._clients.start()
        self.count_copies(since=self._asked_at)
        time.sleep(first_calm_s)
        shuffler, deadline, whole = random.Random(seed), now() + (seconds or math.inf), True
        rounds = itertools.count() if seconds else range(1)
        deals = (card for _ in rounds for card in shuffler.sample(deck, len(deck)))
        if upgrade_to:
            whole = self._upgrade(upgrade_to, random.Random(f"{seed}/upgrade"))
        for number, episode in enumerate(deals):
            if not whole or now() > deadline:
                break
            rng = random.Random(f"{seed}/episode/{number}")
            self._episode = f"{number} {episode.__name__}"
            episode(self, rng)
            whole = self._recover(rng)
        self._clients.finish(everyone if whole else everyone[:1])
        if whole:
            self._count_copies_at_rest()
        if whole and end_in_ruin:
            self._episode = "ruin"
            self._clients.start()
            episodes.ruin(self, shuffler)
            self._clients.stop()

    def _expect_lists(self):
        if (count := len(self.cluster.writes_with_lists())) < FIRST_WRITES_WITH_LISTS:
            self.breach(f"only {count} tables and captures have lists, so those meet no faults")

    def _upgrade(self, binary, rng):
        nodes = self.cluster.nodes
        self._episode = "upgrade"
        self.phase(SAFE, nodes)
        self.note("upgrade", nodes)
        for node in nodes:
            node.terminate()
        for node in nodes:
            self.await_exit(node, "stop")
        self.cluster.install(binary)
        for node in rng.sample(nodes, len(nodes)):
            node.start()
        return self._recover(rng)

    def _recover(self, rng):
        if not self.await_whole(self.cluster.nodes):
            self.phase(SAFE, self.cluster.nodes)
            return False
        self.phase(CALM, [])
        self.count_copies(since=self._asked_at)
        self._clients.audit([rng.choice(self.cluster.nodes).index])
        # So an old disk is anything from seconds to minutes old.
        rng.choice(self.cluster.nodes).disk.back_up()
        time.sleep(CALM_S)
        return True

    def await_whole(self, nodes):
        """Only restarts what has exited, as any supervisor would. The rest is up to the cluster."""
        deadline = self._deadline_to_be_back()
        while now() < deadline:
            for node in nodes:
                if not node.running:
                    if node not in self._victims:
                        self.breach(f"node {node.index} exited, though nothing was done to it")
                    self._recorder.event("restart", "it had exited", [node.index])
                    node.kill()
                    node.start()
            self._asked_at = now()
            if all(seems_whole_to(node.address, len(nodes)) for node in nodes):
                return True
            time.sleep(0.3)
        health = {node.index: ask(node.address, "SELECT * FROM whatif.health") for node in nodes}
        self.breach(f"not whole again after {RECOVERY_S} s; whatif.health: {health}")
        return False

    def await_zones(self):
        sql = "SELECT survives_a_zone FROM whatif.health"
        return self._await_true(self.cluster.nodes[0], sql)

    def await_forgotten(self, nodes, via):
        peers = ", ".join(f"'{node.peer}'" for node in nodes)
        self._await_true(via, f"SELECT count(*) = 0 FROM whatif.nodes WHERE address IN ({peers})")

    def _await_true(self, node, sql):
        deadline = now() + RECOVERY_S
        while now() < deadline:
            if ask(node.address, sql) == [(True,)]:
                return True
            time.sleep(0.3)
        self.breach(f"not true after {RECOVERY_S} s: {sql}")
        return False

    def count_copies(self, since):
        """No write that had ended at that time may lack a copy now."""
        self._recorder.census(Census(since, self.cluster.copies(self.cluster.nodes)))

    def _count_copies_at_rest(self):
        time.sleep(COLLECTING_S)
        self.await_copies(self.cluster.nodes, "with all clients gone")
        self._recorder.census(Census(now(), self.cluster.copies(self.cluster.nodes), last=True))

    def await_copies(self, nodes, circumstance):
        """Each file that is now short of copies on these nodes has to get them, or be collected."""
        deadline, short = now() + RECOVERY_S, set(self.cluster.copies(nodes))
        while now() < deadline:
            copies = self.cluster.copies(nodes)
            short = {name for name in short if 0 < copies[name] < COPIES}
            if not short:
                return
            time.sleep(0.5)
        self.breach(
            f"{len(short)} files lack copies for {RECOVERY_S} s, {circumstance}: {min(short)}"
        )

    def await_exit(self, node, order):
        deadline = now() + RECOVERY_S
        while node.running and now() < deadline:
            time.sleep(0.1)
        if node.running:
            self.breach(f"node {node.index} was told to {order}, and runs {RECOVERY_S} s later")
        node.kill()

    def expect_bad_health(self, witness):
        if seems_whole_to(witness.address, len(self.cluster.nodes)):
            self.breach(f"node {witness.index} says that nothing lacks, while a node is down")

    def aim(self, count, rng):
        """Victims: the leader, a write's coordinator, the holders of one shard, or just any.

        Or neighbours in a cell, who are likely to be some node's first and second relay there.
        """
        target = rng.choice(["leader", "coordinator", "shard", "neighbours", "any"])
        first = []
        if target == "leader":
            first = self.cluster.voters()[: rng.choice([1, count])]
        elif target == "shard":
            first = self.cluster.holders_of_one_shard(rng)
        elif target == "neighbours":
            cell = rng.choice(self.cluster.cells())
            start = rng.randrange(len(cell))
            first = cell[start:] + cell[:start]
        elif target == "coordinator":
            first = self.await_coordinator("create capture", "load")
        self._episode += f", aimed at {target}"
        rest = self.cluster.others(*first)
        return (first + rng.sample(rest, len(rest)))[:count]

    def await_coordinator(self, *kinds):
        """A list of one node that is in the midst of such a write, or none if none comes soon."""
        first, deadline = [], now() + 3
        while not first and now() < deadline:
            time.sleep(0.005)
            first = [self.cluster.nodes[n] for n in self._clients.coordinators(kinds)[:1]]
        return first

    def await_commit(self):
        self._clients.await_load(timeout_s=30)

    def expect_commit(self, circumstance):
        if not self._clients.await_load(RECOVERY_S):
            self.breach(f"no load was acknowledged in {RECOVERY_S} s, {circumstance}")

    def expect_refusal(self, node: Node, circumstance: str) -> None:
        deadline = now() + REFUSAL_S
        while now() < deadline:
            if ask(node.address, "SELECT count(*) FROM shops"):
                self.breach(f"node {node.index} answers without proof, {circumstance}")
                return
            time.sleep(0.3)

    def expect_service_without(self, nodes, voters, circumstance):
        """After a restart of all, the others have to come to read and to write."""
        self.recover_if_asked([node for node in nodes if node in voters])
        if self.await_catalog(self.cluster.others(*nodes)):
            self.phase(ANSWERING, nodes)
            self.expect_commit(circumstance)

    def attack(self, rng):
        self._clients.attack(rng)

    def rush(self, nodes, **patience):
        return self._clients.rush([node.index for node in nodes], **patience)

    def shuffling(self, nodes):
        return self._clients.shuffling([node.index for node in nodes])

    def reading_through(self, node):
        return self._clients.reading_through(node.index)

    def exchanging(self):
        return self._clients.exchanging()

    def lone_load(self, node, rng):
        return self._clients.lone_load(node.index, rng)

    def hushed(self):
        return self._clients.hushed()

    def witnessing(self, writers, *watched):
        """The lists of watched nodes take turns."""
        turns = itertools.cycle([node.index for node in nodes] for nodes in watched)
        return self._clients.witnessing([node.index for node in writers], turns)

    def volleys(self, nodes):
        return self._clients.volleys([node.index for node in nodes])

    def look_at_rush(self, nodes):
        self._clients.look_at_rush([node.index for node in nodes])

    def await_catalog(self, nodes):
        """Returns whether all the nodes came to serve, and to reach the catalog."""
        deadline = self._deadline_to_be_back()
        while now() < deadline:
            if all(ask(node.address, "SELECT * FROM whatif.health") for node in nodes):
                return True
            time.sleep(0.3)
        self.breach(f"no catalog after {RECOVERY_S} s, with only two nodes down")
        return False

    def ruin_disks(self, nodes: list[Node], rng: random.Random) -> list[Node]:
        """Gives each an old disk or an empty one. Returns the voters that so lose their logs."""
        votes = {node: node.vote_on_disk() for node in nodes}
        for node in nodes:
            self.swap_disk(node, old=rng.random() < 0.5)
        return [node for node in nodes if votes[node] not in (None, node.vote_on_disk())]

    def recover_if_asked(self, missing: list[Node]) -> None:
        """The operator's step, after a restart without these voters. With none missing there is no such step.

        It has to keep every change, and counts towards the time in which the cluster must be back.
        """
        sound, began = self.cluster.others(*missing), now()
        while missing and now() < began + RECOVERY_S:
            if ask(sound[0].address, "SELECT * FROM whatif.health"):
                break
            if asking := [node for node in sound if node.has_logged(ASKS_FOR_RECOVERY)]:
                self.note("recovery by the operator", asking[:1])
                said = self.cluster.recover(via=asking[0])
                if "goes on from the log" in said and "It has every change" not in said:
                    self.breach(f"after two losses, the recovery says: {said}")
                break
            time.sleep(0.3)
        self._spent_s = now() - began

    def _deadline_to_be_back(self) -> float:
        spent_s, self._spent_s = self._spent_s, 0.0
        return now() + RECOVERY_S - spent_s

    def await_learner(self, nodes):
        """Returns the instant that one of the nodes is a learner that has found its leader."""
        signs, deadline = ("\netcd_server_is_learner 1", "\netcd_server_has_leader 1"), now() + 20
        while now() < deadline:
            pages = (node.voter_metrics() for node in nodes)
            if any(all(sign in page for sign in signs) for page in pages):
                # Long enough for its node to notice, and mostly too short for its promotion.
                time.sleep(0.05)
                return
            time.sleep(0.01)

    def phase(self, duty, victims):
        self._victims = victims
        self._recorder.event("phase", self._episode, [node.index for node in victims], duty)

    def inflict(self, fault, node, rng):
        self.note(fault.__name__.replace("_", " "), [node])
        return fault(self.cluster, node, rng)

    def swap_disk(self, node, old):
        """Gives a node that is down an old disk or an empty one."""
        self.note("old disk" if old else "empty disk", [node])
        if old:
            node.disk.replace_with_backup()
        else:
            node.disk.replace_with_empty()

    def note(self, fault, nodes):
        self._recorder.event("fault", fault, [node.index for node in nodes])

    def breach(self, what):
        self._recorder.event("breach", f"episode {self._episode}: {what}")
