//! The tables, captures, scenarios and questions of `workload.toml`, and their spelling in SQL.

use std::collections::BTreeMap;

use rand::Rng;
use serde::Deserialize;

use crate::{Generator, Rerun, Table};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    #[serde(rename = "table")]
    pub tables: Vec<TableDefinition>,
    #[serde(rename = "capture")]
    pub captures: Vec<Capture>,
    /// Those that [`Workload::with`] has added or redefined. The generator does not fill them.
    #[serde(skip)]
    pub added_tables: Vec<AddedTable>,
}

/// Further captures, and all the tables that they read.
#[derive(Deserialize)]
struct Addition {
    table: Vec<AddedTable>,
    capture: Vec<Capture>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct AddedTable {
    pub name: String,
    pub columns: String,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TableDefinition {
    pub name: Table,
    pub columns: String,
    /// None for a table that is copied to every node.
    pub distributed_by: Option<String>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Capture {
    pub name: String,
    pub query: String,
    /// The lines of `ALLOW`, but for parameters and `WHY NOT`.
    pub allow: Vec<String>,
    #[serde(default)]
    pub parameters: Vec<Parameter>,
    #[serde(rename = "scenario")]
    pub scenarios: Vec<Scenario>,
    #[serde(default, rename = "why_not")]
    pub questions: Vec<Question>,
    /// Whether [`Workload::with`] has added it.
    #[serde(skip)]
    pub is_added: bool,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameter {
    pub name: String,
    #[serde(rename = "type")]
    pub ty: String,
    pub default: String,
    pub domain: String,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    /// Each `{x}` in them is drawn from `vary`, afresh for each request.
    pub statements: Vec<String>,
    #[serde(default)]
    pub vary: BTreeMap<String, Choices>,
    /// Its share of the traffic, across the whole workload.
    #[serde(default = "one")]
    pub weight: u32,
    /// How many times faster than a rerun it should be. Those without one check errors, and are no part of the traffic.
    pub speedup: Option<u32>,
    /// Whether it lies outside the declared classes, and so gets `WI001`.
    #[serde(default)]
    pub refused: bool,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(untagged)]
pub enum Choices {
    OneOf(Vec<String>),
    /// `count` whole numbers from a closed range. With `of`, its ends are fractions of that table's row count.
    Range {
        from: f64,
        to: f64,
        of: Option<Table>,
        #[serde(default = "one")]
        count: u32,
    },
}

/// A why-not question and its right answer.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Question {
    pub name: String,
    /// The condition on the missing row.
    pub row: String,
    /// The verdict.
    pub expect: String,
    /// Every explanation, each a set of operators.
    #[serde(default)]
    pub minimal: Vec<Vec<String>>,
}

fn one() -> u32 {
    1
}

impl Workload {
    /// The share of the traffic that why-not questions have, all together.
    pub const QUESTIONS_WEIGHT: u32 = 2;

    pub fn larkspur() -> Workload {
        toml::from_str(include_str!("../workload.toml")).expect("workload.toml is well formed")
    }

    /// With the captures of another file in the same format.
    pub fn with(mut self, file: &str) -> Result<Workload, toml::de::Error> {
        let Addition { table, capture } = toml::from_str(file)?;
        self.added_tables.extend(table);
        self.captures.extend(capture.into_iter().map(|capture| Capture { is_added: true, ..capture }));
        Ok(self)
    }

    pub fn capture(&self, name: &str) -> Option<&Capture> {
        self.captures.iter().find(|capture| capture.name == name)
    }

    /// The scenarios that analysts send, each with its capture.
    pub fn traffic(&self) -> impl Iterator<Item = (&Capture, &Scenario)> {
        let all = self.captures.iter().flat_map(|capture| capture.scenarios.iter().map(move |each| (capture, each)));
        all.filter(|(_, scenario)| scenario.speedup.is_some())
    }
}

impl TableDefinition {
    /// `CREATE TABLE` for PostgreSQL.
    pub fn create_plain(&self, generator: &Generator) -> String {
        let padding = if generator.pads(self.name) { ", padding text" } else { "" };
        format!("CREATE TABLE {} ({}{padding})", self.name, self.columns)
    }

    pub fn create(&self, generator: &Generator) -> String {
        match &self.distributed_by {
            Some(key) => format!("{} DISTRIBUTED BY ({key})", self.create_plain(generator)),
            None => format!("{} DISTRIBUTED REPLICATED", self.create_plain(generator)),
        }
    }
}

impl Capture {
    /// `CREATE CAPTURE` under the given name, which declares `WHY NOT` if there are questions to ask.
    pub fn create(&self, name: &str) -> String {
        let parameters = self.parameters.iter();
        let parameters = parameters.map(|p| format!("SET ${} {} DEFAULT {} {}", p.name, p.ty, p.default, p.domain));
        let why_not = (!self.questions.is_empty()).then(|| "WHY NOT".to_owned());
        let lines: Vec<_> = self.allow.iter().cloned().chain(parameters).chain(why_not).collect();
        format!("CREATE CAPTURE {name} AS\n{}\nALLOW (\n  {}\n)", self.query, lines.join(";\n  "))
    }

    pub fn scenario(&self, name: &str) -> Option<&Scenario> {
        self.scenarios.iter().find(|scenario| scenario.name == name)
    }

    /// The statement that asks the capture `name` for the outcome of drawn statements.
    pub fn what_if(name: &str, statements: &[String]) -> String {
        match statements {
            [] => format!("SELECT * FROM {name}"),
            _ => format!("WHAT IF ({}) SELECT * FROM {name}", statements.join("; ")),
        }
    }

    pub fn rerun(&self, statements: &[String]) -> Rerun {
        let mut query = self.query.clone();
        for Parameter { name, ty, default, .. } in &self.parameters {
            let assignment = format!("SET ${name} = ");
            let value = statements.iter().rev().find_map(|statement| statement.strip_prefix(&assignment));
            query = query.replace(&format!("${name}"), &format!("CAST({} AS {ty})", value.unwrap_or(default)));
        }
        let changes = statements.iter().filter(|statement| !statement.starts_with("SET $")).cloned().collect();
        Rerun { changes, query }
    }
}

impl Scenario {
    /// The statements, with a fresh value for each placeholder.
    pub fn draw(&self, generator: &Generator, rng: &mut impl Rng) -> Vec<String> {
        let mut statements = self.statements.clone();
        for (name, choices) in &self.vary {
            let (placeholder, value) = (format!("{{{name}}}"), choices.draw(generator, rng));
            for statement in &mut statements {
                *statement = statement.replace(&placeholder, &value);
            }
        }
        statements
    }
}

impl Choices {
    fn draw(&self, generator: &Generator, rng: &mut impl Rng) -> String {
        match self {
            Choices::OneOf(values) => values[rng.random_range(0..values.len())].clone(),
            Choices::Range { from, to, of, count } => {
                let unit = of.map_or(1.0, |table| generator.rows(table) as f64);
                let range = (from * unit) as u64..=(to * unit) as u64;
                (0..*count).map(|_| rng.random_range(range.clone()).to_string()).collect::<Vec<_>>().join(", ")
            }
        }
    }
}

impl Question {
    /// The statement that puts the question to the capture `name`.
    pub fn ask(&self, name: &str) -> String {
        format!("WHY NOT {name} WHERE {}", self.row)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn drawing_fills_every_placeholder() {
        let mut rng = rand::rngs::StdRng::seed_from_u64(1);
        for (_, scenario) in Workload::larkspur().traffic() {
            let statements = scenario.draw(&Generator::new(1000, 1), &mut rng);
            assert!(statements.iter().all(|statement| !statement.contains('{')), "{statements:?}");
        }
    }

    #[test]
    fn a_rerun_writes_parameters_into_the_query() {
        let statements = ["SET $min_seconds = 5".to_owned(), "DELETE FROM customers".to_owned()];
        let rerun = Workload::larkspur().capture("revenue").unwrap().rerun(&statements);
        assert_eq!(rerun.changes, ["DELETE FROM customers"]);
        assert!(rerun.query.contains("c.seconds >= CAST(5 AS integer)"));
    }
}
