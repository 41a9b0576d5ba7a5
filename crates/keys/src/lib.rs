//! From keys to small numbers, for both executors.
//!
//! A dictionary, a grouping and a join all begin by giving equal keys equal numbers, after which they work on arrays.
//!
//! | Module | Job |
//! |---|---|
//! | [`integers`] | values as plain integers, where they have that form |
//! | [`ranks`] | numbers for a fixed set of integers: by place, by a bitmap or by a hash table |
//! | [`distinct`] | numbers for rows of words, in the order in which they first appear |
//! | [`numbering`] | words for rows that are all at hand: so dense that an array can mostly stand in for `distinct` |
//! | [`rows`] | words for rows that come in batches, in a layout that widens as it must |
//! | [`slots`] | numbers for words that come in order or can be read twice, mostly without hashing |
//! | [`index`] | from a join's key to the rows that have it |
//! | [`sketch`] | about how many different keys there are |

/// Compiles a loop for each width of vector instructions, and picks among them when the program runs.
///
/// The body is a function of its own so that its closures demand no instructions: a closure that does cannot be inlined
/// into an iterator's methods, and is then called for every value.
#[macro_export]
macro_rules! vectorised {
    ($(#[$doc:meta])* $vis:vis fn $name:ident($($arg:ident: $ty:ty),* $(,)?) $(-> $result:ty)? $body:block) => {
        $(#[$doc])*
        #[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl+bmi2", "x86_64+avx2+bmi2"))]
        $vis fn $name($($arg: $ty),*) $(-> $result)? {
            #[inline(always)]
            fn body($($arg: $ty),*) $(-> $result)? $body
            body($($arg),*)
        }
    };
}

pub mod distinct;
pub mod index;
pub mod integers;
pub mod numbering;
pub mod ranks;
pub mod rows;
pub mod sketch;
pub mod slots;
