//! Golden plans: what a capture stores and what a scenario would scan, for the scripts in `plans/`.
//!
//! A script has a `CREATE CAPTURE` and some `WHAT IF`s, then a line `----`, then what comes of them. No rows are needed:
//! the tables are only statistics, and estimates stand in for what the term queries would give. After a change that is
//! meant, run with `UPDATE_GOLDEN=1` and read the difference.

use std::collections::BTreeMap;
use std::fmt::Write;

use algebra::{ColumnStatistics, Distribution, Source, Sources, Statistics, Thresholds, estimate_rows};
use exact::{Result, Value};
use futures::FutureExt;
use language::{Binder, Command, Table, parse};
use provenance::{Admission, Classes, CostContext, Evaluation, Subject, TermQuery, TermSink, VariablesDraft};

/// Each table with its rows, and each column's number of values.
const TABLES: [(&str, u64, &[u64]); 4] = [
    ("calls (id int, customer int, day int, seconds int, kind int)", 10_000_000, &[10_000_000, 50_000, 365, 3600, 4]),
    ("customers (customer int, region int, plan int)", 50_000, &[50_000, 20, 200]),
    ("plans (plan int, rate numeric(8, 4), included int)", 200, &[200, 200, 10]),
    ("routes (plan int, kind int, cost numeric(8, 4))", 800, &[200, 4, 800]),
];

const CONTEXT: CostContext =
    CostContext { long_scan_terms: 500_000, merge_limit_terms: 400_000, partitions: 8, thresholds: Thresholds::FULL };

/// Prints each term query, and takes the estimates for the truth.
struct Printer {
    sources: Sources,
    text: String,
}

impl Printer {
    fn print(
        &mut self,
        TermQuery { id, plan, clustering, expected_terms: rows, replicated, .. }: TermQuery,
    ) -> Statistics {
        let column = |column| {
            let distinct = estimate_rows(&plan.clone().aggregate(vec![column], vec![]), &self.sources) as u64;
            ColumnStatistics { distinct: distinct.min(rows), nullable: false, range: None }
        };
        let columns = plan.columns().into_iter().map(column).collect();
        let statistics = Statistics { rows, distribution: distribution(replicated), columns };
        self.sources.insert(Source::Terms(id), statistics.clone());
        writeln!(self.text, "Terms {id}, in runs by {:?}\n{plan}", clustering.runs).unwrap();
        statistics
    }
}

impl TermSink for Printer {
    async fn store(&mut self, query: TermQuery) -> Result<Statistics> {
        Ok(self.print(query))
    }
}

fn distribution(replicated: bool) -> Distribution {
    if replicated { Distribution::Replicated } else { Distribution::Sharded { key: None, split: vec![] } }
}

fn schema() -> Result<(BTreeMap<String, Table>, Sources)> {
    let mut tables = BTreeMap::new();
    let mut sources = Sources::new();
    for (definition, rows, values) in TABLES {
        let Command::CreateTable(create) = parse(&format!("CREATE TABLE {definition}"))?.remove(0).command else {
            unreachable!("it is a CREATE TABLE")
        };
        let column = |(&distinct, column): (&u64, &language::TableColumn)| {
            let range = column.ty.is_integer().then_some((Value::Int(0), Value::Int(distinct as i64 - 1)));
            ColumnStatistics { distinct, nullable: false, range }
        };
        let columns = values.iter().zip(&create.table.columns).map(column).collect();
        let statistics = Statistics { rows, distribution: distribution(rows < 1000), columns };
        sources.insert(Source::Named(create.table.name.clone()), statistics);
        tables.insert(create.table.name.clone(), create.table);
    }
    Ok((tables, sources))
}

async fn run(script: &str) -> Result<String> {
    let (tables, sources) = schema()?;
    let statements = parse(script)?;
    let Command::CreateCapture(create) = &statements[0].command else { panic!("a script begins with a capture") };
    let definition = Binder::new(&tables, &[]).capture(create)?;
    let declaration = &definition.declaration;
    let always = &Classes::new();
    let subject = Subject { plan: &definition.query.plan, declaration, tables: &sources, always, context: CONTEXT };

    let mut printer = Printer { sources: sources.clone(), text: String::new() };
    let mut unseen = Printer { sources: sources.clone(), text: String::new() };
    let draft = subject.draft(&mut unseen).await?;
    let variables = VariablesDraft::new(&draft, &Default::default(), &mut |_, _| None)?;
    let stored = variables.queries()?.into_iter().map(|query| unseen.print(query)).collect();
    let variables = variables.complete(stored, &mut unseen).await?;
    let stored = draft.queries()?.into_iter().map(|query| printer.print(query)).collect();
    let polynomials = draft.complete(Ok(stored), &mut printer).await?;

    let mut text = printer.text;
    for (level, (live, terms)) in polynomials.levels().enumerate() {
        writeln!(text, "Level {level}, {terms} terms for {}\n{}", live.text(declaration), polynomials.residual(level))
            .unwrap();
    }
    for (number, statement) in (1..).zip(&statements[1..]) {
        let Command::Select { what_if: Some(what_if), .. } = &statement.command else { panic!("scenarios follow") };
        let scenario = Binder::new(&tables, &[]).scenario(what_if, declaration)?;
        let admission = Admission::new(&scenario, declaration, &variables)?;
        let Evaluation { form, level, plan, .. } = polynomials.scan(admission.presumed(), CONTEXT)?;
        writeln!(text, "Scenario {number}\n{form:?}, from level {level}\n{plan}").unwrap();
    }
    Ok(text)
}

#[test]
fn plans_are_as_recorded() {
    let mut changed = vec![];
    for entry in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/plans")).unwrap() {
        let path = entry.unwrap().path();
        let recorded = std::fs::read_to_string(&path).unwrap();
        let (script, _) = recorded.split_once("----\n").expect("a script ends in a line of four dashes");
        let outcome = run(script).now_or_never().expect("nothing waits").unwrap();
        let current = format!("{script}----\n{}\n", outcome.trim_end());
        // Saves writing the expected terms by hand. Off, since the test then checks nothing. Set it after a change that
        // was meant, and read the diff. The gain was not measured, and it has no journal entry.
        if std::env::var_os("UPDATE_GOLDEN").is_some() {
            std::fs::write(&path, current).unwrap();
        } else if current != recorded {
            changed.push(format!("{}:\n{outcome}", path.display()));
        }
    }
    assert!(changed.is_empty(), "{}", changed.join("\n"));
}
