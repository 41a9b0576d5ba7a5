//! Which arguments each function takes, and the type of its result, by PostgreSQL's rules.
//!
//! Arithmetic and comparisons take any mix of integers and numerics without casts, and comparisons any mix of dates
//! and timestamps. A decimal result's precision is worked out from the arguments', so that it is a proven bound.

use crate::calendar::Unit;
use crate::function::Takes;
use crate::numeric::MAX_SCALE;
use crate::scalar::from_char::Template;
use crate::scalar::{float, number_to_char, regex, to_char};
use crate::simplify::is_never_folded;
use crate::value::no_cast;
use crate::zone::Zone;
use crate::{Code, Coercion, Dates, Error, Expr, Function, Numeric, Result, Type, Value, nested, range};

impl Function {
    /// The type that a quoted or NULL literal takes as argument `index`. Such arguments are `None` in `args`.
    pub fn untyped_argument(&self, index: usize, args: &[Option<Type>]) -> Type {
        use Function::*;
        let is_condition = |place: usize| *self == Case && place.is_multiple_of(2) && place + 1 < args.len();
        let peers = args.iter().enumerate().filter(|(place, _)| !is_condition(*place)).filter_map(|(_, ty)| *ty);
        // A literal keeps its own scale beside a decimal: '1.004' is not rounded to be compared with 1.00.
        let peer = peers.reduce(|a, b| a.common(b).unwrap_or(a)).map(Type::undeclared);
        match (self, peer) {
            _ if let Some(ty) = nested::signature::untyped_argument(self, index, args) => ty,
            // PostgreSQL reads it as a regular expression.
            (Substring, _) if args[1..].iter().all(Option::is_none) => Type::Text,
            _ if let Takes::Just(parameters, ..) = self.row().takes => {
                parameters.get(index).copied().unwrap_or(Type::Text)
            }
            (And | Or, _) => Type::Bool,
            _ if is_condition(index) => Type::Bool,
            (Round | Truncate, _) if index == 1 => Type::Int4,
            (Round | Truncate | Ceil | Floor | Sign | Abs | ToTimestamp, _) if args.len() == 1 => Type::Float8,
            (Round | Truncate | Negate | Quotient, _) => Type::Numeric,
            // Only `log` with a base has no form for doubles, which PostgreSQL otherwise prefers.
            (Log, _) if args.len() == 2 => Type::Numeric,
            _ if self.is_transcendental() => peer.filter(|ty| ty.is_numeric()).unwrap_or(Type::Float8),
            (DateTrunc | Extract | DatePart | TimeZone, _) if index == 1 => Type::Timestamptz,
            (WidthBucket, _) if index == 3 => Type::Int4,
            (WidthBucket, _) => peer.filter(|ty| ty.is_numeric()).unwrap_or(Type::Float8),
            (DateBin, _) if index == 0 => Type::Interval,
            (Age | DateBin, _) if args.contains(&Some(Type::Timestamp)) => Type::Timestamp,
            (Age | DateBin, _) => Type::Timestamptz,
            (ToChar, _) if index == 0 => Type::Timestamptz,
            (DateTrunc | Extract | DatePart | TimeZone | ToChar | ToTimestamp | Append | Concat | ConcatWith, _) => {
                Type::Text
            }
            (Add, Some(Type::Timestamp | Type::Timestamptz | Type::Time)) => Type::Interval,
            (Multiply | Divide, Some(Type::Interval)) => Type::Float8,
            _ => peer.unwrap_or(Type::Text),
        }
    }
}

impl Expr {
    /// A numeric literal, sign included: an integer, a bigint or a decimal.
    pub fn number(text: &str) -> Result<Expr> {
        text.parse().map(Expr::integer).or_else(|_| Expr::quoted(text, Type::Numeric))
    }

    /// A quoted literal, read as `ty`. Read as [`Type::Numeric`], it gets the decimal type that fits it.
    pub fn quoted(text: &str, ty: Type) -> Result<Expr> {
        Ok(match Value::parse(text, ty)? {
            Value::Numeric(number) if ty == Type::Numeric => number.into(),
            value => Expr::Literal(value, ty),
        })
    }

    /// A literal of the narrower of integer and bigint.
    pub fn integer(value: i64) -> Expr {
        Expr::Literal(Value::Int(value), if i32::try_from(value).is_ok() { Type::Int4 } else { Type::Int8 })
    }

