//! From text to tokens that are easier to parse: no white space, names in lower case, and positions for columns.

use exact::{Code, Error, Result};
use sqlparser::keywords::{Keyword, RESERVED_FOR_COLUMN_ALIAS, RESERVED_FOR_TABLE_ALIAS};
use sqlparser::tokenizer::{Location, Token, TokenWithSpan, Tokenizer, Whitespace, Word};

use super::dialect::Ours;
use crate::limits::{MAX_CHAIN_TOKENS, MAX_NESTING, MAX_SET_OPERATORS, too_complex};
use crate::syntax::{is_reserved, start};

/// Stands for the word `ALLOW` in `CREATE CAPTURE`, so that the query before it cannot take it for an alias.
pub const ALLOW: Token = Token::Char('A');

/// The tokens just as they are written, white space too.
pub fn raw_tokens(text: &str) -> Result<Vec<TokenWithSpan>> {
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
    for token in &mut tokens {
        (token.span.start, token.span.end) = (flatten(token.span.start), flatten(token.span.end));
    }
    Ok(tokens)
}

pub fn tokenize(text: &str) -> Result<Vec<TokenWithSpan>> {
    let mut tokens = raw_tokens(text)?;
    check_ends_of_numbers(&tokens)?;
    join_continued_strings(&mut tokens)?;
    crate::seal::mark_sealed_queries(&mut tokens);
    read_question_marks(&mut tokens);
    read_operators_of_ranges(&mut tokens);
    tokens.retain_mut(|token| {
        governor::checkpoint();
        match &mut token.token {
            Token::Whitespace(_) => return false,
            Token::Word(word) if word.quote_style.is_none() => {
                word.value.make_ascii_lowercase();
                // `unnest` in `FROM` is a function like any other.
                if is_foreign(word) || word.keyword == Keyword::UNNEST {
                    word.keyword = Keyword::NoKeyword;
                }
            }
            _ => {}
        }
        true
    });
    mark_allow(&mut tokens);
    keep_limit_all(&mut tokens);
    quote_questions(&mut tokens, text);
    super::regroup::bare_only(&mut tokens);
    super::regroup::enclose_keys(&mut tokens);
    respell(&mut tokens)?;
    give_bare_selects_a_row(&mut tokens);
    super::printable::count_fetches(&mut tokens);
    super::exclusion::carry_in_names(&mut tokens);
    check_depth(&tokens)?;
    Ok(tokens)
}

/// A text that is cut at positions, which count characters from 1.
pub struct Positions<'a> {
    text: &'a str,
    /// Where each character starts. None, if each is one byte.
    starts: Option<Vec<u32>>,
}

impl<'a> Positions<'a> {
    pub fn of(text: &'a str) -> Positions<'a> {
        let starts = (!text.is_ascii()).then(|| text.char_indices().map(|(byte, _)| byte as u32).collect());
        Positions { text, starts }
    }

    pub fn slice(&self, from: u32, to: u32) -> &'a str {
        let byte = |position: u32| match &self.starts {
            None => self.text.len().min(position as usize - 1),
            Some(starts) => starts.get(position as usize - 1).map_or(self.text.len(), |byte| *byte as usize),
        };
        &self.text[byte(from)..byte(to.max(from))]
    }
}

/// Refuses `1_000` and `10k`, which would pass for a number and an alias.
fn check_ends_of_numbers(tokens: &[TokenWithSpan]) -> Result<()> {
    let has_junk = |at: &usize| match (&tokens[*at].token, tokens.get(at + 1).map(|next| &next.token)) {
        (Token::Number(_, true), _) => true,
        (Token::Number(..), Some(Token::Word(word))) => word.quote_style.is_none(),
        _ => false,
    };
    match (0..tokens.len()).find(has_junk) {
        None => Ok(()),
        Some(at) => Err(Error::new(Code::SYNTAX, "trailing junk after numeric literal").at(start(tokens[at].span))),
    }
}

/// The operators `?`, `?|` and `?&`, which the general tokenizer takes for a placeholder and what follows it.
fn read_question_marks(tokens: &mut [TokenWithSpan]) {
    for at in 0..tokens.len() {
        if !matches!(&tokens[at].token, Token::Placeholder(name) if name == "?") {
            continue;
        }
        tokens[at].token = match tokens.get(at + 1).map(|next| &next.token) {
            Some(Token::Pipe) => Token::QuestionPipe,
            Some(Token::Ampersand) => Token::QuestionAnd,
            _ => Token::Question,
        };
        if tokens[at].token != Token::Question {
            tokens[at].span.end = tokens[at + 1].span.end;
            tokens[at + 1].token = Token::Whitespace(Whitespace::Space);
        }
    }
}

