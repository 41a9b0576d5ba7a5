//! How a statement's texts become dates.

use exact::{DateOrder, Error, Expr, Result, Type};

/// A plan knows no session, so a cast in it always reads the month first, and so does all SQL that is stored.
#[derive(Clone, Copy, Debug, Default)]
pub struct Dates {
    /// Whether literals and arguments have the day first.
    pub has_day_first: bool,
    /// Whether a cast from text is refused, since its writer expects the day first.
    pub refuses_casts: bool,
}

fn is_dated(ty: Type) -> bool {
    matches!(ty, Type::Date | Type::Timestamp | Type::Timestamptz)
}

impl Dates {
    pub fn refusal_of_cast() -> Error {
        Error::unsupported("under DateStyle DMY, a cast that may read a date from text")
            .with_hint("Use to_date(text, 'DD/MM/YYYY') or to_timestamp, or RESET DateStyle for this statement.")
    }

    pub(super) fn quoted(self, text: &str, ty: Type) -> Result<Expr> {
        match self.has_day_first && is_dated(ty) {
            true => Ok(Expr::Literal(DateOrder::DayFirst.read(text, ty)?, ty)),
            false => Expr::quoted(text, ty),
        }
    }

    pub(super) fn cast(self, value: Expr, ty: Type) -> Result<Expr> {
        match &value {
            _ if !self.refuses_casts || value.ty() != Type::Text || !is_dated(ty) => value.cast(ty),
            Expr::Literal(text, _) => {
                text.to_text(Type::Text).map_or(Ok(Expr::null(ty)), |text| self.quoted(&text, ty))
            }
            _ => Err(Dates::refusal_of_cast()),
        }
    }
}
