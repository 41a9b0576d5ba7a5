//! `FROM` and `WHERE`.

use algebra::{JoinKind, Plan, Source};
use exact::{Code, Column, Error, Expr, Function, Result, Type};
use itertools::Itertools;
use sqlparser::ast::{self, BinaryOperator, JoinConstraint, JoinOperator, TableFactor};

use super::Binder;
use super::character::{TextType, comparable};
use super::declared::Declarations;
use super::marks::MarkedJoin;
use super::naming::{item_position, operands_of, source_position};
use super::query::{BoundQuery, rename};
use super::relax::{Conjunct, InnerJoin, KeyEqualities, key_equalities, movable};
use super::scope::{Clause, Columns, JOIN_CONDITIONS, Scope, find, pad};
use super::series::GENERATE_SERIES;
use super::sets::{returns_parts, returns_records};
use super::typing::{Typing, common_type};
use crate::build::decorrelate::{Decorrelator, depends};
use crate::build::inherit::{Order, nested_loop_side};
use crate::limits::{MAX_RELATIONS, too_complex};
use crate::seal::is_sealed;
use crate::syntax::answer_name;
use crate::{AsStored, Name, OperatorKind};

/// The side of a join whose rows are kept when they have no match.
#[derive(Clone, Copy, PartialEq)]
enum Preserved {
    Neither,
    Left,
    Right,
    Both,
}

/// What becomes of the other conjuncts of an inner join that `WHY NOT` relaxes. They move to `WHERE`, which matters
/// only if an outer join on the way may pad the rows.
struct MovedConjuncts<'c> {
    padded: bool,
    to_where: &'c mut Vec<Expr>,
}

impl MovedConjuncts<'_> {
    fn further(&mut self, padded: bool) -> MovedConjuncts<'_> {
        MovedConjuncts { padded: self.padded || padded, to_where: self.to_where }
    }
}

