//! Variables, terms and levels: the rewrite of a query into polynomials.