/// The operators `&<`, `&>` and `-|-`, which the general tokenizer takes apart.
fn read_operators_of_ranges(tokens: &mut [TokenWithSpan]) {
    for at in 0..tokens.len() {
        let symbol = match [0, 1, 2].map(|ahead| tokens.get(at + ahead).map(|next| &next.token)) {
            [Some(Token::Ampersand), Some(Token::Lt), _] => "&<",
            [Some(Token::Ampersand), Some(Token::Gt), _] => "&>",
            [Some(Token::Minus), Some(Token::Pipe), Some(Token::Minus)] => "-|-",
            _ => continue,
        };
        tokens[at].token = Token::CustomBinaryOperator(symbol.into());
        tokens[at].span.end = tokens[at + symbol.len() - 1].span.end;
        tokens[at + 1..at + symbol.len()].iter_mut().for_each(|part| part.token = Token::Whitespace(Whitespace::Space));
    }
}

/// Makes one string of those that only a line break parts. The later parts become white space.
pub(crate) fn join_continued_strings(tokens: &mut [TokenWithSpan]) -> Result<()> {
    // The place of the last string, while only white space has followed it, and whether a line has ended since.
    let mut open: Option<(usize, bool)> = None;
    for at in 0..tokens.len() {
        open = match (&tokens[at].token, open) {
            (Token::Whitespace(Whitespace::Newline | Whitespace::SingleLineComment { .. }), Some((first, _))) => {
                Some((first, true))
            }
            (Token::Whitespace(Whitespace::Space | Whitespace::Tab), _) => open,
            (Token::SingleQuotedString(part), Some((first, true))) => {
                let (part, span) = (part.clone(), tokens[at].span);
                match &mut tokens[first].token {
                    Token::SingleQuotedString(text) | Token::NationalStringLiteral(text) => text.push_str(&part),
                    Token::EscapedStringLiteral(text) | Token::UnicodeStringLiteral(text) if !part.contains('\\') => {
                        text.push_str(&part);
                    }
                    _ => return Err(Error::unsupported("an escape in a string's further lines").at(start(span))),
                }
                tokens[first].span.end = span.end;
                tokens[at].token = Token::Whitespace(Whitespace::Space);
                Some((first, false))
            }
            (
                Token::SingleQuotedString(_)
                | Token::NationalStringLiteral(_)
                | Token::EscapedStringLiteral(_)
                | Token::UnicodeStringLiteral(_),
                _,
            ) => Some((at, false)),
            _ => None,
        };
    }
    Ok(())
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
    const BEFORE_TABLES: [&str; 5] = ["from", "join", "using", "update", "table"];
    const BEFORE_KINDS: &str =
        "alter create drop external foreign lock on purge reindex replace returns temp temporary truncate unlogged";
    let is_odd = |tokens: &[TokenWithSpan], at: usize| {
        let Token::Word(word) = &tokens[at].token else { return false };
        let [before, next] = [at.wrapping_sub(1), at + 1].map(|at| tokens.get(at).map_or(&Token::EOF, |it| &it.token));
        match word.value.as_str() {
            _ if word.quote_style.is_some() => false,
            "isnull" | "symmetric" => !is_word(before, "as") && *before != Token::Period,
            // It says what `BETWEEN` means anyway.
            "asymmetric" => is_word(before, "between"),
            // `TABLE name` is a query. A view's name may have given way to a subquery.
            "table" => {
                let is_name =
                    matches!(next, Token::Word(name) if name.quote_style.is_some() || !is_reserved(&name.value));
                (is_name || is_word(next, "only") || *next == Token::LParen)
                    && *before != Token::Period
                    && !BEFORE_KINDS.split(' ').any(|word| is_word(before, word))
            }
            // No table has children, so `ONLY` says nothing. It too may stand before a view that is written out.
            "only" => {
                let starts_table = *before == Token::Comma || BEFORE_TABLES.iter().any(|word| is_word(before, word));
                starts_table && matches!(next, Token::Word(_) | Token::LParen)
            }
            _ => false,
        }
    };
    let odd: Vec<_> = (0..tokens.len()).filter(|at| is_odd(tokens, *at)).collect();
    if odd.is_empty() {
        return Ok(());
    }
    for (at, token) in std::mem::take(tokens).into_iter().enumerate() {
        if odd.binary_search(&at).is_err() {
            tokens.push(token);
        } else if is_word(&token.token, "isnull") {
            tokens.extend(["is", "null"].map(|word| TokenWithSpan::new(Token::make_keyword(word), token.span)));
        } else if is_word(&token.token, "table") {
            let select_all = [Token::make_keyword("select"), Token::Mul, Token::make_keyword("from")];
            tokens.extend(select_all.map(|part| TokenWithSpan::new(part, token.span)));
        } else if is_word(&token.token, "symmetric") {
            let error = Error::unsupported("BETWEEN SYMMETRIC").with_hint("Use least and greatest for the two ends.");
            return Err(error.at(start(token.span)));
        }
    }
    Ok(())
}

