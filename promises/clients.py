"""The load: an analyst on every node, and writers that pick a node for each statement."""

import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

from . import hostile, workload
from .chains import Chains
from .imports import Importer
from .lab.strain import repeating
from .record import AIMED_FROM_SEED, SCALE_FROM_SEED, UNSENT, now
from .session import DEFAULT_TIMEOUT_S, Session
from .stock import Warehouse
from .warmth import ask_warmly
from .witnesses import Witnesses

LOADERS, CAPTURERS = 2, 3
KEPT_TABLES, KEPT_CAPTURES = 4, 6
SETTLING_S = 60
RUSHING_LOADERS, RUSHING_CAPTURERS = 6, 3

# Enough that segments are mapped, not read whole, and that a capture is there to be interrupted.
LARGE_ROWS = 400_000
# Enough for a file in every shard.
LONE_ROWS = 2000

# Writers replace and drop these names under each other's feet. Other names are written once.
CONTESTED = [f"contested_{n}" for n in range(3)]

# A short timeout makes writes give up in the middle of faults that the default would outlast.
WRITE_TIMEOUTS_S = [2, DEFAULT_TIMEOUT_S]


class Clients:
    def __init__(self, addresses, recorder, seed, import_folder=None, large_rows=0):
        self._addresses, self._recorder, self._seed = addresses, recorder, seed
        self._nodes = range(len(addresses))
        self._lock, self._stop = threading.Lock(), threading.Event()
        self._threads, self._sessions, self._crashes = [], [], []
        # Each role holds its lock while it does one thing.
        self._turns = []
        self._serial = itertools.count(1)
        self._own, self._rng = Session(addresses, recorder), random.Random(f"{seed}/audit")
        self._tables, self._loads, self._large = [], 0, None
        # Each capture that is worth asking about, and the table that it probably reads.
        self._captures = {}
        self._droppable = []
        # What the last rush wrote to: tables, and captures with their table.
        self._rushed_tables, self._rushed_captures = [], {}
        self._lone_tables, self._witnesses = [], []
        self._loaded, self._last_load_start = threading.Condition(), 0
        # Clients with tables of their own.
        self._guests = [Warehouse(seed, self._nodes)]
        if import_folder:
            self._guests.append(Importer(import_folder, seed, self._nodes))
        if large_rows:
            self._guests.append(Chains(large_rows, self._nodes))

    def start(self):
        self._stop.clear()
        roles = [(self._analyse, node) for node in self._nodes]
        roles += [(self._load, n) for n in range(LOADERS)]
        roles += [(self._capture, n) for n in range(CAPTURERS)]
        roles += [(self._use_large_table, 0), (self._rerun, 0), (self._watch, 0)]
        roles += [(self._ask_warmly, 0)] * (self._seed >= SCALE_FROM_SEED)
        roles += [role for guest in self._guests for role in guest.roles()]
        for role, index in roles:
            self._sessions.append(Session(self._addresses, self._recorder))
            rng = random.Random(f"{self._seed}/{role.__name__}/{index}")
            self._turns.append(threading.Lock())
            arguments = (role, self._turns[-1], self._sessions[-1], index, rng)
            self._threads.append(threading.Thread(target=self._repeat, args=arguments, daemon=True))
            self._threads[-1].start()

    def stop(self):
        self._stop.set()
        for thread in self._threads:
            thread.join()
        if self._crashes:
            raise SystemExit(f"A client crashed, so the record is not whole: {self._crashes[0]!r}")

    def coordinators(self, kinds):
        """The nodes that coordinate such a write at this instant."""
        calls = [session.current for session in self._sessions]
        return [call.node for call in calls if call and call.kind in kinds]

    def await_load(self, timeout_s):
        """Returns the instant that a load which is sent from now on has been acknowledged."""
        since = now()
        with self._loaded:
            return self._loaded.wait_for(lambda: self._last_load_start > since, timeout_s)

    def attack(self, rng):
        """Sends every hostile statement, two at a time. Returns when all have ended."""
        statements = list(hostile.statements(self._large, LARGE_ROWS).items())
        rng.shuffle(statements)

        def send(item, seed):
            name, (sql, answer) = item
            sessions = [Session(self._addresses, self._recorder) for _ in range(2)]
            tag = f"hostile {seed}"
            hostile.attack(name, sql, answer, tag, sessions, self._nodes, random.Random(seed))

        with ThreadPoolExecutor(2) as pool:
            list(pool.map(send, statements, [rng.getrandbits(32) for _ in statements]))

    @contextmanager
    def rush(self, nodes, timeout_s=DEFAULT_TIMEOUT_S):
        """More writers, who never pause, so that a fault finds some at every step of a commit.

        Each keeps to a name and a node, and ends at its first failure. They are made ready on entry,
        and begin when the function that is yielded is called.
        """
        writers = self._ready_rush(nodes)
        begun, ended = threading.Event(), threading.Event()

        def write(calls, node):
            session = Session(self._addresses, self._recorder)
            begun.wait()
            for call in calls:
                if ended.is_set() or not session.send(call, node, timeout_s).ok:
                    return

        with ThreadPoolExecutor(len(writers) + 1) as pool:
            running = [pool.submit(write, *pair) for pair in zip(writers, itertools.cycle(nodes))]
            try:
                yield begun.set
            finally:
                ended.set()
                begun.set()
            for writer in running:
                writer.result()

    def _ready_rush(self, nodes):
        """Clears the last rush away. Returns the statements of each writer of the next."""

        def done(call):
            return self._own.send(call, nodes[0]).ok

        for table in self._rushed_tables:
            done(workload.drop_table(table))
        for name in self._rushed_captures:
            done(workload.drop_capture(name))
        self._rushed_tables, self._rushed_captures, writers = [], {}, []
        rng, numbers = random.Random(self._name("rush")), range(workload.LOADS_PER_TABLE)
        for placement in ["REPLICATED", "BY (sale_id)"] * (RUSHING_LOADERS // 2):
            table = self._name("sales")
            loads = [workload.load(table, n, workload.sales_rows(n, 4, rng), True) for n in numbers]
            if done(workload.create_table(table, workload.SALES, placement)) and done(loads[0]):
                self._rushed_tables.append(table)
                writers.append(loads[1:])
        for table in self._rushed_tables[:RUSHING_CAPTURERS]:
            name = self._name("rushed")
            calls = [
                workload.drop_capture(name)
                if n % 3 == 2
                else workload.create_capture(name, next(self._serial), table, True, rng)
                for n in numbers
            ]
            self._rushed_captures[name] = table
            done(calls[0])
            writers.append(calls[1:])
        return writers

    def look_at_rush(self, nodes):
        """Reads all that the last rush wrote to, through all the nodes at once."""

        def look(node, calls):
            session = Session(self._addresses, self._recorder)
            for call in calls:
                if session.send(call, node).outcome in ("WI002", UNSENT):
                    return

        calls = [[*self._rush_reads(), workload.list_captures()] for _ in nodes]
        with ThreadPoolExecutor(len(nodes)) as pool:
            list(pool.map(look, nodes, calls))

    def _rush_reads(self):
        scenarios = [workload.what_if(*item, self._rng) for item in self._rushed_captures.items()]
        return [*map(workload.scan, self._rushed_tables), *scenarios]

    @contextmanager
    def shuffling(self, nodes):
        """More readers, whose queries move rows between all nodes, or whose scenarios have subqueries."""
        ended, small, large = threading.Event(), self._tables[0], self._large

        def read(make, seed):
            session, rng = Session(self._addresses, self._recorder), random.Random(seed)
            while not ended.wait(rng.uniform(0, 1)):
                session.send(self._relayed(make(rng), rng), rng.choice(nodes))

        readers = [
            lambda _: workload.shuffled_join(small),
            lambda rng: workload.what_if_with_subquery("large", large, rng),
        ]
        with ThreadPoolExecutor(len(readers)) as pool:
            running = [pool.submit(read, make, self._name("reader")) for make in readers]
            try:
                yield
            finally:
                ended.set()
            for reader in running:
                reader.result()

    @contextmanager
    def reading_through(self, node):
        """One more reader, which keeps to one node, and reads the table that is being loaded."""
        session = Session(self._addresses, self._recorder)

        def read():
            session.send(workload.scan(self._tables[-1]), node)

        read()
        with repeating(read, every_s=0.05):
            yield

    @contextmanager
    def exchanging(self):
        """One more reader, whose joins move the large table between all nodes. Yields its session."""
        session, rng = Session(self._addresses, self._recorder), random.Random(self._name("reader"))

        def read():
            session.send(self._relayed(workload.regrouped_join(self._large, rng), rng), rng.choice(self._nodes))

        with repeating(read, every_s=0.5):
            yield session

    @contextmanager
    def hushed(self):
        """None of the usual clients sends anything."""
        with ExitStack() as turns:
            for turn in self._turns:
                turns.enter_context(turn)
            yield

    @contextmanager
    def witnessing(self, writers, watched):
        """One more writer, each of whose writes is at once looked for on the watched nodes."""
        witnesses = Witnesses(lambda: Session(self._addresses, self._recorder), self._name, self._serial)
        if not witnesses.set_up(writers[0]):
            yield witnesses
            return
        self._witnesses.append(witnesses)
        with witnesses.watching(writers, watched):
            yield witnesses

    @contextmanager
    def lone_load(self, node, rng):
        """Yields a function that loads a new table, while no other client sends anything."""
        table = self._name("sales")
        with self.hushed():
            if self._own.send(workload.create_table(table, workload.SALES, "BY (sale_id)"), node).ok:
                self._lone_tables.append(table)
            call = workload.load(table, 0, workload.sales_rows(0, LONE_ROWS, rng))
            yield lambda: self._own.send(call, node)

    @contextmanager
    def volleys(self, nodes):
        """Yields a function that sends a scenario to each of the nodes at once, and waits for all."""
        sessions = {node: Session(self._addresses, self._recorder) for node in nodes}
        rng = random.Random(self._name("reader"))

        def volley():
            captures = rng.choices(list(self._captures.items()), k=len(nodes))
            calls = [workload.what_if(*capture, rng) for capture in captures]
            list(pool.map(lambda call, node: sessions[node].send(call, node), calls, nodes))

        with ThreadPoolExecutor(len(nodes)) as pool:
            yield volley

    def audit(self, nodes, final=False):
        """Reads back all that should be there, through each of the nodes."""
        for node in nodes:
            calls = [workload.scan(table) for table in [*self._tables, self._large, *self._lone_tables]]
            calls += [workload.what_if(*item, self._rng) for item in list(self._captures.items())]
            calls += [workload.what_if("large", self._large, self._rng), workload.list_captures()]
            calls += [call for guest in self._guests for call in guest.audit(self._rng)]
            calls += [call for witnesses in self._witnesses for call in witnesses.reads()]
            for call in calls + self._rush_reads():
                call.facts["final"] = final
                if self._own.send(call, node).outcome in ("WI002", UNSENT):
                    break

    def finish(self, nodes):
        """Ends the load, lets interrupted captures end, and reads everything back."""
        self.stop()
        self._await_captures(nodes)
        self.audit(nodes, final=True)

    def reachable_nodes(self):
        return [n for n in self._nodes if self._own.send(workload.health(), n).outcome != UNSENT]

    def _await_captures(self, nodes):
        deadline = now() + SETTLING_S
        while now() < deadline:
            listing = self._own.send(workload.list_captures(), self._rng.choice(nodes))
            if listing.ok and "running" not in listing.column("state"):
                return
            time.sleep(1)

    def set_up(self):
        """The first table and the first captures are never dropped, so they meet every fault."""

        def insist(call):
            if not self._own.send(call, 0).ok:
                raise SystemExit(f"Could not set up: {call.sql[:60]}: {call.message}")

        for name, columns in workload.DIMENSIONS.items():
            insist(workload.drop_table(name))
            insist(workload.create_table(name, columns, "REPLICATED"))
            insist(workload.load(name, 0, workload.dimension_rows(name, self._rng)))
        self._large = self._name("sales")
        insist(workload.create_table(self._large, workload.SALES, "BY (sale_id)"))
        insist(workload.load(self._large, 0, workload.sales_rows(0, LARGE_ROWS, self._rng)))
        insist(workload.create_capture("large", next(self._serial), self._large, True, self._rng))
        table = self._name("sales")
        insist(workload.create_table(table, workload.SALES, "BY (sale_id)"))
        insist(workload.load(table, 0, workload.sales_rows(0, 1000, self._rng)))
        self._tables, self._loads = [table], 1
        for name in [*CONTESTED, self._name("kept"), self._name("kept")]:
            call = workload.create_capture(name, next(self._serial), table, True, self._rng)
            if name in CONTESTED and self._seed >= AIMED_FROM_SEED:
                call.facts["settings"]["merge_limit_terms"] = 0
            insist(call)
            self._captures[name] = table
        for guest in self._guests:
            for call in guest.opening():
                insist(call)

    def _relayed(self, call, rng):
        """Mostly has its rows take two hops, as in a large cluster."""
        if self._seed >= AIMED_FROM_SEED:
            call.facts["settings"]["shrink_thresholds"] = rng.choice([1, 16, 16])
        return call

    def _name(self, stem):
        """Names carry the seed, so that a run with another seed can follow on the same cluster."""
        return f"{stem}_{self._seed}_{next(self._serial)}"

    def _repeat(self, role, turn, session, index, rng):
        """A role does one thing, and returns the mean pause before the next."""

        def act():
            with turn:
                return role(session, index, rng)

        try:
            while not self._stop.wait(rng.uniform(0, 2) * act()):
                pass
        except Exception as crash:
            self._crashes.append(crash)
            raise

    def _write(self, session, call, rng):
        return session.send(call, rng.choice(self._nodes), rng.choice(WRITE_TIMEOUTS_S))

    def _analyse(self, session, node, rng):
        draw = rng.random()
        name = rng.choice(CONTESTED if rng.random() < 0.5 else list(self._captures))
        table = self._captures.get(name, self._tables[0])
        if draw < 0.08:
            session.send(workload.why_not(name, table, rng), node)
        elif draw < 0.2:
            session.send(workload.scan(rng.choice(self._tables[-2:])), node)
        elif draw < 0.22:
            session.send(workload.explain(name, table, rng), node)
        else:
            session.send(workload.what_if(name, table, rng), node)
        return 0.3

    def _ask_warmly(self, session, _index, rng):
        name = rng.choice(CONTESTED)
        call = workload.what_if(name, self._captures[name], rng)
        ask_warmly(session, call, name, rng.choice(self._nodes), rng)
        return 0.3

    def _load(self, session, _index, rng):
        with self._lock:
            table, number = self._tables[-1], self._loads
            self._loads += 1
        if number >= workload.LOADS_PER_TABLE:
            self._begin_table(session, table, rng)
            return 0.3
        few = rng.random() < 0.4
        rows = workload.sales_rows(number, rng.randrange(2, 8) if few else 120, rng)
        call = self._write(session, workload.load(table, number, rows, by_insert=few), rng)
        if call.ok:
            with self._loaded:
                self._last_load_start = call.start
                self._loaded.notify_all()
            session.send(workload.scan(table), rng.choice(self._nodes))
        return 0.6

    def _begin_table(self, session, full, rng):
        name = self._name("sales")
        placement = "REPLICATED" if rng.random() < 0.15 else "BY (sale_id)"
        if not self._write(session, workload.create_table(name, workload.SALES, placement), rng).ok:
            return
        with self._lock:
            if self._tables[-1] != full:
                unwanted = name
            else:
                self._tables, self._loads = [*self._tables, name], 0
                unwanted = self._tables.pop(1) if len(self._tables) > KEPT_TABLES else None
        if unwanted:
            self._write(session, workload.drop_table(unwanted), rng)
            session.send(workload.scan(unwanted), rng.choice(self._nodes))

    def _capture(self, session, _index, rng):
        table, draw = rng.choice(self._tables[-2:]), rng.random()
        with self._lock:
            surplus = self._droppable.pop(0) if len(self._droppable) > KEPT_CAPTURES else None
        if surplus:
            call = workload.drop_capture(surplus)
            del self._captures[surplus]
        elif draw < 0.1:
            call = workload.drop_capture(rng.choice(CONTESTED))
        else:
            replace = draw < 0.6
            name = rng.choice(CONTESTED) if replace else self._name("once")
            call = workload.create_capture(name, next(self._serial), table, replace, rng)
        self._write(session, call, rng)
        if call.outcome == UNSENT:
            return 0.2
        if call.kind == "create capture" and (call.ok or call.in_doubt):
            self._captures[call.name] = table
            if call.name not in CONTESTED and call.ok:
                self._droppable.append(call.name)
        if call.in_doubt:
            session.send(workload.list_captures(), rng.choice(self._nodes))
        # The instant after a write is when another node is likeliest to answer the old way.
        session.send(workload.what_if(call.name, table, rng), rng.choice(self._nodes))
        return 1.2

    def _use_large_table(self, session, _index, rng):
        if rng.random() < 0.25:
            call = workload.create_capture("large", next(self._serial), self._large, True, rng)
            self._write(session, call, rng)
        else:
            session.send(workload.what_if("large", self._large, rng), rng.choice(self._nodes))
        return 2.5

    def _rerun(self, session, _index, rng):
        name, table = rng.choice(list(self._captures.items()))
        session.send(workload.rerun(name, table, rng), rng.choice(self._nodes))
        return 0.7

    def _watch(self, session, _index, rng):
        session.send(workload.list_captures(), rng.choice(self._nodes), WRITE_TIMEOUTS_S[0])
        session.send(workload.health(), rng.choice(self._nodes), WRITE_TIMEOUTS_S[0])
        return 0.5
