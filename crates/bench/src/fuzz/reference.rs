//! The right answer: PostgreSQL runs a scenario's statements and then the query, in a transaction that it rolls back.
//!
//! Whether the scenario is admitted is decided here too, from the documented rules and nothing else. Each row carries
//! a hidden number, and for each class a hidden flag that says whether it met the scope when captured. A statement
//! fits a class if its text does, and if the rows that it really changes are flagged and get values in the domain.

use std::collections::BTreeSet;

use anyhow::Result;
use itertools::Itertools;
use oracle::Oracle;

use super::case::{Case, REFUSING, Request};
use super::plans;
use crate::sql::{Action, Alteration, Class, Expr, Form, Query, Statement};
use crate::{Connection, Failure, Outcome};

/// A rerun that takes longer is given up, and counted.
const SETTINGS: &str = "SET statement_timeout = '10s'; SET client_min_messages = error";

/// Whether a scenario is inside the declared classes. The order is from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Admission {
    Admitted,
    /// The rules allow both: say, a value outside the domain is assigned, but to no row that it changes.
    Either,
    Refused,
}

pub struct Expected {
    pub admission: Admission,
    pub outcome: Outcome,
    /// The place of the statement whose error is the outcome, if the query never ran.
    pub failed_statement: Option<usize>,
}

pub struct Reference {
    connection: Connection,
    /// Those of the case that is loaded. Its other tables are temporary.
    schemas: Vec<String>,
}

impl Reference {
    pub fn new(oracle: &Oracle) -> Result<Reference> {
        let mut connection = Connection::to_oracle(oracle)?;
        connection.execute(SETTINGS)?;
        // Another connection may have made it.
        _ = connection.run(super::create_draw())?;
        for function in crate::random::FUNCTIONS {
            _ = connection.run(&format!("CREATE FUNCTION {function}"))?;
        }
        Ok(Reference { connection, schemas: Vec::new() })
    }

    /// Replaces the tables with those of `case`.
    pub fn load(&mut self, case: &Case) -> Result<Result<(), Failure>> {
        let mut sql = vec!["DISCARD TEMP".to_owned(), plans::FUNCTIONS.to_owned()];
        for schema in self.schemas.drain(..) {
            self.connection.execute(&format!("DROP SCHEMA IF EXISTS {schema} CASCADE"))?;
        }
        for table in &case.tables {
            self.schemas.extend(table.schema().map(str::to_owned));
            sql.push(match table.schema() {
                Some(schema) => format!("CREATE SCHEMA {schema}; CREATE UNLOGGED TABLE {}", table.definition()),
                None => format!("CREATE TEMP TABLE {}", table.definition()),
            });
            sql.extend(table.inserts());
            sql.push(format!("ALTER TABLE {0} ADD row_number serial; ANALYZE {0}", table.name));
        }
        for (number, Class { table, scope, .. }) in case.capture.classes.iter().enumerate() {
            sql.push(format!("ALTER TABLE {table} ADD in_scope_{number} boolean DEFAULT true"));
            sql.extend(scope.iter().map(|scope| format!("UPDATE {table} SET in_scope_{number} = {scope} IS TRUE")));
        }
        Ok(self.connection.run(&sql.join("; "))?.map(drop))
    }

    /// Makes a change for good. Scopes then hold as they would for a capture that is made now.
    pub fn change(&mut self, case: &Case, statements: &[Statement]) -> Result<Result<(), Failure>> {
        let mut sql: Vec<_> = statements.iter().map(Statement::to_string).collect();
        for (number, Class { table, scope, .. }) in case.capture.classes.iter().enumerate() {
            sql.extend(scope.iter().map(|scope| format!("UPDATE {table} SET in_scope_{number} = {scope} IS TRUE")));
        }
        Ok(self.connection.run(&sql.join("; "))?.map(drop))
    }

    /// Keeps a copy of each table's rows under the label.
    pub fn save(&mut self, tables: &[&str], label: &str) -> Result<()> {
        tables.iter().enumerate().try_for_each(|(number, table)| {
            let copy = format!("{label}_{number}");
            let sql = format!("DROP TABLE IF EXISTS {copy}; CREATE TEMP TABLE {copy} AS TABLE {table}");
            self.connection.execute(&sql).map(drop)
        })
    }

    /// Gives the same tables the rows that were saved under the label.
    pub fn put_back(&mut self, tables: &[&str], label: &str) -> Result<()> {
        tables.iter().enumerate().try_for_each(|(number, table)| {
            let sql = format!("DELETE FROM {table}; INSERT INTO {table} TABLE {label}_{number}");
            self.connection.execute(&sql).map(drop)
        })
    }

