//! Expressions over vectors.
//!
//! `CASE`, `AND`, `OR` and `COALESCE` are lazy: `CASE WHEN n <> 0 THEN x / n END` raises no error. But picking out
//! the rows that reach a branch costs more than most branches do. So a branch is first computed for all rows, and
//! only if that fails is it computed again for just those that matter.

use std::collections::hash_map::Entry;

use arrow::buffer::{BooleanBuffer, NullBuffer};

use crate::bounds::extremes_among;
use crate::fused::{self, Operand};
use crate::kernel::{self, lanes};
use crate::{Code, Column, Data, Error, Expr, Function, Result, Type, Value, Vector, scalar};

/// What the texts or numerics of one vector may take. Without a bound, a short statement could fill any memory.
const MAX_VECTOR_BYTES: usize = 128 << 20;
/// Rows whose values pass that on the way to their results are computed so many at a time, which allows each 1 MiB.
pub const LONG_ROWS_AT_ONCE: usize = 128;
/// Fewer calls on plain vectors are as quick one by one as they are fused.
const FUSED_CALLS_MIN: usize = 3;
/// Where an expression does not compile, its parts are tried, and theirs. This many failures in a row end that.
const FUSING_FAILURES_MAX: u8 = 3;

impl Expr {
    /// Its value for each of `rows` rows, whose columns `input` supplies.
    pub fn evaluate(&self, rows: usize, input: &dyn Fn(Column) -> Vector) -> Result<Vector> {
        if rows == 0 {
            return Ok(Vector::from_values(&[], self.ty()));
        }
        let operands = |column| Operand::Each(input(column));
        Batch {
            rows,
            input,
            fusing: Some(Fusing { operands: &operands, calls_min: FUSED_CALLS_MIN, failures: 0 }),
            careful: false,
        }
        .evaluate(self)
        .or_else(|error| self.evaluate_in_pieces(rows, input, error))
    }

    /// As [`Expr::evaluate`], for at least one row. `operands` supplies the same columns in whatever form they are held,
    /// which spares most arithmetic from making vectors of them.
    pub fn evaluate_factored<'a>(
        &self,
        rows: usize,
        input: &dyn Fn(Column) -> Vector,
        operands: &dyn Fn(Column) -> Operand<'a>,
    ) -> Result<Vector> {
        Batch { rows, input, fusing: Some(Fusing { operands, calls_min: 1, failures: 0 }), careful: false }
            .evaluate(self)
            .or_else(|error| self.evaluate_in_pieces(rows, input, error))
    }

    /// For rows that have given this error together. Gives it back unless it was for their size.
    #[cold]
    fn evaluate_in_pieces(&self, rows: usize, input: &dyn Fn(Column) -> Vector, error: Error) -> Result<Vector> {
        if error.code != Code::OUT_OF_MEMORY || rows <= LONG_ROWS_AT_ONCE {
            return Err(error);
        }
        let columns = foldhash::HashMap::from_iter(self.columns().into_iter().map(|column| (column, input(column))));
        let (mut pieces, mut bytes) = (vec![], 0);
        for start in (0..rows).step_by(LONG_ROWS_AT_ONCE) {
            let len = LONG_ROWS_AT_ONCE.min(rows - start);
            let piece = self.evaluate(len, &|column| columns[&column].slice(start, len))?;
            // A part of a text would keep all of it alive.
            let piece = Vector::from_values(&Vec::from_iter(piece.values()), self.ty());
            bytes += text_bytes(&piece);
            check_size(bytes)?;
            pieces.push(piece);
        }
        Ok(Vector::concat(&pieces, self.ty()))
    }
}

#[derive(Clone, Copy)]
struct Batch<'a, 'b> {
    rows: usize,
    input: &'a dyn Fn(Column) -> Vector,
    fusing: Option<Fusing<'a, 'b>>,
    /// Set in a second attempt, so that nested branches are not each tried twice again.
    careful: bool,
}

/// How parts of the expression are to be fused.
#[derive(Clone, Copy)]
struct Fusing<'a, 'b> {
    operands: &'a dyn Fn(Column) -> Operand<'b>,
    /// The fewest calls that a part must have.
    calls_min: usize,
    /// How many of the parts around this one have not compiled.
    failures: u8,
}

