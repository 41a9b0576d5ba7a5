//! One seed's worth of work: tables, a capture, and what is asked of them.

use itertools::Itertools;

use super::renames::{self, Rename};
use crate::Answer;
use crate::random::Random;
use crate::sql::{Alteration, Capture, Form, Item, Query, Select, Statement, Table};

const SCENARIOS_A_CASE: usize = 20;
const CHANGES_A_CASE: usize = 4;
/// The share of the other cases with changes whose thresholds are shrunk a little, so that a refresh patches some tables of terms.
const SHRUNK_PERCENT: u32 = 80;
const REQUESTS_BETWEEN_CHANGES: usize = 6;
const WHY_NOT_PERCENT: u32 = 40;
pub const OUTER_QUERY_PERCENT: u32 = 8;
/// Of the other scenarios of a wide case.
const WIDE_OUTER_QUERY_PERCENT: u32 = 40;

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

/// What cases are drawn. With other shapes, a seed draws another case.
#[derive(Clone, Copy, Debug)]
pub struct Shapes {
    /// How many of a hundred scenarios are asked through filters, limits, subqueries and totals over the capture.
    pub outer_percent: u32,
    /// Whether the tables are really changed, and the capture refreshed, between scenarios.
    pub with_changes: bool,
    /// Whether cases are wide, as [`crate::random`] has it, and have views, renames, bound parameters and alterations.
    pub wide: bool,
    /// Whether every query is a total over bills.
    pub bills: bool,
    /// Whether captures may allow `ALL`, and statements may fit only several lines together.
    pub generous: bool,
    /// Whether every case has its scenarios swept and shared out, and not one in ten.
    pub families: bool,
    /// Whether cases have JSON and arrays.
    pub nested: bool,
    /// Whether every query has a `WITH RECURSIVE`.
    pub recursive: bool,
    /// Whether expressions call functions that are written in SQL.
    pub functions: bool,
    /// Whether they call functions whose values show the order of lists, functions' rows and recursions.
    pub orders: bool,
    /// Whether they take relations' rows whole.
    pub whole_rows: bool,
    /// Whether scenarios scan their terms. A seed draws the same case either way.
    pub without_circuits: bool,
}

