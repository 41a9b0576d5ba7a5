//! Where a text names relations, and the same text with something else in those places.
//!
//! The binder knows neither search paths nor views. Both are dealt with before it, by writing the statement out: a bare
//! name gets its schema, and a view's name gives way to its query. So whatever is kept as text (a capture, a view, a
//! named scenario) means the same in every session, and `WHY NOT` can relax a condition inside a view like any other.
//!
//! ```text
//! SELECT * FROM big JOIN plans USING (id)
//! SELECT * FROM sales.big JOIN plans USING (id)
//! SELECT * FROM (SELECT id FROM sales.calls WHERE seconds > 60) AS big JOIN plans USING (id)
//! ```

use std::ops::Range;

use exact::{Error, Result};
use sqlparser::ast;

use crate::Name;

/// One place where a relation is named.
#[derive(Clone, Debug)]
pub struct Mention {
    /// As [`crate::Statement::relations`] has it.
    pub name: String,
    /// Whether it was written without a schema.
    pub is_bare: bool,
    pub role: Role,
    /// Whether it is in a statement of a scenario.
    pub is_in_scenario: bool,
    /// Whether it is in a question in parentheses.
    pub is_in_question: bool,
    /// How many of its first columns may be taken without being named, as `*` and a bare `INSERT` take them.
    pub columns_taken: usize,
    /// Whether the statement tells it from others by its schema: before a column, or beside a table of the same name.
    pub(crate) needs_schema: bool,
    /// Whether it is the table of an `UPDATE` or a `DELETE`, and has no alias.
    pub(crate) is_plain_target: bool,
    /// Positions, which count characters from 1.
    span: Range<u32>,
}

/// What a statement does with a relation that it names.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    /// It is an item of `FROM`, so a subquery could stand in its place.
    Read { has_alias: bool },
    /// It is changed, described or dropped.
    Named,
    /// It is to be made, as a table or a view.
    Created,
    /// It is to be loaded, and made as a table if the name stands for nothing.
    Inferred,
    /// It is to be made, as a capture.
    Captured,
    /// It is no relation, but a function.
    Called,
}

/// Gives the name to write in the place of a mention, if that is another.
pub type Qualifier<'a> = &'a (dyn Fn(&Mention) -> Result<Option<String>> + Sync);

/// Starts an alias that stands for a whole name. No ordinary alias can have a schema.
const IN_PLACE_OF: &str = "in place of ";

/// The whole name that an alias made by [`Mention::alias`] stands for.
pub fn name_behind_alias(alias: &str) -> Option<&str> {
    alias.strip_prefix(IN_PLACE_OF)
}

impl Mention {
    pub(crate) fn of(name: &ast::ObjectName, role: Role) -> Mention {
        let Name { text, position } = Name::of_relation(name);
        let last = name.0.last().and_then(ast::ObjectNamePart::as_ident);
        let end = last.map_or(position, |ident| ident.span.end.column as u32);
        Mention {
            name: text,
            is_bare: name.0.len() == 1,
            role,
            is_in_scenario: false,
            is_in_question: false,
            columns_taken: 0,
            needs_schema: false,
            is_plain_target: false,
            span: position..end,
        }
    }

    /// Its name without the schema.
    pub(crate) fn bare_name(&self) -> &str {
        self.name.rsplit('.').next().unwrap_or_default()
    }

    /// The alias under which whatever is written in its place still answers to its name.
    pub fn alias(&self) -> String {
        if self.needs_schema { format!("{IN_PLACE_OF}{}", self.name) } else { self.bare_name().to_owned() }
    }

    /// A name or an item of `FROM`, written so that it answers to this one's name in its place.
    pub fn replaced_by(&self, item: String) -> String {
        match self.is_plain_target || self.role == (Role::Read { has_alias: false }) {
            true => format!("{item} AS {}", crate::quote(&self.alias())),
            false => item,
        }
    }

    /// Where it starts.
    pub fn position(&self) -> u32 {
        self.span.start
    }

    /// The position after it.
    pub fn end(&self) -> u32 {
        self.span.end
    }

    /// Those of one statement, in the order written.
    pub fn all_in(statement: &str) -> Result<Vec<Mention>> {
        crate::parse::mentions(statement, false)
    }

    /// The same with the names in its [calls](crate::FunctionCall).
    pub fn with_calls_in(statement: &str) -> Result<Vec<Mention>> {
        crate::parse::mentions(statement, true)
    }

    /// The same with those inside its questions in parentheses. Only these know of a `*` or a `NATURAL` beside them.
    pub fn all_within(statement: &str) -> Result<Vec<Mention>> {
        let (has_star, is_natural) =
            (crate::parse::has_star(statement)?, crate::identifiers(statement).contains("natural"));
        let own = Mention::all_in(statement)?.into_iter().map(|mention| (mention, has_star));
        let mut all = vec![];
        for (mut mention, has_star) in own.chain(Mention::in_questions(statement)?) {
            if (has_star || is_natural) && mention.is_read() {
                mention.columns_taken = usize::MAX;
            }
            all.push(mention);
        }
        all.sort_by_key(Mention::position);
        Ok(all)
    }

