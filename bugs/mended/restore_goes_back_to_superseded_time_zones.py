"""A restored cluster answers by superseded rules of time zones, with no word, and its schedules store such figures.

Promise: 93: after RESTORE everything "answers as before". docs/operating.md: a node that is behind gets 55000.
What happens: a cluster has been given later rules with --time-zones. "Drill: the cluster is lost" is followed as it is
written, which does not mention that flag. RESTORE succeeds with no notice of it, and a view then puts calls in another
month. So does a scheduled capture after its next refresh, also with no notice. On the old folder, a node that is
started without the flag refuses the same view with 55000.
Cause: `OWN_VALUES` (load/src/backup/mod.rs) leaves the value `time_zones` out of a backup, and `restore` compares no
editions. So `look` (session/src/time_zones.rs) has nothing to enforce.
"""
import pathlib
import shutil
import time
import lab

zones = f"{lab.LAB}/zones"  # a later edition, in which Paris has the clocks of Helsinki
shutil.copytree("/usr/share/zoneinfo", zones, ignore=shutil.ignore_patterns("posix", "right", "localtime"))
rules = pathlib.Path(f"{zones}/tzdata.zi")
rules.write_text("# version 2099a\n" + rules.read_text().split("\n", 1)[1])
shutil.copy(f"{zones}/Europe/Helsinki", f"{zones}/Europe/Paris")
FLAGS, LATER = ["--memory-mib", "1024", "--backup-folder", lab.LAB], ["--time-zones", zones]
QUERY = "SELECT extract(month FROM at AT TIME ZONE 'Europe/Paris')::integer, sum(fee) FROM calls GROUP BY 1 ORDER BY 1"

with lab.Cluster(flags=FLAGS + LATER) as cluster:
    db = cluster.connect()
    lab.must(db, """CREATE TABLE calls AS SELECT TIMESTAMPTZ '2026-11-30 00:00Z' + g * INTERVAL '1 hour' AS at, 1 AS fee
                    FROM generate_series(0, 47) g""")
    lab.must(db, f"CREATE VIEW monthly AS {QUERY}; CREATE CAPTURE fees AS {QUERY}")
    lab.must(db, f"ALTER CAPTURE fees REFRESH EVERY '1 second'; BACKUP TO '{lab.LAB}/archive'")
    print("before:", before := lab.must(db, "TABLE monthly"))
    cluster.flags = FLAGS
    cluster.kill(0), cluster.start(0), cluster.wait(0), time.sleep(2)
    print("the old folder without the flag:", cluster.sql(0, "TABLE monthly"))


def differs_in_silence(flags):
    with lab.Cluster(flags=flags) as cluster:
        db, notices = cluster.connect(), []
        db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        if lab.failed(lab.run(db, f"RESTORE FROM '{lab.LAB}/archive'")): return None
        lab.must(db, "INSERT INTO calls VALUES ('2026-12-15', 0)"), time.sleep(4)
        print("restored:", after := [lab.run(db, f"TABLE {name}") for name in ("monthly", "fees")], notices)
    is_told = any("rules" in notice or "zone" in notice for notice in notices)
    return not is_told and any(not lab.failed(rows) and rows != before for rows in after)


assert differs_in_silence(FLAGS + LATER) is False, "the control fails"
lab.verdict(differs_in_silence(FLAGS), "a restored cluster answers by the rules that its original had superseded")
