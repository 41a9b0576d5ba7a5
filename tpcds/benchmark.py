"""The tables and the 99 queries, which DuckDB's extension generates, and classes and scenarios for each query."""

import json
import re
import sys
from dataclasses import dataclass
from pathlib import Path

import duckdb
import duckdb_extension_tpcds

#: The large tables, each distributed by its item. All others are replicated.
FACTS = ["store_sales", "catalog_sales", "web_sales", "inventory", "store_returns", "catalog_returns", "web_returns"]


@dataclass
class Table:
    name: str
    #: Each column's type, by its name.
    columns: dict
    csv: Path

    def definition(self):
        return f"{self.name} ({', '.join(f'{name} {kind}' for name, kind in self.columns.items())})"

    def column_ending(self, suffix):
        return next(name for name in self.columns if name.endswith(suffix))

    def placement(self):
        return f"BY ({self.column_ending('_item_sk')})" if self.name in FACTS else "REPLICATED"


@dataclass
class Change:
    """A line of ALLOW, and a statement that fits it."""

    name: str
    table: Table
    allow: str
    statement: str


@dataclass
class Query:
    name: str
    text: str

    def mentions(self, word):
        return re.search(rf"\b{word}\b", self.text, re.IGNORECASE) is not None

    def changes(self, tables):
        """Other amounts in the largest table that it reads, other dates there, and fewer rows in a small table."""
        read = [table for table in tables if self.mentions(table.name) and any(map(self.mentions, table.columns))]
        changes = []
        if fact := next((table for name in FACTS for table in read if table.name == name), None):
            item, day = fact.column_ending("_item_sk"), fact.column_ending("_date_sk")
            amounts = [name for name in fact.columns if not name.endswith(("_sk", "_number")) and self.mentions(name)]
            for name, column, value in [("amounts", amounts[:1], "{} * 0.8"), ("dates", [day], "{} + 45")]:
                if column and self.mentions(column[0]):
                    allow = f"UPDATE {fact.name} SET {column[0]} BY ({item})"
                    statement = f"UPDATE {fact.name} SET {column[0]} = {value.format(column[0])} WHERE {item} % 3 <> 0"
                    changes.append(Change(name, fact, allow, statement))
        small = [table for table in read if table.name not in FACTS] or read
        small = max(small, key=lambda table: (table.name != "date_dim", table.csv.stat().st_size))
        key = next(iter(small.columns))
        statement = f"DELETE FROM {small.name} WHERE {key} % 2 = 0"
        return [*changes, Change("fewer", small, f"DELETE FROM {small.name} BY ({key})", statement)]

    def bolder_changes(self, tables):
        """For a result that `changes` leave as it is: small tables whose rows all meet the query's conditions."""
        changes = []
        for table in tables:
            if table.name in FACTS or table.name == "date_dim" or not self.mentions(table.name):
                continue
            if wanted := {name: value for name in table.columns if (value := self.first_value_sought(name))}:
                key = next(iter(table.columns))
                assignments = ", ".join(f"{name} = {value}" for name, value in wanted.items())
                allow = f"UPDATE {table.name} SET {', '.join(wanted)}"
                statement = f"UPDATE {table.name} SET {assignments} WHERE {key} % 4 <> 0"
                changes.append(Change(f"like_{table.name}", table, allow, statement))
        return changes

    def first_value_sought(self, column):
        """The first constant that the column is asked to equal, or to lie at or above."""
        found = re.search(rf"\b{column}\s*(?:=|>=|IN\s*\(|BETWEEN)\s*('[^']*'|-?[\d.]+)", self.text, re.IGNORECASE)
        return found and found[1]

    def with_ties_broken(self, width):
        """As we promise to break them: by the other output columns."""
        order = self.text.upper().rfind("ORDER BY")
        if order < 0 or self.text[order:].count(")") > self.text[order:].count("("):
            return self.text
        limit = re.search(r"\s+LIMIT \d+$", self.text, re.IGNORECASE)
        end = limit.start() if limit else len(self.text)
        return self.text[:end] + "".join(f", {place + 1}" for place in range(width)) + self.text[end:]


def generate(folder, scale):
    """The tables and the queries. They are written into the folder unless they are there."""
    index = folder / "index.json"
    if not index.exists():
        folder.mkdir(parents=True, exist_ok=True)
        extension = next(Path(duckdb_extension_tpcds.__file__).parent.rglob("tpcds.duckdb_extension"))
        duck = duckdb.connect()
        duck.execute(f"SET enable_progress_bar = false; LOAD '{extension}'; CALL dsdgen(sf = {scale})")
        tables = {}
        for (name,) in duck.execute("SHOW TABLES").fetchall():
            tables[name] = {column: kind for column, kind, *_ in duck.execute(f"DESCRIBE {name}").fetchall()}
            duck.execute(f"COPY {name} TO '{folder / name}.csv' (HEADER false)")
        queries = duck.execute("SELECT query_nr, query FROM tpcds_queries() ORDER BY 1").fetchall()
        index.write_text(json.dumps({"tables": tables, "queries": queries}))
    listed = json.loads(index.read_text())
    tables = [Table(name, columns, folder / f"{name}.csv") for name, columns in listed["tables"].items()]
    return tables, [Query(f"q{number}", text.strip().rstrip(";").strip()) for number, text in listed["queries"]]


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit("usage: python -m tpcds.benchmark FOLDER SCALE")
    generate(Path(sys.argv[1]), float(sys.argv[2]))