    /// The expression as a value of `ty`; itself, if it is one.
    pub fn cast(self, ty: Type) -> Result<Expr> {
        let from = self.ty();
        match self {
            _ if from == ty => Ok(self),
            _ if from.coercion(ty).is_none() => Err(no_cast(from, ty)),
            Expr::Literal(ref value, _)
                if !is_never_folded(&Function::Cast, std::slice::from_ref(&self), ty)
                    && let Ok(value) = value.cast(from, ty) =>
            {
                Ok(Expr::Literal(value, ty))
            }
            _ => Ok(Expr::Call { function: Function::Cast, args: vec![self], ty }),
        }
    }

    /// The value of type `ty` that [`Function::Spelled`] has made this text of.
    pub fn unspelled(self, ty: Type) -> Result<Expr> {
        let bar = Expr::quoted("|", Type::Text)?;
        if !ty.innermost().is_character() {
            return Expr::call(Function::SplitPart, vec![self, bar, Expr::integer(2)])?.cast(ty);
        }
        let before = Expr::call(Function::Negate, vec![Expr::call(Function::Position, vec![self.clone(), bar])?])?;
        Expr::call(Function::Right, vec![self, before])?.cast(ty)
    }

    /// A value that is equal only where this one is identical. 1.0 and 1.00 are equal, but can be told apart.
    pub fn spelling(self) -> Result<Expr> {
        match self.ty() {
            Type::BPCHAR => Expr::call(Function::Padded, vec![self]),
            ty if ty.has_synonyms() => self.cast(Type::Text),
            _ => Ok(self),
        }
    }

    /// The cast that storing into `column` makes, or error 42804.
    pub fn assign(self, ty: Type, column: &str, dates: Dates) -> Result<Expr> {
        if self.ty().coercion(ty).is_some_and(|coercion| coercion <= Coercion::Assignment) {
            return dates.cast(self, ty);
        }
        let (to, from) = (ty.name(), self.ty().name());
        Err(Error::new(
            Code::TYPE_MISMATCH,
            format!("column \"{column}\" is of type {to} but expression is of type {from}"),
        )
        .with_hint("You will need to rewrite or cast the expression."))
    }

    /// Types a call by PostgreSQL's rules, casting the arguments as it would. Casts are made by [`Expr::cast`].
    pub fn call(function: Function, args: Vec<Expr>) -> Result<Expr> {
        if let Function::Local(dates, function) = function {
            return dates.call(*function, args);
        }
        Dates::default().call(function, args)
    }
}

/// The function that is meant, the types to cast its arguments to, and the result's.
pub(crate) fn checked(mut function: Function, args: &[Expr]) -> Result<(Function, Vec<Type>, Type)> {
    if function == Function::Substring && args.len() == 2 && args.iter().all(|arg| arg.ty().is_string()) {
        function = Function::RegexGroup;
    }
    let (wanted, ty) = match resolve(&function, args) {
        Err(error) if error.code == Code::UNKNOWN_FUNCTION => resolve_converted(&function, args).ok_or(error)?,
        resolved => resolved?,
    };
    if let Some(Err(refusal @ Error { code: Code::UNSUPPORTED, .. })) = read_pattern(&function, args) {
        return Err(refusal);
    }
    Ok((function, wanted, ty))
}

impl From<Numeric> for Expr {
    fn from(number: Numeric) -> Expr {
        let ty = number.ty();
        Expr::Literal(Value::Numeric(number), ty)
    }
}

/// Whether the pattern or the zone that a call is given can be read. None, if it takes none or that is not constant.
pub(crate) fn read_pattern(function: &Function, args: &[Expr]) -> Option<Result<()>> {
    Some(match function {
        _ if let Some(place) = function.place_of_zone() => Zone::named(args[place].literal_text()?).map(drop),
        Function::ToDate | Function::ToTimestamp => Template::new(args.get(1)?.literal_text()?).map(drop),
        _ if function.takes_regex() => {
            let constants = args[1..].iter().map(|arg| arg.literal_text().map(|text| Value::Text(text.into())));
            let values: Vec<_> =
                std::iter::once(Some(Value::Text("".into()))).chain(constants).collect::<Option<_>>()?;
            regex::apply(function, &values).map(drop)
        }
        _ => return None,
    })
}

