//! `INSERT`, and the statements of a scenario.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use exact::{Code, Dates, Error, Expr, Result, Type, Value, ZoneRules};
use sqlparser::ast;

use super::Binder;
use super::expr::blame;
use super::former_names;
use super::qualify::{WrittenCosts, in_order_of_cost};
use super::scope::{Clause, Scope};
use super::typing::Operand;
use crate::syntax::{Inserted, Step, Verb};
use crate::{BoundChange, Change, Declaration, Edit, Insert, Name, Scenario, Table, TableColumn, WhatIf};

/// A value for a column, with its text. `DEFAULT` has none.
pub(super) type Given<'e> = Option<(Operand, &'e ast::Expr)>;

pub(crate) fn column_default(written: &ast::Expr, column: &TableColumn, dates: Dates) -> Result<Value> {
    Binder::new(&BTreeMap::new(), &[]).with_dates(dates).stored_constant(written, column, "DEFAULT")
}

/// The value that `column` would store for an expression over one row of a table.
pub(crate) fn assigned_from_row(
    written: &ast::Expr,
    column: &TableColumn,
    table: &Table,
    dates: Dates,
) -> Result<Expr> {
    let row = Scope::of_table(&table.name, table);
    Binder::new(&BTreeMap::new(), &[])
        .with_dates(dates)
        .within(row, Clause::Plain("USING"), |binder| binder.stored_value(Some(written), column))
}

/// `PARTITION BY`, which is any expression over one row.
pub(crate) fn partition_key(written: &ast::Expr, table: &Table) -> Result<Expr> {
    let row = Scope::of_table(&table.name, table);
    let key =
        Binder::new(&BTreeMap::new(), &[]).within(row, Clause::Plain("PARTITION BY"), |binder| binder.expr(written))?;
    if key.ty().has_synonyms() {
        let error = Error::unsupported(format_args!("partitioning by a value of type {}", key.ty()));
        return Err(blame(written)(error.with_hint("Partition by a date, an integer or a text.")));
    }
    key.simplify()
}

/// A constant that stands on its own, with its type. A quoted literal and NULL have none yet.
pub(crate) fn free_constant(written: &ast::Expr, dates: Dates) -> Result<(Value, Option<Type>)> {
    Binder::new(&BTreeMap::new(), &[]).with_dates(dates).within(Scope::default(), Clause::Plain("a range"), |binder| {
        let operand = binder.operand(written)?;
        let ty = operand.ty();
        let expr = binder.typing.typed(operand, Type::Text)?;
        Ok((binder.typing.constant(expr)?, ty))
    })
}

