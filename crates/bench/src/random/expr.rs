//! Expressions, conditions and parameters.

use super::templates::{self, AGGREGATES, ANY, COMPARISONS, POLYNOMIAL, SUMS, WIDE_AGGREGATES};
use super::{Random, nested};
use crate::sql::{Expr, Form, Kind, Parameter, Type};

const MAX_PARAMETERS: usize = 3;

/// Something that an expression can be built from: a column, or after grouping a key or an aggregate.
#[derive(Clone)]
pub(super) struct Operand {
    pub expr: Expr,
    /// Literals like its values, if any are known.
    pub samples: Vec<String>,
}

impl From<Expr> for Operand {
    fn from(expr: Expr) -> Operand {
        Operand { expr, samples: Vec::new() }
    }
}

impl Random {
    /// An expression of `kind` over `scope`, with at most `depth` calls one inside another.
    pub(super) fn expr(&mut self, scope: &[Operand], kind: Kind, depth: usize) -> Expr {
        if kind == Kind::Boolean {
            return self.condition(scope, depth);
        }
        if depth == 0 || self.chance(25) {
            return match self.operand(scope, kind) {
                Some(operand) if self.chance(82) => operand.expr.clone(),
                _ => self.constant(kind, &[]),
            };
        }
        let templates = match kind {
            Kind::Number if self.bills && self.chance(30) => super::bills::CHARGES,
            Kind::Number if self.as_a_tariff() => POLYNOMIAL,
            _ if self.chance(20) => ANY,
            _ => self.templates(kind),
        };
        let template = self.weighted(templates);
        Expr::call(kind, template, self.arguments(scope, template, kind, depth - 1))
    }

    fn templates(&mut self, kind: Kind) -> templates::Templates {
        if let Some(calls) = super::functions::calls_in_order(kind).filter(|_| self.orders && self.chance(50)) {
            return calls;
        }
        if let Some(templates) = nested::returning(kind).filter(|_| self.nests(30)) {
            return templates;
        }
        if let Some(calls) = super::functions::calls_returning(kind).filter(|_| self.functions && self.chance(40)) {
            return calls;
        }
        if self.widely(12) { templates::widely_returning(kind) } else { templates::returning(kind) }
    }

    /// An operand of any kind, or a call on operands of that kind. It is never a bare constant.
    pub(super) fn reading(&mut self, scope: &[Operand], call_percent: u32) -> Operand {
        let operand = self.pick(scope).clone();
        if !self.chance(call_percent) {
            return operand;
        }
        let depth = self.between(1..=2);
        let expr = self.expr(scope, operand.expr.kind, depth);
        let reads = expr.has(|form| matches!(form, Form::Column { .. } | Form::Aggregate { .. }));
        if reads { Operand { expr, ..operand } } else { operand }
    }

    pub(super) fn condition(&mut self, scope: &[Operand], depth: usize) -> Expr {
        if scope.is_empty() {
            return self.constant(Kind::Boolean, &[]);
        }
        if depth > 0 && self.chance(30) {
            let templates = self.templates(Kind::Boolean);
            let template = self.weighted(templates);
            return Expr::call(Kind::Boolean, template, self.arguments(scope, template, Kind::Boolean, depth - 1));
        }
        let subject = self.reading(scope, if depth > 0 { 25 } else { 0 });
        let kind = subject.expr.kind;
        if kind == Kind::Boolean && self.chance(70) {
            return subject.expr;
        }
        let template = self.weighted(COMPARISONS);
        let mut arguments = vec![subject.expr];
        for _ in 1..template.matches('{').count() {
            arguments.push(match self.operand(scope, kind) {
                Some(other) if other.expr != arguments[0] && self.chance(20) => other.expr.clone(),
                _ => self.constant(kind, &subject.samples),
            });
        }
        Expr::call(Kind::Boolean, template, arguments)
    }

