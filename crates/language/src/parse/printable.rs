//! A query's tree, made to be printed again.

use exact::Result;
use sqlparser::ast;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan, Word};

use super::tokens::{is_word, tokenize};
use super::with_tokens;

/// As [`super::query`], but each quoted name holds its own quotes. `sqlparser` prints such a name as it is, where it
/// would not double a quote that follows a backslash or another quote.
pub(crate) fn query_to_print(text: &str) -> Result<ast::Query> {
    let mut tokens = tokenize(text)?;
    for token in &mut tokens {
        if let Token::Word(word @ Word { quote_style: Some('"'), .. }) = &mut token.token
            && word.value.contains('"')
        {
            // What follows a NUL is no part of the name: see `exclusion`.
            let (name, carried) = word.value.split_at(word.value.find('\0').unwrap_or(word.value.len()));
            *word = Word { value: crate::quote(name) + carried, quote_style: None, keyword: Keyword::NoKeyword };
        }
    }
    with_tokens(text, tokens, |reader| reader.tree().map(|tree| *tree))
}

/// Writes the 1 of `FETCH FIRST ROW ONLY`, since a limit is known by the position of its count.
pub(super) fn count_fetches(tokens: &mut Vec<TokenWithSpan>) {
    let is_any = |token: &TokenWithSpan, words: &[&str]| words.iter().any(|word| is_word(&token.token, word));
    if !tokens.iter().any(|token| is_word(&token.token, "fetch")) {
        return;
    }
    for token in std::mem::take(tokens) {
        if let [.., fetch, first] = &tokens[..]
            && is_any(fetch, &["fetch"])
            && is_any(first, &["first", "next"])
            && is_any(&token, &["row", "rows"])
        {
            tokens.push(TokenWithSpan::new(Token::Number("1".into(), false), token.span));
        }
        tokens.push(token);
    }
}
