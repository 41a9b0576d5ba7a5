//! One seed's worth of work: tables, a capture, and what is asked of them.

use itertools::Itertools;

use crate::Answer;
use crate::random::Random;
use crate::sql::{Capture, Form, Query, Statement, Table};

const SCENARIOS_A_CASE: usize = 20;
const CHANGES_A_CASE: usize = 4;
const REQUESTS_BETWEEN_CHANGES: usize = 6;
const WHY_NOT_PERCENT: u32 = 40;
pub const OUTER_QUERY_PERCENT: u32 = 8;

/// Without it, a scenario that is not declared must be answered all the same.
pub const REFUSING: &str = "SET undeclared = 'refuse'";
/// Enough for a sweep to be made in one plan.
const SWEEP_POINTS: usize = 8;

/// Tables this small would always be merged and read directly. These send them down the ways meant for large ones.
const SETTINGS: &[(u32, &[&str])] = &[
    (50, &["SET merge_limit_terms = 0", "SET merge_limit_terms = 4", "SET merge_limit_terms = 20"]),
    (65, &["SET long_scan_terms = 0", "SET long_scan_terms = 0", "SET long_scan_terms = 10"]),
    (15, &["SET fast_paths = off"]),
    (65, &[REFUSING]),
    (15, &["SET gather_limit_rows = 0", "SET gather_limit_rows = 5"]),
    (50, &["SET shrink_thresholds = 10000", "SET shrink_thresholds = 1000000", "SET shrink_thresholds = 100000000"]),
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
    pub spelling: Spelling,
    /// Transactions that really change the tables. After each, the requests are made again, and again after a refresh.
    pub changes: Vec<Vec<Statement>>,
}

/// How scenarios are put to whatif, where they can be. None may change an answer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Spelling {
    WhatIf,
    /// As `what_if(…)` in `FROM`.
    Function,
    /// With one of its constants swept over that same value, several times.
    Sweep,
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
        Case::with_outer_queries_in(OUTER_QUERY_PERCENT, seed)
    }

    /// A case in which so many of a hundred scenarios are asked through a random query over the capture.
    pub fn with_outer_queries_in(percent: u32, seed: u64) -> Case {
        let mut random = Random::new(seed).with_rarer_sql();
        let tables = random.tables();
        let capture = random.capture(&tables);
        let mut requests = vec![Request::Plain, Request::BASELINE];
        for _ in 0..SCENARIOS_A_CASE {
            let statements = random.scenario(&tables, &capture);
            let outer = if random.chance(percent) { random.query_over(&capture) } else { None };
            requests.push(Request::Scenario { statements, outer });
        }
        let mut settings = vec![];
        for (percent, ones) in SETTINGS {
            if random.chance(*percent) {
                settings.push(*random.pick(ones));
            }
        }
        let why_not = random.chance(WHY_NOT_PERCENT);
        let spelling = match random.between(0..=9) {
            0 => Spelling::Function,
            1 => Spelling::Sweep,
            _ => Spelling::WhatIf,
        };
        Case { tables, capture, why_not, settings, requests, spelling, changes: vec![] }
    }

    /// The same case, with the statements of some of its scenarios as real changes.
    pub fn with_changes(mut self) -> Case {
        let later = self.requests.split_off(self.requests.len() - CHANGES_A_CASE);
        let changes = later
            .iter()
            .map(|request| request.statements().iter().filter(|it| it.table().is_some()).cloned().collect());
        self.changes = changes.filter(|statements: &Vec<_>| !statements.is_empty()).collect();
        self.requests.truncate(REQUESTS_BETWEEN_CHANGES);
        self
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
        if let Some((statements, axis)) = self.swept(request) {
            format!("WHAT IF ({}) SWEEP {axis} {select}", statements.iter().format("; "))
        } else if self.spelling == Spelling::Function && outer.is_none() {
            format!("SELECT * FROM what_if('{}', $text${}$text$)", self.capture.name, statements.iter().format("; "))
        } else if statements.is_empty() {
            select
        } else {
            format!("WHAT IF ({}) {select}", statements.iter().format("; "))
        }
    }

    /// If the request is sent as a sweep: its statements, and the axis that stands for a number in the last of them.
    pub fn swept(&self, request: &Request) -> Option<(Vec<Statement>, String)> {
        let mut statements = request.statements().to_vec();
        let (input, number) = match statements.pop().filter(|_| self.spelling == Spelling::Sweep)? {
            Statement::Set { parameter, value } => (parameter, value),
            mut update @ Statement::Update { .. } => {
                let Statement::Update { set, .. } = &mut update else { unreachable!("it was just matched") };
                let value = &mut set.first_mut()?.1.form;
                let Form::Literal(number) = std::mem::replace(value, Form::Parameter("swept".into())) else {
                    return None;
                };
                statements.push(update);
                ("swept".into(), number)
            }
            _ => return None,
        };
        let is_number = number.chars().all(|sign| sign.is_ascii_digit() || sign == '.');
        is_number.then(|| (statements, format!("${input} IN ({})", vec![number; SWEEP_POINTS].join(", "))))
    }

    /// What whatif's reply says of the request. Of a sweep that is the first point's rows, if all points agree.
    pub fn answer(&self, request: &Request, mut reply: Answer) -> Answer {
        if self.swept(request).is_some() {
            reply.names.remove(0);
            reply.type_oids.remove(0);
            reply.rows.iter_mut().for_each(|row| _ = row.remove(0));
            let points: Vec<Vec<_>> = reply
                .rows
                .chunks((reply.rows.len() / SWEEP_POINTS).max(1))
                .map(|rows| rows.iter().sorted().collect())
                .collect();
            if points.len() == SWEEP_POINTS && points.iter().all_equal() {
                reply.rows.truncate(reply.rows.len() / SWEEP_POINTS);
            }
        }
        reply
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
