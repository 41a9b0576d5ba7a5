//! Literals, and those that have no type until their place gives them one.

use exact::{Code, Dates, Error, Expr, Function, Result, Type, Value};
use sqlparser::ast;

use super::Argument;
use super::scope::Clause;
use crate::syntax::start;
use crate::{Coordinate, Parameter, Reading, string_literal};

/// Two places have each given a placeholder a type, and neither knew of the other.
pub(super) const INCONSISTENT_TYPES: Code = Code::new(b"42P08");

#[derive(Clone)]
pub(super) enum Operand {
    Typed(Expr),
    Untyped(Untyped),
}

/// A quoted literal, NULL, or a placeholder without a type.
#[derive(Clone)]
pub(super) struct Untyped {
    pub text: Option<String>,
    /// Which argument it is, if any.
    pub argument: Option<usize>,
    pub position: u32,
    /// The settings under which it was written, if it is a [stored](crate::stored_literal) one.
    pub dates: Option<Dates>,
}

impl Operand {
    pub fn ty(&self) -> Option<Type> {
        match self {
            Operand::Typed(expr) => Some(expr.ty()),
            Operand::Untyped(_) => None,
        }
    }
}

impl From<Expr> for Operand {
    fn from(expr: Expr) -> Operand {
        Operand::Typed(expr)
    }
}

/// Gives literals and placeholders their types and values.
#[derive(Clone)]
pub(super) struct Typing<'a> {
    pub arguments: &'a [Argument],
    /// The type that each argument's first use gave it.
    inferred: Vec<Option<Type>>,
    /// For each argument: a type that holds its values in all statements so far, and whether they differ in type.
    widest: Vec<Option<(Type, bool)>>,
    /// For each, how often it or its members have been taken for integers.
    pub integer_uses: Vec<usize>,
    /// As `inferred`, but of the statement at hand, of which a scenario has several. Later uses have this type too.
    settled: Vec<Option<Type>>,
    /// Whether all that is bound is one statement, though it has several plans.
    pub is_one_statement: bool,
    /// Whether some argument is pending, so that nothing can be computed yet.
    pub describing: bool,
    /// Whether constants are first folded as PostgreSQL's planner does, which leaves what is stable.
    pub folds_as_planned: bool,
    /// The inputs of a sweep or a search.
    pub point: Vec<Coordinate>,
    /// The parameters, while a capture's query is bound.
    pub parameters: Option<Vec<Parameter>>,
    /// What `now()` gives, in microseconds since 1970.
    pub now: Option<i64>,
    pub dates: Dates,
    /// If that is wanted: each quoted literal as it has been read, by its position.
    pub quoted: Option<std::collections::BTreeMap<u32, Expr>>,
    /// The stored literals that have been read as dates or timestamps: each position and text, with a text that every session reads so.
    pub stored_moments: Vec<(u32, [String; 2])>,
}

