import ibis
from checks import URL, check, expect, expect_doubled, run_checks

db = ibis.connect(URL)


@check
def scenario():
    """joins a named scenario to its baseline"""
    new, old = db.table("revenue", database="autumn"), db.table("revenue")
    expect_doubled(new.execute().values)
    gains = new.join(old, "name").select(gain=new.revenue - old.revenue)
    expect(float(gains.gain.sum().execute()), 1.7)


@check
def sql():
    """reads `what_if()` through `sql`"""
    expect_doubled(db.sql("SELECT * FROM what_if('revenue', 'UPDATE plans SET rate = rate * 2')").execute().values)


@check
def tables():
    """lists and creates tables"""
    expect(sorted(db.list_tables()), ["calls", "plans", "revenue"])
    expect(db.create_table("sheet", ibis.memtable({"id": [1, 2], "word": ["a", "b"]})).id.sum().execute(), 3)


run_checks()