    /// Whether it is an item of `FROM`.
    pub fn is_read(&self) -> bool {
        matches!(self.role, Role::Read { .. })
    }

    /// Those inside its questions in parentheses, each with whether its question asks for all columns of anything.
    pub fn in_questions(statement: &str) -> Result<Vec<(Mention, bool)>> {
        let mut all = vec![];
        for (skipped, question) in crate::parse::questions(statement)? {
            let has_star = crate::parse::has_star(&question)?;
            let own = Mention::all_in(&question)?.into_iter().map(|mention| (mention, has_star));
            for (mention, has_star) in own.chain(Mention::in_questions(&question)?) {
                all.push((mention.in_question_after(skipped), has_star));
            }
        }
        all.sort_by_key(|(mention, _)| mention.position());
        Ok(all)
    }

    /// One of a question, as one of the statement in which so many characters come before that.
    pub(crate) fn in_question_after(self, skipped: u32) -> Mention {
        Mention { span: self.span.start + skipped..self.span.end + skipped, is_in_question: true, ..self }
    }
}

/// A text in which some mentions have been replaced.
pub struct Rewritten {
    pub text: String,
    /// The span of each mention in the original, and the length of what replaced it.
    replaced: Vec<(Range<u32>, u32)>,
}

impl Rewritten {
    /// The mentions must be in the order written.
    pub fn new(original: &str, replacements: Vec<(Mention, String)>) -> Rewritten {
        Rewritten::of_spans(original, replacements.into_iter().map(|(mention, text)| (mention.span, text)).collect())
    }

    /// The same for any parts of a text, by their positions.
    pub(crate) fn of_spans(original: &str, replacements: Vec<(Range<u32>, String)>) -> Rewritten {
        let mut rewritten = Rewritten { text: String::new(), replaced: vec![] };
        let mut rest = original.chars();
        let mut position = 1;
        for (span, replacement) in replacements {
            rewritten.text.extend(rest.by_ref().take((span.start - position) as usize));
            rest.by_ref().take(span.len()).for_each(drop);
            // A quoted name needs no space around it, and its replacement may.
            let gap = |neighbour: Option<char>| if neighbour.is_some_and(is_part_of_name) { " " } else { "" };
            let replacement = [gap(rewritten.text.chars().last()), &replacement, gap(rest.clone().next())].concat();
            rewritten.text.push_str(&replacement);
            position = span.end;
            rewritten.replaced.push((span, replacement.chars().count() as u32));
        }
        rewritten.text.extend(rest);
        rewritten
    }

    /// With the names that a qualifier gives.
    pub fn qualified(original: &str, mentions: Vec<Mention>, qualifier: Qualifier) -> Result<Rewritten> {
        let mut replacements = vec![];
        for mention in mentions {
            let name = qualifier(&mention).map_err(|error| error.at(mention.position()))?;
            replacements.extend(name.map(|name| (mention, crate::quote_relation(&name))));
        }
        Ok(Rewritten::new(original, replacements))
    }

    /// With a schema before every name in its questions in parentheses, so that no search path has a say in those.
    pub fn with_whole_names_in_questions(original: &str, qualifier: Option<Qualifier>) -> Result<Rewritten> {
        let mut replacements = vec![];
        for (mention, _) in Mention::in_questions(original)? {
            let whole = qualifier.map_or(Ok(None), |qualifier| qualifier(&mention))?;
            let whole = whole.or_else(|| mention.is_bare.then(|| mention.name.clone()));
            replacements.extend(whole.map(|whole| (mention, crate::quote_with_schema(&whole))));
        }
        // A call that stays bare is one of `public`, since it has its definitions before any reader's path is asked.
        for crate::FunctionCall { name, .. } in crate::FunctionCall::in_questions(original)? {
            let whole = qualifier.map_or(Ok(None), |qualifier| qualifier(&name))?;
            replacements.extend(whole.map(|whole| (name, crate::quote_with_schema(&whole))));
        }
        replacements.sort_by_key(|(mention, _)| mention.position());
        Ok(Rewritten::new(original, replacements))
    }

    /// Whether it differs from the original.
    pub fn is_changed(&self) -> bool {
        !self.replaced.is_empty()
    }

    /// An error in this text, as one in the original. Whatever is wrong inside a replacement is the mention's fault.
    pub fn blame(&self, error: Error) -> Error {
        let original = |mut position: u32| {
            for (span, length) in &self.replaced {
                match position.checked_sub(span.start) {
                    None => break,
                    Some(offset) if offset < *length => return span.start,
                    Some(offset) => position = span.end + offset - length,
                }
            }
            position
        };
        Error { position: error.position.map(original), ..error }
    }
}

fn is_part_of_name(character: char) -> bool {
    character.is_alphanumeric() || matches!(character, '_' | '"')
}
