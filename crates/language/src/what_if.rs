//! What can be done with a scenario's statements before they are bound.

use std::collections::{BTreeSet, HashMap};
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::Arc;

use exact::{Code, Error, Expr, Result, Type};
use sqlparser::ast;

use crate::limits::{MAX_SCENARIO_PARTS, too_complex};
use crate::syntax::{Inserted, Origin, Step, StepId, Verb, is_input, reads_input, relations_in};
use crate::{Change, Coordinate, Declaration, Edit, Insert, Name, Relations, Scenario, Table, WhatIf, quote};

impl WhatIf {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// These names, and those that its statements read.
    pub fn names_read(&self, mut mentioned: BTreeSet<String>) -> BTreeSet<String> {
        mentioned.extend(self.0.iter().flat_map(|step| step.relations()));
        mentioned
    }

    /// Its statements, in order.
    pub fn steps(&self) -> &[Arc<Step>] {
        &self.0
    }

    /// Whether this very statement is one of them.
    pub fn has(&self, step: &Step) -> bool {
        self.0.iter().any(|own| own.id == step.id)
    }

    /// Each statement, as written.
    pub fn texts(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|step| step.text.as_str())
    }

    pub fn first(&self, count: usize) -> WhatIf {
        WhatIf(self.0[..count].into())
    }

    /// With only the statements whose places pass the test.
    pub fn only(&self, keeps: impl Fn(usize) -> bool) -> WhatIf {
        WhatIf((0..self.0.len()).filter(|place| keeps(*place)).map(|place| self.0[place].clone()).collect())
    }

    /// With `SCENARIO name` before its own statements.
    pub fn after(&self, name: Name) -> WhatIf {
        let (text, position) = (format!("SCENARIO {}", quote(&name.text)), name.position);
        let step = Step::new(text, position, name, None, Verb::Scenario);
        WhatIf([Arc::new(step)].into_iter().chain(self.0.iter().cloned()).collect())
    }

    /// The name in its first `SCENARIO` line.
    pub fn first_use(&self) -> Option<&Name> {
        self.0.iter().find(|step| step.is_use()).map(|step| &step.target)
    }

    /// With the statements of `text`, a named scenario's, in the place of its first `SCENARIO` line. They mean what
    /// `resolved` says, which has the same statements with the names of today.
    pub fn with_first_use_written_out(&self, text: &str, resolved: &str) -> Result<WhatIf> {
        let place = self.0.iter().position(|step| step.is_use()).expect("it has a SCENARIO line");
        let Name { text: name, position } = &self.0[place].target;
        let mut steps = crate::parse::steps(resolved)?;
        if text != resolved {
            for (step, written) in steps.iter_mut().zip(crate::parse::steps(text)?) {
                step.resolved_text = Some(std::mem::replace(&mut step.text, written.text));
                if let (Verb::Insert(insert), Verb::Insert(written)) = (&mut step.verb, written.verb) {
                    insert.is_list_implied = written.is_list_implied;
                }
            }
        }
        let moved = steps.into_iter().map(|step| {
            let target = Name { position: *position, ..step.target };
            Arc::new(Step { position: *position, target, origin: Origin::Scenario(name.clone()), ..step })
        });
        Ok(WhatIf(self.0[..place].iter().cloned().chain(moved).chain(self.0[place + 1..].iter().cloned()).collect()))
    }

    /// The places of the statements that have [calls](crate::FunctionCall) without definitions.
    pub fn calling_functions(&self) -> Vec<usize> {
        let is_sent = |step: &Step| matches!(step.origin, Origin::Sent | Origin::Around);
        (0..self.0.len())
            .filter(|at| !is_sent(&self.0[*at]) && !crate::parse::calls_in(&self.0[*at].verb).is_empty())
            .collect()
    }

    /// With the statement at this place meaning what its [`Step::in_statement`] has been written out to.
    pub fn with_step_written_out(&self, place: usize, statement: &str) -> Result<WhatIf> {
        let written = crate::Statement::parse(statement)?.command.what_if().cloned().flatten().unwrap_or_default();
        let (Step { mut verb, is_joined, text, .. }, mut steps) = (Step::clone(&written.0[0]), self.0.to_vec());
        if let (Verb::Insert(insert), Verb::Insert(old)) = (&mut verb, &steps[place].verb) {
            insert.is_list_implied = old.is_list_implied;
        }
        let (id, resolved_text) = (crate::StepId::next(), Some(text));
        steps[place] = Arc::new(Step { id, verb, is_joined, resolved_text, ..Step::clone(&steps[place]) });
        Ok(WhatIf(steps.into()))
    }

    /// With a last statement that gives the parameter `$input` the value of the input of that name, unless one of its
    /// own already sets it from that input.
    pub fn setting_parameter_to(&self, input: &Name) -> WhatIf {
        if self.0.iter().rfind(|step| step.sets(input)).is_some_and(|step| step.reads_input(&input.text)) {
            return self.clone();
        }
        let value = ast::Expr::value(ast::Value::Placeholder(format!("${}", input.text)));
        let step =
            Step::new(format!("SET {value} = {value}"), input.position, input.clone(), None, Verb::Set(Some(value)));
        WhatIf(self.0.iter().cloned().chain([Arc::new(Step { origin: Origin::Input, ..step })]).collect())
    }

    /// With the point's values for the inputs that its statements have none for yet.
    pub fn at(&self, point: &[Coordinate]) -> WhatIf {
        if point.is_empty() {
            return self.clone();
        }
        WhatIf(self.0.iter().map(|step| Arc::new(Step { inputs: step.point(point), ..Step::clone(step) })).collect())
    }

    /// For a question that is asked under them. It need not read the captures whose parameters they set.
    pub fn around_a_question(&self) -> WhatIf {
        let checked = |step: &Arc<Step>| match step.needs_its_parameter() {
            true => Arc::new(Step { origin: Origin::Around, ..Step::clone(step) }),
            false => step.clone(),
        };
        WhatIf(self.0.iter().map(checked).collect())
    }

    /// For the question of the statement after them, which is taken in for a capture or else for the tables. It must run
    /// those of which it `cannot_tell` whether they change what it reads.
    pub fn before_a_statement(&self, is_for_a_capture: bool, cannot_tell: impl Fn(&Step) -> bool) -> WhatIf {
        let marked = |step: &Arc<Step>| {
            let is_as_captured = step.is_as_captured || is_for_a_capture;
            Arc::new(Step { is_checked: !cannot_tell(step), is_as_captured, ..Step::clone(step) })
        };
        WhatIf(self.0.iter().map(marked).collect())
    }

    /// With these statements left to the questions that read what they change.
    pub fn leaving(&self, left: &[StepId]) -> WhatIf {
        let marked =
            |step: &Arc<Step>| Step { is_checked: step.is_checked || left.contains(&step.id), ..Step::clone(step) };
        WhatIf(self.0.iter().map(marked).map(Arc::new).collect())
    }

    /// Without those that a statement further out checks.
    pub fn unchecked(&self) -> WhatIf {
        self.only(|place| !self.0[place].is_checked)
    }

    /// Whether the statement at this place sets a parameter that a later one sets again.
    pub fn is_overridden(&self, place: usize) -> bool {
        let step = &self.0[place];
        step.is_setting() && self.0[place + 1..].iter().any(|later| later.sets(&step.target))
    }

    /// The places of the number column, or parameter, that is given the input `$name` just as it is. A table is one of
    /// the captures that are `asked`, or else among the `others`.
    pub fn scale_assigned(&self, input: &str, asked: &[&Declaration], others: &dyn Relations) -> Option<u16> {
        let mut types = self
            .0
            .iter()
            .filter(|step| step.reads_input(input))
            .flat_map(|step| step.types_assigned(input, asked, others));
        types.find(|ty| ty.is_integer() || matches!(ty, Type::Decimal { .. })).map(Type::scale)
    }

    /// The columns that the statements set and read, without their values: enough to tell which classes they fit,
    /// even if they cannot be bound.
    pub fn outline(&self, declaration: &Declaration) -> Scenario {
        let plain = self.0.iter().filter(|step| !step.is_joined);
        let changes = plain.filter_map(|step| step.outline(declaration.tables.get(&step.target.text)?));
        Scenario { changes: changes.collect(), ..Scenario::default() }
    }

    /// Refuses a scenario whose plans would be too deep.
    pub fn check_size(&self) -> Result<()> {
        let mut inserts: HashMap<&str, usize> = HashMap::new();
        let mut parts = 0;
        for step in self.steps() {
            let own = match &step.verb {
                Verb::Update { set, .. } => 1 + set.len(),
                Verb::Insert(_) => {
                    *inserts.entry(&step.target.text).or_default() += 1;
                    parts += 1;
                    continue;
                }
                _ => 1,
            };
            parts += own * (1 + inserts.get(step.target.text.as_str()).unwrap_or(&0));
        }
        if parts <= MAX_SCENARIO_PARTS {
            return Ok(());
        }
        Err(too_complex("statements and assignments in its scenario", MAX_SCENARIO_PARTS)
            .with_hint("Put the new values in a table, and write one UPDATE … FROM that table."))
    }

    /// Refuses a `SET` of a parameter that none of these captures has. A named scenario serves many captures, so its
    /// statements were checked only when it was made. An input may set a parameter for only one of a sweep's questions.
    pub fn check_parameters(&self, asked: &[&Declaration]) -> Result<()> {
        let mut own = self.0.iter().filter(|step| step.needs_its_parameter());
        let Some(step) = own.find(|step| !asked.iter().any(|declaration| step.is_known_to(declaration))) else {
            return Ok(());
        };
        let name = &step.target.text;
        let error = Error::new(Code::UNDECLARED, format!("no capture that is asked has a parameter ${name}"))
            .with_hint(format!(
                "Ask a capture whose query uses it, made with ALLOW (SET ${name} <type> DEFAULT <value>)."
            ));
        Err(step.blame(error.at(step.target.position)))
    }
}

