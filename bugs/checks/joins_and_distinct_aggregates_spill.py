"""P67: joins and `DISTINCT` aggregates spill to disk.

A client sees that in this: they give the right answer though their rows do not fit, and the node stays near its limit.
The node's scratch folder must also have grown, or else the case is too small to show anything.
More of them are shuffled: see `bugs/timed/shuffled_long_rows_do_not_spill.py`.
"""
from concurrent.futures import ThreadPoolExecutor
from lab import *

MEMORY_MIB, ROWS = 512, 3_000_000
# Of 128 bytes, so all of them are three quarters of the memory, and more than an operator may hold.
TEXT = "repeat(md5({}::text), 4)"
ANSWERS = {
    f"SELECT count(DISTINCT {TEXT.format('(id / 8 * 7 + id % 8 % 7)')}) FROM ids": [(ROWS // 8 * 7,)],
    f"SELECT count(*), sum(a.id - b.id) FROM ids a JOIN ids b ON {TEXT.format('a.id')} = {TEXT.format('(b.id + 5)')}": [(ROWS - 5, 5 * (ROWS - 5))],
}


def spilled_mib():
    size = 0
    for folder, _, names in os.walk(f"{c.data(0)}/scratch"):
        with suppress(OSError): size += sum(os.path.getsize(f"{folder}/{name}") for name in names)
    return size >> 20


broken = []
with Cluster(flags=["--memory-mib", str(MEMORY_MIB)], kill_mib=MEMORY_MIB * 4 // 3) as c, c.connect() as db, ThreadPoolExecutor(1) as pool:
    must(db, f"CREATE TABLE ids AS SELECT generate_series(0, {ROWS - 1}) AS id")
    for query, right in ANSWERS.items():
        asked, most_mib = pool.submit(timed, run, db, query), 0
        while not asked.done(): most_mib, _ = max(most_mib, spilled_mib()), time.sleep(0.05)
        outcome, seconds = asked.result()
        print(f"{query}: {outcome} after {seconds} s, with {most_mib} MiB spilled and {c.peak[0]} resident")
        if outcome != right or not most_mib: broken.append(query)
verdict(broken, f"P67 {broken}")
