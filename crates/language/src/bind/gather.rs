//! The aggregates that make one value of all of theirs: `string_agg`, `array_agg` and those of JSON.
//!
//! All are one operation. Each row gives a *piece*, which is the result for a group of just that row, and the pieces are joined in order:
//!
//! ```text
//! array_agg(x)      ARRAY[x] || …            jsonb_object_agg(k, v)      jsonb_build_object(k, v) || …
//! ```

use exact::{Code, Error, Expr, Function, OrderedSet, Result, Type, WindowCall, WindowFunction};
use itertools::Itertools;
use sqlparser::ast::{self, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments};

use super::Binder;
use super::aggregate::{is_distinct, no_such_function, only_where};
use super::call::argument_list;
use super::naming::query_position;
use super::nested::{array_of, json_family, text};
use super::subquery::single_column;
use crate::build::decorrelate::SubqueryKind;
use crate::build::expr::is_null;
use crate::build::grouping::{Aggregates, GroupingSets};
use crate::build::inherit::Order;
use crate::build::window::OrderItem;

/// The function that makes the pieces of the aggregate of this name, unless its values are those already.
fn piece_maker(name: &str) -> Option<Function> {
    Some(match name {
        "array_agg" => Function::MakeArray,
        "json_agg" => Function::JsonBuildArray,
        "jsonb_agg" => Function::JsonbBuildArray,
        "json_object_agg" => Function::JsonBuildObject,
        "jsonb_object_agg" => Function::JsonbBuildObject,
        _ => return None,
    })
}

pub(super) fn gathers(name: &str) -> bool {
    name == "string_agg" || piece_maker(name).is_some()
}

/// The call with its piece for an argument, which is what relaxed SQL has to break ties by.
pub(super) fn with_piece(name: &str, call: &ast::Function) -> ast::Function {
    let (Some(maker), FunctionArguments::List(list)) = (piece_maker(name), &call.args) else { return call.clone() };
    if maker == Function::MakeArray {
        return call.clone();
    }
    let bare = ast::FunctionArgumentList { duplicate_treatment: None, args: list.args.clone(), clauses: vec![] };
    let (name, args) = (vec![ast::Ident::new(maker.name())].into(), FunctionArguments::List(bare));
    let mut piece = ast::Expr::Function(ast::Function { name, args, filter: None, over: None, ..call.clone() });
    if matches!(maker, Function::JsonBuildArray | Function::JsonBuildObject) {
        let (kind, data_type) = (ast::CastKind::DoubleColon, ast::DataType::Text);
        piece = ast::Expr::Cast { kind, expr: Box::new(piece), data_type, array: false, format: None };
    }
    let args = vec![FunctionArg::Unnamed(FunctionArgExpr::Expr(piece))];
    ast::Function { args: FunctionArguments::List(ast::FunctionArgumentList { args, ..list.clone() }), ..call.clone() }
}

/// What follows the arguments inside a call's parentheses.
pub(super) fn clauses_of(call: &ast::Function) -> &[FunctionArgumentClause] {
    if let FunctionArguments::List(list) = &call.args { &list.clauses } else { &[] }
}

