//! Multiplying out sums and products of fixed and constant pieces. All arithmetic here is in unbounded decimals.

use exact::{Expr, Function, Result, Type};

/// A product of a fixed and a constant factor. One that is missing is 1.
#[derive(Clone)]
pub struct Monomial {
    pub fixed: Option<Expr>,
    pub constant: Option<Expr>,
}

/// A sum of monomials, which is NULL exactly where one of its pieces is.
pub struct Polynomial {
    pub monomials: Vec<Monomial>,
    pub fixed_pieces: Vec<Expr>,
    pub constant_pieces: Vec<Expr>,
}

impl Polynomial {
    pub fn fixed(piece: Expr) -> Polynomial {
        let monomials = vec![Monomial { fixed: Some(piece.clone()), constant: None }];
        Polynomial { monomials, fixed_pieces: vec![piece], constant_pieces: vec![] }
    }

    pub fn constant(piece: Expr) -> Polynomial {
        let monomials = vec![Monomial { fixed: None, constant: Some(piece.clone()) }];
        Polynomial { monomials, fixed_pieces: vec![], constant_pieces: vec![piece] }
    }

    pub fn negated(mut self) -> Result<Polynomial> {
        for monomial in &mut self.monomials {
            let factor = if monomial.constant.is_some() { &mut monomial.constant } else { &mut monomial.fixed };
            *factor = factor.take().map(|factor| Expr::call(Function::Negate, vec![exact(factor)?])).transpose()?;
        }
        Ok(self)
    }

    pub fn plus(self, other: Polynomial) -> Result<Polynomial> {
        let monomials = self.monomials.iter().chain(&other.monomials).cloned().collect();
        self.joined(other, monomials)
    }

    pub fn times(self, other: Polynomial) -> Result<Polynomial> {
        let product = |a: &Monomial, b: &Monomial| {
            Ok(Monomial {
                fixed: combine(Function::Multiply, a.fixed.clone(), b.fixed.clone())?,
                constant: combine(Function::Multiply, a.constant.clone(), b.constant.clone())?,
            })
        };
        let products = self.monomials.iter().flat_map(|a| other.monomials.iter().map(move |b| product(a, b)));
        let monomials = products.collect::<Result<_>>()?;
        self.joined(other, monomials)
    }

    /// The polynomial over the pieces of both, in which monomials that share a factor are one.
    fn joined(mut self, other: Polynomial, monomials: Vec<Monomial>) -> Result<Polynomial> {
        let add = |a: &Option<Expr>, b: Option<Expr>| {
            let or_one = |factor: Option<Expr>| factor.or_else(|| Some(Expr::integer(1)));
            combine(Function::Add, or_one(a.clone()), or_one(b))
        };
        self.monomials.clear();
        for monomial in monomials {
            if let Some(like) = self.monomials.iter_mut().find(|like| like.fixed == monomial.fixed) {
                like.constant = add(&like.constant, monomial.constant)?;
            } else if let Some(like) = self.monomials.iter_mut().find(|like| like.constant == monomial.constant) {
                like.fixed = add(&like.fixed, monomial.fixed)?;
            } else {
                self.monomials.push(monomial);
            }
        }
        for (own, others) in
            [(&mut self.fixed_pieces, other.fixed_pieces), (&mut self.constant_pieces, other.constant_pieces)]
        {
            for piece in others {
                if !own.contains(&piece) {
                    own.push(piece);
                }
            }
        }
        Ok(self)
    }
}

/// The sum or the product of those that are there.
pub fn combine(function: Function, a: Option<Expr>, b: Option<Expr>) -> Result<Option<Expr>> {
    match (a, b) {
        (Some(a), Some(b)) => Expr::call(function, vec![exact(a)?, exact(b)?]).map(Some),
        (a, b) => Ok(a.or(b)),
    }
}

/// The factors of a product of `numeric`s, down to those that are to stay `whole`.
pub fn factors<'e>(expr: &'e Expr, whole: &impl Fn(&Expr) -> bool) -> Vec<&'e Expr> {
    match expr {
        Expr::Call { function: Function::Multiply, args, ty } if ty.is_numeric() && !whole(expr) => {
            args.iter().flat_map(|arg| factors(arg, whole)).collect()
        }
        _ => vec![expr],
    }
}

/// None for no factors.
pub fn product<'e>(factors: impl IntoIterator<Item = &'e Expr>) -> Result<Option<Expr>> {
    factors.into_iter().try_fold(None, |product, factor| combine(Function::Multiply, product, Some(factor.clone())))
}

pub fn exact(number: Expr) -> Result<Expr> {
    let ty = number.ty().as_numeric();
    number.cast(ty)
}

/// Whether the outermost call adds, subtracts or multiplies numbers, or passes one on unchanged.
pub fn is_ring_operation(expr: &Expr) -> bool {
    let Expr::Call { function, args, ty } = expr else { return false };
    let on_numbers = ty.is_number() && args.iter().all(|arg| arg.ty().is_number());
    match function {
        Function::Add | Function::Subtract | Function::Multiply | Function::Negate => on_numbers,
        _ => is_lossless_cast(expr),
    }
}

/// Whether the outermost call casts a number without changing its value or the places that it shows.
pub fn is_lossless_cast(expr: &Expr) -> bool {
    let Expr::Call { function: Function::Cast, args, ty } = expr else { return false };
    let from = args[0].ty();
    let keeps_places = *ty == Type::Numeric || (from != Type::Numeric && from.scale() == ty.scale());
    from.is_number() && ty.is_number() && keeps_places && !expr.call_can_fail()
}

/// Whether the piece is one of those that `product` is computed from, so that its NULLs and errors show there.
pub fn is_piece_of(piece: &Expr, product: &Expr) -> bool {
    piece == product || (is_ring_operation(product) && product.args().iter().any(|arg| is_piece_of(piece, arg)))
}
