"""One statement that is too large, beside two ordinary ones, takes a node of 1,024 MiB past 1,365: the whole machine, by default. The kernel kills it.

Promise: 62. A node stays under --memory-mib, or passes it by one allocation.
What happens: the large statement gets its 53200, but holds its 860 MiB for some tenths of a second more, and even grows. Meanwhile the others
allocate as they like, and none is stopped, paused or made to start again.
Cause: `stop_the_largest` (scheduler/src/memory.rs) counts all that a stopped statement holds as `leaving_bytes`, so it does nothing until the
excess is larger than that: until nearly twice the limit. Nothing makes a statement that allocates wait until those bytes have really gone.
"""

import threading
import time

import lab

TABLES = """CREATE TABLE numbers AS SELECT g::int AS g FROM generate_series(1, 20000) g;
CREATE TABLE notes AS SELECT string_agg(md5(g::text), '') AS note FROM generate_series(1, 3000) g"""
TOO_LARGE = "SELECT count(place) FROM notes LEFT JOIN LATERAL generate_series(1, length(note) / 8) place ON true"
ORDINARY = "SELECT max(length(l)) FROM (SELECT lag(note || g) OVER (ORDER BY g) l FROM numbers, notes WHERE g < 1200) s"
LIMIT_MIB = 1024

with lab.Cluster(flags=["--memory-mib", str(LIMIT_MIB)], kill_mib=LIMIT_MIB * 4 // 3) as cluster:
    lab.must(cluster.connect(), TABLES)

    def peak(statements, seconds):
        end, outcomes = time.time() + seconds, set()
        cluster.peak.clear()

        def ask(sql, text):
            while time.time() < end and not cluster.oom:
                outcomes.add(str(lab.run(sql, text))[:40])

        threads = [threading.Thread(target=ask, args=(cluster.connect(), text)) for text in statements]
        [thread.start() for thread in threads], [thread.join() for thread in threads]
        print(f"{len(statements)} clients: {cluster.peak[0]} MiB", "KILLED" * len(cluster.oom), outcomes)
        return cluster.peak[0]

    assert peak([ORDINARY] * 2, 5) <= LIMIT_MIB, "the control fails"
    most = peak([ORDINARY] * 2 + [TOO_LARGE], 40)
lab.verdict(most > LIMIT_MIB * 1.125, f"a node of {LIMIT_MIB} MiB had {most}")