impl Batch<'_, '_> {
    fn evaluate(mut self, expr: &Expr) -> Result<Vector> {
        governor::checkpoint();
        if let Some(fusing) = self.fusing.filter(|fusing| fused::suits(expr, self.rows, fusing.calls_min)) {
            let plainly = |rows: &[u32]| {
                let input = &|column| match (fusing.operands)(column) {
                    Operand::Each(vector) => vector.take(rows),
                    _ => (self.input)(column).take(rows),
                };
                Batch { rows: rows.len(), input, fusing: None, careful: self.careful }.evaluate(expr)
            };
            if let Some(outcome) = fused::evaluate(expr, self.rows, fusing.operands, plainly) {
                return outcome;
            }
            let failures = fusing.failures + 1;
            self.fusing = (failures < FUSING_FAILURES_MAX).then_some(Fusing { failures, ..fusing });
        }
        match expr {
            Expr::Column(column) => Ok((self.input)(*column)),
            Expr::Literal(value, ty) => Ok(Vector::constant(value.clone(), *ty, self.rows)),
            Expr::Parameter(index, _) => Err(scalar::unfilled(*index)),
            Expr::Call { function, args, ty } => match (function, &args[..]) {
                (Function::And | Function::Or, _) => self.connective(*function == Function::Or, args),
                (Function::Case, _) => self.case(args, *ty),
                (Function::Fails, [arg]) => Ok(self.fails(arg)),
                (Function::Coalesce, _) => self.coalesce(args, *ty),
                (_, [Expr::Call { function: Function::Divide, args: operands, ty: Type::Numeric }, places @ ..])
                    if function.rounding().is_some()
                        || (*function == Function::Cast && ty.is_number() && *ty != Type::Numeric) =>
                {
                    let (operands, mut args) = (self.each(operands)?, self.each(places)?);
                    if let Some(rounded) = kernel::rounded_quotient(function, &operands, &args, *ty) {
                        return Ok(rounded);
                    }
                    args.insert(0, apply(&Function::Divide, &operands, Type::Numeric)?);
                    apply(function, &args, *ty)
                }
                _ if let Some(duration) = kernel::Duration::of(function, args)
                    && let Some(values) = duration.apply(&self.each(duration.ends)?, *ty) =>
                {
                    Ok(values)
                }
                _ => apply(function, &self.each(args)?, *ty),
            },
        }
    }

    fn each(self, exprs: &[Expr]) -> Result<Vec<Vector>> {
        exprs.iter().map(|expr| self.evaluate(expr)).collect()
    }

    /// Its values in the `live` rows, of which there are some, and anything in the others.
    fn branch(self, expr: &Expr, live: &BooleanBuffer) -> Result<Vector> {
        let all_live = || live.count_set_bits() == self.rows;
        if !self.careful || all_live() || !expr.can_fail() {
            match self.evaluate(expr) {
                Err(_) if !all_live() => {}
                outcome => return outcome,
            }
        }
        let rows: Vec<u32> = live.set_indices_u32().collect();
        let input = |column| (self.input)(column).take(&rows);
        let values = Batch { rows: rows.len(), input: &input, fusing: None, careful: true }.evaluate(expr)?;
        let mut places = vec![0; self.rows];
        rows.iter().zip(0..).for_each(|(row, place)| places[*row as usize] = place);
        Ok(values.take(&places))
    }

    fn fails(self, expr: &Expr) -> Vector {
        if self.evaluate(expr).is_ok() {
            return Vector::constant(Value::Bool(false), Type::Bool, self.rows);
        }
        let columns = foldhash::HashMap::from_iter(expr.columns().into_iter().map(|it| (it, (self.input)(it))));
        let fails = |row| {
            governor::checkpoint();
            expr.evaluate_row(&|column| columns[&column].value(row)).is_err()
        };
        Vector::booleans(BooleanBuffer::collect_bool(self.rows, fails), None)
    }

    /// `OR`, which true decides, or `AND`, which false does.
    fn connective(self, decisive: bool, args: &[Expr]) -> Result<Vector> {
        let mut open = BooleanBuffer::new_set(self.rows);
        let mut known: Option<NullBuffer> = None;
        for arg in args {
            let values = self.branch(arg, &open)?;
            let (truths, nulls) = (values.truths(), values.validity());
            let undecided = match &nulls {
                _ if decisive => !&truths,
                Some(nulls) => &truths | &!nulls.inner(),
                None => truths,
            };
            open = &open & &undecided;
            known = NullBuffer::union(known.as_ref(), nulls.as_ref());
            if open.count_set_bits() == 0 {
                return Ok(Vector::constant(Value::Bool(decisive), Type::Bool, self.rows));
            }
        }
        let nulls = known.map(|known| NullBuffer::new(known.inner() | &!&open));
        Ok(Vector::booleans(if decisive { !&open } else { open }, nulls))
    }

    fn case(self, args: &[Expr], ty: Type) -> Result<Vector> {
        let mut open = BooleanBuffer::new_set(self.rows);
        let mut result = Vector::constant(Value::Null, ty, self.rows);
        let (mut left, mut taken) = (self.rows, Vec::new());
        for branch in args.chunks(2) {
            let chosen = match branch {
                [when, _] => &self.branch(when, &open)?.truths() & &open,
                _ => open.clone(),
            };
            let count = chosen.count_set_bits();
            if count == 0 {
                continue;
            }
            let values = self.branch(&branch[branch.len() - 1], &chosen)?;
            left -= count;
            if left == 0 {
                result = values;
                break;
            }
            open = &open ^ &chosen;
            taken.push((chosen, values));
        }
        Ok(taken.iter().fold(result, |result, (chosen, values)| Vector::select(chosen, values, &result)))
    }