impl Binder<'_> {
    /// The product of the `items` of `FROM`, as far as it passes `WHERE` and the `conditions` that have moved there.
    pub(super) fn filtered_sources(
        &mut self,
        select: &ast::Select,
        items: Vec<Plan>,
        mut conditions: Vec<Expr>,
    ) -> Result<Plan> {
        let first_mention = self.scopes.mentions.len();
        let mut conjuncts =
            self.in_clause(Clause::Row("WHERE"), |binder| binder.conjuncts(select.selection.as_ref(), "WHERE"))?;
        self.scopes.mark_before_grouping(first_mention);

        let mut items = items.into_iter();
        let mut plan = items.next().unwrap_or_else(Plan::unit);
        let written = Vec::from_iter(conjuncts.iter().map(|conjunct| conjunct.bound.clone()));
        for item in select.from.iter().skip(1) {
            let right = items.next().expect("each item has a plan");
            let right = self.in_its_order(&plan, (right, &item.relation), &written);
            let position = source_position(&item.relation);
            if self.marking.is_some() {
                let keys = key_equalities(&mut conjuncts, &plan, &right, items.as_slice(), &self.subqueries);
                let (conditions, scope) = (KeyEqualities::Written(keys), &Scope::default());
                let on = self.marked_conditions(MarkedJoin { sides: [&plan, &right], position, conditions, scope });
                plan = self.whole_join(plan, Preserved::Neither, right, on)?;
                continue;
            }
            let keys = self.switches.take_keys(&mut conjuncts, &plan, &right, items.as_slice(), &self.subqueries);
            let join = InnerJoin { left: plan, right, item: &item.relation, keys };
            (plan, _) = self.switches.inner_join(&mut self.builder, join, &mut [])?;
        }
        conditions.extend(self.filters(conjuncts, OperatorKind::Where));
        let plan = self.subqueries.filter(&mut self.builder, plan, conditions)?;
        self.subqueries.recompute_for_kept_rows(&mut self.builder, plan)
    }

    /// The items that commas part in a `FROM`, and their names. Conjuncts that move to `WHERE` join the `conditions`.
    pub(super) fn listed_sources(
        &mut self,
        from: &[ast::TableWithJoins],
        conditions: &mut Vec<Expr>,
    ) -> Result<(Vec<Plan>, Scope)> {
        let mut items = Vec::new();
        let mut scope = Scope::default();
        self.scopes.enter(Scope::default(), Clause::Row("FROM"));
        for item in from {
            self.scopes.enter(scope, Clause::Lateral);
            let (mut plan, mut names) =
                self.joined(item, MovedConjuncts { padded: !items.is_empty(), to_where: conditions })?;
            if let Some(notes) = self.switches.notes().filter(|_| !items.is_empty()) {
                notes.after_commas.extend(names.relations.iter().map(|relation| relation.name.position));
                // The comma may become a left join, but that is made only after the select list has been bound.
                pad(&mut names.relations, &mut plan, &[], &mut self.builder);
            }
            scope = self.scopes.leave().scope;
            scope.append(names)?;
            items.push(plan);
        }
        self.scopes.leave();
        Ok((items, scope))
    }

    pub(super) fn conjuncts<'q>(&mut self, clause: Option<&'q ast::Expr>, name: &str) -> Result<Vec<Conjunct<'q>>> {
        let conjuncts = clause.into_iter().flat_map(|clause| operands_of(clause, &BinaryOperator::And));
        conjuncts.map(|written| self.conjunct(written, name)).collect()
    }

    fn joined(&mut self, item: &ast::TableWithJoins, mut moved: MovedConjuncts) -> Result<(Plan, Scope)> {
        let pads_left = |joins: &[ast::Join]| {
            use JoinOperator::{FullOuter, Right, RightOuter};
            joins.iter().any(|join| matches!(join.join_operator, Right(_) | RightOuter(_) | FullOuter(_)))
        };
        let is_first = !moved.padded;
        let (mut plan, mut scope) = self.source(&item.relation, moved.further(pads_left(&item.joins)))?;
        if let Some(notes) = self.switches.notes().filter(|_| is_first && Order::of(&plan).shows()) {
            notes.ordered_items.extend(item_position(&item.relation));
        }
        for (index, join) in item.joins.iter().enumerate() {
            self.scopes.enter(scope, Clause::Lateral);
            let right = self.source(&join.relation, moved.further(true))?;
            let (left, moved) = ((plan, self.scopes.leave().scope), moved.further(pads_left(&item.joins[index..])));
            (plan, scope) = self.without_lateral(|binder| binder.join(left, join, right, moved))?;
        }
        Ok((plan, scope))
    }

    pub(super) fn count_relation(&mut self) -> Result<()> {
        self.complexity.relations += 1;
        if self.complexity.relations > MAX_RELATIONS {
            Err(too_complex("tables and subqueries", MAX_RELATIONS))
        } else {
            Ok(())
        }
    }

    fn source(&mut self, source: &TableFactor, moved: MovedConjuncts) -> Result<(Plan, Scope)> {
        self.count_relation()?;
        let (mut is_scalar, mut primary_key, mut stored) = (false, None, Vec::new());
        let (mut former, mut row) = (Columns::new(), None);
        let (plan, name, mut columns, alias) = match source {
            TableFactor::Table { name: written, alias, args: None, sample: None, .. } => {
                let name = Name::of_relation(written);
                let named_by_with = self.copy_of_cte(&name, written.0.len() == 1)?;
                let is_stored = named_by_with.is_none();
                let (plan, columns) = match named_by_with {
                    Some(rows) => {
                        let columns = rows.columns();
                        former = rows.former();
                        (rows.plan, columns)
                    }
                    None => self.scan(&name)?,
                };
                primary_key = self.relations.primary_key(&name.text).filter(|_| is_stored);
                if is_stored {
                    stored = self.reporter.note_scan(&name.text, &columns);
                    former = self.former_in_scan(&name.text, self.table(&name)?, &plan, &columns);
                    self.scopes.scanned_former.extend(former.iter().cloned());
                }
                if is_stored && alias.is_none() {
                    let mut scope = Scope::of_named(&name, columns).with_former(former);
                    (scope.relations[0].primary_key, scope.relations[0].stored) = (primary_key, stored);
                    return Ok((plan, scope));
                }
                (plan, Some(name), columns, alias)
            }
            TableFactor::Table { name: function, alias, .. } if let Some(name) = answer_name(source) => {
                let name = name?;
                let (plan, columns) = self.scan(&name)?;
                (plan, function.0.last().and_then(ast::ObjectNamePart::as_ident).map(Name::of), columns, alias)
            }
            TableFactor::Derived { subquery, alias, .. } if let Some((stored, item)) = AsStored::of(subquery) => {
                self.complexity.relations -= 1;
                let (mut plan, scope) = self.source(item, moved)?;
                let columns = self.as_stored(&mut plan, &scope.columns, &stored)?;
                row = scope.relations.into_iter().next().and_then(|relation| relation.row);
                let name = if let TableFactor::Table { name, .. } = item { name.0.last() } else { None };
                (plan, name.and_then(ast::ObjectNamePart::as_ident).map(Name::of), columns, alias)
            }
            TableFactor::Derived { lateral, subquery, alias, sample: None } => {
                let rows = |binder: &mut Self| binder.rows_in_from(subquery);
                let bind = |binder: &mut Self| if is_sealed(subquery) { binder.sealed(rows) } else { rows(binder) };
                let (rows, columns, own) =
                    if *lateral { self.without_marks(bind)? } else { self.without_lateral(bind)? };
                // A definition's columns have the names that it gives them.
                (former, row) = (if is_sealed(subquery) || own.is_some() { vec![] } else { rows.former() }, own);
                self.subquery_outputs.extend(rows.outputs.iter().map(|output| output.column));
                (rows.plan, None, columns, alias)
            }
            TableFactor::NestedJoin { table_with_joins, alias: None } => return self.joined(table_with_joins, moved),
            TableFactor::NestedJoin { table_with_joins, alias } => {
                // The alias hides the joined tables from WHERE, so conjuncts move only as far as the parenthesis.
                let mut conditions = Vec::new();
                let (plan, scope) =
                    self.joined(table_with_joins, MovedConjuncts { padded: false, to_where: &mut conditions })?;
                stored = Vec::from_iter(scope.relations.iter().flat_map(|relation| &relation.stored).cloned());
                former = scope.former;
                (self.subqueries.filter(&mut self.builder, plan, conditions)?, None, scope.columns, alias)
            }
            TableFactor::Table {
                name,
                args: Some(ast::TableFunctionArgs { args, .. }),
                with_ordinality: false,
                alias,
                ..
            }
            | TableFactor::Function { name, args, with_ordinality: false, alias, .. }
                if super::inline::has_definitions(args) =>
            {
                let (plan, columns) = self.inlined_in_from(args, alias.as_ref())?;
                is_scalar = columns.len() == 1;
                (plan, name.0.last().and_then(ast::ObjectNamePart::as_ident).map(Name::of), columns, alias)
            }
            TableFactor::Table {
                name,
                args: Some(ast::TableFunctionArgs { args, .. }),
                with_ordinality,
                alias,
                ..
            }
            | TableFactor::Function { name, args, with_ordinality, alias, .. } => {
                let mut name = Name::of_relation(name);
                name.text = name.text.trim_start_matches("pg_catalog.").to_owned();
                let (plan, columns) = match &*name.text {
                    GENERATE_SERIES => self.series_in_from(args, *with_ordinality, alias.as_ref())?,
                    own if returns_parts(own) => self.parts_in_from(own, args, *with_ordinality, alias.as_ref())?,
                    other => return Err(Error::unsupported(format_args!("function {other} in FROM")).at(name.position)),
                };
                is_scalar = columns.len() == 1 && !returns_records(&name.text);
                (plan, Some(name), columns, alias)
            }
            _ => return Err(Error::unsupported("this kind of item in FROM")),
        };
        if let Some(alias) = alias {
            rename(columns.iter_mut().map(|(name, _)| name), alias)?;
            if !alias.columns.is_empty() {
                self.reporter.note_whole(&stored);
                former.retain(|(_, value)| columns.iter().take(alias.columns.len()).all(|(_, own)| own != value));
            }
        }
        let mut scope =
            Scope::of(alias.as_ref().map(|alias| Name::of(&alias.name)).or(name), columns).with_former(former);
        if let Some(relation) = scope.relations.first_mut() {
            (relation.is_scalar, relation.primary_key, relation.stored) = (is_scalar, primary_key, stored);
            relation.row = row;
        }
        Ok((plan, scope))
    }

    /// The rows of the query that a `WITH` gives this name, if there is one. It has no schema.
    fn copy_of_cte(&mut self, name: &Name, is_bare: bool) -> Result<Option<BoundQuery>> {
        if is_bare { self.cte(&name.text).map_err(|error| error.at(name.position)) } else { Ok(None) }
    }

    /// The rows of a table, a capture or a system view.
    pub(super) fn scan(&mut self, name: &Name) -> Result<(Plan, Columns)> {
        self.volatility.check_read_of(name)?;
        let (scanned, columns) = self.columns_of(name)?;
        if let Some(shown) = self.relations.shown(&name.text) {
            return self.scan_as_shown(&name.text, &scanned, shown);
        }
        let order = self.relations.order(&name.text);
        Ok((self.builder.scan(Source::Named(name.text.clone()), scanned, order), columns))
    }

    /// A new column for each of a relation's, and their names.
    pub(super) fn columns_of(&mut self, name: &Name) -> Result<(Vec<Column>, Columns)> {
        let table = self.table(name)?;
        let (mut scanned, mut named) = (Vec::new(), Columns::new());
        for (position, own) in table.columns.iter().enumerate() {
            let column = self.builder.column(own.ty);
            let declared = self.relations.declared(&name.text, position);
            self.declarations.set(column, declared);
            self.declarations.set_text_type(column, TextType::of(own, declared.and_then(|it| it.max_chars)));
            scanned.push(column);
            named.push((own.name.clone(), column.into()));
        }
        Ok((scanned, named))
    }

    fn join(
        &mut self,
        left: (Plan, Scope),
        join: &ast::Join,
        right: (Plan, Scope),
        moved: MovedConjuncts,
    ) -> Result<(Plan, Scope)> {
        let ((mut left, mut scope), (mut right, mut right_scope)) = (left, right);
        let ((kept, constraint), first_of_right) = (kind_of(join)?, scope.relations.len());
        let mut from_right = Vec::new();
        let (keys, others) = match constraint {
            Some(JoinConstraint::On(condition)) => {
                scope.append(right_scope)?;
                self.scopes.enter(scope, JOIN_CONDITIONS);
                let mut others = self.conjuncts(Some(condition), "JOIN/ON")?;
                scope = self.scopes.leave().scope;
                (self.switches.take_keys(&mut others, &left, &right, &[], &self.subqueries), others)
            }
            _ => {
                let names = merged_names(constraint, &scope, &right_scope);
                for side in [&mut scope, &mut right_scope] {
                    names.iter().for_each(|name| side.call_by_former_name(name));
                    self.reporter.note_merged(side, &names, constraint == Some(&JoinConstraint::Natural));
                }
                let on;
                (on, from_right) =
                    merge(&mut scope, right_scope, &names, kept, &mut self.declarations, &mut self.typing)?;
                (KeyEqualities::Using(names.into_iter().map(|name| name.text).collect(), on), Vec::new())
            }
        };
        let position = source_position(&join.relation);
        let on = match &keys {
            KeyEqualities::Written(keys) => keys.iter().chain(&others).map(|conjunct| conjunct.bound.clone()).collect(),
            KeyEqualities::Using(_, on) => on.clone(),
        };
        let (of_left, of_right) = scope.relations.split_at_mut(first_of_right);
        match kept {
            Preserved::Neither | Preserved::Left => right = self.in_its_order(&left, (right, &join.relation), &on),
            Preserved::Right => {
                if Order::of(&left).has_runs {
                    left = nested_loop_side(&right, left, &on);
                }
                pad(of_left, &mut left, &on, &mut self.builder);
            }
            Preserved::Both => {
                if Order::of(&right).has_runs {
                    right = self.in_its_order(&left, (right, &join.relation), &on);
                }
                pad(of_left, &mut left, &[], &mut self.builder);
            }
        }
        if matches!(kept, Preserved::Left | Preserved::Both) {
            pad(of_right, &mut right, if kept == Preserved::Left { &on } else { &[] }, &mut self.builder);
        }
        if self.marking.is_some() {
            let conditions = if others.is_empty() { keys } else { KeyEqualities::Written(others) };
            let sides = if kept == Preserved::Right { [&right, &left] } else { [&left, &right] };
            let on = self.marked_conditions(MarkedJoin { sides, position, conditions, scope: &scope });
            return Ok((self.whole_join(left, kept, right, on)?, scope));
        } else if kept != Preserved::Neither {
            return Ok((self.whole_join(left, kept, right, on)?, scope));
        }
        let join = InnerJoin { left, right, item: &join.relation, keys };
        let (plan, switch) =
            self.switches.inner_join(&mut self.builder, join, &mut scope.relations[first_of_right..])?;
        // A relaxed join is a left one, which shows its left side.
        for ((place, of_left), switch) in from_right.into_iter().cartesian_product(&switch) {
            let value = &mut scope.columns[place].1;
            *value = Expr::call(Function::Case, vec![switch.clone(), of_left, value.clone()])?;
        }
        let mut conditions = self.switches.droppable(others, OperatorKind::Where);
        if let Some(switch) = switch.filter(|_| moved.padded) {
            let in_where: Vec<_>;
            (conditions, in_where) = conditions.into_iter().map(|condition| movable(condition, &switch)).unzip();
            moved.to_where.extend(in_where);
        }
        Ok((self.subqueries.filter(&mut self.builder, plan, conditions)?, scope))
    }

    /// The right side of a join with these conditions, whose order the join hands on if PostgreSQL's must.
    fn in_its_order(&mut self, left: &Plan, (right, item): (Plan, &TableFactor), conditions: &[Expr]) -> Plan {
        let right = nested_loop_side(left, right, conditions);
        if let Some(notes) = self.switches.notes().filter(|_| Order::of(&right).is_nested) {
            notes.ordered_items.extend(item_position(item));
        }
        right
    }

    /// A join that tests all its conditions itself.
    fn whole_join(&mut self, mut left: Plan, kept: Preserved, mut right: Plan, mut on: Vec<Expr>) -> Result<Plan> {
        if matches!(kept, Preserved::Right | Preserved::Both) && depends(&right, &left.columns()) {
            let message = "the combining JOIN type must be INNER or LEFT for a LATERAL reference";
            return Err(Error::new(Code::new(b"42P10"), message));
        } else if kept == Preserved::Right {
            std::mem::swap(&mut left, &mut right);
        }
        for padded in [(kept != Preserved::Neither).then_some(&right), (kept == Preserved::Both).then_some(&left)]
            .into_iter()
            .flatten()
        {
            self.check_is_not_recursive(padded, "within an outer join")?;
        }
        if let Some(folded) = &mut self.folded_cases {
            [&right].into_iter().chain((kept == Preserved::Both).then_some(&left)).for_each(|side| folded.pad(side));
        }
        self.subqueries.attach_to_sides(&mut self.builder, &mut left, &mut right, &mut on)?;
        match kept {
            Preserved::Both if depends(&right, &left.columns()) => {
                Err(Error::unsupported("a subquery that reads both sides of a FULL JOIN"))
            }
            Preserved::Both => Ok(left.join(JoinKind::Full, right, on)),
            Preserved::Neither => Decorrelator::new(&mut self.builder).dependent_join(left, JoinKind::Inner, right, on),
            _ => Decorrelator::new(&mut self.builder).dependent_join(left, JoinKind::Left, right, on),
        }
    }
}