    /// The table after each of the case's alterations, up to the error of the first that fails. All are then undone.
    pub fn alter(&mut self, case: &Case) -> Result<Vec<Outcome>> {
        let flags = case.capture.classes.iter().enumerate().map(|(n, class)| (&class.table, format!("in_scope_{n}")));
        let hidden = case.tables.iter().map(|table| (&table.name, "row_number".to_owned())).chain(flags);
        let drops = hidden.map(|(table, column)| format!("ALTER TABLE {table} DROP {column}"));
        self.connection.execute(&format!("BEGIN; {}", drops.format("; ")))?;
        let mut outcomes: Vec<Outcome> = Vec::new();
        for Alteration { sql, table } in &case.alterations {
            if outcomes.iter().all(Result::is_ok) {
                outcomes.push(self.connection.run(&format!("{sql}; SELECT * FROM {table}"))?);
            }
        }
        self.connection.execute("ROLLBACK")?;
        Ok(outcomes)
    }

    /// The plain query for whatif with `$1`, `$2`… for its parameters, and their values as text.
    ///
    /// It has the fewest casts with which PostgreSQL gives the parameters their declared types: none, one at the first
    /// mention of each, or one at every mention. So it means what the query with the values written out means.
    pub fn with_placeholders(&mut self, case: &Case) -> Result<Option<(String, Vec<Option<String>>)>> {
        let parameters = &case.capture.parameters;
        let values = parameters.iter().map(|it| format!("CAST({} AS {})", it.default, it.ty)).join(", ");
        let Ok(declared) = self.connection.run(&format!("SELECT {values}"))? else { return Ok(None) };
        for cast_count in [0, 1, usize::MAX].into_iter().filter(|_| !parameters.is_empty()) {
            let spell = |mut query: Query| {
                let mut mentions = vec![0; parameters.len()];
                query.rewrite(&mut |expr| {
                    let Form::Parameter(name) = &expr.form else { return };
                    let Some(place) = parameters.iter().position(|it| it.name == *name) else { return };
                    let bare = format!("${}", place + 1);
                    let cast = format!("CAST({bare} AS {})", parameters[place].ty);
                    expr.form = Form::Literal(if mentions[place] < cast_count { cast } else { bare });
                    mentions[place] += 1;
                });
                query.to_string()
            };
            if self.connection.parameter_types(&spell(case.capture.query.clone()))?.as_ref()
                == Some(&declared.type_oids)
            {
                return Ok(Some((spell(case.query_over_views()), declared.rows[0].clone())));
            }
        }
        Ok(None)
    }

    /// The outcome of any query on the tables as they are.
    pub fn query(&mut self, sql: &str) -> Result<Outcome> {
        self.connection.run(sql)
    }

    pub fn expect(&mut self, case: &Case, request: &Request) -> Result<Expected> {
        self.rerun(case, request.statements(), case.rerun(request), "")
    }

    /// The names of the answer's columns, which PostgreSQL knows even where it cannot compute the rows.
    pub fn names(&mut self, case: &Case, request: &Request) -> Result<Vec<String>> {
        let mut query = case.rerun(request);
        case.capture.fill_parameters(&mut query, request.statements());
        Ok(self.connection.describe(&query.to_string())?.names)
    }

    /// What the request gives when each value that cannot be computed is replaced by one stand-in after another.
    pub fn with_stand_ins(&mut self, case: &Case, request: &Request) -> Result<Vec<Expected>> {
        let (statements, mut query) = (request.statements(), case.rerun(request));
        plans::forgive_query(&mut query);
        plans::stand_in_settings().map(|settings| self.rerun(case, statements, query.clone(), &settings)).collect()
    }

    /// What the request gives when the planner is made to choose otherwise, or the rows lie in another order.
    pub fn with_other_plans(&mut self, case: &Case, request: &Request, round: usize) -> Result<Vec<Outcome>> {
        let mut query = case.rerun(request);
        case.capture.fill_parameters(&mut query, request.statements());
        let reversed = (String::new(), plans::with_unions_reversed(query.clone()));
        let preparations =
            plans::other_plans_of_round(&case.tables, round).chain(plans::other_hash_tables(&case.tables));
        // What varies in the first round excuses any spelling.
        let shuffled =
            plans::with_capture_shuffled(&query, &case.capture.name, round).into_iter().filter(|_| round > 0);
        let others = shuffled.map(|query| (String::new(), query)).chain([reversed]);
        self.run_each(request, preparations.map(|sql| (sql, query.clone())).chain(others))
    }

