//! What an honest dealer gets: every ack, exact shares, and word of its own faults.

use super::{RINGS, Setting, X};
use crate::dealing::{Dealing, Key, Mixer, Reveal, Shape, Step, is_proven, nonce, redeal};
use crate::tests::{seed, top_digit};
use bytes::Bytes;
use std::collections::BTreeSet;
use tidewater_algebra::ring::{self, ColumnViewMut, Kernels};
use tidewater_base::{Digest, codec};

#[test]
fn every_party_acks_and_the_shares_hold_the_figures() {
    // Lengths around a row.
    let cases = [(4, 1), (4, 126), (5, 127), (7, 2), (10, 9000), (16, 700), (100, 1000)];
    for (ring, (n, len)) in RINGS.into_iter().flat_map(|ring| cases.map(|case| (ring, case))) {
        let setting = Setting::new(ring, n, len);
        let Setting { committee, shape, toy, .. } = &setting;
        let dealing = setting.deal(toy.book(0));
        assert!(is_proven(setting.roster(), shape, seed(1), toy, &dealing), "{ring:?} {n} {len}");
        assert_eq!(setting.ackers(&dealing), committee.all());
        assert!(codec::encode(&dealing.header).len() <= shape.header_len(*committee));
        assert_eq!(setting.slip(&dealing, 1).unwrap().len(), shape.slip_len());

        let holders = Vec::from_iter(n - committee.t() - 1..n);
        let shares =
            Vec::from_iter(holders.iter().map(|&party| setting.shares(&dealing, party).unwrap()));
        for (index, figures) in toy.book(0).shared.iter().enumerate() {
            let own = ring::views(shares.iter().map(|own| &own[index]));
            assert!(ring::reconstruct(&holders, &own) == *figures);
        }
    }
}

#[test]
fn a_shape_with_no_proof_has_no_slips() {
    let mut setting = Setting::new(RINGS[0], 4, 5);
    setting.shape.proof = None;
    let dealing = setting.deal(setting.toy.book(0));
    assert!(dealing.answers.is_empty() && dealing.columns.is_empty());
    assert_eq!((setting.shape.slip_len(), dealing.header.first_root()), (0, None));
    assert!(is_proven(setting.roster(), &setting.shape, seed(1), &setting.toy, &dealing));
}

#[test]
fn every_set_of_kernels_deals_and_decides_alike() {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    for ring in RINGS {
        let setting = Setting::new(ring, 7, 9000);
        let best = setting.deal(setting.toy.book(0));
        for kernels in [Kernels::Portable, Kernels::Avx2] {
            let check = || {
                assert_eq!(setting.deal(setting.toy.book(0)).header, best.header);
                assert!(setting.accepts(&best, 3, &setting.slip(&best, 3).unwrap()));
            };
            pool.install(|| kernels.run(check));
        }
    }
}

#[test]
fn a_delta_can_be_made_again_without_the_proof() {
    let setting = Setting::new(RINGS[0], 10, 700);
    let Setting { committee, shape, toy, .. } = &setting;
    let dealing = setting.deal(toy.book(0));
    for (&party, delta) in &dealing.deltas {
        let shared = toy.book(0).shared;
        assert_eq!(
            redeal(setting.roster(), shape, &dealing.header, seed(1), Some(shared), party),
            delta
        );
        let shares = setting.shares(&dealing, party).unwrap();
        let key = setting.key(&dealing, party);
        assert_eq!(key.delta_for(*committee, shape, &dealing.header, &ring::views(&shares)), delta);
    }
}

#[test]
fn a_judge_finds_what_the_party_found() {
    let setting = Setting::new(RINGS[0], 7, 50);
    let Setting { committee, shape, toy, .. } = &setting;
    let dealing = setting.deal_with(seed(1), toy.book(0), &mut |step| {
        if let Step::Columns(2, columns) = step {
            columns[0] ^= 1;
        }
    });
    let header = &dealing.header;
    for party in 0..7 {
        let reveal = Reveal::new(&setting.members[party], shape, header);
        let key = Key::from_reveal(setting.roster(), shape, header, party, &reveal).unwrap();
        let slip = setting.slip(&dealing, party).unwrap();
        assert_eq!(key.accepts(*committee, shape, header, toy, &slip), party != 2);
        assert_eq!(setting.accepts(&dealing, party, &slip), party != 2);
    }
}

fn flipped(bytes: &[u8], at: usize) -> Bytes {
    let mut bytes = bytes.to_vec();
    bytes[at] ^= 1;
    bytes.into()
}

#[test]
fn a_carrier_passes_on_only_what_the_header_names() {
    let setting = Setting::new(RINGS[0], 7, 50);
    let Dealing { header, answers, columns, .. } = setting.deal(setting.toy.book(0));
    let mixer = |answers: &[u8]| Mixer::new(&setting.shape, setting.committee, &header, answers);
    let honest = mixer(&answers).unwrap();
    assert!(honest.is_named() && header.names_columns(3, &columns[3]));
    assert!(mixer(&answers[2..]).is_none());
    for at in [0, answers.len() / 2, answers.len() - 2] {
        let false_mixer = mixer(&flipped(&answers, at)).unwrap();
        assert!(!false_mixer.is_named() && false_mixer.slip(3, &columns[3]).is_none());
    }
    for (party, columns) in [(3, &flipped(&columns[3], 9)), (3, &columns[4]), (7, &columns[3])] {
        assert!(!header.names_columns(party, columns) && honest.slip(party, columns).is_none());
    }
}

