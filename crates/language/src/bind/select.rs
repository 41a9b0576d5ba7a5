//! One `SELECT`, clause by clause.

use exact::{Code, Error, Expr, Result, Type};
use sqlparser::ast::{self, Distinct, GroupByExpr, SelectItem, SelectItemQualifiedWildcardKind};

use super::Binder;
use super::expr::blame;
use super::naming::{cast_name, column_name, unparenthesized};
use super::order::OrderAndLimit;
use super::query::{BoundQuery, Output};
use super::scope::{Clause, GROUP_KEYS, find};
use super::typing::{Operand, Untyped};
use crate::OperatorKind;
use crate::limits::{MAX_COLUMNS, too_complex};
use crate::syntax::start;

/// An item of the select list, or a sort key that is not in it.
pub(super) struct Target {
    pub name: String,
    pub value: Expr,
    untyped: Option<Untyped>,
}

impl Target {
    pub fn new(name: String, value: Expr) -> Target {
        Target { name, value, untyped: None }
    }

    /// The target that an item of `clause` names by its number or its name, if it does.
    pub fn find(targets: &[Target], item: &ast::Expr, clause: &str) -> Result<Option<usize>> {
        let error = match unparenthesized(item) {
            ast::Expr::Identifier(name) => {
                let mut named = targets.iter().enumerate().filter(|(_, target)| target.name == name.value);
                let Some((place, first)) = named.next() else { return Ok(None) };
                if named.all(|(_, other)| other.value == first.value) {
                    return Ok(Some(place));
                }
                Error::new(Code::AMBIGUOUS_COLUMN, format!("{clause} \"{}\" is ambiguous", name.value))
            }
            ast::Expr::Value(literal) => match &literal.value {
                ast::Value::Placeholder(_) | ast::Value::Boolean(_) => return Ok(None),
                ast::Value::Number(digits, _) if let Ok(number) = digits.parse::<usize>() => {
                    if (1..=targets.len()).contains(&number) {
                        return Ok(Some(number - 1));
                    }
                    Error::new(Code::new(b"42P10"), format!("{clause} position {number} is not in select list"))
                }
                _ => Error::new(Code::SYNTAX, format!("non-integer constant in {clause}")),
            },
            _ => return Ok(None),
        };
        Err(blame(item)(error))
    }
}

