//! What can be told without running a plan. What plans mean is held to PostgreSQL in `whatif`'s tests.

mod hostile;
mod relaxable;
mod statements;

use std::collections::BTreeMap;

use exact::Result;
use language::{Argument, Binder, Command, Definition, Table, parse};

const SCHEMA: &str = "
CREATE TABLE a (id integer NOT NULL, k integer, x numeric(6,2) DEFAULT 1.005, s varchar(3), f real);
CREATE TABLE b (id bigint, k integer, y numeric)";

fn tables() -> BTreeMap<String, Table> {
    let created = parse(SCHEMA).unwrap().into_iter().map(|statement| match statement.command {
        Command::CreateTable(create) => (create.table.name.clone(), create.table),
        other => panic!("{other:?}"),
    });
    created.collect()
}

fn capture(text: &str) -> Result<Definition> {
    let Command::CreateCapture(create) = parse(text)?.remove(0).command else { panic!("{text} is no capture") };
    Binder::new(&tables(), &[]).capture(&create)
}

/// Checks any statement, with the tables standing in for a capture over both. Gives its arguments' types.
fn check(text: &str, arguments: &[Argument]) -> Result<Vec<exact::Type>> {
    let tables = tables();
    let mut binder = Binder::new(&tables, arguments);
    for statement in parse(text)? {
        statement.relations();
        match &statement.command {
            Command::Select { what_if, select, .. } => {
                binder.query(select)?;
                if let Some(what_if) = what_if {
                    let asked = capture("CREATE CAPTURE q AS SELECT $n FROM a, b ALLOW (SET $n date DEFAULT NULL)")?;
                    what_if.check_parameters(&[&asked.declaration])?;
                    binder.scenario(what_if, &asked.declaration)?;
                }
            }
            Command::CreateCapture(create) => drop(binder.capture(create)?),
            Command::Insert(insert) => drop(binder.insert(insert)?),
            Command::WhyNot { condition, .. } => {
                condition.conjuncts();
                binder.condition(condition, "q", &[])?;
            }
            _ => {}
        }
    }
    Ok(binder.argument_types())
}