impl Step {
    pub(crate) fn new(text: String, position: u32, target: Name, alias: Option<Name>, verb: Verb) -> Step {
        Step {
            id: StepId::next(),
            text,
            resolved_text: None,
            position,
            target,
            is_joined: verb.is_joined(),
            inputs: vec![],
            is_as_captured: false,
            is_checked: false,
            alias,
            verb,
            origin: Origin::Sent,
            tail: Default::default(),
        }
    }

    /// Whether it is a `SET`, whose target is a parameter and not a table.
    pub fn is_setting(&self) -> bool {
        matches!(self.verb, Verb::Set(_))
    }

    /// Whether it is a `SET` that fails unless some capture that is asked has its parameter.
    pub fn needs_its_parameter(&self) -> bool {
        self.is_setting() && matches!(self.origin, Origin::Sent | Origin::Quoted)
    }

    /// The parameter that it sets, if it is a `SET`.
    pub fn parameter(&self) -> Option<&str> {
        self.is_setting().then_some(&self.target.text)
    }

    /// Whether it is `SET $parameter = DEFAULT`.
    pub fn sets_default(&self) -> bool {
        matches!(self.verb, Verb::Set(None))
    }

    /// What it takes to make its change in earnest.
    pub fn privileges(&self) -> Vec<crate::Privilege> {
        let of = |verb: &Verb| match verb {
            Verb::Insert(_) => crate::Privilege::Insert,
            Verb::Delete { .. } => crate::Privilege::Delete,
            _ => crate::Privilege::Update,
        };
        let update = self.tail.on_conflict.iter().flat_map(|clause| &clause.update);
        let Verb::Merge(merge) = &self.verb else { return [&self.verb].into_iter().chain(update).map(of).collect() };
        merge.matched.iter().chain(&merge.unmatched).filter_map(|when| when.action.as_ref()).map(of).collect()
    }

