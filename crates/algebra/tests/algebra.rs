//! The public operations, in both fields, against slow and obvious references.

use tidewater_algebra::*;

fn prg() -> Prg {
    Prg::new([7; 32])
}

fn points<F: Field>(parties: std::ops::Range<usize>) -> Vec<F> {
    parties.map(point).collect()
}

fn slices<F>(rows: &[Vec<F>]) -> Vec<&[F]> {
    rows.iter().map(Vec::as_slice).collect()
}

fn evaluate<F: Field>(polynomial: &[F], points: &[F]) -> Vec<F> {
    points.iter().map(|&x| polynomial.iter().fold(F::ZERO, |sum, &term| sum * x + term)).collect()
}

fn operators_agree_with_integers<F: Field>() {
    let p = F::MODULUS;
    let edges = [0, 1, 2, 1 << 60, (1 << 64) - 1, 1 << 64, p / 2, p / 2 + 1, p - 1, p, u128::MAX];
    let random = prg().vector::<F>(40).into_iter().map(F::to_u128);
    let values: Vec<u128> = edges.into_iter().chain(random).collect();
    for (&a, &b) in values.iter().flat_map(|a| values.iter().map(move |b| (a, b))) {
        let (x, y, a, b) = (F::from_u128(a), F::from_u128(b), a % p, b % p);
        let product = (0..127).rev().fold(0, |sum, bit| (2 * sum % p + a * (b >> bit & 1)) % p);
        let expected = [a, (a + b) % p, (a + p - b) % p, (p - a) % p, product];
        assert_eq!([x, x + y, x - y, -x, x * y].map(F::to_u128), expected);
    }
    let half = (p / 2) as i128;
    assert!([0, 1, -1, half, -half].iter().all(|&value| F::from_i128(value).to_i128() == value));
    assert_eq!(F::from_i128(i128::MIN).to_u128(), i128::MIN.rem_euclid(p as i128) as u128);
    assert_eq!(F::from_u64(u64::MAX).to_u128(), u128::from(u64::MAX) % p);
    assert_eq!(format!("{:?}", F::ONE), format!("{:?}", F::ZERO));
}

fn inverses_and_roots<F: Field>() {
    assert_eq!((F::ZERO.inverse(), F::ZERO.sqrt(), (-F::ONE).sqrt()), (None, Some(F::ZERO), None));
    for len in [0, 1, 2, 3, 7, 100, 1001] {
        let values = prg().vector::<F>(len);
        let mut inverses = values.clone();
        assert!(batch_inverse(&mut inverses));
        assert!(values.iter().zip(inverses).all(|(&a, b)| a * b == F::ONE));
        let mut with_zero = [&values[..], &[F::ZERO]].concat();
        assert!(!batch_inverse(&mut with_zero) && with_zero[..len] == values);

        let mut roots: Vec<F> = values.iter().map(|&value| value * value).collect();
        assert!(vector::sqrt(&mut roots));
        for (value, root) in values.into_iter().zip(roots) {
            assert!((root == value || root == -value) && (value * value).sqrt() == Some(root));
        }
    }
    let mut mixed = [-F::ONE, F::ONE];
    assert!(!vector::sqrt(&mut mixed));
    assert_eq!(mixed, [F::ZERO, F::ONE]);
}

fn the_challenge_field_is_a_field<F: Field>() {
    let mut prg = prg();
    let ([a, b, c], base) = ([(); 3].map(|()| prg.check::<F>()), prg.vector::<F>(1)[0]);
    assert_eq!((a + b) * c - a * c, b * c);
    assert_eq!((a * b) * c, a * (b * c));
    assert_eq!(a * a.inverse().unwrap(), F::Check::ONE);
    assert_eq!(a * base, a * F::Check::from_base(base));
    assert_eq!(F::Check::ZERO.inverse(), None);
    let coefficients: Vec<F> = (0..F::Check::DEGREE).map(|index| a.coefficient(index)).collect();
    assert_eq!(F::Check::from_coefficients(&coefficients), a);
}

