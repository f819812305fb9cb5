//! A long dealing, whose deltas travel in pieces, so that nobody holds more than one of them whole.
//!
//! A [`Piece`] is a range of entries of one column. A long delta is its pieces, one after another, and
//! its *list* is their digests. The header has the digest of each list where a short dealing's has that
//! of each delta. So a piece can be tested as soon as it comes, and all shares are still fixed before
//! the weights of the check are drawn.

use super::shape::{Place, Shape};
use super::{Dealing, Header, Key, polynomials::Polynomials};
use bytes::Bytes;
use rayon::prelude::*;
use std::{collections::BTreeMap, ops::Range};
use tidewater_algebra::ring::{Column, ColumnView, Extent, Forms, Joined, point};
use tidewater_base::{Committee, Digest, Party, PartySet, Roster};

const DIGEST_LEN: usize = size_of::<Digest>();

/// One piece of every delta of a long dealing.
#[derive(Clone)]
pub struct Piece {
    pub(super) place: Place,
    /// The piece's entries of its column.
    pub entries: Range<usize>,
}

impl Piece {
    /// The number of its column. The blinding column follows those of the secrets.
    pub fn column(&self) -> usize {
        self.place.index
    }

    /// The precision and the number of its entries.
    pub fn extent(&self) -> Extent {
        Extent { len: self.entries.len(), ..self.place.extent }
    }

    /// Where it lies in a delta.
    pub fn bytes(&self) -> Range<usize> {
        let start = self.place.bytes().start + self.entries.start * self.extent().modulus.bytes();
        start..start + self.extent().bytes()
    }
}

impl Shape {
    /// The same as a long dealing, with pieces of at most so many bytes. Panics unless the secrets are
    /// chosen, and in one section.
    pub fn in_pieces(self, piece_bytes: usize) -> Self {
        assert!(!self.random && self.zeros.is_empty());
        Self { piece_bytes: Some(piece_bytes), ..self }
    }

    /// Whether its deltas travel in pieces.
    pub fn is_long(&self) -> bool {
        self.piece_bytes.is_some()
    }

    /// The pieces of a delta, in order. A short dealing has none.
    pub fn pieces(&self, committee: Committee) -> Vec<Piece> {
        let of_column = |&place: &Place| {
            let ranges = crate::ranges(place.extent.len, place.piece_len);
            ranges.map(move |entries| Piece { place, entries })
        };
        if !self.is_long() {
            return Vec::new();
        }
        self.spans(committee)[0].places().flat_map(of_column).collect()
    }

    /// The pieces that hold shares of the secrets. Those of the blinding column follow them.
    pub fn pieces_of_secrets(&self, committee: Committee) -> Vec<Piece> {
        let mut pieces = self.pieces(committee);
        pieces.retain(|piece| piece.column() < self.columns.len());
        pieces
    }

    /// The most bytes of the first answer to a request for a delta: its list if it is long, or else
    /// the delta itself.
    pub fn first_answer_len(&self, committee: Committee) -> usize {
        if self.is_long() {
            self.pieces(committee).len() * DIGEST_LEN
        } else {
            self.delta_len(committee)
        }
    }

    /// The list of a long delta. Panics if `delta` is too short.
    pub fn list_of(&self, committee: Committee, delta: &[u8]) -> Bytes {
        let digests = self.pieces(committee).into_iter().map(|piece| digest(&delta[piece.bytes()]));
        digests.flatten().collect()
    }

    /// The delta that has these columns. A column is encoded digit by digit, so the pieces of a long
    /// one are no slices of its encoding.
    pub(super) fn encode(&self, committee: Committee, columns: Joined) -> Bytes {
        if !self.is_long() {
            return columns.into_bytes();
        }
        let (pieces, views) = (self.pieces(committee), columns.views());
        let part = |piece: &Piece| views[piece.column()].part(piece.entries.clone());
        Joined::of(pieces.iter().map(part)).into_bytes()
    }
}

/// Whether `bytes` are the piece that has this place in `list`.
pub fn is_listed(list: &[u8], index: usize, bytes: &[u8]) -> bool {
    list.chunks(DIGEST_LEN).nth(index).is_some_and(|listed| listed == digest(bytes))
}

fn digest(piece: &[u8]) -> [u8; DIGEST_LEN] {
    Digest::of_bytes("tidewater 1 piece", piece).0
}

