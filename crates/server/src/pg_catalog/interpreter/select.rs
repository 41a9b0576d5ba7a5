//! The list of a `SELECT`.
//!
//! An aggregate, a `row_number()` and a function that returns a set each become one more column of the rows that `FROM` gives.
//! The list is then computed from each row alone.

use std::cmp::Ordering;
use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use exact::{Error, Result, Value};
use sqlparser::ast::{self, Expr, FunctionArgumentClause, FunctionArguments, GroupByExpr, SelectItem};

use super::call::{as_str, function_name, joined};
use super::expr::{array_type, member_type};
use super::query::{Order, output_place};
use super::{Compiler, Frame, OfRow, ROWS_MAX, Relation, Row, Scalar, Scope, evaluate_all, push_row};
use crate::pg_catalog::types::{PgType, array_of};

/// Takes the inputs of each row of a group.
type Fold = Rc<dyn Fn(&[Row]) -> Result<Value>>;

/// A value that is no function of one row.
pub(super) enum Derived {
    Aggregate(Aggregate),
    RowNumber { partition: Vec<Scalar>, order: Vec<(Scalar, Order)> },
    Set(Set),
}

pub(super) struct Aggregate {
    inputs: Vec<Scalar>,
    filter: Option<Scalar>,
    order: Vec<(Scalar, Order)>,
    is_distinct: bool,
    fold: Fold,
}

/// A call of a function that returns a set.
pub(super) struct Set {
    pub ty: PgType,
    pub values: OfRow<Vec<Value>>,
}

impl From<Scalar> for Set {
    fn from(scalar: Scalar) -> Set {
        Set { ty: scalar.ty, values: Rc::new(move |frame| Ok(vec![scalar.value(frame)?])) }
    }
}

impl Compiler {
    /// Its columns are those of the list, and then those of `keys` that are not among them. Also gives the count of the
    /// former, and the place of each key.
    pub(super) fn select(
        &self,
        select: &ast::Select,
        keys: &[&Expr],
        outer: Option<&Scope>,
    ) -> Result<(Relation, usize, Vec<usize>)> {
        let from = self.joined(&select.from, select.selection.as_ref(), outer)?;
        let scope = Scope::new(from.columns.clone(), outer);
        let mut outputs = self.outputs(&select.projection, &scope)?;
        let names: Vec<_> = outputs.iter().map(|(name, _)| name.clone()).collect();
        let mut places = vec![];
        for key in keys {
            places.push(output_place(key, &names)?.unwrap_or(outputs.len()));
            if places.last() == Some(&outputs.len()) {
                outputs.push((String::new(), self.scalar(key, &scope)?));
            }
        }
        let GroupByExpr::Expressions(group_by, _) = &select.group_by else {
            return Err(Error::unsupported("GROUP BY ALL"));
        };
        let group_key = |key: &Expr| match (self.scalar(key, &scope), output_place(key, &names)?) {
            (Ok(input), _) if !input.is_constant => Ok(input),
            (_, Some(place)) => Ok(outputs[place].1.clone()),
            (other, None) => other,
        };
        let group_by = group_by.iter().map(group_key).collect::<Result<Vec<_>>>()?;
        let having = select.having.as_ref().map(|having| self.condition(having, &scope)).transpose()?;
        let deriving = Deriving { width: from.columns.len(), derived: scope.derived.take(), group_by, having };
        let derived =
            Relation::new(vec![], move |outer| deriving.apply(Rc::unwrap_or_clone((from.rows)(outer)?), outer));
        Ok((derived.projected(outputs), names.len(), places))
    }

    fn outputs(&self, items: &[SelectItem], scope: &Scope) -> Result<Vec<(String, Scalar)>> {
        let mut outputs = vec![];
        for item in items {
            let table = match item {
                SelectItem::UnnamedExpr(expr) => {
                    outputs.push((name_of(expr), self.scalar(expr, scope)?));
                    continue;
                }
                SelectItem::ExprWithAlias { expr, alias } => {
                    outputs.push((alias.value.clone(), self.scalar(expr, scope)?));
                    continue;
                }
                SelectItem::QualifiedWildcard(ast::SelectItemQualifiedWildcardKind::ObjectName(table), _) => {
                    Some(function_name(table))
                }
                SelectItem::Wildcard(_) => None,
                _ => return Err(Error::unsupported("this kind of item in a select list")),
            };
            let columns = scope.columns.iter().enumerate();
            let columns =
                columns.filter(|(_, column)| table.as_ref().map_or(!column.is_merged, |table| column.table == *table));
            outputs.extend(columns.map(|(place, column)| (column.name.clone(), Scalar::column(column.ty, place))));
        }
        Ok(outputs)
    }

