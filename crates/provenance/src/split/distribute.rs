//! Rewriting aggregates over rows as aggregates over terms.
//!
//! Within one term, an expression is *constant* if it reads only the term's keys and other parts; *fixed* if it differs
//! from row to row but can be computed at capture; and otherwise *mixed*. A mixed sum is multiplied out, so that
//! `(fee + seconds * rate) * (1 - discount)` becomes `Σ(1 - discount) · fee + Σ(seconds * (1 - discount)) · rate`.
//! A mixed `min` or `max` that is monotone in its one fixed piece needs only that piece's two ends. Anything else is an
//! opaque factor: its fixed pieces join the term's keys, which makes it constant.
//!
//! Three things keep this exact. A row with one NULL piece adds nothing at all, so it is left out of every coefficient.
//! Display scales distribute just as the values do. And integer arithmetic must still overflow where a single row's
//! would, so it is also evaluated at both ends.

use algebra::SafeColumns;
use exact::{Aggregate, Column, Columns, Expr, Fold, Function, Result, Type, Value};

use super::Splitter;
use super::polynomial::{Monomial, Polynomial, combine, exact, is_lossless_cast, is_piece_of, is_ring_operation};
use super::quotients::Ranges;
use super::region::Region;
use crate::build::{choose, is_null, not, only_if, substituted};
use crate::estimate::Estimates;

/// The most monomials into which one product is multiplied out.
const MAX_MONOMIALS: usize = 16;
/// The most branches into which an expression is copied to bring its `CASE`s to the outside.
const MAX_BRANCHES: usize = 12;

#[derive(Default)]
pub struct Distributed {
    /// The columns that tell terms apart.
    pub keys: Columns,
    /// Over the part's rows.
    pub coefficients: Vec<(Column, Aggregate)>,
    /// Over the terms.
    pub aggregates: Vec<(Column, Aggregate)>,
    /// The original aggregates' columns, from the new ones.
    pub results: Vec<(Column, Expr)>,
}

pub struct Distributor<'r, 's> {
    pub(super) region: &'r mut Region,
    part: usize,
    pub(super) splitter: &'r mut Splitter<'s>,
    pub(super) estimates: Estimates,
    pub(super) ranges: Ranges,
    distributed: Distributed,
    /// Integer expressions that the aggregate at hand evaluates only to see them overflow.
    guards: Vec<Expr>,
}

#[derive(PartialEq)]
pub(super) enum Kind {
    Constant,
    Fixed,
    Mixed,
}

impl<'r, 's> Distributor<'r, 's> {
    pub fn new(region: &'r mut Region, part: usize, keys: Columns, splitter: &'r mut Splitter<'s>) -> Self {
        let estimates = Estimates::of(&region.parts[part].plan, splitter.registry);
        let ranges = Ranges::of(&region.clone().joined(), &splitter.registry.sources);
        Distributor {
            ranges,
            region,
            part,
            splitter,
            estimates,
            distributed: Distributed { keys, ..Distributed::default() },
            guards: vec![],
        }
    }

    pub fn distribute(&mut self, aggregates: &[(Column, Aggregate)], is_ungrouped: bool) -> Result<Distributed> {
        for (column, aggregate) in aggregates {
            let mut argument = self.respelled(&aggregate.argument)?;
            if aggregate.fold != Fold::Sum || aggregate.distinct {
                argument = argument.cast(aggregate.argument.ty())?;
            }
            let mut result = self.result(&Aggregate { argument, ..aggregate.clone() })?;
            if aggregate.fold == Fold::Count && is_ungrouped {
                result = Expr::call(Function::Coalesce, vec![result, zero()])?;
            }
            let result = self.guarded(result.cast(column.ty)?)?;
            self.distributed.results.push((*column, result));
        }
        Ok(std::mem::take(&mut self.distributed))
    }

