//! An explanation holds on rerun: its `relaxed_sql` gives its row, here and in PostgreSQL.

use bench::{Connection, Service};
use oracle::Oracle;

use crate::WHATIF;

/// Tied rows are stored in the order that we do not take them in.
const TABLES: &str = r#"
    CREATE TABLE calls (id integer, customer integer, day date, kind text, paid boolean);
    INSERT INTO calls VALUES (1, 1, '2001-01-01', 'z', true), (9, 3, '2999-01-01', 'a', false),
        (8, 3, '2999-01-01', 'b', false), (7, 3, '2999-01-01', 'c', false);
    CREATE TABLE shops (id integer, region integer); INSERT INTO shops VALUES (1, 7);
    CREATE TABLE areas (region bigint); INSERT INTO areas VALUES (7);
    CREATE TABLE sales (sale integer, product integer, area integer); INSERT INTO sales VALUES (1, 5, 7);
    CREATE TABLE products (product integer);
    CREATE TABLE depots (sale integer, region integer); INSERT INTO depots VALUES (1, 0);
    CREATE TABLE marked ("place in item 1" integer); INSERT INTO marked VALUES (1);
    CREATE SCHEMA old; CREATE TABLE old.calls (x integer); INSERT INTO old.calls VALUES (1);
    CREATE SCHEMA shown; CREATE VIEW shown.calls AS SELECT id, paid AS settled FROM public.calls;
    CREATE VIEW cards AS SELECT id, to_jsonb((s)) AS card, to_json(ROW(s, 1))::text AS pair, n FROM calls s,
        (SELECT n FROM jsonb_array_elements('[5]') n) e WHERE to_jsonb(s) @> '{"paid": true}';
    CREATE TABLE plans (id integer, fee integer); INSERT INTO plans VALUES (1, 5), (2, 6);
    CREATE VIEW docs AS SELECT *, to_jsonb(p) AS doc, row_to_json(p.*)::text AS line, to_json(ROW(p))::text AS pair FROM plans p WHERE fee < 6;
    CREATE VIEW listed AS SELECT json_agg(p)::text AS list FROM shops LEFT JOIN plans p ON p.id = shops.id WHERE region < 0;
    ALTER TABLE plans RENAME fee TO price; ALTER TABLE plans ADD tax integer DEFAULT 2"#;

