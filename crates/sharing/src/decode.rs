//! Robust decoding of one vector for each sender, where the honest vectors lie on polynomials of
//! degree t.
//!
//! A decoding is accepted only when 2t+1 senders agree with it: t+1 of them are honest, and those
//! fix the polynomials. Errors are located on private random combinations of each vector, its
//! *fingerprint*, so the long vectors only ever meet erasures.

use rayon::prelude::*;
use tidewater_algebra::{Field, as_bytes, fingerprints, lagrange, locate_errors, point};
use tidewater_base::{Committee, Digest, Party, PartySet};

/// A wrong vector has the right fingerprint with probability about 2 to the minus this.
const FINGERPRINT_BITS: u32 = 120;

/// The digest that a sender may give in place of `values`.
pub fn digest<F: Field>(values: &[F]) -> Digest {
    Digest::of_bytes("tidewater 1 row", as_bytes(values))
}

/// What a sender has said. Only its first digest and its first vector count.
#[derive(Clone)]
enum Answer<F> {
    Silent,
    Digest(Digest),
    /// The fingerprint is empty until it is needed.
    Data {
        values: Vec<F>,
        fingerprint: Vec<F>,
    },
    /// A vector of the wrong length, or one that came after the decoding was accepted.
    Spent,
}

/// Polynomials through some of the vectors, which may or may not be the honest ones.
#[derive(Default)]
struct Candidate<F> {
    /// t+1 senders whose vectors define it.
    basis: Vec<Party>,
    /// The fingerprint that it gives each party. This identifies it.
    fingerprints: Vec<Vec<F>>,
    /// Senders whose digests do not match it.
    refuted: PartySet,
}

/// Collects answers until 2t+1 agree. It holds at most one vector for each sender.
pub struct Decoder<F> {
    committee: Committee,
    len: usize,
    seed: [u8; 32],
    answers: Vec<Answer<F>>,
    candidate: Candidate<F>,
    /// Whether an answer has come since the last try.
    news: bool,
    accepted: bool,
    liars: PartySet,
}

impl<F: Field> Decoder<F> {
    /// A decoder for vectors of `len` elements. No sender may know `private_seed`.
    pub fn new(committee: Committee, len: usize, private_seed: [u8; 32]) -> Self {
        Self {
            committee,
            len,
            seed: private_seed,
            answers: vec![Answer::Silent; committee.n],
            candidate: Candidate::default(),
            news: false,
            accepted: false,
            liars: PartySet::default(),
        }
    }

    /// Takes a sender's vector, in place of any digest. One that comes after the decoding is
    /// checked for a lie and dropped.
    pub fn add(&mut self, from: Party, values: Vec<F>) {
        if !self.wants_data(from) {
            return;
        }
        if values.len() != self.len {
            self.reject(from);
        } else if self.accepted {
            self.answers[from] = Answer::Spent;
            if fingerprint(self.seed, &values) != self.candidate.fingerprints[from] {
                self.liars.insert(from);
            }
        } else {
            self.answers[from] = Answer::Data { values, fingerprint: Vec::new() };
            self.news = true;
        }
    }

    /// Takes the [`digest`] of a sender's vector.
    pub fn add_digest(&mut self, from: Party, digest: Digest) {
        if let Some(answer @ Answer::Silent) = self.answers.get_mut(from) {
            *answer = Answer::Digest(digest);
            self.news = true;
        }
    }

    /// The polynomials' values at each point of `at`, once 2t+1 senders agree. A failing call costs
    /// nothing unless an answer has come since the last.
    pub fn decode(&mut self, at: &[F]) -> Option<Vec<Vec<F>>> {
        self.settle().then(|| {
            let mut rows: Vec<_> = at.iter().map(|_| crate::zeros(self.len)).collect();
            self.evaluate(at, rows.iter_mut().map(Vec::as_mut_slice).collect());
            rows
        })
    }

    /// Senders that are proven to have lied. Digests that the decoding did not need go unchecked.
    pub fn liars(&self) -> PartySet {
        self.liars
    }

    /// The number of senders that gave a vector or a digest.
    pub fn answered(&self) -> usize {
        self.answers.iter().filter(|answer| !matches!(answer, Answer::Silent)).count()
    }

    /// Whether the sender's vector is known, so that asking for it is pointless.
    pub fn has_data(&self, party: Party) -> bool {
        matches!(self.answers.get(party), Some(Answer::Data { .. } | Answer::Spent))
    }

    pub(crate) fn wants_data(&self, party: Party) -> bool {
        party < self.committee.n && !self.has_data(party)
    }

    /// Marks a member whose vector is malformed.
    pub(crate) fn reject(&mut self, party: Party) {
        self.answers[party] = Answer::Spent;
        self.liars.insert(party);
    }

    /// Whether 2t+1 senders have answered, and trying their answers gave no decoding.
    pub(crate) fn is_stuck(&self) -> bool {
        !self.accepted && !self.news && self.answered() >= self.needed()
    }

    /// Looks for 2t+1 senders that agree, and says whether they are found.
    pub(crate) fn settle(&mut self) -> bool {
        if !self.accepted && std::mem::take(&mut self.news) && self.answered() >= self.needed() {
            self.take_fingerprints();
            if self.propose().is_some() && self.confirm() {
                self.accepted = true;
                let lied = |&party: &Party| match self.answers[party] {
                    Answer::Data { .. } => self.agreeing_values(party).is_none(),
                    _ => self.candidate.refuted.contains(party),
                };
                self.liars = self.liars | (0..self.committee.n).filter(lied).collect();
            }
        }
        self.accepted
    }

