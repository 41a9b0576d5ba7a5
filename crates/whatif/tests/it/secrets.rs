//! Two databases that differ only in what a user may not read give her the same rows, notices and errors.

use bench::{Connection, Service};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::WHATIF;
use crate::access::sign_in;

/// She may read the northern fees through a view, ask two captures of the sums by region, and add rows. The names differ, and so
/// does who pays what in the south.
fn company(names: [&str; 3], southern_fees: [u32; 2]) -> (Service, Connection) {
    let service = Service::start(WHATIF, 1).unwrap();
    let ([a, b, c], [one, other]) = (names, southern_fees);
    let set_up = format!(
        "CREATE TABLE people (id integer, name text, region text, fee integer);
         INSERT INTO people VALUES (1, '{a}', 'north', 10), (2, '{b}', 'south', {one}), (3, '{c}', 'south', {other});
         CREATE VIEW north AS SELECT id, fee FROM people WHERE region = 'north';
         CREATE CAPTURE fees AS SELECT region, sum(fee) AS fee FROM people GROUP BY 1 
           ALLOW (ALL; DELETE FROM people BY (region); UPDATE people SET fee, region BY (region));
         CREATE CAPTURE lent AS SELECT region, sum(fee) AS fee FROM people GROUP BY 1 ALLOW (ALL);
         CREATE VIEW total AS SELECT sum(fee) AS fee FROM lent;
         CREATE USER ann PASSWORD 'x'; GRANT SELECT ON north, total, fees TO ann; GRANT INSERT ON people TO ann"
    );
    service.connect(0).unwrap().execute(&set_up).unwrap();
    let mut ann = sign_in(&service, "ann", Some("x")).unwrap();
    ann.execute("CREATE CAPTURE one AS SELECT 1 AS fee; CREATE TEMP TABLE own AS SELECT 1 AS fee").unwrap();
    ann.execute("SET count_changes = on; CREATE SCENARIO s AS (DELETE FROM people WHERE name = 'Id' AND id = fee)")
        .unwrap();
    (service, ann)
}

struct Statements(StdRng);

impl Statements {
    fn pick(&mut self, among: &[&str]) -> String {
        (*among.choose(&mut self.0).unwrap()).to_owned()
    }