/// A second opening of one tree would use up its pad.
#[test]
fn every_other_book_has_a_new_root_even_with_stuck_entropy() {
    let changes: [fn(&mut Setting); 3] = [
        |_| (),
        |setting| setting.shape = Shape { context: Digest(seed(2)), ..setting.shape.clone() },
        |setting| {
            setting.seeded = (setting.committee.all() - setting.seeded).iter().take(3).collect()
        },
    ];
    let roots = changes.map(|change| {
        let mut setting = Setting::new(RINGS[0], 10, 30);
        change(&mut setting);
        let nonce = nonce(setting.roster(), &setting.shape, setting.seeded, [0; 32]);
        setting.deal_with(nonce, setting.toy.book(0), &mut |_| ()).header.first_root()
    });
    assert_eq!(BTreeSet::from(roots).len(), changes.len());
}

#[test]
fn a_dealer_finds_a_fault_in_any_step() {
    fn nudge(mut column: ColumnViewMut) {
        let (last, error) = (column.len() - 1, top_digit(column.modulus()));
        column.part_mut(last..last + 1).add_scalar(error);
    }
    for (ring, n) in [(RINGS[0], 4), (RINGS[1], 7), (RINGS[0], 40)] {
        let setting = Setting::new(ring, n, 200);
        let Setting { shape, toy, seeded, .. } = &setting;
        let is_sent = |dealing: &Dealing| is_proven(setting.roster(), shape, seed(1), toy, dealing);
        let unseeded = (setting.committee.all() - *seeded).iter().last().unwrap();
        for fault in 0..13 {
            let mut has_struck = false;
            let dealing = setting.deal_with(seed(1), toy.book(0), &mut |step| {
                match (fault, step) {
                    (0, Step::Rows(0, rows)) | (1, Step::Rows(1, rows)) => {
                        nudge(rows.row_mut(0, 0))
                    }
                    (2, Step::Leaves(0, leaves)) | (3, Step::Leaves(1, leaves)) => {
                        // A leaf that nobody opens harms nobody.
                        leaves.iter_mut().step_by(50).for_each(|leaf| leaf.0[0] ^= 1)
                    }
                    (4, Step::Polynomials(all)) => {
                        nudge(all.seeded_mut(seeded.iter().last().unwrap()).unwrap()[X].view_mut())
                    }
                    (5, Step::Polynomials(all)) => nudge(all.secrets_mut().unwrap()[X].view_mut()),
                    (6, Step::Shares(dealer)) => {
                        nudge(dealer.delta_mut(unseeded).unwrap().remove(1))
                    }
                    (7..10, Step::Answers(answers)) => nudge(answers.views_mut().remove(fault - 7)),
                    (10, Step::Mixed(party, answers)) if party == n - 1 => {
                        nudge(answers.views_mut().remove(0))
                    }
                    (11, Step::Columns(party, bytes)) if party == n - 1 => bytes[0] ^= 1,
                    (12, Step::Columns(party, [.., last])) if party == n - 1 => *last ^= 1,
                    _ => return,
                }
                has_struck = true;
            });
            assert!(has_struck && !is_sent(&dealing), "fault {fault} among {n}");
        }

        let mut book = toy.book(0);
        nudge(book.first[1].view_mut());
        assert!(!is_sent(&setting.deal(book)));
        let honest = setting.deal(toy.book(0));
        for part in 0..3 {
            let mut dealing = honest.clone();
            let delta = dealing.deltas.get_mut(&unseeded).unwrap();
            let parts = [delta, &mut dealing.answers, &mut dealing.columns[n - 1]];
            *parts[part] = flipped(parts[part], 0);
            assert!(!is_sent(&dealing));
        }
    }
}

/// The column is wrong in the tree too, so only the answers at that very spot can tell.
#[test]
fn a_dealer_finds_one_false_column_of_any_party() {
    let setting = Setting::new(RINGS[0], 10, 20);
    let Setting { committee, shape, toy, .. } = &setting;
    let mut victims = BTreeSet::new();
    for trial in 0..40 {
        // About one of these is opened.
        let step = setting.sizes().spots / (committee.n * setting.sizes().queries);
        let spoilt = trial * step..(trial + 1) * step;
        let dealing = setting.deal_with(seed(1), toy.book(0), &mut |step| {
            if let Step::Rows(0, rows) = step {
                rows.spoil(spoilt.clone());
            }
        });
        let failed = committee.all() - setting.ackers(&dealing);
        assert_eq!(is_proven(setting.roster(), shape, seed(1), toy, &dealing), failed.is_empty());
        victims.extend(failed.iter().filter(|_| failed.len() == 1));
    }
    assert!(victims.len() > 4, "{victims:?}");
}