    /// Whether it is a `MERGE`.
    pub fn is_merge(&self) -> bool {
        matches!(self.verb, Verb::Merge(_))
    }

    /// What its `ON CONFLICT` names, if it has that.
    pub fn conflict_target(&self) -> Option<&crate::ConflictTarget> {
        self.tail.on_conflict.as_ref().map(|clause| &clause.target)
    }

    /// Whether it has `RETURNING`.
    pub fn returns_rows(&self) -> bool {
        !self.tail.returning.is_empty()
    }

    /// How those rows are sent, if it stands in a `COPY (…) TO STDOUT`.
    pub fn copied_as(&self) -> Option<&crate::CopyOptions> {
        self.tail.copied_as.as_deref()
    }

    /// Whether it is an `INSERT`.
    pub fn is_insert(&self) -> bool {
        matches!(self.verb, Verb::Insert(_))
    }

    /// The table that it changes, if it is an `UPDATE`, a `DELETE` or an `INSERT`.
    pub fn table(&self) -> Option<&Name> {
        (!self.is_setting() && !self.is_use()).then_some(&self.target)
    }

    /// What its subqueries, its `FROM` and its `USING` read, by the names of [`crate::Statement::relations`].
    pub fn relations(&self) -> BTreeSet<String> {
        let mut relations = relations_in(&self.tail);
        relations.extend(self.is_joined.then(|| relations_in(&self.verb)).into_iter().flatten());
        relations
    }

