//! Cheats, and the order of the hashes that stops them.

use super::{BIT, Book, MIXED, RINGS, SQUARE, Setting, WIDE, X};
use crate::dealing::proof::{slip, tests_of};
use crate::dealing::{Dealing, Header, Step};
use crate::tests::{random_bytes, rank, seed, top_digit};
use bytes::Bytes;
use std::collections::BTreeSet;
use tidewater_algebra::cipher::{Cipher, ENTRY};
use tidewater_algebra::proof::{Code, Mixes, Rows};
use tidewater_algebra::ring::{self, Column, Joined, Modulus};
use tidewater_base::{Digest, Party, PartySet, codec};

/// Adds 1 to the top digit of the last entry.
fn nudge(column: &mut Column) {
    let last = column.len() - 1;
    column.set(last, column.get(last) + top_digit(column.modulus()));
}

#[test]
fn a_false_claim_gets_no_ack() {
    for (ring, len) in RINGS.into_iter().flat_map(|ring| [(ring, 1), (ring, 1000)]) {
        let setting = Setting::new(ring, 7, len);
        let lies: [fn(&mut Book); 4] = [
            |book| nudge(&mut book.first[BIT]),
            |book| nudge(&mut book.first[MIXED]),
            |book| book.error = top_digit(book.error.modulus()),
            // Only the linear relation can tell.
            |book| book.first[WIDE].negate(),
        ];
        for lie in lies {
            let mut book = setting.toy.book(0);
            lie(&mut book);
            assert!(setting.ackers(&setting.deal(book)).is_empty());
        }
    }
}

#[test]
fn shares_of_other_figures_than_were_proven_get_no_ack() {
    for (ring, len) in [(RINGS[0], 10), (RINGS[0], 2999), (RINGS[1], 10)] {
        let setting = Setting::new(ring, 7, len);
        let honest = setting.toy.book(0);
        let mut books = vec![Book { shared: setting.toy.book(1).shared, ..honest.clone() }];
        for (column, figures) in honest.shared.iter().enumerate() {
            let thirds = (0..figures.len()).step_by(figures.len().div_ceil(3));
            for at in thirds.chain([figures.len() - 1]) {
                let mut book = honest.clone();
                book.shared[column].set(at, figures.get(at) + top_digit(figures.modulus()));
                books.push(book);
            }
        }
        // Errors in two entries, and in two precisions, must not cancel.
        for (column, at) in [(0, len.div_ceil(3)), (1, 0)] {
            let mut book = honest.clone();
            book.shared[X].part_mut(0..1).add_scalar(top_digit(ring[0]));
            book.shared[column].part_mut(at..at + 1).add_scalar(-top_digit(ring[column]));
            books.push(book);
        }
        for book in books {
            let dealing = setting.deal(book);
            assert!(setting.shares(&dealing, 0).is_some() && setting.ackers(&dealing).is_empty());
        }
    }
}

#[test]
fn each_challenge_depends_on_all_that_comes_before_it() {
    let setting = Setting::new(RINGS[0], 7, 10);
    let honest = setting.deal(setting.toy.book(0)).header;
    let other = setting.deal_with(seed(2), setting.toy.book(0), &mut |_| ()).header;
    // For the second tree, the check of the shares, the weights and mixes, and the spots.
    let challenges = |header: &Header, shape| {
        let weights = header.weights_seed(shape);
        [
            header.after_first_tree(shape),
            header.check_seed(shape, 0, &header.sections[0].deltas),
            weights,
            header.spots_seed(weights),
        ]
    };
    let before = challenges(&honest, &setting.shape);
    let kept = |after: [[u8; 32]; 4]| [0, 1, 2, 3].map(|nth| after[nth] == before[nth]);
    type Change = fn(&mut Header, Header);
    let changes: [(usize, Change); 8] = [
        (0, |header, _| header.seeded = PartySet::default()),
        (0, |header, other| header.ephemeral = other.ephemeral),
        (0, |header, other| header.roots[0] = other.roots[0]),
        (1, |header, other| header.roots[1] = other.roots[1]),
        (1, |header, other| header.sections[0].deltas[4] = other.sections[0].deltas[4]),
        (2, |header, other| header.sections[0].checks = other.sections[0].checks.clone()),
        (3, |header, other| header.answers[6] = other.answers[6]),
        (4, |header, other| header.columns[6] = other.columns[6]),
    ];
    for (earlier, change) in changes {
        let mut header = honest.clone();
        change(&mut header, other.clone());
        assert_eq!(
            kept(challenges(&header, &setting.shape)),
            [0, 1, 2, 3].map(|nth| nth < earlier)
        );
        assert_ne!(header.digest(), honest.digest());
    }
    let mut shapes = [(); 3].map(|()| setting.shape.clone());
    shapes[0].cipher = Some(Cipher::new([0; 32], &[ring::Extent { modulus: ENTRY, len: 1 }]));
    shapes[1].context = Digest(seed(2));
    shapes[2].proof.as_mut().unwrap().queries += 1;
    shapes.iter().for_each(|shape| assert_eq!(kept(challenges(&honest, shape)), [false; 4]));
}

