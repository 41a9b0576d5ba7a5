"""Captures and their scenarios, in the format of crates/larkspur/workload.toml, and their spelling in SQL."""

import re
import tomllib
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CACHE = ROOT / "target/speed"
SET_PARAMETER = re.compile(r"SET \$(\w+) = (.+)")


def read_toml(path):
    return tomllib.loads((ROOT / path).read_text())


@dataclass
class Scenario:
    name: str
    statements: list
    vary: dict = field(default_factory=dict)
    weight: int = 1
    speedup: int = 0
    refused: bool = False

    def draw(self, rng, rows):
        """The statements, with a fresh value for each placeholder. `rows` has each table's size."""

        def value(choices):
            if isinstance(choices, list):
                return rng.choice(choices)
            unit = rows[choices["of"]] if "of" in choices else 1
            low, high = int(choices["from"] * unit), int(choices["to"] * unit)
            return ", ".join(str(rng.randint(low, high)) for _ in range(choices.get("count", 1)))

        values = {name: value(choices) for name, choices in self.vary.items()}
        return [statement.format(**values) for statement in self.statements]


@dataclass
class Capture:
    name: str
    query: str
    allow: list
    parameters: list
    scenarios: list

    @classmethod
    def parse(cls, spec):
        scenarios = [Scenario(**scenario) for scenario in spec["scenario"]]
        return cls(spec["name"], spec["query"], spec["allow"], spec.get("parameters", []), scenarios)

    def create(self):
        parameters = [f"SET ${p['name']} {p['type']} DEFAULT {p['default']} {p['domain']}" for p in self.parameters]
        return f"CREATE CAPTURE {self.name} AS {self.query}\nALLOW ({'; '.join(self.allow + parameters)})"

    def what_if(self, statements):
        return f"WHAT IF ({'; '.join(statements)}) SELECT * FROM {self.name}"

    def reads(self, table):
        return bool(re.search(rf"\b{table}\b", self.query))

    def fill(self, query, statements=()):
        """The query with each parameter at the value that the statements give it."""
        values = dict(match.groups() for statement in statements if (match := SET_PARAMETER.match(statement)))
        for p in self.parameters:
            query = re.sub(rf"\${p['name']}\b", f"CAST({values.get(p['name'], p['default'])} AS {p['type']})", query)
        return query


def edits(statements):
    """Those that an ordinary database can run."""
    return [statement for statement in statements if not SET_PARAMETER.match(statement)]