/// What a header has for a long delta.
pub(super) fn list_digest(list: &[u8]) -> Digest {
    Digest::of_bytes("tidewater 1 list of pieces", list)
}

impl Key {
    /// The shares that one piece of this party's delta gives, with no check. A seeded party's piece is
    /// empty. Panics on any other wrong length.
    pub fn shares_in(&self, piece: &Piece, bytes: &[u8]) -> Column {
        let mut shares = piece.extent().zeros();
        if !bytes.is_empty() {
            assert_eq!(bytes.len(), piece.extent().bytes(), "not that piece");
            shares.view_mut().decode_from(bytes, 0..piece.entries.len());
        }
        self.pad(&piece.place).add_to(piece.entries.start, &mut shares);
        shares
    }
}

/// [`Key::verifies`] for deltas that pass by in pieces. The check is linear, so each piece adds its own term.
pub struct PieceCheck {
    committee: Committee,
    shape: Shape,
    header: Header,
    forms: Forms,
}

impl PieceCheck {
    /// The check of a long dealing, if its header fits its shape.
    pub fn new(committee: Committee, shape: Shape, header: Header) -> Option<Self> {
        let span = shape.spans(committee).swap_remove(0);
        let fits = shape.is_long() && header.fits(&shape, committee);
        let forms = fits.then(|| header.check(&shape, 0, &span).forms)?;
        Some(Self { committee, shape, header, forms })
    }

    /// The term of one piece of the delta of the party that has this key. The piece **must** have passed
    /// [`is_listed`], in a list that the header names.
    pub fn term(&self, key: &Key, piece: &Piece, bytes: &[u8]) -> Column {
        let (shares, entries) = (key.shares_in(piece, bytes), piece.entries.clone());
        if piece.column() < self.shape.columns.len() {
            return self.forms.apply_to_part(piece.column(), entries.start, shares.view());
        }
        let mut blinding = piece.place.extent.zeros();
        blinding.part_mut(entries).copy_from(&shares);
        blinding
    }

    /// Whether that party's delta is good, if this is the sum of the terms of all its pieces, each once.
    pub fn passes(&self, key: &Key, sum: &Column) -> bool {
        let Self { committee, shape, header, .. } = self;
        let span = shape.spans(*committee).swap_remove(0);
        let weights = shape.weights(*committee, header.seeded, &span, &[point(key.party)]);
        header.sections[0].checks_at(&span, weights.row(0)).as_ref() == Some(sum)
    }
}

/// A long dealing as its dealer has it, with no delta.
pub struct LongDealing {
    /// The header and the makings of the slips.
    pub dealing: Dealing,
    /// The list of each unseeded party's delta.
    pub lists: BTreeMap<Party, Bytes>,
    /// Computes any piece again.
    pub maker: PieceMaker,
    /// The sum of all deltas, which is all that the dealer's own check needs of them.
    pub(super) sum: Bytes,
}

/// All that the pieces of a long dealing follow from. It takes as much memory as one delta.
pub struct PieceMaker {
    committee: Committee,
    shape: Shape,
    seeded: PartySet,
    /// The keys of all parties.
    keys: BTreeMap<Party, Key>,
    polynomials: Polynomials,
    pieces: Vec<Piece>,
}

impl PieceMaker {
    /// Takes the arguments of [`deal`](super::deal), for a long shape.
    pub fn new(
        roster: &Roster,
        shape: &Shape,
        seeded: PartySet,
        seed: [u8; 32],
        secrets: Vec<Column>,
    ) -> Self {
        let dealer = super::dealer::Dealer::without_deltas(roster, shape, seeded, seed);
        Self::of(&dealer, secrets)
    }

    pub(super) fn of(dealer: &super::dealer::Dealer, secrets: Vec<Column>) -> Self {
        assert!(dealer.shape.is_long());
        Self {
            committee: dealer.committee,
            shape: dealer.shape.clone(),
            seeded: dealer.header.seeded,
            keys: dealer.keys.clone(),
            polynomials: dealer.polynomials(Some(secrets)),
            pieces: dealer.shape.pieces(dealer.committee),
        }
    }

    pub(super) fn polynomials(&self) -> &Polynomials {
        &self.polynomials
    }

