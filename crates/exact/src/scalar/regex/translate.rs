//! From PostgreSQL's syntax to the engine's. Only ASCII has classes and case, as in the C locale.

use std::fmt::Write;

use crate::{Code, Error, Result};

/// The greatest count in `{m,n}`.
const MAX_REPETITIONS: u32 = 255;
/// A longer pattern could not be compiled within the bound on an automaton's size.
const MAX_PATTERN_BYTES: usize = 1 << 14;

pub(super) struct Translation {
    pub text: String,
    /// Whether it has alternatives, or a group under a quantifier.
    pub has_choices: bool,
    /// Whether it has a group, be it one that the engine drops, as in `(a){0}`.
    pub has_group: bool,
    /// Whether some quantifier prefers the shortest match.
    pub is_reluctant: bool,
}

/// What came last, which decides what a quantifier may do.
#[derive(Clone, Copy, PartialEq)]
enum Last {
    Character,
    Group,
    Quantifier,
    Other,
}

pub(super) fn invalid(problem: &str) -> Error {
    Error::new(Code::new(b"2201B"), format!("invalid regular expression: {problem}"))
}

pub(super) fn refusal(what: &str) -> Error {
    Error::unsupported(format_args!("{what} in a regular expression"))
}

impl Translation {
    pub fn of(pattern: &str, ignores_case: bool) -> Result<Translation> {
        if pattern.len() > MAX_PATTERN_BYTES {
            return Err(refusal("so many characters"));
        } else if pattern.starts_with("***") {
            return Err(refusal("the prefix ***"));
        }
        let mut translation =
            Translation { text: "(?s)".into(), has_choices: false, has_group: false, is_reluctant: false };
        let (mut rest, mut last) = (Rest(pattern), Last::Other);
        while let Some(c) = rest.next() {
            let (text, kind) = match c {
                '?' if last == Last::Quantifier => {
                    translation.is_reluctant = true;
                    (c.to_string(), Last::Other)
                }
                '*' | '+' | '?' => (translation.quantifier(c.to_string(), last)?, Last::Quantifier),
                '{' if rest.0.starts_with(|c: char| c.is_ascii_digit()) => {
                    (translation.quantifier(rest.bound()?, last)?, Last::Quantifier)
                }
                '(' if rest.eat("?:") => ("(?:".into(), Last::Other),
                '(' if rest.0.starts_with('?') => return Err(refusal("a lookaround or an embedded option")),
                '(' | '^' | '$' | '|' => (c.to_string(), Last::Other),
                ')' => (c.to_string(), Last::Group),
                '.' => (c.to_string(), Last::Character),
                '[' => (rest.brackets(ignores_case)?, Last::Character),
                '\\' if let Some(constraint) = rest.constraint() => (constraint.into(), Last::Other),
                _ => (format!("[{}]", rest.member(c)?.written(ignores_case)), Last::Character),
            };
            translation.has_choices |= c == '|';
            translation.has_group |= text == "(";
            translation.text += &text;
            last = kind;
        }
        Ok(translation)
    }

    fn quantifier(&mut self, text: String, last: Last) -> Result<String> {
        self.has_choices |= last == Last::Group;
        if matches!(last, Last::Character | Last::Group) {
            Ok(text)
        } else {
            Err(invalid("quantifier operand invalid"))
        }
    }
}

/// Some characters.
enum Member {
    Range(char, char),
    /// In the engine's syntax.
    Class(String),
}

impl Member {
    /// As it stands between the engine's brackets.
    fn written(&self, ignores_case: bool) -> String {
        let (first, last) = match self {
            Member::Class(name) if ignores_case && matches!(&**name, "upper" | "lower") => return "[:alpha:]".into(),
            Member::Class(name) => return format!("[:{name}:]"),
            Member::Range(first, last) => (*first, *last),
        };
        let mut text = format!("\\x{{{:x}}}-\\x{{{:x}}}", first as u32, last as u32);
        for letter in (first..=last.min('z')).filter(|c| ignores_case && c.is_ascii_alphabetic()) {
            write!(text, "{}{}", letter.to_ascii_lowercase(), letter.to_ascii_uppercase())
                .expect("a string takes any write");
        }
        text
    }
}

