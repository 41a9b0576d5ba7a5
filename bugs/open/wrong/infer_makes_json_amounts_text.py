"""In a JSON file, one "n/a" or "" makes INFER store amounts or dates as jsonb or text, and here there is not even a notice.

Promise: 176. A notice names the value that made a column text. docs/loading.md says that INFER is for JSON as for text.
What happens: the dearest fee is "9.90", the first day is '', and nothing is said. The same values in a CSV get the notice.
Cause: crates/load/src/files/inference.rs, `infer`, uses `Typing` only for delimited text. crates/load/src/json/inference.rs, `see`, falls back in silence.
Mended once each load gets an error that names its column or its value, or the values compare rightly.
"""

import json
import os
import lab

FILES = f"{lab.LAB}/files"
os.makedirs(FILES)

with lab.Cluster(flags=["--memory-mib", "1024", "--import-folder", FILES]) as cluster:
    sql, notices = cluster.connect(), []
    sql.add_notice_handler(lambda notice: notices.append(notice.message_primary))

    def is_right_or_told(table, form, values, query, right):
        text = "".join(
            json.dumps({"id": id, "figure": it}) + "\n" if form == "json" else f"{id},{it}\n"
            for id, it in enumerate(values, 11)
        )
        with open(f"{FILES}/{table}", "w") as file:
            file.write(text if form == "json" else "id,figure\n" + text)
        notices.clear()
        outcome = lab.run(sql, f"COPY {table} FROM '{FILES}/{table}' (FORMAT {form}, INFER)")
        answer = lab.run(sql, query.format(table))
        print(f"{table}: {outcome}; notices {notices}; {query.format(table)} gives {answer}")
        return answer == [(right,)] or (lab.failed(outcome) and ("figure" in outcome or "n/a" in outcome))

    FEES, DEAREST = ["9.90", "40.00", "1249.50", "n/a"], "SELECT max(figure)::text FROM {} WHERE id < 14"
    assert is_right_or_told("sheet", "csv, HEADER, NULL 'n/a'", FEES, DEAREST, "1249.50"), "the control fails"
    shows = not all(
        [
            is_right_or_told("fees", "json", FEES, DEAREST, "1249.50"),
            is_right_or_told(
                "days",
                "json",
                ["2026-03-01", "2026-03-02", "2026-03-03", ""],
                "SELECT min(figure)::text FROM {}",
                "2026-03-01",
            ),
        ]
    )
lab.verdict(shows, "JSON's amounts and dates become text without a word")
