//! One `SELECT`, clause by clause.

use algebra::Plan;
use exact::{Code, Column, Error, Expr, Result, Series};
use itertools::Itertools;
use sqlparser::ast::{self, Distinct, GroupByExpr, SelectItem, SelectItemQualifiedWildcardKind};

use super::Binder;
use super::character::TextType;
use super::declared::{Declarations, Declared};
use super::expr::{blame, negated_number};
use super::folded_case::Limit;
use super::former_names;
use super::group::{AboveGroups, has_grouping_sets};
use super::naming::{cast_name, column_name, fallback_column_name, position, star_position, unparenthesized};
use super::nested::check_comparable;
use super::order::{Consumer, OrderAndLimit, decides_picks, unsorted_members};
use super::peers::BoundSelect;
use super::query::{BoundQuery, Output};
use super::scope::{Clause, QueryLevel};
use super::twin_keys::Wording;
use super::typing::{Operand, Untyped};
use crate::OperatorKind;
use crate::build::inherit::{Order, Origin};
use crate::build::window::Windows;
use crate::limits::{MAX_COLUMNS, too_complex};
use crate::syntax::start;

/// An item of the select list, or a sort key that is not in it.
pub(super) struct Target {
    pub name: String,
    pub value: Expr,
    untyped: Option<Untyped>,
    pub declared: Option<Declared>,
    /// Only the query of a new table [has any](Binder::planned_limit).
    limit: Limit,
    text_type: TextType,
    /// The [casts around it](Binder::casts_around), under grouping sets.
    pub casts: usize,
    /// It is empty but under grouping sets.
    pub wording: Wording,
    /// Those that a `*` hands on.
    former_names: Vec<String>,
}

impl Target {
    pub fn new(name: String, value: Expr) -> Target {
        Target {
            name,
            value,
            untyped: None,
            declared: None,
            limit: Limit::NONE,
            text_type: TextType::TextOrVarchar,
            casts: 0,
            wording: Wording::default(),
            former_names: vec![],
        }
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
                ast::Value::Number(digits, _) => return Target::numbered(targets, digits, clause).map_err(blame(item)),
                _ => Error::new(Code::SYNTAX, format!("non-integer constant in {clause}")),
            },
            ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr } if let Some(number) = negated_number(expr) => {
                return Target::numbered(targets, &number, clause).map_err(blame(item));
            }
            _ => return Ok(None),
        };
        Err(blame(item)(error))
    }

    /// The target at the position that a number, with its sign, gives.
    fn numbered(targets: &[Target], number: &str, clause: &str) -> Result<Option<usize>> {
        match number.parse::<i32>() {
            Ok(position @ 1..) if position as usize <= targets.len() => Ok(Some(position as usize - 1)),
            Ok(position) if position != i32::MIN => {
                Err(Error::new(Code::new(b"42P10"), format!("{clause} position {position} is not in select list")))
            }
            _ => Err(Error::new(Code::SYNTAX, format!("non-integer constant in {clause}"))),
        }
    }
}

