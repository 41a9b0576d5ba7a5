//! `CREATE CAPTURE`: the query with its parameters, and the classes.

use std::cmp::Ordering;

use algebra::Plan;
use exact::{Code, Error, Fold, Result, Value, WindowFunction};
use sqlparser::ast;

use super::Binder;
use super::expr::blame;
use super::scope::{Clause, Scope};
use super::types::declared;
use crate::syntax::{ActionLine, ClassLine, DomainLine, ParameterLine};
use crate::{Action, Class, CreateCapture, Declaration, Definition, Domain, Parameter, Query};

impl Binder<'_> {
    pub fn capture(&mut self, create: &CreateCapture) -> Result<Definition> {
        let mut declaration = Declaration::default();
        for line in &create.allow.parameters {
            let parameter = self.parameter(line, &declaration).map_err(|error| error.at(line.name.position))?;
            declaration.parameters.push(parameter);
        }
        self.typing.parameters = Some(declaration.parameters.clone());
        let query = self.query(&create.select)?;
        check_capturable(&query)?;
        let declared = query.plan.columns().into_iter().map(|column| self.declared(column)).collect();
        let tables: Vec<_> = create.relations().iter().filter_map(|name| self.relations.relation(name)).collect();
        let why_not =
            create.allow.why_not.as_ref().map(|pins| self.relaxable(&create.query_text, pins, &tables)).transpose()?;
        self.typing.parameters = None;

        for line in &create.allow.classes {
            declaration.classes.push(self.class(line)?);
        }
        // An overload that is not called may name what does not exist.
        for name in create.relations() {
            declaration.tables.extend(self.relations.relation(&name).map(|table| (name, table.clone())));
        }
        for name in create.select.relations().iter().filter(|_| create.allow.all) {
            let Some(table) = declaration.tables.get(name) else { continue };
            let actions = [Action::setting(0..table.columns.len()), Action::Delete, Action::Insert];
            declaration.classes.extend(actions.map(|action| Class::of(table, action, None)));
        }
        declaration.combine_lines();
        Ok(Definition { query, declared, declaration, why_not })
    }

    fn parameter(&mut self, line: &ParameterLine, so_far: &Declaration) -> Result<Parameter> {
        let name = line.name.text.clone();
        if so_far.parameters.iter().any(|parameter| parameter.name == name) {
            return Err(Error::new(Code::new(b"42710"), format!("parameter ${name} is declared more than once")));
        }
        let (ty, max_chars) = declared(&line.ty)?;
        let mut value = |written: &ast::Expr| self.cast_constant(written, (ty, max_chars), Clause::Plain("ALLOW"));
        let (default, domain) = (value(&line.default)?, domain(&line.domain, &mut value)?);
        if !domain.contains(&default) && !self.typing.describing {
            let error =
                Error::new(Code::BAD_ARGUMENT, format!("the default of ${name} is not among its allowed values"));
            return Err(blame(&line.default)(error));
        }
        Ok(Parameter { name, ty, max_chars, default, domain })
    }

    fn class(&mut self, line: &ClassLine) -> Result<Class> {
        let table = self.table(&line.table)?;
        let action = match &line.action {
            ActionLine::Update(columns) => {
                let positions = table.positions(&columns.iter().map(|(name, _)| name.clone()).collect::<Vec<_>>())?;
                let mut set = Vec::new();
                for (position, (_, values)) in positions.into_iter().zip(columns) {
                    let column = &table.columns[position];
                    set.push((
                        position,
                        domain(values, &mut |written| self.stored_constant(written, column, "ALLOW"))?,
                    ));
                }
                Action::Update(set)
            }
            ActionLine::UpdateAll => Action::setting(0..table.columns.len()),
            ActionLine::Delete => Action::Delete,
            ActionLine::Insert => Action::Insert,
        };
        let by = match &line.by {
            Some(names) if names.is_empty() => Vec::new(),
            names => table.positions(names.as_deref().unwrap_or_default())?,
        };
        let scope = line.scope.as_ref().map(|scope| {
            let row = Scope::of_table(&table.name, table);
            self.declarations.set_text_types(table, |position| table.column(position));
            let scope =
                self.within(row, Clause::Plain("a class's scope"), |binder| binder.predicate(scope, "WHERE"))?;
            self.typing.estimated(scope)
        });
        let (text, table) = (crate::without_definitions(line.text.clone()), line.table.text.clone());
        Ok(Class { text, table, action, by, scope: scope.transpose()?, is_combination: false })
    }
}

fn domain(line: &DomainLine, value: &mut impl FnMut(&ast::Expr) -> Result<Value>) -> Result<Domain> {
    Ok(match line {
        DomainLine::Any => Domain::Any,
        DomainLine::List(members) => Domain::List(members.iter().map(value).collect::<Result<_>>()?),
        DomainLine::Between(written, high) => {
            let (low, high) = (value(written)?, value(high)?);
            if high == Value::Null || low.compare(&high) == Ordering::Greater {
                return Err(blame(written)(Error::new(Code::BAD_ARGUMENT, "this range holds no value")));
            }
            Domain::Between(low, high)
        }
    })
}

fn check_capturable(query: &Query) -> Result<()> {
    if query.fields.is_empty() {
        return Err(Error::new(Code::SYNTAX, "a capture needs a column"));
    }
    let adds_floats = query.plan.contains(&|node| match node {
        Plan::Aggregate { aggregates, .. } => {
            aggregates.iter().any(|(_, fold)| fold.fold == Fold::Sum && fold.ty.is_float())
        }
        Plan::Window { window, .. } => {
            let sums = [WindowFunction::Fold(Fold::Sum), WindowFunction::OrderedSet(exact::OrderedSet::Sum)];
            window.calls.iter().any(|(_, call)| sums.contains(&call.function) && call.ty.is_float())
        }
        _ => false,
    });
    if adds_floats { Err(float_refusal()) } else { Ok(()) }
}

fn float_refusal() -> Error {
    Error::unsupported("a sum or an average of floats in a capture")
        .with_hint("A float's sum depends on the order of its terms. Cast them: sum(x::numeric).")
}
