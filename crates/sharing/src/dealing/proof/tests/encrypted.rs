//! Encrypted books: what honest ones give, and each way to forge one.

use super::*;
use crate::dealing::{Encoder, is_proven};
use tidewater_algebra::cipher::{self, Cipher, DEGREE, ENTRY, MODULUS, NOISE_BOUND, Randomness};
use tidewater_algebra::cipher::{Strips, Summary};

const PRIME: i128 = MODULUS.prime() as i128;
/// A book of this length has two parts of noise, and ends in filling.
const LONG: usize = 26_000;

impl Setting {
    fn encrypted(n: usize, len: usize) -> Self {
        let plain = Self::new([ENTRY; 2], n, len);
        let cipher = Cipher::new([1; 32], &plain.shape.columns);
        let proof = Some(Sizes::encrypted(n, &cipher.committed(&plain.toy.arrays)));
        let shape =
            Shape { columns: vec![cipher::KEY], proof, cipher: Some(cipher), ..plain.shape };
        Self { shape, ..plain }
    }

    fn cipher(&self) -> &Cipher {
        self.shape.cipher.as_ref().unwrap()
    }

    fn code(&self) -> Strips {
        self.shape.strips(self.committee).unwrap()
    }

    fn encoder(&self, dealing: &Dealing) -> Option<Encoder> {
        Encoder::new(&self.shape, self.committee, &dealing.header, &dealing.text)
    }

    fn strip(&self, dealing: &Dealing, party: Party, bytes: &[u8]) -> Option<Column> {
        dealing.header.accepts_strip(&self.shape, self.committee, party, bytes)
    }

    fn forge(&self, mut hook: impl FnMut(Step)) -> Dealing {
        self.deal_with(seed(1), self.toy.book(1), &mut hook)
    }
}

fn bump(column: &mut Column, at: usize, by: i128) {
    column.set(at, column.get(at) + column.modulus().scalar(by));
}

#[test]
fn any_strips_and_any_shares_of_the_key_give_the_rows_under_fresh_noise() {
    for (n, len) in [(4, 10), (7, LONG), (16, 5000), (25, 100)] {
        let setting = Setting::encrypted(n, len);
        let Setting { committee, shape, toy, .. } = &setting;
        let (book, code) = (toy.book(1), setting.code());
        let dealing = setting.deal(book.clone());
        assert_eq!(setting.ackers(&dealing), committee.all());
        assert!(is_proven(setting.roster(), shape, seed(1), toy, &dealing));
        assert!(
            tidewater_base::codec::encode(&dealing.header).len() <= shape.header_len(*committee)
        );

        let encoder = setting.encoder(&dealing).unwrap();
        let strip = |party| setting.strip(&dealing, party, &encoder.strip(party).unwrap()).unwrap();
        let strips = Vec::from_iter((0..n).map(strip));
        let last = Vec::from_iter(n - code.slots()..n);
        let first = Vec::from_iter(0..code.slots());
        let slots = code.interpolate(&last, &ring::views(&strips[last[0]..]), &first);

        let holders = Vec::from_iter(1..committee.t() + 2);
        let share = |party: &Party| setting.shares(&dealing, *party).unwrap().remove(0);
        let shares = Vec::from_iter(holders.iter().map(share));
        let key = ring::reconstruct(&holders, &ring::views(&shares));
        let rows = setting.cipher().unlock(code.join(&ring::views(&slots)), key.view());
        let mut noise = Column::concat(MODULUS, &rows);
        noise.sub(&Column::concat(ENTRY, &book.shared).raise(MODULUS));
        // The prover has the sampler's own key and noise, and has not left either out.
        let due = Digest::of("tidewater 1 key and noise", &seed(1)).0;
        let due = Randomness::new(setting.cipher(), due);
        assert!(key == due.key && noise.view() == due.noise.part(0..noise.len()));
    }
}

#[test]
fn noise_beyond_its_bound_gets_no_ack_in_any_part_or_digit() {
    let setting = Setting::encrypted(4, LONG);
    let last = setting.cipher().text().len - 1;
    for at in [0, 32_767, 32_768, last] {
        for size in [NOISE_BOUND as i128 + 1, -PRIME.pow(2), PRIME.pow(5)] {
            let dealing = setting.forge(|step| {
                if let Step::Randomness(own) = step {
                    own.noise.set(at, MODULUS.scalar(size));
                }
            });
            assert!(setting.encoder(&dealing).unwrap().is_named());
            assert!(setting.ackers(&dealing).is_empty(), "{size} at {at}");
        }
    }
}

/// It hides nothing less from anyone but its own filer, and cancels like any other.
#[test]
fn a_long_key_is_accepted() {
    let setting = Setting::encrypted(4, 10);
    let dealing = setting.forge(|step| {
        if let Step::Randomness(own) = step {
            own.key = random(9, &[cipher::KEY]).remove(0);
        }
    });
    assert_eq!(setting.ackers(&dealing), setting.committee.all());
}

#[test]
fn a_ciphertext_of_other_figures_or_under_another_key_gets_no_ack() {
    let setting = Setting::encrypted(7, LONG);
    let (cipher, top) = (setting.cipher(), PRIME.pow(5));
    for at in [0, LONG, cipher.text().len - 1] {
        let dealing = setting.forge(|step| {
            if let Step::Text(text) = step {
                bump(text, at, top);
            }
        });
        assert!(setting.ackers(&dealing).is_empty(), "another figure at {at}");
    }

    let mut error = Randomness { key: cipher::KEY.zeros(), noise: cipher.text().zeros() };
    bump(&mut error.key, DEGREE - 1, top);
    let rows = [setting.toy.narrow, setting.toy.wide].map(Extent::zeros);
    let encrypts_otherwise = setting.forge(|step| {
        if let Step::Text(text) = step {
            text.add(&cipher.encrypt(&error, &rows));
        }
    });
    assert!(setting.ackers(&encrypts_otherwise).is_empty());

    let shares_another = setting.forge(|step| {
        if let Step::Polynomials(polynomials) = step {
            polynomials.secrets_mut().unwrap()[0].add(&error.key);
        }
    });
    assert!(setting.shares(&shares_another, 0).is_some());
    assert!(setting.ackers(&shares_another).is_empty());
}