/// Whether some part of a constant is a `timestamptz`, or has those.
pub(crate) fn has_instant(written: &ast::Expr, dates: Dates) -> bool {
    let is_instant = |ty: Type| ty.innermost() == Type::Timestamptz;
    let found = ast::visit_expressions(written, |part| match free_constant(part, dates) {
        Ok((_, Some(ty))) if is_instant(ty) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}

impl Binder<'_> {
    /// Whole rows, as they are to be stored.
    pub fn insert(&mut self, insert: &Insert) -> Result<Vec<Vec<Value>>> {
        let table = self.table(&insert.table)?;
        self.within(Scope::default(), Clause::Plain("INSERT"), |binder| binder.inserted_rows(insert, table))
    }

    /// The condition of a `CHECK`, over one row of the table.
    pub(crate) fn check_of_row(&mut self, written: &ast::Expr, table: &Table, has_clock: bool) -> Result<Expr> {
        self.typing.now.take_if(|_| !has_clock);
        self.declarations.set_text_types(table, |position| table.column(position));
        let row = Scope::of_table(&table.name, table);
        self.within(row, super::scope::CHECK, |binder| binder.predicate(written, "CHECK"))
    }

    /// What the statements mean to one capture, if none of them reads other tables.
    pub fn scenario(&mut self, what_if: &WhatIf, declaration: &Declaration) -> Result<Scenario> {
        let mut scenario = Scenario::default();
        for step in what_if.steps() {
            if step.is_joined {
                return Err(step.blame(Error::unsupported("reading other tables here")));
            } else if step.is_setting() {
                scenario.parameters.extend(self.setting(step, declaration)?);
            } else if let Some(table) = declaration.tables.get(&step.target.text) {
                let BoundChange::Plain(change) = self.change(step, table)? else { unreachable!("it is not joined") };
                scenario.changes.push(change);
            }
        }
        Ok(scenario)
    }

    /// What an `UPDATE`, a `DELETE` or an `INSERT` does to this table.
    pub fn change(&mut self, step: &Step, table: &Table) -> Result<BoundChange> {
        let bind = |binder: &mut Self| match step.is_joined || (step.returns_rows() && !step.is_insert()) {
            true => {
                binder.with_recipes_if_they_fit(|binder| binder.joined_change(step, table)).map(BoundChange::Joined)
            }
            false => binder.plain_change(step, table).map(BoundChange::Plain),
        };
        let is_one_row =
            matches!(&step.verb, Verb::Insert(Insert { rows: Inserted::Values(rows), .. }) if rows.len() == 1);
        self.while_changing((!is_one_row).then_some(&step.target), |binder| {
            binder.at_point_of(step, |binder| binder.with_stable_values_held_if_needed(bind))
        })
        .map_err(|error| step.blame(error))
    }

    /// The place and the value of the parameter that a `SET` without subqueries gives, if the capture has it.
    pub fn setting(&mut self, step: &Step, of: &Declaration) -> Result<Option<(usize, Value)>> {
        let Verb::Set(value) = &step.verb else { return Ok(None) };
        let Some(place) = of.parameters.iter().position(|parameter| parameter.name == step.target.text) else {
            return Ok(None);
        };
        let parameter = &of.parameters[place];
        self.typing.start_statement();
        let value = match value {
            Some(value) => self
                .at_point_of(step, |binder| {
                    binder.cast_constant(value, (parameter.ty, parameter.max_chars), Clause::Scenario)
                })
                .map_err(|error| step.blame(error))?,
            None => parameter.default.clone(),
        };
        Ok(Some((place, value)))
    }

    fn plain_change(&mut self, step: &Step, table: &Table) -> Result<Change> {
        let (row, lacking) = self.changed_row(&step.target.text, table);
        let scope = match step.verb {
            Verb::Insert(_) => Scope::default(),
            _ => Scope::of_target(step, row)
                .with_former(former_names::of_table(table, |at| Some(table.column(at).into()))),
        };
        self.declarations.set_text_types(table, |position| table.column(position));
        self.scopes.mentions.clear();
        self.written_costs = WrittenCosts::default();
        self.typing.start_statement();
        let edit = self.within(scope, Clause::Scenario, |binder| binder.edit(&step.verb, table))?;
        ZoneRules::note(|rules| edit.zone_rules(rules));
        let mut reads: Vec<_> = self.scopes.mentions.iter().map(|mention| mention.column.id as usize).collect();
        reads.sort_unstable();
        reads.dedup();
        if let Some(place) = reads.iter().find_map(|read| read.checked_sub(table.columns.len())) {
            return Err(lacking[place].clone());
        }
        Ok(Change { table: step.target.text.clone(), edit, reads, position: step.position })
    }

    fn edit(&mut self, verb: &Verb, table: &Table) -> Result<Edit> {
        Ok(match verb {
            Verb::Update { set, condition, .. } => {
                // As in PostgreSQL, a placeholder gets its type from `WHERE` first, and constants fail in `SET` first.
                let condition = self.bound_condition(condition.as_ref())?;
                Edit::Update { set: self.assignments(set, table)?, condition: self.edit_condition(condition)? }
            }
            Verb::Delete { condition, .. } => {
                let condition = self.bound_condition(condition.as_ref())?;
                Edit::Delete { condition: self.edit_condition(condition)? }
            }
            Verb::Insert(insert) => Edit::Insert { rows: self.inserted_rows(insert, table)? },
            Verb::Merge(_) => unreachable!("a MERGE is more than one change"),
            Verb::Set(_) | Verb::Scenario => unreachable!("a SET changes no table, and names are written out first"),
        })
    }

    /// The position and the new value of each column that an `UPDATE` sets.
    pub(super) fn assignments(
        &mut self,
        written: &[(Name, Option<ast::Expr>)],
        table: &Table,
    ) -> Result<Vec<(usize, Expr)>> {
        let mut set = Vec::new();
        let given = self.given(written.iter().map(|(_, value)| value.as_ref()))?;
        for ((name, _), given) in written.iter().zip(given) {
            let position = table.position(name)?;
            if set.iter().any(|(known, _)| *known == position) {
                let message = format!("multiple assignments to same column \"{}\"", name.text);
                return Err(Error::new(Code::SYNTAX, message).at(name.position));
            }
            set.push((position, self.stored(given, &table.columns[position])?));
        }
        // PostgreSQL computes the values in the order of the table's columns.
        set.sort_by_key(|(position, _)| *position);
        Ok(set)
    }

    fn bound_condition(&mut self, condition: Option<&ast::Expr>) -> Result<Expr> {
        condition.map_or(Ok(true.into()), |condition| self.predicate(condition, "WHERE"))
    }

    fn edit_condition(&self, condition: Expr) -> Result<Expr> {
        self.typing.estimated(condition).map(|condition| in_order_of_cost(condition, &self.written_costs))
    }

    /// The values of one row. As in PostgreSQL, all are bound before any is given its column's type, so that a placeholder is
    /// not read for one column as the type of another.
    pub(super) fn given<'e>(&mut self, written: impl Iterator<Item = Option<&'e ast::Expr>>) -> Result<Vec<Given<'e>>> {
        written.map(|value| value.map(|value| Ok((self.operand(value)?, value))).transpose()).collect()
    }

    /// The value that a row gets in one column, or without one its default.
    pub(super) fn stored_value(&mut self, written: Option<&ast::Expr>, column: &TableColumn) -> Result<Expr> {
        let given = self.given([written].into_iter())?.remove(0);
        self.stored(given, column)
    }

    /// A constant is computed now, but NULL is an error only once a row gets it.
    pub(super) fn stored(&mut self, given: Given, column: &TableColumn) -> Result<Expr> {
        let value = match given {
            Some((operand, written)) => self
                .typing
                .assign(operand, column)
                .and_then(|value| self.typing.simplified(value))
                .map_err(blame(written))?,
            None => Expr::Literal(column.default_under(self.dates())?, column.ty),
        };
        Ok(checked_for_null(value, column))
    }

    fn inserted_rows(&mut self, insert: &Insert, table: &Table) -> Result<Vec<Vec<Value>>> {
        let Inserted::Values(values) = &insert.rows else {
            return Err(Error::unsupported("INSERT … SELECT here").at(insert.table.position));
        };
        let positions = inserted_positions(insert, table, values.iter().map(Vec::len))?;
        let mut rows = Vec::with_capacity(values.len());
        // One that fails in this time zone is an error only for a row that takes it.
        let defaults = Vec::from_iter(table.columns.iter().map(|column| column.default_under(self.dates())));
        for written in values.iter() {
            let mut row = vec![None; defaults.len()];
            for (position, given) in positions.iter().zip(self.given(written.iter().map(Option::as_ref))?) {
                if let Some((operand, written)) = given {
                    row[*position] = Some(self.assigned_constant(operand, written, &table.columns[*position])?);
                }
            }
            let row = row.into_iter().zip(&defaults).map(|(given, default)| given.map_or_else(|| default.clone(), Ok));
            let row = row.collect::<Result<Vec<_>>>()?;
            rows.push(row);
        }
        // PostgreSQL computes all constants before it stores the first row.
        for row in &rows {
            let missing =
                table.columns.iter().zip(row).find(|(column, value)| column.not_null && **value == Value::Null);
            if let (Some((column, _)), false) = (missing, self.typing.describing) {
                let (column, table) = (&column.name, &table.name);
                let message =
                    format!("null value in column \"{column}\" of relation \"{table}\" violates not-null constraint");
                return Err(Error::new(Code::NOT_NULL, message));
            }
        }
        Ok(rows)
    }

    fn assigned_constant(&mut self, operand: Operand, written: &ast::Expr, column: &TableColumn) -> Result<Value> {
        self.typing.assign(operand, column).and_then(|value| self.typing.constant(value)).map_err(blame(written))
    }

    /// A constant in `place`, as the column would store it.
    pub(super) fn stored_constant(
        &mut self,
        written: &ast::Expr,
        column: &TableColumn,
        place: &'static str,
    ) -> Result<Value> {
        self.within(Scope::default(), Clause::Plain(place), |binder| {
            let operand = binder.operand(written)?;
            binder.assigned_constant(operand, written, column)
        })
    }

    /// A constant, as a cast to the type would make it.
    pub(super) fn cast_constant(
        &mut self,
        written: &ast::Expr,
        ty: (exact::Type, Option<u32>),
        clause: Clause,
    ) -> Result<Value> {
        let operand = self.within(Scope::default(), clause, |binder| binder.operand(written))?;
        self.typing.cast(operand, ty).and_then(|value| self.typing.constant(value.cast(ty.0)?)).map_err(blame(written))
    }
}

/// The value, which raises an error where it is NULL and the column forbids that.
pub(super) fn checked_for_null(value: Expr, column: &TableColumn) -> Expr {
    if !column.not_null || value.literal().is_some_and(|constant| !constant.is_null()) {
        return value;
    }
    Expr::Call { function: exact::Function::NotNull(column.name.as_str().into()), args: vec![value], ty: column.ty }
}

/// The positions in the table that an `INSERT`'s values go to, if its rows have fitting `widths`.
pub(super) fn inserted_positions(
    insert: &Insert,
    table: &Table,
    mut widths: impl Iterator<Item = usize>,
) -> Result<Vec<usize>> {
    let positions = table.positions(&insert.columns)?;
    let width = widths.next().expect("an INSERT has a row");
    let mismatch = if widths.any(|other| other != width) {
        "VALUES lists must all be the same length"
    } else if width > positions.len() {
        "INSERT has more expressions than target columns"
    } else if width < insert.columns.len() && !insert.is_list_implied {
        "INSERT has more target columns than expressions"
    } else {
        return Ok(positions);
    };
    Err(Error::new(Code::SYNTAX, mismatch).at(insert.table.position))
}
