//! Words, numbers, strings without escapes, and the common signs.

use sqlparser::tokenizer::{Location, Span, Token, TokenWithSpan};

/// The tokens without white space, each with its positions for columns. None unless all are plain.
pub fn tokens(text: &str) -> Option<Vec<TokenWithSpan>> {
    text.is_ascii().then_some(())?;
    let (mut tokens, mut rest) = (Vec::with_capacity(text.len() / 4), text);
    loop {
        rest = &rest[run(rest, |byte| matches!(byte, b' ' | b'\t' | b'\n'))..];
        if rest.is_empty() {
            return Some(tokens);
        }
        let (token, len) = first(rest)?;
        let at = |offset: usize| Location::new(1, (text.len() - rest.len() + offset + 1) as u64);
        tokens.push(TokenWithSpan::new(token, Span::new(at(0), at(len))));
        rest = &rest[len..];
    }
}

/// The token at the start, and its length.
fn first(text: &str) -> Option<(Token, usize)> {
    let (token, len) = match text.as_bytes()[0] {
        b'(' => return Some((Token::LParen, 1)),
        b')' => return Some((Token::RParen, 1)),
        b',' => return Some((Token::Comma, 1)),
        b';' => return Some((Token::SemiColon, 1)),
        b'\'' => {
            let inside = &text[1..][..text[1..].find('\'')?];
            (Token::SingleQuotedString(inside.into()), inside.len() + 2)
        }
        b'$' => {
            let len = 1 + run(&text[1..], is_in_word);
            (Token::Placeholder(text[..len].into()), len)
        }
        b'0'..=b'9' => {
            let digits = |text| run(text, |byte| byte.is_ascii_digit());
            let len = digits(text) + text[digits(text)..].strip_prefix('.').map_or(0, |places| 1 + digits(places));
            (Token::Number(text[..len].into(), false), len)
        }
        byte if is_in_word(byte) => {
            let len = run(text, is_in_word);
            (Token::make_word(&text[..len], None), len)
        }
        _ => {
            let len = run(text, |byte| b"+-*/%<>=|!~@#^&`?:".contains(&byte));
            return Some((sign(&text[..len])?, len));
        }
    };
    // What follows without a gap may make it part of something else, as in `1e3`, `E'\n'` or `'it''s'`.
    let goes_on = text.as_bytes().get(len).is_some_and(|next| is_in_word(*next) || b"'\"$.&".contains(next));
    (!goes_on).then_some((token, len))
}

fn sign(text: &str) -> Option<Token> {
    Some(match text {
        "+" => Token::Plus,
        "-" => Token::Minus,
        "*" => Token::Mul,
        "/" => Token::Div,
        "%" => Token::Mod,
        "=" => Token::Eq,
        "<>" | "!=" => Token::Neq,
        "<" => Token::Lt,
        "<=" => Token::LtEq,
        ">" => Token::Gt,
        ">=" => Token::GtEq,
        "||" => Token::StringConcat,
        _ => return None,
    })
}

fn is_in_word(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_'
}

/// How many bytes at the start pass the test.
fn run(text: &str, test: impl Fn(u8) -> bool) -> usize {
    text.bytes().take_while(|byte| test(*byte)).count()
}
