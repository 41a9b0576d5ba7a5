"""After PURGE, a row is still in the file of a temporary table that was rolled back.

Promise (docs/sql.md, Erasing a customer): PURGE makes deleted rows leave the disks. No table has this one.

What happens: the file stays for as long as a temporary table that was written with it: by the same transaction, or by an earlier one
in a session that keeps four writes already.

Cause: temporary files are collected a whole write at a time.
"""
from lab import *

COPY = "CREATE TEMP TABLE copy AS TABLE customers"
CASES = {
    "Jane Roe": ["BEGIN", "CREATE TEMP TABLE notes AS SELECT 1 AS n", "SAVEPOINT s", COPY, "ROLLBACK TO s", "COMMIT"],
    "John Doe": [*(f"CREATE TEMP TABLE notes{n} AS SELECT 1 AS n" for n in range(4)), "BEGIN", COPY, "ROLLBACK"],
}


def stays(name, within):
    def has_it(path):
        with suppress(OSError): return name.encode() in open(path, "rb").read()
    end = time.time() + within
    while any(map(has_it, glob.glob(f"{c.data(0)}/store/**", recursive=True))):
        if time.time() > end: return True
        time.sleep(0.5)
    return False


with Cluster() as c:
    operator, stayed = c.connect(), []
    must(operator, "CREATE TABLE customers (name text)")
    for name, steps in CASES.items():
        must(operator, f"INSERT INTO customers VALUES ('{name}')")
        assert stays(name, within=0), "the name cannot be read in a file"
        analyst = c.connect()
        for step in steps: must(analyst, step)
        must(operator, "DELETE FROM customers"), must(operator, "PURGE TABLE customers")
        if stays(name, within=20): stayed.append(name)
        must(analyst, "DISCARD TEMP")
        assert not stays(name, within=60), "DISCARD TEMP has left it too"
    print("until DISCARD TEMP the disk has", stayed)
verdict(bool(stayed), "a purged row stays in a temporary file that no table has")