/// A cross join has no constraint.
fn kind_of(join: &ast::Join) -> Result<(Preserved, Option<&JoinConstraint>)> {
    let (kept, constraint) = match &join.join_operator {
        JoinOperator::CrossJoin(JoinConstraint::None) => return Ok((Preserved::Neither, None)),
        JoinOperator::Join(constraint) | JoinOperator::Inner(constraint) => (Preserved::Neither, constraint),
        JoinOperator::Left(constraint) | JoinOperator::LeftOuter(constraint) => (Preserved::Left, constraint),
        JoinOperator::Right(constraint) | JoinOperator::RightOuter(constraint) => (Preserved::Right, constraint),
        JoinOperator::FullOuter(constraint) => (Preserved::Both, constraint),
        _ => return Err(Error::unsupported("this kind of join")),
    };
    if *constraint == JoinConstraint::None {
        let error = Error::new(Code::SYNTAX, "syntax error: JOIN needs ON or USING");
        let position = source_position(&join.relation);
        return Err(Error { position, ..error.with_hint("For every pair of rows, write CROSS JOIN.") });
    }
    Ok((kept, Some(constraint)))
}

/// The columns that `USING` lists or `NATURAL` implies.
fn merged_names(constraint: Option<&JoinConstraint>, left: &Scope, right: &Scope) -> Vec<Name> {
    match constraint {
        Some(JoinConstraint::Using(names)) => names.iter().map(Name::of_relation).collect(),
        Some(JoinConstraint::Natural) => {
            let shared = left.columns.iter().filter(|(name, _)| right.columns.iter().any(|(other, _)| other == name));
            shared.map(|(name, _)| Name { text: name.clone(), position: 1 }).collect()
        }
        _ => Vec::new(),
    }
}