#[test]
fn each_of_a_partys_answers_is_tested() {
    for (ring, n) in [(RINGS[0], 4), (RINGS[1], 4), (RINGS[0], 100)] {
        let setting = Setting::new(ring, n, 10);
        let Setting { committee, shape, toy, .. } = &setting;
        let dealing = setting.deal(toy.book(0));
        let sizes = setting.sizes();
        let slip = setting.slip(&dealing, 1).unwrap();
        let counts = [sizes.mixes + 1, sizes.mixes, sizes.mixes];
        for (test, mix) in (0..3).flat_map(|test| (0..counts[test]).map(move |mix| (test, mix))) {
            let mut answers = sizes.read_mixed(&slip[..sizes.mixed_len()]).unwrap();
            // The coefficient of X is no part of the sum over the places.
            let at = answers.extents()[test].len / counts[test] * mix + 1;
            answers.views_mut()[test].part_mut(at..at + 1).add_scalar(top_digit(ring[1]));
            let slip = [answers.as_bytes(), &dealing.columns[1]].concat();
            assert!(!setting.key(&dealing, 1).accepts(
                *committee,
                shape,
                &dealing.header,
                toy,
                &slip
            ));
        }
    }
}

/// The odds count on each party and each group of spots for a luck of its own.
#[test]
fn no_two_parties_have_one_mix_and_no_two_groups_one_blend() {
    let setting = Setting::new(RINGS[0], 4, 10);
    let Setting { committee, shape, toy, .. } = &setting;
    let dealing = setting.deal(toy.book(0));
    let (header, sizes) = (&dealing.header, setting.sizes());
    assert_eq!(BTreeSet::from_iter(&header.answers).len(), 4);
    let spots_seed = header.spots_seed(header.weights_seed(shape));
    let seeds = [(spots_seed, 1), (spots_seed, 2), (seed(0), 1)]
        .map(|(seed, party)| slip::blends_seed(seed, party));
    assert_eq!(BTreeSet::from(seeds).len(), 3);

    // Errors in two answers, which cancel in the first group's blend.
    let blend =
        ring::Draws::new(seeds[0]).column(sizes.top().base(), sizes.mixes).widen(sizes.top());
    let slip = setting.slip(&dealing, 1).unwrap();
    let mut answers = sizes.read_mixed(&slip[..sizes.mixed_len()]).unwrap();
    let len = sizes.coefficients() + sizes.width;
    for (at, error) in [(1, blend.get(1)), (len + 1, -blend.get(0))] {
        answers.views_mut()[2].part_mut(at..at + 1).add_scalar(error);
    }
    let slip = [answers.as_bytes(), &dealing.columns[1]].concat();
    assert!(!setting.key(&dealing, 1).accepts(*committee, shape, header, toy, &slip));
}

/// A part of the code that no spot reaches could be false at no risk.
#[test]
fn spots_are_drawn_one_by_one_from_all_of_the_code() {
    let setting = Setting::new(RINGS[0], 100, 10);
    let sizes = setting.sizes();
    let spots = Vec::from_iter((0..100).flat_map(|party| slip::spots(sizes, seed(0), party)));
    assert!(10 * BTreeSet::from_iter(&spots).len() > 9 * spots.len());
    for quarter in 0..4 {
        let count = spots.iter().filter(|&&spot| 4 * spot / sizes.spots == quarter).count();
        assert!(count.abs_diff(spots.len() / 4) < spots.len() / 16, "{count}");
    }
}

