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

/// Those that may be columns of the relation of this name, in a text that has these mentions. They are in a statement
/// that mentions it, and are neither an alias nor qualified by another relation.
pub fn columns_written(text: &str, mentions: &[Mention], relation: &str) -> BTreeSet<String> {
    // A question's statements end inside the one around it.
    let has_question = questions(text).is_ok_and(|questions| !questions.is_empty());
    let mut written = BTreeSet::new();
    for statement in tokens(text).split(|token| token.token == Token::SemiColon && !has_question) {
        let qualifiers = |are_own: bool| {
            let mentions = mentions.iter().filter(|mention| (mention.name == relation) == are_own);
            BTreeSet::from_iter(mentions.flat_map(|mention| qualifiers_of(mention, statement)))
        };
        let (own, others) = (qualifiers(true), qualifiers(false));
        for three in statement.windows(3).filter(|_| !own.is_empty()) {
            let is_anothers = three[1].token == Token::Period
                && word(&three[0]).is_some_and(|qualifier| others.contains(qualifier) && !own.contains(qualifier));
            if !is_anothers && !is_word(&three[1].token, "as") {
                written.extend(word(&three[2]).map(str::to_owned));
            }
        }
    }
    written
}

/// The words that may stand for a mention before a column: its name and its alias. None if it is not among the tokens.
fn qualifiers_of<'a>(mention: &'a Mention, tokens: &'a [TokenWithSpan]) -> Vec<&'a str> {
    if tokens.binary_search_by_key(&mention.position(), |token| start(token.span)).is_err() {
        return vec![];
    }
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
