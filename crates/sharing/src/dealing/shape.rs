//! What a dealing holds, and where each column lies in a delta.

use serde::{Serialize, Serializer};
use std::{ops::Range, sync::Arc};
use tidewater_algebra::cipher::{Cipher, Strips};
use tidewater_algebra::proof::Sizes;
use tidewater_algebra::ring::{Extent, Forms, Matrix, Modulus, widest};
use tidewater_base::{Committee, Digest, Party, PartySet, Roster};

/// What a dealing is for and how long it is. Dealer and receivers derive it from the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Shape {
    /// Names the session or lot.
    pub context: Digest,
    /// Who deals.
    pub dealer: Party,
    /// The columns of secrets. There is at least one, and all have one prime. A column may be empty.
    pub columns: Vec<Extent>,
    /// Whether the secrets are random, and so not chosen by the dealer's caller.
    pub random: bool,
    /// The columns of a second section, of random sharings of zero with degree 2t. There may be none.
    pub zeros: Vec<Extent>,
    /// The sizes of the proof that comes with the secrets, if there is one.
    #[serde(serialize_with = "after_packing")]
    pub proof: Option<Sizes>,
    /// The most bytes in a piece, if the dealing is long. Set it with [`Shape::in_pieces`]. Only a long
    /// dealing hashes it, so it changes nothing of a short one.
    #[serde(skip)]
    pub piece_bytes: Option<usize>,
    /// The cipher of the proven rows, if the one secret is their key. The dealing's challenge hashes it
    /// apart, so that the shape of a dealing that an earlier release saved keeps its digest.
    #[serde(skip)]
    pub cipher: Option<Cipher>,
}

/// The shapes of release 6 had a packing here, which was 1 in every dealing that outlasts its session. The
/// pads of a kept night's dealings hash their shape, so this encoding must stay.
fn after_packing<S: Serializer>(proof: &Option<Sizes>, serializer: S) -> Result<S::Ok, S::Error> {
    (1usize, proof).serialize(serializer)
}

/// One column of a delta.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub extent: Extent,
    /// The columns before it in the delta. This names its pads.
    pub index: usize,
    /// The bytes before it.
    start: usize,
    /// The entries that are encoded together: those of a piece, or all of a short dealing's column.
    pub piece_len: usize,
}

/// One section of a delta.
pub(super) struct Span {
    pub secrets: Vec<Place>,
    /// An element for each check polynomial, at the precision of the widest column.
    pub blinding: Place,
    /// Whether it is the section of zeros.
    pub zeros: bool,
}

impl Shape {
    /// The shape of chosen secrets, with nothing else.
    pub fn plain(context: Digest, dealer: Party, columns: Vec<Extent>) -> Self {
        let (zeros, proof, piece_bytes, cipher) = Default::default();
        Self { context, dealer, columns, random: false, zeros, proof, piece_bytes, cipher }
    }

    /// The number of parties that get no delta.
    pub fn seeded_count(&self, committee: Committee) -> usize {
        // t + 1 values fix a polynomial. A chosen secret is one of them, and pads are the rest.
        committee.t() + usize::from(self.random)
    }

    /// The length of the longest delta in bytes.
    pub fn delta_len(&self, committee: Committee) -> usize {
        self.spans(committee).last().map_or(0, |span| span.bytes().end)
    }

    /// The length of one party's delta. It has no part for a section in which its pad is its share.
    pub fn delta_len_of(&self, committee: Committee, seeded: PartySet, party: Party) -> usize {
        let is_sent = |span: &Span| !self.padded(committee, seeded, span).contains(party);
        self.spans(committee).into_iter().rfind(is_sent).map_or(0, |span| span.bytes().end)
    }

    /// The most bytes that an encoded header takes.
    pub fn header_len(&self, committee: Committee) -> usize {
        // A section has two lengths, at most n digests and its checks. The seeded set, the key, its
        // proof and the lengths of the lists take under 256 bytes.
        let section =
            |span: &Span| 16 + committee.n * size_of::<Digest>() + span.checks_len(committee);
        let of_proof =
            self.proof.as_ref().map_or(0, |_| (2 + 2 * committee.n) * size_of::<Digest>());
        let of_text = |code: Strips| 16 + committee.n * size_of::<Digest>() + code.checks().bytes();
        256 + of_proof
            + self.strips(committee).map_or(0, of_text)
            + self.spans(committee).iter().map(section).sum::<usize>()
    }

    /// The bytes of each party's slip. There are none without a proof.
    pub fn slip_len(&self) -> usize {
        self.proof.as_ref().map_or(0, Sizes::slip_len)
    }

    /// The bytes of the answers from which all slips are mixed.
    pub fn answers_len(&self) -> usize {
        self.proof.as_ref().map_or(0, Sizes::answers_len)
    }