/// What has no form for a `time` takes it as an interval, and a `character` as a text.
fn resolve_converted(function: &Function, args: &[Expr]) -> Option<(Vec<Type>, Type)> {
    let convert = |arg: &Expr| match arg.ty() {
        Type::Time => arg.clone().cast(Type::Interval).ok(),
        Type::Character(_) => arg.clone().cast(Type::Text).ok(),
        _ => Some(arg.clone()),
    };
    let adds_times = *function == Function::Add && args.iter().all(|arg| arg.ty() == Type::Time);
    if adds_times || *function == Function::MakeArray {
        return None;
    }
    resolve(function, &args.iter().map(convert).collect::<Option<Vec<_>>>()?).ok()
}

/// The types to cast the arguments to, and the result's.
fn resolve(function: &Function, args: &[Expr]) -> Result<(Vec<Type>, Type)> {
    use Function::*;
    use Type::{Bool, Date, Int2, Int4, Interval, Text, Time, Timestamp, Timestamptz};
    let types: Vec<Type> = args.iter().map(Expr::ty).collect();
    if let Some(in_floats) = float::signature(function, &types) {
        return Ok(in_floats);
    }
    if let Some(of_nested) = nested::signature::resolve(function, &types).or_else(|| range::resolve(function, &types)) {
        return Ok(of_nested);
    }
    let is_real = |ty: &Type| ty.is_number() || ty.is_float();
    let unchanged = |ty: Type| (types.clone(), ty);
    let timestamp = |ty: Type| ty.max(Timestamp);
    Ok(match (function, &types[..]) {
        (Substring, [Text, Text, ..]) => return Err(Error::unsupported("substring with SIMILAR")),
        (RegexMatch, [Text, Text, _, ..]) | (RegexReplace, [Text, Text, Text, Int2 | Int4, ..]) => {
            return Err(Error::unsupported(format_args!("{} with a position", function.name())));
        }
        _ if let Takes::Just(parameters, required, ty) = function.row().takes => {
            let fits = |(given, wanted): (&Type, &Type)| given.coercion(*wanted) == Some(Coercion::Implicit);
            if !(required..=parameters.len()).contains(&types.len()) || !types.iter().zip(parameters).all(fits) {
                return Err(undefined(function, &types));
            }
            (parameters.to_vec(), ty)
        }
        (And | Or, _) => {
            types.iter().try_for_each(|ty| condition(function, *ty))?;
            unchanged(Bool)
        }
        (IsNull | In(_) | Among(_), [_]) => unchanged(Bool),
        (Equal | NotEqual | Less | LessOrEqual | Greater | GreaterOrEqual | Same | Append, &[a, b])
            if (a != b || *function == Append) && a.member().or(b.member()).is_some() =>
        {
            return Err(undefined(function, &types));
        }
        // A cast to `text` drops the spaces, which do not count.
        (_, [a, b]) if (function.is_comparison() || *function == Same) && a != b && a.is_string() && b.is_string() => {
            (vec![Text; 2], Bool)
        }
        (NullIf, &[a, b]) if a != b && a.is_string() && b.is_string() => {
            let ty = if b == Text { Text } else { a.undeclared() };
            (vec![ty; 2], ty)
        }
        (Padded, [Type::Character(_)]) => unchanged(Text),
        (_, [a, b]) if (function.is_comparison() || *function == Same) && a.common(*b).is_some() => unchanged(Bool),
        (NullIf, &[a, b]) if a.member().is_some() && a.undeclared() != b.undeclared() => {
            return Err(undefined(&Equal, &types));
        }
        (NullIf, &[a, b]) if a.common(b).is_some() => {
            let ty = if b.is_numeric() { a.as_numeric() } else { a };
            (vec![ty, b], ty)
        }
        (Case, [branches @ .., otherwise]) if branches.len().is_multiple_of(2) => {
            branches.iter().step_by(2).try_for_each(|ty| condition(function, *ty))?;
            let ty = unify(function, *otherwise, branches.iter().skip(1).step_by(2))?;
            (branches.chunks(2).flat_map(|_| [Bool, ty]).chain([ty]).collect(), ty)
        }
        (Coalesce | Greatest | Least, [first, rest @ ..]) => {
            let ty = unify(function, *first, rest)?;
            (vec![ty; types.len()], ty)
        }
        (Canonical | NotNull(_) | Presumed(_), [ty]) | (OnlyRow, [_, ty]) | (Negate, [ty @ Interval]) => unchanged(*ty),
        (Spelled, [ty, ..]) if ty.has_synonyms() => (types.to_vec(), Type::Text),
        (Place, [_, Bool, Bool]) => (types.to_vec(), Type::Text),
        (Hash, [ty]) => (vec![*ty], Type::Int8),
        (Negate | Abs, [ty]) if ty.is_number() => unchanged(*ty),
        (Add | Subtract | Multiply | Divide | Modulo, &[a, b]) if a.is_number() && b.is_number() => {
            unchanged(arithmetic(function, a, b))
        }
        (Round | Truncate | Ceil | Floor, [ty]) if ty.is_numeric() => unchanged(rounded(*ty, 0)),
        (Round | Truncate, [ty, Int2 | Int4]) if ty.is_number() => match &args[1] {
            Expr::Literal(Value::Int(places), _) => unchanged(rounded(*ty, *places)),
            _ => unchanged(Type::Numeric),
        },
        (Scale, [ty]) if ty.is_number() => (vec![ty.as_numeric()], Int4),
        (Sign, [ty]) if ty.is_numeric() => unchanged(Type::decimal(Some(1), 0)),
        (Quotient, [a, b]) if a.is_number() && b.is_number() => {
            let digits = whole_digits(*a).filter(|_| *b != Type::Numeric).map(|whole| whole + u32::from(b.scale()));
            unchanged(Type::decimal(digits, 0))
        }
        (Power | Log, [a, b]) if a.is_number() && b.is_number() => unchanged(Type::Numeric),
        (SquareRoot | Exp | Ln | Log | Log10, [ty]) if ty.is_numeric() => unchanged(Type::Numeric),
        (Root, [Type::Numeric]) => unchanged(Type::Numeric),
        (WidthBucket, [bounds @ .., Int2 | Int4]) if bounds.len() == 3 && bounds.iter().all(|ty| ty.is_number()) => {
            unchanged(Int4)
        }
        (Age, &[a, b]) if a.is_moment() && b.is_moment() => (vec![timestamp(a.max(b)); 2], Interval),
        (DateBin, &[Interval, a, b]) if a.is_moment() && b.is_moment() => {
            let ty = if a.max(b) == Date { Timestamptz } else { a.max(b) };
            (vec![Interval, ty, ty], ty)
        }
        (Add | Subtract, [Date, Int2 | Int4]) | (Add, [Int2 | Int4, Date]) => unchanged(Date),
        (Subtract, [Date, Date]) => unchanged(Int4),
        (Subtract, &[a, b]) if a.is_moment() && b.is_moment() => (vec![a.max(b); 2], Interval),
        (Add | Subtract, &[ty, Interval]) if ty.is_moment() => (vec![timestamp(ty), Interval], timestamp(ty)),
        (Add, &[Interval, ty]) if ty.is_moment() => (vec![Interval, timestamp(ty)], timestamp(ty)),
        (Add | Subtract, [Time, Interval]) | (Add, [Interval, Time]) => unchanged(Time),
        (Subtract, [Time, Time]) => unchanged(Interval),
        (Add | Subtract, [Interval, Interval]) => unchanged(Interval),
        (Multiply | Divide, [Interval, ty]) | (Multiply, [ty, Interval]) if is_real(ty) => unchanged(Interval),
        (DateTrunc, &[Text, ty]) if ty.is_moment() => {
            let ty = if ty == Date { Timestamptz } else { ty };
            args[0].literal_text().map(|unit| Unit::to_truncate(unit, ty)).transpose()?;
            (vec![Text, ty], ty)
        }
        (Extract, &[Text, ty]) if ty.is_moment() || matches!(ty, Interval | Time) => {
            let unit = args[0].literal_text().map(|unit| Unit::to_extract(unit, ty)).transpose()?;
            unchanged(unit.map_or(Type::Numeric, |unit| Type::decimal(Some(field_digits(unit, ty)), unit.scale(ty))))
        }
        (DatePart, &[Text, ty]) if ty.is_moment() || matches!(ty, Interval | Time) => {
            (vec![Text, timestamp(ty)], Type::Float8)
        }
        (TimeZone, [Text, Timestamp]) | (ToTimestamp, [Text, Text]) => unchanged(Timestamptz),
        (TimeZone, [Text, Date | Timestamptz]) => (vec![Text, Timestamptz], Timestamp),
        (TimeZone, [_, Time]) => return Err(Error::unsupported("type time with time zone")),
        (TimeZone, [Interval, _]) => return Err(Error::unsupported("an interval as a time zone")),
        (ToTimestamp, [ty]) if is_real(ty) => (vec![Type::Float8], Timestamptz),
        (ToChar, [ty, Text]) if ty.is_moment() => {
            args[1].literal_text().map(|pattern| to_char::format(0, pattern)).transpose()?;
            (vec![timestamp(*ty), Text], Text)
        }
        (ToChar, [ty, Text]) if ty.is_number() => {
            args[1].literal_text().map(number_to_char::Pattern::new).transpose()?;
            (vec![Type::Numeric, Text], Text)
        }
        (ToChar, [ty, Text]) | (DateTrunc, [Text, ty @ Interval]) if is_real(ty) || *ty == Interval => {
            return Err(Error::unsupported(format_args!("{} of type {}", function.name(), ty.name())));
        }
        (Append, [a, b]) if a.is_string() || b.is_string() => (vec![Text; 2], Text),
        (Concat, [_, ..]) => unchanged(Text),
        (ConcatWith, [separator, rest @ ..]) if separator.is_string() && !rest.is_empty() => {
            ([&[Text], rest].concat(), Text)
        }
        _ => return Err(undefined(function, &types)),
    })
}