    pub(super) fn result(&mut self, aggregate: &Aggregate) -> Result<Expr> {
        if let Some(result) = self.over_quotients(aggregate)? {
            return Ok(result);
        }
        let argument = &aggregate.argument;
        let over_terms = match (aggregate.fold, self.kind(argument)) {
            (_, Kind::Fixed) if !aggregate.distinct => aggregate.merge(self.coefficient(aggregate.clone())),
            (Fold::Count, _) if !aggregate.distinct => aggregate.merge(self.total(argument, Fold::Count)?),
            (Fold::Sum, _) if !aggregate.distinct => {
                Aggregate::new(Fold::Sum, self.total(argument, Fold::Sum)?, false)?
            }
            (Fold::Min | Fold::Max, Kind::Mixed) if self.is_monotone(argument) => {
                let ends = self.at_ends(argument)?.map(|argument| Aggregate { argument, ..aggregate.clone() });
                let function = if aggregate.fold == Fold::Min { Function::Least } else { Function::Greatest };
                return Expr::call(function, ends.into_iter().map(|end| self.aggregate(end)).collect());
            }
            // Among rows with one value only their places decide, and those fold by themselves.
            (Fold::Min | Fold::Max, Kind::Mixed)
                if let Expr::Call { function: Function::Spelled, args, ty } = argument
                    && args.len() > 1
                    && args[1..].iter().all(|place| self.kind(place) == Kind::Fixed) =>
            {
                let places = Expr::Call { function: Function::Concat, args: args[1..].to_vec(), ty: *ty };
                let args =
                    vec![self.opaque(&args[0]), self.coefficient(Aggregate::new(aggregate.fold, places, false)?)];
                Aggregate { argument: Expr::Call { function: Function::Spelled, args, ty: *ty }, ..aggregate.clone() }
            }
            _ => Aggregate { argument: self.opaque(argument), ..aggregate.clone() },
        };
        Ok(self.aggregate(over_terms))
    }

    /// The same value, from an expression that also needs the pending guards evaluated.
    fn guarded(&mut self, result: Expr) -> Result<Expr> {
        if self.guards.is_empty() {
            return Ok(result);
        }
        let mut guards = vec![];
        for guard in std::mem::take(&mut self.guards) {
            guards.push(self.aggregate(Aggregate::new(Fold::Max, guard, false)?));
        }
        let ends = vec![Expr::call(Function::Greatest, guards.clone())?, Expr::call(Function::Least, guards)?];
        Ok(choose(Expr::call(Function::Less, ends)?, Expr::null(result.ty()), result))
    }

    pub(super) fn kind(&self, expr: &Expr) -> Kind {
        let varies = |column| !self.distributed.keys.contains(&column) && self.region.owner(column) == Some(self.part);
        match expr.columns().into_iter().any(varies) {
            false => Kind::Constant,
            true if self.region.home_of(expr, self.splitter) == Some(self.part) => Kind::Fixed,
            true => Kind::Mixed,
        }
    }

    /// Makes the expression constant within each term.
    pub(super) fn opaque(&mut self, expr: &Expr) -> Expr {
        let mut expr = expr.clone();
        self.region.hoist(&mut expr, &self.distributed.keys, self.splitter);
        self.distributed.keys.extend(expr.columns());
        expr
    }

    pub(super) fn coefficient(&mut self, aggregate: Aggregate) -> Expr {
        intern(&mut self.distributed.coefficients, aggregate, self.splitter)
    }

    pub(super) fn aggregate(&mut self, aggregate: Aggregate) -> Expr {
        intern(&mut self.distributed.aggregates, aggregate, self.splitter)
    }

