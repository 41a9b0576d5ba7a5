//! Parentheses that `sqlparser` stumbles over are taken out of the tokens, and those that it needs are put in.

use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::tokens::is_word;
use crate::syntax::is_reserved;

/// Tokens, and where each parenthesis closes.
pub(super) struct Paired<'t> {
    tokens: &'t [TokenWithSpan],
    closers: Vec<Option<usize>>,
}

impl<'t> Paired<'t> {
    /// None, unless one of the words is among the tokens.
    pub fn if_any(tokens: &'t [TokenWithSpan], words: &[&str]) -> Option<Paired<'t>> {
        tokens.iter().find(|token| words.iter().any(|word| is_word(&token.token, word)))?;
        let (mut closers, mut open) = (vec![None; tokens.len()], Vec::new());
        for (at, token) in tokens.iter().enumerate() {
            match token.token {
                Token::LParen => open.push(at),
                Token::RParen => open.pop().into_iter().for_each(|opener| closers[opener] = Some(at)),
                _ => {}
            }
        }
        Some(Paired { tokens, closers })
    }

    pub fn token(&self, at: usize) -> &Token {
        self.tokens.get(at).map_or(&Token::EOF, |token| &token.token)
    }

    pub fn is_any(&self, at: usize, words: &[&str]) -> bool {
        words.iter().any(|word| is_word(self.token(at), word))
    }

    pub fn closer(&self, at: usize) -> Option<usize> {
        self.closers.get(at).copied().flatten()
    }

    /// Whether the parentheses hold a name and nothing else.
    fn holds_a_table(&self, open: usize, close: usize) -> bool {
        let is_name =
            |at| matches!(self.token(at), Token::Word(word) if word.quote_style.is_some() || !is_reserved(&word.value));
        let is_part = |at| matches!(self.token(at), Token::Word(_)) && *self.token(at - 1) == Token::Period;
        is_name(open + 1) && (open + 3..=close).step_by(2).all(is_part)
    }

    /// The places in the parentheses that are in no further ones.
    pub fn outermost(&self, open: usize, close: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(open + 1), |at| Some(self.closer(*at).unwrap_or(*at) + 1))
            .take_while(move |at| *at < close)
    }

    /// The first and the last place of each item of the list in the parentheses.
    pub fn items(&self, open: usize, close: usize) -> Vec<(usize, usize)> {
        let (mut items, mut first, mut at) = (Vec::new(), open + 1, open + 1);
        while at <= close {
            if at == close || *self.token(at) == Token::Comma {
                items.push((first, at - 1));
                first = at + 1;
            }
            at = self.closer(at).unwrap_or(at) + 1;
        }
        items
    }
}

/// Turns `ONLY (name)` into `ONLY name`. The name takes up their places, so that what replaces it replaces them too.
pub(super) fn bare_only(tokens: &mut Vec<TokenWithSpan>) {
    let Some(paired) = Paired::if_any(tokens, &["only"]) else { return };
    let opens = (1..tokens.len()).filter(|open| paired.is_any(open - 1, &["only"]));
    // After a schema, it is a table's name.
    let opens = opens.filter(|open| *paired.token(open.wrapping_sub(2)) != Token::Period);
    let pairs = opens.filter_map(|open| Some((open, paired.closer(open)?)));
    let pairs: Vec<_> = pairs.filter(|(open, close)| paired.holds_a_table(*open, *close)).collect();
    let mut dropped = Vec::new();
    for (open, close) in pairs {
        tokens[open + 1].span.start = tokens[open].span.start;
        tokens[close - 1].span.end = tokens[close].span.end;
        dropped.extend([open, close]);
    }
    let mut places = 0..;
    tokens.retain(|_| places.next().is_some_and(|at| dropped.binary_search(&at).is_err()));
}

/// Makes a list of each key of `ROLLUP`, `CUBE` or `GROUPING SETS` that starts with a parenthesis, as `(a + 1) * 2` and a
/// subquery do, since it would be taken for one.
pub(super) fn enclose_keys(tokens: &mut Vec<TokenWithSpan>) {
    let Some(paired) = Paired::if_any(tokens, &["rollup", "cube", "sets"]) else { return };
    let mut around = vec![[false; 2]; tokens.len()];
    // Inside `GROUPING SETS`, the other two are read as calls, whose arguments need no help.
    let mut starts_item = vec![false; tokens.len()];
    for word in 1..tokens.len() {
        let is_sets = paired.is_any(word, &["sets"]) && paired.is_any(word - 1, &["grouping"]);
        let is_subsets = paired.is_any(word, &["rollup", "cube"])
            && (*paired.token(word - 1) == Token::Comma || paired.is_any(word - 1, &["by"]))
            && !starts_item[word];
        let Some(close) = paired.closer(word + 1).filter(|_| is_sets || is_subsets) else { continue };
        for (first, last) in paired.items(word + 1, close) {
            starts_item[first] = true;
            if paired.closer(first).is_some_and(|end| end < last || paired.is_any(first + 1, &["select", "with"])) {
                (around[first][0], around[last][1]) = (true, true);
            }
        }
    }
    for (token, [opens, closes]) in std::mem::take(tokens).into_iter().zip(around) {
        let span = token.span;
        tokens.extend(opens.then(|| TokenWithSpan::new(Token::LParen, span)));
        tokens.push(token);
        tokens.extend(closes.then(|| TokenWithSpan::new(Token::RParen, span)));
    }
}