    /// A whole statement that has it as its scenario, and reads nothing else.
    pub fn in_statement(&self) -> String {
        format!("WHAT IF ({}) VALUES (1)", self.resolved_text.as_ref().unwrap_or(&self.text))
    }

    /// Its [relations](Step::relations), and the table that it changes.
    pub fn names(&self) -> BTreeSet<String> {
        let mut names = self.relations();
        names.extend(self.table().map(|table| table.text.clone()));
        names
    }

    /// Whether a `SCENARIO` line brought it.
    pub fn is_from_named_scenario(&self) -> bool {
        self.named_scenario().is_some()
    }

    /// Whether it has to be run only if what it changes is read.
    pub fn is_optional(&self) -> bool {
        self.is_checked || self.is_from_named_scenario()
    }

    /// The named scenario in which it is written.
    pub fn named_scenario(&self) -> Option<&str> {
        if let Origin::Scenario(name) = &self.origin { Some(name) } else { None }
    }

    /// Whether both were sent by the client, or written in one named scenario.
    pub fn is_written_with(&self, other: &Step) -> bool {
        self.origin == other.origin
    }

    /// How many of its table's first columns it may fill without naming them.
    pub fn columns_taken(&self) -> usize {
        match &self.verb {
            Verb::Insert(Insert { columns, .. }) if !columns.is_empty() => 0,
            Verb::Insert(Insert { rows: Inserted::Values(rows), .. }) => rows[0].len(),
            Verb::Insert(Insert { rows: Inserted::Query(query), .. }) => width(&query.body).unwrap_or(usize::MAX),
            _ => 0,
        }
    }

    pub(crate) fn is_use(&self) -> bool {
        matches!(self.verb, Verb::Scenario)
    }

    /// Points an error in it at something that the client has sent.
    pub fn blame(&self, error: Error) -> Error {
        match &self.origin {
            Origin::Sent | Origin::Around | Origin::Input => error.at(self.position),
            Origin::Quoted => Error { position: None, ..error },
            Origin::Scenario(name) => Error {
                message: format!("{}, in scenario \"{name}\"", error.message),
                position: Some(self.position),
                ..error
            },
        }
    }

    fn sets(&self, parameter: &Name) -> bool {
        matches!(self.verb, Verb::Set(_)) && self.target.text == parameter.text
    }

    /// Whether it has no value for `$input` yet.
    pub fn is_open_to(&self, input: &str) -> bool {
        !self.inputs.iter().any(|own| own.name.eq_ignore_ascii_case(input))
    }

    /// Whether it is open to `$input`, and that is written in it outside any question.
    pub fn reads_input(&self, input: &str) -> bool {
        self.is_open_to(input) && reads_input(&self.verb, input)
    }

    /// Whether its condition names rows by `$input`, with `=` or `IN`, and it reads no other table.
    pub fn picks_by(&self, input: &str) -> bool {
        let (Verb::Update { condition, .. } | Verb::Delete { condition, .. }) = &self.verb else { return false };
        let look = |part: &ast::Expr| match part {
            ast::Expr::BinaryOp { op: ast::BinaryOperator::Eq, .. }
            | ast::Expr::InList { .. }
            | ast::Expr::AnyOp { .. }
            | ast::Expr::IsNotDistinctFrom(..)
                if reads_input(part, input) =>
            {
                ControlFlow::Break(())
            }
            _ => ControlFlow::Continue(()),
        };
        !self.is_joined && self.is_open_to(input) && ast::visit_expressions(condition, look).is_break()
    }

    /// The inputs as it reads them, in a statement that is at this point.
    pub fn point(&self, around: &[Coordinate]) -> Vec<Coordinate> {
        self.inputs.iter().chain(around.iter().filter(|input| self.is_open_to(&input.name))).cloned().collect()
    }