    /// Absent for an ordinary function.
    pub(super) fn derived(
        &self,
        name: &str,
        call: &ast::Function,
        inputs: &[Scalar],
        scope: &Scope,
    ) -> Result<Option<Scalar>> {
        let (ty, derived) = match (&call.over, self.set(name, inputs)?) {
            (Some(ast::WindowType::WindowSpec(window)), _) if name == "row_number" => {
                let partition = self.scalars(&window.partition_by, scope)?;
                (PgType::named("int8"), Derived::RowNumber { partition, order: self.order(&window.order_by, scope)? })
            }
            (Some(_), _) => return Err(Error::unsupported(format_args!("the window function {name} on pg_catalog"))),
            (None, Some(set)) => (set.ty, Derived::Set(set)),
            (None, None) => match self.aggregate(name, call, inputs, scope)? {
                Some((ty, aggregate)) => (ty, Derived::Aggregate(aggregate)),
                None => return Ok(None),
            },
        };
        let place = scope.columns.len() + scope.derived.borrow().len();
        scope.derived.borrow_mut().push(derived);
        // Outside a select list, nothing gives the rows such a column.
        let misplaced = Error::new(exact::Code::GROUPING, format!("{name} is not allowed here"));
        Ok(Some(Scalar::new(ty, move |frame| frame.row.get(place).cloned().ok_or_else(|| misplaced.clone()))))
    }

    pub(super) fn set(&self, name: &str, inputs: &[Scalar]) -> Result<Option<Set>> {
        let numbers = |first: i64, last: i64| {
            let mut rows = vec![];
            (first..=last).take(ROWS_MAX + 1).try_for_each(|number| push_row(&mut rows, vec![Value::Int(number)]))?;
            Ok(rows.concat())
        };
        Ok(Some(match (name, inputs) {
            ("unnest", [array]) => {
                let array = array.clone();
                Set {
                    ty: member_type(array.ty)?,
                    values: Rc::new(move |frame| array.ty.members_of(&array.value(frame)?)),
                }
            }
            ("generate_subscripts", [array, _]) => {
                let array = array.clone();
                let values = move |frame: &Frame| numbers(1, array.ty.members_of(&array.value(frame)?)?.len() as i64);
                Set { ty: PgType::named("int4"), values: Rc::new(values) }
            }
            ("generate_series", [first, last]) => {
                let ends = [self.coerce_to(first.clone(), "int4")?, self.coerce_to(last.clone(), "int4")?];
                let values = move |frame: &Frame| match &evaluate_all(&ends, frame)?[..] {
                    [Value::Int(first), Value::Int(last)] => numbers(*first, *last),
                    _ => Ok(vec![]),
                };
                Set { ty: PgType::named("int4"), values: Rc::new(values) }
            }
            _ => return Ok(None),
        }))
    }

