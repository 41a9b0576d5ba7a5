//! Which columns a text may name, as far as that can be told without binding it.

use std::collections::BTreeSet;

use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::questions;
use super::tokens::{is_word, raw_tokens};
use crate::Mention;
use crate::syntax::start;

/// All that may be a name in a text, also inside its questions.
pub fn identifiers(text: &str) -> BTreeSet<String> {
    tokens(text).iter().filter_map(word).map(str::to_owned).collect()
}

/// Tells whether a relation is sure to have a column.
pub type HasColumn<'a> = &'a dyn Fn(&str, &str) -> bool;

/// Those that may be columns of the relation of this name, in a text that has these mentions. They are in a statement or
/// subquery that mentions it, and are no alias, nor plainly another relation's.
pub fn columns_written(text: &str, mentions: &[Mention], relation: &str, has_column: HasColumn) -> BTreeSet<String> {
    // A question's statements end inside the one around it.
    let has_question = questions(text).is_ok_and(|questions| !questions.is_empty());
    let mut written = BTreeSet::new();
    for statement in tokens(text).split(|token| token.token == Token::SemiColon && !has_question) {
        let queries = Queries::of(statement);
        let place = |mention: &Mention| statement.binary_search_by_key(&mention.position(), |it| start(it.span)).ok();
        let placed: Vec<_> = mentions.iter().filter_map(|it| Some((it, queries.innermost[place(it)?]))).collect();
        let qualifiers = |are_own: bool| {
            let mentions = placed.iter().filter(|(mention, _)| (mention.name == relation) == are_own);
            BTreeSet::from_iter(mentions.flat_map(|(mention, _)| qualifiers_of(mention, statement)))
        };
        let (own, others) = (qualifiers(true), qualifiers(false));
        for (place, query) in queries.innermost.iter().enumerate().skip(1) {
            let (before, qualifier) = (&statement[place - 1].token, statement[..place - 1].last().and_then(word));
            let Some(name) = word(&statement[place]).filter(|_| !is_word(before, "as")) else { continue };
            let mut beside = placed.iter().filter(|(_, own)| own == query).map(|(mention, _)| mention);
            let is_anothers = match (*before == Token::Period, beside.next(), beside.next()) {
                (true, ..) => qualifier.is_some_and(|it| others.contains(it) && !own.contains(it)),
                (false, Some(only), None) => {
                    queries.are_plain[*query]
                        && only.name != relation
                        && only.columns_taken == 0
                        && has_column(&only.name, name)
                }
                _ => false,
            };
            let is_in_sight =
                |(mention, own): &(&Mention, usize)| mention.name == relation && queries.is_within(*query, *own);
            if !is_anothers && placed.iter().any(is_in_sight) {
                written.insert(name.to_owned());
            }
        }
    }
    written
}

/// A statement, which has the number 0, and each `(SELECT …)` or `(WHAT IF …)` in it.
struct Queries {
    /// For each token.
    innermost: Vec<usize>,
    parents: Vec<Option<usize>>,
    /// Whether all parts of each are sure to see all of its `FROM`.
    are_plain: Vec<bool>,
}

impl Queries {
    fn of(tokens: &[TokenWithSpan]) -> Queries {
        const INTRICATE: [&str; 7] = ["union", "intersect", "except", "join", "limit", "offset", "fetch"];
        let mut queries = Queries { innermost: vec![], parents: vec![None], are_plain: vec![false] };
        let (mut around, mut current, mut past_from) = (vec![], 0, BTreeSet::new());
        for (place, TokenWithSpan { token, .. }) in tokens.iter().enumerate() {
            if *token == Token::LParen {
                around.push(current);
                let opens = |word| tokens.get(place + 1).is_some_and(|next| is_word(&next.token, word));
                if opens("select") || opens("what") {
                    queries.parents.push(Some(current));
                    queries.are_plain.push(opens("select"));
                    current = queries.parents.len() - 1;
                }
            } else if *token == Token::RParen {
                let closed = std::mem::replace(&mut current, around.pop().unwrap_or(0));
                // An `ORDER BY` after the parenthesis belongs to the query in it, so the two count as one.
                let next = tokens[place..].iter().find(|next| next.token != Token::RParen);
                if closed != current && next.is_some_and(|next| is_word(&next.token, "order")) {
                    queries.innermost.iter_mut().filter(|query| **query == closed).for_each(|query| *query = current);
                    queries.are_plain[current] = false;
                }
            } else if is_word(token, "from") {
                past_from.insert(current);
            } else if INTRICATE.iter().any(|word| is_word(token, word))
                || (*token == Token::Comma && past_from.contains(&current))
            {
                queries.are_plain[current] = false;
            }
            queries.innermost.push(current);
        }
        queries
    }

    fn is_within(&self, inner: usize, outer: usize) -> bool {
        std::iter::successors(Some(inner), |query| self.parents[*query]).any(|query| query == outer)
    }
}

/// The words that may stand for a mention before a column: its name and its alias.
fn qualifiers_of<'a>(mention: &'a Mention, tokens: &'a [TokenWithSpan]) -> Vec<&'a str> {
    let after = &tokens[tokens.partition_point(|token| start(token.span) < mention.end())..];
    let alias = after.iter().find(|it| !matches!(it.token, Token::RParen | Token::Mul) && !is_word(&it.token, "as"));
    let alias = alias.and_then(word);
    // An alias may stand for a whole name, whose last part then serves too.
    let last_part = alias.and_then(|alias| crate::mention::name_behind_alias(alias)?.rsplit('.').next());
    [Some(mention.bare_name()), alias, last_part].into_iter().flatten().collect()
}

/// Without white space, and with unquoted names in lower case.
fn tokens(text: &str) -> Vec<TokenWithSpan> {
    let mut tokens = raw_tokens(text).unwrap_or_default();
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    for token in &mut tokens {
        if let Token::Word(word) = &mut token.token
            && word.quote_style.is_none()
        {
            word.value.make_ascii_lowercase();
        }
    }
    tokens
}

fn word(token: &TokenWithSpan) -> Option<&str> {
    if let Token::Word(word) = &token.token { Some(&word.value) } else { None }
}