/// The merged columns of an inner join that show its right side: each one's place, and its value on the left.
type FromRight = Vec<(usize, Expr)>;

/// Joins two scopes as `USING (names)` does, and gives its conditions.
fn merge(
    left: &mut Scope,
    mut right: Scope,
    names: &[Name],
    kept: Preserved,
    declarations: &mut Declarations,
    typing: &mut Typing,
) -> Result<(Vec<Expr>, FromRight)> {
    let dates = typing.dates;
    let (mut merged, mut on, mut from_right) = (Columns::new(), Vec::new(), FromRight::new());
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
            let [of_left, of_right] = [&left, &right].map(|side| declarations.text_type_of_bare(side));
            let sides = comparable([(left.clone().into(), of_left), (right.clone().into(), of_right)])?;
            on.push(typing.apply(Function::Equal, sides)?);
            // Of 1 and 1.00, PostgreSQL's inner join shows the side that needs no cast, nor a limit lifted.
            let [is_left_plain, is_right_plain] =
                [&left, &right].map(|side| side.ty().is_numeric() && declarations.of_bare(side).is_none());
            let limits = [&left, &right].map(|side| declarations.of_bare(side));
            if limits[0] != limits[1] || (limits[0].is_none() && of_left != of_right) {
                let columns = [left.columns(), right.columns()].into_iter().flatten();
                declarations.lifted.extend(columns.map(|column| (column, of_left)));
            }
            let value = match kept {
                Preserved::Both => return dates.call(Function::Coalesce, vec![left, right]),
                Preserved::Right => right,
                Preserved::Neither if ty.is_numeric() && is_right_plain && !is_left_plain => {
                    from_right.push((on.len() - 1, left));
                    return right.cast(Type::Numeric);
                }
                Preserved::Neither
                    if right.ty() == Type::BPCHAR && left.ty().is_character() && left.ty() != right.ty() =>
                {
                    from_right.push((on.len() - 1, left));
                    return Ok(right);
                }
                _ => left,
            };
            let ty = if ty.is_numeric() { value.ty().as_numeric() } else { ty };
            dates.cast(value, ty)
        };
        merged.push((name.text.clone(), pair().map_err(|error: Error| error.at(name.position))?));
    }
    left.append(right)?;
    left.columns.splice(..0, merged);
    Ok((on, from_right))
}