/// Captures each query, and reruns every explanation of the row that its condition asks for.
fn assert_explanations_hold(questions: &[(&str, &str)]) {
    let (service, oracle) = (Service::start(WHATIF, 1).unwrap(), Oracle::start().unwrap());
    let (mut ours, mut theirs) = (service.connect(0).unwrap(), Connection::to_oracle(&oracle).unwrap());
    ours.execute(TABLES).unwrap();
    theirs.execute(TABLES).unwrap();
    let unfounded =
        |(query, condition): &(&str, &str)| unfounded_explanations([&mut ours, &mut theirs], query, "", condition);
    let failures = Vec::from_iter(questions.iter().flat_map(unfounded));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// The SQL of each explanation that lacks its row, here or in PostgreSQL. The capture has these further `lines` in its `ALLOW`.
pub fn unfounded_explanations(
    [ours, theirs]: [&mut Connection; 2],
    query: &str,
    lines: &str,
    condition: &str,
) -> Vec<String> {
    let mut failures = vec![];
    ours.execute(&format!("CREATE OR REPLACE CAPTURE q AS {query} ALLOW (WHY NOT{lines})")).unwrap();
    for explanation in ours.execute(&format!("WHY NOT q WHERE {condition}")).unwrap().rows {
        let [verdict, _, sql, row] = [0, 1, 2, 3].map(|place| explanation[place].clone().unwrap_or_default());
        assert_eq!(verdict, "explained", "{query}");
        let has_rows = |connection: &mut Connection, condition: &str| {
            let rerun = connection.run(&format!("SELECT FROM ({sql}) r WHERE {condition}")).unwrap();
            rerun.is_ok_and(|answer| !answer.rows.is_empty())
        };
        if !has_rows(theirs, &format!("to_jsonb(r) = $row${row}$row$")) || !has_rows(ours, condition) {
            failures.push(format!("{sql}\n  lacks {row}"));
        }
    }
    failures
}

#[test]
fn the_present_and_quotes_are_written_out() {
    assert_explanations_hold(&[
        ("SELECT id FROM calls WHERE current_date - day > 30", "id = 7"),
        ("SELECT id, now::date > day AS late FROM (SELECT id, day, now() FROM calls WHERE paid) c", "id = 7"),
        ("SELECT id, current_date, localtimestamp::date FROM calls GROUP BY id, day HAVING now() > day", "id = 7"),
        (
            r#"SELECT id, text '6''''' AS a, text 'C:\''s' AS b, N'''''' AS c, id AS "6""""\""" FROM calls WHERE paid"#,
            "id = 7",
        ),
        (r#"SELECT "c""""".id FROM calls "c""""" WHERE kind <> E'\'\'' AND paid"#, "id = 7"),
    ]);
}

#[test]
fn a_view_that_is_named_with_its_schema_is_written_out() {
    assert_explanations_hold(&[
        ("SELECT shown.calls.* FROM shown.calls WHERE calls.settled AND shown.calls.id > 0", "id = 7"),
        ("SELECT shown.calls.id FROM shown.calls JOIN public.calls ON public.calls.id = shown.calls.id + 9", "id = 7"),
    ]);
}

#[test]
fn a_row_in_a_view_is_written_so_that_no_outer_column_takes_its_name() {
    assert_explanations_hold(&[
        ("SELECT v.* FROM (SELECT 1 AS s, 2 AS n) o, LATERAL (TABLE cards) v", "id = 7"),
        ("SELECT (SELECT json_agg(c)::text FROM cards c WHERE id = s) AS t FROM (SELECT 7 AS s) o", "t IS NOT NULL"),
    ]);
}

#[test]
fn a_views_row_of_an_altered_table_is_that_of_today() {
    assert_explanations_hold(&[("TABLE docs", "doc ->> 'price' = '6'"), ("TABLE listed", "list LIKE '%tax%'")]);
}

#[test]
fn limits_are_told_apart_and_literals_stay_untyped() {
    assert_explanations_hold(&[
        ("(SELECT id, NULL AS n FROM calls ORDER BY id LIMIT 1) UNION ALL SELECT 0, count(*) FROM calls", "id = 7"),
        ("((SELECT id, '5' AS n FROM calls WHERE paid) ORDER BY day LIMIT 2) UNION ALL SELECT 0, 1", "id = 7"),
        ("SELECT * FROM (SELECT id, NULL AS n FROM calls WHERE paid UNION ALL SELECT 0, 1) u LIMIT 2", "id = 7"),
        (
            "SELECT sum(id) FROM ((SELECT id FROM calls ORDER BY id FETCH FIRST ROW ONLY)
             UNION ALL SELECT 10 ORDER BY id FETCH NEXT ROW ONLY) firsts",
            "sum = 11",
        ),
    ]);
}

#[test]
fn a_conjunct_that_moves_keeps_its_meaning() {
    assert_explanations_hold(&[
        (
            "SELECT id, (SELECT count(*) FROM sales s JOIN products p ON p.product = s.product AND s.area = region
             JOIN depots d ON d.sale = s.sale) AS n FROM shops",
            "n = 1",
        ),
        (
            "SELECT x.id FROM shops x FULL JOIN areas y USING (region) JOIN products p ON p.product = x.id AND region > 5
             JOIN depots d ON d.sale = x.id",
            "id = 1",
        ),
        (
            "SELECT x.id FROM shops x JOIN areas y USING (region) JOIN products p ON p.product = x.id AND region > 5
             JOIN depots d ON d.sale = x.id",
            "id = 1",
        ),
    ]);
}