fn any_whole_words_decode<F: Field>() {
    let values = prg().vector::<F>(1500);
    let unaligned = [&[0][..], &into_bytes(values.clone())].concat();
    assert_eq!(view::<F>(&unaligned[1..]).unwrap(), values);
    assert_eq!(view::<F>(as_bytes(&values)).unwrap().as_ptr(), values.as_ptr());
    assert_eq!(from_bytes(&unaligned[1..]), Some(values));
    assert_eq!(view::<F>(&unaligned), None);
    assert_eq!(from_bytes::<F>(&unaligned), None);
    let largest = F::from_u128(u128::MAX >> (128 - 8 * F::BYTES));
    assert_eq!(from_bytes(&vec![0xff; 9 * F::BYTES]), Some(vec![largest; 9]));
    let mut words = vec![0; 1500 * F::BYTES / 16];
    *words.last_mut().unwrap() = u128::MAX;
    assert_eq!(view::<F>(bytemuck::cast_slice(&words)).unwrap()[1499], largest);
}

fn the_stream_is_the_same_however_it_is_read<F: Field>() {
    let whole = prg().vector::<F>(3000);
    let mut pieces = prg();
    assert_eq!([1, 512, 1030, 1457].map(|len| pieces.vector::<F>(len)).concat(), whole);
    for offset in [0, 1, 2, 1025] {
        let mut rest = whole[offset..].to_vec();
        Prg::at::<F>([7; 32], offset).sub_from(&mut rest);
        assert!(rest.iter().all(|&value| value == F::ZERO));
        Prg::at::<F>([7; 32], offset).add_to(&mut rest);
        assert_eq!(rest, whole[offset..]);
    }
}

fn fingerprints_are_linear_and_see_every_value<F: Field>() {
    for len in [0, 1, 100, 4095, 4096, 4200, 70_001] {
        let forms = |values: &[F]| fingerprints([1; 32], 2, values);
        let mut prg = prg();
        let (mut a, b) = (prg.vector::<F>(len), prg.vector(len));
        let mut sum = forms(&a);
        vector::add(&mut sum, &forms(&b));
        vector::add(&mut a, &b);
        assert_eq!(forms(&a), sum);
        let mut stream = Prg::new([3; 32]);
        let streamed = fingerprints_of([1; 32], 2, len, |row| stream.fill::<F>(row));
        assert_eq!(streamed, forms(&Prg::new([3; 32]).vector(len)));

        // Each place must have weights of its own, or two errors could cancel.
        let mut weights = std::collections::BTreeSet::from([0]);
        for place in (0..len).filter(|&at| at < 70 || at % 512 == 0 || at + 70 > len) {
            let mut unit = vec![F::ZERO; len];
            unit[place] = F::ONE;
            assert!(forms(&unit).iter().all(|weight| weights.insert(weight.to_u128())));
        }
        assert!(len == 0 || fingerprints([2; 32], 2, &a) != sum);
    }
}

fn interpolation_agrees_with_evaluation<F: Field>() {
    for len in [1, 2, 34, 67] {
        let polynomial = prg().vector::<F>(len);
        let (from, to) = (points::<F>(5..5 + len), [points(0..100), vec![F::ZERO]].concat());
        let values = evaluate(&polynomial, &from);
        let found = lagrange(&from, &to).apply(&values.chunks(1).collect::<Vec<_>>());
        assert_eq!(found.concat(), evaluate(&polynomial, &to));
        for x in [prg().check::<F>(), F::Check::from_base(from[0])] {
            let terms = polynomial.iter().map(|&term| F::Check::from_base(term));
            let found = lagrange_at(&from, x).into_iter().zip(&values).map(|(w, &value)| w * value);
            assert_eq!(terms.fold(F::Check::ZERO, |sum, term| sum * x + term), found.sum());
        }
    }
}

fn shares_have_exactly_degree_t<F: Field>() {
    // The last case is large enough to be split between threads.
    for (n, t, len) in [(1, 0, 3), (4, 1, 0), (4, 1, 9), (100, 33, 10_001)] {
        let secrets = Prg::new([1; 32]).vector::<F>(len);
        let shares = share(&secrets, n, t, &mut prg());
        let from = |first| reconstruct(&(first..n).collect::<Vec<_>>(), &slices(&shares[first..]));
        assert!(from(0) == secrets && from(n - t - 1) == secrets);
        assert!(from(n - t).iter().zip(&secrets).all(|(guess, secret)| guess != secret));
    }
}

