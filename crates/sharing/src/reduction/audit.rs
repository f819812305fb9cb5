//! A king's audit of a burnt lot: from every dealer's confession it computes what each party should
//! have answered.
//!
//! It keeps only private fingerprints of the answers, one for each piece of a mask, and takes the
//! same fingerprints of the dealt pieces. That spares it computing every party's masks.

use super::{
    Dealt, Layout, Question, Tally,
    masks::{Masks, PIECES},
};
use crate::dealing::Confession;
use rayon::prelude::*;
use std::collections::BTreeMap;
use tidewater_algebra::ring::{self, Column, Draws, Extent, Extractor, Joined, View};
use tidewater_base::{Committee, Party, PartySet, Seed};

/// A liar escapes one audit with a chance of about 2 to the minus this.
const ESCAPE_BITS: usize = 40;

/// What a king remembers of its slice, in case the lot is burnt.
pub struct Audit {
    layout: Layout,
    masks: Masks,
    dealt: Dealt,
    place: usize,
    seed: Seed,
    /// The fingerprints of each party's answer to each question, column by column.
    heard: Vec<(Question, BTreeMap<Party, Vec<Column>>)>,
}

/// Random forms on the pieces of one column of answers.
struct Prints {
    /// The weights of each form. They are as long as a piece.
    forms: Vec<Column>,
    /// The length of the answers' column.
    len: usize,
}

impl Audit {
    /// For the slice at this place in a lot of these many dealers. No other party may know `seed`.
    pub fn new(
        committee: Committee,
        layout: Layout,
        (dealt, dealers): (Dealt, usize),
        place: usize,
        seed: Seed,
    ) -> Self {
        Self { layout, masks: Masks { committee, dealers }, dealt, place, seed, heard: Vec::new() }
    }

    /// Remembers the whole answers to a question.
    pub fn record(&mut self, question: Question, tally: &Tally) {
        let (prints, answers) = (self.prints(question), tally.answers().collect::<Vec<_>>());
        let taken =
            answers.into_par_iter().map(|(party, answer)| (party, of_answer(&prints, answer)));
        self.heard.push((question, taken.collect()));
    }

    /// The parties that gave a wrong answer, given the confessions of all dealers in order.
    pub fn liars(&self, confessions: &[&Confession]) -> PartySet {
        let (mut liars, randoms) = (PartySet::default(), self.randoms(confessions));
        for (question, heard) in &self.heard {
            let prints = self.prints(*question);
            let columns = question.columns(&self.layout).zip(&prints);
            let masks: Vec<_> =
                columns.map(|(column, prints)| self.masks(confessions, column, prints)).collect();
            let has_lied = |(party, taken): &(&Party, &Vec<Column>)| {
                let unmasked = question.unmasked(&self.layout, &ring::views(&randoms[**party]));
                let mut due = of_answer(&prints, &unmasked);
                due.iter_mut().zip(&masks).for_each(|(due, masks)| due.add(&masks[**party]));
                due != **taken
            };
            let found: Vec<_> =
                heard.par_iter().filter(has_lied).map(|(party, _)| *party).collect();
            liars = liars | found.into_iter().collect();
        }
        liars
    }

    fn prints(&self, question: Question) -> Vec<Prints> {
        let (answers, mut draws) = (self.layout.answers(), Draws::new(self.seed.expose()));
        let prints = |column: usize| {
            let Extent { modulus, len } = self.dealt.zeros[column];
            let forms = (0..modulus.repetitions(ESCAPE_BITS))
                .map(|_| draws.column(modulus.base(), len / PIECES));
            Prints { forms: forms.collect(), len: answers[column].len }
        };
        question.columns(&self.layout).map(prints).collect()
    }