#[test]
fn no_tie_is_left_open() {
    assert_explanations_hold(&[
        (
            "SELECT id, row_number() OVER (PARTITION BY customer ORDER BY day) AS n FROM calls WHERE paid",
            "id = 7 AND n = 1",
        ),
        ("SELECT id, lag(id) OVER w FROM calls WHERE paid WINDOW w AS (ORDER BY day)", "id = 8"),
        ("SELECT id, rank() OVER w, ntile(4) OVER (w ORDER BY day) FROM calls WHERE paid WINDOW w AS ()", "id = 7"),
        ("SELECT id, last_value(id) OVER (ORDER BY day), count(*) OVER (ORDER BY day) FROM calls WHERE paid", "id = 7"),
        ("SELECT id, sum(id) OVER (ORDER BY day ROWS 1 PRECEDING EXCLUDE CURRENT ROW) FROM calls WHERE paid", "id = 7"),
        ("SELECT -id AS k, row_number() OVER (ORDER BY count(*)) FROM calls WHERE paid GROUP BY 1", "k = -9"),
        ("SELECT avg(id), row_number() OVER (ORDER BY count(*)) FROM calls WHERE paid GROUP BY kind", "avg = 7"),
        ("SELECT customer, string_agg(id::text, ',') AS ids FROM calls WHERE paid GROUP BY 1", "ids = '7,8,9'"),
        (
            "SELECT string_agg(id::text, ',') FILTER (WHERE id <> 8) AS ids, string_agg(kind, ',') FROM calls WHERE paid",
            "ids = '1,7,9'",
        ),
        (
            "SELECT *, row_number() OVER (PARTITION BY customer) AS n FROM (SELECT id * 100 + i AS id, i % 3 AS customer
             FROM calls, generate_series(1, 20) i WHERE paid ORDER BY (id + i) * 37 % 101) sorted",
            "id = 701",
        ),
        (
            "WITH sorted AS (SELECT id * 100 + i AS id, i % 3 AS customer FROM calls, generate_series(1, 20) i WHERE paid
             ORDER BY (id + i) * 37 % 101) SELECT sorted.customer, string_agg(sorted.id::text, ',') AS ids
             FROM sorted JOIN shops ON shops.id = 1 GROUP BY 1",
            "ids LIKE '%701%'",
        ),
        ("SELECT DISTINCT ON (customer) id, customer FROM calls WHERE paid", "customer = 3"),
        ("SELECT DISTINCT ON (customer, day) id FROM calls WHERE paid ORDER BY customer", "id > 1"),
        ("SELECT DISTINCT ON (customer) id FROM calls WHERE paid UNION ALL SELECT 0", "id > 1"),
    ]);
}

/// Enough rows that PostgreSQL's sort does not keep the order of ties.
const ROWS: &str = "id * 100 + i AS id, i % 3 AS customer FROM calls, generate_series(1, 20) i WHERE paid";

/// The same for several rows of each query, since some are numbered alike by chance.
fn assert_several_hold(queries: &[String], conditions: &[&str]) {
    let pairs = queries.iter().flat_map(|query| conditions.iter().map(move |condition| (&query[..], *condition)));
    assert_explanations_hold(&Vec::from_iter(pairs));
}

