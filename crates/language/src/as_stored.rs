//! An item of `FROM` with the columns that it had when a view or a named scenario was stored.
//!
//! A capture can be replaced, a `COMPARE` can find other keys, and a lake can lose a column. So the stored text is written out with
//! the old columns beside the item:
//!
//! ```text
//! what_if('sums') w (a, b)
//! (SELECT "as stored"('view', 'v', '', 'revenue', 'bigint', 'cost', 'bigint') FROM what_if('sums') AS "as stored") w (a, b)
//! ```
//!
//! The binder finds each by its name, and shows just those, in that order. So a `*`, a list, an `ORDER BY 2` and a `NATURAL JOIN` mean
//! what they meant, and nobody has to look for them. A column that is gone is an error only if the finished plan depends on it.

use std::ops::{ControlFlow, Range};

use exact::{Cause, Code, Error, Result, Type};
use sqlparser::ast::SelectItem::ExprWithAlias;
use sqlparser::ast::{self, TableFactor, VisitMut, VisitorMut};
use sqlparser::tokenizer::Token;

use crate::tokens::{raw_tokens, start};
use crate::{Kind, Mention, Rewritten, parse, quote, quote_relation, string_literal};

const FUNCTION: &str = "as stored";
/// Stands where a column has its type, and the renames follow it.
const RENAMES: &str = "renames";
const END: &str = " AS \"as stored\")";

/// A question in parentheses, or a call of `what_if` or its kin, in a text.
pub struct CallSite {
    /// An item of `FROM` that has its columns, and needs as little else as can be.
    pub sample: String,
    /// The item as it is written.
    pub text: String,
    /// Not so a question in parentheses.
    pub has_strings: bool,
    pub(crate) span: Range<u32>,
}

impl CallSite {
    /// Those of a statement and of its questions in parentheses, in the order written.
    pub fn all_within(statement: &str) -> Result<Vec<CallSite>> {
        let mut all = parse::call_sites(statement)?;
        for (skipped, question) in parse::questions(statement)? {
            let moved = |site: CallSite| CallSite { span: site.span.start + skipped..site.span.end + skipped, ..site };
            all.extend(CallSite::all_within(&question)?.into_iter().map(moved));
        }
        all.sort_by_key(|site| site.span.start);
        Ok(all)
    }
}

/// The columns that a stored text knows an item by.
pub struct AsStored {
    /// A view, a scenario or a function, and its name.
    pub holder: (Kind, String),
    /// The item's name, unless it is a question.
    pub relation: Option<String>,
    /// With their types, where those are known.
    pub columns: Vec<(String, Option<Type>)>,
    /// The former and the present names of columns of the tables that the item's strings name. A `*` there gives the present ones.
    pub renames: Vec<(String, String)>,
}

impl AsStored {
    /// A subquery that has these columns of the item.
    pub fn around(&self, item: &str) -> String {
        format!("{}{item}{END}", self.start())
    }

    fn start(&self) -> String {
        let kind = self.holder.0.to_string();
        let columns = self.columns.iter().flat_map(|(name, ty)| [name.as_str(), ty.map_or("", Type::name)]);
        let texts = [&kind, &self.holder.1, self.relation.as_deref().unwrap_or_default()].into_iter().chain(columns);
        let renames = self.renames.iter().flat_map(|(then, now)| [then.as_str(), now]);
        let texts = texts.chain(["", RENAMES].into_iter().filter(|_| !self.renames.is_empty())).chain(renames);
        format!("(SELECT {}({}) FROM ", quote(FUNCTION), Vec::from_iter(texts.map(string_literal)).join(", "))
    }