    /// One piece of a party's delta, if there is such a piece.
    ///
    /// It **must** pass [`is_listed`] before it leaves. A miscomputed piece would show the party a
    /// difference under the pad of the true one.
    pub fn piece(&self, party: Party, index: usize) -> Option<Bytes> {
        self.piece_of_each(&[party], index)?.pop()
    }

    /// The same piece of several parties' deltas, if all have it. Most of the work is the same for all of
    /// them, and is done once. Each **must** pass [`is_listed`] too.
    pub fn piece_of_each(&self, parties: &[Party], index: usize) -> Option<Vec<Bytes>> {
        let have_deltas = parties.iter().all(|party| self.has_delta(*party));
        let piece = self.pieces.get(index).filter(|_| have_deltas)?;
        Some(self.compute(parties, piece).into_iter().map(Column::into_bytes).collect())
    }

    /// A party's whole delta. It is empty for a seeded party or a stranger.
    pub fn delta(&self, party: Party) -> Bytes {
        let mut delta = Vec::with_capacity(self.shape.delta_len(self.committee));
        for piece in (0..).map_while(|index| self.piece(party, index)) {
            delta.extend_from_slice(&piece);
        }
        delta.into()
    }

    /// The list of a party's delta. It is empty for a seeded party or a stranger.
    pub fn list(&self, party: Party) -> Bytes {
        (0..).map_while(|index| self.piece(party, index)).flat_map(|piece| digest(&piece)).collect()
    }

    /// The list of every delta, and the sum of all deltas. It holds one piece of each at a time.
    pub(super) fn survey(&self) -> (BTreeMap<Party, Bytes>, Bytes) {
        let parties = Vec::from_iter((self.committee.all() - self.seeded).iter());
        let mut lists = vec![Vec::new(); parties.len()];
        let mut sums = Vec::with_capacity(self.shape.delta_len(self.committee));
        for piece in &self.pieces {
            let of_each = self.compute(&parties, piece);
            (lists.par_iter_mut().zip(&of_each))
                .with_min_len(crate::rows_per_task(piece.extent().bytes()))
                .for_each(|(list, own)| list.extend(digest(own.as_bytes())));
            let mut sum = piece.extent().zeros();
            of_each.iter().map(Column::view).for_each(|own: ColumnView| sum.add(own));
            sums.extend_from_slice(sum.as_bytes());
        }
        (parties.into_iter().zip(lists.into_iter().map(Bytes::from)).collect(), sums.into())
    }

    fn has_delta(&self, party: Party) -> bool {
        party < self.committee.n && !self.seeded.contains(party)
    }

