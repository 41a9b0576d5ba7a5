//! One row for each function: how SQL writes it, what it takes, when it is NULL, and whether it can fail.
//!
//! The optimiser, the bounds and the kernels believe these rows. So the table has no catch-all, and a new [`Function`]
//! does not compile until it has one. `tests/it/functions.rs` holds every row to PostgreSQL.

use super::Function::{self, *};
use super::failure;
use crate::Type::{self, Bool, Date, Float8, Int4, Int8, Json, Jsonb, Numeric, Range, Text, Timestamp, Timestamptz};
use crate::types::{INTEGERS, TEXTS};
use crate::{Expr, MemberType, draw};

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
    /// The same, for any one type of members, which the arguments have in common.
    Arrays(&'static [Role], usize, Role),
    /// Several types, among which `signature` chooses. It refuses those that it does not list.
    Overloads,
}

#[derive(Clone, Copy)]
pub(crate) enum Role {
    Array,
    Member,
    Fixed(Type),
}

const INTEGER: Role = Role::Fixed(Int4);
const TEXT: Role = Role::Fixed(Text);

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
                use {Failing::*, Nulls::*, Role::*, Takes::*, Written::*};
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
    TrimScale:      Called(&["trim_scale"]),        Just(&[Numeric], 1, Numeric),             Strict,       No;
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
    MakeTimestamp:  Called(&["make_timestamp"]),    Just(&[Int4, Int4, Int4, Int4, Int4, Float8], 6, Timestamp), Strict, May;
    DateTruncInZone: Shown("date_trunc"),           Just(&[Text, Timestamptz, Text], 3, Timestamptz), Strict, May;
    ToChar:         Called(&["to_char"]),           Overloads,                                StrictOrMore, If(failure::to_char_pattern);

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

    Field:          Infix("->"),                    Overloads,                                StrictOrMore, If(failure::written_json);
    FieldText:      Infix("->>"),                   Overloads,                                StrictOrMore, If(failure::written_json);
    Path:           Infix("#>"),                    Overloads,                                StrictOrMore, If(failure::written_json);
    PathText:       Infix("#>>"),                   Overloads,                                StrictOrMore, If(failure::written_json);
    HasKey:         InfixOr("?", "jsonb_exists"),   Just(&[Jsonb, Text], 2, Bool),            Strict,       No;
    HasAnyKey:      InfixOr("?|", "jsonb_exists_any"), Just(&[Jsonb, TEXTS], 2, Bool),        Strict,       No;
    HasAllKeys:     InfixOr("?&", "jsonb_exists_all"), Just(&[Jsonb, TEXTS], 2, Bool),        Strict,       No;
    Contains:       Infix("@>"),                    Overloads,                                Strict,       No;
    ContainedBy:    Infix("<@"),                    Overloads,                                Strict,       No;
    JsonbConcat:    InfixOr("||", "jsonb_concat"),  Just(&[Jsonb, Jsonb], 2, Jsonb),          Strict,       No;
    JsonbDelete:    Infix("-"),                     Overloads,                                Strict,       May;
    JsonbDeletePath: Infix("#-"),                   Just(&[Jsonb, TEXTS], 2, Jsonb),          Strict,       May;
    JsonbSet:       Called(&["jsonb_set"]),         Just(&[Jsonb, TEXTS, Jsonb, Bool], 3, Jsonb), Strict,   May;
    JsonbInsert:    Called(&["jsonb_insert"]),      Just(&[Jsonb, TEXTS, Jsonb, Bool], 3, Jsonb), Strict,   May;
    JsonbPretty:    Called(&["jsonb_pretty"]),      Just(&[Jsonb], 1, Text),                  Strict,       No;
    JsonStripNulls: Called(&["json_strip_nulls"]),  Just(&[Json], 1, Json),                   Strict,       May;
    JsonbStripNulls: Called(&["jsonb_strip_nulls"]), Just(&[Jsonb], 1, Jsonb),                Strict,       No;
    JsonTypeof:     Called(&["json_typeof"]),       Just(&[Json], 1, Text),                   Strict,       No;
    JsonbTypeof:    Called(&["jsonb_typeof"]),      Just(&[Jsonb], 1, Text),                  Strict,       No;
    JsonArrayLength: Called(&["json_array_length"]), Just(&[Json], 1, Int4),                  Strict,       May;
    JsonbArrayLength: Called(&["jsonb_array_length"]), Just(&[Jsonb], 1, Int4),               Strict,       May;
    ToJson:         Called(&["to_json"]),           Overloads,                                Strict,       No;
    ToJsonb:        Called(&["to_jsonb"]),          Overloads,                                Strict,       If(failure::written_json);
    JsonBuildArray: Called(&["json_build_array"]),  Overloads,                                Never,        No;
    JsonbBuildArray: Called(&["jsonb_build_array"]), Overloads,                               Never,        If(failure::written_json);
    JsonBuildObject: Called(&["json_build_object"]), Overloads,                               Never,        If(failure::keys);
    JsonbBuildObject: Called(&["jsonb_build_object"]), Overloads,                             Never,        If(failure::keys);
    JsonObject:     Called(&["json_object"]),       Just(&[TEXTS, TEXTS], 1, Json),           Strict,       May;
    JsonbObject:    Called(&["jsonb_object"]),      Just(&[TEXTS, TEXTS], 1, Jsonb),          Strict,       May;
    RowToJson:      Shown("row_to_json"),           Overloads,                                Never,        If(failure::keys);
    JsonElements:   Shown("elements"),              Overloads,                                Strict,       May;
    JsonPairs:      Shown("pairs"),                 Overloads,                                Strict,       May;
    JsonKeyAt:      Shown("key_at"),                Overloads,                                StrictOrMore, If(failure::written_json);
    JsonValueAt:    Shown("value_at"),              Overloads,                                StrictOrMore, No;

    MakeArray:      Shown("ARRAY"),                 Overloads,                                Never,        No;
    Element:        Shown("element"),               Arrays(&[Array, INTEGER], 2, Member),     StrictOrMore, No;
    Slice:          Shown("slice"),                 Arrays(&[Array, INTEGER, INTEGER], 3, Array), Strict,   No;
    Overlaps:       Infix("&&"),                    Overloads,                                Strict,       No;
    Cardinality:    Called(&["cardinality"]),       Arrays(&[Array], 1, INTEGER),             Strict,       No;
    ArrayLength:    Called(&["array_length"]),      Arrays(&[Array, INTEGER], 2, INTEGER),    StrictOrMore, No;
    ArrayLower:     Called(&["array_lower"]),       Arrays(&[Array, INTEGER], 2, INTEGER),    StrictOrMore, No;
    ArrayUpper:     Called(&["array_upper"]),       Arrays(&[Array, INTEGER], 2, INTEGER),    StrictOrMore, No;
    ArrayDimensions: Called(&["array_ndims"]),      Arrays(&[Array], 1, INTEGER),             StrictOrMore, No;
    ArrayBounds:    Called(&["array_dims"]),        Arrays(&[Array], 1, TEXT),                StrictOrMore, No;
    ArrayCat:       Called(&["array_cat"]),         Arrays(&[Array, Array], 2, Array),        OnlyIfAll,    No;
    ArrayAppend:    Called(&["array_append"]),      Arrays(&[Array, Member], 2, Array),       Never,        No;
    ArrayPrepend:   Called(&["array_prepend"]),     Arrays(&[Member, Array], 2, Array),       Never,        No;
    ArrayRemove:    Called(&["array_remove"]),      Arrays(&[Array, Member], 2, Array),       OnlyIfAny,    No;
    ArrayReplace:   Called(&["array_replace"]),     Arrays(&[Array, Member, Member], 3, Array), OnlyIfAny,  No;
    ArrayPosition:  Called(&["array_position"]),    Arrays(&[Array, Member, INTEGER], 2, INTEGER), Anytime, If(failure::null_start);
    ArrayPositions: Called(&["array_positions"]),   Arrays(&[Array, Member], 2, Fixed(INTEGERS)), OnlyIfAny, No;
    ArrayFill:      Called(&["array_fill"]),        Overloads,                                Never,        May;
    TrimArray:      Called(&["trim_array"]),        Arrays(&[Array, INTEGER], 2, Array),      Strict,       May;
    ArrayBucket:    Shown("width_bucket"),          Arrays(&[Member, Array], 2, INTEGER),     Strict,       May;
    ArrayToString:  Called(&["array_to_string"]),   Arrays(&[Array, TEXT, TEXT], 2, TEXT),    OnlyIfAny,    No;
    StringToArray:  Called(&["string_to_array"]),   Just(&[Text, Text, Text], 2, TEXTS),      OnlyIfAny,    No;
    RegexGroups:    Called(&["regexp_match"]),      Just(&[Text, Text, Text], 2, TEXTS),      StrictOrMore, If(failure::regex);
    RegexSplit:     Called(&["regexp_split_to_array"]), Just(&[Text, Text, Text], 2, TEXTS),  Strict,       If(failure::regex);

    Int4Range:      Called(&["int4range"]),         Just(&[Int4, Int4, Text], 2, Range(MemberType::Int4)), Never, May;
    Int8Range:      Called(&["int8range"]),         Just(&[Int8, Int8, Text], 2, Range(MemberType::Int8)), Never, May;
    NumRange:       Called(&["numrange"]),          Just(&[Numeric, Numeric, Text], 2, Range(MemberType::Numeric)), Never, May;
    DateRange:      Called(&["daterange"]),         Just(&[Date, Date, Text], 2, Range(MemberType::Date)), Never, May;
    TsRange:        Called(&["tsrange"]),           Just(&[Timestamp, Timestamp, Text], 2, Range(MemberType::Timestamp)), Never, May;
    TsTzRange:      Called(&["tstzrange"]),         Just(&[Timestamptz, Timestamptz, Text], 2, Range(MemberType::Timestamptz)), Never, May;
    RangeLower:     Shown("lower"),                 Overloads,                                StrictOrMore, No;
    RangeUpper:     Shown("upper"),                 Overloads,                                StrictOrMore, No;
    IsEmpty:        Called(&["isempty"]),           Overloads,                                Strict,       No;
    LowerIncluded:  Called(&["lower_inc"]),         Overloads,                                Strict,       No;
    UpperIncluded:  Called(&["upper_inc"]),         Overloads,                                Strict,       No;
    LowerAbsent:    Called(&["lower_inf"]),         Overloads,                                Strict,       No;
    UpperAbsent:    Called(&["upper_inf"]),         Overloads,                                Strict,       No;
    Before:         Infix("<<"),                    Overloads,                                Strict,       No;
    After:          Infix(">>"),                    Overloads,                                Strict,       No;
    EndsNoLater:    Infix("&<"),                    Overloads,                                Strict,       No;
    StartsNoSooner: Infix("&>"),                    Overloads,                                Strict,       No;
    Adjacent:       Infix("-|-"),                   Overloads,                                Strict,       No;
    RangeUnion:     Infix("+"),                     Overloads,                                Strict,       May;
    RangeIntersection: Infix("*"),                  Overloads,                                Strict,       No;
    RangeDifference: Infix("-"),                    Overloads,                                Strict,       May;
    RangeMerge:     Called(&["range_merge"]),       Overloads,                                Strict,       No;

    Canonical:      Shown("canonical"),             Overloads,                                Strict,       No;
    OnlyRow:        Shown("only_row"),              Overloads,                                OnlyIfAny,    May;
    Root:           Shown("root"),                  Overloads,                                Strict,       No;
    Hash:           Shown("hash"),                  Overloads,                                Never,        No;
    Spelled:        Shown("spelled"),               Overloads,                                Strict,       No;
    Place:          Shown("place"),                 Overloads,                                Never,        No;
    Unpadded:       Shown("unpadded"),              Just(&[Text], 1, Text),                   Strict,       May;
    Padded:         Shown("padded"),                Overloads,                                Strict,       No;
    Fails:          Shown("fails"),                 Overloads,                                Never,        No;
    ---
    In(members) =>  Shown("IN"),                    Overloads,                                members.nulls(), No;
    Among(_) =>     Shown("IN"),                    Overloads,                                Strict,       No;
    Lookup(_) =>    Shown("lookup"),                Overloads,                                Anytime,      No;
    NotNull(_) =>   Shown("not_null"),              Overloads,                                Never,        May;
    Presumed(_) =>  Shown("presumed"),              Overloads,                                Never,        May;
    Local(_, of) => Shown(of.name()),               Overloads,                                of.nulls(),   If(failure::local);
    FromJson(_) =>  Shown("from_json"),             Overloads,                                StrictOrMore, May;
    Quantified { test, .. } => Shown("ANY"),        Overloads,                                Anytime,      if test.is_comparison() { No } else { May };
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
