//! Streams, masks and random linear forms.

use crate::*;
use std::collections::BTreeSet;

#[test]
fn the_stream_is_the_same_however_it_is_read() {
    for modulus in moduli() {
        let stream = Stream::new([7; 32]);
        let whole = stream.column(modulus, 9000);
        assert_eq!(Kernels::Portable.run(|| stream.column(modulus, 9000)), whole);
        assert_ne!(stream.lane(1).column(modulus, 9000), whole);
        for offset in [0, 1, 63, 2049] {
            let mut rest = whole.part(offset..9000).to_column();
            stream.sub_from(offset, &mut rest);
            assert!(rest.is_zero());
            stream.add_to(offset, &mut rest);
            assert_eq!(rest.view(), whole.part(offset..9000));
        }
    }
}

#[test]
fn the_stream_starts_with_the_known_aes_256_block() {
    let block = Stream::new([0; 32]).column(Modulus::ring(1), 8);
    assert_eq!(block.as_bytes(), 0xdc95c078a2408989ad48a21492842087u128.to_be_bytes());
}

/// A plain remainder would make the digits below 65536 - p twice as likely as the others.
#[test]
fn no_digit_is_likelier_than_another() {
    for (prime, draws) in [(13u16, 30_000), (241, 200_000), (65_521, 4_000_000)] {
        let values = Stream::new([1; 32]).column(Modulus::power(prime, 2), draws);
        let favoured = ((1u32 << Modulus::power(prime, 1).digit_bits()) - u32::from(prime)) as u16;
        let expected = draws as f64 * f64::from(favoured) / f64::from(prime);
        for plane in values.view().planes() {
            let found = plane.iter().filter(|&&digit| digit < favoured).count() as f64;
            assert!((found - expected).abs() < 4.0 * expected.sqrt(), "{found} of {expected}");
            assert!(plane.iter().all(|&digit| digit < prime));
        }
        assert_ne!(values.plane(0), values.plane(1));
    }
}

#[test]
fn many_masks_at_once_are_the_masks_in_turn() {
    for (modulus, count) in moduli().into_iter().zip([0, 1, 2, 86].into_iter().cycle()) {
        let streams: Vec<_> = (0..count).map(|at| (at % 3 == 1, Stream::new([at; 32]))).collect();
        let mut values = sample(&mut draws(), modulus, 1, 2100);
        let mut expected = values.clone();
        for (adds, stream) in &streams {
            if *adds { stream.add_to(5, &mut expected) } else { stream.sub_from(5, &mut expected) }
        }
        mask(&streams, 5, &mut values);
        assert_eq!(values, expected);
    }
}

#[test]
fn forms_are_linear_and_see_every_value() {
    for (modulus, len) in [Modulus::ring(2), Modulus::F61]
        .into_iter()
        .flat_map(|m| [1, 256, 257, 8192, 20_001].map(|len| (m, len)))
    {
        let shape = [Extent { modulus, len }, Extent { modulus: modulus.base(), len }];
        let forms = Forms::new([1; 32], 8, &shape);
        let mut draws = draws();
        let [mut a, b] = [(); 2].map(|()| shape.map(|extent| draws.column(extent.modulus, len)));
        let mut sum = forms.apply(&views(&a));
        sum.add(&forms.apply_to(|index, range, stripe| stripe.copy_from(b[index].part(range))));
        a.iter_mut().zip(&b).for_each(|(a, b)| a.add(b));
        assert_eq!(forms.apply(&views(&a)), sum);
        for step in [100, 4096, 9000] {
            let mut of_parts = Column::zeros(modulus, 8);
            for (column, start) in (0..len).step_by(step).flat_map(|start| [(0, start), (1, start)])
            {
                let part = a[column].part(start..len.min(start + step));
                of_parts.add(&forms.apply_to_part(column, start, part));
            }
            assert_eq!(of_parts, sum);
        }
        assert_ne!(Forms::new([2; 32], 8, &shape).apply(&views(&a)), sum);

        // Each place must have weights of its own, or two errors could cancel: also an error in a
        // narrow column and one in the top digit of a wide column.
        let mut weights = BTreeSet::from([Column::zeros(modulus, 8).as_bytes().to_vec()]);
        let places = (0..len).filter(|&at| at < 9 || at % 128 == 0 || at + 9 > len);
        for (place, column) in places.flat_map(|place| [(place, 0), (place, 1)]) {
            let mut unit = shape.map(Extent::zeros);
            unit[column].set(place, modulus.base().one().raise(shape[column].modulus));
            assert!(weights.insert(forms.apply(&views(&unit)).as_bytes().to_vec()));
        }
    }
}
