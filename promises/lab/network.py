"""The network between nodes that share one loopback device, in a namespace of our own.

Each node runs under a group id of its own, with which nftables marks the connections that it
opens; the port tells who is at the other end. Clients' connections carry no mark and are never
disturbed, so clients go on asking the nodes on both sides of a partition.
"""

import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

from .disk import run

FIRST_GROUP = 50_000
MTU = 16_000
DELAY_DEVICE, DELAY_MARK = "delay", 1
# Where a second machine listens that is given a node's address.
ELSEWHERE = "127.0.0.2"


class Network:
    def __init__(self):
        self._rules, self._nodes = [], []
        run("ip", "link", "set", "lo", "mtu", MTU, "up")
        # Marked packets take a detour through the delay line, which hands them back later.
        run("ip", "tuntap", "add", "mode", "tun", "name", DELAY_DEVICE)
        run("ip", "link", "set", DELAY_DEVICE, "mtu", MTU, "txqueuelen", 10_000, "up")
        for device in ("all", DELAY_DEVICE):
            for setting, value in (("route_localnet", 1), ("accept_local", 1), ("rp_filter", 0)):
                Path(f"/proc/sys/net/ipv4/conf/{device}/{setting}").write_text(str(value))
        run("ip", "route", "add", "127.0.0.0/8", "dev", DELAY_DEVICE, "table", 100)
        run("ip", "rule", "add", "priority", 10, "fwmark", DELAY_MARK, "iif", "lo", "table", 100)
        run("ip", "rule", "add", "priority", 20, "table", "local")
        run("ip", "rule", "delete", "priority", 0)
        subprocess.Popen([sys.executable, Path(__file__).with_name("delay_line.py"), DELAY_DEVICE])

    def attach(self, nodes):
        self._nodes = nodes
        self._apply()

    def cut(self, senders, receivers):
        """Loses every packet in one direction."""
        return self._imposed("input", self._packets(senders, receivers), "drop")

    def bar(self, callers, callees):
        """Like a firewall: the callers' connections are dead, and those made to them work."""
        return self._imposed("input", self._requests(callers, callees), "drop")

    def lose(self, these, those, percent):
        packets = self._packets(these, those) + self._packets(those, these)
        return self._imposed("input", packets, f"numgen random mod 100 < {percent} drop")

    def delay(self, these, those):
        packets = self._packets(these, those) + self._packets(those, these)
        return self._imposed("output", packets, f"meta mark set {DELAY_MARK}")

    def redirect(self, node):
        """New connections of the node's peers lead elsewhere. Its clients still reach it."""
        return self._imposed("names", [f"tcp dport {node.peer_port}"], f"dnat to {ELSEWHERE}")

    def strand(self, node):
        """Beside `redirect`: the connections that its peers already had are dead too."""
        return self._imposed("input", [f"ip daddr 127.0.0.1 tcp dport {node.peer_port}"], "drop")

    def _requests(self, callers, callees):
        return [f"ct direction original ct mark {marks(callers)} tcp dport {ports(callees)}"]

    def _packets(self, senders, receivers):
        replies = f"ct direction reply ct mark {marks(receivers)} tcp sport {ports(senders)}"
        return [*self._requests(senders, receivers), replies]

    @contextmanager
    def _imposed(self, chain, matches, action):
        rules = [f"add rule ip faults {chain} {match} {action}" for match in matches]
        self._rules += rules
        self._apply()
        yield
        for rule in rules:
            self._rules.remove(rule)
        self._apply()

    def _apply(self):
        names = ["add chain ip faults names { type nat hook output priority -100; }"]
        script = [
            "add table ip faults",
            "flush table ip faults",
            "add chain ip faults output { type route hook output priority 0; }",
            "add chain ip faults input { type filter hook input priority 0; }",
            *(names if any(" names " in rule for rule in self._rules) else []),
            *(
                f"add rule ip faults output ct direction original meta skgid {node.group} "
                f"ct mark set {node.group}"
                for node in self._nodes
            ),
            *self._rules,
        ]
        subprocess.run(["nft", "-f", "-"], input="\n".join(script) + "\n", text=True, check=True)


def marks(nodes):
    return "{" + ", ".join(str(node.group) for node in nodes) + "}"


def ports(nodes):
    return "{" + ", ".join(f"{node.peer_port}-{node.peer_port + 2}" for node in nodes) + "}"
