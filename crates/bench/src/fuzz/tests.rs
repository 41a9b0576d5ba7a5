//! The fuzzer against PostgreSQL alone: that its cases are worth running, and that its judge is not fooled.

use oracle::Oracle;

use super::case::{REFUSING, Spelling};
use super::judge::judge;
use super::reference::{Admission, Reference};
use super::{Case, Request, Verdict};
use crate::sql::{
    Action, Capture, Class, Column, Expr, Form, Item, Kind, Query, Relation, Select, Source, Statement, Table, Type,
};
use crate::{Answer, Failure, Outcome};

fn small_cases(count: usize) -> impl Iterator<Item = Case> {
    (0..).map(Case::new).filter(|case| case.tables.iter().all(|table| table.rows.len() < 50)).take(count)
}

#[test]
fn cases_are_valid_and_mostly_have_rows() {
    let oracle = Oracle::start().unwrap();
    let mut reference = Reference::new(&oracle).unwrap();
    let (mut all, mut with_rows, mut failed, mut refused, mut invalid) = (0, 0, 0, 0, Vec::new());
    for case in small_cases(150) {
        reference.load(&case).unwrap().unwrap();
        for request in &case.requests {
            let expected = reference.expect(&case, request).unwrap();
            all += 1;
            match &expected.outcome {
                Err(failure) if !failure.is_about_data() => invalid.push(format!("{failure}\n{}", case.sql(request))),
                _ if expected.admission == Admission::Refused => refused += 1,
                Err(_) => failed += 1,
                Ok(answer) => with_rows += usize::from(!answer.rows.is_empty()),
            }
        }
    }
    println!("{all} requests: {with_rows} with rows, {failed} failed, {refused} refused, {} invalid", invalid.len());
    assert!(invalid.len() * 100 <= all, "{}", invalid.join("\n\n"));
    assert!(with_rows * 2 > all - failed - refused, "most answers are empty");
    assert!(failed * 50 > all && refused * 50 > all);
}

#[test]
fn stand_ins_and_probes_are_valid_and_change_nothing_that_works() {
    let oracle = Oracle::start().unwrap();
    let mut reference = Reference::new(&oracle).unwrap();
    for case in small_cases(100) {
        reference.load(&case).unwrap().unwrap();
        let request = &case.requests[2];
        let Ok(answer) = reference.expect(&case, request).unwrap().outcome else { continue };
        for rerun in reference.with_stand_ins(&case, request).unwrap() {
            let same = rerun.outcome.as_ref().is_ok_and(|forgiven| forgiven.rows.len() == answer.rows.len());
            assert!(same, "{:?}\n{}", rerun.outcome, case.rerun(request));
        }
        let codes = reference.reachable_errors(&case, request, "").unwrap();
        assert!(codes.iter().all(|code| code.starts_with('2')), "{codes:?}\n{}", case.rerun(request));
    }
}

#[test]
fn only_outcomes_that_some_plan_gives_are_excused() {
    let oracle = Oracle::start().unwrap();
    let mut reference = Reference::new(&oracle).unwrap();
    let n = || Expr::column(Kind::Integer, "r1", "n");
    let quotient = || Expr::call(Kind::Integer, "(6 / {i})", [n()]);
    let positive = |expr| Expr::call(Kind::Boolean, "({i} > 0)", [expr]);
    let nonzero = || Expr::call(Kind::Boolean, "(abs(abs({i})) <> 0)", [n()]);
    let failed: Outcome = Err(Failure { code: "22012".into(), ..Failure::default() });
    let three: Outcome =
        Ok(Answer { names: vec!["c".into()], type_oids: vec![23], rows: vec![vec![Some("3".into())]] });

    let mut excused = |expr, filter, got: &Outcome| {
        let case = over_zero_and_three(expr, filter);
        reference.load(&case).unwrap().unwrap();
        match judge(&mut reference, &case, &Request::Plain, got).unwrap().0 {
            Verdict::PlanDependent(_) => true,
            Verdict::Difference(_) => false,
            other => panic!("{other:?}"),
        }
    };
    assert!(!excused(quotient(), vec![positive(n())], &failed), "an output is computed only after its filter");
    assert!(excused(n(), vec![positive(n()), positive(quotient())], &failed), "conjuncts run in any order");
    assert!(excused(n(), vec![positive(quotient()), nonzero()], &three), "the guard could have run first");
    assert!(!excused(n(), vec![positive(quotient())], &three), "nothing else decides the row");
}

