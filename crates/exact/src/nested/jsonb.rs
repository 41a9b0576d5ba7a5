//! From JSON's text to the code of a `jsonb`, and back.

use itertools::Itertools;

use super::build::push_json_string;
use super::code::{self, Item, Items, Kind};
use super::written::{self, Tokens};
use crate::{Numeric, Result, Value};

/// A number that is longer may be beyond what a numeric holds.
const PLAIN_NUMBER_BYTES: usize = 1000;

pub fn parse(text: &str) -> Result<Value> {
    written::check(text)?;
    let mut code = String::with_capacity(text.len());
    push_value(&mut Tokens(text), &mut code)?;
    document(&code)
}

/// The `jsonb` that is this item.
pub fn document(code: &str) -> Result<Value> {
    code::finish(Item(code).outermost())
}

fn push_value(tokens: &mut Tokens, out: &mut String) -> Result<()> {
    let token = tokens.next().expect("a value follows");
    match written::kind(token) {
        Kind::Null => out.push_str(code::NULL.0),
        Kind::Bool => code::push_bool(token == "true", out),
        Kind::String => code::push_string(&written::string(token)?, out),
        Kind::Number if token.len() > PLAIN_NUMBER_BYTES || token.contains(['e', 'E']) => {
            code::push_number(&Numeric::parse(token)?.to_string(), out)
        }
        Kind::Number => code::push_number(token, out),
        kind => {
            governor::checkpoint();
            let (start, mut ends) = (out.len(), vec![0]);
            while !tokens.closes() {
                push_value(tokens, out)?;
                ends.push(out.len() - start);
            }
            let inside = out.split_off(start);
            let items = ends.windows(2).map(|ends| Item(&inside[ends[0]..ends[1]]));
            match kind {
                Kind::List => code::push_list(&items.collect_vec(), out),
                _ => code::push_object(items.tuples().collect(), out),
            }
        }
    }
    Ok(())
}

/// What PostgreSQL's output function gives.
pub fn text(item: Item) -> String {
    let mut out = String::new();
    push_text(item, &mut out);
    out
}

pub fn push_text(item: Item, out: &mut String) {
    write(&mut Items(if item.0.is_empty() { code::NULL.0 } else { item.0 }), None, out);
}

/// What `jsonb_pretty` gives.
pub fn pretty(item: Item) -> Result<String> {
    let mut out = String::new();
    write(&mut Items(item.0), Some(0), &mut out);
    super::check_size(out.len()).map(|()| out)
}

/// Writes the next item. With a `depth`, each part has a line of its own, until those have made the text too long.
fn write(items: &mut Items, depth: Option<usize>, out: &mut String) {
    let item = items.enter();
    let (kind, new_line) = (item.kind(), |depth: Option<usize>, out: &mut String| {
        if let Some(depth) = depth.filter(|_| super::check_size(out.len()).is_ok()) {
            out.extend(std::iter::once("\n").chain(std::iter::repeat_n("    ", depth)));
        }
    });
    match kind {
        Kind::Null => out.push_str("null"),
        Kind::Bool => out.push_str(if item.is_true() { "true" } else { "false" }),
        Kind::Number => item.number().write(out),
        Kind::String => push_json_string(&item.string(), out),
        Kind::List | Kind::Object => {
            governor::checkpoint();
            let deeper = depth.map(|depth| depth + 1);
            out.push(if kind == Kind::List { '[' } else { '{' });
            for place in 0..item.length() {
                if place > 0 {
                    out.push_str(if depth.is_some() { "," } else { ", " });
                }
                new_line(deeper, out);
                if kind == Kind::Object {
                    write(items, None, out);
                    out.push_str(": ");
                }
                write(items, deeper, out);
            }
            new_line(depth, out);
            out.push(if kind == Kind::List { ']' } else { '}' });
        }
    }
}
