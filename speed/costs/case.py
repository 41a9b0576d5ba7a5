"""Random reports with ordinary business arithmetic, their classes, and scenarios that fit those."""

import dataclasses
import random
import re
from dataclasses import dataclass

from .schema import KINDS

MONTH = "date_trunc('month', facts.made)::date"
DAY = "facts.made::date"
# `{a}` and `{b}` are tables with a rate, and `{d}` is one with all the columns of a dimension.
CHARGES = [
    "facts.quantity * {a}.rate",
    "facts.quantity * {a}.rate * {b}.rate",
    "facts.amount * {a}.rate * (1 - facts.discount)",
    "({d}.fee + facts.quantity * {a}.rate) * (1 - coalesce(facts.discount, 0))",
    "round(facts.quantity * {a}.rate * (1 - facts.discount), 2)",
    "round(facts.amount * {a}.rate / 12, 2)",
    "greatest({d}.fee, facts.quantity * {a}.rate)",
    "least(facts.amount, {d}.allowance) * {a}.rate",
    "ceil(facts.quantity / 60.0) * {a}.rate",
    "CASE WHEN facts.quantity > {d}.allowance THEN facts.amount * {a}.rate ELSE {d}.fee END",
    "CASE WHEN facts.kind = 'kind 1' THEN facts.amount * {a}.rate ELSE facts.amount END",
    "facts.amount - facts.quantity * {a}.rate",
]
FILTERS = ["facts.valid", "facts.kind <> 'kind 2'", "facts.made >= DATE '2026-04-01'", "{d}.tier < 4", "{a}.rate > 0.3"]
# A filter, its parameter's line of ALLOW, and a value to try.
PARAMETERS = [
    ("facts.quantity >= $least", "SET $least integer DEFAULT 1 BETWEEN 1 AND 30", "SET $least = 7"),
    ("facts.amount <= $most", "SET $most numeric(8,2) DEFAULT 480", "SET $most = 311.5"),
    ("facts.made >= $since", "SET $since date DEFAULT DATE '2026-02-01'", "SET $since = DATE '2026-05-17'"),
]
SHAPES = ["flat"] * 5 + ["bills", "bills", "top", "top", "having", "running", "rollup"]
SCENARIOS = 4


@dataclass(frozen=True)
class Class:
    """A line of ALLOW, with statements that fit it."""

    line: str
    statements: tuple
    table: str = "facts"
    # The columns that it sets, qualified.
    sets: tuple = ()


