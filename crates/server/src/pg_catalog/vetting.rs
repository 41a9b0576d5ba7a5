//! Which queries DataFusion is given at all.
//!
//! It has its own arithmetic, some of its functions take as much memory as a constant tells them to, and its planner has no
//! checkpoint. So a query is refused before it is planned, unless it keeps to what clients use to describe tables.

use std::collections::HashMap;
use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::common::{Result, not_impl_err, resources_err};
use sqlparser::ast::{
    ArrayElemTypeDef, BinaryOperator, DataType, Expr, Function, ObjectName, Query, Select, SetExpr, Statement,
    TableFactor, Value, Visit, Visitor, visit_expressions,
};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::tokenizer::{Token, Tokenizer};

use super::absent::last_part;
use super::bounds::HEIGHT_MAX;
use super::is_servers_function;

/// The parser tries some constructs twice at each level.
const PARENTHESES_MAX: usize = 16;
/// In expressions, counted as often as the planner may copy them.
const WEIGHT_MAX: u64 = 100_000;
const RELATION_WEIGHT: u64 = 100;
/// How often an outer condition may be copied on its way down through subqueries.
const COPIES_MAX: u64 = 500;

/// Those of DataFusion's functions that compute what PostgreSQL's do, in memory that `bounds` can foresee.
const FUNCTIONS: &str = "abs age array array_agg array_contains array_has array_length array_lower array_position \
    array_to_string array_upper ascii bool_and bool_or btrim cardinality ceil char_length character_length chr coalesce concat \
    concat_ws count current_date current_timestamp date_part date_trunc dense_rank floor greatest initcap least left length lower ltrim \
    max md5 min now nullif octet_length parse_ident quote_ident rank regexp_like regexp_replace replace right round row_number \
    rtrim split_part starts_with string_agg string_to_array strpos substr substring sum translate upper";

/// Fails if the text is nested too deeply to be parsed in a bounded time.
pub fn check_nesting(text: &str) -> Result<()> {
    let mut depth = 0usize;
    for token in Tokenizer::new(&PostgreSqlDialect {}, text).tokenize().unwrap_or_default() {
        match token {
            Token::LParen | Token::LBracket => depth += 1,
            Token::RParen | Token::RBracket => depth = depth.saturating_sub(1),
            _ => {}
        }
        if depth > PARENTHESES_MAX {
            return resources_err!("it has more than {PARENTHESES_MAX} levels of parentheses");
        }
    }
    Ok(())
}

/// Fails if rewriting or planning the query could take long.
pub fn check_weight(statements: &Vec<Statement>) -> Result<()> {
    match statements.visit(&mut Scales { copies: 1, ..Scales::default() }) {
        ControlFlow::Break(()) => resources_err!("it is too large"),
        ControlFlow::Continue(()) => Ok(()),
    }
}

/// Fails if the query has anything that DataFusion would compute in its own way, or without a bound.
pub fn check_constructs(statements: &Vec<Statement>, reads_relations: bool) -> Result<()> {
    match statements.visit(&mut Constructs { reads_relations }) {
        ControlFlow::Break(what) => not_impl_err!("it has {what}"),
        ControlFlow::Continue(()) => Ok(()),
    }
}

struct Constructs {
    reads_relations: bool,
}