    /// A condition that most rows meet, since a few that each pass half leave nothing to compare.
    pub(super) fn mild_condition(&mut self, scope: &[Operand], depth: usize) -> Expr {
        let condition = self.condition(scope, depth);
        let narrow = |template: &str| {
            ["} = {", "} IN (", "} BETWEEN", "IS NULL", "} LIKE", " AND {b"].iter().any(|part| template.contains(part))
        };
        match &condition.form {
            Form::Call { template, .. } if narrow(template) && self.chance(60) => {
                Expr::call(Kind::Boolean, "(NOT {b})", [condition])
            }
            _ if self.chance(35) => Expr::call(Kind::Boolean, "({b} OR {b})", [condition, self.condition(scope, 0)]),
            _ => condition,
        }
    }

    /// A column against a parameter whose domain is drawn from that column, which is what terms are pruned by.
    pub(super) fn threshold(&mut self, scope: &[Operand]) -> Option<Expr> {
        let Operand { expr, samples } = self.pick(scope).clone();
        let ty = match expr.kind {
            _ if self.harsh || samples.is_empty() => return None,
            Kind::Integer => Type::Integer,
            Kind::Number => Type::Numeric { precision: 20, scale: 6 },
            Kind::Date => Type::Date,
            Kind::Timestamp => Type::Timestamp,
            Kind::Float => Type::Float8,
            Kind::Zoned => Type::Timestamptz,
            Kind::Boolean | Kind::Text | Kind::Interval | Kind::Json | Kind::Array => return None,
        };
        let bound = if self.chance(25) {
            self.bound_with_synonyms(expr.kind, &samples)?
        } else {
            let values = self.several(4..=6, |this| this.pick(&samples).clone());
            self.parameter(ty, values)?
        };
        let mut sides = [expr, bound];
        sides.rotate_left(self.between(0..=1));
        let template = self.pick(&["({x} < {x})", "({x} <= {x})", "({x} > {x})", "({x} >= {x})", "({x} = {x})"]);
        Some(Expr::call(Kind::Boolean, *template, sides))
    }

    /// A bound that moves when its parameter is set to a value that is equal to the one that it had.
    fn bound_with_synonyms(&mut self, kind: Kind, samples: &[String]) -> Option<Expr> {
        let (ty, template) = match kind {
            Kind::Date | Kind::Timestamp | Kind::Zoned => (Type::Interval, "({x} + {v})"),
            _ => (Type::AnyNumeric, *self.pick(&["({x} + length(CAST({n} AS text)) - 4)", "({x} + {n} / 3)"])),
        };
        let values = self.several(3..=5, |this| this.value(ty));
        let arguments = [Expr::literal(kind, self.pick(samples)), self.parameter(ty, values)?];
        Some(Expr::call(kind, template, arguments))
    }

    pub(super) fn aggregate(&mut self, scope: &[Operand]) -> Expr {
        let options = if self.as_a_tariff() { SUMS } else { AGGREGATES };
        let options = if self.widely(20) { WIDE_AGGREGATES } else { options };
        let options = if self.nests(25) { nested::AGGREGATES } else { options };
        let (kind, template) = self.weighted(options);
        let template = format!("{template}{}", if self.chance(12) { " FILTER (WHERE {b})" } else { "" });
        let depth = self.weighted(&[(3, 0), (4, 1), (3, 2), (1, 3)]);
        let depth = if self.widely(30) { 0 } else { depth };
        let arguments = self.arguments(scope, &template, kind, depth);
        Expr { kind, form: Form::Aggregate { template, arguments } }
    }