    fn aggregate(
        &self,
        name: &str,
        call: &ast::Function,
        inputs: &[Scalar],
        scope: &Scope,
    ) -> Result<Option<(PgType, Aggregate)>> {
        let FunctionArguments::List(list) = &call.args else { return Ok(None) };
        let mut inputs = inputs.to_vec();
        let input_type = inputs.first().map_or(PgType::named("unknown"), |input| input.ty);
        let held = input_type.held_as();
        let present = |rows: &[Row]| {
            rows.iter().filter_map(|row| row.first().cloned()).filter(|it| !it.is_null()).collect::<Row>()
        };
        let extreme = move |wanted: Ordering| {
            move |rows: &[Row]| {
                Ok(present(rows)
                    .into_iter()
                    .reduce(|a, b| if b.compare(&a) == wanted { b } else { a })
                    .unwrap_or(Value::Null))
            }
        };
        let (ty, fold): (_, Fold) = match (name, inputs.len()) {
            ("count", 0) => (PgType::named("int8"), Rc::new(|rows| Ok(Value::Int(rows.len() as i64)))),
            ("count", 1) => (PgType::named("int8"), Rc::new(move |rows| Ok(Value::Int(present(rows).len() as i64)))),
            ("min" | "bool_and" | "every", 1) => (input_type, Rc::new(extreme(Ordering::Less))),
            ("max" | "bool_or", 1) => (input_type, Rc::new(extreme(Ordering::Greater))),
            ("sum", 1) => {
                let ty = PgType::named(if held.is_integer() { "int8" } else { input_type.name() });
                inputs[0] = self.coerce(inputs[0].clone(), ty)?;
                let add = self.operator(Scalar::column(ty, 0), "+", Scalar::column(ty, 1))?;
                let add = move |a: Value, b| {
                    if a.is_null() { Ok(b) } else { add.value(&Frame { row: &[a, b], outer: None }) }
                };
                (ty, Rc::new(move |rows| present(rows).into_iter().try_fold(Value::Null, &add)))
            }
            ("array_agg", 1) => (
                array_type(input_type),
                Rc::new(move |rows| Ok(if rows.is_empty() { Value::Null } else { array_of(&rows.concat(), held) })),
            ),
            ("string_agg", 2) => (
                PgType::named("text"),
                Rc::new(move |rows| {
                    match &present(rows).iter().filter_map(|part| part.to_text(held)).collect::<Vec<_>>()[..] {
                        [] => Ok(Value::Null),
                        parts => joined(parts, as_str(&rows[0][1])),
                    }
                }),
            ),
            _ => return Ok(None),
        };
        let order_by = list
            .clauses
            .iter()
            .find_map(|clause| if let FunctionArgumentClause::OrderBy(keys) = clause { Some(keys) } else { None });
        let aggregate = Aggregate {
            inputs,
            filter: call.filter.as_ref().map(|filter| self.condition(filter, scope)).transpose()?,
            order: self.order(order_by.map_or(&[], |keys| keys), scope)?,
            is_distinct: list.duplicate_treatment == Some(ast::DuplicateTreatment::Distinct),
            fold,
        };
        Ok(Some((ty, aggregate)))
    }

    fn order(&self, keys: &[ast::OrderByExpr], scope: &Scope) -> Result<Vec<(Scalar, Order)>> {
        keys.iter().map(|key| Ok((self.scalar(&key.expr, scope)?, Order::of(key)))).collect()
    }
}

/// What comes between the rows of `FROM` and the select list.
struct Deriving {
    /// Of those rows.
    width: usize,
    derived: Vec<Derived>,
    group_by: Vec<Scalar>,
    having: Option<Scalar>,
}

impl Deriving {
    fn apply(&self, mut rows: Vec<Row>, outer: Option<&Frame>) -> Result<Vec<Row>> {
        let whole_width = self.width + self.derived.len();
        rows.iter_mut().for_each(|row| row.resize(whole_width, Value::Null));
        let has_aggregate = self.derived.iter().any(|derived| matches!(derived, Derived::Aggregate(_)));
        if has_aggregate || !self.group_by.is_empty() {
            rows = self.aggregated(rows, outer)?;
        }
        for (derived, place) in self.derived.iter().zip(self.width..) {
            if let Derived::RowNumber { partition, order } = derived {
                rows = groups(sorted(rows, order, outer)?, partition, outer)?
                    .into_iter()
                    .flat_map(|group| numbered(group, place))
                    .collect();
            }
        }
        if self.derived.iter().any(|derived| matches!(derived, Derived::Set(_))) {
            self.expanded(rows, outer)
        } else {
            Ok(rows)
        }
    }

    /// The first row of each group stands for it.
    fn aggregated(&self, rows: Vec<Row>, outer: Option<&Frame>) -> Result<Vec<Row>> {
        let groups = if self.group_by.is_empty() { vec![rows] } else { groups(rows, &self.group_by, outer)? };
        let mut kept = vec![];
        for group in groups {
            let mut row = group.first().cloned().unwrap_or_else(|| vec![Value::Null; self.width + self.derived.len()]);
            for (derived, place) in self.derived.iter().zip(self.width..) {
                if let Derived::Aggregate(aggregate) = derived {
                    row[place] = aggregate.of(&group, outer)?;
                }
            }
            if self.having.as_ref().map_or(Ok(true), |having| having.holds(&Frame { row: &row, outer }))? {
                kept.push(row);
            }
        }
        Ok(kept)
    }