    /// Writes the candidate's values at each point of `at`. Vectors at hand are only copied.
    pub(crate) fn evaluate(&self, at: &[F], outputs: Vec<&mut [F]>) {
        let (mut copies, mut points, mut computed) = (Vec::new(), Vec::new(), Vec::new());
        for (&x, output) in at.iter().zip(outputs) {
            let party = (0..self.committee.n).find(|&party| point::<F>(party) == x);
            match party.and_then(|party| self.agreeing_values(party)) {
                Some(values) => copies.push((output, values)),
                None => {
                    points.push(x);
                    computed.push(output);
                }
            }
        }
        copies
            .into_par_iter()
            .with_min_len(self.rows_per_task())
            .for_each(|(output, values)| output.copy_from_slice(values));
        if !points.is_empty() {
            let basis = &self.candidate.basis;
            let rows: Vec<_> = basis.iter().filter_map(|&p| self.agreeing_values(p)).collect();
            lagrange(&crate::points(basis), &points).apply_into(&rows, &mut computed);
        }
    }

    /// Frees the vectors. After it, only [`Decoder::add`] on a settled decoder does any work.
    pub(crate) fn release(&mut self) {
        for answer in &mut self.answers {
            if !self.accepted || matches!(answer, Answer::Data { .. }) {
                *answer = Answer::Spent;
            }
        }
    }

    fn take_fingerprints(&mut self) {
        let (seed, rows_per_task) = (self.seed, self.rows_per_task());
        let fresh: Vec<_> = (self.answers.iter_mut())
            .filter_map(|answer| match answer {
                Answer::Data { values, fingerprint } if fingerprint.is_empty() => {
                    Some((values, fingerprint))
                }
                _ => None,
            })
            .collect();
        fresh
            .into_par_iter()
            .with_min_len(rows_per_task)
            .for_each(|(values, taken)| *taken = fingerprint(seed, values));
    }

    /// Makes the candidate the polynomials nearest to the vectors, if there are any.
    fn propose(&mut self) -> Option<()> {
        let t = self.committee.t();
        let (senders, taken): (Vec<Party>, Vec<&[F]>) = (self.answers.iter().enumerate())
            .filter_map(|(party, answer)| match answer {
                Answer::Data { fingerprint, .. } => Some((party, fingerprint.as_slice())),
                _ => None,
            })
            .unzip();
        if senders.len() <= t {
            return None;
        }
        let first: Vec<F> = taken.iter().map(|fingerprint| fingerprint[0]).collect();
        let errors = locate_errors(&crate::points(&senders), &first, t)?;
        let sound = (0..senders.len()).filter(|position| !errors.contains(position));
        let (basis, rows): (Vec<_>, Vec<_>) =
            sound.take(t + 1).map(|i| (senders[i], taken[i])).unzip();
        let everyone: Vec<F> = (0..self.committee.n).map(point).collect();
        let fingerprints = lagrange(&crate::points(&basis), &everyone).apply(&rows);
        if fingerprints != self.candidate.fingerprints {
            self.candidate = Candidate { basis, fingerprints, refuted: PartySet::default() };
        }
        Some(())
    }

    /// Whether 2t+1 senders agree with the candidate. Re-encodes no more rows than that takes.
    fn confirm(&mut self) -> bool {
        loop {
            let everyone = 0..self.committee.n;
            let agreeing = everyone.clone().filter_map(|party| self.agreeing_values(party)).count();
            let missing = self.needed().saturating_sub(agreeing);
            // Low parties come first, because an opening wants their rows anyway.
            let untried: Vec<_> = everyone
                .filter(|&party| !self.candidate.refuted.contains(party))
                .filter(|&party| matches!(self.answers[party], Answer::Digest(_)))
                .take(missing)
                .collect();
            if missing == 0 || untried.len() < missing {
                return missing == 0;
            }
            self.try_digests(&untried);
        }
    }

    /// Re-encodes these senders' rows. A row with the sender's digest is the sender's vector.
    fn try_digests(&mut self, senders: &[Party]) {
        let mut rows: Vec<_> = senders.iter().map(|_| crate::zeros(self.len)).collect();
        self.evaluate(&crate::points(senders), rows.iter_mut().map(Vec::as_mut_slice).collect());
        let digests: Vec<_> =
            rows.par_iter().with_min_len(self.rows_per_task()).map(|row| digest(row)).collect();
        for ((&party, values), found) in senders.iter().zip(rows).zip(digests) {
            if matches!(self.answers[party], Answer::Digest(claimed) if claimed == found) {
                let fingerprint = self.candidate.fingerprints[party].clone();
                self.answers[party] = Answer::Data { values, fingerprint };
            } else {
                self.candidate.refuted.insert(party);
            }
        }
    }

    /// The sender's vector, if it is at hand and lies on the candidate.
    fn agreeing_values(&self, party: Party) -> Option<&[F]> {
        match &self.answers[party] {
            Answer::Data { values, fingerprint } => {
                (*fingerprint == self.candidate.fingerprints[party]).then_some(values)
            }
            _ => None,
        }
    }

    fn needed(&self) -> usize {
        2 * self.committee.t() + 1
    }

    fn rows_per_task(&self) -> usize {
        crate::rows_per_task(self.len * F::BYTES)
    }
}

fn fingerprint<F: Field>(seed: [u8; 32], values: &[F]) -> Vec<F> {
    fingerprints(seed, FINGERPRINT_BITS.div_ceil(F::BITS - 1) as usize, values)
}
