//! A king's decoding of its answers, which lie on polynomials of degree 2t.
//!
//! With s parties silent it corrects e wrong answers if 2e + s <= t. Past that it may find nothing,
//! or a wrong polynomial, so nothing here is a proof: the check decides, and an audit accuses.
//!
//! Only 2t+1 parties need to send their answers. The digests of the others confirm them.

use crate::decode::interpolate;
use rayon::prelude::*;
use std::{collections::BTreeMap, sync::Arc};
use tidewater_algebra::ring::{self, Column, Extent, Forms, Joined, locate_errors};
use tidewater_base::{Committee, Digest, Party, PartySet, Seed};

/// A wrong answer is taken for a right one with a chance of about 2 to the minus this.
const FINGERPRINT_BITS: usize = 40;

/// The digest that a party may give in place of its encoded answer.
pub fn answer_digest(answer: &[u8]) -> Digest {
    Digest::of_bytes("tidewater 1 answer", answer)
}

/// What the answers so far come to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// Fewer than 2t+1 have come whole.
    Short,
    /// The answers that came whole are near no polynomial, so one of them is a lie.
    Foul,
    /// The answers are near one polynomial.
    Near {
        /// 2t+1 senders whose answers lie on it.
        basis: PartySet,
        /// The senders of answers and digests that do not.
        dissenters: PartySet,
        /// By how many the other senders that agree outnumber those. It takes more liars than this
        /// to make a wrong polynomial look so good. Digests are tried only until it is over t/2.
        lead: isize,
    },
}

/// The answers to one question.
pub struct Tally {
    committee: Committee,
    extents: Arc<[Extent]>,
    forms: Forms,
    /// Each answer, with its fingerprint once that is needed.
    answers: BTreeMap<Party, (Joined, Option<Column>)>,
    digests: BTreeMap<Party, Digest>,
    /// The 2t+1 senders through whose answers digests are tried.
    basis: PartySet,
    /// The digests that were compared with that polynomial, and whether they matched.
    tried: BTreeMap<Party, bool>,
}

impl Tally {
    /// For answers with these columns. No sender may know `private_seed`.
    pub fn new(committee: Committee, extents: Vec<Extent>, private_seed: Seed) -> Self {
        let forms = Forms::new(
            private_seed.expose(),
            extents[0].modulus.repetitions(FINGERPRINT_BITS),
            &extents,
        );
        Self {
            committee,
            extents: extents.into(),
            forms,
            answers: BTreeMap::new(),
            digests: BTreeMap::new(),
            basis: PartySet::default(),
            tried: BTreeMap::new(),
        }
    }

    /// Takes a sender's first encoded answer, and says whether it has the right length.
    pub fn add(&mut self, from: Party, encoded: &[u8]) -> bool {
        let Some(answer) = Joined::from_bytes(self.extents.clone(), encoded) else { return false };
        self.answers.entry(from).or_insert((answer, None));
        true
    }

    /// Takes a sender's first [`answer_digest`].
    pub fn add_digest(&mut self, from: Party, digest: Digest) {
        self.digests.entry(from).or_insert(digest);
    }

    /// The answers that came whole.
    pub fn answers(&self) -> impl Iterator<Item = (Party, &Joined)> {
        self.answers.iter().map(|(party, (answer, _))| (*party, answer))
    }

    /// The senders of whole answers.
    pub fn whole(&self) -> PartySet {
        self.answers.keys().copied().collect()
    }

    /// The senders of answers or digests.
    pub fn heard(&self) -> PartySet {
        self.whole() | self.digests.keys().copied().collect()
    }

    /// Decodes what these senders have said.
    pub fn find(&mut self, among: PartySet) -> Finding {
        let needed = 2 * self.committee.t() + 1;
        let senders = self.whole() & among;
        if senders.len() < needed {
            return Finding::Short;
        }
        let Some(wrong) = self.locate(senders) else { return Finding::Foul };
        let sound = senders - wrong;
        // While the basis stays sound it gives the same polynomial, so what was tried still holds.
        if !self.basis.is_subset(sound) || self.basis.is_empty() {
            self.basis = sound.iter().take(needed).collect();
            self.tried.clear();
        }
        loop {
            let tried = self.tried.iter().filter(|(party, _)| (among - senders).contains(**party));
            let mut agreeing = sound;
            let mut dissenters = wrong;
            for (&party, &matched) in tried {
                if matched {
                    agreeing.insert(party);
                } else {
                    dissenters.insert(party);
                }
            }
            // Any 2t+1 answers lie on some polynomial, so only the agreement beyond them is
            // evidence.
            let lead = (agreeing.len() - needed) as isize - dissenters.len() as isize;
            let untried = (self.heard() & among) - agreeing - dissenters;
            // Each digest that matches adds one to the lead, so at least so many more must be
            // tried.
            let wanted = (self.committee.t() as isize / 2 + 1 - lead).max(0) as usize;
            if untried.is_empty() || wanted == 0 {
                return Finding::Near { basis: self.basis, dissenters, lead };
            }
            self.try_digests(untried.iter().take(wanted).collect());
        }
    }

    /// The secrets of the polynomials through these senders' answers.
    pub fn secrets(&self, basis: PartySet) -> Joined {
        self.evaluate(basis, &[0]).swap_remove(0)
    }

    /// The senders whose answers miss the polynomial that the others lie on, if there is one.
    fn locate(&mut self, senders: PartySet) -> Option<PartySet> {
        let degree = 2 * self.committee.t();
        // So few answers always lie on a polynomial, and need no fingerprints.
        if senders.len() == degree + 1 {
            return Some(PartySet::default());
        }
        let forms = &self.forms;
        let fresh = self.answers.values_mut().filter(|(_, taken)| taken.is_none());
        (fresh.collect::<Vec<_>>().into_par_iter())
            .with_min_len(crate::rows_per_task(ring::bytes(&self.extents)))
            .for_each(|(answer, taken)| *taken = Some(forms.apply(&answer.views())));
        let parties: Vec<_> = senders.iter().collect();
        let taken = ring::views(parties.iter().filter_map(|party| self.answers[party].1.as_ref()));
        let errors = locate_errors(&crate::points(senders.iter()), &taken, degree)?;
        Some(errors.into_iter().map(|position| parties[position]).collect())
    }

    fn try_digests(&mut self, senders: Vec<Party>) {
        let answers = self.evaluate(self.basis, &crate::points(senders.iter().copied()));
        let matches = |(party, answer): (Party, Joined)| {
            (party, self.digests[&party] == answer_digest(answer.as_bytes()))
        };
        let found: Vec<_> = senders.into_par_iter().zip(answers).map(matches).collect();
        self.tried.extend(found);
    }

    fn evaluate(&self, basis: PartySet, at: &[usize]) -> Vec<Joined> {
        let answers: Vec<_> = basis.iter().map(|party| &self.answers[&party].0).collect();
        interpolate(&crate::points(basis.iter()), &answers, at)
    }
}
