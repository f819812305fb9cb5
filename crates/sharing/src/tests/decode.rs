use super::{choose, committees, in_both_fields, random, seed, shared, shuffled};
use crate::decode::{Decoder, digest};
use tidewater_algebra::{Field, lagrange, point, vector};
use tidewater_base::{Committee, Digest, PartySet};

in_both_fields!(
    liars_that_agree_with_t_honest_parties_are_outvoted,
    digests_stand_in_for_data_and_wrong_ones_never_block,
    wrong_data_needs_more_data,
    malformed_repeated_and_late_answers,
);

fn setting<F: Field>(committee: Committee) -> (Vec<F>, Vec<Vec<F>>, Decoder<F>) {
    let secrets = random("secrets", 50);
    (secrets.clone(), shared(committee, &secrets), Decoder::new(committee, 50, seed("private")))
}

/// The strongest lie: 2t senders lie on one wrong polynomial, and they all come first.
fn liars_that_agree_with_t_honest_parties_are_outvoted<F: Field>() {
    for (committee, digests) in committees().flat_map(|c| [(c, false), (c, true)]) {
        let (secrets, mut shares, mut decoder) = setting::<F>(committee);
        let (order, t) = (shuffled(0, committee.all()), committee.t());
        let (liars, allies) = (&order[..t], &order[t..2 * t]);
        let roots: Vec<F> = allies.iter().copied().map(point).chain([F::ZERO]).collect();
        for &liar in liars {
            shares[liar][7] += lagrange(&roots, &[point(liar)]).row(0)[t];
        }
        if digests {
            order.iter().for_each(|&party| decoder.add_digest(party, digest(&shares[party])));
        }
        for (count, &party) in order.iter().enumerate() {
            decoder.add(party, shares[party].clone());
            match decoder.decode(&[F::ZERO]) {
                Some(rows) => assert!(rows == [secrets.clone()] && (digests || count >= 3 * t)),
                None => assert!(count < 3 * t && decoder.liars().is_empty()),
            }
        }
        assert_eq!(decoder.liars(), liars.iter().copied().collect());
    }
}

fn digests_stand_in_for_data_and_wrong_ones_never_block<F: Field>() {
    for committee in committees() {
        let (secrets, shares, mut decoder) = setting::<F>(committee);
        let t = committee.t();
        // The liars' digests are the first that the decoder tries.
        (0..t).for_each(|liar| decoder.add_digest(liar, Digest(seed(liar))));
        for (count, &party) in shuffled(0, (t..3 * t + 1).collect()).iter().enumerate() {
            assert!(decoder.decode(&[F::ZERO]).is_none());
            if count <= t {
                decoder.add(party, shares[party].clone());
            } else {
                decoder.add_digest(party, digest(&shares[party]));
            }
            assert_eq!((decoder.answered(), decoder.has_data(party)), (t + count + 1, count <= t));
        }
        let rows = decoder.decode(&[point(0), F::ZERO, point(t)]).unwrap();
        assert_eq!(rows, [shares[0].clone(), secrets, shares[t].clone()]);
        assert_eq!(decoder.liars(), (0..t).collect());
    }
}

fn wrong_data_needs_more_data<F: Field>() {
    for committee in committees() {
        let (secrets, mut shares, mut decoder) = setting::<F>(committee);
        let senders = choose(0, committee.all(), committee.t() + 1);
        let liar = choose(1, senders, 1);
        liar.iter().for_each(|liar| vector::scale(&mut shares[liar], F::from_u64(2)));
        senders.iter().for_each(|party| decoder.add(party, shares[party].clone()));
        (0..committee.n).for_each(|party| decoder.add_digest(party, digest(&shares[party])));
        assert!(decoder.decode(&[F::ZERO]).is_none() && decoder.liars().is_empty());
        for party in choose(2, committee.all() - senders, 2).iter() {
            decoder.add(party, shares[party].clone());
        }
        assert_eq!(decoder.decode(&[F::ZERO]).unwrap(), [secrets]);
        assert_eq!(decoder.liars(), liar);
    }
}

fn malformed_repeated_and_late_answers<F: Field>() {
    let (secrets, shares, mut decoder) = setting::<F>(Committee { n: 13 });
    decoder.add(usize::MAX, shares[0].clone());
    decoder.add_digest(13, Digest::default());
    decoder.add(0, Vec::new());
    for party in 0..10 {
        decoder.add(party, shares[party].clone());
        decoder.add(party, shares[12].clone());
    }
    assert_eq!(decoder.decode(&[F::ZERO]).unwrap()[0], secrets);
    decoder.add(10, shares[10].clone());
    decoder.add(11, shares[10].clone());
    assert_eq!(decoder.liars(), PartySet::from_iter([0, 11]));
    assert_eq!(decoder.decode(&[F::ZERO]).unwrap(), [secrets]);
}
