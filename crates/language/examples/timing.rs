//! How long parsing and binding a scenario take: `cargo run --release -p language --example timing`.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::Instant;

use exact::Result;
use language::{Binder, Command, Table, parse};

const SCHEMA: &str = "
CREATE TABLE plans (plan_id integer, family text, rate numeric(10,6), setup_fee numeric(8,4));
CREATE TABLE customers (customer_id bigint, region text, plan_id integer);
CREATE CAPTURE revenue AS SELECT region, sum(rate) FROM customers JOIN plans USING (plan_id) GROUP BY 1";
const REPEATS: u32 = 5_000;

fn main() -> Result<()> {
    let (mut relations, mut declaration) = (BTreeMap::new(), Default::default());
    for statement in parse(SCHEMA)? {
        let table = match statement.command {
            Command::CreateTable(create) => create.table,
            Command::CreateCapture(create) => {
                let definition = Binder::new(&relations, &[]).capture(&create)?;
                declaration = definition.declaration;
                Table::of_fields(&create.name.text, &definition.query.fields)
            }
            _ => continue,
        };
        relations.insert(table.name.clone(), table);
    }
    let ids: Vec<_> = (0..500).map(|n| (n * 19_997).to_string()).collect();
    let listed = format!("UPDATE customers SET plan_id = 7 WHERE customer_id IN ({})", ids.join(", "));
    let everyday = "UPDATE plans SET rate = rate * 1.25, setup_fee = 0 WHERE family = 'prepaid'";
    for (name, change) in [("everyday", everyday), ("500 listed", &listed)] {
        let text = format!("WHAT IF ({change}) SELECT * FROM revenue");
        let parsing = mean_us(|| parse(&text).map(drop))?;
        let statement = parse(&text)?.remove(0);
        let Command::Select { what_if: Some(what_if), select, .. } = &statement.command else { unreachable!() };
        let binding = mean_us(|| {
            let mut binder = Binder::new(&relations, &[]);
            black_box((statement.relations(), binder.query(select)?, binder.scenario(what_if, &declaration)?));
            Ok(())
        })?;
        println!("{name}: {parsing:.1} µs to parse, {binding:.1} µs to bind");
    }
    Ok(())
}

fn mean_us(mut work: impl FnMut() -> Result<()>) -> Result<f64> {
    let started = Instant::now();
    (0..REPEATS).try_for_each(|_| work())?;
    Ok(started.elapsed().as_secs_f64() * 1e6 / f64::from(REPEATS))
}
