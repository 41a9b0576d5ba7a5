//! Answers as relations: the functions in `FROM` that take statements as text.
//!
//! They are standard SQL on the outside, so any tool can parse a query that uses them. A call is looked up like a table,
//! under a name that spells it out, and [`Answer::named`] tells whoever looks it up what it stands for.

use exact::{Code, Error, Result, Value};

use crate::parse::quoted;
use crate::syntax::ANSWER_FUNCTIONS;
use crate::{Argument, Command, Condition, Mention, Name, Qualifier, Role, Statement, WhatIf};

/// What a call stands for. Each but `answer` takes only its own scenario, whatever surrounds it.
#[derive(Clone, Debug)]
pub enum Answer {
    /// `what_if('capture' [, 'statements'])`: the capture's rows under the statements.
    WhatIf { capture: Name, what_if: WhatIf },
    /// `sources('capture', 'table', 'condition' [, 'statements'])`: the table's rows that fed the matching ones.
    /// Without a condition it `is_whole`: all its rows as they were captured.
    Sources { capture: Name, table: Name, condition: Condition, what_if: WhatIf, is_whole: bool },
    /// `answer('statement')`, and `why_not` or `trace('capture', 'condition' [, 'statements'])`: that statement's rows.
    Statement(Box<Statement>),
}

impl Answer {
    /// Whether the name is that of a question in parentheses, or of `answer`, which takes the scenario around it.
    pub fn is_question(name: &str) -> bool {
        name.starts_with("answer(")
    }

    /// Whether the name is that of a question, or of any of the functions.
    pub fn is_call(name: &str) -> bool {
        function_of(name).is_some()
    }

    /// The statements of `what_if` or `sources`.
    pub fn what_if(&self) -> Option<&WhatIf> {
        match self {
            Answer::WhatIf { what_if, .. } | Answer::Sources { what_if, .. } => Some(what_if),
            Answer::Statement(_) => None,
        }
    }

    /// The question of this text, in which nothing is left to qualify.
    pub fn question(text: &str) -> Result<Statement> {
        quoted::question(text, None)
    }

    /// The bare names that the question of this name reads. None if it is no question, or a faulty one.
    pub(crate) fn bare_names_read(name: &str) -> Vec<String> {
        let arguments = if Answer::is_question(name) { quoted::arguments(name).unwrap_or_default() } else { vec![] };
        let [quoted::Text::Literal(text)] = &arguments[..] else { return vec![] };
        let mentions = Mention::all_in(text).unwrap_or_default().into_iter();
        mentions.filter(|it| it.is_bare && matches!(it.role, Role::Read { .. })).map(|it| it.name).collect()
    }

    /// Absent if the name is that of no call. While an argument is pending, only the columns are right.
    pub fn named(name: &str, arguments: &[Argument], qualifier: Option<Qualifier>) -> Result<Option<Answer>> {
        let Some(function) = function_of(name) else { return Ok(None) };
        let texts = quoted::arguments(name)?.into_iter().map(|written| text_of(written, arguments));
        // An error's position would count from the start of some string.
        let within =
            |error: Error| Error { message: format!("{}, in {function}(…)", error.message), position: None, ..error };
        texts
            .collect::<Result<Vec<_>>>()
            .and_then(|texts| Answer::called(function, &texts, qualifier))
            .map(Some)
            .map_err(within)
    }

    fn called(function: &str, texts: &[Option<String>], qualifier: Option<Qualifier>) -> Result<Answer> {
        let statements = |rest: &[Option<String>]| {
            quoted::what_if(rest.iter().flatten().next().map_or("", String::as_str), qualifier)
        };
        let condition = |text: &Option<String>| quoted::condition(text.as_deref().unwrap_or("true"), qualifier);
        Ok(match (function, texts) {
            ("what_if", [capture, rest @ ..]) if rest.len() <= 1 => {
                Answer::WhatIf { capture: quoted::relation(known(capture)?, qualifier)?, what_if: statements(rest)? }
            }
            ("sources", [capture, table, rest @ ..]) if rest.len() <= 2 => Answer::Sources {
                capture: quoted::relation(known(capture)?, qualifier)?,
                table: quoted::relation(known(table)?, qualifier)?,
                condition: condition(rest.first().unwrap_or(&None))?,
                what_if: statements(rest.get(1..).unwrap_or_default())?,
                is_whole: rest.is_empty(),
            },
            ("why_not" | "trace", [capture, row, rest @ ..]) if rest.len() <= 1 => {
                let capture = quoted::relation(known(capture)?, qualifier)?;
                let command = Command::WhyNot {
                    what_if: Some(statements(rest)?),
                    capture,
                    condition: condition(row)?,
                    is_trace: function == "trace",
                };
                Answer::Statement(Box::new(Statement {
                    text: String::new(),
                    comments: Default::default(),
                    position: 1,
                    placeholders: 0,
                    may_have_long_names: false,
                    calls_functions: false,
                    command,
                }))
            }
            ("answer", [text]) => Answer::Statement(Box::new(quoted::question(known(text)?, qualifier)?)),
            _ => {
                let message = format!("no such function takes {} arguments", texts.len());
                return Err(Error::new(Code::UNKNOWN_FUNCTION, message).with_hint(
                    "There are what_if(capture, statements), why_not(capture, condition [, statements]), \
                     trace(capture, condition [, statements]), sources(capture, table [, condition [, statements]]) \
                     and answer(statement).",
                ));
            }
        })
    }
}

/// An argument on which the columns depend.
fn known(text: &Option<String>) -> Result<&str> {
    text.as_deref().ok_or_else(|| {
        Error::unsupported("a bound parameter that decides the columns").with_hint("Write this argument as a string.")
    })
}

/// Absent while it is pending.
fn text_of(written: quoted::Text, arguments: &[Argument]) -> Result<Option<String>> {
    let name = match written {
        quoted::Text::Literal(text) => return Ok(Some(text)),
        quoted::Text::Placeholder(name) => name,
    };
    match name[1..].parse::<usize>().ok().and_then(|number| arguments.get(number.checked_sub(1)?)) {
        Some(Argument::Untyped(Some(text)) | Argument::Varchar(text)) => Ok(Some(text.clone())),
        Some(Argument::Character(text)) => Ok(Some(text.trim_end_matches(' ').to_owned())),
        Some(Argument::Typed(Value::Text(text), _)) => Ok(Some(text.to_string())),
        Some(Argument::Pending(_)) => Ok(None),
        Some(_) => Err(Error::new(Code::TYPE_MISMATCH, format!("{name} must be text, and not NULL"))),
        None => Err(Error::new(Code::UNKNOWN_PARAMETER, format!("there is no parameter {name}"))),
    }
}

fn function_of(name: &str) -> Option<&str> {
    name.split_once('(').map(|(function, _)| function).filter(|function| ANSWER_FUNCTIONS.contains(function))
}
