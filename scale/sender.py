"""The steps of a run, as the machine that sends the load takes them. Each writes its lines as they come."""

import csv
import json
import os
import socket
import statistics
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from speed.workload import ROOT, Capture, read_toml

from . import second_opinion, store
from .machine import COUNTERS, SQL_PORT

TARIFFS = read_toml("scale/tariffs.toml")
TOTALS = "SELECT count(*), sum(call_id), sum(seconds), sum(customer_id), sum(called_id) FROM {}"
BURST = 40
FORM_WITHIN_S = 600
# In order of worth. The last two replace or change what the others need.
STEPS = "load captures larkspur-day burst flat-out cost join tariffs opinion day hops refresh hot-key".split()


class Failed(Exception):
    pass


class Sender:
    def __init__(self, run):
        self.run, self.is_first = run, run.sender == 0
        self.environment = {**os.environ, "PGPASSWORD": (run.kit / "password").read_text().strip()}
        # The seeds come last, so that no voter of the catalog coordinates a step.
        self.hosts = run.hosts[5:] + run.hosts[:5]
        self.victims = run.hosts[len(run.keepers) :]

    def send(self, steps):
        """A step that fails costs only itself."""
        for name in steps or STEPS:
            self.await_nodes()
            self.say(f"== {name}, {time.strftime('%T', time.gmtime())}, {len(self.hosts)} nodes, {self.run.program}")
            is_shared = name in ("day", "larkspur-day", "burst", "flat-out", "faults")
            try:
                if self.is_first or is_shared:
                    getattr(self, name.replace("-", "_"))()
            except Failed as failure:
                self.say(f"FAILED: {failure}")
        self.say("== end")

    # The steps.

    def load(self):
        for table in TARIFFS["table"]:
            self.fill(table["name"], table["name"], is_watched=table["name"] == "calls")
        for run in ("the first query", "the second"):
            rows, took_s = self.timed(TOTALS.format("calls"))
            self.say(f"{run}: {took_s:.2f} s, {' '.join(rows[0])}")
        if missing := self.run.calls - int(rows[0][0]):
            self.say(f"{missing} calls are MISSING, which is right only if machines are broken")
        self.show("SELECT * FROM whatif.tables WHERE name = 'calls'")

    def generate(self):
        """Larkspur's tables from the built-in generator, and its captures, for a program that cannot load the files."""
        self.bench("setup")

    def captures(self):
        self.bench("setup", "--keep-tables")

    def tariffs(self):
        for capture in TARIFFS["capture"]:
            if capture["name"] not in self.run.without:
                self.make(capture["name"])
        self.show("SELECT name, bytes FROM whatif.captures ORDER BY name")

    def day(self):
        self.working_day("day", self.run.day_s, self.run.checks, *self.both_workloads())

    def larkspur_day(self):
        self.working_day("larkspur-day", self.run.day_s, self.run.checks)

    def burst(self):
        flags = ["--only", "every_term", "--no-capturing", "--burst-gap-s", 10, "--csv", self.run.out / "burst.csv"]
        share = BURST // self.run.senders
        self.bench("load", "--analysts", 0, "--burst", share, "--seconds", 30, "--checks", int(self.is_first), *flags)

    def cost(self):
        """The CPU time of a scenario of the day's mix, with nothing else running."""
        self.bench("load", "--flat-out", "--analysts", 4, "--seconds", 15, "--checks", 0)

    def flat_out(self):
        analysts = 2 * len(self.hosts) // self.run.senders
        self.bench("load", "--flat-out", "--only", "everyday", "--analysts", analysts, "--seconds", 15, "--checks", 0)

    def join(self):
        """The join off the key, as a plain query and as a capture, in each number of hops."""
        capture = Capture.parse(next(spec for spec in TARIFFS["capture"] if spec["name"] == "who_calls_whom"))
        capture.name = "joined"
        for hops in self.run.hops:
            for name, statement in [("plain", capture.query), ("capture", capture.create())]:
                with self.watched(f"who_calls_whom, {name}, hops {hops}"):
                    self.sql(statement, hops=hops)
            self.sql("DROP CAPTURE joined")

    def opinion(self):
        opinions = store.ask_all(self.run.keepers, f"{store.BUCKET}/{second_opinion.FILE}").values()
        for line in second_opinion.judge(opinions, self.run.seed, self.stored_captures(), self.sql):
            self.say(line)

    def hops(self):
        for hops in self.run.hops:
            self.load_again(hops)

    def exchange_faults(self):
        """Destroy two machines while its load runs."""
        self.load_again("2", self.victims)

    def join_faults(self):
        """Destroy two machines while its query runs. The capture of the same query has the right answer."""
        query = next(spec["query"] for spec in TARIFFS["capture"] if spec["name"] == "who_calls_whom")
        with self.watched("who_calls_whom, plain, hops 2", self.victims):
            rows = self.sql(query, hops="2")
        is_right = sorted(rows) == sorted(self.sql("SELECT * FROM who_calls_whom"))
        self.say(f"its {len(rows)} rows are {'right' if is_right else 'WRONG'}")

    def refresh(self):
        """One more day of calls in every capture, beside the working day. Then each baseline must be the query's answer."""
        seconds, names = self.run.refresh_s, self.stored_captures()
        day = threading.Thread(target=self.working_day, args=("refresh", seconds, 0, *self.both_workloads()))
        day.start()
        time.sleep(15)
        began = time.monotonic()
        self.say(f"the next day is loaded in {self.timed(self.copy('calls', 'next_day'))[1]:.2f} s")

        def refresh(place):
            try:
                took_s = self.timed(f"REFRESH CAPTURE {names[place]}", host=place)[1]
                self.say(f"refresh {names[place]:<17}{took_s:>8.2f} s")
            except Failed as failure:
                self.say(f"refresh {names[place]} FAILED: {failure}")

        with ThreadPoolExecutor(self.run.refreshing) as pool:
            list(pool.map(refresh, range(len(names))))
        self.say(f"{len(names)} captures were refreshed {time.monotonic() - began:.1f} s after the load began")
        day.join()
        specs = read_toml("crates/larkspur/workload.toml")["capture"] + TARIFFS["capture"]
        for capture in (Capture.parse(spec) for spec in specs if spec["name"] in names):
            is_right = sorted(self.sql(f"SELECT * FROM {capture.name}")) == sorted(self.sql(capture.fill(capture.query)))
            self.say(f"{capture.name}: the baseline is {'right' if is_right else 'WRONG'}")

    def faults(self):
        """Destroy two machines meanwhile. The bursts are so close that every fault meets one."""
        watcher = threading.Thread(target=self.watch_repair, args=(time.monotonic() + self.run.faults_s,))
        watcher.start()
        self.working_day("faults", self.run.faults_s, self.run.checks, "--burst-gap-s", 2)
        watcher.join()

    def hot_key(self):
        for name in self.stored_captures():
            self.sql(f"DROP CAPTURE {name}")
        self.fill("calls", "hot_calls", is_watched=True)
        self.show("SELECT * FROM whatif.tables WHERE name = 'calls'")
        with self.watched("the captures"):
            self.bench("setup", "--keep-tables", copies=1)
        self.working_day("hot-key", 30, 0, "--burst-gap-s", 10, copies=1)

    # Their parts.

    def fill(self, name, files, hops=None, is_watched=False, victims=()):
        table = next(table for table in TARIFFS["table"] if files.endswith(table["name"]))
        layout = f"BY ({table['distributed_by']})" if "distributed_by" in table else "REPLICATED"
        self.sql(f"DROP TABLE IF EXISTS {name}")
        self.sql(f"CREATE TABLE {name} ({table['columns']}) DISTRIBUTED {layout}")
        if not is_watched:
            return self.say(f"load {files:<12}{self.timed(self.copy(name, files))[1]:>8.2f} s")
        with self.watched(f"load {files}, hops {hops or 'auto'}", victims):
            self.sql(self.copy(name, files), hops=hops)

    def copy(self, table, files):
        return f"COPY {table} FROM 's3://{store.BUCKET}/{files}/' (FORMAT parquet)"

    def load_again(self, hops, victims=()):
        self.fill("calls_again", "calls", hops, is_watched=True, victims=victims)
        totals = self.sql(TOTALS.format("calls_again"))
        expected = self.sql(TOTALS.format("calls WHERE started_at < '2027-01-01'"))
        self.say(f"{totals[0][0]} rows, whose totals are {'right' if totals == expected else 'WRONG'}")
        self.show("SELECT * FROM whatif.tables WHERE name = 'calls_again'")
        self.sql("DROP TABLE calls_again")

    def make(self, name):
        try:
            self.bench("setup", "--keep-tables", "--with", ROOT / "scale/tariffs.toml", "--only", name, limit_s=self.run.limit_s)
        except Failed as failure:
            self.say(f"{name} FAILED: {failure}")

    def stored_captures(self):
        return [name for name, in self.sql("SELECT name FROM whatif.captures ORDER BY name") if name != "being_made"]

    def both_workloads(self):
        asked = [name for name in self.stored_captures() if name not in self.run.without]
        return ["--with", ROOT / "scale/tariffs.toml", "--only", ",".join(f"{name}." for name in asked)]

    def working_day(self, name, seconds, checks, *flags, copies=None):
        """Only the first sender makes the further capture, and checks so many answers of each class."""
        duties = ["--checks", checks] if self.is_first else ["--checks", 0, "--no-capturing"]
        shares = ["--analysts", self.run.analysts // self.run.senders, "--burst", BURST // self.run.senders]
        with self.watched(name):
            self.bench("load", "--seconds", seconds, "--csv", self.run.out / f"{name}.csv", *shares, *duties, *flags, copies=copies)

    def watch_repair(self, until):
        """Tells each change in the cluster's health, and goes on for a while if copies are still missing."""
        last = (None, True)
        while self.is_first and time.monotonic() < until + (0 if last[1] else self.run.limit_s):
            try:
                health = self.sql("SELECT nodes_up, under_replicated FROM whatif.health")[0]
            except Failed:
                continue
            if (state := (health[0], health[1] == "0")) != last:
                self.say(f"at {time.time():.0f}: {health[0]} nodes are up, and {health[1]} copies are missing")
            last = state
            time.sleep(2)

    @contextmanager
    def watched(self, name, victims=()):
        """Tells how long the work took, and what the median and the busiest machine used."""
        before = store.ask_all(self.hosts, "usage")
        latest, is_done = dict(before), threading.Event()

        def watch():
            # What a victim has counted is lost with it. Only they are asked, since each scrape has every node list its disk.
            while not is_done.wait(self.run.watch_every_s):
                latest.update(store.ask_all(victims, "usage", timeout_s=3))

        if victims:
            threading.Thread(target=watch, daemon=True).start()
        began = time.monotonic()
        try:
            yield
        finally:
            took_s = time.monotonic() - began
            is_done.set()
            after = store.ask_all(self.hosts, "usage")
            with (self.run.out / "usage.jsonl").open("a") as file:
                print(json.dumps({"step": name, "before": before, "after": after}), file=file)
            self.say(f"{name}: {took_s:.2f} s\n  {self.describe(before, latest | after, after)}")

    @staticmethod
    def describe(before, latest, after):
        def grown(key, seen):
            return [used[key] - before[host][key] for host, used in seen.items() if key in used and key in before.get(host, {})]

        spreads = {key: grown(key, after) for key in ("cpu_s", "machine_cpu_s")}
        for key in ("resident_mib", "peak_mib", "stored_mib", "peers", "files", "threads"):
            spreads[key] = [used[key] for used in after.values() if key in used]
        parts = [f"{key} {statistics.median(values):.1f}/{max(values):.1f}" for key, values in spreads.items() if values]
        sums = [f"{key} {sum(grown(key, latest)):.0f}" for key in COUNTERS]
        return f"median/most: {', '.join(parts)}\n  in all: {', '.join(sums)}"

    def await_nodes(self):
        """Goes on with the machines that answer, once all but the spare ones have."""

        def is_up(host):
            try:
                socket.create_connection((host, SQL_PORT), timeout=3).close()
                return True
            except OSError:
                return False

        deadline = time.monotonic() + FORM_WITHIN_S
        while True:
            with ThreadPoolExecutor(64) as pool:
                up = [host for host, answers in zip(self.hosts, pool.map(is_up, self.hosts)) if answers]
            is_formed = (self.run.out / "formed").exists()
            if is_formed or len(up) >= len(self.hosts) - self.run.spare or time.monotonic() > deadline:
                break
            time.sleep(2)
        if not is_formed:
            (self.run.out / "formed").touch()
            time.sleep(self.run.settle_s)
            return self.await_nodes()
        self.hosts = up

    def bench(self, command, *flags, copies=None, limit_s=None):
        own = self.hosts[self.run.sender :: self.run.senders] if command == "load" else self.hosts
        line = ["timeout", limit_s or 0, self.run.kit / "whatif-bench", command, "--calls", self.run.calls]
        line += ["--addresses", ",".join(f"{host}:{SQL_PORT}" for host in own), "--copies", copies or self.run.copies]
        line += ["--authority", self.run.kit / "credentials/ca.pem", "--server-name", "localhost", *flags]
        options = dict(env=self.environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        with subprocess.Popen([str(part) for part in line], **options) as process:
            for printed in process.stdout:
                self.say(printed.rstrip()[:400])
        if process.returncode:
            raise Failed(f"it was stopped after {limit_s} s" if process.returncode == 124 else "the driver has failed")

    def sql(self, statement, hops=None, host=0, header=False):
        settings = [f"SET statement_timeout = '{self.run.limit_s}s'"] + [f"SET exchange_hops = {hops}"] * (hops in ("1", "2"))
        line = ["psql", "-h", self.hosts[host % len(self.hosts)], "-p", str(SQL_PORT), "-U", "whatif", "-qX", "--csv"]
        line += ["-v", "ON_ERROR_STOP=1", *(part for text in [*settings, statement] for part in ("-c", text))]
        done = subprocess.run(line + ["-t"] * (not header), env=self.environment, capture_output=True, text=True)
        if done.returncode:
            raise Failed(done.stderr.strip()[-600:])
        return list(csv.reader(done.stdout.splitlines()))

    def timed(self, statement, **options):
        """The time includes signing in."""
        began = time.monotonic()
        return self.sql(statement, **options), time.monotonic() - began

    def show(self, query):
        for row in self.sql(query, header=True):
            self.say("  " + " ".join(row))

    def say(self, line):
        print(line, flush=True)
        with (self.run.out / "report.txt").open("a") as report:
            print(line, file=report)
