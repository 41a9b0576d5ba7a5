//! One row for each function: how SQL writes it, what it takes, when it is NULL, and whether it can fail.
//!
//! The optimiser, the bounds and the kernels believe these rows. So the table has no catch-all, and a new [`Function`]
//! does not compile until it has one. `tests/it/functions.rs` holds every row to PostgreSQL.

use super::Function::{self, *};
use super::failure;
use crate::Type::{self, Bool, Date, Int4, Int8, Text};
use crate::{Expr, draw};

#[derive(Clone, Copy)]
pub(crate) struct Row {
    pub written: Written,
    pub takes: Takes,
    pub nulls: Nulls,
    pub failing: Failing,
}

#[derive(Clone, Copy)]
pub(crate) enum Written {
    /// SQL calls it by any of these names. We print the first.
    Called(&'static [&'static str]),
    /// Between its arguments.
    Infix(&'static str),
    /// The same, or by this name.
    InfixOr(&'static str, &'static str),
    /// It has a syntax of its own, or only plans have it. This is its name in those and in messages.
    Shown(&'static str),
}

#[derive(Clone, Copy)]
pub(crate) enum Takes {
    /// Its parameters, how many of them are required, and its result.
    Just(&'static [Type], usize, Type),
    /// Several types, among which `signature` chooses. It refuses those that it does not list.
    Overloads,
}

/// When a function's result is NULL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Nulls {
    /// Exactly when some argument is.
    Strict,
    /// When some argument is, and for some other values too.
    StrictOrMore,
    /// Only if some argument is.
    OnlyIfAny,
    /// Only if all arguments are.
    OnlyIfAll,
    Never,
    /// The arguments' NULLs do not tell.
    Anytime,
}

#[derive(Clone, Copy)]
pub(crate) enum Failing {
    No,
    /// For some values.
    May,
    /// For some values, if this holds of the function, its arguments and its result's type.
    If(fn(&Function, &[Expr], Type) -> bool),
}

macro_rules! table {
    (
        $($plain:ident: $written:expr, $takes:expr, $nulls:expr, $fails:expr;)*
        ---
        $($holding:pat => $its_written:expr, $its_takes:expr, $its_nulls:expr, $its_fails:expr;)*
    ) => {
        impl Function {
            /// All that hold no constant of their own.
            pub const PLAIN: &[Function] = &[$($plain),*];

            #[inline]
            pub(crate) fn row(&self) -> Row {
                use {Failing::*, Nulls::*, Takes::*, Written::*};
                match self {
                    $(Function::$plain => Row { written: $written, takes: $takes, nulls: $nulls, failing: $fails },)*
                    $($holding => Row { written: $its_written, takes: $its_takes, nulls: $its_nulls, failing: $its_fails },)*
                }
            }
        }
    };
}

table! {
    And:            Infix("AND"),                   Overloads,                                OnlyIfAny,    No;
    Or:             Infix("OR"),                    Overloads,                                OnlyIfAny,    No;
    Not:            Shown("NOT"),                   Just(&[Bool], 1, Bool),                   Strict,       No;
    IsNull:         Shown("IS NULL"),               Overloads,                                Never,        No;
    Equal:          Infix("="),                     Overloads,                                Strict,       No;
    NotEqual:       Infix("<>"),                    Overloads,                                Strict,       No;
    Less:           Infix("<"),                     Overloads,                                Strict,       No;
    LessOrEqual:    Infix("<="),                    Overloads,                                Strict,       No;
    Greater:        Infix(">"),                     Overloads,                                Strict,       No;
    GreaterOrEqual: Infix(">="),                    Overloads,                                Strict,       No;
    Same:           Infix("IS NOT DISTINCT FROM"),  Overloads,                                Never,        No;
    Case:           Shown("CASE"),                  Overloads,                                OnlyIfAny,    No;
    Coalesce:       Called(&["coalesce"]),          Overloads,                                OnlyIfAll,    No;
    NullIf:         Called(&["nullif"]),            Overloads,                                Anytime,      No;
    Greatest:       Called(&["greatest"]),          Overloads,                                OnlyIfAll,    No;
    Least:          Called(&["least"]),             Overloads,                                OnlyIfAll,    No;
    Cast:           Shown("CAST"),                  Overloads,                                Strict,       If(failure::cast);

    Add:            Infix("+"),                     Overloads,                                Strict,       If(failure::overflow);
    Subtract:       Infix("-"),                     Overloads,                                Strict,       If(failure::overflow);
    Multiply:       Infix("*"),                     Overloads,                                Strict,       If(failure::overflow);
    Divide:         Infix("/"),                     Overloads,                                Strict,       If(failure::division);
    Modulo:         InfixOr("%", "mod"),            Overloads,                                Strict,       If(failure::division);
    Negate:         Shown("-"),                     Overloads,                                Strict,       If(failure::negation);
    Abs:            Called(&["abs"]),               Overloads,                                Strict,       If(failure::negation);
    Round:          Called(&["round"]),             Overloads,                                Strict,       No;
    Truncate:       Called(&["trunc"]),             Overloads,                                Strict,       No;
    Ceil:           Called(&["ceil", "ceiling"]),   Overloads,                                Strict,       No;
    Floor:          Called(&["floor"]),             Overloads,                                Strict,       No;
    Sign:           Called(&["sign"]),              Overloads,                                Strict,       No;
    Scale:          Called(&["scale"]),             Overloads,                                Strict,       No;
    Quotient:       Called(&["div"]),               Overloads,                                Strict,       If(failure::division);
    Power:          Called(&["power", "pow"]),      Overloads,                                Strict,       May;
    SquareRoot:     Called(&["sqrt"]),              Overloads,                                Strict,       May;
    Exp:            Called(&["exp"]),               Overloads,                                Strict,       May;
    Ln:             Called(&["ln"]),                Overloads,                                Strict,       May;
    Log:            Called(&["log"]),               Overloads,                                Strict,       May;
    Log10:          Called(&["log10"]),             Overloads,                                Strict,       May;
    WidthBucket:    Called(&["width_bucket"]),      Overloads,                                Strict,       May;
    Draw:           Called(&["draw"]),              Just(&[Int8, Int8], 2, draw::TYPE),       Strict,       No;

    Age:            Called(&["age"]),               Overloads,                                Strict,       No;
    DateBin:        Called(&["date_bin"]),          Overloads,                                Strict,       May;
    DateTrunc:      Called(&["date_trunc"]),        Overloads,                                Strict,       If(failure::unit_to_truncate);
    Extract:        Called(&["extract"]),           Overloads,                                Strict,       If(failure::unit_to_extract);
    DatePart:       Called(&["date_part"]),         Overloads,                                Strict,       If(failure::unit_to_extract);
    TimeZone:       Called(&["timezone"]),          Overloads,                                Strict,       May;
    ToDate:         Called(&["to_date"]),           Just(&[Text, Text], 2, Date),             Strict,       May;
    ToTimestamp:    Called(&["to_timestamp"]),      Overloads,                                Strict,       May;
    MakeDate:       Called(&["make_date"]),         Just(&[Int4, Int4, Int4], 3, Date),       Strict,       May;
    ToChar:         Called(&["to_char"]),           Overloads,                                StrictOrMore, If(failure::date_pattern);

    Append:         Infix("||"),                    Overloads,                                Strict,       No;
    Concat:         Called(&["concat"]),            Overloads,                                Never,        No;
    ConcatWith:     Called(&["concat_ws"]),         Overloads,                                OnlyIfAny,    No;
    Like:           Infix("LIKE"),                  Just(&[Text, Text, Text], 2, Bool),       Strict,       If(failure::like_pattern);
    ILike:          Infix("ILIKE"),                 Just(&[Text, Text, Text], 2, Bool),       Strict,       If(failure::like_pattern);
    Length:         Called(&["length", "char_length", "character_length"]), Just(&[Text], 1, Int4), Strict, No;
    OctetLength:    Called(&["octet_length"]),      Just(&[Text], 1, Int4),                   Strict,       No;
    Lower:          Called(&["lower"]),             Just(&[Text], 1, Text),                   Strict,       No;
    Upper:          Called(&["upper"]),             Just(&[Text], 1, Text),                   Strict,       No;
    InitCap:        Called(&["initcap"]),           Just(&[Text], 1, Text),                   Strict,       No;
    Substring:      Called(&["substring", "substr"]), Just(&[Text, Int4, Int4], 2, Text),     Strict,       If(failure::negative_length);
    Left:           Called(&["left"]),              Just(&[Text, Int4], 2, Text),             Strict,       No;
    Right:          Called(&["right"]),             Just(&[Text, Int4], 2, Text),             Strict,       No;
    Trim:           Called(&["btrim"]),             Just(&[Text, Text], 1, Text),             Strict,       No;
    TrimLeft:       Called(&["ltrim"]),             Just(&[Text, Text], 1, Text),             Strict,       No;
    TrimRight:      Called(&["rtrim"]),             Just(&[Text, Text], 1, Text),             Strict,       No;
    Replace:        Called(&["replace"]),           Just(&[Text, Text, Text], 3, Text),       Strict,       No;
    Translate:      Called(&["translate"]),         Just(&[Text, Text, Text], 3, Text),       Strict,       No;
    Position:       Called(&["strpos"]),            Just(&[Text, Text], 2, Int4),             Strict,       No;
    SplitPart:      Called(&["split_part"]),        Just(&[Text, Text, Int4], 3, Text),       Strict,       If(failure::part_zero);
    PadLeft:        Called(&["lpad"]),              Just(&[Text, Int4, Text], 2, Text),       Strict,       If(failure::long_padding);
    PadRight:       Called(&["rpad"]),              Just(&[Text, Int4, Text], 2, Text),       Strict,       If(failure::long_padding);
    StartsWith:     Called(&["starts_with"]),       Just(&[Text, Text], 2, Bool),             Strict,       No;
    Reverse:        Called(&["reverse"]),           Just(&[Text], 1, Text),                   Strict,       No;
    Repeat:         Called(&["repeat"]),            Just(&[Text, Int4], 2, Text),             Strict,       May;
    Ascii:          Called(&["ascii"]),             Just(&[Text], 1, Int4),                   Strict,       No;
    Chr:            Called(&["chr"]),               Just(&[Int4], 1, Text),                   Strict,       May;
    Md5:            Called(&["md5"]),               Just(&[Text], 1, Text),                   Strict,       No;
    RegexLike:      Called(&["regexp_like"]),       Just(&[Text, Text, Text], 2, Bool),       Strict,       If(failure::regex);
    RegexMatch:     Called(&["regexp_substr"]),     Just(&[Text, Text], 2, Text),             StrictOrMore, If(failure::regex);
    RegexGroup:     Shown("substring"),             Just(&[Text, Text], 2, Text),             StrictOrMore, If(failure::regex);
    RegexReplace:   Called(&["regexp_replace"]),    Just(&[Text, Text, Text, Text], 3, Text), Strict,       If(failure::regex);

    Canonical:      Shown("canonical"),             Overloads,                                Strict,       No;
    OnlyRow:        Shown("only_row"),              Overloads,                                OnlyIfAny,    May;
    Root:           Shown("root"),                  Overloads,                                Strict,       No;
    Hash:           Shown("hash"),                  Overloads,                                Never,        No;
    Spelled:        Shown("spelled"),               Overloads,                                Strict,       No;
    Place:          Shown("place"),                 Overloads,                                Never,        No;
    Unpadded:       Shown("unpadded"),              Just(&[Text], 1, Text),                   Strict,       May;
    Fails:          Shown("fails"),                 Overloads,                                Never,        No;
    ---
    In(members) =>  Shown("IN"),                    Overloads,                                members.nulls(), No;
    Among(_) =>     Shown("IN"),                    Overloads,                                Strict,       No;
    Lookup(_) =>    Shown("lookup"),                Overloads,                                Anytime,      No;
    NotNull(_) =>   Shown("not_null"),              Overloads,                                Never,        May;
    Presumed(_) =>  Shown("presumed"),              Overloads,                                Never,        May;
    Local(_, of) => Shown(of.name()),               Overloads,                                of.nulls(),   If(failure::local);
    Varchar { cut, .. } => Shown("varchar"),        Just(&[Text], 1, Text),                   Strict,       if *cut { No } else { May };
}

impl Written {
    /// The names by which SQL calls it.
    pub fn names(self) -> impl Iterator<Item = &'static str> {
        let (names, other): (&[&str], _) = match self {
            Written::Called(names) => (names, None),
            Written::InfixOr(_, name) => (&[], Some(name)),
            Written::Infix(_) | Written::Shown(_) => (&[], None),
        };
        names.iter().copied().chain(other)
    }
}

impl crate::Members {
    fn nulls(&self) -> Nulls {
        match (self.is_empty(), self.has_null()) {
            (true, _) => Nulls::OnlyIfAny,
            (false, true) => Nulls::StrictOrMore,
            (false, false) => Nulls::Strict,
        }
    }
}