    fn table(&mut self) -> String {
        self.pick(&["people", "people", r#"whatif."people of s #0/1""#])
    }

    fn scenario(&mut self) -> String {
        let picked =
            self.pick(&["name = 'Ida'", "name = 'Ki'", "fee > 25", "name::integer > 0", "id = 2", "region = 'south'"]);
        let table = self.table();
        match self.0.random_range(0..7) {
            0 | 1 => format!("DELETE FROM {table} WHERE {picked}"),
            2 => format!("UPDATE {table} SET fee = fee * 2 WHERE {picked}"),
            3 => format!("UPDATE {table} SET region = name"),
            4 => format!("UPDATE own SET fee = (SELECT count(*) FROM {table} WHERE {picked})"),
            5 => format!("DELETE FROM own USING {table} p WHERE p.fee = own.fee * 20"),
            _ => "SCENARIO s".into(),
        }
    }

    /// An item of `FROM` that has a column `fee`.
    fn item(&mut self, depth: u32) -> String {
        let capture = self.pick(&["one", "one", "fees", "lent"]);
        match self.0.random_range(0..if depth == 0 { 10 } else { 8 }) {
            0..=2 => self.pick(&["north", "north", "total", "fees", "own", "s.fees", "s.one"]),
            3..=5 => format!("what_if('{capture}', $${}$$)", self.scenario()),
            6 if self.0.random() => self.table(),
            6 => format!("sources('{capture}', 'people', 'true')"),
            7 => "answer('SELECT 1 AS fee')".into(),
            _ => format!("(WHAT IF ({}) {})", self.scenario(), self.select(depth + 1)),
        }
    }

    fn select(&mut self, depth: u32) -> String {
        let lender = self.pick(&["", "north n, ", "north n, ", "total t, ", "north n, answer('SELECT 2') q, "]);
        format!("SELECT max(a.fee) AS fee FROM {lender}{} a, {} b", self.item(depth), self.item(depth))
    }

    fn statement(&mut self) -> String {
        let (select, scenario) = (self.select(0), self.scenario());
        match self.0.random_range(0..12) {
            0 => format!("WHAT IF ({scenario}) {select}"),
            1 => format!("WHAT IF ({scenario}) COMPARE {select}"),
            2 => format!("WHAT IF ({scenario}) SWEEP $n IN ({select}) SELECT $n, fee FROM one"),
            3 => format!("EXPLAIN {select}"),
            4 => format!("BEGIN; INSERT INTO people (fee) {select}"),
            5 => format!("BEGIN; UPDATE own SET fee = ({select}); TABLE own"),
            6 => format!("BEGIN; CREATE TEMP TABLE copied AS {select}; TABLE copied"),
            7 => format!("BEGIN; CREATE TEMP VIEW seen AS {select}; TABLE seen"),
            _ => select,
        }
    }
}

#[test]
fn what_a_user_may_not_read_changes_nothing_that_she_is_told() {
    let mut both = [company(["Ida", "Kim", "Lou"], [20, 30]), company(["7", "Kit", "Max"], [49, 1])];
    let (mut statements, mut answered) = (Statements(StdRng::seed_from_u64(1)), 0);
    for _ in 0..1500 {
        let sql = statements.statement();
        let [one, other] = both.each_mut().map(|(_, ann)| {
            let told = (ann.run(&sql).unwrap().map(|answer| answer.rows), std::mem::take(&mut ann.notices));
            ann.execute("ROLLBACK").map(|_| told).unwrap()
        });
        assert_eq!(one, other, "{sql}");
        answered += usize::from(one.0.is_ok());
    }
    assert!(answered > 100, "only {answered} were answered");
}

#[test]
fn a_grantee_cannot_choose_the_key_of_any_lookup_in_a_hidden_table() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut owner = service.connect(0).unwrap();
    let tables = "CREATE TABLE salaries (id integer, pay integer); INSERT INTO salaries VALUES (1, 10), (2, 20), (3, 987);
        CREATE TABLE team (id integer); INSERT INTO team VALUES (1), (2); CREATE USER ann PASSWORD 'x'; GRANT SELECT ON team TO ann";
    owner.execute(tables).unwrap();
    let mut ann = sign_in(&service, "ann", Some("x")).unwrap();
    let mut refusal = |value: &str, hidden: &str, allowed: &str, scenario: &str| {
        let capture = format!("CREATE CAPTURE c AS SELECT sum({value}) FROM team t, {hidden} ALLOW ({allowed})");
        owner.execute("DROP CAPTURE IF EXISTS c").unwrap();
        owner.execute(&capture).unwrap();
        owner.execute("GRANT SELECT ON c TO ann").unwrap();
        ann.run(&format!("WHAT IF ({scenario}) TABLE c")).unwrap().err().map(|failure| failure.code.to_string())
    };
    let object = "(SELECT jsonb_object_agg(id, pay) AS pays FROM salaries) s";
    for (value, hidden) in [
        ("(pays ->> t.id::text)::integer", object),
        ("pays[t.id]", "(SELECT array_agg(pay ORDER BY id) AS pays FROM salaries) s"),
        (
            "split_part(pays, ',', t.id)::integer",
            "(SELECT string_agg(pay::text, ',' ORDER BY id) AS pays FROM salaries) s",
        ),
        ("pay * (1 - least(1, abs(t.id - s.id)))", "salaries s"),
        ("pay", "salaries s WHERE NOT (t.id - s.id)::boolean"),
        ("CASE WHEN (t.id - s.id)::boolean THEN 0 ELSE pay END", "salaries s"),
        ("pay * (t.id / s.id) * (s.id / t.id)", "salaries s"),
        ("pay", "salaries s, generate_series(t.id, s.id) up, generate_series(s.id, t.id) down"),
        ("pay", "(SELECT pay, row_number() OVER (ORDER BY id) AS place FROM salaries) s WHERE place = t.id"),
        (
            "before",
            "(SELECT k, lag(pay) OVER (ORDER BY id, k) AS before
              FROM (SELECT id, pay, 0 k FROM salaries UNION ALL SELECT id, NULL, 1 FROM team) u) s WHERE k = 1",
        ),
        (
            "pay",
            "(SELECT pay FROM (SELECT id, pay FROM salaries UNION ALL SELECT id, 0 FROM team ORDER BY id LIMIT 3) u) s",
        ),
        (
            "pay",
            "(SELECT s.pay, count(*) n FROM salaries s JOIN salaries u ON u.id <= s.id GROUP BY s.id, s.pay) r WHERE n = t.id",
        ),
        (
            "pay",
            "(SELECT s.pay, (SELECT sum(1) FROM salaries u WHERE u.id <= s.id) n FROM salaries s) r WHERE n = t.id",
        ),
        ("pay", "LATERAL (SELECT pay FROM salaries s ORDER BY (t.id - s.id) * (t.id - s.id) LIMIT 1) x"),
        (
            "pay",
            "(SELECT DISTINCT ON (u.id) pay FROM team u, salaries s ORDER BY u.id, (u.id - s.id) * (u.id - s.id)) x",
        ),
        (
            "pay",
            "(SELECT pay FROM team u, salaries s GROUP BY s.id, pay HAVING min((u.id - s.id) * (u.id - s.id)) = 0) x",
        ),
        ("pay", "(SELECT pay FROM team u, salaries s GROUP BY s.id, pay HAVING sum(u.id - s.id) = 0) x"),
        ("pay", "(SELECT max(pay - 9999 * (u.id - s.id) * (u.id - s.id)) AS pay FROM team u, salaries s) x"),
        ("pay", "(SELECT pay, u.id - s.id d FROM team u, salaries s UNION ALL SELECT 0, 1) x WHERE d = 0"),
        ("pay", "(SELECT pay, sum(u.id) OVER (ORDER BY s.id) n FROM team u, salaries s) x WHERE n = 3"),
        ("pay * ((t.id - s.id + 1000) / 1000) * ((s.id - t.id + 1000) / 1000)", "salaries s"),
        ("pay * step", "LATERAL (SELECT pay, floor((t.id - s.id) * 0.001) AS step FROM salaries s) x"),
        ("pay * ((t.id - s.id) * 0.001 + 0.5)::integer", "salaries s"),
    ] {
        for scenario in ["INSERT INTO team VALUES (3)", "UPDATE team SET id = 3"] {
            assert_eq!(refusal(value, hidden, "ALL", scenario).as_deref(), Some("42501"), "{value} over {hidden}");
        }
    }
    assert_eq!(refusal("round(pay * t.id / 60.0, 2)", "salaries s", "ALL", "UPDATE team SET id = 3"), None);
    let counted = "salaries s WHERE s.id = (SELECT count(*) FROM team)";
    for scenario in ["INSERT INTO team VALUES (3)", "DELETE FROM team WHERE id = 1"] {
        assert_eq!(refusal("pay", counted, "ALL", scenario).as_deref(), Some("42501"));
    }
    for (value, hidden) in [
        ("pay", "(SELECT avg(pay * u.id) AS pay FROM salaries, team u HAVING count(*) > 1) s"),
        ("pay * 1.2", "(SELECT round(sum(pay * u.id) / count(*), 2) AS pay FROM salaries, team u) s"),
        ("pay", "(SELECT pay FROM salaries UNION ALL SELECT id FROM team) s WHERE pay > 0"),
        ("pay", "(SELECT s.id, sum(pay * u.id) AS pay FROM salaries s, team u GROUP BY 1 ORDER BY 1 LIMIT 2) s"),
        ("pay", "(SELECT sum(sum(pay * u.id)) OVER (ORDER BY s.id) AS pay FROM salaries s, team u GROUP BY s.id) s"),
    ] {
        assert_eq!(refusal(value, hidden, "ALL", "UPDATE team SET id = 3"), None, "{value} over {hidden}");
    }
    let raise = "UPDATE salaries SET pay = pay * 2";
    assert_eq!(refusal("(pays ->> t.id::text)::integer", object, "UPDATE salaries SET pay", raise), None);
}