/// A row outside that test could have any values, and so fit any answer to the others.
#[test]
fn the_codes_test_reads_every_row_of_both_trees_at_every_spot() {
    let setting = Setting::new(RINGS[0], 100, 2000);
    let (Setting { committee, shape, toy, .. }, sizes) = (&setting, setting.sizes());
    let dealing = setting.deal(toy.book(0));
    let (header, key) = (&dealing.header, setting.key(&dealing, 1));
    let (tests, seed) = (tests_of(header, shape, *committee, toy), header.weights_seed(shape));
    let mixes = Mixes::new(sizes, seed, 1);
    let answers = mixes.apply(&sizes.read_answers(&dealing.answers).unwrap());
    let open =
        || slip::open(sizes, header, header.spots_seed(seed), &key, &dealing.columns[1]).unwrap();
    assert!(tests.pass_code(&mixes, &answers, &open()));
    for (tree, tables) in sizes.tables.iter().enumerate() {
        for (table, extent) in tables.iter().enumerate() {
            for row in 0..extent.len {
                let mut opened = open();
                let mut values =
                    opened[row % sizes.queries].columns[tree].views_mut().remove(table);
                values.part_mut(row..row + 1).add_scalar(top_digit(extent.modulus));
                assert!(!tests.pass_code(&mixes, &answers, &opened), "{tree} {table} {row}");
            }
        }
    }
}

/// A dealer of a book whose `SUM` is false. Its linear answers then add up wrongly.
struct Forger {
    setting: Setting,
    book: Book,
    /// With the true answers.
    plain: Dealing,
}

impl Forger {
    fn new() -> Self {
        Self::of(Setting::new(RINGS[0], 4, 10))
    }

    fn of(setting: Setting) -> Self {
        let book = Book { error: RINGS[0][0].one(), ..setting.toy.book(0) };
        Self { plain: setting.deal(book.clone()), book, setting }
    }

    /// A party's answers, with a multiple of `change` added to each linear one so that it adds up.
    fn bent(&self, party: Party, change: &Column) -> Joined {
        let Self { setting, plain, .. } = self;
        let sizes = setting.sizes();
        let tests = tests_of(&plain.header, &setting.shape, setting.committee, &setting.toy);
        let mixes = Mixes::new(sizes, plain.header.weights_seed(&setting.shape), party);
        let mixed = mixes.apply(&sizes.read_answers(&plain.answers).unwrap());
        let total = |answer: ring::ColumnView| {
            let terms = (0..answer.len()).step_by(sizes.width).map(|at| answer.get(at));
            terms.fold(sizes.top().zero(), |sum, term| sum + term)
                * sizes.top().unsigned(sizes.width as u128)
        };
        let mut columns = mixed.to_columns();
        let answers = columns[2].chunks(columns[2].len() / sizes.mixes);
        let bend = |(answer, wanted): (ring::ColumnView, ring::Scalar)| {
            let mut bent = change.clone();
            bent.scale((wanted - total(answer)) * total(change.view()).inverse().unwrap());
            bent.part_mut(0..answer.len()).add(answer);
            bent
        };
        let bent = Vec::from_iter(answers.into_iter().zip(tests.totals(&mixes)).map(bend));
        columns[2] = Column::concat(sizes.top(), &bent);
        Joined::of(&columns)
    }

    /// A polynomial with `len` coefficients that is zero at these spots.
    fn vanishing(&self, spots: &[usize], len: usize) -> Column {
        let sizes = self.setting.sizes();
        let code = Code::new(sizes.top(), sizes.width);
        let mut product = Column::zeros(sizes.top(), len);
        product.set(0, sizes.top().one());
        for &spot in spots {
            let lower = product.part(0..len - 1).to_column();
            product.scale(-code.power(code.spot(spot), 1));
            product.part_mut(1..len).add(&lower);
        }
        product
    }

    /// Whether the answers pass at the spots that the party has in the plain dealing.
    fn passes_at_known_spots(&self, party: Party, answers: &Joined) -> bool {
        let Self { setting, plain, .. } = self;
        let slip = [answers.as_bytes(), &plain.columns[party]].concat();
        let key = setting.key(plain, party);
        key.accepts(setting.committee, &setting.shape, &plain.header, &setting.toy, &slip)
    }

    fn known_spots(&self, party: Party) -> Vec<usize> {
        let header = &self.plain.header;
        slip::spots(
            self.setting.sizes(),
            header.spots_seed(header.weights_seed(&self.setting.shape)),
            party,
        )
    }
}

