//! From text to tokens that are easier to parse: no white space, names in lower case, and positions for columns.

use exact::{Code, Error, Result};
use sqlparser::keywords::{Keyword, RESERVED_FOR_COLUMN_ALIAS, RESERVED_FOR_TABLE_ALIAS};
use sqlparser::tokenizer::{Location, Token, TokenWithSpan, Tokenizer, Word};

use super::dialect::Ours;
use crate::limits::{MAX_CHAIN_TOKENS, MAX_NESTING, MAX_SET_OPERATORS, too_complex};
use crate::syntax::{is_reserved, start};

/// Stands for the word `ALLOW` in `CREATE CAPTURE`, so that the query before it cannot take it for an alias.
pub const ALLOW: Token = Token::Char('A');

pub fn tokenize(text: &str) -> Result<Vec<TokenWithSpan>> {
    let mut line_starts = vec![0];
    if text.contains('\n') {
        line_starts.extend(text.chars().zip(1..).filter(|(c, _)| *c == '\n').map(|(_, after)| after));
    }
    let flatten = |at: Location| Location::new(1, line_starts[at.line.max(1) as usize - 1] + at.column);

    let mut tokens = Vec::with_capacity(text.len() / 3);
    Tokenizer::new(&Ours::for_tokens(0), text).tokenize_with_location_into_buf(&mut tokens).map_err(|error| {
        Error::new(Code::SYNTAX, format!("syntax error: {}", error.message.to_lowercase()))
            .at(flatten(error.location).column as u32)
    })?;
    tokens.retain_mut(|token| {
        governor::checkpoint();
        (token.span.start, token.span.end) = (flatten(token.span.start), flatten(token.span.end));
        match &mut token.token {
            Token::Whitespace(_) => return false,
            Token::Word(word) if word.quote_style.is_none() => {
                word.value.make_ascii_lowercase();
                if is_foreign(word) {
                    word.keyword = Keyword::NoKeyword;
                }
            }
            _ => {}
        }
        true
    });
    mark_allow(&mut tokens);
    quote_questions(&mut tokens, text);
    respell(&mut tokens)?;
    super::exclusion::carry_in_names(&mut tokens);
    check_depth(&tokens)?;
    Ok(tokens)
}

pub fn is_word(token: &Token, expected: &str) -> bool {
    matches!(token, Token::Word(word) if word.quote_style.is_none() && word.value == expected)
}

/// Whether it is a keyword only in other dialects, and would keep a table or a column from having that name.
fn is_foreign(word: &Word) -> bool {
    use Keyword::{PARTITION, SET, VALUES};
    let reserved = [RESERVED_FOR_TABLE_ALIAS, RESERVED_FOR_COLUMN_ALIAS];
    !matches!(word.keyword, Keyword::NoKeyword | PARTITION | SET | VALUES)
        && reserved.iter().any(|keywords| keywords.contains(&word.keyword))
        && !is_reserved(&word.value)
}

/// Turns the spellings that `sqlparser` lacks into those that it has.
fn respell(tokens: &mut Vec<TokenWithSpan>) -> Result<()> {
    let is_odd = |tokens: &[TokenWithSpan], at: usize| {
        let (Token::Word(word), before) = (&tokens[at].token, &tokens[at - 1].token) else { return false };
        match word.value.as_str() {
            _ if word.quote_style.is_some() => false,
            "isnull" | "symmetric" => !is_word(before, "as"),
            "from" if *before == Token::LParen => at > 1 && is_word(&tokens[at - 2].token, "trim"),
            "from" => ["both", "leading", "trailing"].iter().any(|side| is_word(before, side)),
            _ => false,
        }
    };
    let odd: Vec<_> = (1..tokens.len()).filter(|at| is_odd(tokens, *at)).collect();
    if odd.is_empty() {
        return Ok(());
    }
    for (at, token) in std::mem::take(tokens).into_iter().enumerate() {
        if odd.binary_search(&at).is_err() {
            tokens.push(token);
        } else if is_word(&token.token, "isnull") {
            tokens.extend(["is", "null"].map(|word| TokenWithSpan::new(Token::make_keyword(word), token.span)));
        } else if is_word(&token.token, "symmetric") {
            let error = Error::unsupported("BETWEEN SYMMETRIC").with_hint("Use least and greatest for the two ends.");
            return Err(error.at(start(token.span)));
        }
    }
    Ok(())
}