impl Visitor for Constructs {
    type Break = String;

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<String> {
        let is_short =
            |array: &Expr| matches!(array, Expr::Function(call) if last_part(&call.name) == "current_schemas");
        match table {
            TableFactor::UNNEST { array_exprs, .. } if !array_exprs.iter().all(is_short) => {
                ControlFlow::Break("unnest".into())
            }
            _ => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<String> {
        use BinaryOperator::*;
        let refused = match expr {
            Expr::Function(call) if !is_allowed(call) => format!("a call of {}", last_part(&call.name)),
            Expr::Value(literal) if matches!(&literal.value, Value::Number(digits, _) if digits.parse::<i64>().is_err()) =>
            {
                format!("the number {literal}")
            }
            Expr::Cast { data_type, .. } if !is_plain(data_type) => format!("a cast to {data_type}"),
            Expr::TypedString(typed) if !is_plain(&typed.data_type) => {
                format!("a constant of type {}", typed.data_type)
            }
            // Clients compute with the catalog's own small numbers. Any other is data, and may overflow.
            Expr::BinaryOp { op: Plus | Minus | Multiply | Divide | Modulo | PGExp | PGBitwiseShiftLeft, .. }
                if !self.reads_relations || may_overflow(expr) =>
            {
                "arithmetic that does not come from the catalog".into()
            }
            // DataFusion reads its pattern as that of `~`.
            Expr::SimilarTo { .. } => "SIMILAR TO".into(),
            // DataFusion only labels the moment with that zone, and we show every moment in UTC.
            Expr::AtTimeZone { time_zone, .. } if time_zone.to_string() != "'UTC'" => {
                "a time zone other than 'UTC'".into()
            }
            Expr::Cube(_) | Expr::Rollup(_) | Expr::GroupingSets(_) => "grouping sets".into(),
            _ => return ControlFlow::Continue(()),
        };
        ControlFlow::Break(refused)
    }
}

fn is_allowed(call: &Function) -> bool {
    match last_part(&call.name).as_str() {
        // Each row would get its own copy of all that came before.
        "array_agg" | "string_agg" => call.over.is_none(),
        "unnest" => call.args.to_string().contains("current_schemas") && call.args.to_string().len() < 40,
        name => is_servers_function(name) || FUNCTIONS.split_whitespace().any(|allowed| allowed == name),
    }
}

/// Whether its values are neither fractions, nor texts or arrays of a given length.
fn is_plain(data_type: &DataType) -> bool {
    let name = data_type.to_string().to_lowercase();
    let is_sized = matches!(data_type, DataType::Array(ArrayElemTypeDef::SquareBracket(_, Some(_))));
    let is_fraction = ["numeric", "dec", "float", "real", "double"].iter().any(|it| name.contains(it));
    let is_cut = name.contains("char") && name.contains('(');
    !is_sized && !is_fraction && !is_cut && !name.contains("][")
}

/// DataFusion's integers wrap around. The catalog's do not get there without a large constant, or a product of products.
fn may_overflow(expr: &Expr) -> bool {
    use BinaryOperator::{Multiply, PGBitwiseShiftLeft};
    let mut products = 0;
    let found = visit_expressions(expr, |part| {
        products += u32::from(matches!(part, Expr::BinaryOp { op: Multiply | PGBitwiseShiftLeft, .. }));
        let is_large = matches!(part, Expr::Value(literal)
            if matches!(&literal.value, Value::Number(digits, _) if digits.len() > "16777216".len()));
        if is_large || products > 1 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    found.is_break()
}

/// Adds up what a query comes to once the planner has made all its copies.
#[derive(Default)]
struct Scales {
    weight: u64,
    /// For each expression around this place, how many copies there are of what is inside it.
    factors: Vec<u64>,
    /// The weight at the start of each query around this place.
    starts: Vec<u64>,
    /// The names that `WITH` gives, by the address of each query.
    names: HashMap<*const Query, String>,
    named_weights: HashMap<String, u64>,
    copies: u64,
}

impl Scales {
    fn factor(&self) -> u64 {
        self.factors.last().copied().unwrap_or(1)
    }

    fn add(&mut self, weight: u64) -> ControlFlow<()> {
        self.weight += weight * self.factor();
        if self.weight > WEIGHT_MAX || self.copies > COPIES_MAX {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    }
}

impl Visitor for Scales {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        for cte in query.with.iter().flat_map(|with| &with.cte_tables) {
            self.names.insert(&raw const *cte.query, cte.alias.name.value.to_lowercase());
        }
        if !self.starts.is_empty() {
            self.copies *= most_mentions(&query.body);
        }
        self.starts.push(self.weight);
        self.add(1)
    }

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let weight = self.weight - self.starts.pop().expect("it was entered");
        if let Some(name) = self.names.remove(&&raw const *query) {
            *self.named_weights.entry(name).or_default() += weight;
        }
        ControlFlow::Continue(())
    }

    /// The plan's height is checked too, but merely to make one that is far too high takes long.
    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        let relations: usize = select.from.iter().map(|item| 1 + item.joins.len()).sum();
        let mut windows = 0;
        let ControlFlow::<Infallible>::Continue(()) = visit_expressions(select, |expr| {
            windows += usize::from(matches!(expr, Expr::Function(call) if call.over.is_some()));
            ControlFlow::Continue(())
        });
        if relations + windows > HEIGHT_MAX + 1 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<()> {
        self.add(RELATION_WEIGHT + self.named_weights.get(&last_part(name)).unwrap_or(&0))
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        let copies = match expr {
            // The library looks such a name up in several places.
            Expr::Cast { data_type, .. } if data_type.to_string().to_lowercase().contains("reg") => 8,
            Expr::Function(_) | Expr::Case { .. } | Expr::Between { .. } => 2,
            Expr::InList { .. } | Expr::AnyOp { .. } | Expr::AllOp { .. } => 3,
            _ => 1,
        };
        self.add(1)?;
        self.factors.push(self.factor() * copies);
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        self.factors.pop();
        ControlFlow::Continue(())
    }
}

/// How many columns one item of a select list mentions at most, counting each time.
fn most_mentions(body: &SetExpr) -> u64 {
    let count = |item| {
        let mut mentions = 0;
        let ControlFlow::<Infallible>::Continue(()) = visit_expressions(item, |expr| {
            mentions += u64::from(matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_)));
            ControlFlow::Continue(())
        });
        mentions
    };
    match body {
        SetExpr::Select(select) => select.projection.iter().map(count).fold(1, u64::max),
        SetExpr::SetOperation { left, right, .. } => most_mentions(left).max(most_mentions(right)),
        _ => 1,
    }
}
