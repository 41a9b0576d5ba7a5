//! The list of all that we compute.

mod failure;
mod table;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::table::Nulls;
use self::table::{Failing, Written};
pub(crate) use self::table::{Role, Takes};
use crate::{Code, Dates, Error, Expr, Mapping, Members, Result, Roster, Type};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Function {
    /// Any number of arguments. An argument raises no error on a row that earlier arguments have decided.
    And,
    /// As [`Function::And`].
    Or,
    Not,
    IsNull,
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
    /// `IS NOT DISTINCT FROM`.
    Same,
    /// Membership in a list of constants.
    In(Members),
    /// The same for a list that has yet to be read.
    Among(Box<Roster>),
    /// The constant that has the arguments as its key, or NULL.
    Lookup(Mapping),
    /// `when, then, when, then, …, else`. A branch raises no error on a row that does not take it.
    Case,
    /// An argument raises no error on a row that earlier arguments have decided.
    Coalesce,
    NullIf,
    Greatest,
    Least,
    /// Like the next four, on numbers, and where PostgreSQL has it on dates, timestamps and intervals.
    Add,
    Subtract,
    Multiply,
    Divide,
    Modulo,
    Negate,
    Abs,
    /// One argument, or two with the number of places.
    Round,
    /// As [`Function::Round`].
    Truncate,
    Ceil,
    Floor,
    /// To the type of the call. Rounds to a decimal's scale, and checks its precision.
    Cast,
    /// The one value that stands for all values equal to the argument, so that keys can be compared as bytes.
    Canonical,
    /// The argument, or error 23502 with this column's name.
    NotNull(Arc<str>),
    /// The argument as `varchar(chars)`: a cast cuts it short, and an assignment raises an error.
    Varchar {
        chars: u32,
        cut: bool,
    },
    /// `count, value`: the value of a scalar subquery, or error 21000 if its count of rows is over 1.
    OnlyRow,
    Sign,
    /// `div`: the quotient, truncated.
    Quotient,
    Power,
    SquareRoot,
    Exp,
    Ln,
    /// `value` to base 10, or `base, value`.
    Log,
    Log10,
    /// `field, source`.
    DateTrunc,
    /// `field, source`.
    Extract,
    MakeDate,
    /// `source, pattern`, for dates and timestamps.
    ToChar,
    /// `||`.
    Append,
    /// Any number of arguments of any types. NULLs are skipped.
    Concat,
    /// `concat_ws`.
    ConcatWith,
    /// `text, pattern`, and perhaps an escape character.
    Like,
    /// As [`Function::Like`].
    ILike,
    Length,
    OctetLength,
    Lower,
    Upper,
    InitCap,
    /// `text, from`, and perhaps a count.
    Substring,
    Left,
    Right,
    /// `text`, and perhaps the characters to remove.
    Trim,
    /// As [`Function::Trim`].
    TrimLeft,
    /// As [`Function::Trim`].
    TrimRight,
    Replace,
    Translate,
    /// `strpos(text, part)`. SQL's `position(part IN text)` has them the other way round.
    Position,
    SplitPart,
    PadLeft,
    PadRight,
    StartsWith,
    Reverse,
    Repeat,
    Ascii,
    Chr,
    /// `later, earlier`: their difference in years, months and days of the calendar.
    Age,
    /// `stride, source, origin`.
    DateBin,
    /// `value, first bound, last bound, count`.
    WidthBucket,
    /// The square root of a numeric, rounded to as many places as that shows. It is how PostgreSQL ends `stddev`.
    Root,
    /// Its argument. NULL raises [`crate::Code::DECLINED`] with this reason: what a plan presumed has turned out false.
    Presumed(Arc<str>),
    /// As [`Function::Extract`], but a float.
    DatePart,
    /// `zone, moment`: `AT TIME ZONE`.
    TimeZone,
    /// `text, pattern`.
    ToDate,
    /// `text, pattern`, or seconds since 1970.
    ToTimestamp,
    Md5,
    /// `text, pattern`, and perhaps flags: whether it has a match.
    RegexLike,
    /// `text, pattern`: the first match.
    RegexMatch,
    /// `substring(text FROM pattern)`: the first group of the first match, or all of it if the pattern has no group.
    RegexGroup,
    /// `text, pattern, replacement`, and perhaps flags.
    RegexReplace,
    /// The argument's [`crate::Value::stable_hash`] less 2⁶³, as a `bigint`. NULL has one too.
    Hash,
    /// `value, place…`: a text that sorts as the value does, and equal values by their [places](Function::Place) and then by their
    /// spelling, with which it ends after a `|`.
    Spelled,
    /// A text or a `varchar` that meets a `character`. One that ends in a space is refused, since it is not known whether that counts.
    Unpadded,
    /// The places that a numeric shows.
    Scale,
    /// `seed, key`: a number from 0 up to 1 that looks random.
    Draw,
    /// Whether computing the argument raises an error. It raises none itself.
    Fails,
    /// A function that depends on a session's settings, as it is computed under these. [`Dates`] makes it.
    Local(Dates, Box<Function>),
    /// `key, descending, nulls first`: a text that sorts as the key does in that order, whatever follows it.
    Place,
    /// `->`, with a key or an index.
    Field,
    /// `->>`.
    FieldText,
    /// `#>`.
    Path,
    /// `#>>`.
    PathText,
    /// `?`.
    HasKey,
    /// `?|`.
    HasAnyKey,
    /// `?&`.
    HasAllKeys,
    /// `@>`, of two `jsonb`s, arrays or ranges, or of a range and a value.
    Contains,
    /// `<@`.
    ContainedBy,
    /// `&&`.
    Overlaps,
    /// `||`.
    JsonbConcat,
    /// `-`, with a key, an array of keys or an index.
    JsonbDelete,
    /// `#-`.
    JsonbDeletePath,
    JsonbSet,
    JsonbInsert,
    JsonbPretty,
    JsonStripNulls,
    JsonbStripNulls,
    JsonTypeof,
    JsonbTypeof,
    JsonArrayLength,
    JsonbArrayLength,
    ToJson,
    ToJsonb,
    JsonBuildArray,
    JsonbBuildArray,
    JsonBuildObject,
    JsonbBuildObject,
    JsonObject,
    JsonbObject,
    /// `name, value, name, value, …`: a row as `json`.
    RowToJson,
    /// How many elements a list of JSON has. Anything else is an error.
    JsonElements,
    /// How many pairs an object has. Anything else is an error.
    JsonPairs,
    /// `object, place`: a key, counted from 1.
    JsonKeyAt,
    /// `list or object, place`: a value, counted from 1.
    JsonValueAt,
    /// A value of JSON as one of this type: a list as an array, null as NULL, and a scalar as its text would be read.
    FromJson(Type),
    /// `ARRAY[…]`, of one member at least.
    MakeArray,
    /// `array[place]`.
    Element,
    /// `array[first:last]`.
    Slice,
    /// `value, array`: whether the test holds of the value and any member, or all.
    Quantified {
        test: Box<Function>,
        is_for_all: bool,
    },
    Cardinality,
    ArrayLength,
    ArrayLower,
    ArrayUpper,
    /// `array_ndims`.
    ArrayDimensions,
    /// `array_dims`.
    ArrayBounds,
    ArrayCat,
    ArrayAppend,
    ArrayPrepend,
    ArrayRemove,
    ArrayReplace,
    ArrayPosition,
    ArrayPositions,
    ArrayFill,
    TrimArray,
    /// `width_bucket(value, bounds)`.
    ArrayBucket,
    ArrayToString,
    StringToArray,
    /// `regexp_match`.
    RegexGroups,
    /// `regexp_split_to_array`.
    RegexSplit,
    /// A `character` as a text, with its trailing spaces.
    Padded,
    /// `field, source, zone`.
    DateTruncInZone,
    MakeTimestamp,
    /// `lower, upper`, and perhaps their brackets. So are the next five.
    Int4Range,
    Int8Range,
    NumRange,
    DateRange,
    TsRange,
    TsTzRange,
    RangeLower,
    RangeUpper,
    IsEmpty,
    LowerIncluded,
    UpperIncluded,
    LowerAbsent,
    UpperAbsent,
    /// `<<`.
    Before,
    /// `>>`.
    After,
    /// `&<`.
    EndsNoLater,
    /// `&>`.
    StartsNoSooner,
    /// `-|-`.
    Adjacent,
    RangeUnion,
    RangeIntersection,
    RangeDifference,
    RangeMerge,
    TrimScale,
}