#[test]
fn an_inherited_order_is_named_wherever_it_comes_from() {
    let sorted = format!("(SELECT {ROWS} ORDER BY (id + i) * 37 % 101) sorted");
    let twins = format!("(SELECT i % 2 AS x, i % 5 AS x, {ROWS}");
    let number = "row_number() OVER (PARTITION BY customer) AS n";
    let queries = [
        format!("SELECT sorted.id, {number} FROM ({sorted} JOIN areas ON region = 7)"),
        format!("SELECT j.id, {number} FROM ({sorted} JOIN areas ON region = 7) j"),
        format!("SELECT *, {number} FROM areas RIGHT JOIN {sorted} ON region = 7"),
        format!("SELECT id, n FROM (SELECT *, {number} FROM {twins} ORDER BY (id + i) * 37 % 101) sorted) s"),
        format!("SELECT id, n FROM (SELECT *, {number} FROM {twins}) unsorted) s"),
        format!("SELECT id, row_number() OVER (ORDER BY customer) AS n, ntile(9) OVER () FROM {sorted}"),
        format!(
            "SELECT id, {number} FROM (SELECT 760 - i AS id, i % 3 AS customer FROM generate_series(1, 70) i) s WHERE id < 0"
        ),
        format!("SELECT id, {number} FROM (SELECT {ROWS} UNION ALL SELECT 0, 1) s"),
    ];
    assert_several_hold(&queries, &["id = 703", "id = 711", "id = 719"]);
    let picked = [format!("SELECT * FROM (SELECT DISTINCT ON (customer) * FROM {sorted}) s WHERE id < 0")];
    assert_several_hold(&picked, &["customer = 0", "customer = 1", "customer = 2"]);
    // PostgreSQL hashes the smaller side, which loses its order.
    let joined = format!("SELECT sorted.id FROM {sorted} JOIN generate_series(1, 99999) g ON g = sorted.id");
    assert_several_hold(&[format!("{joined} LIMIT 30")], &["id = 715", "id = 718"]);
    assert_several_hold(&[format!("SELECT id, row_number() OVER () FROM ({joined}) j")], &["id = 703", "id = 711"]);
}

#[test]
fn the_members_of_lists_keep_their_order() {
    let queries = [
        "array_agg(m) FROM calls, unnest(ARRAY[9, id, 4]) m",
        "array_agg(m + id) FROM calls, generate_series(id, 6, -1) m",
        "jsonb_agg(m) FROM calls, jsonb_array_elements(jsonb_build_array(kind, id, 'a')) m",
        "array_agg(m.id) FROM calls c, LATERAL (SELECT id FROM calls WHERE id <> c.id ORDER BY kind LIMIT 2) m",
    ];
    let queries = queries.map(|rest| format!("SELECT customer, {rest} WHERE paid GROUP BY customer"));
    assert_several_hold(&queries, &["customer = 3"]);
    let further_out = [
        "SELECT customer, array_agg(m) FROM (SELECT customer, unnest(ARRAY[9, id]) AS m FROM calls WHERE paid) s GROUP BY 1",
        "WITH s AS (SELECT * FROM calls, unnest(ARRAY[9, id]) m WHERE paid) SELECT customer, array_agg(m) FROM s GROUP BY 1",
    ];
    assert_several_hold(&further_out.map(String::from), &["customer = 3"]);
    let first = "SELECT id, m FROM calls, unnest(ARRAY[9, id, 4]) m WHERE id = 1 AND kind = 'a' LIMIT 2".to_owned();
    assert_several_hold(&[first], &["id = 9 AND m = 9"]);
}