    /// What the request gives when the planner is made to begin at each table in turn.
    pub fn with_other_join_orders(&mut self, case: &Case, request: &Request) -> Result<Vec<Outcome>> {
        let mut query = case.rerun(request);
        case.capture.fill_parameters(&mut query, request.statements());
        self.run_each(request, plans::other_join_orders(&case.tables).map(|sql| (sql, query.clone())))
    }

    /// Runs each query after the request's statements and its own preparation.
    fn run_each(&mut self, request: &Request, queries: impl Iterator<Item = (String, Query)>) -> Result<Vec<Outcome>> {
        let mut reruns = vec![];
        for (preparation, query) in queries {
            self.begin_after(request.statements())?;
            self.connection.execute(&preparation)?;
            reruns.push(self.connection.run(&query.to_string())?);
            self.connection.execute("ROLLBACK")?;
        }
        Ok(reruns)
    }

    /// The codes of the errors that the statement at this place raises on any one row, after those before it.
    pub fn errors_of_single_rows(&mut self, request: &Request, place: usize) -> Result<BTreeSet<String>> {
        let Some(probe) = plans::row_by_row(&request.statements()[place]) else { return Ok(BTreeSet::new()) };
        self.begin_after(&request.statements()[..place])?;
        let codes = self.connection.execute(&probe)?;
        self.connection.execute("ROLLBACK")?;
        Ok(codes.golden_rows().into_iter().flatten().collect())
    }

    /// The codes of the errors that some plan of the query meets. None of the statements may fail. A probe stops at its
    /// first error, so the `preparation` may put the rows in another order.
    pub fn reachable_errors(&mut self, case: &Case, request: &Request, preparation: &str) -> Result<BTreeSet<String>> {
        let mut codes = BTreeSet::new();
        let mut query = case.rerun(request);
        case.capture.fill_parameters(&mut query, request.statements());
        self.begin_after(request.statements())?;
        self.connection.execute(preparation)?;
        for probe in plans::query_probes(&query) {
            codes.extend(self.try_out(&probe)?);
        }
        self.connection.execute("ROLLBACK")?;
        Ok(codes)
    }

    /// Begins a transaction, and runs statements that are known not to fail.
    fn begin_after(&mut self, statements: &[Statement]) -> Result<()> {
        let changes = statements.iter().filter(|statement| statement.table().is_some());
        self.connection.execute(&format!("BEGIN; {}", changes.format("; "))).map(drop)
    }

    /// Runs `sql` within a transaction, which goes on as if it had not if it fails. Returns the error's code.
    fn try_out(&mut self, sql: &str) -> Result<Option<String>> {
        self.connection.execute("SAVEPOINT trial")?;
        let failure = self.connection.run(sql)?.err();
        self.connection.execute(if failure.is_some() { "ROLLBACK TO trial" } else { "RELEASE trial" })?;
        Ok(failure.map(|failure| failure.code))
    }

    fn rerun(&mut self, case: &Case, statements: &[Statement], mut query: Query, settings: &str) -> Result<Expected> {
        self.connection.execute(&format!("BEGIN; {settings}"))?;
        let (mut admission, mut failed) = (Admission::Admitted, None);
        for (place, statement) in statements.iter().enumerate() {
            let applied = if failed.is_none() { Some(self.apply(case, statement)?) } else { None };
            admission = admission.max(match applied {
                _ if case.capture.allows_all && statement.table().is_some() => Admission::Admitted,
                Some(Ok(admission)) => admission,
                _ => admission_of_unfinished(case, statement),
            });
            failed = failed.or(applied.and_then(Result::err).map(|failure| (place, failure)));
        }
        case.capture.fill_parameters(&mut query, statements);
        let failed_statement = failed.as_ref().map(|(place, _)| *place);
        let outcome = match failed {
            Some((_, failure)) => Err(failure),
            None => self.connection.run(&query.to_string())?,
        };
        self.connection.execute("ROLLBACK")?;
        let admission = if case.settings.contains(&REFUSING) { admission } else { Admission::Admitted };
        Ok(Expected { admission, outcome, failed_statement })
    }

