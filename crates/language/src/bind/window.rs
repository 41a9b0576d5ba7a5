//! Calls with `OVER`, and the windows that they name or define.

use exact::{
    Code, Coercion, Column, Error, Exclusion, Expr, FrameBound, FrameUnit, Function, OrderedSet, Result, Type,
    WindowCall, WindowFrame, WindowFunction,
};
use sqlparser::ast;

use super::Binder;
use super::aggregate::{AGGREGATE_ARGUMENT, is_distinct, no_such_function, ordered_set_named};
use super::call::arguments;
use super::expr::blame;
use super::gather::{clauses_of, with_piece};
use super::nested::check_comparable;
use super::peers::in_full;
use super::scope::{Clause, GROUPING_ARGUMENT, Scope};
use super::typing::{Operand, common_type};
use crate::build::aggregate::AggregateFunction;
use crate::build::regression;
use crate::build::window::{OrderItem, WindowKeys};
use crate::parse;
use crate::syntax::start;

/// What stands inside the parentheses of `OVER (…)` or `WINDOW w AS (…)`.
#[derive(Clone, Default)]
pub(super) struct WindowDefinition {
    keys: WindowKeys,
    frame: Option<WindowFrame>,
    /// As written, with the window that it builds on, while a relaxable query is being bound.
    in_full: Option<ast::WindowSpec>,
}

/// The function of this name, if it is one that only a window has. `first_value` is the first of `nth_value`.
pub(super) fn window_function_named(name: &str) -> Option<WindowFunction> {
    Some(match name {
        "row_number" => WindowFunction::RowNumber,
        "rank" => WindowFunction::Rank,
        "dense_rank" => WindowFunction::DenseRank,
        "percent_rank" => WindowFunction::PercentRank,
        "cume_dist" => WindowFunction::CumeDist,
        "ntile" => WindowFunction::Ntile,
        "lag" => WindowFunction::Lag,
        "lead" => WindowFunction::Lead,
        "first_value" | "nth_value" => WindowFunction::NthValue,
        "last_value" => WindowFunction::LastValue,
        _ => return None,
    })
}

pub(super) fn windowing_error(message: impl Into<String>) -> Error {
    Error::new(Code::new(b"42P20"), message)
}