    /// The bytes of each party's columns.
    pub fn columns_len(&self) -> usize {
        self.proof.as_ref().map_or(0, Sizes::columns_len)
    }

    /// The number of check polynomials in a section.
    pub fn repetitions(&self, committee: Committee) -> usize {
        Forms::needed(committee.n, self.modulus())
    }

    /// The modulus of the widest column.
    pub(super) fn modulus(&self) -> Modulus {
        widest(self.columns.iter().chain(&self.zeros))
    }

    /// Every column of a delta.
    pub(super) fn blinded(&self, committee: Committee) -> Arc<[Extent]> {
        self.spans(committee).iter().flat_map(Span::places).map(|place| place.extent).collect()
    }

    /// Where each section lies in a delta.
    pub(super) fn spans(&self, committee: Committee) -> Vec<Span> {
        let mut index = 0;
        let mut start = 0;
        let mut place = |extent: Extent| {
            let in_piece = self.piece_bytes.map(|bytes| bytes / extent.modulus.bytes());
            let piece_len = in_piece.unwrap_or(extent.len).max(1);
            let place = Place { extent, index, start, piece_len };
            index += 1;
            start += extent.bytes();
            place
        };
        let span = |(columns, zeros): (&Vec<Extent>, bool)| Span {
            zeros,
            secrets: columns.iter().map(|&extent| place(extent)).collect(),
            blinding: place(Extent { modulus: widest(columns), len: self.repetitions(committee) }),
        };
        let zeros = (!self.zeros.is_empty()).then_some((&self.zeros, true));
        [(&self.columns, false)].into_iter().chain(zeros).map(span).collect()
    }

    /// The parties whose pads are their shares of a section: the seeded ones, and for the zeros
    /// those that follow the dealer, up to 2t in all.
    pub(super) fn padded(&self, committee: Committee, seeded: PartySet, span: &Span) -> PartySet {
        // 2t+1 values fix a polynomial of degree 2t, and the zero is one of them.
        let more = if span.zeros { 2 * committee.t() - self.seeded_count(committee) } else { 0 };
        let following = (1..=committee.n).map(|step| (self.dealer + step) % committee.n);
        seeded | following.filter(|party| !seeded.contains(*party)).take(more).collect()
    }

    /// Takes a section's values at the points that define it to its values at `to`. Those points
    /// are the padded parties', and then zero if the secrets are chosen.
    pub(super) fn weights(
        &self,
        committee: Committee,
        seeded: PartySet,
        span: &Span,
        to: &[usize],
    ) -> Matrix {
        self.weights_from(committee, self.padded(committee, seeded, span), span, to)
    }

    /// The same with other parties in place of the padded ones, and as many.
    pub(super) fn weights_from(
        &self,
        committee: Committee,
        basis: PartySet,
        span: &Span,
        to: &[usize],
    ) -> Matrix {
        let mut from = crate::points(basis.iter());
        from.extend((span.zeros || !self.random).then_some(0));
        let weights = Matrix::lagrange(span.blinding.extent.modulus, &from, to);
        if !span.zeros {
            return weights;
        }
        // Nobody gives the value at zero, so it can be nothing but zero.
        let rows = (0..to.len()).map(|row| weights.row(row).part(0..span.points(committee)));
        Matrix::from_rows(&rows.collect::<Vec<_>>())
    }

    /// What keys and proofs are bound to, so that none serves another dealer or context.
    pub(crate) fn binding(&self, roster: &Roster, seeded: PartySet) -> Digest {
        let binding = Digest::of("tidewater 1 dealing binding", &(roster.id(), self, seeded));
        // Other pieces give other weights. So they must give other pads and another blinding too.
        let of_long = |bytes| Digest::of("tidewater 1 long dealing binding", &(binding, bytes));
        self.piece_bytes.map_or(binding, of_long)
    }
}

impl Place {
    pub fn bytes(&self) -> Range<usize> {
        self.start..self.start + self.extent.bytes()
    }
}

impl Span {
    /// The span's columns, the blinding one last.
    pub fn places(&self) -> impl Iterator<Item = &Place> {
        self.secrets.iter().chain([&self.blinding])
    }

    /// The number of its columns before this one.
    pub fn position(&self, place: &Place) -> usize {
        place.index - self.secrets[0].index
    }

    pub fn bytes(&self) -> Range<usize> {
        self.secrets[0].start..self.blinding.bytes().end
    }

    /// How many points define its polynomials: one more than their degree, but the zeros' value at
    /// zero goes without saying.
    pub fn points(&self, committee: Committee) -> usize {
        if self.zeros { 2 * committee.t() } else { committee.t() + 1 }
    }

    /// The bytes of its check polynomials.
    pub fn checks_len(&self, committee: Committee) -> usize {
        self.points(committee) * self.blinding.extent.bytes()
    }
}