impl Binder<'_> {
    /// A call of one of them, and the order in which it takes its rows.
    pub(super) fn gathering(&mut self, name: &str, call: &ast::Function) -> Result<(Vec<OrderItem>, WindowCall)> {
        let values = match json_family(name) {
            Some((ty, _)) => self.json_arguments(name, call, ty)?,
            None => argument_list(name, call)?.0.into_iter().map(|value| self.expr(value)).collect::<Result<_>>()?,
        };
        let as_text = |value: Expr| {
            if value.ty().is_character() && name == "string_agg" { value.cast(Type::Text) } else { Ok(value) }
        };
        let values: Vec<_> = values.into_iter().map(as_text).try_collect()?;
        let types = values.iter().map(Expr::ty).collect_vec();
        let fits = match name {
            "string_agg" => types == [Type::Text; 2],
            _ => types.len() == 1 + usize::from(name.ends_with("object_agg")),
        };
        if !fits || !call.within_group.is_empty() {
            return Err(no_such_function(name, &types.iter().map(|ty| ty.name()).join(", ")));
        }
        let mut arguments = match piece_maker(name) {
            Some(maker) => self.piece(maker, values.clone())?,
            None => values.clone(),
        };
        if self.is_rehearsal {
            // PostgreSQL binds the filter before the order.
            self.aggregate_filter(call)?;
        }
        let mut order = match clauses_of(call) {
            [] => Vec::new(),
            [FunctionArgumentClause::OrderBy(items)] => items.iter().map(|item| self.order_item(item)).try_collect()?,
            _ => return Err(Error::unsupported(format_args!("this way of calling {name}"))),
        };
        if is_distinct(call) {
            if !order.iter().all(|item| values.contains(&item.value)) {
                let message = "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list";
                return Err(Error::new(Code::new(b"42P10"), message));
            }
            order.extend(values.into_iter().map(OrderItem::ascending));
        }
        let filter = self.aggregate_filter(call)?;
        for value in arguments.iter_mut().chain(order.iter_mut().map(|item| &mut item.value)) {
            *value = only_where(filter.as_ref(), self.ordered_argument(call, value.clone())?);
        }
        let (function, ty) = (OrderedSet::StringAgg { distinct: is_distinct(call) }, arguments[0].ty());
        Ok((order, WindowCall::new(WindowFunction::OrderedSet(function), arguments, ty)))
    }

    /// A row's piece, and what parts it from the one before.
    fn piece(&mut self, maker: Function, values: Vec<Expr>) -> Result<Vec<Expr>> {
        let is_row = |value: &Expr| match value {
            Expr::Call { function: Function::Case, args, .. } => is_row_call(&args[1]),
            _ => is_row_call(value),
        };
        let has_lines = maker == Function::JsonBuildArray && (values[0].ty().member().is_some() || is_row(&values[0]));
        if maker == Function::MakeArray {
            array_of(values[0].ty())?;
        }
        let separator = match has_lines {
            true => Expr::call(Function::Case, vec![is_null(values[0].clone()), text(", "), text(", \n ")])?,
            false => text(", "),
        };
        Ok(vec![self.typing.dates.call(maker, values)?, separator])
    }

    /// `ARRAY(SELECT …)`, whose members come in the query's order.
    pub(super) fn array_of_rows(&mut self, query: &ast::Query) -> Result<Expr> {
        let operators = self.switches.operator_count();
        let rows = self.subquery(query)?;
        if Order::of(&rows.plan).shows() {
            self.switches.note_inherited_order();
        } else if let (Some(notes), Some(at)) = (self.switches.notes(), query_position(query)) {
            notes.unordered_arrays.push((at, !single_column(&rows)?.column.ty.is_comparable()));
        }
        let arguments = self.piece(Function::MakeArray, vec![single_column(&rows)?.column.into()])?;
        let (ty, function) = (arguments[0].ty(), WindowFunction::OrderedSet(OrderedSet::StringAgg { distinct: false }));
        let mut aggregates = Aggregates::default();
        let (_, array) =
            aggregates.ordered_set(&mut self.builder, Vec::new(), WindowCall::new(function, arguments, ty));
        let all_rows = GroupingSets { sets: vec![Default::default()], ..Default::default() };
        let (plan, _) = self.builder.group(rows.plan, all_rows, aggregates, Vec::new())?;
        let stand_in = self.stand_in(ty, plan.keep(vec![array]), SubqueryKind::Scalar(array.into()));
        let array = self.spelled(stand_in, "ARRAY", None, query, operators);
        Expr::call(Function::Coalesce, vec![array, Expr::quoted("{}", ty)?])
    }
}

fn is_row_call(value: &Expr) -> bool {
    matches!(value, Expr::Call { function, .. } if *function.with_dates().1 == Function::RowToJson)
}