    /// Runs one statement. Each class that its text fits gives a column of the reply, with its verdict.
    fn apply(&mut self, case: &Case, statement: &Statement) -> Result<Result<Admission, Failure>> {
        let verdicts = fitting(case, statement).map(|(number, class)| verdict(statement, number, &class));
        let verdicts = std::iter::once("count(*)".to_owned()).chain(verdicts).join(", ");
        let sql = match statement {
            Statement::Set { parameter, value } => {
                let Some(declared) = case.capture.parameters.iter().find(|declared| declared.name == *parameter) else {
                    return Ok(Ok(Admission::Refused));
                };
                let domain = declared.domain.as_deref().unwrap_or("IS NULL OR true");
                format!("SELECT CASE WHEN CAST({value} AS {}) {domain} THEN 'admitted' END", declared.ty)
            }
            // The outer query still sees the table as it was before the statement.
            Statement::Update { table, .. } | Statement::Delete { table, .. } | Statement::Insert { table, .. } => {
                format!(
                    "WITH new AS ({statement} RETURNING {table}.*) \
                     SELECT {verdicts} FROM new LEFT JOIN {table} old USING (row_number)"
                )
            }
        };
        Ok(self.connection.run(&sql)?.map(|reply| {
            let says = |word: &str| reply.rows[0].contains(&Some(word.to_owned()));
            match () {
                _ if says("admitted") => Admission::Admitted,
                _ if says("either") => Admission::Either,
                _ => Admission::Refused,
            }
        }))
    }
}

/// The classes that a statement's text fits, with their numbers.
fn fitting<'a>(case: &'a Case, statement: &'a Statement) -> impl Iterator<Item = (usize, Class)> {
    let lines = case.capture.classes.iter().enumerate();
    let combined = lines.clone().map(|(number, class)| (number, case.capture.combined(class)));
    lines.map(|(number, class)| (number, class.clone())).chain(combined).filter(move |(_, class)| {
        let settable = match (&class.action, statement) {
            (Action::Update(columns), Statement::Update { .. }) => columns.iter().map(|(name, _)| name).collect(),
            (Action::Delete, Statement::Delete { .. }) | (Action::Insert, Statement::Insert { .. }) => Vec::new(),
            _ => return false,
        };
        let forbidden = |form: &Form| match form {
            Form::Column { name, .. } => {
                !settable.contains(&name) && class.by.as_ref().is_some_and(|by| !by.contains(name))
            }
            _ => false,
        };
        let values = statement.assignments().iter().map(|(_, value)| value);
        statement.table() == Some(&class.table)
            && statement.assignments().iter().all(|(name, _)| settable.contains(&name))
            && !values.chain(statement.filter()).any(|expr| expr.has(forbidden))
    })
}

/// SQL for whether a statement kept to a class, as an aggregate over each row that it touched: `old` and `new`.
fn verdict(statement: &Statement, number: usize, class: &Class) -> String {
    // As text, since 1.0 in place of 1.00 is a change.
    let changed = |name: &str| format!("new.{name}::text IS DISTINCT FROM old.{name}::text");
    let outside = format!("NOT old.in_scope_{number}");
    let (mut refused, mut doubtful) = (vec!["false".to_owned()], vec!["false".to_owned()]);
    if matches!(statement, Statement::Delete { .. }) {
        refused.push(outside.clone());
    }
    for (name, value) in statement.assignments() {
        refused.push(format!("{outside} AND {}", changed(name)));
        if let Some(domain) = domain(class, name) {
            let strays = |value: &str| format!("({value} IN ({})) IS NOT TRUE", domain.join(", "));
            refused.push(format!("{} AND {}", changed(name), strays(&format!("new.{name}"))));
            doubtful.push(format!("bool_or({})", strays(&format!("new.{name}"))));
            doubtful.extend(is_constant(value).then(|| strays(&value.to_string())));
        }
    }
    let (refused, doubtful) = (refused.join(" OR "), doubtful.join(" OR "));
    format!("CASE WHEN bool_or({refused}) THEN 'refused' WHEN {doubtful} THEN 'either' ELSE 'admitted' END")
}

/// For a statement that failed or was never reached, only its text can be judged.
fn admission_of_unfinished(case: &Case, statement: &Statement) -> Admission {
    let limited = |class: &Class| {
        class.scope.is_some() || statement.assignments().iter().any(|(name, _)| domain(class, name).is_some())
    };
    let verdicts = fitting(case, statement)
        .map(|(_, class)| if limited(&class) { Admission::Either } else { Admission::Admitted });
    verdicts.min().unwrap_or(if statement.table().is_some() { Admission::Refused } else { Admission::Either })
}

fn domain<'a>(class: &'a Class, column: &str) -> Option<&'a Vec<String>> {
    let Action::Update(columns) = &class.action else { return None };
    columns.iter().find(|(name, _)| name == column)?.1.as_ref()
}

fn is_constant(expr: &Expr) -> bool {
    !expr.has(|form| matches!(form, Form::Column { .. })) && !expr.to_string().contains("other_")
}
