//! Named scenarios, `COMPARE`, `SWEEP` and `SEEK`, against reruns on PostgreSQL.

use bench::{Answer, Connection, Service};
use larkspur::{Capture, Generator, Workload};
use oracle::Oracle;

use crate::WHATIF;
use crate::hostile::load_larkspur;
use crate::http::Http;

/// Between them they change values, make rows appear, and make rows vanish.
const STATEMENTS: [&str; 4] = [
    "UPDATE plans SET rate = rate * 0.93 WHERE family <> 'iot'",
    "UPDATE customers SET plan_id = 7 WHERE segment = 'student'",
    "SET $min_seconds = 12",
    "DELETE FROM customers WHERE region = 'Region 2'",
];
const TOTAL: &str = "SELECT sum(revenue) FROM revenue";
const BY_REGION: &str = "SELECT region, sum(revenue) FROM revenue GROUP BY 1";

struct Pair {
    ours: Connection,
    theirs: Connection,
    revenue: Capture,
    service: Service,
    _oracle: Oracle,
}

impl Pair {
    fn start(nodes: usize) -> Pair {
        let (service, oracle) = (Service::start(WHATIF, nodes).unwrap(), Oracle::start().unwrap());
        let (mut ours, mut theirs) = (service.connect(0).unwrap(), Connection::to_oracle(&oracle).unwrap());
        let (workload, generator) = (Workload::larkspur(), Generator::new(5000, 3));
        load_larkspur(&mut ours, &workload, &generator);
        for table in &workload.tables {
            let rows = ours.execute(&format!("SELECT * FROM {}", table.name)).unwrap().golden_rows();
            let csv: String = rows.iter().map(|row| row.join(",") + "\n").collect();
            theirs.execute(&table.create_plain(&generator)).unwrap();
            theirs.copy(&table.name.to_string(), csv.as_bytes()).unwrap().unwrap();
        }
        theirs.execute("ANALYZE").unwrap();
        Pair { ours, theirs, revenue: workload.capture("revenue").unwrap().clone(), service, _oracle: oracle }
    }

    /// PostgreSQL's answer to `select`, where `revenue` is the report after the statements, and `earlier` after the first
    /// `done` of them.
    fn rerun(&mut self, statements: &[impl ToString], done: usize, select: &str) -> Answer {
        let statements: Vec<_> = statements.iter().map(ToString::to_string).collect();
        let [earlier, whole] = [&statements[..done], &statements].map(|statements| self.revenue.rerun(statements));
        let (first, rest) = whole.changes.split_at(earlier.changes.len());
        let script = format!(
            "BEGIN; {}; CREATE TEMP TABLE earlier AS {}; {}; CREATE TEMP TABLE revenue AS {}; {select}; ROLLBACK",
            first.join(";"),
            earlier.query,
            rest.join(";"),
            whole.query
        );
        self.theirs.execute(&script).unwrap()
    }

    fn assert_rows(&mut self, sql: &str, expected: &[Answer]) {
        let expected: Vec<_> = expected.iter().flat_map(Answer::golden_rows).collect();
        assert_eq!(self.ours.execute(sql).unwrap().golden_rows(), expected, "{sql}");
    }

    fn refusal(&mut self, sql: &str) -> String {
        self.ours.run(sql).unwrap().expect_err(sql).code
    }

    fn compare(&mut self) {
        let paired = |head: &str| {
            format!(
                "SELECT {head} region, month, a.calls, b.calls, coalesce(b.calls, 0) - coalesce(a.calls, 0),
                        a.revenue, b.revenue, coalesce(b.revenue, 0) - coalesce(a.revenue, 0),
                        CASE WHEN a.calls IS NULL THEN 'appeared' WHEN b.calls IS NULL THEN 'vanished'
                             WHEN (a.calls, a.revenue) = (b.calls, b.revenue) THEN 'same' ELSE 'changed' END
                 FROM earlier a FULL JOIN revenue b USING (region, month) ORDER BY region, month"
            )
        };
        let what_if = format!("WHAT IF ({})", STATEMENTS.join("; "));
        let whole = self.rerun(&STATEMENTS, 0, &paired(""));
        for change in ["appeared", "vanished", "changed"] {
            assert!(whole.golden_rows().iter().any(|row| row[8] == change), "no row has {change}");
        }
        self.assert_rows(&format!("{what_if} COMPARE SELECT * FROM revenue"), &[whole]);
        let steps = [1, 2, 3, 4].map(|step| {
            let head = format!("{step}, $text${}$text$,", STATEMENTS[step - 1]);
            self.rerun(&STATEMENTS[..step], step - 1, &paired(&head))
        });
        self.assert_rows(&format!("{what_if} COMPARE STEPWISE BY (region, month) SELECT * FROM revenue"), &steps);
        assert_eq!(self.refusal("COMPARE BY (region) SELECT * FROM revenue"), "21000");
    }

