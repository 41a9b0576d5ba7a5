"""After a catalog is restored and accepted, `PURGE` succeeds and leaves the erased rows in the files of a load that was given up.

Promise (docs/sql.md, "Erasing a customer"): each node unlinks the files within seconds.

Cause: a restore takes the catalog's revision back, so later files pass for those of running writes.
"""
from lab import *

MARK = "zz" + os.urandom(8).hex()
LOAD = f"CREATE TABLE customers (id int, name text); INSERT INTO customers VALUES (7, '{MARK}'), (8, 'bob')"
# Each moves the revision on by more than an idle second does.
WRITES, WITHIN_S = 150, 60


def left(): return subprocess.run(["grep", "-rlaF", MARK, c.data(0) + "/store"], capture_output=True, text=True).stdout.split()


@contextmanager
def stopped():
    c.kill(0, sig=signal.SIGTERM)
    yield
    c.start(0), c.wait(0)


with Cluster() as c:
    catalog, backup = c.data(0) + "/catalog.redb", c.dir + "/backup"
    with stopped(): shutil.copy(catalog, backup)
    with c.connect() as db:
        must(db, "CREATE TABLE other (a int)")
        for n in range(WRITES): must(db, f"INSERT INTO other VALUES ({n})")
        must(db, LOAD)
    with stopped():
        shutil.copy(backup, catalog)
        subprocess.run([WHATIF, "cluster", "recover", "--data", c.data(0)], check=True)
    assert left()
    with c.connect() as db:
        for text in LOAD, "DELETE FROM customers WHERE id = 7", "PURGE TABLE customers": must(db, text)
        end = time.time() + WITHIN_S
        while left() and time.time() < end: time.sleep(0.2)
        assert must(db, "SELECT * FROM customers") == [(8, "bob")]
    verdict(bool(left()), f"files with the erased row: {left()}")
