"""The tables and captures, and what each kind of client asks of them."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from random import Random

from speed.workload import Capture, read_toml

CALLS_A_CUSTOMER = 300
#: The generator makes customers in blocks of so many.
CUSTOMERS_A_BLOCK = 20
PLANS = 200
EVERYDAY_SPEEDUP = 200
QUESTION_WEIGHT = 0.4
BILLS_QUERY = """
SELECT u.customer_id AS customer_id, u.month AS month,
       p.monthly_fee + round(greatest(0, u.seconds - p.included_seconds) * p.rate, 2) AS bill
FROM (SELECT customer_id, date_trunc('month', started_at)::date AS month, sum(seconds) AS seconds
      FROM calls WHERE billable GROUP BY 1, 2) u
JOIN customers cu ON cu.customer_id = u.customer_id
LEFT JOIN plans p ON p.plan_id = cu.plan_id"""
BILLS = Capture("bills", BILLS_QUERY, ["UPDATE customers SET plan_id", "UPDATE plans SET rate"], [], [])
#: The captures that follow the tables by themselves. Each has a column `month`.
FOLLOWING = ["revenue", "revenue_fine", "invoices", "itemised", "bills"]
#: Each has a share of its own under overload.
USERS = ["people", "quotes", "programs"]


@dataclass(frozen=True)
class Request:
    name: str
    #: The group whose target it is held to.
    group: str
    sql: str
    #: The customer and the plan, if it is a quote.
    quote: tuple[int, int] | None = None
    #: The capture and the statements, if it asks for all of a capture's rows.
    scenario: tuple[str, list[str]] | None = None


Draw = Callable[[Random], Request]


def named(name: str, sql: str) -> str:
    """With a comment, by which a node's log tells its kind. The log has none that comes before the first word."""
    return sql.replace(" ", f" /* {name.replace(' ', '.')} */ ", 1)


def move(customer: int, plan: int) -> str:
    return f"UPDATE customers SET plan_id = {plan} WHERE customer_id = {customer}"


class Business:
    def __init__(self, calls: int, copies: int, without: list[str]) -> None:
        customers = calls // CALLS_A_CUSTOMER // CUSTOMERS_A_BLOCK * CUSTOMERS_A_BLOCK
        self.sizes = {"calls": calls, "customers": customers}
        self.captures = [BILLS]
        self._draws: list[Draw] = []
        self._weights: list[float] = []
        tariffs = read_toml("scale/tariffs.toml")
        self._tables = tariffs["table"]
        for spec in read_toml("crates/larkspur/workload.toml")["capture"]:
            capture, questions = Capture.parse(spec), spec.get("why_not", [])
            capture.allow += ["WHY NOT"] * bool(questions)
            for name in [capture.name, *(f"{capture.name}_{copy}" for copy in range(2, copies + 1))]:
                self._add(replace(capture, name=name), capture.name, None, 1 / copies)
                for question in questions:
                    sql = f"WHY NOT {name} WHERE {question['row']}"
                    self._draws.append(always(Request(f"{capture.name}.{question['name']}", "why_not", sql)))
                    self._weights.append(QUESTION_WEIGHT / copies)
        for spec in tariffs["capture"]:
            if spec["name"] not in without:
                self._add(Capture.parse(spec), spec["name"], "tariffs", 1)

    def _add(self, capture: Capture, family: str, group: str | None, share: float) -> None:
        self.captures.append(capture)
        for place, scenario in enumerate(capture.scenarios):
            if not scenario.refused and (group or scenario.speedup):
                self._draws.append(self._scenario(capture, place, family, group))
                self._weights.append(scenario.weight * share)

    def _scenario(self, capture: Capture, place: int, family: str, group: str | None) -> Draw:
        scenario = capture.scenarios[place]
        heavy = "every_term" if scenario.name == "touch_every_term" else "others"
        own_group = group or ("everyday" if scenario.speedup == EVERYDAY_SPEEDUP else heavy)
        name = f"{family}.{scenario.name}"

        def draw(rng: Random) -> Request:
            statements = scenario.draw(rng, self.sizes)
            return Request(name, own_group, capture.what_if(statements), scenario=(capture.name, statements))

        return draw

    def setup(self) -> list[tuple[str, str]]:
        """The statements that fill an empty cluster, each with a label."""
        users = [(f"user {user}", f"CREATE ROLE {user} IN ROLE pg_read_all_data") for user in USERS]
        return users + self.tables() + [(f"capture {capture.name}", capture.create()) for capture in self.captures]

    def tables(self) -> list[tuple[str, str]]:
        steps = []
        for table in self._tables:
            name, key = table["name"], table.get("distributed_by")
            distribution = f"BY ({key})" if key else "REPLICATED"
            steps.append((f"create {name}", f"CREATE TABLE {name} ({table['columns']}) DISTRIBUTED {distribution}"))
            steps.append((f"fill {name}", table["rows"].format(**self.sizes)))
        return steps

    def kinds(self) -> list[Draw]:
        return [*self._draws, self.quote, self.program]

    def person(self, rng: Random) -> Request:
        return rng.choices(self._draws, self._weights)[0](rng)

    def customer(self, rng: Random) -> int:
        """Those with low numbers are far busier than the rest."""
        return int(rng.random() ** 3 * self.sizes["customers"])

    def quote(self, rng: Random) -> Request:
        customer, plan = self.customer(rng), rng.randint(1, PLANS)
        sql = f"WHAT IF ({move(customer, plan)}) SELECT month, bill FROM bills WHERE customer_id = {customer}"
        return Request("bills.quote", "quotes", sql, (customer, plan))

    def program(self, rng: Random) -> Request:
        changes = f"rate = rate * {rng.uniform(0.8, 1.2):.4f}, monthly_fee = monthly_fee + {rng.uniform(0.01, 2):.2f}"
        update = f"UPDATE plans SET {changes}"
        sql = f"WHAT IF ({update}) SELECT * FROM invoices"
        return Request("invoices.every_bill", "programs", sql, scenario=("invoices", [update]))


def always(request: Request) -> Draw:
    return lambda _: request