#[test]
fn a_forger_passes_at_spots_that_it_knows_and_fails_at_the_true_ones() {
    let forger = Forger::new();
    let setting = &forger.setting;
    let len = setting.sizes().coefficients() + setting.sizes().width;
    let bent = |party| forger.bent(party, &forger.vanishing(&forger.known_spots(party), len));
    assert!(setting.ackers(&forger.plain).is_empty());
    let forged = setting.deal_with(seed(1), forger.book.clone(), &mut |step| {
        if let Step::Mixed(party, answers) = step {
            *answers = bent(party);
        }
    });
    for party in 0..4 {
        assert!(forger.passes_at_known_spots(party, &bent(party)));
        let slip = |dealing: &Dealing| [bent(party).as_bytes(), &dealing.columns[party]].concat();
        assert!(forged.header.names_slip(&setting.shape, setting.committee, party, &slip(&forged)));
        assert!(!setting.accepts(&forged, party, &slip(&forged)));
        assert!(!setting.accepts(&forger.plain, party, &slip(&forger.plain)));
    }
}

#[test]
fn a_linear_answer_must_be_right_at_each_of_its_spots() {
    let forger = Forger::new();
    let sizes = forger.setting.sizes();
    let len = sizes.coefficients() + sizes.width;
    let (spots, (groups, each)) = (forger.known_spots(0), sizes.linear_spots());
    for missed in &spots[..groups * each] {
        let others = Vec::from_iter(spots.iter().copied().filter(|spot| spot != missed));
        assert!(!forger.passes_at_known_spots(0, &forger.bent(0, &forger.vanishing(&others, len))));
    }
}

/// The linear test takes fewer spots, and counts on these two for the rest.
#[test]
fn the_other_answers_must_be_right_at_every_spot() {
    let mut forger = Forger::new();
    forger.plain = forger.setting.deal(forger.setting.toy.book(0));
    let (sizes, spots) = (forger.setting.sizes(), forger.known_spots(0));
    let slip = forger.setting.slip(&forger.plain, 0).unwrap();
    let passes = |test: usize, right: &[usize]| {
        let mut answers = sizes.read_mixed(&slip[..sizes.mixed_len()]).unwrap();
        let error = forger.vanishing(right, sizes.coefficients());
        answers.views_mut()[test].part_mut(0..error.len()).add(&error);
        forger.passes_at_known_spots(0, &answers)
    };
    for test in [0, 1] {
        assert!(passes(test, &spots));
        for missed in &spots {
            assert!(!passes(
                test,
                &Vec::from_iter(spots.iter().copied().filter(|it| it != missed))
            ));
        }
    }
}

/// With one spot each, luck is common. A forger gets just the share of the code that its answers can fit.
#[test]
fn single_spots_pass_a_false_book_as_often_as_the_odds_say_and_never_for_a_quorum() {
    let mut setting = Setting::new(RINGS[0], 100, 10);
    setting.shape.proof.as_mut().unwrap().queries = 1;
    let forger = Forger::of(setting);
    let (setting, sizes) = (&forger.setting, forger.setting.sizes());
    let len = sizes.coefficients() + sizes.width;
    // Each try fits another part of the code, so a party is lucky once in all of them, on average.
    let mut lucky = Vec::new();
    for fitted in Vec::from_iter(0..sizes.spots).chunks(len - 1) {
        let change = forger.vanishing(fitted, len);
        let bent = Vec::from_iter((0..100).map(|party| forger.bent(party, &change)));
        let forged = setting.deal_with(seed(1), forger.book.clone(), &mut |step| {
            if let Step::Mixed(party, answers) = step {
                *answers = bent[party].clone();
            }
        });
        let slip = |party: Party| [bent[party].as_bytes(), &forged.columns[party]].concat();
        lucky.push((0..100).filter(|&party| setting.accepts(&forged, party, &slip(party))).count());
    }
    assert!((60..140).contains(&lucky.iter().sum::<usize>()), "{lucky:?}");
    assert!(lucky.iter().all(|&count| count < 50), "{lucky:?}");
}

