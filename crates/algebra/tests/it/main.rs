//! Golden plans: what the optimiser and the stage planner make of the queries in `plans/`.
//!
//! A script has a query, then a line `----`, then its stages. No rows are needed, since the tables are only statistics.
//! After a change that is meant, run with `UPDATE_GOLDEN=1` and read the difference. That the plans give the right rows
//! is for `table_executor`'s tests to show.

use std::collections::BTreeMap;

use algebra::{
    ColumnStatistics, Distribution, Fresh, Goal, JoinKind, Plan, Source, Sources, Statistics, Thresholds, optimize,
    stage,
};
use exact::{Code, Result, Type, Value};
use language::{Binder, Command, parse};

const GATHER_ROWS_MAX: u64 = 4_000_000;

/// A table of integers.
struct Table {
    definition: &'static str,
    /// How many different values each column has. The first is unique.
    distinct: &'static [u64],
    /// The position of its distribution key, unless it is replicated, and the values of that key that are split.
    key: Option<(usize, &'static [i64])>,
}

const TABLES: [Table; 4] = [
    Table {
        definition: "calls (id int, customer int, callee int, day int, seconds int)",
        distinct: &[1_000_000_000, 10_000_000, 10_000_000, 365, 3600],
        key: Some((1, &[])),
    },
    Table { definition: "texts (id int, customer int)", distinct: &[500_000_000, 10_000_000], key: Some((1, &[7])) },
    Table {
        definition: "customers (customer int, region int, plan int)",
        distinct: &[10_000_000, 20, 200],
        key: Some((0, &[])),
    },
    Table { definition: "plans (plan int, rate int)", distinct: &[200, 50], key: None },
];

impl Table {
    fn statistics(&self) -> Statistics {
        let column = |&distinct: &u64| {
            let range = Some((Value::Int(0), Value::Int(distinct as i64 - 1)));
            ColumnStatistics { distinct, nullable: false, range }
        };
        let distribution = self.key.map_or(Distribution::Replicated, |(key, split)| Distribution::Sharded {
            key: Some(key),
            split: split.iter().copied().map(Value::Int).collect(),
        });
        Statistics { rows: self.distinct[0], distribution, columns: self.distinct.iter().map(column).collect() }
    }
}

fn stages(query: &str, nodes: usize) -> Result<String> {
    let mut tables = BTreeMap::new();
    let mut sources = Sources::new();
    for table in TABLES {
        let Command::CreateTable(create) = parse(&format!("CREATE TABLE {}", table.definition))?.remove(0).command
        else {
            unreachable!("it is a CREATE TABLE")
        };
        sources.insert(Source::Named(create.table.name.clone()), table.statistics());
        tables.insert(create.table.name.clone(), create.table);
    }
    let Command::Select { select, .. } = parse(query)?.remove(0).command else { panic!("a script has a query") };
    let plan = optimize(Binder::new(&tables, &[]).query(&select)?.plan, &sources)?;
    Ok(stage(plan, &sources, Goal::Answer, GATHER_ROWS_MAX, nodes, Thresholds::FULL)?.to_string())
}

#[test]
fn plans_are_as_recorded() {
    let mut changed = vec![];
    for entry in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/plans")).unwrap() {
        let path = entry.unwrap().path();
        let script = std::fs::read_to_string(&path).unwrap();
        let (query, recorded) = script.split_once("----\n").expect("a query ends in a line of four dashes");
        let current = stages(query, 1).unwrap();
        // Saves writing the expected plans by hand. Off, since the test then checks nothing. Set it after a change that
        // was meant, and read the diff. The gain was not measured, and it has no journal entry.
        if std::env::var_os("UPDATE_GOLDEN").is_some() {
            std::fs::write(&path, format!("{query}----\n{current}")).unwrap();
        } else if current != recorded {
            changed.push(format!("{}:\n{current}", path.display()));
        }
    }
    assert!(changed.is_empty(), "{}", changed.join("\n"));
}

#[test]
fn a_side_that_may_be_gathered_is_copied_unless_a_shuffle_costs_a_node_less() {
    for (nodes, calls, customers, is_shuffled) in [
        (12, 10_000_000, 3_000_000, true),
        (3, 10_000_000, 3_000_000, false),
        (1000, 500_000_000, 3_000_000, false),
        (12, 1_000_000, 500_000, false),
    ] {
        let query = format!(
            "SELECT region, count(*) FROM calls JOIN customers ON callee = customers.customer
             WHERE id < {calls} AND plan < {} GROUP BY 1",
            customers / 50_000
        );
        assert_eq!(stages(&query, nodes).unwrap().contains("shuffled"), is_shuffled, "{query} on {nodes}");
    }
}

#[test]
fn a_plan_that_reads_a_missing_column_fails_before_it_runs() {
    let column = Fresh::default().column(Type::Bool);
    let right = Plan::unit().extend(column, true.into());
    let joined = |kind| Plan::unit().join(kind, right.clone(), vec![]).filter(vec![column.into()]);
    assert!(joined(JoinKind::Inner).check().is_ok());

    let (broken, sources) = (joined(JoinKind::Semi), Sources::new());
    assert_eq!(optimize(broken.clone(), &sources).unwrap_err().code, Code::INTERNAL);
    assert_eq!(stage(broken, &sources, Goal::Answer, 0, 1, Thresholds::FULL).unwrap_err().code, Code::INTERNAL);
}