    fn sweep(&mut self) {
        let statements = "UPDATE plans SET rate = rate * $f WHERE family = $family; SET $min_seconds = $s";
        let select = "SELECT region, sum(revenue) / $s FROM revenue GROUP BY 1 ORDER BY 1";
        let mut expected = vec![];
        for (f, family, s) in itertools::iproduct!(["0.75", "0.90", "1.05"], ["'iot'", "'family'"], ["9", "10"]) {
            let fill = |text: &str| text.replace("$family", family).replace("$f", f).replace("$s", s);
            let select = fill(&select.replace("SELECT", "SELECT $f, $family, $s,").replace("BY 1", "BY region"));
            expected.push(self.rerun(&fill(statements).split("; ").collect::<Vec<_>>(), 0, &select));
        }
        let axes = "$f FROM 0.75 TO 1.1 STEP 0.15, $family IN ('iot', 'family'), $s FROM 9 TO 10";
        self.assert_rows(&format!("WHAT IF ({statements}) SWEEP {axes} {select}"), &expected);
        let bad = |statement, axis| format!("SET undeclared = 'refuse'; WHAT IF ({statement}) SWEEP {axis} {TOTAL}");
        assert_eq!(self.refusal(&bad("SET $min_seconds = $s", "$s FROM 29 TO 31")), "WI001");
        assert_eq!(self.refusal(&bad("UPDATE plans SET rate = rate / $d", "$d FROM -1 TO 1")), "22012");
        assert_eq!(self.refusal(&bad("UPDATE plans SET rate = $r", "$r FROM 0 TO 1")), "53400");
    }

    fn shapley(&mut self) {
        self.theirs.execute("CREATE TEMP TABLE worths (subset integer, region text, value numeric)").unwrap();
        for bits in 0..1 << STATEMENTS.len() {
            let members: Vec<_> =
                (0..STATEMENTS.len()).filter(|at| bits >> at & 1 == 1).map(|at| STATEMENTS[at]).collect();
            for row in self.rerun(&members, 0, BY_REGION).golden_rows() {
                self.theirs.execute(&format!("INSERT INTO worths VALUES ({bits}, '{}', {})", row[0], row[1])).unwrap();
            }
        }
        let expected = self.theirs.execute(&bench::fuzz::shapley_sql(STATEMENTS.len(), "TABLE worths")).unwrap();
        let shared = |statements: &[&str]| format!("WHAT IF ({}) COMPARE SHAPLEY {BY_REGION}", statements.join("; "));
        let sql = format!("SELECT step, region, sum_difference FROM ({}) own ORDER BY 1, 2", shared(&STATEMENTS));
        self.assert_rows(&sql, &[expected]);
        assert_eq!(self.refusal(&shared(&[STATEMENTS[0]; 13])), "53400");
        assert_eq!(self.refusal(&shared(&["UPDATE calls SET seconds = 5"])), "WI001");
        let failing = ["UPDATE plans SET rate = 0", "UPDATE plans SET rate = 1", "UPDATE plans SET rate = rate / rate"];
        let message = self.ours.run(&shared(&failing)).unwrap().unwrap_err().message;
        assert_eq!(message, "division by zero, with statements 1, 3");
    }