    /// A text as it was before [`AsStored::around`] was applied to any of its items.
    pub fn plainly_in(text: &str) -> String {
        let text = &crate::without_definitions(crate::without_seals(text));
        let mut tokens = if text.contains(END) { raw_tokens(text).unwrap_or_default() } else { vec![] };
        tokens.retain(|it| !matches!(it.token, Token::Whitespace(_)));
        let end = |at: usize| Some(tokens.get(at)?.span.end.column as u32);
        let added = |at: usize| match (&tokens[at].token, &tokens.get(at + 1)?.token) {
            (Token::Word(word), Token::LParen) if word.value == FUNCTION => {
                let from = at + tokens[at..].iter().position(|it| it.token == Token::RParen)? + 1;
                Some(start(tokens[at - 2].span)..start(tokens.get(from + 1)?.span))
            }
            (Token::Word(word), Token::RParen) if word.value == FUNCTION => Some(end(at - 2)?..end(at + 1)?),
            _ => None,
        };
        let spans = Vec::from_iter((2..tokens.len()).filter_map(added));
        text.chars().zip(1..).filter(|(_, at)| !spans.iter().any(|span| span.contains(at))).map(|it| it.0).collect()
    }

    /// A query in plain SQL, with this `null` for the columns that its tables have lost. Absent if it is that already.
    pub fn spelled_out_in(query: &str, null: &'static str) -> Option<String> {
        let (mut tree, mut speller) = (parse::query_to_print(query).ok()?, Speller { null, has_changed: false });
        (tree.visit(&mut speller).is_continue() && speller.has_changed).then(|| tree.to_string())
    }

    /// What [`AsStored::around`] was given, if it has made this subquery.
    pub(crate) fn of(query: &ast::Query) -> Option<(AsStored, &TableFactor)> {
        let select = query.body.as_select()?;
        let ([ast::SelectItem::UnnamedExpr(ast::Expr::Function(call))], [item]) =
            (&select.projection[..], &select.from[..])
        else {
            return None;
        };
        let ast::FunctionArguments::List(list) = &call.args else { return None };
        call.name.0[0].as_ident().filter(|name| name.value == FUNCTION && item.joins.is_empty())?;
        let text = |argument: &ast::FunctionArg| match argument {
            ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(ast::Expr::Value(it))) => {
                it.value.clone().into_string()
            }
            _ => None,
        };
        let texts: Vec<_> = list.args.iter().map(text).collect::<Option<_>>()?;
        let [kind, name, relation, columns @ ..] = &texts[..] else { return None };
        let mut pairs = columns.chunks_exact(2);
        let columns = pairs.by_ref().take_while(|pair| pair[1] != RENAMES);
        let stored = AsStored {
            holder: (
                [Kind::View, Kind::Scenario, Kind::Function].into_iter().find(|it| it.to_string() == *kind)?,
                name.clone(),
            ),
            relation: Some(relation.clone()).filter(|name| !name.is_empty()),
            columns: columns.map(|pair| (pair[0].clone(), parse::type_named(&pair[1]))).collect(),
            renames: pairs.map(|pair| (pair[0].clone(), pair[1].clone())).collect(),
        };
        Some((stored, &item.relation))
    }

    /// The item's columns of `now`, each under its stored name if a rename has reached it.
    ///
    /// One that the item's string spells out keeps its name, and one that a `*` brings does not. Either keeps its order, which tells
    /// two apart that have swapped their names.
    pub(crate) fn before_renames<T: Clone>(&self, now: &[(String, T)]) -> Vec<(String, T)> {
        // Mostly all of them keep their names, or none does. A column that was added comes late.
        let readings = [(true, false), (false, true), (true, true)].map(|(keeps, follows)| {
            let (mut former, mut next, mut misses) = (vec![None; now.len()], 0, 0);
            for (name, _) in self.columns.iter().filter(|_| !self.renames.is_empty()) {
                // `COMPARE` adds an ending.
                let ending =
                    |then: &str| name.strip_prefix(then).filter(|rest| rest.is_empty() || rest.starts_with('_'));
                let others =
                    Vec::from_iter(self.renames.iter().filter_map(|(then, now)| Some([now, ending(then)?].concat())));
                let is_it =
                    |own: &String| (own == name && (keeps || others.is_empty())) || (follows && others.contains(own));
                let found = (next..now.len()).chain(0..next).find(|at| former[*at].is_none() && is_it(&now[*at].0));
                misses += usize::from(found.is_none_or(|at| at < next)) + usize::from(found.is_none());
                if let Some(at) = found {
                    (former[at], next) = ((!others.is_empty()).then_some(name), next.max(at + 1));
                }
            }
            let places: usize = (0..now.len()).filter(|at| former[*at].is_some()).sum();
            ((misses, keeps && follows, places), former)
        });
        let (_, former) = readings.into_iter().min_by_key(|(fit, _)| *fit).expect("there are three");
        let named = now.iter().zip(&former).filter_map(|((name, column), own)| {
            let name = own.or((!former.contains(&Some(name))).then_some(name))?;
            Some((name.clone(), column.clone()))
        });
        named.collect()
    }

    /// For whoever needs this column, which the item has no longer.
    pub(crate) fn lost(&self, column: &str) -> Error {
        let (kind, name) = &self.holder;
        let (code, of) = match &self.relation {
            Some(relation) => (Code::UNKNOWN_COLUMN, format!("\"{relation}\"")),
            None => (Code::new(b"55000"), "a question".to_owned()),
        };
        let remedy = match kind {
            Kind::Scenario => format!("REFRESH SCENARIO {} takes the columns of today.", quote_relation(name)),
            _ => "See that its query, which pg_views has, takes the right columns of today. Then make it again.".into(),
        };
        let keys = if self.relation.is_none() { " BY (…) fixes the keys of a COMPARE." } else { "" };
        Error::new(code, format!("{kind} \"{name}\" reads column \"{column}\" of {of}, which has it no longer"))
            .because(Cause::LostColumn)
            .with_hint(remedy + keys)
    }

    /// Whether the error is one that a column gives if it is bound with another type than it had.
    pub fn may_come_from_a_type(error: &Error) -> bool {
        // The last is that of a body which does not fit its function's result.
        [Code::UNKNOWN_FUNCTION, Code::TYPE_MISMATCH, Code::UNSUPPORTED, Code::new(b"42P13")].contains(&error.code)
    }

    /// Whether the binder has found that a plan depends on such a column.
    pub fn is_lost(error: &Error) -> bool {
        error.cause() == Cause::LostColumn
    }
}

