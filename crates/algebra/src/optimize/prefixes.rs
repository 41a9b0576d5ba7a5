//! Joining texts to their prefixes by a key.
//!
//! `dialled LIKE prefix || '%'` would compare every call with every prefix. But a text has few beginnings, and a pattern's literal start
//! has to be one of them. So each text is repeated for each of its beginnings, and joined on that:
//!
//! ```text
//! calls ⋈ deck ON dialled LIKE prefix || '%'
//! calls, generate_series(0, length(dialled)) n ⋈ deck ON left(dialled, n) = start_of(prefix || '%') AND dialled LIKE prefix || '%'
//! ```
//!
//! Only one `n` has the length of that start, so no pair comes twice. The condition itself stays, and decides.

use exact::{Column, Expr, Function, Result, Series, Type, Value};

/// Longer beginnings are not told apart, so that a long text is not repeated for each of its characters.
const CHARS_MAX: i64 = 24;

/// A condition that holds only if the `text` begins with `start`.
pub(super) struct PrefixTest {
    pub text: Expr,
    pub start: Expr,
}

fn text(value: &str) -> Expr {
    Expr::Literal(Value::Text(value.into()), Type::Text)
}

impl PrefixTest {
    pub fn of(condition: &Expr) -> Option<PrefixTest> {
        use Function::{Equal, ILike, Left, Length, Like, Lower, Position, SplitPart, StartsWith, Substring};
        let Expr::Call { function, args, .. } = condition else { return None };
        let is_one = |number: &Expr| number.literal() == Some(&Value::Int(1));
        // `left(text, length(start)) = start`, and its like.
        let begins = |one: &Expr, other: &Expr| match (one, one.args()) {
            (Expr::Call { function: Position, .. }, [whole, start]) if is_one(other) => {
                Some((whole.clone(), start.clone()))
            }
            (
                Expr::Call { function: function @ (Left | Substring), .. },
                [whole, from @ .., Expr::Call { function: Length, .. }],
            ) if (*function == Left || matches!(from, [from] if is_one(from))) && other.ty() == Type::Text => {
                Some((whole.clone(), other.clone()))
            }
            _ => None,
        };
        let (whole, start) = match (function, &args[..]) {
            (StartsWith, [whole, start]) => (whole.clone(), start.clone()),
            (Equal, [one, other]) => begins(one, other).or_else(|| begins(other, one))?,
            (Like | ILike, [whole, pattern]) if !starts_with_a_wildcard(pattern) => {
                let before = |start, special| Expr::call(SplitPart, vec![start, text(special), Expr::integer(1)]);
                let start = ["%", "_", "\\"].into_iter().try_fold(pattern.clone(), before).ok()?;
                let folded = |value| if *function == ILike { Expr::call(Lower, vec![value]).ok() } else { Some(value) };
                (folded(whole.clone())?, folded(start)?)
            }
            _ => return None,
        };
        Some(PrefixTest { text: whole, start })
    }

    /// The lengths of the text's beginnings, and the equality that one of them meets.
    pub fn key(&self, length: Column) -> Result<(Series, Expr)> {
        let most = Expr::integer(CHARS_MAX);
        let longest =
            Expr::call(Function::Least, vec![Expr::call(Function::Length, vec![self.text.clone()])?, most.clone()])?;
        let beginning = Expr::call(Function::Left, vec![self.text.clone(), length.into()])?;
        let start = Expr::call(Function::Left, vec![self.start.clone(), most])?;
        Ok((
            Series::new(Expr::integer(0), longest, Expr::integer(1)),
            Expr::call(Function::Equal, vec![beginning, start])?,
        ))
    }
}

fn starts_with_a_wildcard(pattern: &Expr) -> bool {
    match pattern {
        Expr::Literal(Value::Text(first), _) => first.starts_with(['%', '_']),
        Expr::Call { function: Function::Append | Function::Concat, args, .. } => starts_with_a_wildcard(&args[0]),
        _ => false,
    }
}