impl Binder<'_> {
    pub(super) fn select(&mut self, select: &ast::Select, tail: &OrderAndLimit) -> Result<BoundQuery> {
        let here = |error: Error| error.at(start(select.select_token.0.span));
        let group_by = check_clauses(select).map_err(here)?;
        let mut moved = Vec::new();
        let (items, scope) = self.listed_sources(&select.from, &mut moved)?;

        // The clauses are bound in PostgreSQL's order, since a placeholder gets its type from its first use.
        self.scopes.enter(scope, Clause::Result);
        self.scopes.current().has_group_by = !group_by.is_empty();
        self.scopes.current().has_grouping_sets = has_grouping_sets(group_by);
        self.switches.enter_select();
        let first_mention = self.scopes.mentions.len();
        self.define_windows(&select.named_window)?;
        let mut targets = self.targets(&select.projection).map_err(here)?;
        let width = targets.len();
        let former_names = targets.iter_mut().map(|target| std::mem::take(&mut target.former_names)).collect();
        let mut plan = self.filtered_sources(select, items, moved)?;
        let mut having = self.having(select.having.as_ref())?;
        let places = self.sort_targets(tail.order.iter().map(|item| &item.expr), &mut targets, width)?;
        if self.is_rehearsal && matches!(select.distinct, Some(Distinct::On(_))) {
            // PostgreSQL binds `GROUP BY` before `DISTINCT ON`.
            self.grouping_sets(group_by, &targets[..width])?;
        }
        let distinct_on = match &select.distinct {
            Some(Distinct::On(keys)) => self.sort_targets(keys, &mut targets, width)?,
            _ => Vec::new(),
        };
        let grouping = self.grouping_sets(group_by, &targets[..width])?;
        grouping.keys.iter().try_for_each(|key| check_comparable(key.ty())).map_err(here)?;
        for output in grouping.outputs.iter().flatten().filter(|_| grouping.sets.len() > 1) {
            // It is no longer a literal, since some sets make it NULL.
            targets[*output].untyped = None;
        }
        if self.is_rehearsal {
            self.offset_and_count(tail)?;
            self.bind_postponed_windows()?;
        }
        let declared: Vec<_> = targets[..width].iter().map(|target| target.declared).collect();
        let constant = |target: &Target| self.folded_cases.as_ref()?.constant(&target.value);
        let planned: Vec<_> = targets[..width].iter().map(|target| (target.limit, constant(target))).collect();
        let text_types: Vec<_> = targets[..width].iter().map(|target| target.text_type).collect();
        let QueryLevel { scope, aggregates, mut windows, mut series, .. } = self.scopes.leave();

        let (mut values, labels): (Vec<_>, Vec<_>) =
            targets.into_iter().map(|target| (target.value, (target.name, target.untyped))).unzip();
        let is_grouped = !group_by.is_empty() || select.having.is_some() || !aggregates.is_empty();
        if !aggregates.is_empty() {
            self.check_aggregates_over(&scope).map_err(here)?;
        }
        let folds = Vec::from_iter(aggregates.folds.iter().map(|(column, _)| *column));
        let (is_row_by_row, has_series) = (!is_grouped && windows.is_empty(), series.is_some());
        let is_plain = is_row_by_row && !has_series;
        let is_pulled_up =
            is_plain && tail.is_empty() && !matches!(select.distinct, Some(Distinct::Distinct | Distinct::On(_)));
        if is_grouped {
            let (window_keys, mut others) = windows.keys_and_arguments_mut();
            others.extend(series_exprs(&mut series));
            let targets = values.iter_mut().chain(window_keys).collect();
            let above = AboveGroups { targets, having: &mut having, others, first_mention };
            plan = self.group(plan, &scope, grouping, aggregates, above)?;
            plan = self.subqueries.filter(&mut self.builder, plan, having)?;
        }
        let keys = places.iter().chain(&distinct_on).filter(|_| !places.is_empty() && !distinct_on.is_empty());
        let postponed = self.postpone_series(&mut series, &mut values, keys.copied().collect()).map_err(here)?;
        let has_reader = is_pulled_up && tail.consumer == Consumer::Query;
        let recipes: Vec<_> =
            values.iter().map(|value| has_reader.then(|| self.subqueries.recipe(&self.builder, value))?).collect();
        let mut columns = self.project(&mut plan, windows, series, values)?;
        let at = start(select.select_token.0.span);
        let order = Order::of(&plan);
        let may_lose_order = order.is_through_a_join || order.has_runs;
        let has_to_be_named = is_plain || (is_row_by_row && order.has_runs && order.origin == Origin::Nothing);
        let picks_inherited = has_to_be_named
            && match &select.distinct {
                Some(Distinct::On(_)) => {
                    (places.iter().all(|place| distinct_on.contains(place)) && decides_picks(&plan, &places))
                        || !unsorted_members(&plan, &columns, columns.len(), &places).is_empty()
                }
                Some(Distinct::Distinct) => false,
                _ => tail.hands_on_order(&plan) && may_lose_order,
            };
        let may_pick_inherited = has_to_be_named
            && !matches!(select.distinct, Some(Distinct::On(_) | Distinct::Distinct))
            && tail.hands_on_list(&plan)
            && may_lose_order;
        let is_distinct = matches!(select.distinct, Some(Distinct::On(_) | Distinct::Distinct));
        let members = (self.switches.is_relaxing() && !is_distinct && tail.shows_ties())
            .then(|| unsorted_members(&plan, &columns, width, &places))
            .filter(|members| !members.is_empty());
        let before_runs =
            members.map(|members| (0..width).filter(|place| !members.contains(&columns[*place])).collect());
        if let Some(notes) = self.switches.notes() {
            notes
                .literals
                .extend(labels[..width].iter().positions(|(_, untyped)| untyped.is_some()).map(|place| (at, place)));
        }
        match &select.distinct {
            Some(Distinct::On(_)) => {
                self.note_unordered_picks(at, &plan, width, &distinct_on, &places, tail);
                plan = self.distinct_on((plan, at), &columns, width, &distinct_on, &places, tail)?;
                if let Some(postponed) = postponed {
                    self.add_postponed_series(&mut plan, &mut columns, postponed);
                }
            }
            Some(Distinct::Distinct) => {
                if let Some(hidden) = places.iter().position(|place| *place >= width) {
                    let message = "for SELECT DISTINCT, ORDER BY expressions must appear in select list";
                    return Err(blame(&tail.order[hidden].expr)(Error::new(Code::new(b"42P10"), message)));
                }
                columns.iter().try_for_each(|column| check_comparable(column.ty)).map_err(here)?;
                (plan, columns) = self.builder.group_by_value(plan, &columns, Vec::new());
            }
            _ if is_pulled_up => {
                for (column, recipe) in columns.iter_mut().zip(recipes) {
                    if let Some(recipe) = recipe {
                        *column = self.builder.keep_recipe(&mut plan, *column, recipe);
                    }
                }
                self.builder.pullable.extend(&columns);
            }
            _ => {}
        }
        let plan = self.finish(plan, &columns, width, &places, tail)?;
        self.switches.leave_select(BoundSelect {
            select,
            plan: &plan,
            scope: &scope,
            inherited: &self.builder.inherited_keys,
            identities: &self.builder.identities,
            pullable: &self.builder.pullable,
            picks_inherited,
            may_pick_inherited,
            before_runs,
            has_series,
            width,
        });
        columns.iter().zip(declared).for_each(|(column, declared)| self.declarations.set(*column, declared));
        columns.iter().zip(planned).for_each(|(column, (limit, constant))| self.note_output(*column, limit, constant));
        columns.iter().zip(text_types).for_each(|(column, ty)| self.declarations.set_text_type(*column, ty));
        self.last_aggregates = folds;
        let output = |((name, untyped), column)| Output { name, column, untyped, former_names: vec![] };
        let outputs = labels.into_iter().zip(columns).map(output).take(width).collect();
        Ok(BoundQuery { plan, outputs }.with_former_names(former_names))
    }

    fn having(&mut self, clause: Option<&ast::Expr>) -> Result<Vec<Expr>> {
        let conjuncts = self.conjuncts(clause, "HAVING")?;
        for conjunct in &conjuncts {
            let read = self.subqueries.columns_read(&conjunct.bound);
            self.scopes.current().check_computed_before_windows(&read, "HAVING").map_err(blame(conjunct.written))?;
        }
        Ok(self.filters(conjuncts, OperatorKind::Having))
    }

    /// Adds to the plan its windows, then its series, and then a column for each of the targets' values.
    fn project(
        &mut self,
        plan: &mut Plan,
        mut windows: Windows,
        mut series: Option<(Column, Series)>,
        mut values: Vec<Expr>,
    ) -> Result<Vec<Column>> {
        if !windows.is_empty() {
            let rows = self.subqueries.attach(&mut self.builder, plan.take(), windows.exprs_mut())?;
            let later = values.iter_mut().chain(series_exprs(&mut series)).chain(windows.exprs_mut());
            let read_later: Vec<_> = later.flat_map(|expr| self.subqueries.columns_read(expr)).collect();
            *plan = self.builder.windows(rows, windows, &read_later)?;
        }
        *plan = self.subqueries.attach(&mut self.builder, plan.take(), series_exprs(&mut series))?;
        if let Some((column, series)) = series {
            *plan = plan.take().series(column, series);
        }
        *plan = self.subqueries.attach(&mut self.builder, plan.take(), &mut values)?;
        Ok(self.builder.materialize(plan, values))
    }

    pub(super) fn targets(&mut self, items: &[SelectItem]) -> Result<Vec<Target>> {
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
                        _ => match column_name(expr, &self.scalars) {
                            name if self.scopes.is_numbered_parameter(&name) => fallback_column_name(expr).to_owned(),
                            name => name,
                        },
                    };
                    if let Some(notes) = self.switches.notes() {
                        notes.column_names.extend(position(expr).map(|at| (at, name.clone())));
                    }
                    targets.push(Target { name, ..unnamed });
                }
                SelectItem::ExprWithAlias { alias, .. } if alias.quote_style == Some('\'') => {
                    let message = format!("syntax error at or near \"{alias}\"");
                    return Err(Error::new(Code::SYNTAX, message).at(start(alias.span)));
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
        if let (Some(peers), Operand::Typed(value)) = (self.switches.peers(), &operand) {
            peers.note(value, expr);
        }
        let untyped = if let Operand::Untyped(untyped) = &operand { Some(untyped.clone()) } else { None };
        let value = self.typing.as_text_for_now(operand)?;
        let text_type = self.text_type_within(value.ty(), expr);
        let (casts, wording) =
            if self.may_be_key_of_sets() { (self.casts_around(expr), Wording::of(expr)) } else { Default::default() };
        Ok(Target {
            name: String::new(),
            value,
            untyped,
            declared: self.declared_type(expr),
            limit: self.planned_limit(expr),
            text_type,
            casts,
            wording,
            former_names: vec![],
        })
    }

    fn expand(&mut self, star: &SelectItem) -> Result<Vec<Target>> {
        let (columns, former, options) = match star {
            SelectItem::Wildcard(options) => {
                let scope = &self.scopes.current().scope;
                if scope.relations.is_empty() && scope.columns.is_empty() {
                    return Err(Error::new(Code::SYNTAX, "SELECT * with no tables specified is not valid"));
                }
                scope.relations.iter().for_each(|relation| self.reporter.note_whole(&relation.stored));
                (scope.columns.clone(), scope.former.clone(), options)
            }
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), options) => {
                let path: Vec<_> = name.0.iter().filter_map(ast::ObjectNamePart::as_ident).cloned().collect();
                self.switches.note_relation(&path, &self.scopes);
                self.switches.note_star(start(options.wildcard_token.0.span), &path, &self.scopes);
                self.reporter.note_whole(&self.scopes.relation(&path)?.stored);
                (self.scopes.qualified(&path)?.clone(), self.scopes.relation(&path)?.former.clone(), options)
            }
            _ => return Err(Error::unsupported("this kind of select item")),
        };
        if let Some(notes) = self.switches.notes() {
            let scope = &self.scopes.current().scope;
            let named = |(name, value): &(String, Expr)| {
                Some(format!("{} AS {}", scope.spelled_apart(value, &notes.new_names)?, crate::quote(name)))
            };
            let list = columns.iter().map(named).collect::<Option<Vec<_>>>().filter(|list| !list.is_empty());
            notes.stars.extend(star_position(star).zip(list.map(|list| list.join(", "))));
        }
        columns.iter().for_each(|(_, value)| self.scopes.mention(value, start(options.wildcard_token.0.span)));
        let is_bare = matches!(star, SelectItem::Wildcard(_));
        let declared = if is_bare { Declarations::of_bare } else { Declarations::of };
        let text_type = if is_bare { Declarations::text_type_of_bare } else { Declarations::text_type };
        let target = |(name, value)| Target {
            declared: declared(&self.declarations, &value),
            limit: self.limit_from_below(&value, declared(&self.declarations, &value)),
            text_type: text_type(&self.declarations, &value),
            former_names: former_names::of_value(&former, &value),
            ..Target::new(name, value)
        };
        Ok(columns.into_iter().map(target).collect())
    }
}

fn series_exprs(series: &mut Option<(Column, Series)>) -> impl Iterator<Item = &mut Expr> {
    series.iter_mut().flat_map(|(_, Series { start, stop, step, .. })| [start, stop, step])
}

/// Refuses the clauses that we lack. Gives its `GROUP BY`.
fn check_clauses(select: &ast::Select) -> Result<&[ast::Expr]> {
    let foreign = select.top.is_some()
        || select.prewhere.is_some()
        || select.qualify.is_some()
        || !(select.lateral_views.is_empty() && select.connect_by.is_empty())
        || !(select.cluster_by.is_empty() && select.distribute_by.is_empty() && select.sort_by.is_empty());
    match &select.group_by {
        _ if foreign => Err(Error::new(Code::SYNTAX, "syntax error: the query has a clause that PostgreSQL lacks")),
        _ if select.into.is_some() => Err(Error::unsupported("SELECT INTO")),
        GroupByExpr::Expressions(items, modifiers) if modifiers.is_empty() => Ok(items),
        _ => Err(Error::unsupported("this form of GROUP BY")),
    }
}
