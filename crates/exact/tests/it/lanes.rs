//! The loops that leave memory unwritten or skip checks, against plain iterators.

use arrow::buffer::BooleanBuffer;
use exact::{Accumulator, Aggregate, Column, Fold, Type, Vector, lanes};
use proptest::prelude::{any, proptest};
use rand::prelude::*;

proptest! {
    #[test]
    fn rows_past_the_end_are_absent(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let len = *[0, 1, 31, 32, 33, 200].choose(rng).unwrap();
        let values: Vec<i64> = (0..len).map(|_| rng.random()).collect();
        let mut rows: Vec<u32> = (0..rng.random_range(0..300)).map(|_| rng.random_range(0..len.max(1))).collect();
        rows.extend([len, 32, 1 << 31, u32::MAX].into_iter().filter(|_| rng.random_ratio(1, 4)));
        rows.shuffle(rng);
        let expected = Vec::from_iter(rows.iter().map(|row| values.get(*row as usize).copied().unwrap_or(0)));
        assert_eq!(lanes::take(&values, &rows, 0)[..], expected);

        let signs = |values: &[i64]| BooleanBuffer::from_iter(values.iter().map(|value| *value < 0));
        assert_eq!(lanes::take_bits(&signs(&values), &rows), signs(&expected));
        assert_eq!(lanes::set_places(&signs(&expected)), Vec::from_iter(signs(&expected).set_indices_u32()));
    }

    #[test]
    fn a_mask_picks_the_same_rows_wherever_it_begins_and_ends(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (offset, len, share) = (rng.random_range(0..70), rng.random_range(0..300), rng.random_range(0.0..1.0));
        let mask = BooleanBuffer::from_iter((0..offset + len + 70).map(|_| rng.random_bool(share))).slice(offset, len);
        let rows = Vec::from_iter(mask.set_indices_u32());
        assert_eq!(lanes::set_places(&mask), rows);
        assert_eq!(lanes::set_only(&rows, len), mask);
        let codes: Vec<u32> = (0..len).map(|_| rng.random()).collect();
        assert!(lanes::compressed(&codes, &mask).is_none_or(|picked| picked == lanes::take(&codes, &rows, 0)));
        let values = Vector::narrow(codes.iter().copied().map(i64::from).collect(), Type::Int8, None);
        assert!(values.filter(&mask).values().eq(values.take(&rows).values()));
    }

    #[test]
    fn every_row_of_a_run_has_its_value(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let longest = rng.random_range(1..80);
        let (mut values, mut ends, mut expected) = (vec![], vec![], vec![]);
        for value in 1..rng.random_range(1..40_i64) {
            expected.resize(expected.len() + rng.random_range(0..=longest), value);
            values.push(value);
            ends.push(expected.len() as u32);
        }
        assert_eq!(lanes::repeated(&values, &ends)[..], expected);
    }

    #[test]
    fn sums_of_groups_do_not_overflow(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let count = rng.random_range(1..4);
        let groups = Vec::from_iter((0..count).cycle().take(rng.random_range(4..40)));
        let most = i64::MAX / rng.random_range(1..2 * groups.len() as i64) * if rng.random() { 1 } else { -1 };
        let digits = groups.iter().map(|group| most - most.signum() * i64::from(*group));
        let values = Vector::narrow(digits.collect(), Type::Int8, None);
        let sum = Aggregate::new(Fold::Sum, Column { id: 0, ty: values.ty }.into(), false).unwrap();
        let mut accumulator = Accumulator::new(&sum);
        accumulator.update(&values, &groups, count as usize).unwrap();
        let [sums, expected] = [sum.of_groups(&values, &groups, count as usize), accumulator.take(count as usize)];
        assert!(sums.unwrap().values().eq(expected.unwrap().values()));
    }
}