fn is_invertible<F: Field>(mut rows: Vec<Vec<F>>) -> bool {
    (0..rows.len()).all(|col| {
        let Some(pivot) = rows.iter().position(|row| row[col] != F::ZERO) else { return false };
        let pivot = rows.swap_remove(pivot);
        for row in &mut rows {
            let factor = -row[col] * pivot[col].inverse().unwrap();
            vector::add_scaled(row, &pivot, factor);
        }
        true
    })
}

fn any_honest_dealers_randomise_the_extraction<F: Field>() {
    for (n, t) in [(3, 0), (4, 1), (7, 3), (10, 3)] {
        let unit = |at| (0..n).map(|other| F::from_u64((other == at).into())).collect();
        let matrix = extract(&slices(&(0..n).map(unit).collect::<Vec<Vec<F>>>()), t);
        assert_eq!(matrix.len(), (n - t) * n);
        for liars in (0u32..1 << n).filter(|liars| liars.count_ones() as usize == t) {
            let honest = (0..n).filter(|dealer| liars >> dealer & 1 == 0);
            let columns = honest.map(|dealer| matrix.chunks(n).map(|row| row[dealer]).collect());
            assert!(is_invertible(columns.collect()));
        }
    }
}

fn errors_are_located_up_to_half_the_distance<F: Field>() {
    let mut prg = prg();
    for (len, degree) in [(3, 1), (4, 1), (7, 2), (8, 2), (67, 33), (100, 33)] {
        // Zero is a legal point too.
        let points: Vec<F> = (0..len as u64).map(F::from_u64).collect();
        let limit = (len - degree - 1) / 2;
        for (count, first) in (0..=limit + 1).flat_map(|count| [(count, 0), (count, 2)]) {
            let mut wrong: Vec<usize> = (0..count).map(|at| (first + at * 11) % len).collect();
            wrong.sort();
            let mut values = evaluate(&prg.vector(degree + 1), &points);
            wrong.iter().for_each(|&at| prg.add_to(&mut values[at..=at]));
            assert_eq!(locate_errors(&points, &values, degree), (count <= limit).then_some(wrong));
        }
    }
    assert_eq!(locate_errors(&[F::ONE], &[F::ONE], 1), None);
}

fn colluding_errors_are_located<F: Field>() {
    // The liars lie on another polynomial, which also passes through as many honest values as it can.
    let points = points::<F>(0..100);
    let other = |x: F| points[..33].iter().fold(F::ONE, |product, &root| product * (x - root));
    let values: Vec<F> =
        (0..100).map(|at| if at < 67 { F::ZERO } else { other(points[at]) }).collect();
    assert_eq!(locate_errors(&points, &values, 33), Some((67..100).collect()));
    assert_eq!(locate_errors(&points[1..], &values[1..], 33), None);
}

macro_rules! in_both_fields {
    ($($test:ident,)*) => {
        mod both_fields {
            $(#[test]
            fn $test() {
                super::$test::<super::F61>();
                super::$test::<super::F127>();
            })*
        }
    };
}

in_both_fields! {
    operators_agree_with_integers,
    inverses_and_roots,
    the_challenge_field_is_a_field,
    any_whole_words_decode,
    the_stream_is_the_same_however_it_is_read,
    fingerprints_are_linear_and_see_every_value,
    interpolation_agrees_with_evaluation,
    shares_have_exactly_degree_t,
    any_honest_dealers_randomise_the_extraction,
    errors_are_located_up_to_half_the_distance,
    colluding_errors_are_located,
}

#[test]
fn the_stream_starts_with_the_known_aes_256_block() {
    let mut block = [1; 16];
    Prg::new([0; 32]).bytes(&mut block);
    assert_eq!(u128::from_be_bytes(block), 0xdc95c078a2408989ad48a21492842087);
}