    /// The expression's sum or count over one term's rows.
    fn total(&mut self, expr: &Expr, fold: Fold) -> Result<Expr> {
        match expr {
            Expr::Literal(Value::Null | Value::Int(0), _) if fold == Fold::Sum => return Ok(expr.clone()),
            Expr::Call { args, .. } if is_lossless_cast(expr) => return self.total(&args[0], fold),
            Expr::Call { function: Function::Case, args, .. } if self.kind(expr) == Kind::Mixed => {
                return self.case_total(args, fold);
            }
            _ if let Some(args) = self.case_outermost(expr) => return self.case_total(&args, fold),
            _ => {}
        }
        let polynomial = self.expand(expr, false)?;
        if fold == Fold::Count {
            let rows = self.sum_of(None, &polynomial.fixed_pieces)?;
            return choose(Expr::any(null_tests(polynomial.constant_pieces, Expr::can_fail)?), zero(), rows).simplify();
        }
        let mut total = None;
        for Monomial { fixed, constant } in polynomial.monomials {
            let coefficient = self.sum_of(fixed, &polynomial.fixed_pieces)?;
            total = combine(Function::Add, total, combine(Function::Multiply, Some(coefficient), constant)?)?;
        }
        Ok(total.expect("a polynomial has a monomial"))
    }

    /// `CASE WHEN c THEN a ELSE b END * x` as the arguments of `CASE WHEN c THEN a * x ELSE b * x END`, whose branches
    /// can be multiplied out.
    fn case_outermost(&self, expr: &Expr) -> Option<Vec<Expr>> {
        let mut cases = vec![];
        self.find_cases(expr, &mut cases);
        let branches = cases.iter().map(|case| case.args().len().div_ceil(2)).fold(1, usize::saturating_mul);
        let case = cases.first().filter(|_| branches <= MAX_BRANCHES)?;
        // A branch that is NULL would fold the other operands away, and their errors with them.
        let has_null_branch = case.args().iter().any(|arg| arg.literal().is_some_and(Value::is_null));
        if has_null_branch && self.fails_beside(expr, case) {
            return None;
        }
        let arm = |(index, arg): (usize, &Expr)| match is_condition(index, case.args()) {
            true => arg.clone(),
            false => substituted(expr, case, arg),
        };
        Some(case.args().iter().enumerate().map(arm).collect())
    }

    /// Whether an operand other than this `case` can fail in a scenario. A fixed one shows its errors at capture.
    fn fails_beside(&self, expr: &Expr, case: &Expr) -> bool {
        match expr.contains(&|part| part == case) {
            true => expr != case && expr.args().iter().any(|arg| self.fails_beside(arg, case)),
            false => expr.can_fail() && self.kind(expr) != Kind::Fixed,
        }
    }