/// What is left of the pattern.
struct Rest<'a>(&'a str);

impl Rest<'_> {
    fn next(&mut self) -> Option<char> {
        let next = self.0.chars().next()?;
        self.0 = &self.0[next.len_utf8()..];
        Some(next)
    }

    fn eat(&mut self, prefix: &str) -> bool {
        self.0.strip_prefix(prefix).map(|rest| self.0 = rest).is_some()
    }

    /// After a backslash, a condition on the place.
    fn constraint(&mut self) -> Option<&'static str> {
        let known = [("A", "^"), ("Z", "$"), ("y", r"(?-u:\b)"), ("m", r"(?-u:\b{start})"), ("M", r"(?-u:\b{end})")];
        known.into_iter().find(|(letter, _)| self.eat(letter)).map(|(_, constraint)| constraint)
    }

    /// After an opening brace.
    fn bound(&mut self) -> Result<String> {
        let (counts, rest) = self.0.split_once('}').ok_or_else(|| invalid("braces {} not balanced"))?;
        self.0 = rest;
        let is_count =
            |count: &str| !count.starts_with('+') && count.parse().is_ok_and(|count: u32| count <= MAX_REPETITIONS);
        match counts.split(',').all(|count| count.is_empty() || is_count(count)) {
            true => Ok(format!("{{{counts}}}")),
            false => Err(invalid("invalid repetition count(s)")),
        }
    }

    /// The character, or what it stands for together with the next if it is a backslash.
    fn member(&mut self, c: char) -> Result<Member> {
        let class = |name: &str| Ok(Member::Class(name.into()));
        let c = match if c == '\\' { self.next() } else { return Ok(Member::Range(c, c)) } {
            None => return Err(invalid("invalid escape \\ sequence")),
            Some('d') => return class("digit"),
            Some('D') => return class("^digit"),
            Some('s') => return class("space"),
            Some('S') => return class("^space"),
            Some('w') => return class("word"),
            Some('W') => return class("^word"),
            Some('n') => '\n',
            Some('r') => '\r',
            Some('t') => '\t',
            Some(other) if other.is_ascii_alphanumeric() => return Err(refusal(&format!("the escape \\{other}"))),
            Some(other) => other,
        };
        Ok(Member::Range(c, c))
    }

    /// After an opening bracket.
    fn brackets(&mut self, ignores_case: bool) -> Result<String> {
        let mut text = String::from(if self.eat("^") { "[^" } else { "[" });
        let mut is_first = true;
        while is_first || !self.eat("]") {
            // A hyphen is itself only at either end.
            if !is_first && self.0.starts_with('-') && !self.0.starts_with("-]") {
                return Err(invalid("invalid character range"));
            }
            let mut member = self.bracketed()?;
            if !self.0.starts_with("-]") && self.eat("-") {
                member = match (member, self.bracketed()?) {
                    (Member::Range(first, _), Member::Range(last, _)) if first <= last => Member::Range(first, last),
                    _ => return Err(invalid("invalid character range")),
                };
            }
            text += &member.written(ignores_case);
            is_first = false;
        }
        Ok(text + "]")
    }

    fn bracketed(&mut self) -> Result<Member> {
        const CLASSES: [&str; 10] =
            ["alnum", "alpha", "blank", "digit", "lower", "punct", "space", "upper", "word", "xdigit"];
        if let Some(name) = CLASSES.into_iter().find(|name| self.eat(&format!("[:{name}:]"))) {
            return Ok(Member::Class(name.into()));
        } else if ["[:", "[.", "[="].iter().any(|opening| self.0.starts_with(opening)) {
            return Err(refusal("this class of characters"));
        }
        let c = self.next().ok_or_else(|| invalid("brackets [] not balanced"))?;
        self.member(c)
    }
}