/// Those of a moment fit an `integer`, so that the usual cast cannot fail, and may be a join's key.
fn field_digits(unit: Unit, of: Type) -> u32 {
    match (unit, of) {
        (Unit::Epoch, _) => 22,
        (_, Type::Interval) => 10,
        _ => 8,
    }
}

/// The most digits before the point, if that is known.
pub(crate) fn whole_digits(ty: Type) -> Option<u32> {
    match ty.as_numeric() {
        Type::Decimal { precision, scale } => {
            precision.map(|precision| u32::from(precision).saturating_sub(scale.into()))
        }
        _ => None,
    }
}

fn arithmetic(function: &Function, a: Type, b: Type) -> Type {
    if a.is_integer() && b.is_integer() {
        return a.max(b);
    }
    let scale = if *function == Function::Multiply { a.scale() + b.scale() } else { a.scale().max(b.scale()) };
    if *function == Function::Divide || a == Type::Numeric || b == Type::Numeric || scale > MAX_SCALE {
        return Type::Numeric;
    }
    let whole = whole_digits(a).zip(whole_digits(b)).map(|(a, b)| match function {
        Function::Multiply => a + b,
        Function::Modulo => a.min(b),
        _ => a.max(b) + 1,
    });
    Type::decimal(whole.map(|whole| whole + u32::from(scale)), scale)
}