    fn coalesce(self, args: &[Expr], ty: Type) -> Result<Vector> {
        let mut result = Vector::constant(Value::Null, ty, self.rows);
        for arg in args {
            let Some(nulls) = result.validity() else { break };
            let open = !nulls.inner();
            result = Vector::select(&open, &self.branch(arg, &open)?, &result);
        }
        Ok(result)
    }
}

/// A function that needs all its arguments, over at least one row.
pub(crate) fn apply(function: &Function, args: &[Vector], ty: Type) -> Result<Vector> {
    let len = args[0].len;
    if args.iter().all(|arg| arg.as_constant().is_some()) {
        return Ok(Vector::constant(by_rows(function, args, ty, 1)?.remove(0), ty, len));
    }
    if *function == Function::Append {
        check_size(args.iter().map(text_bytes).sum())?;
    }
    // These kernels are slow enough for a table to be worth trying first.
    let costly = matches!(
        (function, ty),
        (Function::Like | Function::ILike, _)
            | (Function::Divide, Type::Numeric)
            | (Function::Cast | Function::Append, Type::Text)
    );
    let (kernel, table) = (|| kernel::apply(function, args, ty), || tabulated(function, args, ty));
    match if costly { table().or_else(kernel) } else { kernel().or_else(table) } {
        Some(vector) => Ok(vector),
        None => Ok(Vector::from_values(&by_rows(function, args, ty, len)?, ty)),
    }
}

fn by_rows(function: &Function, args: &[Vector], ty: Type, len: usize) -> Result<Vec<Value>> {
    let types: Vec<Type> = args.iter().map(|arg| arg.ty).collect();
    let mut values = Vec::with_capacity(args.len());
    let mut bytes = 0;
    let mut known = foldhash::HashMap::<Vec<Value>, Value>::default();
    let row = |row| {
        values.clear();
        values.extend(args.iter().map(|arg| arg.value(row)));
        // Prices and rates repeat, and to look one up is far cheaper than to take its logarithm again.
        let is_costly = function.is_transcendental() && !ty.is_float();
        let value = match is_costly.then(|| known.entry(values.clone())) {
            Some(Entry::Occupied(known)) => known.get().clone(),
            Some(Entry::Vacant(unknown)) => unknown.insert(scalar::apply(function, &values, &types, ty)?).clone(),
            None => scalar::apply(function, &values, &types, ty)?,
        };
        bytes += value_bytes(&value);
        check_size(bytes).map(|()| value)
    };
    (0..len).map(row).collect()
}

fn value_bytes(value: &Value) -> usize {
    match value {
        Value::Text(text) => text.len(),
        Value::Numeric(number) => number.digits.bits() as usize / 8,
        _ => 0,
    }
}

fn text_bytes(texts: &Vector) -> usize {
    match &texts.data {
        Data::Text(texts) => texts.lengths().map(|length| length as usize).sum(),
        Data::Constant(text) => value_bytes(text) * texts.len,
        _ => (0..texts.len).map(|row| value_bytes(&texts.value(row))).sum(),
    }
}

pub(crate) fn check_size(bytes: usize) -> Result<()> {
    if bytes <= MAX_VECTOR_BYTES {
        return Ok(());
    }
    Err(Error::new(Code::OUT_OF_MEMORY, "out of memory: an expression makes values that are too long"))
}

/// Where one argument varies, and among few values, computes the function once for each of those. They may include
/// some that no row has, so an error proves nothing. What lies under a NULL need be no value of its type, and is left out.
fn tabulated(function: &Function, args: &[Vector], ty: Type) -> Option<Vector> {
    let mut varying = args.iter().filter(|arg| arg.as_constant().is_none());
    let (arg, None) = (varying.next().filter(|_| function.is_strict())?, varying.next()) else { return None };
    let present = Some(arg.present()).filter(|present| present.count_set_bits() > 0)?;
    let (domain, codes) = match &arg.data {
        &Data::Narrow { ref values, min, max } if max.abs_diff(min) < arg.len as u64 / 2 => {
            // The vector's own bounds may be those of NULLs, also of some that a filter has since removed.
            let (min, max) = extremes_among(values, &present);
            (
                Vector::narrow((min..=max).collect(), arg.ty, None),
                lanes::map(values, |value| (value.max(min).min(max) - min) as u32),
            )
        }
        Data::Text(texts) => {
            let (texts, codes) = kernel::text::distinct(texts, &present, arg.len / 8)?;
            (Vector::from_arrow(&texts, arg.ty), codes.into())
        }
        _ => return None,
    };
    let shrunk = |arg: &Vector| if arg.as_constant().is_some() { arg.slice(0, domain.len) } else { domain.clone() };
    let table = apply(function, &args.iter().map(shrunk).collect::<Vec<_>>(), ty).ok()?;
    Some(table.take(&codes).masked(arg.nulls.as_ref()))
}
