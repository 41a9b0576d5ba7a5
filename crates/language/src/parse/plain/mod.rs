//! A short way through plain text.
//!
//! A node that has been idle has none of its code in the processor's caches, so a scenario's time goes with the amount of
//! code that it runs through, and `sqlparser` has much. Most scenarios are made of a few kinds of token and expression.
//! These are read here, into exactly what `sqlparser` would make of them. On anything else, a mistake included, the
//! reading gives up and `sqlparser` starts afresh.

mod expr;
mod tokens;

pub use expr::expr;
pub use tokens::tokens;

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use sqlparser::keywords::ALL_KEYWORDS;
    use sqlparser::parser::Parser;

    use super::*;
    use crate::parse::dialect::Ours;
    use crate::parse::tokens::{any_tokens, tokenize};

    /// Whether the text's tokens, and the expression at its start, were read the short way.
    fn check(text: &str) -> (bool, bool) {
        // Spans take no part in equality, but they are printed.
        let short_tokens = tokens(text).inspect(|short| {
            assert_eq!(format!("{short:?}"), format!("{:?}", any_tokens(text).unwrap()), "{text}");
        });
        let short_expr = tokenize(text).ok().and_then(|tokens| {
            let dialect = Ours::for_tokens(tokens.len());
            let parser = || Parser::new(&dialect).with_tokens_with_locations(tokens.clone());
            let (mut ours, mut theirs) = (parser(), parser());
            let (short, general) = (expr(&mut ours)?, theirs.parse_expr().expect(text));
            assert_eq!((format!("{short:?}"), ours.index()), (format!("{general:?}"), theirs.index()), "{text}");
            Some(())
        });
        (short_tokens.is_some(), short_expr.is_some())
    }

    #[test]
    fn everyday_expressions_take_the_short_way() {
        for text in [
            "rate * 0.9 WHERE plan_id = 7",
            "least(0.08, discount + 0.02), fee = 0",
            "Kind IN ('local', 'café') AND (seconds%5 >= -1 OR 'a' || name <> $name);",
            "call_id NOT IN (1,2,\n3))",
        ] {
            assert_eq!(check(text), (text.is_ascii(), true), "{text}");
        }
    }

    #[test]
    fn no_keyword_is_mistaken_for_a_name() {
        for word in ALL_KEYWORDS {
            for text in ["#", "# - 1", "(#)", "a IN (#)", "a IN (# - 1, #)", "#(a)", "f(#, # = 1)", "a = #(1)", "a #"] {
                check(&text.replace('#', word));
            }
        }
    }

    fn expression() -> impl Strategy<Value = String> {
        let operand = "[abexnu]|month|Value|null|[0-9]{1,2}(\\.[0-9])?|'[a' ]{0,3}'|\\$[a1]|\"a\"|a\\.b";
        let operator = " ?([-+*/%<>=]|<=|>=|<>|!=|\\|\\||::) ?| (AND|or|LIKE|IS) ";
        operand.prop_recursive(5, 40, 3, move |inner| {
            let list = || proptest::collection::vec(inner.clone(), 0..3).prop_map(|items| items.join(", "));
            prop_oneof![
                4 => (inner.clone(), operator, inner.clone()).prop_map(|(a, operator, b)| a + &operator + &b),
                1 => ("-|- |\\+|NOT ", inner.clone()).prop_map(|(sign, a)| sign + &a),
                2 => ("|f|least|round|trim", list()).prop_map(|(name, args)| format!("{name}({args})")),
                1 => (inner.clone(), "IN|NOT IN", list()).prop_map(|(a, is, list)| format!("{a} {is} ({list})")),
            ]
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn any_characters_give_the_same_tokens(text in "([ -~\t\n\r]|[0-9a-cxeLbnuU_.' ]{1,3}){0,6}") {
            check(&text);
        }

        #[test]
        fn any_expression_gives_the_same_tree(text in expression(), after in "|\\)|, 1| WHERE a| a|\\[1\\]") {
            check(&(text + &after));
        }
    }
}