#[test]
fn a_lateral_total_may_not_fail_on_a_row_that_every_plan_drops_first() {
    let oracle = Oracle::start().unwrap();
    let mut reference = Reference::new(&oracle).unwrap();
    let positive =
        |relation, name| Expr::call(Kind::Boolean, "({i} > 0)", [Expr::column(Kind::Integer, relation, name)]);
    let mut verdict = |template: &str, inner: Vec<Expr>, outer: Vec<Expr>| {
        let expr = Expr { kind: Kind::Integer, form: Form::Aggregate { template: template.into(), arguments: vec![] } };
        let from = vec![Relation::new(Source::Named("t".into()), "r2".into())];
        let total =
            Select { items: vec![Item { expr, alias: Some("c".into()) }], from, filter: inner, ..Select::default() };
        let mut case = over_zero_and_three(Expr::column(Kind::Integer, "r3", "c"), outer);
        let lateral = Relation { lateral: true, ..Relation::new(Source::Query(Query::of(total)), "r3".into()) };
        case.capture.query.selects[0].from.push(lateral);
        reference.load(&case).unwrap().unwrap();
        let failed = Err(Failure { code: "22012".into(), ..Failure::default() });
        judge(&mut reference, &case, &Request::Plain, &failed).unwrap().0
    };
    let unexcused = Verdict::Difference("error 22012 that no plan raises".into());
    assert_eq!(verdict("sum(r2.n / r1.n)", vec![], vec![positive("r1", "n")]), unexcused);
    assert_eq!(verdict("sum(r1.n / r2.n)", vec![positive("r2", "n")], vec![positive("r3", "c")]), unexcused);
}

#[test]
fn a_float_that_fails_is_needed_even_if_no_small_number_passes_its_condition() {
    let oracle = Oracle::start().unwrap();
    let mut reference = Reference::new(&oracle).unwrap();
    let n = || Expr::column(Kind::Integer, "r1", "n");
    let quotient = Expr::call(Kind::Float, "(CAST(6 AS float8) / {i})", [n()]);
    let case = over_zero_and_three(n(), vec![Expr::call(Kind::Boolean, "({f} > 100)", [quotient])]);
    reference.load(&case).unwrap().unwrap();
    let nothing = Ok(Answer { names: vec!["c".into()], type_oids: vec![23], rows: vec![] });
    let verdict = judge(&mut reference, &case, &Request::Plain, &nothing).unwrap().0;
    assert_eq!(verdict, Verdict::Difference("an error was missed".into()));
}

#[test]
fn other_trailing_zeros_are_excused_only_where_the_order_of_rows_decides_them() {
    let oracle = Oracle::start().unwrap();
    let mut reference = Reference::new(&oracle).unwrap();
    let mut verdict = |template: &str| {
        let case =
            over_zero_and_three(Expr::call(Kind::Number, template, [Expr::column(Kind::Integer, "r1", "n")]), vec![]);
        reference.load(&case).unwrap().unwrap();
        let got = Answer { names: vec!["c".into()], type_oids: vec![1700], rows: vec![vec![Some("1.0".into())]] };
        judge(&mut reference, &case, &Request::Plain, &Ok(got)).unwrap().0
    };
    assert!(matches!(verdict("max(CASE WHEN {i} = 0 THEN 1.0 ELSE 1.00 END)"), Verdict::PlanDependent(_)));
    assert!(matches!(verdict("sum(CASE WHEN {i} = 0 THEN 1.0 ELSE 0.00 END)"), Verdict::Difference(_)));
}