@dataclass(frozen=True)
class Case:
    shape: str
    # Each table with its kind of join, in order.
    joins: tuple
    keys: tuple
    charge: str
    extras: tuple
    filters: tuple
    classes: tuple
    # Each scenario is some pairs of a class and one of its statements.
    scenarios: tuple

    def query(self, schema, filters=None):
        joins = "".join(f"\n{kind} {name} ON {schema.tables[name].on}" for name, kind in self.joins)
        filters = self.filters if filters is None else filters
        rows = f"FROM facts{joins}" + (f"\nWHERE {' AND '.join(filters)}" if filters else "")
        named = [f"{key} AS k{place}" for place, key in enumerate(self.keys)]
        names = [f"k{place}" for place in range(len(self.keys))]
        sums = [f"sum({self.charge}) AS total", *(f"{extra} AS x{place}" for place, extra in enumerate(self.extras))]

        def grouped(keys, values, source, how="{}"):
            expressions = ", ".join(key.split(" AS k")[0] for key in keys)
            return f"SELECT {', '.join([*keys, *values])}\n{source}" + (
                f"\nGROUP BY {how.format(expressions)}" if keys else ""
            )

        if self.shape in ("flat", "rollup"):
            return grouped(named, sums, rows, "ROLLUP ({})" if self.shape == "rollup" else "{}")
        if self.shape == "running":
            used = f"sum(facts.quantity) OVER (PARTITION BY accounts.id, {MONTH} ORDER BY facts.made, facts.id) AS used"
            inner = f"SELECT {', '.join([*named, f'{self.charge} AS charge', 'accounts.allowance', used])}\n{rows}"
            return grouped(names, ["count(*)", "sum(charge)"], f"FROM ({inner}) r WHERE used > allowance")
        period = DAY if self.shape == "top" else MONTH
        keys = ["accounts.id AS k_account", f"{period} AS k_period", "accounts.fee AS k_fee", *named]
        inner = grouped(keys, sums, rows)
        if self.shape == "top":
            return f"SELECT * FROM ({inner}) b ORDER BY total DESC NULLS LAST, {', '.join(['k_account', 'k_period', *names])} LIMIT 20"
        if self.shape == "having":
            return grouped(names, ["count(*)", "max(total)"], f"FROM ({inner}) b WHERE total > 100 * k_fee")
        return grouped(names, ["count(*)", "sum(round(greatest(k_fee, total), 2))"], f"FROM ({inner}) b")

    def create(self, schema):
        return f"CREATE CAPTURE report AS {self.query(schema)}\nALLOW ({'; '.join(own.line for own in self.classes)})"

    def filled(self, query, statements=()):
        """The query with each parameter at its default, or at the value that the statements give it."""
        for own in self.classes:
            if declared := re.match(r"SET (\$\w+) (\S+) DEFAULT (DATE \S+|\S+)", own.line):
                name, type_, value = declared.groups()
                value = next((text.split(" = ")[1] for text in statements if text.startswith(f"SET {name} ")), value)
                query = query.replace(name, f"CAST({value} AS {type_})")
        return query

    def lasting_filters(self):
        """Those that no scenario can open. A capture must read the rows that the others hold back."""
        changing = ["$", *(column for own in self.classes for column in own.sets)]
        return [condition for condition in self.filters if not any(name in condition for name in changing)]

    def simpler(self):
        """Cases with one thing less."""

        def without(items, item):
            return tuple(other for other in items if other != item)

        for own in self.classes if len(self.classes) > 1 else ():
            scenarios = (tuple(pair for pair in scenario if pair[0] != own) for scenario in self.scenarios)
            parameter = own.line.split()[1] if own.line.startswith("SET") else None
            filters = tuple(condition for condition in self.filters if not parameter or parameter not in condition)
            yield dataclasses.replace(
                self, classes=without(self.classes, own), scenarios=tuple(filter(None, scenarios)), filters=filters
            )
        for part in ("extras", "filters", "keys"):
            for item in (item for item in getattr(self, part) if "$" not in item):
                yield dataclasses.replace(self, **{part: without(getattr(self, part), item)})
        if self.shape != "flat":
            yield dataclasses.replace(self, shape="flat")
        mentioned = " ".join(
            [self.charge, *self.keys, *self.extras, *self.filters, *(own.table for own in self.classes)]
        )
        if len(self.joins) > 1 and self.joins[-1][0] not in mentioned:
            yield dataclasses.replace(self, joins=self.joins[:-1])