    /// The mixed `CASE`s that only sums, products and other such `CASE`s stand above.
    fn find_cases<'e>(&self, expr: &'e Expr, cases: &mut Vec<&'e Expr>) {
        let is_case = matches!(expr, Expr::Call { function: Function::Case, .. });
        if (is_case || is_ring_operation(expr)) && self.kind(expr) == Kind::Mixed {
            cases.extend(is_case.then_some(expr));
            expr.args().iter().for_each(|arg| self.find_cases(arg, cases));
        }
    }

    /// All of a term's rows take the same branch, once the conditions are constant.
    fn case_total(&mut self, args: &[Expr], fold: Fold) -> Result<Expr> {
        let mut arms: Vec<Expr> = vec![];
        for (index, arg) in args.iter().enumerate() {
            if is_condition(index, args) {
                arms.push(self.opaque(arg));
                continue;
            }
            let outer_guards = self.guards.len();
            let total = self.total(arg, fold)?;
            for guard in &mut self.guards[outer_guards..] {
                let null = || Expr::null(guard.ty());
                let blanked = |(at, arm): (usize, &Expr)| if at % 2 == 0 { arm.clone() } else { null() };
                let taken = arms.iter().enumerate().map(blanked).chain([guard.clone()]);
                *guard = Expr::call(Function::Case, taken.chain((index % 2 == 1).then(null)).collect())?;
            }
            arms.push(total);
        }
        Expr::call(Function::Case, arms)
    }

    /// The coefficient that adds up `factor`, or counts, over the rows in which none of the `pieces` is NULL.
    fn sum_of(&mut self, factor: Option<Expr>, pieces: &[Expr]) -> Result<Expr> {
        let is_covered = |piece: &Expr| factor.as_ref().is_some_and(|factor| is_piece_of(piece, factor));
        // A subquery's column is computed only where it is read, just as if it were written out.
        let safe = SafeColumns::of(&self.region.parts[self.part].plan);
        let can_fail = |piece: &Expr| safe.can_fail(piece);
        let is_doubtful = |piece: &Expr| !is_covered(piece) && (can_fail(piece) || self.estimates.expr(piece).nullable);
        let counts = match pieces.iter().any(is_doubtful) {
            // The factor's own pieces must fail in the rows that are left out, too.
            true => {
                let tested = pieces.iter().filter(|piece| can_fail(piece) || is_doubtful(piece));
                Expr::all(null_tests(tested.cloned(), can_fail)?.into_iter().map(not))
            }
            false => true.into(),
        };
        Ok(self.coefficient(match factor {
            Some(factor) => Aggregate::new(Fold::Sum, only_if(counts, factor), false)?,
            None => Aggregate::new(Fold::Count, only_if(counts, true.into()), false)?,
        }))
    }

    /// Multiplies out. Where `is_guarded`, an enclosing guard already sees to integer overflow.
    fn expand(&mut self, expr: &Expr, mut is_guarded: bool) -> Result<Polynomial> {
        let args = match (self.kind(expr), expr) {
            (Kind::Fixed, _) => return Ok(Polynomial::fixed(expr.clone())),
            (Kind::Mixed, Expr::Call { args, .. }) if is_ring_operation(expr) => args,
            _ => return Ok(Polynomial::constant(self.opaque(expr))),
        };
        if expr.ty().is_integer() && expr.call_can_fail() && !is_guarded && !self.ranges.is_safe(expr) {
            let guards = match self.is_monotone(expr) {
                true => self.at_ends(expr)?.into(),
                false if self.splitter.cut.may_doubt => vec![self.at_its_largest(expr)?],
                false => return Ok(Polynomial::constant(self.opaque(expr))),
            };
            self.guards.extend(guards);
            is_guarded = true;
        }
        let first = self.expand(&args[0], is_guarded)?;
        let polynomial = match expr {
            Expr::Call { function: Function::Negate, .. } => first.negated()?,
            Expr::Call { function: Function::Add, .. } => first.plus(self.expand(&args[1], is_guarded)?)?,
            Expr::Call { function: Function::Subtract, .. } => {
                first.plus(self.expand(&args[1], is_guarded)?.negated()?)?
            }
            Expr::Call { function: Function::Multiply, .. } => first.times(self.expand(&args[1], is_guarded)?)?,
            _ => first,
        };
        Ok(if polynomial.monomials.len() <= MAX_MONOMIALS {
            polynomial
        } else {
            Polynomial::constant(self.opaque(expr))
        })
    }

    /// Whether, within a term, it only rises or only falls with one fixed piece, and is NULL where that is.
    fn is_monotone(&self, expr: &Expr) -> bool {
        let (Kind::Mixed, Expr::Call { function, args, ty }) = (self.kind(expr), expr) else {
            return self.kind(expr) != Kind::Mixed;
        };
        if *function == Function::Case {
            return args.iter().enumerate().all(|(index, arg)| is_condition(index, args) || self.is_monotone(arg));
        }
        let varying: Vec<usize> = (0..args.len()).filter(|index| self.kind(&args[*index]) != Kind::Constant).collect();
        let [index] = varying[..] else { return false };
        let keeps_order = match function {
            Function::Less | Function::LessOrEqual | Function::Greater | Function::GreaterOrEqual => {
                return args[index].ty().is_number() && self.is_monotone(&args[index]);
            }
            Function::Add | Function::Subtract | Function::Multiply | Function::Negate | Function::Cast => true,
            Function::Round | Function::Truncate | Function::Ceil | Function::Floor => index == 0,
            // They pass over a NULL, for which neither end stands.
            Function::Greatest | Function::Least => !ty.has_synonyms() && !self.has_nullable_piece(&args[index]),
            // The places of a numeric quotient depend on its size, so neighbours can round past each other.
            Function::Divide => index == 0 && ty.is_integer(),
            _ => false,
        };
        keeps_order && ty.is_number() && args[index].ty().is_number() && self.is_monotone(&args[index])
    }

    /// As large as the expression can be in any of a term's rows. It overflows if one of those does, and perhaps if none does.
    fn at_its_largest(&mut self, expr: &Expr) -> Result<Expr> {
        let size = |value: Expr| Expr::call(Function::Abs, vec![exact(value)?]);
        match (self.kind(expr), expr) {
            (Kind::Fixed, _) => Ok(self.coefficient(Aggregate::new(Fold::Max, size(expr.clone())?, false)?)),
            (Kind::Mixed, Expr::Call { function, args, ty }) if is_ring_operation(expr) => {
                let function = if *function == Function::Multiply { Function::Multiply } else { Function::Add };
                let mut largest = None;
                for arg in args {
                    largest = combine(function.clone(), largest, Some(self.at_its_largest(arg)?))?;
                }
                largest.expect("it has an operand").cast(*ty)
            }
            _ => size(self.opaque(expr)),
        }
    }

    fn has_nullable_piece(&self, expr: &Expr) -> bool {
        match self.kind(expr) {
            Kind::Constant => false,
            Kind::Fixed => self.estimates.expr(expr).nullable,
            Kind::Mixed => expr.args().iter().any(|arg| self.has_nullable_piece(arg)),
        }
    }

    /// A monotone expression at the two ends of its fixed piece.
    fn at_ends(&mut self, expr: &Expr) -> Result<[Expr; 2]> {
        Ok([self.at_end(expr, Fold::Min)?, self.at_end(expr, Fold::Max)?])
    }

    fn at_end(&mut self, expr: &Expr, end: Fold) -> Result<Expr> {
        match (self.kind(expr), expr) {
            (Kind::Fixed, _) => {
                // A finer level's end has its twin in another aggregate, so only its own direction is needed.
                let own_end = if let Expr::Column(column) = expr { self.estimates.column(*column).end } else { None };
                let aggregate = Aggregate::new(own_end.unwrap_or(end), expr.clone(), false)?;
                self.coefficient(aggregate).cast(expr.ty())
            }
            (Kind::Mixed, Expr::Call { function, args, ty }) => {
                let at = |(index, arg)| match *function == Function::Case && is_condition(index, args) {
                    true => Ok(self.opaque(arg)),
                    false => self.at_end(arg, end),
                };
                let args = args.iter().enumerate().map(at).collect::<Result<_>>()?;
                Ok(Expr::Call { function: function.clone(), args, ty: *ty })
            }
            _ => Ok(self.opaque(expr)),
        }
    }
}