struct Speller {
    null: &'static str,
    has_changed: bool,
}

impl VisitorMut for Speller {
    type Break = ();

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        let Some((stored, TableFactor::Derived { subquery, .. })) = AsStored::of(query) else {
            return ControlFlow::Continue(());
        };
        let mut kept = subquery.clone();
        let ast::SetExpr::Select(select) = &mut *kept.body else { return ControlFlow::Break(()) };
        for (place, (name, _)) in stored.columns.iter().enumerate() {
            if !matches!(select.projection.get(place), Some(ExprWithAlias { alias, .. }) if alias.value == *name || alias.value == quote(name))
            {
                let (expr, alias) = (ast::Expr::Identifier(ast::Ident::new(self.null)), ast::Ident::new(quote(name)));
                select.projection.insert(place, ExprWithAlias { expr, alias });
            }
        }
        (*query, self.has_changed) = (*kept, true);
        ControlFlow::Continue(())
    }
}

impl Rewritten {
    /// As [`Rewritten::new`], with these calls as they were stored, and with what functions' calls are [given](crate::FunctionCall::given).
    pub fn with_calls(
        original: &str,
        replacements: Vec<(Mention, String)>,
        calls: Vec<(CallSite, AsStored)>,
        definitions: Vec<(u32, String)>,
    ) -> Rewritten {
        let mut parts = Vec::from_iter(replacements.into_iter().map(|(it, text)| (it.position()..it.end(), text)));
        for (CallSite { span, .. }, stored) in calls {
            parts.extend([(span.start..span.start, stored.start()), (span.end..span.end, END.to_owned())]);
        }
        parts.extend(definitions.into_iter().map(|(position, text)| (position..position, text)));
        parts.sort_by_key(|(span, _)| (span.start, span.end));
        Rewritten::of_spans(original, parts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_text_is_shown_as_it_was_written() {
        let stored = AsStored {
            holder: (Kind::View, "v".into()),
            relation: None,
            columns: vec![("é)".into(), None)],
            renames: vec![],
        };
        let text = |item: &str| format!("SELECT 'é' FROM {item} w");
        assert_eq!(AsStored::plainly_in(&text(&stored.around("what_if('s')"))), text("what_if('s')"));
    }
}