impl Binder<'_> {
    /// Lets the query's calls use the windows of its `WINDOW` clause.
    pub(super) fn define_windows(&mut self, definitions: &[ast::NamedWindowDefinition]) -> Result<()> {
        for ast::NamedWindowDefinition(name, definition) in definitions {
            let ast::NamedWindowExpr::WindowSpec(spec) = definition else {
                unreachable!("the dialect wants parentheses")
            };
            governor::checkpoint();
            if self.scopes.current().named_windows.contains_key(&name.value) {
                return Err(
                    windowing_error(format!("window \"{}\" is already defined", name.value)).at(start(name.span))
                );
            }
            let definition = self.window_definition(Some(&name.value), spec)?;
            self.scopes.current().named_windows.insert(name.value.clone(), definition);
        }
        Ok(())
    }

    pub(super) fn window_function(&mut self, name: &str, call: &ast::Function, over: &ast::WindowType) -> Result<Expr> {
        match self.scopes.current().clause {
            Clause::Result => {}
            AGGREGATE_ARGUMENT | GROUPING_ARGUMENT => {
                return Err(Error::new(
                    Code::GROUPING,
                    "aggregate function calls cannot contain window function calls",
                ));
            }
            Clause::Row(place) | Clause::Plain(place) => {
                return Err(windowing_error(format!("window functions are not allowed in {place}")));
            }
            _ => return Err(windowing_error("window functions are not allowed here")),
        }
        if is_distinct(call) {
            return Err(Error::unsupported("DISTINCT in a window function"));
        }
        let window = match over {
            ast::WindowType::NamedWindow(name) => self.named_window(name)?,
            ast::WindowType::WindowSpec(spec) => self.window_definition(None, spec)?,
        };
        let written = &with_piece(name, call);
        let (call, default) = if let Some(function) = AggregateFunction::named(name) {
            let argument = self.aggregate_argument(function, name, call)?;
            self.check_not_nested([&argument])?;
            return function.over_folds(argument, false, &mut |fold| self.add_window_fold(written, &window, fold));
        } else if regression::is_of_pairs(name) {
            let pair = self.pair(name, call)?;
            self.check_not_nested(&pair)?;
            return regression::over_folds(name, pair, &mut |fold| self.add_window_fold(written, &window, fold));
        } else if let Some(function) = ordered_set_named(name, call) {
            if !matches!(function, OrderedSet::StringAgg { .. }) || !clauses_of(call).is_empty() {
                return Err(Error::unsupported(format_args!("OVER for {name} with an ORDER BY of its own")));
            }
            (WindowCall { function: WindowFunction::StringAgg, ..self.gathering(name, call)?.1 }, None)
        } else {
            self.window_call(name, call)?
        };
        self.check_not_nested(call.arguments.iter().chain(&default))?;
        // PostgreSQL 15 looks for the row itself among the ties there, and gives NULL where the standard gives a value.
        if matches!(call.function, WindowFunction::LastValue | WindowFunction::NthValue)
            && let Some(WindowFrame { unit: FrameUnit::Rows, exclusion: Exclusion::Ties, start, end, .. }) =
                &window.frame
            && (matches!(start, FrameBound::Following(_)) || matches!(end, FrameBound::Preceding(_)))
        {
            return Err(Error::unsupported(format_args!("{name} with EXCLUDE TIES in ROWS beside the current one"))
                .with_hint("Write EXCLUDE GROUP, which leaves out the same rows there."));
        }
        Ok(self.add_window_call(written, &window, call, default).into())
    }

    fn add_window_fold(
        &mut self,
        written: &ast::Function,
        window: &WindowDefinition,
        fold: exact::Aggregate,
    ) -> Column {
        let call = WindowCall::new(WindowFunction::Fold(fold.fold), vec![fold.argument], fold.ty);
        self.add_window_call(written, window, call, None)
    }

    fn add_window_call(
        &mut self,
        written: &ast::Function,
        window: &WindowDefinition,
        mut call: WindowCall,
        default: Option<Expr>,
    ) -> Column {
        if let Some(frame) = window.frame.as_ref().filter(|_| call.function.reads_frame()) {
            call.frame = frame.clone();
        }
        let stand_in = self.scopes.current().windows.add(&mut self.builder, &window.keys, call.clone(), default);
        if let Some((peers, over)) = self.switches.peers().zip(window.in_full.as_ref()) {
            peers.note_window(written, over, &call, stand_in);
        }
        stand_in
    }

    /// A call of a function that only a window has, and the default that `lag` or `lead` may be given.
    fn window_call(&mut self, name: &str, call: &ast::Function) -> Result<(WindowCall, Option<Expr>)> {
        use WindowFunction::*;
        let Some(function) = window_function_named(name) else {
            self.aggregate(name, call)?;
            Function::named(name)?;
            let message = format!("OVER specified, but {name} is not a window function nor an aggregate function");
            return Err(Error::new(Code::new(b"42809"), message));
        };
        if call.filter.is_some() {
            return Err(Error::unsupported("FILTER for a window function that is no aggregate"));
        }
        let mut default = None;
        let arguments = match (function, &arguments(name, call)?[..]) {
            (RowNumber | Rank | DenseRank | PercentRank | CumeDist, []) => Vec::new(),
            (Ntile, [buckets]) => vec![self.integer_argument(name, buckets)?],
            (LastValue, [value]) => vec![self.expr(value)?],
            (Lag | Lead | NthValue, [value]) if name != "nth_value" => vec![self.expr(value)?, Expr::integer(1)],
            (Lag | Lead | NthValue, [value, n]) if name != "first_value" => {
                vec![self.expr(value)?, self.integer_argument(name, n)?]
            }
            (Lag | Lead, [value, offset, otherwise]) => {
                let alternatives = vec![self.operand(value)?, self.operand(otherwise)?];
                if common_type(alternatives.iter().filter_map(Operand::ty), name).is_err() {
                    return Err(no_such_function(name, "…").with_hint("The default must be of the value's type."));
                }
                let mut arguments = self.typing.unify(alternatives, name)?;
                default = arguments.pop();
                arguments.push(self.integer_argument(name, offset)?);
                arguments
            }
            _ => return Err(no_such_function(name, "…")),
        };
        let ty = match function {
            RowNumber | Rank | DenseRank => Type::Int8,
            PercentRank | CumeDist => Type::Float8,
            Ntile => Type::Int4,
            _ => arguments[0].ty(),
        };
        Ok((WindowCall::new(function, arguments, ty), default))
    }

    fn integer_argument(&mut self, function: &str, written: &ast::Expr) -> Result<Expr> {
        let operand = self.operand(written)?;
        match self.typing.typed(operand, Type::Int4)? {
            integer if matches!(integer.ty(), Type::Int2 | Type::Int4) => Ok(integer),
            other => Err(no_such_function(function, other.ty().name()).with_hint("Cast the count to integer.")),
        }
    }

    fn check_not_nested<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>) -> Result<()> {
        let read: Vec<_> = exprs.into_iter().flat_map(|expr| self.subqueries.columns_read(expr)).collect();
        self.scopes.current().check_computed_before_windows(&read, "a window function")
    }

    fn named_window(&mut self, name: &ast::Ident) -> Result<WindowDefinition> {
        self.scopes.current().named_windows.get(&name.value).cloned().ok_or_else(|| {
            Error::new(Code::UNKNOWN_OBJECT, format!("window \"{}\" does not exist", name.value)).at(start(name.span))
        })
    }

    fn window_definition(&mut self, name: Option<&str>, spec: &ast::WindowSpec) -> Result<WindowDefinition> {
        if self.postpones(name, spec) { Ok(WindowDefinition::default()) } else { self.bound_window(spec) }
    }

    pub(super) fn bound_window(&mut self, spec: &ast::WindowSpec) -> Result<WindowDefinition> {
        let (base, exclusion) = parse::base_and_exclusion(spec);
        let mut keys = WindowKeys::default();
        let mut base_in_full = None;
        if let Some(name) = base {
            let base = self.named_window(&name)?;
            if base.frame.is_some()
                || !spec.partition_by.is_empty()
                || !(spec.order_by.is_empty() || base.keys.order.is_empty())
            {
                return Err(windowing_error(format!("cannot copy window \"{}\" in this way", name.value))
                    .with_hint("A copy may only add an ORDER BY and a frame, to a window that lacks them."));
            }
            keys = base.keys;
            base_in_full = base.in_full;
            for key in keys.partition.iter().chain(keys.order.iter().map(|item| &item.value)) {
                self.builder.count_copy_of(key)?;
            }
        }
        for key in &spec.partition_by {
            keys.partition.push(self.expr(key).and_then(|key| check_comparable(key.ty()).map(|()| key))?);
        }
        for item in &spec.order_by {
            keys.order.push(self.order_item(item)?);
        }
        self.check_not_nested(keys.partition.iter().chain(keys.order.iter().map(|item| &item.value)))?;
        let frame = spec.window_frame.as_ref().map(|frame| self.frame(frame, exclusion, &keys.order)).transpose()?;
        let in_full = self.switches.is_relaxing().then(|| in_full(spec, base_in_full.as_ref()));
        Ok(WindowDefinition { keys, frame, in_full })
    }

    fn frame(&mut self, written: &ast::WindowFrame, exclusion: Exclusion, order: &[OrderItem]) -> Result<WindowFrame> {
        use ast::WindowFrameBound::{CurrentRow, Following, Preceding};
        let unit = match written.units {
            ast::WindowFrameUnits::Rows => FrameUnit::Rows,
            ast::WindowFrameUnits::Groups if order.is_empty() => {
                return Err(windowing_error("GROUPS mode requires an ORDER BY clause"));
            }
            ast::WindowFrameUnits::Groups => FrameUnit::Groups,
            ast::WindowFrameUnits::Range => FrameUnit::Range,
        };
        let bounds = (&written.start_bound, written.end_bound.as_ref().unwrap_or(&CurrentRow));
        if let (Following(None), _)
        | (_, Preceding(None))
        | (CurrentRow | Following(_), Preceding(_))
        | (Following(_), CurrentRow) = bounds
        {
            return Err(windowing_error(format!("a frame cannot start at {} and end at {}", bounds.0, bounds.1)));
        }
        let mut bound = |written: &ast::WindowFrameBound| match written {
            Preceding(None) | Following(None) => Ok(FrameBound::Unbounded),
            Preceding(Some(offset)) => self.frame_offset(offset, unit, order).map(FrameBound::Preceding),
            CurrentRow => Ok(FrameBound::CurrentRow),
            Following(Some(offset)) => self.frame_offset(offset, unit, order).map(FrameBound::Following),
        };
        let frame =
            WindowFrame { unit, start: bound(bounds.0)?, end: bound(bounds.1)?, exclusion, ..Default::default() };
        let measures_instants = frame.measures_keys() && order[0].value.ty() == Type::Timestamptz;
        Ok(if measures_instants { WindowFrame { zone: self.typing.dates.zone, ..frame } } else { frame })
    }

    fn frame_offset(&mut self, written: &ast::Expr, unit: FrameUnit, order: &[OrderItem]) -> Result<Expr> {
        let key = match (unit, order) {
            (FrameUnit::Rows | FrameUnit::Groups, _) => None,
            (FrameUnit::Range, [only]) => Some(only.value.ty()),
            _ => {
                return Err(windowing_error(
                    "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column",
                ));
            }
        };
        let wanted = match key {
            Some(Type::Time) => {
                return Err(Error::unsupported("a RANGE frame at a distance from a time")
                    .with_hint("Order by the time cast to an interval."));
            }
            Some(key) if key.is_moment() || key == Type::Interval => Type::Interval,
            Some(key) if key.is_float() => Type::Float8,
            Some(key) if key.is_numeric() => Type::Numeric,
            _ => Type::Int8,
        };
        let operand =
            self.within(Scope::default(), Clause::Plain("a window's frame"), |binder| binder.operand(written))?;
        let offset = self.typing.typed(operand, wanted)?;
        let coercion = offset.ty().coercion(wanted);
        let error = match key {
            _ if !offset.columns().is_empty() => {
                Error::new(Code::new(b"42P10"), "a frame's offset must not contain variables")
            }
            None if coercion.is_some_and(|coercion| coercion <= Coercion::Assignment) => return offset.cast(wanted),
            None => Error::new(
                Code::TYPE_MISMATCH,
                format!("a frame's offset must be type bigint, not type {}", offset.ty().name()),
            ),
            Some(key) if coercion == Some(Coercion::Implicit) && (wanted != Type::Int8 || key.is_integer()) => {
                return if wanted.is_float() { offset.cast(wanted) } else { Ok(offset) };
            }
            Some(key) => Error::unsupported(format_args!(
                "RANGE over type {} with an offset of type {}",
                key.name(),
                offset.ty().name()
            )),
        };
        Err(blame(written)(error))
    }
}
