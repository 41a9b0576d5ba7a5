//! The list of a `SELECT`, and its groups.
//!
//! An aggregate, a call over a window and a function that returns a set each become one more column of the rows that `FROM`
//! gives. The list is then computed from each row alone. Those rows are kept only for a window.

use std::collections::HashMap;

use exact::{Code, Error, Result, Value};
use sqlparser::ast::{self, Expr, GroupByExpr, SelectItem};

use super::aggregate::{Accumulated, Aggregate, Window};
use super::arrays::Set;
use super::call::function_name;
use super::join::{Joins, Sink};
use super::order::output_place;
use super::{Column, Compiler, Frame, Relation, Row, Scalar, Scope, evaluate_all, in_star_order, key_of, push_row};
use crate::limits;
use crate::types::PgType;

/// A value that is no function of one row.
pub(super) enum Derived {
    Aggregate(Aggregate),
    Window(Window),
    Set(Set),
}

/// A `SELECT` before it is sorted.
pub(super) struct Selected {
    /// Its columns are those of the list, and then those of the keys that are not among them.
    pub relation: Relation,
    /// The count of the former.
    pub width: usize,
    /// Of each key.
    pub places: Vec<usize>,
    /// The items that have effects, which only the rows within a `LIMIT` may have. If there are any, each row is followed by the
    /// one from which they are to be computed.
    pub deferred: Vec<(usize, Scalar)>,
}

struct Output {
    name: String,
    value: Scalar,
    has_effect: bool,
}

impl Compiler {
    /// `keys` are those of `ORDER BY` and `DISTINCT ON`.
    pub(super) fn select(&self, select: &ast::Select, keys: &[&Expr], outer: Option<&Scope>) -> Result<Selected> {
        let from = self.joined(&select.from, select.selection.as_ref(), outer)?;
        let scope = Scope::new(from.columns.clone(), outer);
        let (mut outputs, reads_of_outputs): (Vec<_>, Vec<_>) =
            self.outputs(&select.projection, &scope)?.into_iter().unzip();
        let names: Vec<_> = outputs.iter().map(|output| output.name.clone()).collect();
        let mut places = vec![];
        for key in keys {
            places.push(output_place(key, &names)?.unwrap_or(outputs.len()));
            if places.last() == Some(&outputs.len()) {
                outputs.push(Output { name: String::new(), value: self.scalar(key, &scope)?, has_effect: false });
            }
        }
        let having = select.having.as_ref().map(|having| self.condition(having, &scope)).transpose()?;
        let GroupByExpr::Expressions(written_keys, _) = &select.group_by else {
            return Err(Error::unsupported("GROUP BY ALL"));
        };
        if written_keys.iter().any(|key| matches!(key, Expr::Cube(_) | Expr::Rollup(_) | Expr::GroupingSets(_))) {
            return Err(Error::unsupported("a grouping set on pg_catalog"));
        }
        let (read, mut grouped, mut group_by) = (scope.reads.borrow().clone(), vec![], vec![]);
        for key in written_keys {
            let (key, reads) = match (scope.watching(|| self.scalar(key, &scope)), output_place(key, &names)?) {
                (Ok(input), _) if !input.0.is_constant => input,
                (_, Some(place)) => (outputs[place].value.clone(), reads_of_outputs[place].clone()),
                (other, None) => other?,
            };
            group_by.push(key);
            grouped.extend(reads.into_iter().flatten());
        }
        let deriving = Deriving { from, derived: scope.derived.take(), group_by, having };
        if deriving.has_groups() {
            check_grouped(&scope.columns, read.into_iter().flatten(), &grouped)?;
        }
        let mut deferred = vec![];
        for (place, Output { value, has_effect, .. }) in outputs.iter_mut().enumerate() {
            if *has_effect && !places.contains(&place) && select.distinct != Some(ast::Distinct::Distinct) {
                deferred.push((place, std::mem::replace(value, Scalar::constant(value.ty, Value::Null))));
            }
        }
        let columns = outputs.iter().map(|output| Column::new(&output.name, output.value.ty)).collect();
        let values: Vec<_> = outputs.into_iter().map(|output| output.value).collect();
        let keeps_input = !deferred.is_empty();
        let relation = Relation::new(columns, move |outer| {
            let mut rows = vec![];
            deriving.for_each(outer, &mut |row| {
                let mut output = evaluate_all(&values, &Frame { row, outer })?;
                output.extend_from_slice(if keeps_input { row } else { &[] });
                push_row(&mut rows, output)
            })?;
            Ok(rows)
        });
        Ok(Selected { relation, width: names.len(), places, deferred })
    }