/// Turns `FROM (WHAT IF … SWEEP …)` and the like, which `sqlparser` cannot read, into `FROM answer('WHAT IF …')`.
fn quote_questions(tokens: &mut Vec<TokenWithSpan>, text: &str) {
    let mut open = 1;
    while open + 2 < tokens.len() {
        if let Some(close) = question_end(&tokens[open - 1..]).map(|length| open - 1 + length) {
            let first = tokens[open].span.end.column as usize - 1;
            let question = text.chars().take(start(tokens[close].span) as usize - 1).skip(first).collect();
            let span = tokens[open].span;
            let call = [Token::make_word("answer", None), Token::LParen, Token::SingleQuotedString(question)];
            tokens.splice(open..close, call.map(|token| TokenWithSpan::new(token, span)));
        }
        open += 1;
    }
}

/// If the tokens begin with `FROM`, `JOIN` or a comma and then one of our questions in parentheses, where those close.
fn question_end(tokens: &[TokenWithSpan]) -> Option<usize> {
    let [before, Token::LParen, first, second] = [0, 1, 2, 3].map(|place| &tokens[place].token) else { return None };
    let is_any = |token: &Token, words: &[&str]| words.iter().any(|word| is_word(token, word));
    let is_question = (is_word(first, "what") && is_word(second, "if"))
        || (is_word(first, "why") && is_word(second, "not") && *before != Token::Comma)
        || (is_word(first, "compare") && is_any(second, &["select", "with", "table", "by", "stepwise"]))
        || (is_any(first, &["sweep", "seek"]) && matches!(second, Token::Placeholder(_)));
    if !is_question || !(*before == Token::Comma || is_any(before, &["from", "join"])) {
        return None;
    }
    let mut depth = 0;
    tokens.iter().position(|token| {
        depth += i32::from(token.token == Token::LParen) - i32::from(token.token == Token::RParen);
        depth == 0 && token.token == Token::RParen
    })
}

fn mark_allow(tokens: &mut [TokenWithSpan]) {
    let mut in_capture = false;
    for at in 1..tokens.len() {
        let (before, token) = (&tokens[at - 1].token, &tokens[at].token);
        if is_word(token, "capture") && ["create", "replace", "alter"].iter().any(|verb| is_word(before, verb)) {
            in_capture = true;
        } else if in_capture && is_word(before, "allow") && *token == Token::LParen {
            tokens[at - 1].token = ALLOW;
            in_capture = false;
        } else if *token == Token::SemiColon {
            in_capture = false;
        }
    }
}

/// The parser builds `1 + 1 + … + 1` in a loop, so its own limit does not bound the depth of the tree.
fn check_depth(tokens: &[TokenWithSpan]) -> Result<()> {
    #[derive(Default)]
    struct Level {
        /// The tokens since the last comma.
        run: usize,
        /// The longest chain inside any parentheses of this run.
        inside: usize,
        longest: usize,
    }
    let (mut level, mut around, mut set_operators) = (Level::default(), Vec::new(), 0);
    for token in tokens {
        match &token.token {
            Token::LParen | Token::LBracket => around.push(std::mem::take(&mut level)),
            Token::RParen | Token::RBracket => {
                let longest = level.longest;
                level = around.pop().unwrap_or_default();
                (level.run, level.inside) = (level.run + 1, level.inside.max(longest));
            }
            Token::SemiColon if around.is_empty() => (level, set_operators) = (Level::default(), 0),
            Token::Comma | Token::SemiColon => (level.run, level.inside) = (0, 0),
            Token::Word(word) if matches!(word.keyword, Keyword::UNION | Keyword::INTERSECT | Keyword::EXCEPT) => {
                set_operators += 1;
            }
            _ => level.run += 1,
        }
        level.longest = level.longest.max(level.run + level.inside);
        for (count, limit, what) in [
            (around.len(), MAX_NESTING, "parentheses inside one another"),
            (level.longest, MAX_CHAIN_TOKENS, "words and signs in one expression"),
            (set_operators, MAX_SET_OPERATORS, "set operators"),
        ] {
            if count > limit {
                return Err(too_complex(what, limit).at(start(token.span)));
            }
        }
    }
    Ok(())
}
