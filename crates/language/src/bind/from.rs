//! `FROM` and `WHERE`.

use algebra::{JoinKind, Plan, Source};
use exact::{Code, Error, Expr, Function, Result};
use sqlparser::ast::{self, BinaryOperator, JoinConstraint, JoinOperator, TableFactor};

use super::Binder;
use super::naming::run;
use super::operand::common_type;
use super::query::rename;
use super::scope::{Clause, Columns, Scope, find};
use crate::Name;
use crate::limits::{MAX_RELATIONS, too_complex};

/// The side of a join whose rows are kept when they have no match.
#[derive(Clone, Copy, PartialEq)]
enum Kept {
    Neither,
    Left,
    Right,
    Both,
}

impl Binder<'_> {
    /// The rows that pass `WHERE`, and their names.
    pub(super) fn filtered_sources(&mut self, select: &ast::Select) -> Result<(Plan, Scope)> {
        let (mut items, mut scope) = (Vec::new(), Scope::default());
        for item in &select.from {
            self.enter(scope, Clause::Lateral);
            let (plan, names) = self.joined(item)?;
            scope = self.leave().scope;
            scope.append(names)?;
            items.push(plan);
        }
        self.enter(scope, Clause::Row("WHERE"));
        let conditions = self.conditions(select.selection.as_ref(), "WHERE")?;
        let scope = self.leave().scope;

        let mut items = items.into_iter();
        let mut plan = items.next().unwrap_or_else(Plan::unit);
        for item in items {
            plan = self.dependent_join(plan, JoinKind::Inner, item, Vec::new())?;
        }
        Ok((self.filter(plan, conditions)?, scope))
    }

    /// The conjuncts of a clause.
    pub(super) fn conditions(&mut self, clause: Option<&ast::Expr>, name: &str) -> Result<Vec<Expr>> {
        let conjuncts = clause.into_iter().flat_map(|clause| run(clause, &BinaryOperator::And));
        conjuncts.map(|conjunct| self.predicate(conjunct, name)).collect()
    }

    fn joined(&mut self, item: &ast::TableWithJoins) -> Result<(Plan, Scope)> {
        let (mut plan, mut scope) = self.source(&item.relation)?;
        for join in &item.joins {
            self.enter(scope, Clause::Lateral);
            let right = self.source(&join.relation)?;
            let left = (plan, self.leave().scope);
            (plan, scope) = self.without_lateral(|binder| binder.join(left, join, right))?;
        }
        Ok((plan, scope))
    }

    pub(super) fn count_relation(&mut self) -> Result<()> {
        self.spent.relations += 1;
        if self.spent.relations > MAX_RELATIONS {
            Err(too_complex("tables and subqueries", MAX_RELATIONS))
        } else {
            Ok(())
        }
    }

    fn source(&mut self, source: &TableFactor) -> Result<(Plan, Scope)> {
        self.count_relation()?;
        let (plan, name, mut columns, alias) = match source {
            TableFactor::Table { name: written, alias, args: None, sample: None, .. } => {
                let mut name = Name::of_relation(written);
                let (plan, columns) = self.relation(&name, written.0.len() == 1)?;
                name.text.drain(..name.text.rfind('.').map_or(0, |dot| dot + 1));
                (plan, Some(name), columns, alias)
            }
            TableFactor::Derived { lateral, subquery, alias, sample: None } => {
                let bind = |binder: &mut Self| binder.rows(subquery, true);
                let rows = if *lateral { bind(self)? } else { self.without_lateral(bind)? };
                let columns = rows.columns();
                (rows.plan, None, columns, alias)
            }
            TableFactor::NestedJoin { table_with_joins, alias } => match self.joined(table_with_joins)? {
                (plan, scope) if alias.is_some() => (plan, None, scope.columns, alias),
                unaliased => return Ok(unaliased),
            },
            TableFactor::Table { name, args: Some(_), .. } | TableFactor::Function { name, .. } => {
                let name = Name::of_relation(name);
                return Err(Error::unsupported(format_args!("function {} in FROM", name.text)).at(name.position));
            }
            _ => return Err(Error::unsupported("this kind of item in FROM")),
        };
        if let Some(alias) = alias {
            rename(columns.iter_mut().map(|(name, _)| name), alias)?;
        }
        Ok((plan, Scope::of(alias.as_ref().map(|alias| Name::of(&alias.name)).or(name), columns)))
    }

    fn relation(&mut self, name: &Name, unqualified: bool) -> Result<(Plan, Columns)> {
        if unqualified && let Some(rows) = self.named_query(&name.text)? {
            let columns = rows.columns();
            return Ok((rows.plan, columns));
        }
        let table = self.table(name)?;
        let scanned: Vec<_> = table.columns.iter().map(|column| self.fresh.column(column.ty)).enumerate().collect();
        let columns = scanned.iter().map(|(at, column)| (table.columns[*at].name.clone(), (*column).into())).collect();
        Ok((Plan::Scan { source: Source::Named(name.text.clone()), columns: scanned }, columns))
    }

    fn join(&mut self, left: (Plan, Scope), join: &ast::Join, right: (Plan, Scope)) -> Result<(Plan, Scope)> {
        let ((mut left, mut scope), (mut right, right_scope)) = (left, right);
        let (kept, constraint) = match &join.join_operator {
            JoinOperator::CrossJoin(JoinConstraint::None) => {
                scope.append(right_scope)?;
                return Ok((self.dependent_join(left, JoinKind::Inner, right, Vec::new())?, scope));
            }
            JoinOperator::Join(constraint) | JoinOperator::Inner(constraint) => (Kept::Neither, constraint),
            JoinOperator::Left(constraint) | JoinOperator::LeftOuter(constraint) => (Kept::Left, constraint),
            JoinOperator::Right(constraint) | JoinOperator::RightOuter(constraint) => (Kept::Right, constraint),
            JoinOperator::FullOuter(constraint) => (Kept::Both, constraint),
            _ => return Err(Error::unsupported("this kind of join")),
        };
        let mut on = match constraint {
            JoinConstraint::On(condition) => {
                scope.append(right_scope)?;
                self.enter(scope, Clause::Row("JOIN conditions"));
                let on = self.conditions(Some(condition), "JOIN/ON")?;
                scope = self.leave().scope;
                on
            }
            JoinConstraint::Using(names) => {
                merge(&mut scope, right_scope, &names.iter().map(Name::of_relation).collect::<Vec<_>>(), kept)?
            }
            JoinConstraint::Natural => {
                let shared =
                    scope.columns.iter().filter(|(name, _)| right_scope.columns.iter().any(|(n, _)| n == name));
                let shared: Vec<_> = shared.map(|(name, _)| Name { text: name.clone(), position: 1 }).collect();
                merge(&mut scope, right_scope, &shared, kept)?
            }
            JoinConstraint::None => {
                return Err(Error::new(Code::SYNTAX, "syntax error: JOIN needs ON or USING")
                    .with_hint("For every pair of rows, write CROSS JOIN."));
            }
        };
        if kept == Kept::Neither {
            let after = on.extract_if(.., |condition| self.has_subquery(condition)).collect();
            let plan = self.dependent_join(left, JoinKind::Inner, right, on)?;
            return Ok((self.filter(plan, after)?, scope));
        }
        self.attach_to_sides(&mut left, &mut right, &mut on)?;
        let plan = match kept {
            Kept::Right | Kept::Both if super::decorrelate::depends(&right, &left.columns()) => {
                let message = "the combining JOIN type must be INNER or LEFT for a LATERAL reference";
                return Err(Error::new(Code::new(b"42P10"), message));
            }
            Kept::Right => right.join(JoinKind::Left, left, on),
            Kept::Both => left.join(JoinKind::Full, right, on),
            _ => self.dependent_join(left, JoinKind::Left, right, on)?,
        };
        Ok((plan, scope))
    }
}