fn intern(aggregates: &mut Vec<(Column, Aggregate)>, aggregate: Aggregate, splitter: &mut Splitter) -> Expr {
    if let Some((column, _)) = aggregates.iter().find(|(_, known)| *known == aggregate) {
        return (*column).into();
    }
    let column = splitter.fresh.column(aggregate.ty);
    aggregates.push((column, aggregate));
    column.into()
}

/// Tests of which one is true just where a piece is NULL. `AND` and `OR` stop at the test that decides, whereas a sum or
/// a product computes all its operands. So the pieces that can fail share the first test, which computes each of them.
pub(super) fn null_tests(
    pieces: impl IntoIterator<Item = Expr>,
    can_fail: impl Fn(&Expr) -> bool,
) -> Result<Vec<Expr>> {
    let (mut tests, infallible): (Vec<_>, Vec<_>) = pieces.into_iter().map(is_null).partition(can_fail);
    if tests.len() > 1 {
        tests = vec![Expr::call(Function::Greatest, tests)?];
    }
    tests.extend(infallible);
    Ok(tests)
}

fn zero() -> Expr {
    Expr::Literal(Value::Int(0), Type::Int8)
}

pub(super) fn is_condition(index: usize, case_args: &[Expr]) -> bool {
    index.is_multiple_of(2) && index + 1 < case_args.len()
}
