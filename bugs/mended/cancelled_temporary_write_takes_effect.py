"""An `UPDATE` of a temporary table that gets 57014, for a timeout or a cancel, has taken effect.

Promise (promises/list.md, P26): after any error but `40003` and `WI004` a write has no effect.

Cause: a commit with only temporary changes never passed the point of no return, and waits for the catalog after it has made them.
"""
from lab import *

UPDATE, TRIES = "UPDATE sheet SET price = price + 1", 200

with Cluster() as c, c.connect() as db:
    must(db, "CREATE TEMPORARY TABLE sheet AS SELECT 0 AS price")
    price, stopped, wrong, timeout_ms = 0, 0, 0, 1
    for _ in range(TRIES):
        must(db, f"SET statement_timeout = {timeout_ms}")
        is_stopped = failed(run(db, UPDATE))
        while failed(run(db, "RESET statement_timeout")): pass
        before, [(price,)] = price, must(db, "SELECT price FROM sheet")
        stopped, wrong = stopped + is_stopped, wrong + (price - before != (not is_stopped))
        # So the timeout stays near the end of the statement, however fast the machine is.
        timeout_ms = timeout_ms + 1 if is_stopped else max(1, timeout_ms - 1)
verdict(wrong > 0, f"{stopped} were stopped, and {wrong} had another effect than they said")
