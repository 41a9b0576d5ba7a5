//! `LIKE` patterns.
//!
//! The `%`s cut a pattern into pieces of fixed length. The first must match at the start and the last at the end.
//! Each of the others may as well match as early as it can, so nothing is ever tried twice.

use memchr::memmem::Finder;

use crate::{Code, Error, Result};

const DANGLING: &str = "LIKE pattern must not end with escape character";

fn invalid(message: &str) -> Error {
    Error::new(Code::new(b"22025"), message)
}

pub(crate) struct Pattern {
    pieces: Vec<Piece>,
    ignores_case: bool,
}

struct Piece {
    /// `None` is `_`.
    characters: Vec<Option<char>>,
    /// For a piece without `_`.
    literal: Option<Finder<'static>>,
}

impl Piece {
    fn new(characters: Vec<Option<char>>) -> Piece {
        let literal = characters.iter().copied().collect::<Option<String>>();
        Piece { characters, literal: literal.map(|literal| Finder::new(&literal).into_owned()) }
    }

    /// What follows it, if the text starts with it.
    fn strip<'a>(&self, text: &'a str) -> Option<&'a str> {
        governor::checkpoint();
        let mut rest = text.chars();
        let fits = |wanted: &Option<char>| rest.next().is_some_and(|found| wanted.is_none_or(|wanted| wanted == found));
        self.characters.iter().all(fits).then_some(rest.as_str())
    }

    /// What follows its first match.
    fn find<'a>(&self, text: &'a str) -> Option<&'a str> {
        match &self.literal {
            Some(finder) => finder.find(text.as_bytes()).map(|at| &text[at + finder.needle().len()..]),
            None => text.char_indices().find_map(|(at, _)| self.strip(&text[at..])),
        }
    }

    fn ends(&self, text: &str) -> bool {
        let mut rest = text.chars().rev();
        self.characters
            .iter()
            .rev()
            .all(|wanted| rest.next().is_some_and(|found| wanted.is_none_or(|wanted| wanted == found)))
    }
}

/// Without compiling the pattern, which pays if each row has its own. None unless that is a text, and perhaps then a `%`.
pub(crate) fn matches_plainly(text: &str, pattern: &str) -> Option<bool> {
    let start = pattern.strip_suffix('%').unwrap_or(pattern);
    let is_plain = !start.bytes().any(|byte| matches!(byte, b'%' | b'_' | b'\\'));
    is_plain.then(|| if start.len() < pattern.len() { text.starts_with(start) } else { text == start })
}

impl Pattern {
    /// It must not end in its escape character.
    pub fn new(pattern: &str, escape: &str, ignores_case: bool) -> Result<Pattern> {
        let (pattern, dangles) = Pattern::read(pattern, escape, ignores_case)?;
        if dangles { Err(invalid(DANGLING)) } else { Ok(pattern) }
    }

    /// Whether the text matches. A pattern that ends in its escape character matches nothing, and is an error only for a text that gets so far.
    pub fn test(text: &str, pattern: &str, escape: &str, ignores_case: bool) -> Result<bool> {
        match Pattern::read(pattern, escape, ignores_case).map(|(pattern, dangles)| (pattern.matches(text), dangles))? {
            (true, true) => Err(invalid(DANGLING)),
            (matches, _) => Ok(matches),
        }
    }

    /// Also tells whether it ends in its escape character. It then matches the texts with which PostgreSQL comes to that.
    fn read(pattern: &str, escape: &str, ignores_case: bool) -> Result<(Pattern, bool)> {
        if escape.chars().count() > 1 {
            return Err(invalid("invalid escape string").with_hint("Escape string must be empty or one character."));
        }
        let fold = |c: char| Some(if ignores_case { c.to_ascii_lowercase() } else { c });
        let (mut pieces, mut piece, mut rest) = (Vec::new(), Vec::new(), pattern.chars());
        while let Some(c) = rest.next() {
            governor::checkpoint();
            match c {
                _ if escape.starts_with(c) => match rest.next() {
                    Some(plain) => piece.push(fold(plain)),
                    None => return Ok((Pattern::reaching(pieces, piece, ignores_case), true)),
                },
                '%' => pieces.push(Piece::new(std::mem::take(&mut piece))),
                '_' => piece.push(None),
                _ => piece.push(fold(c)),
            }
        }
        pieces.push(Piece::new(piece));
        Ok((Pattern { pieces, ignores_case }, false))
    }

    /// For the texts that have a character left after these pieces. One that a `_` after a last `%` takes will do.
    fn reaching(mut pieces: Vec<Piece>, mut last: Vec<Option<char>>, ignores_case: bool) -> Pattern {
        let after_signs = pieces.iter().skip(1).map(|piece| &piece.characters).chain(pieces.first().map(|_| &last));
        let wild = after_signs.rev().take_while(|characters| characters.iter().all(Option::is_none));
        if wild.flatten().next().is_none() {
            last.push(None);
        }
        pieces.extend([last, vec![]].map(Piece::new));
        Pattern { pieces, ignores_case }
    }

    pub fn matches(&self, text: &str) -> bool {
        if self.ignores_case { self.matches_folded(&text.to_ascii_lowercase()) } else { self.matches_folded(text) }
    }

    fn matches_folded(&self, text: &str) -> bool {
        match &self.pieces[..] {
            [first, middle @ .., last] => (first.strip(text))
                .and_then(|rest| middle.iter().try_fold(rest, |rest, piece| piece.find(rest)))
                .is_some_and(|rest| last.ends(rest)),
            only => only[0].strip(text) == Some(""),
        }
    }
}