#[test]
fn the_order_of_groups_decides_trailing_zeros_only_if_they_are_not_sorted() {
    let oracle = Oracle::start().unwrap();
    let mut reference = Reference::new(&oracle).unwrap();
    let mut is_excused = |order: &str, digits: &str| {
        let spelt = "CASE WHEN n = 0 THEN 1.0 ELSE 1.00 END";
        let query = format!("(SELECT max(x) FROM (SELECT {spelt} AS x FROM t GROUP BY n {order}) groups)");
        let mut case = over_zero_and_three(Expr::call(Kind::Number, query, []), vec![]);
        case.capture.query.selects[0].from.clear();
        // No setting of the planner, and no order of the rows, puts the group of 4 before that of 0.
        case.tables[0].rows[1] = vec!["4".into()];
        reference.load(&case).unwrap().unwrap();
        let got = Answer { names: vec!["c".into()], type_oids: vec![1700], rows: vec![vec![Some(digits.into())]] };
        matches!(judge(&mut reference, &case, &Request::Plain, &Ok(got)).unwrap().0, Verdict::PlanDependent(_))
    };
    assert!(is_excused("", "1.0"));
    assert!(!is_excused("ORDER BY n", "1.0"));
}

#[test]
fn a_failing_side_of_a_join_may_be_passed_over_only_beside_an_empty_one() {
    let oracle = Oracle::start().unwrap();
    let mut reference = Reference::new(&oracle).unwrap();
    let mut verdict = |least: &str| {
        let n = || Expr::column(Kind::Integer, "r1", "n");
        let mut case = over_zero_and_three(n(), vec![Expr::call(Kind::Boolean, format!("({{i}} > {least})"), [n()])]);
        let keys = "(SELECT jsonb_object_keys(member) FROM (SELECT jsonb_array_elements('[1]') AS member) members)";
        case.capture.query.selects[0].from.push(Relation::new(Source::Named(keys.into()), "r2".into()));
        reference.load(&case).unwrap().unwrap();
        reference.query("UPDATE pg_class SET reltuples = 1000 WHERE oid = 't'::regclass").unwrap().unwrap();
        let nothing = Ok(Answer { names: vec!["c".into()], type_oids: vec![23], rows: vec![] });
        judge(&mut reference, &case, &Request::Plain, &nothing).unwrap().0
    };
    assert!(matches!(verdict("abs(r1.n)"), Verdict::PlanDependent(_)));
    assert_eq!(verdict("-abs(r1.n)"), Verdict::Difference("an error was missed".into()));
}

#[test]
fn a_captures_groups_have_an_order_only_if_it_sorts_them() {
    let oracle = Oracle::start().unwrap();
    let mut reference = Reference::new(&oracle).unwrap();
    let mut is_excused = |is_sorted: bool, digits: &str| {
        let spelt = "first_value(CASE WHEN r1.n = 0 THEN 1.0 ELSE 1.00 END) OVER (PARTITION BY r1.n)";
        let mut case = over_zero_and_three(Expr::call(Kind::Number, spelt, []), vec![]);
        let (query, n) = (&mut case.capture.query, Expr::column(Kind::Integer, "r1", "n"));
        query.selects[0].items.push(Item { expr: n.clone(), alias: None });
        query.selects[0].group_by.push(n);
        query.order_by.extend(is_sorted.then_some(crate::sql::Order { column: 1, direction: "" }));
        let key = Expr::column(Kind::Number, "r2", "c");
        let from = vec![Relation::new(Source::Named("capture".into()), "r2".into())];
        let items = vec![Item { expr: key.clone(), alias: None }];
        let outer = Some(Query::of(Select { items, from, group_by: vec![key], ..Select::default() }));
        reference.load(&case).unwrap().unwrap();
        let got = Answer { names: vec!["c".into()], type_oids: vec![1700], rows: vec![vec![Some(digits.into())]] };
        let request = Request::Scenario { statements: vec![], outer };
        matches!(judge(&mut reference, &case, &request, &Ok(got)).unwrap().0, Verdict::PlanDependent(_))
    };
    assert!(is_excused(false, "1.00"));
    assert!(!is_excused(false, "1.000") && !is_excused(true, "1.00"));
}

