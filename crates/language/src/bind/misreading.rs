//! The forms that are refused because earlier versions read them otherwise than PostgreSQL does.
//!
//! A stored text may be refused for many reasons, and what was made from it stays right. After one of these it may not.

use exact::{Error, Expr, Function, Type, Value};

#[derive(Clone, Copy)]
pub(super) enum Misreading {
    KeyBesideItsCast,
    KeyInTwoSpellings,
    KeyShownTwice,
    ImpliedKey,
    FactoredKey,
    ComputedEscape,
}

impl Misreading {
    const ALL: [Misreading; 6] = [
        Self::KeyBesideItsCast,
        Self::KeyInTwoSpellings,
        Self::KeyShownTwice,
        Self::ImpliedKey,
        Self::FactoredKey,
        Self::ComputedEscape,
    ];

    pub fn refusal(self) -> Error {
        const ALIKE: &str = "Write it alike each time, or group by positions.";
        let (form, hint) = match self {
            Self::KeyBesideItsCast => ("one key of grouping sets both with and without a cast", ALIKE),
            Self::KeyInTwoSpellings => ("one key of grouping sets in two spellings", ALIKE),
            Self::KeyShownTwice => {
                ("showing twice a key of grouping sets that has a subquery", "Compute the key in a subquery in FROM.")
            }
            Self::ImpliedKey => {
                ("an integer beside a numeric, where its cast is a key of grouping sets", "Write the cast there too.")
            }
            Self::FactoredKey => (
                "a key of grouping sets that is spread over an OR in HAVING",
                "Take what the operands of the OR have in common out of it.",
            ),
            Self::ComputedEscape => ("an expression after ESCAPE", "Write it as one string."),
        };
        Error::unsupported(form).with_hint(hint)
    }
}

/// Whether the binder's error refuses a form that an earlier version may have answered wrongly.
pub fn refuses_a_misreading(error: &Error) -> bool {
    // A constant with trailing spaces beside a `character` may be refused when it is folded.
    let padded = Expr::call(Function::Unpadded, vec![Expr::Literal(Value::Text(" ".into()), Type::Text)]);
    let mut refusals =
        Misreading::ALL.map(Misreading::refusal).into_iter().chain(padded.and_then(Expr::simplify).err());
    refusals.any(|refusal| refusal.message == error.message)
}