    /// Several sets are laid side by side.
    fn expanded(&self, rows: Vec<Row>, outer: Option<&Frame>) -> Result<Vec<Row>> {
        let mut expanded = vec![];
        for mut row in rows {
            let mut sets = vec![];
            for (derived, place) in self.derived.iter().zip(self.width..) {
                if let Derived::Set(set) = derived {
                    sets.push((place, (set.values)(&Frame { row: &row, outer })?));
                }
            }
            for number in 0..sets.iter().map(|(_, values)| values.len()).max().unwrap_or(0) {
                sets.iter()
                    .for_each(|(place, values)| row[*place] = values.get(number).cloned().unwrap_or(Value::Null));
                push_row(&mut expanded, row.clone())?;
            }
        }
        Ok(expanded)
    }
}

impl Aggregate {
    fn of(&self, group: &[Row], outer: Option<&Frame>) -> Result<Value> {
        let mut inputs = vec![];
        let mut seen = HashSet::new();
        for row in &sorted(group.to_vec(), &self.order, outer)? {
            let frame = Frame { row, outer };
            if self.filter.as_ref().map_or(Ok(true), |filter| filter.holds(&frame))? {
                let values = evaluate_all(&self.inputs, &frame)?;
                if !self.is_distinct || seen.insert(values.clone()) {
                    push_row(&mut inputs, values)?;
                }
            }
        }
        (self.fold)(&inputs)
    }
}

fn numbered(group: Vec<Row>, place: usize) -> impl Iterator<Item = Row> {
    group.into_iter().zip(1..).map(move |(mut row, number)| {
        row[place] = Value::Int(number);
        row
    })
}

/// In the order in which they first occur.
fn groups(rows: Vec<Row>, keys: &[Scalar], outer: Option<&Frame>) -> Result<Vec<Vec<Row>>> {
    let mut groups: Vec<Vec<Row>> = vec![];
    let mut places = HashMap::new();
    for row in rows {
        let place = *places.entry(evaluate_all(keys, &Frame { row: &row, outer })?).or_insert(groups.len());
        groups.resize(groups.len().max(place + 1), vec![]);
        push_row(&mut groups[place], row)?;
    }
    Ok(groups)
}

pub(super) fn sorted(rows: Vec<Row>, order: &[(Scalar, Order)], outer: Option<&Frame>) -> Result<Vec<Row>> {
    let keys_of = |row: &Row| order.iter().map(|(key, _)| key.value(&Frame { row, outer })).collect::<Result<Row>>();
    let mut keyed = rows.into_iter().map(|row| Ok((keys_of(&row)?, row))).collect::<Result<Vec<_>>>()?;
    keyed.sort_by(|(a, _), (b, _)| {
        governor::checkpoint();
        let mut orderings = order.iter().zip(a.iter().zip(b)).map(|((_, order), (a, b))| order.compare(a, b));
        orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
    });
    Ok(keyed.into_iter().map(|(_, row)| row).collect())
}

/// What PostgreSQL calls a column that has no alias.
fn name_of(expr: &Expr) -> String {
    const NONE: &str = "?column?";
    match expr {
        Expr::Identifier(name) => name.value.clone(),
        Expr::CompoundIdentifier(path) => path.last().map(|name| name.value.clone()).unwrap_or_default(),
        Expr::Function(call) => function_name(&call.name),
        Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => name_of(inner),
        Expr::CompoundFieldAccess { root, access_chain } => {
            let mut fields = access_chain
                .iter()
                .filter_map(|link| if let ast::AccessExpr::Dot(field) = link { Some(field) } else { None });
            name_of(fields.next_back().unwrap_or(root))
        }
        Expr::Cast { expr, data_type, .. } => match name_of(expr) {
            name if name == NONE || is_cast_literal(expr) => {
                PgType::declared(data_type).map_or(NONE, |ty| ty.member().unwrap_or(ty).name()).to_owned()
            }
            name => name,
        },
        Expr::Subquery(query) => match query.body.as_select().and_then(|select| select.projection.first()) {
            Some(SelectItem::UnnamedExpr(only)) => name_of(only),
            Some(SelectItem::ExprWithAlias { alias, .. }) => alias.value.clone(),
            _ => NONE.to_owned(),
        },
        Expr::Case { .. } => "case".to_owned(),
        Expr::Exists { .. } => "exists".to_owned(),
        Expr::Array(_) => "array".to_owned(),
        Expr::Substring { .. } => "substring".to_owned(),
        _ => NONE.to_owned(),
    }
}

fn is_cast_literal(expr: &Expr) -> bool {
    matches!(expr, Expr::Cast { expr, .. } if matches!(**expr, Expr::Value(_)))
}