#[test]
fn a_number_is_no_part_of_a_whole_row() {
    let sorted = "(SELECT id, kind FROM calls WHERE paid ORDER BY customer DESC, id) s";
    let parts = "jsonb_array_elements(jsonb_build_array(ARRAY[9, id], ARRAY[8])) l";
    assert_explanations_hold(&[
        (&format!("SELECT jsonb_agg(s) AS j FROM {sorted}"), r#"j -> 0 = '{"id": 7, "kind": "c"}'"#),
        (&format!("SELECT json_agg(s.*)::jsonb AS j FROM {sorted}"), r#"j -> 0 = '{"id": 7, "kind": "c"}'"#),
        (&format!("SELECT *, to_jsonb(s) AS j, row_number() OVER () FROM {sorted}"), r#"j = '{"id": 8, "kind": "b"}'"#),
        (
            &format!("SELECT id, (SELECT jsonb_agg(l -> 0) FROM {parts}) AS j FROM calls WHERE paid"),
            "id = 7 AND j = '[9, 8]'",
        ),
        ("SELECT sale, to_jsonb(p) AS j FROM sales s, products p WHERE p.product = s.product", "j IS NULL"),
    ]);
}

#[test]
fn whatever_removes_a_row_explains_it() {
    let list = "CASE WHEN paid THEN jsonb_build_array(id) WHEN id = 7 THEN '[]' ELSE '1' END";
    let guarded = format!("(SELECT id, {list} AS list FROM calls) c, jsonb_array_elements(list) m");
    assert_explanations_hold(&[
        (&format!("SELECT id, m FROM {guarded} WHERE jsonb_typeof(list) = 'array'"), "id = 7"),
        ("SELECT id, g FROM calls CROSS JOIN generate_series(id, 2) g", "id = 7"),
        ("SELECT id, d FROM calls JOIN generate_series(day, '2001-01-02', interval '1 day') d ON true", "id = 7"),
        ("SELECT id, m FROM calls, LATERAL (SELECT unnest(CASE WHEN paid THEN ARRAY[id] END) AS m) s", "id = 7"),
        ("SELECT c.id FROM calls c, LATERAL (SELECT region FROM shops WHERE shops.id = c.id LIMIT 1) s", "id = 7"),
        ("SELECT id FROM calls CROSS JOIN products", "id = 7"),
        ("SELECT DISTINCT ON (customer) id FROM calls ORDER BY customer, kind", "id = 7"),
        ("SELECT id FROM calls EXCEPT SELECT region FROM shops", "id = 7"),
        ("SELECT id FROM calls EXCEPT ALL (SELECT region FROM shops LIMIT 1) ORDER BY 1", "id = 7 AND id > 0"),
        ("SELECT 0 AS id UNION SELECT id FROM calls INTERSECT SELECT region FROM depots", "id = 7"),
    ]);
}

#[test]
fn two_windows_take_alike_rows_in_one_order() {
    let (first, second) = ("row_number() OVER (ORDER BY customer DESC)", "OVER (PARTITION BY customer)");
    let queries = [
        format!("SELECT {first} AS id, row_number() {second} AS n FROM (SELECT {ROWS}) s"),
        format!("SELECT {first} AS id, sum(-1) OVER (PARTITION BY customer ROWS 99 PRECEDING) FROM (SELECT {ROWS}) s"),
        format!(
            "SELECT {first} AS id, lag(customer) {second}, string_agg(s.id::text, '') OVER () FROM (SELECT {ROWS}) s"
        ),
        format!(
            "SELECT string_agg(s.id::text, '') OVER (), {first} AS id, lag(customer) {second} FROM (SELECT {ROWS}) s"
        ),
        format!("SELECT {first} AS id, row_number() {second} FROM (SELECT {ROWS}) s GROUP BY customer, s.id"),
        format!(
            "SELECT {first} AS id, row_number() {second} FROM public.calls, generate_series(1, 20 + 0 * id) i
             WHERE public.calls.paid"
        ),
    ];
    assert_several_hold(&queries, &["id = 31", "id = 47", "id = 70"]);
}

#[test]
fn an_order_is_named_inside_the_join_that_would_lose_it() {
    let sorted = format!("(SELECT {ROWS} ORDER BY (id + i) * 37 % 101) sorted");
    let listed = format!("(SELECT {ROWS} UNION ALL SELECT 1, 1) listed");
    let (number, series) = ("row_number() OVER () AS n", "generate_series(1, 99999)");
    let twins = format!("(SELECT g, 0 AS customer FROM {series} g) g");
    let queries = [
        format!("SELECT id, {number} FROM ({sorted} JOIN {twins} ON g = id) j"),
        format!("SELECT b AS id, {number} FROM ({series} g RIGHT JOIN {sorted} ON g = id) j(a, b)"),
        format!("SELECT a AS id, {number} FROM (({sorted} JOIN {series} g(id) USING (id)) i(b) CROSS JOIN areas) j(a)"),
        format!("SELECT id, {number} FROM (SELECT id FROM {listed} JOIN {series} g ON g = -id + 1000) s"),
    ];
    assert_several_hold(&queries, &["id = 703", "id = 715"]);
}

#[test]
fn numbering_rows_loses_no_schema_and_no_guard() {
    let windows = "row_number() OVER (ORDER BY customer) AS m, row_number() OVER (ORDER BY paid) AS n";
    let queries = [
        format!("SELECT id, {windows} FROM calls, old.calls WHERE paid"),
        format!("SELECT id, {windows}, (SELECT max(x) FROM old.calls WHERE x < public.calls.id) FROM calls WHERE paid"),
        format!("SELECT id, {windows} FROM (calls JOIN old.calls o ON x < public.calls.id) j WHERE paid"),
        format!("SELECT x + 6 AS id, {windows} FROM (old.calls JOIN calls c ON old.calls.x < id) j WHERE x > 1"),
        format!("SELECT id, {windows} FROM calls, old.calls o WHERE paid AND EXISTS (SELECT public.calls.*)"),
        format!("SELECT id, {windows}, q FROM (SELECT *, 10 / (id - 8) AS q FROM calls) s WHERE paid AND id <> 8"),
    ];
    assert_several_hold(&queries, &["id = 7"]);
}

/// Three equal rows, sorted by a column that they lack.
const TWINS: &str = "(SELECT customer FROM calls WHERE paid ORDER BY day) sorted";

#[test]
fn equal_rows_take_their_partners_one_after_another() {
    let (number, partners) = ("row_number() OVER () AS n", "(SELECT generate_series(1, 2) AS g) partners");
    let queries = [
        format!("SELECT customer, g, {number} FROM {TWINS} CROSS JOIN {partners}"),
        format!("SELECT customer, g, {number} FROM {TWINS}, generate_series(1, customer) g"),
        format!("SELECT customer, g, {number} FROM (SELECT * FROM {TWINS} LEFT JOIN {partners} ON true) joined"),
        format!(
            "SELECT customer, g, {number} FROM (SELECT customer FROM calls WHERE paid UNION ALL SELECT 0) u, {partners}"
        ),
    ];
    assert_several_hold(&queries, &["customer = 3 AND n = 4", "customer = 3 AND n = 5"]);
    assert_several_hold(&queries[..1], &["customer = 3 AND n = 4 AND g = 2"]);
    let strung = format!("SELECT string_agg(g::text, '') AS s FROM {TWINS} CROSS JOIN {partners}");
    assert_several_hold(&[strung], &["length(s) = 8"]);
}

/// Relaxed SQL sorts the partners by `x` and then by `g`, and the plan by `g` alone. An equality joins them, so they have no order of their own.
const PARTNERS_IN_TWO_ORDERS: &str = "SELECT id, g, row_number() OVER () AS n
    FROM (SELECT id, -g AS x, g FROM (SELECT id FROM calls WHERE paid ORDER BY day) s
    JOIN generate_series(1, 2) g ON g / 9 = id / 99) joined";

#[test]
fn the_row_is_that_of_the_sql_where_it_orders_a_join_otherwise() {
    assert_explanations_hold(&[
        (PARTNERS_IN_TWO_ORDERS, "id = 7 AND n = 3"),
        (&format!("SELECT customer, g FROM {TWINS}, generate_series(1, 2) g LIMIT 1 OFFSET 3"), "customer = 3"),
    ]);
}

#[test]
fn the_names_that_are_added_are_not_the_querys() {
    let sorted = "(SELECT * FROM calls WHERE paid ORDER BY day + 1)";
    let number = "row_number() OVER () AS n";
    let queries = [
        format!(r#"SELECT id, {number} FROM {sorted} s(id, "place in item 1", "_place in item 1") CROSS JOIN areas"#),
        format!(r#"SELECT id, {number} FROM ({sorted} s CROSS JOIN areas) "no places"(id)"#),
        format!(r#"SELECT id, n FROM (SELECT *, {number} FROM {sorted} s(id, x, x, "column number 2")) t"#),
        r#"SELECT (SELECT "place in item 1" FROM (SELECT id FROM shops ORDER BY region) s CROSS JOIN areas LIMIT 1) AS id
           FROM (SELECT id::bigint AS "place in item 1" FROM calls WHERE paid) c"#
            .to_owned(),
        format!("SELECT id, {number} FROM (SELECT * FROM calls, marked WHERE paid ORDER BY day + 1) s"),
    ];
    assert_several_hold(&queries, &["id = 7"]);
}

#[test]
fn the_star_of_an_outer_relation_has_no_number() {
    let sorted = "(SELECT id, kind FROM calls WHERE paid ORDER BY day)";
    let number = "row_number() OVER () AS n";
    let queries = [
        format!("SELECT l.id, {number} FROM {sorted} j, LATERAL (SELECT j.*) l"),
        format!("SELECT l.id, {number} FROM ({sorted} s CROSS JOIN areas) j, LATERAL (SELECT j.*) l"),
        format!("SELECT l.a AS id, {number} FROM ({sorted} s CROSS JOIN areas) j(b), LATERAL (SELECT j.*) l(a)"),
        format!("SELECT l.a AS id, {number} FROM {sorted} j(x, x), LATERAL (SELECT j.*, 1) l(a, b, c) WHERE c = 1"),
        format!("SELECT id, {number} FROM {sorted} j WHERE (id, kind) IN (SELECT j.*)"),
    ];
    assert_several_hold(&queries, &["id = 7"]);
}

#[test]
fn sql_that_binds_to_another_plan_and_lacks_the_row_is_refused() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut ours = service.connect(0).unwrap();
    ours.execute(TABLES).unwrap();
    ours.execute(&format!("CREATE CAPTURE q AS {PARTNERS_IN_TWO_ORDERS} ALLOW (WHY NOT)")).unwrap();
    let refusal = ours.run("WHY NOT q WHERE id = 7 AND g = 1 AND n = 3").unwrap().unwrap_err();
    assert_eq!(refusal.code, "0A000");
    assert!(refusal.hint.is_some_and(|hint| hint.contains("it is not the query that was searched")));
}

#[test]
fn the_names_are_those_of_today() -> anyhow::Result<()> {
    let (service, oracle) = (Service::start(WHATIF, 1)?, Oracle::start()?);
    let mut both = [service.connect(0)?, Connection::to_oracle(&oracle)?];
    let queries = [
        "SELECT kind FROM calls WHERE paid",
        "SELECT kind FROM (SELECT * FROM public.calls c (a, b) JOIN shops ON shops.id = b - 2) x WHERE paid",
        "SELECT public.calls.kind FROM public.calls JOIN old.calls ON old.calls.x = 1 WHERE public.calls.paid",
    ];
    both.iter_mut().try_for_each(|client| client.execute(TABLES).map(drop))?;
    for (number, query) in queries.iter().enumerate() {
        both[0].execute(&format!("CREATE CAPTURE q{number} AS {query} ALLOW (WHY NOT)"))?;
    }
    for change in [
        "ALTER TABLE shops ADD COLUMN paid boolean",
        "ALTER TABLE calls RENAME kind TO sort; ALTER TABLE calls RENAME day TO kind",
        "ALTER TABLE calls RENAME TO talks; CREATE TABLE calls (id integer)",
    ] {
        both.iter_mut().try_for_each(|client| client.execute(change).map(drop))?;
        for (number, wanted) in (0..queries.len()).flat_map(|number| [(number, "a"), (number, "z")]) {
            let explanation = both[0].execute(&format!("WHY NOT q{number} WHERE kind = '{wanted}'"))?.rows.remove(0);
            let rerun = format!("SELECT FROM ({}) r WHERE kind = '{wanted}'", explanation[2].as_ref().unwrap());
            for client in &mut both {
                assert_eq!(client.execute(&rerun)?.rows.len(), 1, "{rerun}");
            }
        }
    }
    Ok(())
}