/// PostgreSQL's functions whose results differ from run to run, so that no rerun could confirm an answer.
const VOLATILE: &[&str] = &["random", "clock_timestamp", "statement_timestamp", "gen_random_uuid"];

/// Common functions of PostgreSQL's that we lack, so that nobody is told that they do not exist.
const LACKING: &str = "acos asin atan atan2 cbrt cos current_time degrees gcd isfinite justify_days \
    justify_hours justify_interval lcm localtime overlay pi radians regexp_count \
    regexp_instr regexp_matches sin tan to_number json_populate_record json_populate_recordset \
    jsonb_path_exists jsonb_path_match jsonb_path_query jsonb_path_query_array jsonb_path_query_first \
    jsonb_populate_record jsonb_populate_recordset jsonb_set_lax \
    datemultirange int4multirange int8multirange multirange nummultirange tsmultirange tstzmultirange";

impl Function {
    /// The function with this name, in lower case, or the reason that we have none.
    pub fn named(name: &str) -> Result<Function> {
        let names = |function: &Function| function.row().written.names();
        if let Some(function) = Function::PLAIN.iter().find(|function| names(function).any(|known| known == name)) {
            return Ok(function.clone());
        }
        let refusal = Error::unsupported(format_args!("function {name}"));
        Err(if VOLATILE.contains(&name) {
            refusal.with_hint("Its result changes from run to run. Use a literal, a parameter or draw(seed, key).")
        } else {
            let names: Vec<&str> = Function::PLAIN.iter().flat_map(names).collect();
            let unknown = Error::new(Code::UNKNOWN_FUNCTION, format!("function {name} does not exist"));
            (if LACKING.split(' ').any(|lacking| lacking == name) { refusal } else { unknown })
                .with_hint(format!("The functions are {}.", names.join(", ")))
        })
    }

