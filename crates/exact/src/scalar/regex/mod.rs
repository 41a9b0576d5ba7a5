//! Regular expressions. PostgreSQL's are translated for an engine that takes linear time, and what it lacks is refused.
//!
//! Whether a text matches is the same in every engine, but not what is matched: PostgreSQL takes the longest match, as
//! POSIX says, and the engine the first alternative, as Perl does. So a match's end is found by a second search, which
//! goes on as long as it can. Groups are read only from a pattern without choices, in which both rules come to the same.

mod stoppable;
mod translate;

use std::cell::{OnceCell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use regex_automata::meta::Regex;
use regex_automata::util::captures::Captures;
use regex_automata::{Anchored, Input, MatchKind};

use self::stoppable::Stoppable;
use self::translate::{Translation, invalid, refusal};
use super::mistyped;
use super::text::allowed;
use crate::{Code, Error, Function, Result, Type, Value};

/// How many compiled patterns each thread keeps.
const PATTERNS_KEPT: usize = 8;
/// The most that an automaton may take, and so its table of states too.
const AUTOMATON_BYTES: usize = 256 << 10;
/// A text's bytes times its pattern's, for which the engine's own search is over in a fraction of a second at worst.
const QUICK_SEARCH_MAX: usize = 1 << 30;
/// A match's bytes times its pattern's states, likewise. Reading its groups cannot be stopped.
const GROUP_STEPS_MAX: usize = 1 << 28;

thread_local! {
    static RECENT: RefCell<Vec<Rc<Pattern>>> = const { RefCell::new(Vec::new()) };
}

struct Pattern {
    written: String,
    ignores_case: bool,
    translation: Translation,
    first: Regex,
    longest: Regex,
    bytes: usize,
    stoppable: OnceCell<Result<Stoppable>>,
}

/// One of the functions that take a text and then a pattern.
pub(crate) fn apply(function: &Function, args: &[Value]) -> Result<Value> {
    let texts: Vec<&str> =
        args.iter().filter_map(|arg| if let Value::Text(text) = arg { Some(&**text) } else { None }).collect();
    let part = |text: &str, span: Option<Range<usize>>| span.map_or(Value::Null, |span| Value::Text(text[span].into()));
    Ok(match (function, &texts[..]) {
        (Function::RegexLike, [text, pattern, flags @ ..]) => {
            Value::Bool(Pattern::compiled(pattern, has_flag(flags, 'i', "i")?)?.is_match(text)?)
        }
        (Function::RegexMatch, [text, pattern]) => {
            part(text, Pattern::compiled(pattern, false)?.for_parts(false)?.find(text, 0)?)
        }
        (Function::RegexGroup, [text, pattern]) => {
            let pattern = Pattern::compiled(pattern, false)?;
            let has_group = pattern.translation.has_group;
            match pattern.for_parts(has_group)?.find(text, 0)? {
                Some(whole) if has_group => {
                    part(text, pattern.groups(text, &whole)?.get_group(1).map(|span| span.range()))
                }
                whole => part(text, whole),
            }
        }
        (Function::RegexGroups, [text, pattern, flags @ ..]) => {
            let pattern = Pattern::compiled(pattern, has_flag(flags, 'i', "i")?)?;
            let has_group = pattern.translation.has_group;
            match pattern.for_parts(has_group)?.find(text, 0)? {
                Some(whole) if has_group => {
                    let groups = pattern.groups(text, &whole)?;
                    let groups = groups.iter().skip(1).map(|span| part(text, span.map(|span| span.range())));
                    Value::array(groups, Type::Text)?
                }
                None => Value::Null,
                whole => Value::array([part(text, whole)], Type::Text)?,
            }
        }
        (Function::RegexSplit, [text, pattern, flags @ ..]) => {
            let pattern = Pattern::compiled(pattern, has_flag(flags, 'i', "i")?)?;
            let parts = pattern.for_parts(false)?.split(text)?;
            Value::array(parts.into_iter().map(|span| part(text, Some(span))), Type::Text)?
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
            let pattern = Rc::new(Pattern {
                written: written.to_owned(),
                ignores_case,
                translation,
                bytes: first.memory_usage(),
                first,
                longest,
                stoppable: OnceCell::new(),
            });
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

    /// For a text of so many bytes, unless the engine's own search is sure to be quick.
    fn stoppable(&self, text_bytes: usize) -> Result<Option<&Stoppable>> {
        if text_bytes.saturating_mul(self.bytes) <= QUICK_SEARCH_MAX {
            return Ok(None);
        }
        self.stoppable.get_or_init(|| Stoppable::new(&self.translation.text)).as_ref().map(Some).map_err(Clone::clone)
    }

    fn is_match(&self, text: &str) -> Result<bool> {
        Ok(match self.stoppable(text.len())? {
            Some(stoppable) => stoppable.find(text, 0)?.is_some(),
            None => self.first.is_match(text),
        })
    }

    fn find(&self, text: &str, from: usize) -> Result<Option<Range<usize>>> {
        if let Some(stoppable) = self.stoppable(text.len() - from)? {
            return stoppable.find(text, from);
        }
        let Some(first) = self.first.search(&Input::new(text).range(from..)) else { return Ok(None) };
        if !self.translation.has_choices {
            return Ok(Some(first.range()));
        }
        let longest = self.longest.search_half(&Input::new(text).range(first.start()..).anchored(Anchored::Yes));
        Ok(longest.map(|longest| first.start()..longest.offset()))
    }

    fn groups(&self, text: &str, whole: &Range<usize>) -> Result<Captures> {
        if self.stoppable(whole.len())?.is_some_and(|stoppable| whole.len() * stoppable.states() > GROUP_STEPS_MAX) {
            return Err(Error::new(
                Code::new(b"54000"),
                "the match is too long for the groups of such a regular expression",
            ));
        }
        let mut groups = self.first.create_captures();
        self.first.search_captures(&Input::new(text).range(whole.clone()).anchored(Anchored::Yes), &mut groups);
        Ok(groups)
    }

    /// What lies between the matches. An empty match counts neither at an end nor just after another.
    fn split(&self, text: &str) -> Result<Vec<Range<usize>>> {
        let (mut parts, mut start, mut from) = (Vec::new(), 0, Some(0));
        while let Some(whole) = from.map_or(Ok(None), |from| self.find(text, from))? {
            governor::checkpoint();
            if whole.start < text.len() && whole.end > start {
                parts.push(start..whole.start);
                start = whole.end;
            }
            let step = if whole.is_empty() { text[whole.end..].chars().next().map(char::len_utf8) } else { Some(0) };
            from = step.map(|step| whole.end + step);
        }
        parts.push(start..text.len());
        Ok(parts)
    }

    fn replace(&self, text: &str, replacement: &str, is_global: bool) -> Result<String> {
        let reads_groups = replacement.as_bytes().windows(2).any(|pair| matches!(pair, [b'\\', b'1'..=b'9']));
        self.for_parts(reads_groups)?;
        let (mut out, mut copied, mut from) = (String::new(), 0, Some(0));
        while let Some(whole) = from.map_or(Ok(None), |from| self.find(text, from))? {
            governor::checkpoint();
            out += &text[copied..whole.start];
            let groups = reads_groups.then(|| self.groups(text, &whole)).transpose()?;
            let group = |number| match number {
                0 => &text[whole.clone()],
                _ => groups.as_ref().and_then(|groups| groups.get_group(number)).map_or("", |span| &text[span]),
            };
            write_replacement(replacement, group, &mut out)?;
            copied = whole.end;
            // After an empty match the search moves on by a character.
            let step = if whole.is_empty() { text[copied..].chars().next().map(char::len_utf8) } else { Some(0) };
            from = step.filter(|_| is_global).map(|step| copied + step);
        }
        Ok(out + &text[copied..])
    }
}

/// Group 0 is the whole match.
fn write_replacement<'a>(replacement: &str, group: impl Fn(usize) -> &'a str, out: &mut String) -> Result<()> {
    let mut chars = replacement.chars().peekable();
    while let Some(c) = chars.next() {
        match chars.next_if(|next| c == '\\' && matches!(next, '\\' | '&' | '1'..='9')) {
            None | Some('\\') => out.push(c),
            Some('&') => *out += group(0),
            Some(digit) => *out += group(digit as usize - '0' as usize),
        }
        allowed(1, out.len())?;
    }
    Ok(())
}
