//! Copies of the results that few members hold: making them, and opening them.
//!
//! Newcomers see no earlier result, and a bank that is away seals none for itself. So once a result's holders
//! are few, or would be under a roster that the bank has approved, each leaves a [`Copied`] with all members.
//! Its node is ready for that roster only when a quorum has stored them.

use super::{
    copied::Copied,
    own::RecordMaker,
    piece::{Bucket, Head, Kind, Name, reader_mark},
    store::Store,
    usage::FULL_PERCENT,
};
use crate::{
    Certificate,
    archive::{self, ANNEXES, CERTIFICATES, EXPIRED, OUTCOMES, PROPOSALS, Place},
    context::cx::Cx,
    member::proposals::Proposals,
    require,
    results::Results,
};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Digest, Disk, PublicKey};
use tidewater_program::{Reader, ReaderKey};

/// How much of a result a copy has.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Extent {
    Certificate,
    Documents,
    Annex,
}

impl Extent {
    fn new(has_documents: bool, has_annex: bool) -> Self {
        match (has_documents, has_annex) {
            (false, _) => Self::Certificate,
            (true, false) => Self::Documents,
            (true, true) => Self::Annex,
        }
    }
}

/// What a bank notes of its own copy, in that record's stamp.
#[derive(Clone, Copy)]
struct CopyStamp {
    extent: Extent,
    /// Whether the bank has discarded the result.
    is_discarded: bool,
    /// The start of the fingerprint of a roster without this bank, if the copy was made for one.
    farewell: [u8; 30],
}

impl CopyStamp {
    fn of(head: &Head) -> Self {
        let [extent, is_discarded, farewell @ ..] = head.stamp.0;
        Self {
            extent: Extent::new(extent > 0, extent > 1),
            is_discarded: is_discarded > 0,
            farewell,
        }
    }

    fn digest(self) -> Digest {
        let mut stamp = [self.extent as u8; 32];
        stamp[1] = self.is_discarded.into();
        stamp[2..].copy_from_slice(&self.farewell);
        Digest(stamp)
    }

    /// Whether such a copy should replace one. That may be all that is left, so only a discard makes it smaller.
    /// A leaver makes its own again, as those who stay may have other keys by now.
    fn replaces(self, (old, is_whole): (Self, bool)) -> bool {
        let is_farewell = self.farewell != [0; 30] && self.farewell != old.farewell;
        let is_due = !is_whole || is_farewell;
        self.extent > old.extent
            || self.extent == old.extent && is_due
            || self.is_discarded && !old.is_discarded
    }
}

fn read(disk: &mut dyn Disk, place: Place, certificate: Certificate) -> Copied {
    let mut documents = || {
        require(!archive::is_absent(disk, place))?;
        let proposal = PROPOSALS.salvage_bytes(disk, &certificate.statement.proposal);
        proposal.zip(OUTCOMES.salvage_bytes(disk, &place))
    };
    let documents = documents();
    let annex = documents.as_ref().and_then(|_| {
        let annex = archive::annex(disk, place)?;
        let parts = annex.statement.parts.iter().map(|it| archive::part(disk, place, it.digest));
        let parts = parts.collect::<Option<_>>()?;
        Some((annex, parts))
    });
    Copied { certificate, documents, annex }
}

fn readers(copy: &Copied) -> Vec<ReaderKey> {
    let proposal = copy.documents.as_ref().and_then(|(it, _)| crate::without_tables(it));
    proposal.iter().flat_map(|it| Reader::all_of(&it.job)).map(|reader| reader.key).collect()
}

impl RecordMaker {
    /// Has every member's listener answer these readers, although it may have no terms that name them.
    pub(super) fn name_readers(
        &mut self,
        cx: &mut Cx,
        store: &mut Store,
        keys: impl IntoIterator<Item = PublicKey>,
    ) {
        for kind in keys.into_iter().map(|key| Kind::Reader(reader_mark(key))) {
            if store.own(Bucket::ORDERS, kind).is_none() {
                self.write(cx, store, (Bucket::ORDERS, kind, Digest::default()), Bytes::new());
            }
        }
    }

