//! Bounds on what a statement may hold, so that none overflows a stack or takes for ever to check.

use exact::{Code, Error};

/// Parentheses inside one another.
pub const MAX_NESTING: usize = 64;
/// Calls inside one another in the parser.
pub const MAX_PARSER_DEPTH: usize = 256;
/// Tokens on one path through a statement, where commas part the paths. The syntax tree is no deeper.
pub const MAX_CHAIN_TOKENS: usize = 8_000;
/// The parser tries one reading after another, and gives up after this many tries for each token.
pub const MAX_TRIES_PER_TOKEN: usize = 64;
/// `UNION`, `INTERSECT` and `EXCEPT` in one statement.
pub const MAX_SET_OPERATORS: usize = 128;
/// Columns of a table or a result. The same as PostgreSQL's.
pub const MAX_COLUMNS: usize = 1_600;
/// Grouping sets of one `GROUP BY`. The same as PostgreSQL's.
pub const MAX_GROUPING_SETS: usize = 4_096;
/// Operators and calls inside one another. A run of `AND`s or of `OR`s counts once.
pub const MAX_EXPRESSION_DEPTH: usize = 200;
/// Items of `FROM` and subqueries in one statement.
pub const MAX_RELATIONS: usize = 256;
/// Relational operators on top of one another.
pub const MAX_PLAN_DEPTH: usize = 1_000;
/// The statements of a scenario and their assignments, each of which is an operator on top of the last. A statement
/// counts again for each `INSERT` into its table that comes before it.
pub const MAX_SCENARIO_PARTS: usize = 2_000;
/// Operators and expression nodes that are made by copying, as each use of a `WITH` query does. Copies of copies grow
/// exponentially.
pub const MAX_COPIED_PARTS: usize = 200_000;
/// Past so many, no more are made only to spare some rows an error, since they swell the copies that have to be made.
pub const MAX_OPTIONAL_COPIED_PARTS: usize = 5_000;
/// Operators that `WHY NOT` may relax. A set of them is held in 128 bits.
pub const MAX_OPERATORS: usize = 128;
/// The highest `$n`, which the protocol counts in 16 bits.
pub const MAX_PLACEHOLDERS: usize = 65_535;

pub const TOO_COMPLEX: Code = Code::new(b"54001");

pub fn too_complex(what: &str, limit: usize) -> Error {
    Error::new(TOO_COMPLEX, format!("the statement is too complex: it has more than {limit} {what}"))
        .with_hint("Write it more simply, or as several statements.")
}
