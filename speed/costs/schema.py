"""Random schemas of up to eight tables: one of facts, and others that make a star, chains and a cycle around it."""

import random
from dataclasses import dataclass, field

from ..systems import open_duckdb

KINDS = 5


@dataclass
class Table:
    name: str
    rows: int
    # Each column's type, and DuckDB's expression for it over the row's number `i`.
    columns: dict = field(default_factory=dict)
    distributed_by: str | None = None
    # How it is joined, and the tables that this needs.
    on: str = ""
    needs: tuple = ()
    # Its columns that refer to other tables, each with how many rows that table has.
    references: dict = field(default_factory=dict)

    def create(self):
        columns = ", ".join(f"{name} {type_}" for name, (type_, _) in self.columns.items())
        layout = f"BY ({self.distributed_by})" if self.distributed_by else "REPLICATED"
        return f"CREATE TABLE {self.name} ({columns}) DISTRIBUTED {layout}"

    def select(self):
        columns = ", ".join(f"({value})::{type_} AS {name}" for name, (type_, value) in self.columns.items())
        return f"SELECT {columns} FROM range({self.rows}) AS numbers (i)"


class Schema:
    """`facts` refers to `accounts`, with which it is distributed. Every other table has an `id` or a compound key."""

    def __init__(self, seed, fact_rows):
        self.rng = random.Random(f"schema {seed}")
        self.tables = {}
        accounts = self.dimension("accounts", max(100, fact_rows // self.rng.choice([20, 100, 300, 1000])))
        facts = self.facts(fact_rows)
        self.refer(facts, accounts)
        facts.distributed_by = "accounts_id"
        for number in range(self.rng.randint(1, 4)):
            child = self.dimension(f"d{number}", self.rng.choice([8, 40, 200, 200, 1000, fact_rows // 40]))
            parents = [table for table in self.tables.values() if table.rows > child.rows]
            self.refer(self.rng.choice([facts, *parents]), child)
        if self.rng.random() < 0.6:
            self.matrix()
        if self.rng.random() < 0.4:
            self.bands()

    def uniform(self):
        """From 0 to 1, and independent of every other column."""
        return f"(hash(i + {self.rng.randrange(1 << 40)}) % 1000003 / 1000003.0)"

    def skewed(self, count):
        return f"floor(pow({self.uniform()}, {self.rng.choice([1, 2, 3])}) * {count})"

    def add(self, table):
        self.tables[table.name] = table
        return table

    def dimension(self, name, rows):
        columns = {
            "id": ("integer", "i"),
            "label": ("text", f"'{name} ' || {self.skewed(self.rng.choice([4, 12, 30]))}::integer"),
            "tier": ("integer", self.skewed(6)),
            "rate": ("numeric(10,5)", f"0.01 + {self.uniform()} * 3"),
            "fee": ("numeric(8,2)", f"{self.uniform()} * 20"),
            "allowance": ("integer", f"{self.uniform()} * 2000"),
        }
        return self.add(Table(name, rows, columns, "id" if rows > 2000 or name == "accounts" else None))

    def facts(self, rows):
        # Rows come in the order of time, or in none.
        moment = self.rng.choice([f"i / {rows}.0", self.uniform()])
        discount = f"{self.skewed(8)} * 0.05"
        columns = {
            "id": ("bigint", "i"),
            "made": ("timestamp", f"TIMESTAMP '2026-01-01' + to_seconds(({moment} * 31535000)::bigint)"),
            "kind": ("text", f"'kind ' || {self.skewed(KINDS)}::integer"),
            "quantity": ("integer", f"1 + {self.skewed(self.rng.choice([20, 600, 5000]))}"),
            "amount": ("numeric(12,2)", f"{self.uniform()} * 500"),
            "discount": ("numeric(4,3)", self.rng.choice([discount, f"nullif({discount}, 0.35)"])),
            "valid": ("boolean", f"{self.uniform()} < 0.95"),
        }
        return self.add(Table("facts", rows, columns))

    def refer(self, parent, child):
        column = f"{child.name}_id"
        parent.columns[column] = ("integer", self.skewed(child.rows))
        parent.references[column] = child.rows
        child.on = f"{child.name}.id = {parent.name}.{column}"
        child.needs = (parent.name,)

    def matrix(self):
        """Prices by the tiers of two tables and the hour, which closes a cycle."""
        a, b = self.rng.sample([name for name in self.tables if name != "facts"], 2)
        columns = {
            "a": ("integer", "i % 6"),
            "b": ("integer", "i // 6 % 6"),
            "h": ("integer", "i // 36"),
            "rate": ("numeric(10,5)", f"0.5 + {self.uniform()}"),
        }
        on = f"matrix.a = {a}.tier AND matrix.b = {b}.tier AND matrix.h = extract(hour FROM facts.made)::integer"
        self.add(Table("matrix", 6 * 6 * 24, columns, on=on, needs=(a, b)))

    def bands(self):
        """Prices by ranges of the quantity."""
        columns = {
            "low": ("integer", "pow(4, i) - 1"),
            "high": ("integer", "pow(4, i + 1) - 1"),
            "label": ("text", "'band ' || i"),
            "rate": ("numeric(10,5)", "1 - i * 0.07"),
        }
        self.add(Table("bands", 7, columns, on="facts.quantity >= bands.low AND facts.quantity < bands.high"))

    def write(self, folder):
        duck = open_duckdb(threads=1)
        for table in self.tables.values():
            duck.execute(f"COPY ({table.select()}) TO '{folder}/{table.name}.parquet'")