    /// Each with the columns that it names.
    fn outputs(&self, items: &[SelectItem], scope: &Scope) -> Result<Vec<(Output, Vec<Option<usize>>)>> {
        let mut outputs = vec![];
        for item in items {
            limits::check_width(outputs.len())?;
            let table = match item {
                SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
                    let effects_before = self.effects.get();
                    let (value, reads) = scope.watching(|| self.scalar(expr, scope))?;
                    let name = match item {
                        SelectItem::ExprWithAlias { alias, .. } => alias.value.clone(),
                        _ => self.own_name(expr).unwrap_or_else(|| fallback_name(expr).to_owned()),
                    };
                    outputs.push((Output { name, value, has_effect: self.effects.get() > effects_before }, reads));
                    continue;
                }
                SelectItem::QualifiedWildcard(ast::SelectItemQualifiedWildcardKind::ObjectName(table), _) => {
                    Some(function_name(table))
                }
                SelectItem::Wildcard(_) => None,
                _ => return Err(Error::unsupported("this kind of item in a select list")),
            };
            let columns = &scope.columns;
            let places: Vec<_> = match &table {
                Some(table) => (0..columns.len()).filter(|place| columns[*place].table == *table).collect(),
                None => in_star_order(columns).into_iter().filter(|place| !columns[*place].is_merged).collect(),
            };
            if let Some(table) = table.filter(|_| places.is_empty()) {
                return Err(Error::new(
                    Code::UNKNOWN_RELATION,
                    format!("missing FROM-clause entry for table \"{table}\""),
                ));
            }
            outputs.extend(places.into_iter().map(|place| {
                let Column { name, ty, .. } = columns[place].clone();
                (Output { name, value: Scalar::column(ty, place), has_effect: false }, vec![Some(place)])
            }));
        }
        Ok(outputs)
    }

    /// The name that a compiled expression gives its column, and that survives a cast.
    fn own_name(&self, expr: &Expr) -> Option<String> {
        match expr {
            Expr::Array(_) => Some("array".to_owned()),
            Expr::Subquery(query) => self.subquery_names.borrow().get(&&raw const **query).cloned(),
            Expr::Nested(inner)
            | Expr::Cast { expr: inner, .. }
            | Expr::Collate { expr: inner, .. }
            | Expr::Case { else_result: Some(inner), .. } => self.own_name(inner),
            Expr::CompoundFieldAccess { root, access_chain } => {
                let mut fields = access_chain
                    .iter()
                    .filter_map(|link| if let ast::AccessExpr::Dot(field) = link { Some(field) } else { None });
                self.own_name(fields.next_back().unwrap_or(root))
            }
            other => language::own_column_name(other),
        }
    }

    /// Absent for an ordinary function. The scope had so many `reads_before` the inputs were compiled.
    pub(super) fn derived(
        &self,
        call: &ast::Function,
        inputs: &[Scalar],
        scope: &Scope,
        reads_before: usize,
    ) -> Result<Option<Scalar>> {
        let name = function_name(&call.name);
        let (ty, derived) = match (&call.over, self.aggregate(&name, call, inputs, scope)?) {
            (Some(over), aggregate) => {
                self.window(&name, aggregate, over, scope).map(|it| (it.ty, Derived::Window(it)))?
            }
            (None, Some(aggregate)) => {
                let reads = &mut scope.reads.borrow_mut()[reads_before..];
                if !reads.is_empty() && reads.iter().all(Option::is_none) {
                    return Err(Error::unsupported("an aggregate of an outer query's columns on pg_catalog"));
                }
                // What it reads need not be grouped.
                reads.fill(None);
                (aggregate.ty, Derived::Aggregate(aggregate))
            }
            (None, None) => match self.set(&name, inputs)? {
                Some(set) => (set.ty, Derived::Set(set)),
                None => return Ok(None),
            },
        };
        let place = scope.columns.len() + scope.derived.borrow().len();
        scope.derived.borrow_mut().push(derived);
        // Outside a select list, nothing gives the rows such a column.
        let misplaced = Error::new(Code::GROUPING, format!("{name} is not allowed here"));
        Ok(Some(Scalar::new(ty, move |frame| frame.row.get(place).cloned().ok_or_else(|| misplaced.clone()))))
    }
}

fn fallback_name(expr: &Expr) -> &'static str {
    match language::unparenthesized(expr) {
        Expr::Cast { data_type, .. } if let Ok(ty) = PgType::declared(data_type) => ty.member().unwrap_or(ty).name(),
        other => language::fallback_column_name(other),
    }
}

