//! Running sums against the fold that slides over any frame.

use exact::{
    Column, Expr, Fold, FrameBound, FrameUnit, Numeric, SortedRows, Type, Value, Vector, WindowCall, WindowFrame,
    WindowFunction,
};
use proptest::prelude::{any, proptest};
use rand::prelude::*;

proptest! {
    #[test]
    fn a_frame_from_the_start_is_one_from_far_back(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let rows = rng.random_range(1..200);
        let mut key = |one_in: u32| {
            let steps = (0..rows).scan(0, |key, _| {
                *key += i64::from(rng.random_ratio(1, one_in));
                Some(*key)
            });
            Vector::narrow(steps.collect(), Type::Int8, None)
        };
        let sorted = SortedRows::new(rows, &[key(20)], &[(key(1 + seed as u32 % 3), false)]).unwrap();
        let most = i64::MAX >> rng.random_range(0..20);
        let values = Vector::narrow((0..rows).map(|_| rng.random_range(-most / 8..=most)).collect(), Type::Int8, None);
        let mixed = |_| match rng.random_range(0..4) {
            3 => Value::Null,
            places => Value::Numeric(Numeric::new(rng.random_range(-999..9999), places)),
        };
        let mixed = Vector::from_values(&Vec::from_iter((0..rows).map(mixed)), Type::Numeric);
        let (values, sum_type) = if rng.random() { (values, Type::decimal(None, 0)) } else { (mixed, Type::Numeric) };
        let far = Expr::Literal(Value::Int(1000), Type::Int8);
        for (fold, ty) in [(Fold::Sum, sum_type), (Fold::Count, Type::Int8)] {
            for unit in [FrameUnit::Rows, FrameUnit::Groups] {
                for end in [FrameBound::CurrentRow, FrameBound::Unbounded] {
                    let [running, sliding] = [FrameBound::Unbounded, FrameBound::Preceding(far.clone())].map(|start| {
                        let frame = WindowFrame { unit, start, end: end.clone(), ..WindowFrame::default() };
                        let arguments = vec![Column { id: 0, ty: values.ty }.into()];
                        let call = WindowCall { function: WindowFunction::Fold(fold), arguments, frame, ty };
                        call.evaluate(&sorted, &|_| values.clone()).unwrap().values().collect::<Vec<_>>()
                    });
                    assert_eq!(running, sliding, "{fold:?} {unit:?} {end:?}");
                }
            }
        }
    }
}