    /// This piece of each of these parties' deltas.
    fn compute(&self, parties: &[Party], piece: &Piece) -> Vec<Column> {
        let span = self.shape.spans(self.committee).swap_remove(0);
        let points = crate::points(parties.iter().copied());
        let matrix = self.shape.weights(self.committee, self.seeded, &span, &points);
        let keys = Vec::from_iter(parties.iter().map(|party| &self.keys[party]));
        let mut of_each = vec![piece.extent().zeros(); parties.len()];
        let rows = of_each.iter_mut().map(Column::view_mut).collect();
        super::stripes(rows, piece.extent()).into_par_iter().for_each(|(stripe, deltas)| {
            let entries = piece.entries.start + stripe.start..piece.entries.start + stripe.end;
            self.polynomials.write_deltas(&matrix, &keys, &piece.place, entries, deltas);
        });
        of_each
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dealing::{deal, is_sound};
    use tidewater_algebra::ring::{self, Draws, Modulus};
    use tidewater_base::Identity;

    const SEED: [u8; 32] = [1; 32];

    /// Columns of this precision and of one digit, with short last pieces, and an empty one.
    fn long_shape(modulus: Modulus, piece_bytes: usize) -> (Shape, Vec<Column>) {
        let mut draws = Draws::new([2; 32]);
        let columns = [(modulus, 2500), (modulus, 0), (modulus.base(), 1301), (modulus, 1)];
        let secrets = Vec::from(columns.map(|(modulus, len)| draws.column(modulus, len)));
        let shape = Shape::plain(Digest::default(), 0, ring::extents(&secrets));
        (shape.in_pieces(piece_bytes), secrets)
    }

    #[test]
    fn the_makers_pieces_join_to_the_delta_of_a_whole_dealing_at_every_precision() {
        let members = Identity::for_tests(7, 1);
        let (roster, committee) = (&members[0].roster, members[0].committee());
        let seeded: PartySet = [1, 4].into_iter().collect();
        let moduli = (1..=12).map(Modulus::ring).chain([Modulus::F61]);
        for (modulus, piece_bytes) in moduli.zip([1000, 9000, 300].into_iter().cycle()) {
            let (shape, secrets) = long_shape(modulus, piece_bytes);
            let whole = deal(roster, &shape, seeded, SEED, Some(secrets.clone()));
            assert!(is_sound(roster, &shape, SEED, &whole));
            let maker = PieceMaker::new(roster, &shape, seeded, SEED, secrets.clone());
            let (lists, _) = maker.survey();
            let pieces = shape.pieces(committee);
            assert!(pieces.iter().all(|piece| piece.bytes().len() <= piece_bytes));
            let mut rows = Vec::new();
            for member in &members {
                let delta = maker.delta(member.me);
                assert_eq!(delta, whole.deltas.get(&member.me).cloned().unwrap_or_default());
                let list = maker.list(member.me);
                assert_eq!(list, lists.get(&member.me).cloned().unwrap_or_default());
                assert!(whole.header.names_list(&shape, committee, member.me, &list));
                assert!(whole.header.matches(&shape, committee, member.me, &delta));

                let key = Key::own(member, &shape, &whole.header);
                let shares = key.check(committee, &shape, &whole.header, &delta).unwrap();
                for piece in shape.pieces_of_secrets(committee) {
                    let found = key.shares_in(&piece, delta.get(piece.bytes()).unwrap_or_default());
                    assert_eq!(found.view(), shares[piece.column()].part(piece.entries));
                }
                let check =
                    PieceCheck::new(committee, shape.clone(), whole.header.clone()).unwrap();
                let passes = |delta: &[u8]| {
                    let term = |piece: &Piece| {
                        check.term(&key, piece, delta.get(piece.bytes()).unwrap_or_default())
                    };
                    let mut sum = term(&pieces[0]);
                    pieces[1..].iter().for_each(|piece| sum.add(&term(piece)));
                    check.passes(&key, &sum)
                };
                assert!(passes(&delta));
                for piece in pieces.iter().filter(|_| member.me == 0).step_by(7) {
                    let mut spoilt = delta.to_vec();
                    spoilt[piece.bytes().start] ^= 1;
                    assert!(!passes(&spoilt));
                }
                let again = key.delta_for(committee, &shape, &whole.header, &ring::views(&shares));
                assert!(delta.is_empty() || again == delta);
                rows.push(Joined::of(&shares));
            }
            let basis = Vec::from_iter(&rows[..3]);
            let opened = crate::decode::interpolate(&crate::points(0..3), &basis, &[0]);
            assert_eq!(opened[0].to_columns(), secrets);
        }
    }

    #[test]
    fn a_list_binds_each_piece_to_its_place_and_its_party() {
        let member = Identity::for_tests(4, 1).swap_remove(3);
        let committee = member.committee();
        let (shape, secrets) = long_shape(Modulus::ring(3), 600);
        let dealt = deal(&member.roster, &shape, (0..1).collect(), SEED, Some(secrets));
        let (header, delta) = (&dealt.header, &dealt.deltas[&3]);
        let (list, pieces) = (shape.list_of(committee, delta), shape.pieces(committee));
        assert_eq!(list.len(), shape.first_answer_len(committee));
        let named = |party, list: &[u8]| header.names_list(&shape, committee, party, list);
        assert_eq!(
            [0, 1, 2, 3, 4].map(|party| named(party, &list)),
            [false, false, false, true, false]
        );
        assert!(!named(3, &list[DIGEST_LEN..]) && !named(3, &[]));
        for (index, piece) in pieces.iter().enumerate() {
            let bytes = &delta[piece.bytes()];
            assert!(is_listed(&list, index, bytes) && !is_listed(&list, index + 1, bytes));
            let mut other = delta.to_vec();
            other[piece.bytes().start] ^= 1;
            assert!(!is_listed(&list, index, &other[piece.bytes()]));
            assert!(!header.matches(&shape, committee, 3, &other));
        }
    }
}