/// Joins two scopes as `USING (names)` does, and gives its conditions.
fn merge(left: &mut Scope, mut right: Scope, names: &[Name], kept: Kept) -> Result<Vec<Expr>> {
    let (mut merged, mut on) = (Columns::new(), Vec::new());
    for name in names {
        let take = |columns: &mut Columns, side: &str| {
            let value = find(columns, &name.text)?.cloned().ok_or_else(|| {
                let message =
                    format!("column \"{}\" specified in USING clause does not exist in {side} table", name.text);
                Error::new(Code::UNKNOWN_COLUMN, message)
            })?;
            columns.retain(|(known, _)| *known != name.text);
            Ok(value)
        };
        let mut pair = || {
            let (left, right): (Expr, Expr) = (take(&mut left.columns, "left")?, take(&mut right.columns, "right")?);
            let ty = common_type([left.ty(), right.ty()].into_iter(), "JOIN/USING")?;
            on.push(Expr::call(Function::Equal, vec![left.clone(), right.clone()])?);
            let value = match kept {
                Kept::Both => return Expr::call(Function::Coalesce, vec![left, right]),
                Kept::Right => right,
                _ => left,
            };
            let ty = if ty.is_numeric() { value.ty().as_numeric() } else { ty };
            value.cast(ty)
        };
        merged.push((name.text.clone(), pair().map_err(|error: Error| error.at(name.position))?));
    }
    left.append(right)?;
    left.columns.splice(..0, merged);
    Ok(on)
}