    fn draws(&mut self) {
        self.theirs.execute(bench::fuzz::create_draw()).unwrap();
        let ends = "(VALUES (0), (-1), (NULL), (9223372036854775807), (-9223372036854775807 - 1))";
        for sql in [
            format!("SELECT draw(a, b) FROM {ends} a (a), {ends} b (b) ORDER BY a, b"),
            "SELECT sum(draw(a, nullif(b, 7))), count(*) FILTER (WHERE draw(a - 5, nullif(b, 9)) * 2 < 0.1) \
             FROM generate_series(1, 20) a, generate_series(-99, 400) b"
                .into(),
        ] {
            let expected = self.theirs.execute(&sql).unwrap();
            self.assert_rows(&sql, &[expected]);
        }
        let statement = "UPDATE plans SET rate = $rate WHERE draw($seed, plan_id) < 0.3";
        let points = "SELECT plan_id, rate FROM plans ORDER BY 1 DESC LIMIT 9";
        let mut expected = vec![];
        for point in self.theirs.execute(points).unwrap().golden_rows() {
            let fill = |text: &str| text.replace("$seed", &point[0]).replace("$rate", &point[1]);
            expected.push(self.rerun(&[fill(statement)], 0, &fill("SELECT $seed, $rate, sum(revenue) FROM revenue")));
        }
        self.assert_rows(&format!("WHAT IF ({statement}) SWEEP ($seed, $rate) IN ({points}) {TOTAL}"), &expected);
    }

    fn seek(&mut self) {
        let (statement, target) = ("UPDATE plans SET rate = $r WHERE plan_id < 50", "SELECT 0.95 * sum(revenue) FROM");
        let seek = |range, goal| format!("WHAT IF ({statement}) SEEK $r {range} SO THAT ({TOTAL}) = {goal}");
        let found =
            self.ours.execute(&seek("FROM 0 TO 1", format!("({target} revenue)"))).unwrap().golden_rows().remove(0);
        assert_eq!(found[0], "nearest");
        // Its neighbours at the column's precision are further off.
        let [below, there, above] = ["- 0.000001", "", "+ 0.000001"].map(|step| {
            let select = format!("SELECT sum(revenue), abs(sum(revenue) - ({target} earlier)) FROM revenue");
            self.rerun(&[statement.replace("$r", &format!("{} {step}", found[1]))], 0, &select).golden_rows().remove(0)
        });
        assert_eq!(there[0], found[2]);
        let is_nearest = format!("SELECT {} <= least({}, {})", there[1], below[1], above[1]);
        assert_eq!(self.theirs.execute(&is_nearest).unwrap().scalar(), Some("t"));

        let mut verdict = |sql: String| self.ours.execute(&sql).unwrap().golden_rows().remove(0)[..2].join(" ");
        assert_eq!(verdict(seek("FROM 0 TO 1", found[2].clone())), format!("exact {}", found[1]));
        assert_eq!(verdict(seek("FROM 0.5 TO 1", found[2].clone())), "unreachable 0.500000");
        let valley = seek("FROM -1.0 TO 1.0", "0".into()).replace("rate = $r", "rate = abs($r)");
        assert_eq!(verdict(valley), "not_monotone 0.0");
    }

    /// Reruns are counted by the node that was asked, and listed by all.
    fn list_reruns(&mut self) {
        let line = "UPDATE calls SET seconds";
        for node in [0, self.service.node_count() - 1] {
            self.service.connect(node).unwrap().execute(&format!("WHAT IF ({line} = 5) {TOTAL}")).unwrap();
        }
        let list = format!("SELECT capture, reruns, more_bytes >= 0 FROM whatif.reruns WHERE line = '{line}'");
        assert_eq!(self.ours.execute(&list).unwrap().golden_rows(), [["revenue", "2", "t"]]);
        self.ours.execute(&format!("ALTER CAPTURE revenue ALLOW ({line})")).unwrap();
        assert!(self.ours.execute(&list).unwrap().golden_rows().is_empty());
    }

    fn name(&mut self) {
        let [cut, students, minimum, leave] = STATEMENTS;
        self.ours
            .execute(&format!("CREATE SCENARIO cut AS ({leave}); CREATE SCENARIO plan AS (SCENARIO cut; {students})"))
            .unwrap();
        self.ours.execute(&format!("CREATE OR REPLACE SCENARIO cut AS ({cut}; {minimum})")).unwrap();
        assert_eq!(self.refusal("CREATE OR REPLACE SCENARIO cut AS (SCENARIO plan)"), "42P19");
        assert_eq!(self.refusal("CREATE SCENARIO typo AS (DELETE FROM customer)"), "42P01");
        self.service.restart(0).unwrap();
        self.service.connect(0).unwrap();
        self.ours = self.service.connect(self.service.node_count() - 1).unwrap();

        let stacked = [self.rerun(&[cut, minimum, students], 0, TOTAL)];
        self.assert_rows(&format!("WHAT IF (SCENARIO plan) {TOTAL}"), &stacked);
        self.assert_rows(&format!("SET scenario = plan; {TOTAL}"), &stacked);
        let further = [self.rerun(&[cut, minimum, students, leave], 0, TOTAL)];
        self.assert_rows(&format!("WHAT IF ({leave}) {TOTAL}"), &further);
        // Tables are not changed, and neither is a capture by a parameter that it lacks.
        self.ours.execute("SELECT * FROM plans; SELECT * FROM rated; DROP SCENARIO cut").unwrap();
        assert_eq!(self.refusal(TOTAL), "42P01");
        assert_eq!(self.ours.execute("SELECT name FROM whatif.scenarios").unwrap().golden_rows(), [["plan"]]);
    }
}