    /// Makes this bank's copy of a result agree with the disk, if it needs or has one. Says whether it has made it.
    pub(super) fn follow_copy(
        &mut self,
        cx: &mut Cx,
        store: &mut Store,
        results: &Results,
        place: Place,
        is_scarce: bool,
    ) -> Option<()> {
        let (epoch, certificate) =
            (results.epoch(place.roster)?, CERTIFICATES.get(cx.disk, &place)?);
        let bucket = Bucket::of(place.roster, &certificate.statement.session);
        let kind = Kind::Copy(place.sequence);
        let made =
            store.own_copy(bucket, kind).map(|head| (CopyStamp::of(head), store.is_whole(head)));
        let is_discarded = EXPIRED.contains(cx.disk, &place);
        require(made.is_some() || is_scarce)?;
        let bank = &cx.identity.roster.cards()[cx.me].name;
        let without =
            self.successor.iter().find(|next| next.cards().iter().all(|it| it.name != *bank));
        let [farewell @ .., _, _] = without.map(|next| next.id()).unwrap_or_default().0;
        let stamp = |extent| CopyStamp { extent, is_discarded, farewell };
        let is_due = |extent| made.is_none_or(|made| stamp(extent).replaces(made));
        let here =
            Extent::new(!archive::is_absent(cx.disk, place), ANNEXES.contains(cx.disk, &place));
        if here == Extent::Documents {
            let session = cx.ledger.session_named(&certificate.statement.session);
            let may_come = session.is_some() || cx.ledger.annexes.contains(&place);
            self.unannexed.extend(may_come.then_some(place));
        }
        require(is_due(here))?;

        let mut copy = read(cx.disk, place, certificate);
        let readers = readers(&copy);
        let next = self.successor.iter();
        let cards = next.flat_map(|it| epoch.members_of(it).iter().map(|own| &it.cards()[own]));
        // A bank that has left may have been away since before that night.
        let last = epoch.roster.cards().iter().filter_map(|card| self.last_keys.get(&card.name));
        let openers = cards.map(|card| card.exchange_key).chain(last.copied());
        let openers = BTreeSet::from_iter(openers.chain(readers.iter().map(|key| key.exchange)));
        let seed = cx.entropy.seed("tidewater 1 copies", &());
        let fits = |len: usize| {
            let piece = cx.limits.tuning.piece_bytes;
            let lens = (0..len).step_by(piece).map(|from| piece.min(len - from) as u32);
            let usage = store.usage_with(&store.name(bucket, kind), lens);
            len <= store.room.longest && usage.percent_of_copies() < FULL_PERCENT
        };
        let whole = fits(copy.least_len()).then(|| copy.seal(openers.clone(), seed));
        let sealed = whole.filter(|sealed| fits(sealed.len())).unwrap_or_else(|| {
            if !std::mem::replace(&mut self.lacks_room_for_copies, true) {
                tracing::error!(?place, "this node has no room for a copy of this result");
            }
            // Its certificate still leads to the results after it.
            (copy.documents, copy.annex) = (None, None);
            copy.seal(openers, seed)
        });
        let extent = Extent::new(copy.documents.is_some(), copy.annex.is_some());
        if is_due(extent) {
            self.name_readers(cx, store, readers.iter().map(|key| key.signing));
            self.write(cx, store, (bucket, kind, stamp(extent).digest()), sealed);
        }
        Some(())
    }
}

/// The copies that this party has not opened, by the place that each claims.
#[derive(Default)]
pub(super) struct UnopenedCopies(BTreeMap<Place, BTreeSet<Name>>);

impl UnopenedCopies {
    /// Takes note of a piece that has come, if it makes a copy whole.
    pub fn note(&mut self, store: &Store, name: Name) {
        if let Kind::Copy(sequence) = name.kind
            && store.copy(&name).is_some()
        {
            self.0.entry(Place { roster: name.bucket.roster, sequence }).or_default().insert(name);
        }
    }

    /// Opens the copies of one result that this party lacks any of, until it does not. Says whether there was one.
    pub fn open(
        &mut self,
        cx: &mut Cx,
        store: &Store,
        results: &mut Results,
        proposals: &mut Proposals,
    ) -> Option<()> {
        require(!self.0.is_empty())?;
        let place = results.sought().find(|place| self.0.contains_key(place))?;
        let mut names = self.0.remove(&place)?;
        let mut own = names.iter().filter(|it| **it == store.name(it.bucket, it.kind));
        let is_discarded =
            own.any(|it| store.copy(it).is_some_and(|it| CopyStamp::of(it).is_discarded));
        while results.sought().any(|sought| sought == place)
            && let Some(name) = names.pop_first()
        {
            let sealed = store.copy(&name).and_then(|head| store.whole(cx.disk, head));
            if let Some(copy) = sealed.and_then(|it| Copied::open(&it, results.keys())) {
                results.take_copy(cx, proposals, place, copy);
            }
        }
        if is_discarded {
            results.expire(cx.disk, cx.ledger, proposals, place);
        }
        self.0.extend((!names.is_empty()).then_some((place, names)));
        cx.again();
        Some(())
    }
}