/// With the true checks its proof holds, so only the strip's own test stands in its way.
#[test]
fn a_false_strip_fails_although_the_header_names_it_and_no_carrier_takes_its_book() {
    let setting = Setting::encrypted(7, 5000);
    let mut named = Bytes::new();
    let dealing = setting.forge(|step| {
        if let Step::Strips(strips) = step {
            bump(&mut strips[5], 77, PRIME.pow(5));
            named = strips[5].clone().into_bytes();
        }
    });
    assert_eq!(setting.ackers(&dealing), setting.committee.all());
    assert!(setting.strip(&dealing, 5, &named).is_none());
    let encoder = setting.encoder(&dealing).unwrap();
    assert!(!encoder.is_named() && encoder.strip(5).is_none());
    let another = encoder.strip(4).unwrap();
    assert!(setting.strip(&dealing, 4, &another).is_some());
    for (party, bytes) in [(5, &another[..]), (7, &another), (4, &another[1..]), (4, &[])] {
        assert!(setting.strip(&dealing, party, bytes).is_none());
    }
}

/// No member would ack it and none could complain, so it would keep its carrier's place for good.
#[test]
fn no_carrier_takes_a_ciphertext_whose_checks_are_not_its_own() {
    let setting = Setting::encrypted(7, 10);
    let dealing = setting.forge(|step| {
        if let Step::Checks(checks) = step {
            bump(checks, 3, 1);
        }
    });
    assert!(setting.encoder(&dealing).is_none());
    assert!(!is_proven(setting.roster(), &setting.shape, seed(1), &setting.toy, &dealing));
}

/// An error that a summary's checks miss. It is p^5 times a vector that they take to zero modulo p.
fn missed_by(summary: &Summary, strip: Extent) -> Column {
    let unit = |at: usize| {
        let mut unit = strip.zeros();
        bump(&mut unit, at, PRIME.pow(5));
        unit
    };
    let digit = |checks: &Column, form: usize| checks.get(form).digit(5) as i128;
    let forms = summary.check(unit(0).view()).len();
    let mut errors = Vec::from_iter((0..=forms).map(unit));
    for form in 0..forms {
        let value = |error: &Column| MODULUS.scalar(digit(&summary.check(error.view()), form));
        let pivot = errors.pop().unwrap();
        for error in &mut errors {
            let own = value(error);
            error.scale(value(&pivot));
            error.add_scaled(&pivot, -own);
        }
    }
    errors.remove(0)
}

/// The cheat learns the weights from an honest dealing with the same first tree.
#[test]
fn a_strip_cannot_be_fitted_to_the_summary() {
    let setting = Setting::encrypted(7, 10);
    let honest = setting.forge(|_| ());
    let known = honest.header.text_challenge(&setting.shape, setting.committee, setting.cipher());
    let error = missed_by(&known.summary, setting.code().extent());
    assert!(!error.is_zero() && known.summary.check(error.view()).is_zero());
    let mut named = Bytes::new();
    let cheat = setting.forge(|step| {
        if let Step::Strips(strips) = step {
            strips[5].add(&error);
            named = strips[5].clone().into_bytes();
        }
    });
    assert_eq!(cheat.header.first_root(), honest.header.first_root());
    assert!(setting.strip(&cheat, 5, &named).is_none());
}

/// The coalition guesses the key, and takes its part off the checks. Only the nonce differs between samples.
#[test]
fn t_parties_shares_of_the_key_and_its_checks_are_uniform_whatever_the_key() {
    let setting = Setting::encrypted(7, 10);
    let unseeded = setting.committee.all() - setting.seeded;
    let guess = Randomness::new(setting.cipher(), seed("guess")).key;
    let deal = |sample| {
        setting.deal_with(seed(sample), setting.toy.book(0), &mut |step| {
            if let Step::Randomness(own) = step {
                own.key = guess.clone();
            }
        })
    };
    let mut dealings = std::collections::BTreeMap::new();
    let mut is_uniform = |count| {
        crate::tests::has_full_rank(|sample| {
            let dealing = &*dealings.entry(sample).or_insert_with(|| deal(sample));
            let share = |party| setting.shares(dealing, party).unwrap()[0].part(0..1).to_column();
            let mut view = Vec::from_iter(unseeded.iter().take(count).map(share));
            let mut link = dealing.header.link(&setting.shape, setting.committee);
            link.values.sub(&link.forms.apply(&[guess.view()]));
            view.push(link.values);
            view
        })
    };
    assert!(is_uniform(2) && !is_uniform(3));
}

#[test]
fn the_code_suits_every_committee() {
    let cipher = Cipher::new([1; 32], &[Extent { modulus: ENTRY, len: 1 }]);
    for n in 4..=tidewater_base::MAX_PARTIES {
        let slots = Strips::new(n, &cipher).slots();
        let shifts = ((n + 101) as f64 / (PRIME as f64).log2()).ceil() as usize;
        assert!(slots <= Committee { n }.t() + 1 && slots * shifts <= 512, "{n}");
    }
    assert_eq!(Strips::new(100, &cipher).slots(), 32);
}