fn agrees_with_postgresql(nodes: usize) {
    let mut pair = Pair::start(nodes);
    pair.compare();
    pair.sweep();
    pair.seek();
    pair.shapley();
    pair.draws();
    pair.list_reruns();
    pair.name();
}

#[test]
fn on_one_node() {
    agrees_with_postgresql(1);
}

#[test]
fn on_twelve_nodes() {
    agrees_with_postgresql(12);
}

/// Each shape of plan that can be lifted, some that cannot, and points at which rows vanish or a statement fails.
#[test]
fn a_sweep_in_one_plan_equals_its_points_asked_one_by_one() {
    let mut service = Service::start(WHATIF, 1).unwrap();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    let mut connection = service.connect(0).unwrap();
    load_larkspur(&mut connection, &Workload::larkspur(), &Generator::new(2000, 5));
    let scenarios = [
        "UPDATE plans SET rate = rate * $f",
        "UPDATE plans SET rate = rate * $f / $n WHERE plan_id > $n",
        "UPDATE plans SET rate = rate * 3e6 * $f",
        "UPDATE customers SET plan_id = $n WHERE segment = 'student'; UPDATE plans SET rate = $f / 300",
        "DELETE FROM customers WHERE length(region) < $n * 4; DELETE FROM plans WHERE plan_id < $n * 80",
        "DELETE FROM customers WHERE length(region) < $n * 4",
        "DELETE FROM plans WHERE plan_id < $n * 80",
        "UPDATE calls SET discount = $f WHERE seconds < $n * 41",
        "UPDATE calls SET discount = $f WHERE seconds < $n * 50",
        "SET $min_seconds = $n + 1",
        "",
    ];
    let selects = [
        "SELECT count(*), sum(revenue), min(revenue), avg(revenue * $f) FROM {}",
        "SELECT sum(revenue) FROM {}",
        "SELECT {key}, sum(revenue), sum(calls) FROM {} WHERE {key} > 'C' GROUP BY 1 ORDER BY 1",
        "SELECT sum(revenue) FROM {} WHERE calls > 5",
        "SELECT max(revenue), sum(calls) FROM {}",
        "SELECT * FROM {} ORDER BY 2 DESC, 1",
        "SELECT DISTINCT round(revenue, $n) + $f FROM {} ORDER BY 1 LIMIT 2",
        "SELECT revenue FROM {} WHERE revenue > (SELECT avg(revenue) * $f FROM {}) ORDER BY 1",
        "SELECT sum(revenue) FROM {} UNION ALL SELECT $f FROM {} WHERE revenue < $n ORDER BY 1",
        "SELECT count(a.revenue) FROM {} a LEFT JOIN {} b ON a.revenue = b.revenue * $n",
    ];
    let captures = ["revenue", "revenue_fine", "rated"];
    for (scenario, select, capture) in itertools::iproduct!(scenarios, selects, captures) {
        let select = select.replace("{}", capture).replace("{key}", if capture == "rated" { "kind" } else { "region" });
        let axes = match ["$f", "$n"].map(|input| scenario.contains(input) || select.contains(input)) {
            [true, true] => "$f IN (0.50, 0.75, 1.25), $n FROM 0 TO 3",
            [true, false] => "$f IN (0.50, 0.75, 1.25, 0.10, 0.20, 0.30, 0.40, 1.00)",
            [false, true] => "$n IN (0, 1, 2, 3, 3, 2, 1, 0)",
            [false, false] => "$min_seconds FROM 1 TO 8",
        };
        let sql = format!("WHAT IF ({scenario}) SWEEP {axes} {select}");
        let [quick, plain] =
            ["on", "off"].map(|switch| connection.run(&format!("SET fast_paths = {switch}; {sql}")).unwrap());
        match (quick, plain) {
            (Ok(quick), Ok(plain)) => assert!(quick.equals(&plain, true), "{sql}\n{quick}\n{plain}"),
            (quick, plain) => assert_eq!(quick.err().map(|e| e.code), plain.err().map(|e| e.code), "{sql}"),
        }
    }
    // So many points that they are taken in several slices.
    let sql = "WHAT IF (UPDATE plans SET rate = rate * $f) SWEEP $f FROM 0.5 TO 1.5 STEP 0.001 \
               SELECT region, sum(revenue) FROM revenue GROUP BY 1 ORDER BY 1";
    let [quick, plain] =
        ["on", "off"].map(|switch| connection.execute(&format!("SET fast_paths = {switch}; {sql}")).unwrap());
    assert!(quick.equals(&plain, true));

    let metrics = http.get("/metrics").1;
    let taken =
        metrics.lines().find_map(|line| line.strip_prefix("whatif_sweeps_in_one_plan_total ")?.parse::<u32>().ok());
    assert!(taken > Some(40), "{taken:?}");
}

