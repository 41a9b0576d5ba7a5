//! Regular expressions. PostgreSQL's are translated for an engine that takes linear time, and what it lacks is refused.
//!
//! Whether a text matches is the same in every engine, but not what is matched: PostgreSQL takes the longest match, as
//! POSIX says, and the engine the first alternative, as Perl does. So a match's end is found by a second search, which
//! goes on as long as it can. Groups are read only from a pattern without choices, in which both rules come to the same.

mod translate;

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use regex_automata::meta::Regex;
use regex_automata::{Anchored, Input, MatchKind};

use self::translate::{Translation, invalid, refusal};
use super::mistyped;
use super::text::allowed;
use crate::{Error, Function, Result, Value};

/// How many compiled patterns each thread keeps.
const PATTERNS_KEPT: usize = 8;
/// The most that an automaton may take, and so its table of states too.
const AUTOMATON_BYTES: usize = 256 << 10;

thread_local! {
    static RECENT: RefCell<Vec<Rc<Pattern>>> = const { RefCell::new(Vec::new()) };
}

struct Pattern {
    written: String,
    ignores_case: bool,
    translation: Translation,
    first: Regex,
    longest: Regex,
}

/// One of the functions that take a text and then a pattern.
pub(crate) fn apply(function: &Function, args: &[Value]) -> Result<Value> {
    let texts: Vec<&str> =
        args.iter().filter_map(|arg| if let Value::Text(text) = arg { Some(&**text) } else { None }).collect();
    let part = |text: &str, span: Option<Range<usize>>| span.map_or(Value::Null, |span| Value::Text(text[span].into()));
    Ok(match (function, &texts[..]) {
        (Function::RegexLike, [text, pattern, flags @ ..]) => {
            Value::Bool(Pattern::compiled(pattern, has_flag(flags, 'i', "i")?)?.first.is_match(text))
        }
        (Function::RegexMatch, [text, pattern]) => {
            part(text, Pattern::compiled(pattern, false)?.for_parts(false)?.find(text, 0))
        }
        (Function::RegexGroup, [text, pattern]) => {
            let pattern = Pattern::compiled(pattern, false)?;
            let has_group = pattern.translation.has_group;
            let whole = pattern.for_parts(has_group)?.find(text, 0);
            part(text, whole.and_then(|whole| if has_group { pattern.group(text, &whole, 1) } else { Some(whole) }))
        }
        (Function::RegexReplace, [text, pattern, replacement, flags @ ..]) => {
            let pattern = Pattern::compiled(pattern, has_flag(flags, 'i', "gi")?)?;
            Value::Text(pattern.replace(text, replacement, has_flag(flags, 'g', "gi")?)?.into())
        }
        _ => return Err(mistyped(function, args)),
    })
}

fn has_flag(flags: &[&str], flag: char, known: &str) -> Result<bool> {
    let flags = flags.first().copied().unwrap_or("");
    match flags.chars().find(|flag| !known.contains(*flag)) {
        Some(other) => Err(Error::unsupported(format_args!("the flag \"{other}\" of a regular expression here"))),
        None => Ok(flags.contains(flag)),
    }
}

impl Pattern {
    fn compiled(written: &str, ignores_case: bool) -> Result<Rc<Pattern>> {
        RECENT.with_borrow_mut(|recent| {
            if let Some(known) =
                recent.iter().find(|known| known.written == written && known.ignores_case == ignores_case)
            {
                return Ok(known.clone());
            }
            let translation = Translation::of(written, ignores_case)?;
            let build = |kind| {
                let limits =
                    Regex::config().nfa_size_limit(Some(AUTOMATON_BYTES)).hybrid_cache_capacity(AUTOMATON_BYTES);
                Regex::builder().configure(limits.match_kind(kind)).build(&translation.text).map_err(|error| {
                    if error.size_limit().is_some() { refusal("so many repetitions") } else { invalid("bad syntax") }
                })
            };
            let first = build(MatchKind::LeftmostFirst)?;
            let longest = build(MatchKind::All)?;
            let pattern = Rc::new(Pattern { written: written.to_owned(), ignores_case, translation, first, longest });
            recent.truncate(PATTERNS_KEPT - 1);
            recent.insert(0, pattern.clone());
            Ok(pattern)
        })
    }

    /// Itself, if we can tell what PostgreSQL would match.
    fn for_parts(&self, reads_groups: bool) -> Result<&Pattern> {
        match self.translation {
            Translation { is_reluctant: true, .. } => Err(refusal("a quantifier that is not greedy")),
            Translation { has_choices: true, .. } if reads_groups => {
                Err(refusal("reading a group beside alternatives or repeated groups"))
            }
            _ => Ok(self),
        }
    }

    fn find(&self, text: &str, from: usize) -> Option<Range<usize>> {
        let first = self.first.search(&Input::new(text).range(from..))?;
        if !self.translation.has_choices {
            return Some(first.range());
        }
        let longest = self.longest.search_half(&Input::new(text).range(first.start()..).anchored(Anchored::Yes))?;
        Some(first.start()..longest.offset())
    }

    fn group(&self, text: &str, whole: &Range<usize>, number: usize) -> Option<Range<usize>> {
        let mut groups = self.first.create_captures();
        self.first.search_captures(&Input::new(text).range(whole.clone()).anchored(Anchored::Yes), &mut groups);
        groups.get_group(number).map(|span| span.range())
    }

    fn replace(&self, text: &str, replacement: &str, is_global: bool) -> Result<String> {
        let reads_groups = replacement.as_bytes().windows(2).any(|pair| matches!(pair, [b'\\', b'1'..=b'9']));
        self.for_parts(reads_groups)?;
        let (mut out, mut copied, mut from) = (String::new(), 0, Some(0));
        while let Some(whole) = from.and_then(|from| self.find(text, from)) {
            governor::checkpoint();
            out += &text[copied..whole.start];
            self.write_replacement(text, &whole, replacement, &mut out)?;
            copied = whole.end;
            // After an empty match the search moves on by a character.
            let step = if whole.is_empty() { text[copied..].chars().next().map(char::len_utf8) } else { Some(0) };
            from = step.filter(|_| is_global).map(|step| copied + step);
        }
        Ok(out + &text[copied..])
    }

    fn write_replacement(&self, text: &str, whole: &Range<usize>, replacement: &str, out: &mut String) -> Result<()> {
        let mut chars = replacement.chars().peekable();
        while let Some(c) = chars.next() {
            match chars.next_if(|next| c == '\\' && matches!(next, '\\' | '&' | '1'..='9')) {
                None | Some('\\') => out.push(c),
                Some('&') => *out += &text[whole.clone()],
                Some(digit) => *out += &text[self.group(text, whole, digit as usize - '0' as usize).unwrap_or(0..0)],
            }
            allowed(1, out.len())?;
        }
        Ok(())
    }
}