impl Binder<'_> {
    pub(super) fn select(&mut self, select: &ast::Select, tail: &OrderAndLimit) -> Result<BoundQuery> {
        let here = |error: Error| error.at(start(select.select_token.0.span));
        let (distinct, group_by) = check_clauses(select).map_err(here)?;
        let (mut plan, scope) = self.filtered_sources(select)?;

        self.scopes.enter(scope, Clause::Result);
        let mentioned = self.scopes.mentions.len();
        let mut targets = self.targets(&select.projection).map_err(here)?;
        let width = targets.len();
        let having = self.conjuncts(select.having.as_ref(), "HAVING")?;
        let mut having = self.switches.droppable(having, OperatorKind::Having);
        let places = self.sort_targets(tail.order, &mut targets)?;
        let keys = self.in_clause(GROUP_KEYS, |binder| binder.group_keys(group_by, &targets[..width]))?;
        let level = self.scopes.leave();

        let grouped = !group_by.is_empty() || select.having.is_some() || !level.aggregates.is_empty();
        if grouped {
            let above = targets.iter_mut().map(|target| &mut target.value).chain(&mut having);
            plan = self.group(plan, level, keys, above.collect(), mentioned)?;
            plan = self.subqueries.filter(&mut self.builder, plan, having)?;
        }
        plan = self.subqueries.attach(&mut self.builder, plan, targets.iter_mut().map(|target| &mut target.value))?;
        let (values, labels): (Vec<_>, Vec<_>) =
            targets.into_iter().map(|target| (target.value, (target.name, target.untyped))).unzip();
        let mut columns = self.builder.materialize(&mut plan, values);
        if !grouped && !distinct && tail.is_empty() {
            self.builder.pullable.extend(&columns);
        }
        if distinct {
            if let Some(hidden) = places.iter().position(|place| *place >= width) {
                let message = "for SELECT DISTINCT, ORDER BY expressions must appear in select list";
                return Err(blame(&tail.order[hidden].expr)(Error::new(Code::new(b"42P10"), message)));
            }
            (plan, columns) = self.builder.group_by_value(plan, &columns, Vec::new());
        }
        let plan = self.finish(plan, &columns, width, &places, tail)?;
        let outputs = labels.into_iter().zip(columns).map(|((name, untyped), column)| Output { name, column, untyped });
        Ok(BoundQuery { plan, outputs: outputs.take(width).collect() })
    }

    fn targets(&mut self, items: &[SelectItem]) -> Result<Vec<Target>> {
        let mut targets = Vec::new();
        for item in items {
            match item {
                SelectItem::UnnamedExpr(expr) => {
                    let unnamed = self.target(expr)?;
                    let name = match (unparenthesized(expr), &unnamed.value) {
                        // As in a rerun, where it is a literal cast to its type.
                        (ast::Expr::Value(_), Expr::Parameter(_, ty)) if self.typing.parameters.is_some() => {
                            cast_name(*ty).to_owned()
                        }
                        _ => column_name(expr, &self.scalar_names),
                    };
                    targets.push(Target { name, ..unnamed });
                }
                SelectItem::ExprWithAlias { expr, alias } => {
                    targets.push(Target { name: alias.value.clone(), ..self.target(expr)? });
                }
                star => targets.extend(self.expand(star)?),
            }
            if targets.len() > MAX_COLUMNS {
                return Err(too_complex("columns", MAX_COLUMNS));
            }
        }
        Ok(targets)
    }

    fn target(&mut self, expr: &ast::Expr) -> Result<Target> {
        let operand = self.operand(expr)?;
        let untyped = if let Operand::Untyped(untyped) = &operand { Some(untyped.clone()) } else { None };
        Ok(Target { name: String::new(), value: self.typing.typed(operand, Type::Text)?, untyped })
    }

    fn expand(&mut self, star: &SelectItem) -> Result<Vec<Target>> {
        let (columns, options) = match star {
            SelectItem::Wildcard(options) => {
                let scope = &self.scopes.current().scope;
                if scope.relations.is_empty() && scope.columns.is_empty() {
                    return Err(Error::new(Code::SYNTAX, "SELECT * with no tables specified is not valid"));
                }
                (scope.columns.clone(), options)
            }
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), options)
                if let Some(relation) = name.0.last().and_then(ast::ObjectNamePart::as_ident) =>
            {
                (self.scopes.qualified(relation)?.clone(), options)
            }
            _ => return Err(Error::unsupported("this kind of select item")),
        };
        columns.iter().for_each(|(_, value)| self.scopes.mention(value, start(options.wildcard_token.0.span)));
        Ok(columns.into_iter().map(|(name, value)| Target::new(name, value)).collect())
    }

    fn group_keys(&mut self, items: &[ast::Expr], targets: &[Target]) -> Result<Vec<Expr>> {
        let items = items.iter().flat_map(|item| match item {
            ast::Expr::Tuple(members) => members.as_slice(),
            single => std::slice::from_ref(single),
        });
        let mut keys = Vec::new();
        for item in items {
            // Here, unlike in ORDER BY, a column of the input wins over a target of the same name.
            let is_input = matches!(unparenthesized(item), ast::Expr::Identifier(name)
                if find(&self.scopes.current().scope.columns, &name.value).map_err(blame(item))?.is_some());
            let key = match if is_input { None } else { Target::find(targets, item, "GROUP BY")? } {
                Some(place) => self.builder.copy_expr(&targets[place].value)?,
                None => self.expr(item)?,
            };
            let columns = key.columns();
            if self.scopes.current().aggregates.iter().any(|(column, _)| columns.contains(column)) {
                return Err(blame(item)(Error::new(Code::GROUPING, "aggregate functions are not allowed in GROUP BY")));
            } else if keys.len() == MAX_COLUMNS {
                return Err(too_complex("group keys", MAX_COLUMNS));
            }
            keys.push(key);
        }
        Ok(keys)
    }
}

/// Refuses the clauses that we lack. Gives whether it is `DISTINCT`, and its `GROUP BY`.
fn check_clauses(select: &ast::Select) -> Result<(bool, &[ast::Expr])> {
    let foreign = select.top.is_some()
        || select.prewhere.is_some()
        || select.qualify.is_some()
        || !(select.lateral_views.is_empty() && select.connect_by.is_empty())
        || !(select.cluster_by.is_empty() && select.distribute_by.is_empty() && select.sort_by.is_empty());
    match (&select.distinct, &select.group_by) {
        _ if foreign => Err(Error::new(Code::SYNTAX, "syntax error: the query has a clause that PostgreSQL lacks")),
        _ if select.into.is_some() => Err(Error::unsupported("SELECT INTO")),
        (Some(Distinct::On(_)), _) => Err(Error::unsupported("DISTINCT ON")
            .with_hint("Join to a grouped subquery, or use a LATERAL one with ORDER BY and LIMIT 1.")),
        (distinct, GroupByExpr::Expressions(items, modifiers)) if modifiers.is_empty() => {
            Ok((*distinct == Some(Distinct::Distinct), items))
        }
        _ => Err(Error::unsupported("this form of GROUP BY")),
    }
}