/// Bills that are rounded for each call or for each month, under sweeps that must share a pass.
#[test]
fn rates_sensitivities_and_draws_share_a_pass() {
    let mut service = Service::start(WHATIF, 1).unwrap();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    let mut connection = service.connect(0).unwrap();
    load_larkspur(&mut connection, &Workload::larkspur(), &Generator::new(30_000, 5));
    connection
        .execute("CREATE TABLE risk AS SELECT customer_id, draw(0, customer_id) AS chance FROM customers")
        .unwrap();
    let create = "CREATE CAPTURE at_least AS SELECT region, sum(greatest(used, 0.5)) AS billed FROM (
        SELECT region, sum(round(seconds / 60.0 * rate * 60 * (1 - discount), 2)) AS used
        FROM calls JOIN customers USING (customer_id) JOIN plans USING (plan_id)
        GROUP BY customer_id, region, started_at::date) own GROUP BY 1 ALLOW (ALL)";
    connection.execute(create).unwrap();
    connection.execute("SET shrink_thresholds = 1000").unwrap();
    let count = |name: &str| {
        let metrics = http.get("/metrics").1;
        metrics.lines().find_map(|line| line.strip_prefix(name)?.trim().parse::<u32>().ok()).unwrap_or(0)
    };
    let counts = || ["whatif_sweeps_in_one_plan_total", "whatif_sweeps_by_outcomes_total"].map(count);
    let churn = "UPDATE customers c SET plan_id = NULL";
    let sweeps = [
        ("UPDATE plans SET rate = rate * $x".to_owned(), "$x FROM 0.7 TO 1.3 STEP 0.001", false),
        ("UPDATE plans SET rate = rate * 2 WHERE plan_id = $x".into(), "$x FROM 1 TO 200", true),
        (
            "UPDATE plans SET rate = $y WHERE name = $x".into(),
            "($x, $y) IN (SELECT name, rate * 2 FROM plans ORDER BY 1)",
            true,
        ),
        (format!("{churn} WHERE draw($x, customer_id) < 0.3"), "$x FROM 1 TO 70", true),
        (
            format!("{churn} FROM risk r WHERE r.customer_id = c.customer_id AND draw($x, c.customer_id) < chance"),
            "$x FROM 1 TO 70",
            true,
        ),
        (
            format!("{churn} WHERE customer_id IN (SELECT customer_id FROM risk WHERE draw($x, customer_id) < chance)"),
            "$x FROM 1 TO 70",
            true,
        ),
    ];
    for ((statement, axis, picks), capture) in itertools::iproduct!(sweeps, ["invoices", "at_least"]) {
        let sql = format!(
            "WHAT IF ({statement}) SWEEP {axis} SELECT region, sum(billed) FROM {capture} GROUP BY 1 ORDER BY 1"
        );
        let before = counts();
        let [quick, plain] =
            ["on", "off"].map(|switch| connection.execute(&format!("SET fast_paths = {switch}; {sql}")).unwrap());
        assert_eq!(quick.rows, plain.rows, "{sql}");
        // At many rates, a day's bill has to be kept for each.
        if picks || capture == "invoices" {
            assert_eq!(counts(), [before[0] + 1, before[1] + u32::from(picks)], "{sql}");
        }
    }
}