    /// The operator's symbol, if SQL writes it between its arguments.
    pub fn operator(&self) -> Option<&'static str> {
        match self.row().written {
            Written::Infix(symbol) | Written::InfixOr(symbol, _) => Some(symbol),
            Written::Called(_) | Written::Shown(_) => None,
        }
    }

    /// Its name in messages and plans.
    pub fn name(&self) -> &'static str {
        match self.row().written {
            Written::Called(names) => names[0],
            Written::Infix(name) | Written::InfixOr(name, _) | Written::Shown(name) => name,
        }
    }

    /// Whether it needs brackets to be an operand.
    pub(crate) fn is_infix(&self) -> bool {
        self.operator().is_some()
            || matches!(
                self,
                Function::Not | Function::Negate | Function::IsNull | Function::In(_) | Function::Local(..)
            )
    }

    /// Whether it is one of the six comparisons.
    pub fn is_comparison(&self) -> bool {
        use Function::*;
        matches!(self, Equal | NotEqual | Less | LessOrEqual | Greater | GreaterOrEqual)
    }

    /// Whether its second argument is a regular expression.
    pub(crate) fn takes_regex(&self) -> bool {
        use Function::*;
        matches!(self, RegexLike | RegexMatch | RegexGroup | RegexReplace | RegexGroups | RegexSplit)
    }

    /// The place of the argument that names a time zone, if it has one.
    pub(crate) fn place_of_zone(&self) -> Option<usize> {
        match self {
            Function::TimeZone => Some(0),
            Function::DateTruncInZone => Some(2),
            _ => None,
        }
    }

    /// Whether it sums a series for each value, and so costs as much as thousands of additions.
    pub fn is_transcendental(&self) -> bool {
        use Function::*;
        matches!(self, Power | SquareRoot | Exp | Ln | Log | Log10)
    }

    pub fn nulls(&self) -> Nulls {
        self.row().nulls
    }

    /// Whether it is NULL whenever any argument is.
    pub fn is_strict(&self) -> bool {
        matches!(self.nulls(), Nulls::Strict | Nulls::StrictOrMore)
    }

    fn can_fail(&self, args: &[Expr], ty: Type) -> bool {
        match self.row().failing {
            Failing::No => false,
            Failing::May => true,
            Failing::If(holds) => holds(self, args, ty),
        }
    }

    /// Whether it can be NULL, given which of its arguments can.
    pub(crate) fn can_be_null(&self, mut args: impl Iterator<Item = bool>) -> bool {
        match self.nulls() {
            Nulls::Never => false,
            Nulls::OnlyIfAll => args.all(|nullable| nullable),
            Nulls::Strict | Nulls::OnlyIfAny => args.any(|nullable| nullable),
            Nulls::StrictOrMore | Nulls::Anytime => true,
        }
    }
}

impl Expr {
    /// Whether the outermost call can raise an error for some values of its arguments' types.
    pub fn call_can_fail(&self) -> bool {
        matches!(self, Expr::Call { function, args, ty } if function.can_fail(args, *ty))
    }
}