    /// Every party's shares of the slice's random sharings.
    fn randoms(&self, confessions: &[&Confession]) -> Vec<Vec<Column>> {
        let (Masks { committee, dealers }, extents) = (self.masks, self.layout.randoms());
        let mut all =
            vec![extents.iter().map(|extent| extent.zeros()).collect::<Vec<_>>(); committee.n];
        for (column, (slice, dealt)) in extents.iter().zip(&self.dealt.randoms).enumerate() {
            // Extracting from unit vectors gives each dealer's weight in each row.
            let unit = |dealer| {
                Column::from_scalars(
                    slice.modulus,
                    (0..dealers).map(|at| slice.modulus.scalar((at == dealer).into())),
                )
            };
            let weights = self.extract(&(0..dealers).map(unit).collect::<Vec<_>>());
            let (first, mut done) = (self.place * slice.len, 0);
            while done < slice.len {
                let (row, start) = ((first + done) / dealt.len, (first + done) % dealt.len);
                let len = (slice.len - done).min(dealt.len - start);
                for (dealer, confession) in confessions.iter().enumerate() {
                    let weight = weights.get(row * dealers + dealer);
                    if !weight.is_zero() {
                        let shares =
                            confession.shares(column, start..start + len, |pad| pad.to_column());
                        all.par_iter_mut().zip(shares).for_each(|(own, shares)| {
                            own[column].part_mut(done..done + len).add_scaled(&shares, weight);
                        });
                    }
                }
                done += len;
            }
        }
        all
    }

    /// The fingerprints of every party's mask of one column.
    fn masks(&self, confessions: &[&Confession], column: usize, prints: &Prints) -> Vec<Column> {
        let range = 0..self.dealt.zeros[column].len;
        let dealt = |confession: &&Confession| {
            confession.shares(self.dealt.randoms.len() + column, range.clone(), |pad| {
                prints.of_dealt(pad)
            })
        };
        let dealt: Vec<_> = confessions.iter().map(dealt).collect();
        let mask = |party: Party| {
            let extracted =
                self.extract(&dealt.iter().map(|all| all[party].clone()).collect::<Vec<_>>());
            let each = 2 * prints.forms.len();
            prints.of_mask(
                self.masks.of(extracted.view(), &[self.place], self.masks.pieces() * each)[0]
                    .view(),
            )
        };
        (0..self.masks.committee.n).into_par_iter().map(mask).collect()
    }

    fn extract(&self, dealt: &[Column]) -> Column {
        let (Extent { modulus, len }, t) = (dealt[0].extent(), self.masks.committee.t());
        let mut extracted = Column::zeros(modulus, (dealt.len() - t) * len);
        let rows = &mut extracted.view_mut().chunks_mut(len);
        Extractor::new(modulus, dealt.len(), t).apply_into(&ring::views(dealt), rows);
        extracted
    }
}

fn of_answer(prints: &[Prints], answer: &Joined) -> Vec<Column> {
    let column = |(prints, column): (&Prints, View)| prints.of(&column.chunks(prints.width()));
    prints.iter().zip(answer.views()).map(column).collect()
}

impl Prints {
    fn width(&self) -> usize {
        self.forms[0].len()
    }

    /// Every form on each of these pieces, or beginnings of pieces.
    fn of(&self, pieces: &[View]) -> Column {
        let forms = |piece: &View| {
            self.forms.iter().map(|form| piece.dot(form.part(0..piece.len()))).collect::<Vec<_>>()
        };
        Column::from_scalars(
            pieces[0].modulus(),
            pieces.iter().flat_map(forms).collect::<Vec<_>>().into_iter(),
        )
    }

    /// The forms on each dealt piece, and on as much of it as an answer's last piece has.
    fn of_dealt(&self, dealt: View) -> Column {
        let last = (self.len - 1) % self.width() + 1;
        let pieces =
            dealt.chunks(self.width()).into_iter().flat_map(|piece| [piece, piece.part(0..last)]);
        self.of(&pieces.collect::<Vec<_>>())
    }

    /// Picks an answer's fingerprints out of a mask that was made from [`Prints::of_dealt`].
    fn of_mask(&self, mask: View) -> Column {
        let (both, pieces) = (mask.chunks(self.forms.len()), self.len.div_ceil(self.width()));
        let own = (0..pieces).map(|piece| both[2 * piece + usize::from(piece + 1 == pieces)]);
        Column::concat(mask.modulus(), own)
    }
}