impl<'a> Typing<'a> {
    pub(super) fn new(arguments: &'a [Argument]) -> Typing<'a> {
        Typing {
            arguments,
            inferred: vec![None; arguments.len()],
            integer_uses: vec![0; arguments.len()],
            widest: vec![None; arguments.len()],
            settled: vec![None; arguments.len()],
            is_one_statement: false,
            folds_as_planned: false,
            describing: arguments.iter().any(|argument| matches!(argument, Argument::Pending(_))),
            point: Vec::new(),
            parameters: None,
            now: None,
            dates: Dates::default(),
            quoted: None,
            stored_moments: Vec::new(),
        }
    }

    /// Lets the next statement give the arguments their types as if it stood alone.
    pub(super) fn start_statement(&mut self) {
        if !self.is_one_statement {
            self.settled.fill(None);
        }
    }

    /// Whether the place of some placeholder may decide its type.
    pub(super) fn has_untyped_arguments(&self) -> bool {
        self.arguments.iter().any(|argument| matches!(argument, Argument::Untyped(_) | Argument::Pending(None)))
    }

    /// Gives the arguments the types that they got when the same statement was bound before.
    pub(super) fn settle_as(&mut self, earlier: Typing) {
        self.settled = earlier.settled;
    }

    /// Each argument as SQL that means what it has meant in the statement at hand.
    pub(super) fn arguments_as_sql(&self) -> Vec<String> {
        let as_sql = |(argument, settled): (&Argument, &Option<Type>)| {
            let literal = match argument {
                Argument::Typed(value, ty) => return format!("({})", value.to_sql(*ty)),
                Argument::Array(text, ty) => {
                    let literal = text.as_deref().map_or("NULL".to_owned(), string_literal);
                    return format!("CAST({literal} AS {}[])", ty.undeclared());
                }
                Argument::Character(text) => return format!("N{}", string_literal(text)),
                Argument::Varchar(text) => return format!("CAST({} AS varchar)", string_literal(text)),
                Argument::Untyped(Some(text)) => string_literal(text),
                Argument::Untyped(None) | Argument::Pending(_) => "NULL".to_owned(),
            };
            settled.map_or_else(|| literal.clone(), |ty| format!("CAST({literal} AS {})", ty.undeclared()))
        };
        self.arguments.iter().zip(&self.settled).map(as_sql).collect()
    }

    /// The type of each argument: as given, or else as it has been used so far, or else text.
    pub(super) fn argument_types(&self) -> Vec<Type> {
        let types = self.arguments.iter().zip(&self.inferred).map(|(argument, inferred)| match argument {
            Argument::Typed(_, ty) | Argument::Pending(Some(ty)) => *ty,
            Argument::Character(_) => Type::BPCHAR,
            _ => inferred.unwrap_or(Type::Text),
        });
        types.collect()
    }

    /// The places of the arguments that some use has given a type.
    pub(super) fn inferred_arguments(&self) -> std::collections::BTreeSet<usize> {
        (0..self.inferred.len()).filter(|at| self.inferred[*at].is_some()).collect()
    }

    fn widen(&mut self, argument: usize, ty: Type) {
        self.integer_uses[argument] += usize::from(ty.innermost().is_integer());
        let (widest, differs) = self.widest[argument].get_or_insert((ty, false));
        let is_array = widest.member().is_some();
        if is_array != ty.member().is_some() {
            return *differs = true;
        }
        let [own, ty] = [*widest, ty].map(|ty| ty.member().unwrap_or(ty));
        // A driver would send a day as its own midnight, which in UTC may be on the day before.
        if own == Type::Timestamptz && ty.is_moment() {
            return;
        }
        let ty = if own.is_moment() && ty == Type::Timestamptz { Type::Timestamp } else { ty };
        *differs |= own.oid_and_size() != ty.oid_and_size();
        let both = match own.common(ty) {
            // A float would round what another statement takes exactly.
            Some(_) if own.is_float() != ty.is_float() => Type::Numeric,
            common => common.unwrap_or(own),
        };
        *widest = if is_array { both.declared_array() } else { both };
    }

    /// The arguments to which several statements give different types, each with one that holds all their values.
    pub(super) fn shared_arguments(&self) -> std::collections::BTreeMap<usize, Type> {
        let differing = |(at, widest): (usize, &Option<(Type, bool)>)| Some((at, widest.filter(|it| it.1)?.0));
        self.widest.iter().enumerate().filter_map(differing).collect()
    }

    /// The expression with its constant parts computed, if they can be yet.
    pub(super) fn simplified(&self, expr: Expr) -> Result<Expr> {
        if self.describing { Ok(expr) } else { self.as_planned(expr)?.simplify() }
    }

    /// The same for a condition or a count, [which may fail sooner](Expr::simplify_estimated).
    pub(super) fn estimated(&self, expr: Expr) -> Result<Expr> {
        if self.describing { Ok(expr) } else { self.as_planned(expr)?.simplify_estimated() }
    }

    /// Raises the errors of the constants that only a stable condition guards, if it is to.
    pub(super) fn as_planned(&self, expr: Expr) -> Result<Expr> {
        if self.folds_as_planned { expr.simplify_as_planned() } else { Ok(expr) }
    }

    /// The value of an expression that reads no columns.
    pub(super) fn constant(&self, expr: Expr) -> Result<Value> {
        match self.simplified(expr)? {
            Expr::Literal(value, _) => Ok(value),
            _ if self.describing => Ok(Value::Null),
            unfolded => unfolded.evaluate_row(&|_| Value::Null),
        }
    }

    /// A literal or a placeholder that stands in this kind of clause.
    pub(super) fn literal(&mut self, literal: &ast::ValueWithSpan, clause: Clause) -> Result<Operand> {
        let position = start(literal.span);
        let text = match &literal.value {
            ast::Value::Number(digits, _) => return Expr::number(digits).map(Operand::Typed),
            ast::Value::Boolean(value) => return Ok(Expr::from(*value).into()),
            ast::Value::Placeholder(name) => return self.placeholder(name, position, clause),
            ast::Value::Null => None,
            ast::Value::NationalStringLiteral(text) => return Expr::quoted(text, Type::BPCHAR).map(Operand::Typed),
            ast::Value::UnicodeStringLiteral(text) if text.contains('\0') => {
                return Err(Error::new(Code::SYNTAX, "invalid Unicode escape value").at(position));
            }
            ast::Value::SingleQuotedString(text)
            | ast::Value::EscapedStringLiteral(text)
            | ast::Value::UnicodeStringLiteral(text)
            | ast::Value::DollarQuotedString(ast::DollarQuotedString { value: text, .. }) => Some(text.clone()),
            other => return Err(Error::unsupported(format_args!("the literal {other}"))),
        };
        Ok(Operand::Untyped(Untyped {
            text,
            argument: None,
            position,
            dates: crate::stored_literal::dates_of(&literal.value),
        }))
    }

    /// What the client has given for a placeholder such as `$1`.
    pub(super) fn argument(&self, placeholder: &str) -> Option<&Argument> {
        self.arguments.get(placeholder.strip_prefix('$')?.parse::<usize>().ok()?.checked_sub(1)?)
    }

    fn placeholder(&mut self, name: &str, position: u32, clause: Clause) -> Result<Operand> {
        let unknown = || Error::new(Code::UNKNOWN_PARAMETER, format!("there is no parameter {name}"));
        let bare = name.strip_prefix('$').ok_or_else(unknown)?;
        if let Some(input) = self.point.iter().find(|input| input.name.eq_ignore_ascii_case(bare)) {
            return Ok(match input.reading {
                Reading::Typed | Reading::Pending => Expr::Literal(input.value.clone(), input.ty).into(),
                Reading::Untyped => Operand::Untyped(Untyped {
                    text: input.value.to_text(Type::Text),
                    argument: None,
                    position,
                    dates: input.dates,
                }),
                Reading::Open(parameter) => Expr::Parameter(parameter, input.ty).into(),
            });
        }
        let Ok(number) = bare.parse::<usize>() else {
            let Some(parameters) = &self.parameters else {
                return Err(match clause {
                    Clause::Scenario => {
                        Error::new(Code::UNDECLARED, format!("a scenario's statement cannot read {name}"))
                            .with_hint("No line of ALLOW admits it. Write the value itself, or SWEEP it.")
                    }
                    _ => unknown().with_hint("A named parameter can stand only in the query of a capture."),
                });
            };
            let at = parameters.iter().position(|parameter| parameter.name.eq_ignore_ascii_case(bare));
            let hint = || format!("Declare it: ALLOW (SET {name} <type> DEFAULT <value>).");
            let at = at.ok_or_else(|| unknown().with_hint(hint()))?;
            return Ok(Expr::Parameter(at, parameters[at].ty).into());
        };
        let argument = number.checked_sub(1);
        let operand = match argument.and_then(|at| self.arguments.get(at)).ok_or_else(unknown)? {
            Argument::Typed(Value::Numeric(number), _) => {
                let text = Value::Numeric(number.clone()).to_text(Type::Numeric).expect("it is not NULL");
                Expr::quoted(&text, Type::Numeric)?.into()
            }
            Argument::Typed(value, ty) => Expr::Literal(value.clone(), *ty).into(),
            Argument::Character(text) => Expr::quoted(text, Type::BPCHAR)?.into(),
            Argument::Varchar(text) => Expr::quoted(text, Type::Text)?.into(),
            Argument::Pending(Some(ty)) => Expr::null(*ty).into(),
            Argument::Array(None, member) => Expr::null(member.declared_array()).into(),
            Argument::Array(Some(text), member) => self.dates.quoted(text, member.declared_array())?.into(),
            Argument::Untyped(text) => {
                Operand::Untyped(Untyped { text: text.clone(), argument, position, dates: None })
            }
            Argument::Pending(None) => Operand::Untyped(Untyped { text: None, argument, position, dates: None }),
        };
        self.as_settled(operand)
    }

    /// Reads an untyped operand as text, in a place that takes any type and so leaves a placeholder's open.
    pub(super) fn as_text_for_now(&mut self, operand: Operand) -> Result<Expr> {
        match operand {
            Operand::Untyped(untyped) => {
                self.typed(Operand::Untyped(Untyped { argument: None, ..untyped }), Type::Text)
            }
            Operand::Typed(expr) => Ok(expr),
        }
    }

    /// Reads an untyped operand as `ty`, and leaves any other as it is. A number keeps the digits that it is written
    /// with: `1.00 = '1.004'` is false. A placeholder that was bound before another place gave it a type must agree with that.
    pub(super) fn typed(&mut self, operand: Operand, ty: Type) -> Result<Expr> {
        let untyped = match operand {
            Operand::Typed(expr) => return Ok(expr),
            Operand::Untyped(untyped) => untyped,
        };
        let read_as = ty.undeclared();
        if let Some(argument) = untyped.argument {
            let settled = *self.settled[argument].get_or_insert(read_as);
            if settled != read_as {
                let (number, first, second) = (argument + 1, settled.name(), read_as.name());
                let message = format!("inconsistent types deduced for parameter ${number}: {first} versus {second}");
                let error = Error::new(INCONSISTENT_TYPES, message).with_hint("Cast it, or use two parameters.");
                return Err(error.at(untyped.position));
            }
            self.inferred[argument].get_or_insert(read_as);
            self.widen(argument, read_as);
        }
        let Untyped { text: Some(text), position, dates, .. } = untyped else { return Ok(Expr::null(ty)) };
        let value = dates.unwrap_or(self.dates).quoted(&text, read_as).map_err(|error| error.at(position))?;
        if let Some(quoted) = &mut self.quoted {
            quoted.insert(position, value.clone());
        }
        if dates.is_some() && ty.innermost().is_moment() {
            self.stored_moments
                .extend(value.literal().and_then(|it| it.to_text(ty)).map(|read| (position, [text, read])));
        }
        Ok(value)
    }

    /// The operand as it would be if it were bound now: a placeholder may have been given a type since it was.
    pub(super) fn as_settled(&mut self, operand: Operand) -> Result<Operand> {
        match operand {
            Operand::Untyped(Untyped { argument: Some(at), .. }) if let Some(ty) = self.settled[at] => {
                self.typed(operand, ty).map(Operand::Typed)
            }
            _ => Ok(operand),
        }
    }

    /// A call whose untyped arguments take the types that the others suggest.
    pub(super) fn apply(&mut self, function: Function, operands: Vec<Operand>) -> Result<Expr> {
        let types: Vec<_> = operands.iter().map(Operand::ty).collect();
        let (function, mut args) = (function.overload(&types), Vec::with_capacity(operands.len()));
        for (index, operand) in operands.into_iter().enumerate() {
            args.push(match operand {
                Operand::Typed(expr) => expr,
                untyped => self.typed(untyped, function.untyped_argument(index, &types))?,
            });
        }
        if function.is_comparison()
            || matches!(function, Function::Same | Function::NullIf | Function::Greatest | Function::Least)
        {
            args.iter().try_for_each(|arg| super::nested::check_comparable(arg.ty()))?;
        }
        self.dates.call(function, args)
    }

    /// The operands as values of the one type that `construct`, such as `VALUES`, gives them.
    pub(super) fn unify(&mut self, operands: Vec<Operand>, construct: &str) -> Result<Vec<Expr>> {
        let suggested = common_type(operands.iter().filter_map(Operand::ty), construct)?;
        let values = operands.into_iter().map(|operand| self.typed(operand, suggested)).collect::<Result<Vec<_>>>()?;
        let ty = common_type(values.iter().map(Expr::ty), construct)?;
        values.into_iter().map(|value| self.dates.cast(value, ty)).collect()
    }
}

/// Text, if there are no types to go by.
pub(super) fn common_type(mut types: impl Iterator<Item = Type>, construct: &str) -> Result<Type> {
    let first = types.next().unwrap_or(Type::Text);
    types.try_fold(first, |so_far, ty| {
        so_far.common(ty).ok_or_else(|| {
            let message = format!("{construct} types {} and {} cannot be matched", so_far.name(), ty.name());
            Error::new(Code::TYPE_MISMATCH, message)
        })
    })
}
