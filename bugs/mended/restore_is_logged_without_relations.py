"""The audit line of a RESTORE lists none of the relations that it has written.

Promise: 80: every statement is logged with all its relations. docs/monitoring.md: `relations` lists "all that it read,
wrote or dropped" (backup_is_logged_without_relations is mended only for BACKUP).
What happens: a table is dropped, and restored with older rows. A search of the log for its name ends with the DROP. The
RESTORE's line has only the internal name "whatif.pins.restore".
Cause: `restore` (load/src/backup/mod.rs) commits its names by itself, and unlike `save` never calls `note_named`.
"""
import json
import time
import lab


def relations_of(word):
    for _ in range(50):
        with open(cluster.data(0) + ".log") as log:
            for line in log:
                if f'"sql":"{word}' in line: return json.loads(line)["relations"]
        time.sleep(0.1)
    raise AssertionError(f"{word} is not logged")


with lab.Cluster(flags=["--memory-mib", "1024", "--backup-folder", lab.LAB]) as cluster:
    for text in ["CREATE TABLE salaries AS SELECT 1 AS n", f"BACKUP TO '{lab.LAB}/archive'", "DROP TABLE salaries",
                 f"RESTORE FROM '{lab.LAB}/archive'"]:
        lab.must(cluster.connect(), text)
    print(listed := {word: relations_of(word) for word in ("BACKUP", "RESTORE")})
assert "salaries" in listed["BACKUP"], "the control fails"
lab.verdict("salaries" not in listed["RESTORE"], "a RESTORE is logged without its relations")