/// Writes `FROM (VALUES (1)) …` after a `SELECT` that has neither columns nor `FROM`, which `sqlparser` cannot read.
fn give_bare_selects_a_row(tokens: &mut Vec<TokenWithSpan>) {
    const AFTER_FROM: &str = "where group having window order limit offset fetch union intersect except";
    let token = |at: usize| tokens.get(at).map_or(&Token::EOF, |it| &it.token);
    let is_bare = |at: &usize| {
        let word_at = at - usize::from(is_word(token(*at), "all") && *at > 0);
        let [before, next] = [word_at.wrapping_sub(1), at + 1].map(token);
        // Anywhere else the word may be a column's alias.
        let starts_query = || {
            matches!(before, Token::EOF | Token::SemiColon | Token::LParen)
                || ["union", "intersect", "except", "all", "distinct"].iter().any(|word| is_word(before, word))
                || (*before != Token::Period && !is_within_a_select(&tokens[..word_at]))
        };
        is_word(token(word_at), "select")
            && (matches!(next, Token::EOF | Token::SemiColon | Token::RParen)
                || AFTER_FROM.split(' ').any(|word| is_word(next, word)))
            && starts_query()
    };
    let mut bare = (0..tokens.len()).filter(is_bare).collect::<Vec<_>>().into_iter().peekable();
    if bare.peek().is_none() {
        return;
    }
    for (at, token) in std::mem::take(tokens).into_iter().enumerate() {
        let span = token.span;
        tokens.push(token);
        if bare.next_if_eq(&at).is_some() {
            let row = raw_tokens(r#"from(values(1))as"no table"("no column")"#).expect("it is SQL");
            tokens.extend(row.into_iter().map(|part| TokenWithSpan::new(part.token, span)));
        }
    }
}

/// Whether these tokens end after a `SELECT` of the same statement and the same parentheses.
fn is_within_a_select(tokens: &[TokenWithSpan]) -> bool {
    let mut depth = 0;
    for TokenWithSpan { token, .. } in tokens.iter().rev() {
        match token {
            Token::LParen | Token::SemiColon if depth == 0 => return false,
            Token::LParen => depth -= 1,
            Token::RParen => depth += 1,
            _ if depth == 0 && is_word(token, "select") => return true,
            _ => {}
        }
    }
    false
}

/// Turns `FROM (WHAT IF … SWEEP …)` and the like, which `sqlparser` cannot read, into `FROM answer('WHAT IF …')`.
fn quote_questions(tokens: &mut Vec<TokenWithSpan>, text: &str) {
    if !(1..tokens.len()).any(|open| starts_question(&tokens[open - 1..])) {
        return;
    }
    let positions = Positions::of(text);
    let written = std::mem::take(tokens);
    let mut at = 0;
    while at < written.len() {
        if at == 0 || !starts_question(&written[at - 1..]) {
            tokens.push(written[at].clone());
            at += 1;
            continue;
        }
        // A parenthesis that is never closed is a syntax error, whatever follows it.
        let Some(length) = closing_parenthesis(&written[at..]) else { return tokens.extend_from_slice(&written[at..]) };
        let span = written[at].span;
        at += length;
        let question = positions.slice(span.end.column as u32, start(written[at].span)).to_owned();
        let call = [Token::make_word("answer", None), Token::LParen, Token::SingleQuotedString(question)];
        tokens.extend(call.map(|token| TokenWithSpan::new(token, span)));
    }
}

/// Whether the tokens begin with `FROM`, `JOIN`, `USING` or a comma, and then a parenthesis and one of our questions.
fn starts_question(tokens: &[TokenWithSpan]) -> bool {
    let is_input = |token: &Token| matches!(token, Token::Placeholder(name) if name.contains(char::is_alphabetic));
    let is_input_next = tokens.get(4).is_some_and(|next| is_input(&next.token));
    let Some(tokens) = tokens.first_chunk::<4>() else { return false };
    let [before, Token::LParen, first, second] = tokens.each_ref().map(|token| &token.token) else { return false };
    let is_any = |token: &Token, words: &[&str]| words.iter().any(|word| is_word(token, word));
    let is_question = (is_word(first, "what") && is_word(second, "if"))
        || (is_word(first, "why") && is_word(second, "not") && *before != Token::Comma)
        || (is_word(first, "compare") && is_any(second, &["select", "with", "table", "by", "stepwise", "shapley"]))
        || (is_word(first, "sweep") && *second == Token::LParen && is_input_next)
        || (is_any(first, &["sweep", "seek"]) && matches!(second, Token::Placeholder(_)));
    is_question && (*before == Token::Comma || is_any(before, &["from", "join", "using"]))
}

/// The place of the parenthesis that closes the one which the tokens begin with.
pub(crate) fn closing_parenthesis(tokens: &[TokenWithSpan]) -> Option<usize> {
    let mut depth = 0;
    tokens.iter().position(|token| {
        depth += i32::from(token.token == Token::LParen) - i32::from(token.token == Token::RParen);
        depth == 0
    })
}

/// `sqlparser` drops `LIMIT ALL`, which to PostgreSQL is `LIMIT NULL`, and makes a subquery another key of grouping sets.
fn keep_limit_all(tokens: &mut [TokenWithSpan]) {
    for statement in tokens.split_mut(|it| it.token == Token::SemiColon) {
        if !statement.iter().any(|it| ["rollup", "cube", "sets"].iter().any(|word| is_word(&it.token, word))) {
            continue;
        }
        for at in 1..statement.len() {
            if is_word(&statement[at - 1].token, "limit") && is_word(&statement[at].token, "all") {
                statement[at].token = Token::make_keyword("null");
            }
        }
    }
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
