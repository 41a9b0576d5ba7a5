//! One seed's worth of work: tables, a capture, and what is asked of them.

use itertools::Itertools;

use crate::random::Random;
use crate::sql::{Capture, Query, Statement, Table};

const SCENARIOS_A_CASE: usize = 20;
const WHY_NOT_PERCENT: u32 = 40;

/// Tables this small would always be merged and read directly. These send them down the ways meant for large ones.
const SETTINGS: &[(u32, &[&str])] = &[
    (50, &["SET merge_limit_terms = 0", "SET merge_limit_terms = 4", "SET merge_limit_terms = 20"]),
    (65, &["SET long_scan_terms = 0", "SET long_scan_terms = 0", "SET long_scan_terms = 10"]),
    (15, &["SET fast_paths = off"]),
    (15, &["SET gather_limit_rows = 0", "SET gather_limit_rows = 5"]),
];

#[derive(Clone, Debug)]
pub struct Case {
    pub tables: Vec<Table>,
    pub capture: Capture,
    /// Whether the capture declares `WHY NOT`, if it can. That changes how its terms are made, and must change no answer.
    pub why_not: bool,
    /// `SET` statements for whatif alone. None may change an answer.
    pub settings: Vec<&'static str>,
    pub requests: Vec<Request>,
}

#[derive(Clone, Debug)]
pub enum Request {
    /// The capture's query, run on the tables.
    Plain,
    /// `WHAT IF (statements) outer`. No statements is the baseline, and no outer query is `SELECT *`.
    Scenario { statements: Vec<Statement>, outer: Option<Query> },
}

impl Case {
    pub fn new(seed: u64) -> Case {
        let mut random = Random::new(seed).with_rarer_sql();
        let tables = random.tables();
        let capture = random.capture(&tables);
        let mut requests = vec![Request::Plain, Request::BASELINE];
        for _ in 0..SCENARIOS_A_CASE {
            let statements = random.scenario(&tables, &capture);
            let outer = if random.chance(8) { random.query_over(&capture) } else { None };
            requests.push(Request::Scenario { statements, outer });
        }
        let mut settings = vec![];
        for (percent, ones) in SETTINGS {
            if random.chance(*percent) {
                settings.push(*random.pick(ones));
            }
        }
        Case { tables, capture, why_not: random.chance(WHY_NOT_PERCENT), settings, requests }
    }

    pub fn create_capture(&self) -> String {
        let Capture { name, query, .. } = &self.capture;
        if !self.why_not {
            return self.capture.create();
        }
        let allow = self.capture.allow().into_iter().chain(["WHY NOT".into()]).join("; ");
        format!("CREATE CAPTURE {name} AS {query}\nALLOW ({allow})")
    }

    /// The statements that make the tables in whatif.
    pub fn load(&self) -> impl Iterator<Item = String> {
        self.tables.iter().flat_map(|table| std::iter::once(table.create()).chain(table.inserts()))
    }

    /// What whatif is sent.
    pub fn sql(&self, request: &Request) -> String {
        let Request::Scenario { statements, outer } = request else {
            let mut query = self.capture.query.clone();
            self.capture.fill_parameters(&mut query, &[]);
            return query.to_string();
        };
        let select = outer.as_ref().map_or(format!("SELECT * FROM {}", self.capture.name), Query::to_string);
        if statements.is_empty() { select } else { format!("WHAT IF ({}) {select}", statements.iter().format("; ")) }
    }

    /// What PostgreSQL runs after the request's statements, with its parameters still to be filled.
    pub fn rerun(&self, request: &Request) -> Query {
        let mut query = self.capture.query.clone();
        query.break_ties();
        let Request::Scenario { outer: Some(outer), .. } = request else { return query };
        let mut outer = outer.clone();
        outer.break_ties();
        outer.with.insert(0, (self.capture.name.clone(), query));
        outer
    }

    pub fn is_ordered(&self, request: &Request) -> bool {
        !self.rerun(request).order_by.is_empty()
    }
}

impl Request {
    pub const BASELINE: Request = Request::Scenario { statements: Vec::new(), outer: None };

    pub fn statements(&self) -> &[Statement] {
        match self {
            Request::Plain => &[],
            Request::Scenario { statements, .. } => statements,
        }
    }
}
