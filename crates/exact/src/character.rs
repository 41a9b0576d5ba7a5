//! `char(n)`, whose trailing spaces are shown but never compared.
//!
//! A value of [`Type::Char`] is held without its padding, which its type can put back. So equal values are identical,
//! and every kernel and key for text serves. Where the length is not known, as in `coalesce(code, 'none')`, the type is
//! [`Type::Bpchar`], and each value keeps the spaces that it has.

use crate::{Code, Error, Expr, Function, Result, Type, Value};

/// What takes part in a comparison.
pub(crate) fn unpadded(text: &str) -> &str {
    text.trim_end_matches(' ')
}

/// The text as a value of `char(chars)`. Only spaces may be cut off.
pub(crate) fn fit(text: &str, chars: u32) -> Result<Value> {
    let text = unpadded(text);
    if text.chars().count() > chars as usize {
        return Err(Error::new(Code::new(b"22001"), format!("value too long for type character({chars})")));
    }
    Ok(Value::Text(text.into()))
}

/// Appends the text, with the padding of its type, if that has any.
pub(crate) fn write(text: &str, ty: Type, out: &mut Vec<u8>) {
    out.extend_from_slice(text.as_bytes());
    if let Type::Char { chars } = ty {
        out.resize(out.len() + (chars as usize).saturating_sub(text.chars().count()), b' ');
    }
}

/// See [`Function::Unpadded`].
pub(crate) fn without_padding(text: &str) -> Result<Value> {
    if text.ends_with(' ') {
        return Err(Error::unsupported("comparing type character with text that ends in a space")
            .with_hint("Cast the character value to text if the space is to count, or rtrim the other if not."));
    }
    Ok(Value::Text(text.into()))
}

impl Expr {
    /// A `char` as text that keeps its padding, which is how patterns see it. Any other type is left as it is.
    pub fn with_padding(self) -> Expr {
        match self.ty().is_character() {
            true => Expr::Call { function: Function::Padded, args: vec![self], ty: Type::Text },
            false => self,
        }
    }

    /// Text that is to be compared with a `char`. See [`Function::Unpadded`].
    pub fn without_padding(self) -> Expr {
        Expr::Call { function: Function::Unpadded, args: vec![self], ty: Type::Text }
    }
}

/// The arguments of a call, with any `char` among them in the form that the function works on.
pub(crate) fn prepare(function: &Function, mut args: Vec<Expr>) -> Result<Vec<Expr>> {
    use Function::*;
    if !args.iter().any(|arg| arg.ty().is_character()) {
        return Ok(args);
    }
    match function {
        Like | ILike | OctetLength => args[0] = args[0].clone().with_padding(),
        Concat => args = args.into_iter().map(Expr::with_padding).collect(),
        ConcatWith => args[1..].iter_mut().for_each(|arg| *arg = arg.clone().with_padding()),
        _ if function.is_comparison() || matches!(function, Same | NullIf) => return comparable(function, args),
        _ => {}
    }
    Ok(args)
}

/// The operands of a comparison, in one type.
fn comparable(function: &Function, args: Vec<Expr>) -> Result<Vec<Expr>> {
    let types: Vec<Type> = args.iter().map(Expr::ty).collect();
    if !types.iter().all(|ty| ty.is_character() || *ty == Type::Text) {
        return Ok(args);
    }
    if *function == Function::NullIf && types.get(1) == Some(&Type::Text) {
        return Err(
            Error::unsupported("nullif of type character and other text").with_hint("Cast one to the other's type.")
        );
    }
    // A constant takes the other side's type if it fits, so that a column stays a bare column.
    let takes = |arg: &Expr, ty: Type| {
        arg.ty() == ty || (arg.ty().is_character() && arg.literal().is_some_and(|it| it.cast(arg.ty(), ty).is_ok()))
    };
    let may_lead = if *function == Function::NullIf { &types[..1] } else { &types[..] };
    let shared = may_lead.iter().find(|ty| matches!(ty, Type::Char { .. }) && args.iter().all(|arg| takes(arg, **ty)));
    let ty = match shared {
        Some(ty) => *ty,
        None if *function == Function::NullIf && !types.contains(&Type::Text) => Type::Bpchar,
        None => Type::Text,
    };
    let convert = |arg: Expr| match arg.ty() {
        Type::Text => Ok(arg.without_padding()),
        _ => arg.cast(ty),
    };
    args.into_iter().map(convert).collect()
}