impl Default for Shapes {
    fn default() -> Shapes {
        Shapes {
            outer_percent: OUTER_QUERY_PERCENT,
            with_changes: false,
            wide: false,
            bills: false,
            generous: false,
            families: false,
            nested: false,
            recursive: false,
            functions: false,
            orders: false,
            whole_rows: false,
            without_circuits: false,
        }
    }
}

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
    /// If each scenario is also asked as a family of like ones: what decides how those differ.
    pub family_seed: Option<u64>,
    /// Transactions that really change the tables. After each, the requests are made again, and again after a refresh.
    pub changes: Vec<Vec<Statement>>,
    /// Whether whatif has the query's first `WITH` queries as views, as far as they [can be](can_be_a_view).
    pub has_views: bool,
    pub has_functions: bool,
    /// Whether the plain query is sent with its parameters bound, and without types where PostgreSQL needs none.
    pub binds_parameters: bool,
    pub renames: Vec<Rename>,
    /// They come last, and end with the first that fails.
    pub alterations: Vec<Alteration>,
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
        Case::of(Shapes::default(), seed)
    }

    pub fn of(shapes: Shapes, seed: u64) -> Case {
        let random = Random::new(seed).with_rarer_sql();
        let random = if shapes.generous { random.generous() } else { random };
        let random = if shapes.nested { random.nested() } else { random };
        let random = if shapes.bills { random.with_bills() } else { random };
        let random = if shapes.recursive { random.with_recursion() } else { random };
        let random = if shapes.functions { random.with_functions() } else { random };
        let random = if shapes.orders { random.with_orders() } else { random };
        let random = if shapes.whole_rows { random.with_whole_rows() } else { random };
        let mut random = if shapes.wide { random.widened() } else { random };
        let tables = random.tables();
        let mut capture = random.capture(&tables);
        // A refresh reads the tables that have the captured names now.
        let is_renamed = !shapes.with_changes && random.widely(20);
        let renames = if is_renamed { renames::draw(&mut random, &tables) } else { vec![] };
        // Without an alias, an output would keep the name that its column had.
        for (place, item) in capture.query.selects[0].items.iter_mut().enumerate().filter(|_| is_renamed) {
            item.alias.get_or_insert(format!("output{place}"));
        }
        let mut requests = vec![Request::Plain, Request::BASELINE];
        for _ in 0..SCENARIOS_A_CASE {
            let statements = random.scenario(&tables, &capture);
            let has_outer = random.chance(shapes.outer_percent) || random.widely(WIDE_OUTER_QUERY_PERCENT);
            let outer = if has_outer { random.query_over(&capture) } else { None };
            requests.push(Request::Scenario { statements, outer });
        }
        let mut settings = vec![];
        for (percent, ones) in SETTINGS {
            if random.chance(*percent) {
                settings.push(*random.pick(ones));
            }
        }
        // Most scenarios are the only one of their shape, and would never meet the level that is made for it.
        settings.extend((seed % 2 == 1).then_some("SET level_cache = wait"));
        settings.extend(shapes.without_circuits.then_some("SET circuits = off"));
        let why_not = random.chance(WHY_NOT_PERCENT);
        let spelling = match random.between(0..=9) {
            0 => Spelling::Function,
            1 => Spelling::Sweep,
            _ => Spelling::WhatIf,
        };
        let case = Case {
            has_views: random.widely(60),
            has_functions: shapes.functions || shapes.orders,
            binds_parameters: random.widely(80),
            alterations: if random.widely(50) { random.alterations(&tables) } else { vec![] },
            changes: vec![],
            tables,
            capture,
            why_not,
            settings,
            requests,
            spelling,
            family_seed: (shapes.families || seed % 10 == 7).then_some(seed),
            renames,
        };
        if shapes.with_changes { case.with_changes(&mut random) } else { case }
    }

    /// The same case, with the statements of some of its scenarios as real changes, and as many that it need not declare.
    fn with_changes(mut self, random: &mut Random) -> Case {
        let later = self.requests.split_off(self.requests.len() - CHANGES_A_CASE);
        let changes = later
            .iter()
            .map(|request| request.statements().iter().filter(|it| it.table().is_some()).cloned().collect());
        self.changes = changes.filter(|statements: &Vec<_>| !statements.is_empty()).collect();
        self.changes.extend((0..CHANGES_A_CASE).map(|_| random.changes(&self.tables, &self.capture)));
        if random.chance(SHRUNK_PERCENT) && !self.settings.iter().any(|setting| setting.contains("shrink")) {
            self.settings.push(*random.pick(&["SET shrink_thresholds = 300", "SET shrink_thresholds = 2000"]));
        }
        self.requests.truncate(REQUESTS_BETWEEN_CHANGES);
        self
    }

    pub fn create_capture(&self, why_not: bool) -> String {
        let capture = Capture { query: self.query_over_views(), ..self.capture.clone() };
        let Capture { name, query, .. } = &capture;
        let allow = capture.allow().into_iter().chain(["WHY NOT".into()]).join("; ");
        let text =
            if why_not { format!("CREATE CAPTURE {name} AS {query}\nALLOW ({allow})") } else { capture.create() };
        self.with_former_names(text)
    }

    fn views(&self) -> impl Iterator<Item = &(String, Query)> {
        self.capture
            .query
            .with
            .iter()
            .take_while(|(name, query)| self.has_views && can_be_a_view(query) && !query.reads(name))
    }

    /// The capture's query as whatif is sent it.
    pub fn query_over_views(&self) -> Query {
        let mut query = self.capture.query.clone();
        query.with.drain(..self.views().count());
        query
    }

    /// Whether the capture mentions the table, by itself or through a view.
    pub fn captures(&self, table: &str) -> bool {
        let has = |text: &str, name: &str| text.split([' ', '\n', ',', ';', '(', ')']).contains(&name);
        let mut text = self.create_capture(false);
        for (name, query) in self.views().collect_vec().into_iter().rev() {
            if has(&text, name) {
                text += &format!(" {query}");
            }
        }
        has(&text, table)
    }

    /// The statements that make the tables in whatif.
    pub fn load(&self) -> impl Iterator<Item = String> {
        let schemas = self.tables.iter().filter_map(Table::schema).map(|schema| format!("CREATE SCHEMA {schema}"));
        let tables = self.tables.iter().flat_map(|table| std::iter::once(table.create()).chain(table.inserts()));
        let functions = crate::random::FUNCTIONS.iter().filter(|_| self.has_functions);
        let functions = functions.map(|function| format!("CREATE OR REPLACE FUNCTION {function}"));
        functions
            .chain(schemas)
            .chain(tables)
            .chain(self.views().map(|(name, query)| format!("CREATE VIEW {name} AS {query}")))
    }

    pub fn drop_views(&self) -> impl Iterator<Item = String> {
        self.views().map(|(name, _)| format!("DROP VIEW IF EXISTS {name} CASCADE"))
    }

    /// The statements that leave whatif as it was before the case.
    pub fn unload(&self) -> impl Iterator<Item = String> {
        let tables = self.tables.iter().map(|table| &table.name).chain(self.alterations.iter().map(|it| &it.table));
        let schemas = self.tables.iter().filter_map(Table::schema);
        self.drop_views()
            .chain(tables.unique().map(|name| format!("DROP TABLE IF EXISTS {name}")))
            .chain([format!("DROP CAPTURE IF EXISTS {}", self.capture.name)])
            .chain(schemas.map(|schema| format!("DROP SCHEMA IF EXISTS {schema} CASCADE")))
    }

    /// What whatif is sent.
    pub fn sql(&self, request: &Request) -> String {
        let Request::Scenario { statements, outer } = request else {
            let mut query = self.query_over_views();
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
        let query = with_ties_broken(&self.capture.query);
        let Request::Scenario { outer: Some(outer), .. } = request else { return query };
        let mut outer = with_ties_broken(outer);
        outer.with.insert(0, (self.capture.name.clone(), query));
        outer
    }

    pub fn is_ordered(&self, request: &Request) -> bool {
        !self.rerun(request).order_by.is_empty()
    }
}

/// A series is made no key of a `DISTINCT ON`: PostgreSQL would then expand it first, and keep one of its rows.
fn with_ties_broken(query: &Query) -> Query {
    let (mut sorted, select) = (query.clone(), &query.selects[0]);
    sorted.break_ties();
    if !select.distinct_on.is_empty() {
        sorted.order_by.retain(|key| query.order_by.contains(key) || !is_series(&select.items[key.column]));
    }
    sorted
}

fn is_series(item: &Item) -> bool {
    matches!(&item.expr.form, Form::Aggregate { template, .. } if template.starts_with("generate_series"))
}

/// A view has no parameters. And what whatif refuses by name stays in the query, where the refusal is counted.
fn can_be_a_view(query: &Query) -> bool {
    let is_refused = |select: &Select| {
        !select.distinct_on.is_empty() && select.items.iter().any(|item| item.to_string().contains("generate_series"))
    };
    !query.has_parameters() && !query.selects.iter().any(is_refused)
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
