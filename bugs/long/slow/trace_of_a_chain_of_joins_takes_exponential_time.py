"""trace() of a chain of nine joins over twelve rows takes many seconds, and each further join multiplies that.

Promise: 46, and 55 for a longer chain.
What happens: each table is joined to the one before it, and the condition is on the last. With a filter in each ON,
four joins take 0.14 s, six 0.9 s and eight 7 s. Version 0.4 grows so too, but takes 1.6 s for eight, and the program
before a9b42522 takes 1.1 s. So the growth is old, and that commit seems to have made it five times worse.
Cause, as read: `joined` in whynot/src/trace/mod.rs ends with `Wanted::among`, which copies the rows so far for their
keys when more than one partner is needed. So the plan doubles with each join. `before_dropping` in partners.rs now
makes two partners, with three copies of the side, out of each join that has a filter.
Control: as many joins, all to the first table.
"""
import lab

JOINS = 9

with lab.Cluster() as cluster, cluster.connect() as db:
    lab.must(db, "CREATE TABLE s AS SELECT i AS id, i AS up, i % 3 AS g, i % 4 > 0 AS ok FROM generate_series(1, 12) i")
    lab.must(db, "SET statement_timeout = '30s'")

    def trace(name, parent):
        joins = " ".join(f"JOIN s t{i} ON t{i}.id = t{parent(i)}.up AND t{i}.ok" for i in range(1, JOINS + 1))
        lab.must(db, f"CREATE CAPTURE {name} AS SELECT t0.id, t{JOINS}.g FROM s t0 {joins}")
        rows, seconds = lab.timed(lab.run, db, f"SELECT rows_in FROM trace('{name}', 'g = 1')")
        print(name, rows, seconds, cluster.peak)
        return rows, seconds

    right, control = trace("star", lambda i: 0)
    assert not lab.failed(right) and control < 2
    rows, seconds = trace("chain", lambda i: i - 1)
lab.verdict(rows != right or seconds > 30 * control, "a trace of twelve rows takes time that doubles with each join")