/// Fails if a column is read that no key names. An `oid` is its table's primary key, and so stands for all its columns.
fn check_grouped(columns: &[Column], mut read: impl Iterator<Item = usize>, grouped: &[usize]) -> Result<()> {
    let fixes = |key: usize, place: usize| {
        key == place || (columns[key].name == "oid" && columns[key].table == columns[place].table)
    };
    let Some(loose) = read.find(|place| !grouped.iter().any(|key| fixes(*key, *place))) else { return Ok(()) };
    let name = &columns[loose].name;
    let message = format!("column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate function");
    Err(Error::new(Code::GROUPING, message))
}

/// What comes before the select list.
struct Deriving {
    from: Joins,
    derived: Vec<Derived>,
    group_by: Vec<Scalar>,
    having: Option<Scalar>,
}

impl Deriving {
    /// Each after the place of its column.
    fn placed(&self) -> impl Iterator<Item = (usize, &Derived)> {
        (self.from.columns.len()..).zip(&self.derived)
    }

    fn aggregates(&self) -> impl Iterator<Item = (usize, &Aggregate)> {
        self.placed().filter_map(|(place, it)| if let Derived::Aggregate(it) = it { Some((place, it)) } else { None })
    }

    fn has_groups(&self) -> bool {
        !self.group_by.is_empty() || self.having.is_some() || self.aggregates().next().is_some()
    }

    /// With room for what is derived.
    fn widened(&self, row: &[Value]) -> Row {
        row.iter()
            .cloned()
            .chain(std::iter::repeat(Value::Null))
            .take(self.from.columns.len() + self.derived.len())
            .collect()
    }

    fn for_each(&self, outer: Option<&Frame>, sink: Sink) -> Result<()> {
        let rows = if self.has_groups() { Deriving::for_each_group } else { Deriving::for_each_joined };
        if !self.derived.iter().any(|derived| matches!(derived, Derived::Window(_))) {
            return rows(self, outer, &mut |row| self.expand(row, outer, sink));
        }
        let mut all = vec![];
        rows(self, outer, &mut |row| push_row(&mut all, self.widened(row)))?;
        for (place, derived) in self.placed() {
            if let Derived::Window(window) = derived {
                window.fill(&mut all, place, outer)?;
            }
        }
        all.into_iter().try_for_each(|row| self.expand(&row, outer, sink))
    }

    fn for_each_joined(&self, outer: Option<&Frame>, sink: Sink) -> Result<()> {
        self.from.for_each(outer, sink)
    }

    /// The first row of each group stands for it.
    fn for_each_group(&self, outer: Option<&Frame>, sink: Sink) -> Result<()> {
        let new = |row: &[Value]| (self.widened(row), self.aggregates().map(|_| Accumulated::default()).collect());
        let mut groups: Vec<(Row, Vec<_>)> = vec![];
        let mut numbers = HashMap::new();
        self.from.for_each(outer, &mut |row| {
            let frame = Frame { row, outer };
            let number = *numbers.entry(key_of(&evaluate_all(&self.group_by, &frame)?)).or_insert(groups.len());
            if number == groups.len() {
                limits::check_memory()?;
                groups.push(new(row));
            }
            self.aggregates().zip(&mut groups[number].1).try_for_each(|((_, it), so_far)| it.add(so_far, &frame))
        })?;
        if groups.is_empty() && self.group_by.is_empty() {
            groups.push(new(&[]));
        }
        for (mut row, mut accumulated) in groups {
            for ((place, aggregate), so_far) in self.aggregates().zip(&mut accumulated) {
                row[place] = aggregate.value(so_far)?;
            }
            if self.having.as_ref().map_or(Ok(true), |having| having.holds(&Frame { row: &row, outer }))? {
                sink(&row)?;
            }
        }
        Ok(())
    }

    /// Several sets are laid side by side.
    fn expand(&self, row: &[Value], outer: Option<&Frame>, sink: Sink) -> Result<()> {
        let mut sets = vec![];
        for (place, derived) in self.placed() {
            if let Derived::Set(set) = derived {
                sets.push((place, (set.values)(&Frame { row, outer })?));
            }
        }
        let Some(count) = sets.iter().map(|(_, values)| values.len()).max() else { return sink(row) };
        let mut row = self.widened(row);
        (0..count).try_for_each(|number| {
            sets.iter().for_each(|(place, values)| row[*place] = values.get(number).cloned().unwrap_or(Value::Null));
            sink(&row)
        })
    }
}