    /// The columns of this table that it sets, and those that it may read, going by their names alone.
    pub fn outline(&self, table: &Table) -> Option<Change> {
        let (edit, reads) = match &self.verb {
            Verb::Update { set, .. } => {
                let positions = set.iter().filter_map(|(column, _)| table.position(column).ok());
                let nulls = positions.map(|at| (at, Expr::null(table.columns[at].ty))).collect();
                (Edit::Update { set: nulls, condition: false.into() }, columns_named(&self.verb, table))
            }
            Verb::Delete { .. } => (Edit::Delete { condition: false.into() }, columns_named(&self.verb, table)),
            Verb::Insert(_) => (Edit::Insert { rows: Vec::new() }, BTreeSet::new()),
            Verb::Set(_) | Verb::Scenario | Verb::Merge(_) => return None,
        };
        Some(Change { table: table.name.clone(), edit, reads: reads.into_iter().collect(), position: self.position })
    }

    /// The types of the columns, or of the parameter, that it gives `$input` just as it is.
    fn types_assigned(&self, input: &str, asked: &[&Declaration], others: &dyn Relations) -> Vec<Type> {
        let is_given = |value: Option<&ast::Expr>| value.is_some_and(|value| is_input(value, input));
        let name = &self.target.text;
        let table = asked.iter().find_map(|own| own.tables.get(name)).or_else(|| others.relation(name));
        match (&self.verb, table) {
            (Verb::Set(value), _) if is_given(value.as_ref()) => {
                let parameters = asked.iter().flat_map(|own| &own.parameters);
                parameters.filter(|parameter| parameter.name == *name).map(|parameter| parameter.ty).collect()
            }
            (Verb::Update { set, .. }, Some(table)) => {
                let columns = set.iter().filter(|(_, value)| is_given(value.as_ref()));
                columns.filter_map(|(column, _)| Some(table.columns[table.position(column).ok()?].ty)).collect()
            }
            (Verb::Insert(insert), Some(table)) => {
                let positions = table.positions(&insert.columns).unwrap_or_default();
                let values = written_rows(&insert.rows).into_iter().flat_map(|row| row.into_iter().zip(&positions));
                values.filter(|(value, _)| is_given(*value)).map(|(_, position)| table.columns[*position].ty).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Whether the capture has its table or its parameter.
    pub fn is_known_to(&self, declaration: &Declaration) -> bool {
        match self.verb {
            Verb::Set(_) => declaration.parameters.iter().any(|parameter| parameter.name == self.target.text),
            _ => declaration.tables.contains_key(&self.target.text),
        }
    }
}

/// The positions of the table's columns that a statement's expressions name.
fn columns_named(verb: &Verb, table: &Table) -> BTreeSet<usize> {
    let mut positions = BTreeSet::new();
    let ControlFlow::<Infallible>::Continue(()) = ast::visit_expressions(verb, |part| {
        let name = match part {
            ast::Expr::Identifier(name) => Some(name),
            ast::Expr::CompoundIdentifier(path) => path.last(),
            _ => None,
        };
        positions.extend(name.and_then(|name| table.position(&Name::of(name)).ok()));
        ControlFlow::Continue(())
    });
    positions
}

/// How many columns a query has, unless a `*` hides that.
fn width(query: &ast::SetExpr) -> Option<usize> {
    use ast::SelectItem::{ExprWithAlias, UnnamedExpr};
    match query {
        ast::SetExpr::Select(select) => {
            let items = &select.projection;
            items.iter().all(|item| matches!(item, UnnamedExpr(_) | ExprWithAlias { .. })).then_some(items.len())
        }
        ast::SetExpr::Query(inner) => width(&inner.body),
        ast::SetExpr::SetOperation { right, .. } => width(right),
        _ => None,
    }
}

/// The values of an `INSERT`'s rows, or those of its select list as far as their places can be told.
fn written_rows(rows: &Inserted) -> Vec<Vec<Option<&ast::Expr>>> {
    match rows {
        Inserted::Values(rows) => rows.iter().map(|row| row.iter().map(Option::as_ref).collect()).collect(),
        Inserted::Query(query) => {
            let items = query.body.as_select().into_iter().flat_map(|select| &select.projection);
            let values = items.map_while(|item| match item {
                ast::SelectItem::UnnamedExpr(expr) | ast::SelectItem::ExprWithAlias { expr, .. } => Some(Some(expr)),
                _ => None,
            });
            vec![values.collect()]
        }
    }
}