    pub(super) fn operand<'a>(&mut self, scope: &'a [Operand], kind: Kind) -> Option<&'a Operand> {
        let fitting: Vec<_> = scope.iter().filter(|operand| operand.expr.kind == kind).collect();
        (!fitting.is_empty()).then(|| *self.pick(&fitting))
    }

    /// A literal or a parameter, most often one of `samples`.
    pub(super) fn constant(&mut self, kind: Kind, samples: &[String]) -> Expr {
        let ty = match kind {
            Kind::Boolean => Type::Boolean,
            Kind::Integer => self.weighted(&[(4, Type::Integer), (1, Type::Bigint)]),
            Kind::Number => Type::Numeric { precision: 6, scale: self.between(1..=3) },
            Kind::Text => Type::Text,
            Kind::Date => Type::Date,
            Kind::Timestamp => Type::Timestamp,
            Kind::Interval => Type::Interval,
            Kind::Float => Type::Float8,
            Kind::Zoned => Type::Timestamptz,
            Kind::Json => Type::Jsonb,
            Kind::Array => Type::Integers,
        };
        if self.chance(2) {
            return Expr::literal(kind, format!("CAST(NULL AS {ty})"));
        }
        if self.chance(25) {
            // A domain that ends on values in the data is where pruning can be off by one.
            let sampled = !samples.is_empty() && !self.harsh;
            let ty = if sampled && kind == Kind::Number { Type::Numeric { precision: 20, scale: 6 } } else { ty };
            let ty = if kind == Kind::Number && self.chance(20) { Type::AnyNumeric } else { ty };
            let values = self.several(4..=6, |this| if sampled { this.pick(samples).clone() } else { this.value(ty) });
            if let Some(parameter) = self.parameter(ty, values) {
                return parameter;
            }
        }
        let sampled = !samples.is_empty() && self.chance(85);
        Expr::literal(kind, if sampled { self.pick(samples).clone() } else { self.value(ty) })
    }

    /// A parameter that takes `values`, or sometimes one of this type that is in use already.
    pub(super) fn parameter(&mut self, ty: Type, mut values: Vec<String>) -> Option<Expr> {
        let declared = self.parameters.as_ref()?;
        let (count, known) = (declared.len(), declared.iter().find(|known| known.ty == ty).map(|p| p.name.clone()));
        let name = match known {
            Some(name) if self.chance(30) || self.widely(40) => name,
            _ if count == MAX_PARAMETERS => return None,
            _ => {
                if matches!(ty.kind(), Kind::Integer | Kind::Number | Kind::Float) {
                    let rank =
                        |value: &String| value.split('\'').find_map(|it| it.parse::<f64>().ok()).expect("a number");
                    values.sort_by(|a, b| rank(a).total_cmp(&rank(b)).then(a.cmp(b)));
                } else {
                    values.sort();
                }
                // The last value is left outside the domain, and the default is taken from its middle.
                let inside = &values[..values.len() - 1];
                let sorts_as_spelled =
                    !matches!(ty, Type::Text | Type::Interval | Type::Timestamptz | Type::Jsonb | Type::Integers);
                let domain = match self.between(0..=2) {
                    0 => Some(format!("IN ({})", inside.join(", "))),
                    1 if sorts_as_spelled && !self.harsh => {
                        Some(format!("BETWEEN {} AND {}", inside[0], inside[inside.len() - 1]))
                    }
                    _ => None,
                };
                let (name, default) = (self.fresh_name("p"), self.pick(inside).clone());
                let synonyms: Vec<_> = inside.iter().map(|value| self.synonym(ty, value)).collect();
                let samples = [inside, &synonyms, &synonyms, &values].concat();
                self.parameters.as_mut()?.push(Parameter { name: name.clone(), ty, default, domain, samples });
                name
            }
        };
        Some(Expr { kind: ty.kind(), form: Form::Parameter(name) })
    }

    pub(super) fn arguments(&mut self, scope: &[Operand], template: &str, result: Kind, depth: usize) -> Vec<Expr> {
        let holes = Expr::pieces(template).filter_map(|(_, hole)| hole);
        holes
            .map(|hole| {
                let kind = templates::kind_of_hole(hole, result);
                let argument = self.expr(scope, kind, depth);
                let guarded = matches!(hole, "I" | "N") && self.chance(if self.harsh { 30 } else { 80 });
                if guarded { Expr::call(kind, "nullif({x}, 0)", [argument]) } else { argument }
            })
            .collect()
    }
}