/// A lie hides from one set of weights once in p. It must have that luck anew for each base and each mix.
#[test]
fn no_base_or_mix_of_any_test_follows_from_the_others() {
    let setting = Setting::new([Modulus::ring(1); 2], 4, 6000);
    let (Setting { committee, shape, toy, .. }, sizes) = (&setting, setting.sizes());
    let header = setting.deal(toy.book(0)).header;
    let tests = tests_of(&header, shape, *committee, toy);
    let mixes = Mixes::new(sizes, header.weights_seed(shape), 1);
    // For the bases and then the mixes of each test, the lowest coefficient of each answer.
    let answers = |changed: Option<usize>| {
        let draws = &mut ring::Draws::new(seed(0));
        let mut first = Rows::first(sizes, toy.book(0).first, draws);
        if let Some(row) = changed {
            first.row_mut(0, row).part_mut(0..1).add_scalar(sizes.top().one());
        }
        let second = vec![Column::zeros(sizes.top(), 1)];
        let bases =
            tests.answer(&[first, Rows::second(sizes, second, sizes.link.zeros().view(), draws)]);
        let counts = [[8; 3], [sizes.mixes + 1, sizes.mixes, sizes.mixes]].concat();
        let lowest = |(all, count): (&Column, usize)| {
            all.gather(&Vec::from_iter((0..all.len()).step_by(all.len() / count)))
        };
        let both = [bases.to_columns(), mixes.apply(&bases).to_columns()].concat();
        Vec::from_iter(both.iter().zip(counts).map(lowest))
    };
    let changed = Vec::from_iter((0..sizes.tables[0][0].len).map(Some).map(answers));
    for (nth, plain) in answers(None).into_iter().enumerate() {
        let weights = changed.iter().map(|answers| {
            let mut weights = answers[nth].clone();
            weights.sub(&plain);
            weights
        });
        assert!(plain.len() > 5 && rank(weights.collect()) == plain.len(), "{nth}");
    }
}

/// With enough coefficients, an answer could add up and still be right at every spot.
#[test]
fn an_answer_with_one_more_coefficient_is_refused() {
    let forger = Forger::new();
    let len = forger.setting.sizes().coefficients() + forger.setting.sizes().width;
    let passes = |len| {
        let answers = forger.bent(0, &forger.vanishing(&forger.known_spots(0), len));
        forger.passes_at_known_spots(0, &answers)
    };
    assert!(passes(len) && !passes(len + 1));
}

/// The false row is `BIT`'s, which is in no claim here. So only the code's test can tell.
#[test]
fn a_tree_that_is_far_from_the_code_gets_no_ack() {
    let mut setting = Setting::new(RINGS[0], 7, 10);
    setting.toy.products.retain(|claim| claim.result.terms[0].0 == SQUARE);
    let dealing = setting.deal_with(seed(1), setting.toy.book(0), &mut |step| {
        if let Step::Rows(0, rows) = step {
            rows.spoil(0..setting.sizes().spots / 2);
        }
    });
    assert!(setting.ackers(&dealing).is_empty());
}

#[test]
fn a_changed_slip_or_header_is_refused() {
    let setting = Setting::new(RINGS[0], 4, 10);
    let Setting { committee, shape, toy, .. } = &setting;
    let dealing = setting.deal(toy.book(0));
    let slip = setting.slip(&dealing, 1).unwrap();
    let changed = (0..slip.len()).step_by(slip.len() / 150).map(|at| {
        let mut slip = slip.to_vec();
        slip[at] ^= 4;
        slip
    });
    let junk = [0, 1, slip.len() - 1, slip.len(), slip.len() + 10].map(|len| random_bytes(0, len));
    let longer = [&slip[..], &[0; 10]].concat();
    let key = setting.key(&dealing, 1);
    for slip in
        changed.chain(junk).chain([longer]).map(Bytes::from).chain(setting.slip(&dealing, 2))
    {
        assert!(!dealing.header.names_slip(shape, *committee, 1, &slip));
        assert!(!key.accepts(*committee, shape, &dealing.header, toy, &slip));
    }

    let slips = Vec::from_iter((0..4).map(|party| setting.slip(&dealing, party).unwrap()));
    let encoded = codec::encode(&dealing.header);
    let mut headers = Vec::from_iter((0..encoded.len()).step_by(7).filter_map(|at| {
        let mut encoded = encoded.clone();
        encoded[at] ^= 1;
        codec::decode::<Header>(&encoded).filter(|header| header.proof == dealing.header.proof)
    }));
    for list in 0..3 {
        let mut header = dealing.header.clone();
        [&mut header.roots, &mut header.answers, &mut header.columns][list].pop();
        assert!(!header.is_well_formed(setting.roster(), shape));
        headers.push(header);
    }
    for header in headers {
        let dealing = Dealing { header, ..dealing.clone() };
        assert!(!(0..4).all(|party| setting.accepts(&dealing, party, &slips[party])));
    }
}