#[test]
fn an_error_must_be_one_that_the_first_failing_statement_raises_on_some_row() {
    let oracle = Oracle::start().unwrap();
    let mut reference = Reference::new(&oracle).unwrap();
    let mut case = over_zero_and_three(Expr::column(Kind::Integer, "r1", "n"), vec![]);
    case.capture.classes.push(Class {
        table: "t".into(),
        action: Action::Update(vec![("n".into(), None)]),
        by: None,
        scope: None,
    });
    reference.load(&case).unwrap().unwrap();
    let mut verdict = |values: &[&str], code: &str| {
        let update = |value: &&str| {
            let set = vec![("n".into(), Expr::call(Kind::Integer, *value, []))];
            Statement::Update { table: "t".into(), set, joined: None, filter: vec![] }
        };
        let request = Request::Scenario { statements: values.iter().map(update).collect(), outer: None };
        judge(&mut reference, &case, &request, &Err(Failure { code: code.into(), ..Failure::default() })).unwrap().0
    };
    assert_eq!(verdict(&["1 / n"], "22012"), Verdict::SameError);
    assert!(matches!(verdict(&["1 / n"], "22003"), Verdict::Difference(_)), "its class is not enough");
    assert!(matches!(verdict(&["1 / n", "n * 2000000000"], "22003"), Verdict::Difference(_)));
    assert!(matches!(verdict(&["1 / n + n * 2000000000"], "22003"), Verdict::PlanDependent(_)));
}

#[test]
fn a_query_may_fail_as_any_of_its_rows_does_and_in_no_other_way() {
    let oracle = Oracle::start().unwrap();
    let mut reference = Reference::new(&oracle).unwrap();
    let case = over_zero_and_three(Expr::call(Kind::Integer, "(1 / r1.n + r1.n * 2000000000)", []), vec![]);
    reference.load(&case).unwrap().unwrap();
    let mut verdict = |code: &str| {
        let got = Err(Failure { code: code.into(), ..Failure::default() });
        judge(&mut reference, &case, &Request::Plain, &got).unwrap().0
    };
    assert_eq!(verdict("22012"), Verdict::SameError);
    assert!(matches!(verdict("22003"), Verdict::PlanDependent(_)));
    assert!(matches!(verdict("22001"), Verdict::Difference(_)));
}

fn over_zero_and_three(expr: Expr, filter: Vec<Expr>) -> Case {
    let columns = vec![Column { name: "n".into(), ty: Type::Integer, not_null: false, samples: Vec::new() }];
    let table =
        Table { name: "t".into(), columns, key: None, rows: vec![vec!["0".into()], vec!["3".into()]], loads: 1 };
    let from = vec![Relation::new(Source::Named("t".into()), "r1".into())];
    let query =
        Query::of(Select { items: vec![Item { expr, alias: Some("c".into()) }], from, filter, ..Select::default() });
    let capture =
        Capture { name: "capture".into(), query, classes: Vec::new(), allows_all: false, parameters: Vec::new() };
    Case {
        family_seed: None,
        changes: vec![],
        has_views: false,
        has_functions: false,
        binds_parameters: false,
        renames: vec![],
        alterations: vec![],
        tables: vec![table],
        capture,
        why_not: false,
        settings: vec![REFUSING],
        requests: Vec::new(),
        spelling: Spelling::WhatIf,
    }
}

#[test]
fn breaking_ties_loses_no_rows_of_a_series_under_distinct_on() {
    let form = Form::Aggregate { template: "generate_series(1, 2)".into(), arguments: vec![] };
    let exprs = [Expr::call(Kind::Integer, "abs(1)", []), Expr { kind: Kind::Integer, form }];
    let items = exprs.into_iter().map(|expr| Item { expr, alias: None }).collect();
    let mut outer = Query::of(Select { distinct_on: vec![0], items, ..Select::default() });
    outer.order_by.push(crate::sql::Order { column: 0, direction: "" });

    let (oracle, case) = (Oracle::start().unwrap(), small_cases(1).next().unwrap());
    let mut reference = Reference::new(&oracle).unwrap();
    reference.load(&case).unwrap().unwrap();
    let request = Request::Scenario { statements: vec![], outer: Some(outer) };
    assert_eq!(reference.expect(&case, &request).unwrap().outcome.unwrap().rows.len(), 2);
}