fn rounded(ty: Type, places: i64) -> Type {
    let scale = places.clamp(0, MAX_SCALE.into()) as u16;
    let may_carry = places < ty.scale().into();
    Type::decimal(whole_digits(ty).map(|whole| whole + u32::from(may_carry) + u32::from(scale)), scale)
}

fn unify<'a>(function: &Function, first: Type, rest: impl IntoIterator<Item = &'a Type>) -> Result<Type> {
    rest.into_iter().try_fold(first, |a, b| {
        a.common(*b).ok_or_else(|| {
            let name = function.name().to_uppercase();
            Error::new(Code::TYPE_MISMATCH, format!("{name} types {} and {} cannot be matched", a.name(), b.name()))
        })
    })
}

fn condition(function: &Function, ty: Type) -> Result<()> {
    if ty == Type::Bool {
        return Ok(());
    }
    let message = format!("argument of {} must be type boolean, not type {}", function.name(), ty.name());
    Err(Error::new(Code::TYPE_MISMATCH, message))
}

fn undefined(function: &Function, types: &[Type]) -> Error {
    let names: Vec<&str> = types.iter().map(|ty| ty.name()).collect();
    let message = match (function, function.operator()) {
        (Function::Not, _)
            if let [ty] = types
                && let Err(error) = condition(function, *ty) =>
        {
            return error;
        }
        (_, Some(symbol)) => format!("operator does not exist: {}", names.join(&format!(" {symbol} "))),
        _ => format!("function {}({}) does not exist", function.name(), names.join(", ")),
    };
    Error::new(Code::UNKNOWN_FUNCTION, message).with_hint("You might need to add explicit type casts.")
}