def draw(seed, schema):
    rng = random.Random(f"case {seed}")
    joined = ["facts"]
    for table in schema.tables.values():
        if table.name == "accounts" or (table.on and set(table.needs) <= set(joined) and rng.random() < 0.75):
            joined.append(table.name)
    others = [schema.tables[name] for name in joined[1:]]
    dimensions = [table.name for table in others if "fee" in table.columns]
    outer = {table.name for table in others if table.name in dimensions[1:] and rng.random() < 0.1}

    def filled(template):
        return template.format(a=rng.choice(joined[1:]), b=rng.choice(joined[1:]), d=rng.choice(dimensions))

    shape = rng.choice(SHAPES)
    labels = [f"{table.name}.label" for table in others if "label" in table.columns]
    keys = (
        ["accounts.label", "accounts.tier"] if shape in ("bills", "top", "having") else [*labels, MONTH, "facts.kind"]
    )
    keys = rng.sample(keys, rng.randint(shape == "rollup", 2))
    extras = [
        "count(*)",
        "sum(facts.quantity)",
        f"sum({rng.choice(CHARGES)})",
        f"max({rng.choice(CHARGES)})",
        "avg(facts.amount)",
    ]
    extras = [filled(extra) for extra in rng.sample(extras, rng.randint(0, 2))]
    parameters = rng.sample(PARAMETERS, rng.choice([0, 0, 1, 1, 2]))
    filters = [filled(condition) for condition in rng.sample(FILTERS, rng.randint(0, 2))]
    filters += [condition for condition, *_ in parameters]
    charge = filled(rng.choice(CHARGES))

    mentioned = " ".join(
        [
            charge,
            *keys,
            *extras,
            *filters,
            *(table.on for table in others),
            "accounts.fee accounts.allowance" * (shape != "flat"),
        ]
    )
    offered = [own for name in joined for own in classes_on(schema.tables[name], rng)]
    offered = [own for own in offered if not own.sets or any(column in mentioned for column in own.sets)]
    classes = rng.sample(offered, min(len(offered), rng.randint(1, 5)))
    classes += [Class(line, (statement,)) for _, line, statement in parameters]
    scenarios = [
        tuple(
            (own, rng.choice(own.statements))
            for own in rng.sample(classes, min(len(classes), rng.choice([1, 1, 2, 3])))
        )
        for _ in range(SCENARIOS)
    ]
    joins = tuple((name, "LEFT JOIN" if name in outer else "JOIN") for name in joined[1:])
    return Case(
        shape,
        joins,
        tuple(keys),
        charge,
        tuple(extras),
        tuple(filters),
        tuple(classes),
        tuple(dict.fromkeys(scenarios)),
    )


def classes_on(table, rng):
    """Those that an analyst might declare."""
    name = table.name
    some = rng.sample(range(table.rows), min(3, table.rows))
    listed = f"id IN ({', '.join(map(str, some))})"
    if name == "facts":
        picks = [("kind", f"kind = 'kind {rng.randrange(KINDS)}'"), ("quantity", "quantity < 5"), ("id", listed)]
    elif "id" in table.columns:
        picks = [
            ("label", f"label = '{name} {rng.randrange(4)}'"),
            ("tier", f"tier = {rng.randrange(6)}"),
            ("id", listed),
        ]
    else:
        picks = [("h", "h < 7")] if name == "matrix" else [("label", "label = 'band 1'")]

    def reading():
        """A BY or none, and the conditions that it allows."""
        column, condition = rng.choice(picks)
        return (f" BY ({column})", [condition]) if rng.random() < 0.5 else ("", [condition for _, condition in picks])

    values = {
        "rate": f"rate * 0.{rng.randint(70, 99)}",
        "fee": "fee + 1.25",
        "allowance": "allowance + 300",
        "tier": f"(tier + {rng.randint(1, 5)}) % 6",
        "discount": "0.125",
        "amount": "amount * 1.03",
        "quantity": "quantity + 1",
        "valid": "NOT valid",
    }
    values |= {column: str(rng.randrange(rows)) for column, rows in table.references.items() if column != "accounts_id"}
    for column in (column for column in values if column in table.columns):
        by, conditions = reading()
        by = "" if by == f" BY ({column})" else by
        update = f"UPDATE {name} SET {column} = {values[column]}"
        statements = (update, *(f"{update} WHERE {condition}" for condition in conditions))
        yield Class(f"UPDATE {name} SET {column}{by}", statements, name, (f"{name}.{column}",))
    by, conditions = reading()
    yield Class(
        f"DELETE FROM {name}{by}", tuple(f"DELETE FROM {name} WHERE {condition}" for condition in conditions), name
    )
    if "id" in table.columns and rng.random() < 0.5:
        samples = {"text": "'new'", "timestamp": "'2026-06-01 10:00'", "boolean": "true", "numeric(4,3)": "0.1"}
        row = ", ".join(samples.get(type_, "3") for type_, _ in table.columns.values())
        yield Class(f"INSERT INTO {name}", (f"INSERT INTO {name} VALUES ({row})",), name)
