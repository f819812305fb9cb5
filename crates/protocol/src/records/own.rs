//! This bank's own records: making them from what its disk has, and blanking them when that goes.
//!
//! A record is only ever replaced from contents that the disk has, or blanked on positive knowledge.
//! So a node that has lost its disk, and has yet to recover, destroys nothing.
//!
//! A bank writes a record only from what its disk has. It discards one only if it has discarded the
//! result, if the certificate names another input, or if the session ended without a result. The receipt
//! of the input that a certificate names stays.
//!
//! One blank record names the recovery key that the bank has chosen. The node seals nothing to any other,
//! and a record under any other is due until it is sealed again.

use super::{
    content::{Content, Sealer},
    discards::Discards,
    parting,
    piece::{Bucket, CHOICE, Head, Kind, Piece, Tagged},
    serve::Lanes,
    store::Store,
    wire::Lane,
};
use crate::{
    BookAcceptance, Receipt, SessionId, Statement,
    archive::{
        self, ANNEXES, CERTIFICATES, EXPIRED, Listed, OPENINGS, OWN_ROWS, POSTED, Place, REGAINED,
    },
    avss::Posted,
    context::cx::Cx,
    ledger::Session,
    member::filing::{Filings, erase_openings},
    require,
    results::{Results, Signatures},
};
use bytes::Bytes;
use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tidewater_base::{Digest, Disk, Mendable, PublicKey, Roster, Table, codec};
use tidewater_program::Plan;

/// By record, the digest of the version that was sealed from this disk.
const SEALED_HERE: Table<Digest, Digest, Mendable> = Table::public("archive/record-sealed-here", 1);

/// The results that one turn looks over, unless it has had to seal one.
const PER_TURN: usize = 16;

/// The length of half a stamp.
const HALF: usize = 16;

pub(super) struct RecordMaker {
    pub sealer: Option<Arc<dyn Sealer>>,
    /// Whether some record is sealed to another key, once that was asked since the last review.
    has_other_keys: OnceCell<bool>,
    /// How many earlier rosters were whole when the records of nights without a result were looked over, if they
    /// have been since then.
    rest_seen_with: Option<usize>,
    /// See [`super::Records::changes`].
    pub changes: u64,
    /// How many records have found no room since one was last discarded.
    refusals: usize,
    pub lanes: Lanes,
    /// The first and last serials that the node's key may sign.
    pub serials: (u64, u64),
    /// The floor that the bank is about to write.
    pub coming_floor: u64,
    /// The roster that the bank has approved to follow this one, or the newest if it has left.
    pub successor: Option<Arc<Roster>>,
    /// Each bank's last exchange key, also if it has left.
    pub last_keys: BTreeMap<String, PublicKey>,
    /// Whether some result that needs a copy has found no room for one, since the last review.
    pub lacks_room_for_copies: bool,
    /// The same for any other record, or for a result that its record has had to leave out.
    pub has_lacked_room: bool,
    /// The results that were copied without an annex that may yet come.
    pub unannexed: BTreeSet<Place>,
    pub discards: Discards,
    /// The nights whose results were on the disk when they were last looked over.
    kept: BTreeSet<Bucket>,
    /// The listed results before this one have been looked over.
    next: usize,
    /// The results, of those looked over, that are due again.
    stale: BTreeSet<usize>,
    /// The inputs of open sessions whose records are in the lane of books.
    offered: BTreeSet<(SessionId, Digest)>,
    /// The sessions of the ledger when those that had ended were last looked over.
    swept: Option<Vec<SessionId>>,
    /// The inputs of this roster's results that have no receipt, with the signatures so far.
    unsigned: BTreeMap<Posted, (BookAcceptance, Signatures)>,
}

impl RecordMaker {
    pub fn load(disk: &mut dyn Disk, lanes: Lanes) -> Self {
        let (offered, unsigned) = Default::default();
        Self {
            sealer: None,
            has_other_keys: OnceCell::new(),
            rest_seen_with: None,
            changes: 0,
            refusals: 0,
            lanes,
            serials: Default::default(),
            coming_floor: 0,
            successor: None,
            last_keys: BTreeMap::new(),
            lacks_room_for_copies: false,
            has_lacked_room: false,
            unannexed: BTreeSet::new(),
            discards: Discards::load(disk),
            kept: BTreeSet::new(),
            next: 0,
            stale: BTreeSet::new(),
            offered,
            swept: None,
            unsigned,
        }
    }

    /// Looks over everything again, as the disk or the store has changed behind it.
    pub fn review(&mut self) {
        (self.next, self.swept, self.has_other_keys, self.rest_seen_with) = Default::default();
        (self.lacks_room_for_copies, self.has_lacked_room) = Default::default();
        (self.unannexed, self.stale) = Default::default();
        self.changes += 1;
    }

    /// Looks over a discarded result again, and the next, whose record may rest on it. Any other can gain only room.
    pub fn review_discard(&mut self, results: &Results, place: Place) {
        if self.has_lacked_room || self.lacks_room_for_copies {
            return self.review();
        }
        let after = Place { sequence: place.sequence.saturating_add(1), ..place };
        let indexes = [place, after].into_iter().filter_map(|it| results.index_of(it));
        self.stale.extend(indexes.filter(|index| *index < self.next));
    }

    pub fn has_looked_over(&self, results: &Results) -> bool {
        self.next_index(results).is_none() && self.rest_seen_with.is_some()
    }

    /// The listed result that is to be looked over next.
    fn next_index(&self, results: &Results) -> Option<usize> {
        self.stale.first().copied().or((self.next < results.listing().len()).then_some(self.next))
    }

    fn key(&self) -> Digest {
        self.sealer.as_ref().map(|sealer| sealer.key()).unwrap_or_default()
    }

    /// A record's stamp. Its first half stands for what is in a record, and its second for the key
    /// that opens it.
    fn stamp(&self, tag: Digest) -> Digest {
        let mut stamp = Self::unkeyed_stamp(tag);
        stamp.0[HALF..].copy_from_slice(&self.key().0[HALF..]);
        stamp
    }

    fn unkeyed_stamp(tag: Digest) -> Digest {
        Digest::of("tidewater 1 record's stamp", &tag)
    }

    /// Whether a sealed record holds what this tag stands for, under any key.
    pub fn has_tag(head: &Head, tag: Digest) -> bool {
        head.len > 0 && head.stamp.0[..HALF] == Self::unkeyed_stamp(tag).0[..HALF]
    }

    /// Whether a sealed record is for another recovery key than the present one.
    pub fn has_other_key(&self, head: &Head) -> bool {
        !matches!(head.name.kind, Kind::LastCells(_))
            && head.stamp.0[HALF..] != self.key().0[HALF..]
    }

    /// The sealed records that are for another recovery key. It looks at no record while none is known to be one.
    pub fn under_other_keys<'a>(&self, store: &'a Store) -> impl Iterator<Item = &'a Head> {
        let all = || {
            store.own_from(Bucket::default()).filter(|it| it.is_sealed() && self.has_other_key(it))
        };
        let has_any = *self.has_other_keys.get_or_init(|| all().next().is_some());
        has_any.then(all).into_iter().flatten()
    }

    /// Whether the present key may not be the bank's, so that nobody could open what it seals.
    pub fn doubts_key(&self, store: &Store) -> bool {
        match store.own(Bucket::ORDERS, CHOICE) {
            Some(choice) => self.has_other_key(choice),
            None => self.under_other_keys(store).next().is_some(),
        }
    }

    fn choose_key(&mut self, cx: &mut Cx, store: &mut Store) {
        if store.own(Bucket::ORDERS, CHOICE).is_none_or(|choice| self.has_other_key(choice)) {
            let stamp = self.stamp(Digest::default());
            self.write(cx, store, (Bucket::ORDERS, CHOICE, stamp), Bytes::new());
        }
    }

    /// Takes the present recovery key for the bank's choice, if no record names another.
    pub fn adopt_key(&mut self, cx: &mut Cx, store: &mut Store) {
        if self.sealer.is_some() && !self.doubts_key(store) {
            self.choose_key(cx, store);
        }
    }

    /// Takes the bank's word that the present recovery key is the right one.
    pub fn reseal(&mut self, cx: &mut Cx, store: &mut Store) {
        self.choose_key(cx, store);
        self.offer_again();
    }

    /// Looks over everything again, the books of open nights too.
    pub fn offer_again(&mut self) {
        self.offered.clear();
        self.review();
    }

    /// Whether a record with this tag should be made. What the bank has discarded of its secrets stays so,
    /// unless a backup has given their result back.
    pub fn is_due(&self, store: &Store, (bucket, kind, tag): Tagged) -> bool {
        store.own(bucket, kind).is_none_or(|head| match (head.len, kind) {
            (0, Kind::Order(_) | Kind::Receipt(_) | Kind::Terms(_)) => true,
            (_, Kind::LastCells(_)) => false,
            (0, _) => self.kept.contains(&bucket),
            (_, Kind::Receipt(input)) => head.stamp == input || !store.is_whole(head),
            _ => !Self::has_tag(head, tag) || self.has_other_key(head) || !store.is_whole(head),
        })
    }

    pub fn may_seal(&self, store: &Store, record: Tagged) -> bool {
        self.is_due(store, record) && !self.doubts_key(store)
    }

    /// Seals a record, if it is due and its content is here. A key that is in doubt may be lost or stolen, so
    /// the content then waits on the disk.
    pub fn seal(
        &mut self,
        cx: &mut Cx,
        store: &mut Store,
        record: Tagged,
        content: impl FnOnce(&mut dyn Disk) -> Option<Content>,
    ) -> Option<()> {
        self.seal_encoded(cx, store, record, |disk| Some(codec::encode(&content(disk)?)))
    }

    /// The same for one or more contents that are encoded.
    pub fn seal_encoded(
        &mut self,
        cx: &mut Cx,
        store: &mut Store,
        (bucket, kind, tag): Tagged,
        plain: impl FnOnce(&mut dyn Disk) -> Option<Vec<u8>>,
    ) -> Option<()> {
        require(self.may_seal(store, (bucket, kind, tag)))?;
        let sealer = self.sealer.as_ref()?;
        let sealed = sealer.seal(&plain(cx.disk)?);
        let stamp = match kind {
            Kind::LastCells(input) => parting::stamp(cx.disk, input, &sealed)?,
            _ => self.stamp(tag),
        };
        self.write(cx, store, (bucket, kind, stamp), sealed.into())?;
        let head = store.own(bucket, kind)?;
        SEALED_HERE.put(cx.disk, &head.name.id(), &head.version.digest);
        Some(())
    }

    pub fn was_sealed_here(disk: &mut dyn Disk, head: &Head) -> bool {
        SEALED_HERE.salvage(disk, &head.name.id()) == Some(head.version.digest)
    }

    /// Above all of the bank's, and so above any floor, even one that has yet to come back after a lost disk.
    /// The time keeps it above that disk's other versions.
    pub fn next_serial(&self, cx: &Cx, store: &Store) -> u64 {
        let (first, last) = self.serials;
        let above = store.highest_own_serial().max(self.coming_floor).saturating_add(1);
        above.max(first.saturating_add(cx.clock.unix.as_millis() as u64)).min(last)
    }

    pub fn write(
        &mut self,
        cx: &mut Cx,
        store: &mut Store,
        record: (Bucket, Kind, Digest),
        whole: Bytes,
    ) -> Option<()> {
        let serial = self.next_serial(cx, store);
        self.write_as(cx, store, record, serial, whole)
    }

    pub fn write_as(
        &mut self,
        cx: &mut Cx,
        store: &mut Store,
        (bucket, kind, stamp): (Bucket, Kind, Digest),
        serial: u64,
        whole: Bytes,
    ) -> Option<()> {
        let known = store.own(bucket, kind).map_or(0, |head| head.version.serial);
        let name = store.name(bucket, kind);
        let pieces =
            Piece::cut(cx.identity, (name, serial, stamp), whole, cx.limits.tuning.piece_bytes);
        if !store.has_room(&name, pieces.iter().map(|piece| piece.head.len)) {
            if self.refusals == 0 {
                tracing::error!(
                    ?kind,
                    "this bank's records are at their cap, so peers keep no more"
                );
            }
            (self.refusals, self.has_lacked_room) = (self.refusals + 1, true);
            return None;
        }
        // It may replace the last of those.
        if self.has_other_keys.get() == Some(&true) {
            self.has_other_keys.take();
        }
        let is_offered = |input| self.offered.iter().any(|(_, offered)| *offered == input);
        let is_awaited = match kind {
            Kind::Opening(input) => is_offered(input),
            // Those of a long catalogue come only after the result, and so after the opening.
            Kind::Groups(input) => {
                is_offered(input) && store.own(bucket, Kind::Opening(input)).is_none()
            }
            Kind::Receipt(input) => stamp == input,
            _ => false,
        };
        for piece in pieces {
            store.put(cx.disk, &piece);
            // No ack waits for a record's later versions.
            if !is_awaited || known > 0 || piece.head.len == 0 {
                self.lanes.push(Lane::Rest, piece.head.spot());
            }
        }
        Some(())
    }

    /// Discards the records of a bucket that `is_over` picks, here and at every peer.
    pub fn blank(
        &mut self,
        cx: &mut Cx,
        store: &mut Store,
        bucket: Bucket,
        is_over: impl Fn(Kind) -> bool,
    ) {
        let kinds = store.own_in(bucket).filter(|head| head.len > 0).map(|head| head.name.kind);
        for kind in Vec::from_iter(kinds.filter(|kind| is_over(*kind))) {
            self.write(cx, store, (bucket, kind, Digest::default()), Bytes::new());
            SEALED_HERE.remove(cx.disk, &store.name(bucket, kind).id());
            self.changes += u64::from(kind.input().is_some());
            // A book may be waiting for that room.
            if std::mem::take(&mut self.refusals) > 0 {
                self.offered.clear();
                cx.again();
            }
        }
    }

    pub fn keep_receipt(&mut self, cx: &mut Cx, store: &mut Store, receipt: &Receipt) {
        let bucket = Bucket::of(receipt.roster, &receipt.statement.session);
        let (kind, tag) = (Kind::Receipt(receipt.statement.input), Digest::default());
        if self.is_due(store, (bucket, kind, tag)) {
            self.write(cx, store, (bucket, kind, tag), codec::encode(receipt).into());
        }
    }

    fn seal_opening(&mut self, cx: &mut Cx, store: &mut Store, bucket: Bucket, input: Digest) {
        let opening = |disk: &mut dyn Disk| OPENINGS.salvage(disk, &input).map(Content::Opening);
        self.seal(cx, store, (bucket, Kind::Opening(input), input), opening);
    }

    /// Offers the records of the bank's newest book, in the turn that deals it. Without them it gets no ack.
    pub fn follow_book(
        &mut self,
        cx: &mut Cx,
        store: &mut Store,
        session: &Session,
        plan: &Plan,
        filings: &Filings,
    ) -> Option<()> {
        let input = filings.newest()?.digest()?;
        require(!self.offered.contains(&(session.id, input)) && !self.doubts_key(store))?;
        self.offered.insert((session.id, input));
        let bucket = Bucket::of(cx.identity.roster.id(), &session.terms.name);
        let sealer = self.sealer.clone();
        let groups = |disk: &mut dyn Disk| {
            let positions = sealer?.groups(plan.job(), &filings.figures(disk)?.values)?;
            Some(Content::Groups { input, positions })
        };
        let refusals = self.refusals;
        self.seal(cx, store, (bucket, Kind::Groups(input), input), groups);
        if store.own(bucket, Kind::Receipt(input)).is_none()
            && let Some(opening) = OPENINGS.salvage(cx.disk, &input)
        {
            let posted = codec::encode(&Posted::from(opening.posting));
            self.write(cx, store, (bucket, Kind::Receipt(input), input), posted.into());
        }
        // Acks wait for the opening, so that goes last, and only after the others.
        require(self.refusals == refusals)?;
        match self.sealer {
            Some(_) => self.seal_opening(cx, store, bucket, input),
            None => self.waive_opening(cx, store, bucket, input),
        }
        self.offer(store, bucket, input);
        Some(())
    }

    /// Lets peers ack an input that has nothing to be sealed.
    fn waive_opening(&mut self, cx: &mut Cx, store: &mut Store, bucket: Bucket, input: Digest) {
        if store.own(bucket, Kind::Opening(input)).is_none() {
            self.write(cx, store, (bucket, Kind::Opening(input), input), Bytes::new());
        }
    }

    /// Puts an input's records in the lane of books.
    fn offer(&mut self, store: &Store, bucket: Bucket, input: Digest) {
        for kind in [Kind::Groups(input), Kind::Receipt(input), Kind::Opening(input)] {
            let Some(&head) = store.own(bucket, kind) else { continue };
            (0..head.count).for_each(|index| self.lanes.push(Lane::Books, head.name.spot(index)));
        }
    }

    #[cfg(feature = "hooks")]
    pub fn vouch(&mut self, cx: &mut Cx, store: &mut Store) {
        for session in cx.ledger.sessions.values() {
            if let Some(input) = session.pending_of(cx.me).map(|input| input.digest)
                && self.offered.insert((session.id, input))
            {
                let bucket = Bucket::of(cx.identity.roster.id(), &session.terms.name);
                self.waive_opening(cx, store, bucket, input);
                self.offer(store, bucket, input);
            }
        }
    }

    /// Makes the records agree with the results, and with the sessions that have ended without one.
    pub fn follow_results(&mut self, cx: &mut Cx, store: &mut Store, results: &Results) {
        let annexed = self.unannexed.extract_if(.., |place| ANNEXES.contains(cx.disk, place));
        for place in Vec::from_iter(annexed) {
            self.follow_copy(cx, store, results, place, true);
        }
        for _ in 0..PER_TURN {
            let Some(index) = self.next_index(results) else { break };
            if !self.stale.remove(&index) {
                self.next += 1;
            }
            if self.look_over(cx, store, results, index).is_some() {
                break;
            }
        }
        self.discards.pass(cx, self.next as u64);
        let whole = Some(results.whole_rosters().count());
        if self.next_index(results).is_some() {
            cx.again();
        } else if std::mem::replace(&mut self.rest_seen_with, whole) != whole && !cx.io.has_left() {
            self.blank_unrun(cx, store, results);
            // Those of nights whose results are still to come.
            for name in Vec::from_iter(self.under_other_keys(store).map(|head| head.name)) {
                if let Kind::Opening(input) = name.kind {
                    self.seal_opening(cx, store, name.bucket, input);
                }
            }
        }
        let ledger = cx.ledger;
        if self.swept.as_ref().is_none_or(|swept| !swept.iter().eq(ledger.sessions.keys())) {
            self.swept = Some(ledger.sessions.keys().copied().collect());
            self.offered.retain(|(session, _)| ledger.sessions.contains_key(session));
            for (name, _) in ledger.names.ended() {
                self.blank(cx, store, Bucket::of(cx.identity.roster.id(), name), |_| true);
            }
        }
    }

    /// Discards the secrets of the nights that an earlier roster ended without, perhaps while this bank was away.
    fn blank_unrun(&mut self, cx: &mut Cx, store: &mut Store, results: &Results) {
        let (mut rosters, mut run) = (BTreeSet::new(), BTreeSet::new());
        for (roster, verdicts) in results.whole_rosters() {
            rosters.insert(roster);
            run.extend(verdicts.iter().map(|verdict| Bucket::of(roster, &verdict.session)));
        }
        let buckets = store.own_from(Bucket::default()).map(|head| head.name.bucket);
        for bucket in BTreeSet::from_iter(
            buckets.filter(|it| rosters.contains(&it.roster) && !run.contains(it)),
        ) {
            self.blank(cx, store, bucket, |kind| !matches!(kind, Kind::Receipt(_)));
        }
        // Their receipts stay, and those from before records have none yet.
        let recorded =
            BTreeSet::from_iter(store.own_from(Bucket::default()).map(|it| it.name.kind));
        for input in REGAINED.keys(cx.disk) {
            if !recorded.contains(&Kind::Receipt(input))
                && let Some(receipt) = REGAINED.salvage(cx.disk, &input)
                && rosters.contains(&receipt.roster)
                && !run.contains(&Bucket::of(receipt.roster, &receipt.statement.session))
            {
                self.keep_receipt(cx, store, &receipt);
            }
        }
    }

    pub fn is_gathering_receipt(&self, session: &str) -> bool {
        self.unsigned.values().any(|(claim, _)| claim.session == session)
    }

    /// Asks for the receipts that a lost disk never had, as that disk would have.
    pub fn gather_receipts(&mut self, cx: &mut Cx) {
        self.unsigned.retain(|posted, (claim, signatures)| {
            let is_saved = signatures.collect_receipt(cx, *posted, claim.clone(), true);
            if is_saved {
                POSTED.remove(cx.disk, &claim.input);
            }
            !is_saved
        });
    }

    /// Says whether it has sealed or copied the result itself.
    fn look_over(
        &mut self,
        cx: &mut Cx,
        store: &mut Store,
        results: &Results,
        index: usize,
    ) -> Option<()> {
        let Listed { name, place, abandoned } = &results.listing()[index];
        let epoch = results.epoch(place.roster)?;
        let verdict = CERTIFICATES.get(cx.disk, place)?.statement;
        let bucket = Bucket::of(place.roster, name);
        let is_discarded = EXPIRED.contains(cx.disk, place);
        if is_discarded {
            let copies = store.copies_from(bucket).take_while(|it| it.bucket == bucket);
            for name in Vec::from_iter(copies.copied()) {
                store.follow_discard(cx.disk, name);
            }
            // A lost disk's books have only their records.
            for input in store.own_in(bucket).filter_map(|head| head.name.kind.input()) {
                if OPENINGS.contains(cx.disk, &input) {
                    OPENINGS.remove(cx.disk, &input);
                }
            }
            // An upgrade can free a name for another night.
            if results.place_of(name).is_some_and(|(_, newest)| newest == *place)
                && (place.roster == cx.identity.roster.id()
                    || cx.ledger.session_named(name).is_none())
            {
                erase_openings(cx.disk, name);
            }
        }
        let sealed = verdict.inputs.get(epoch.me).copied().flatten();
        self.kept.remove(&bucket);
        let noted =
            store.own(bucket, Kind::Discard).copied().filter(|it| it.stamp == verdict.digest());
        if let Some(head) = noted.filter(|_| !is_discarded) {
            // No retired key takes the proof of a book away.
            let proof = sealed.filter(|_| head.version.serial < self.serials.0);
            if self.discards.heed(cx, (index as u64, *place), proof) {
                return None;
            }
        }
        if cx.io.has_left() {
            // Members take no blank from a leaver, but this disk then gives none of these back.
            let is_over = |kind| match kind {
                Kind::Result(_) | Kind::Receipt(_) => false,
                _ => {
                    is_discarded
                        || kind.input().is_some_and(|input| *abandoned || Some(input) != sealed)
                }
            };
            self.blank(cx, store, bucket, is_over);
            return None;
        }
        let is_here = !archive::is_absent(cx.disk, *place);
        if is_discarded && noted.is_none() {
            self.write(cx, store, (bucket, Kind::Discard, verdict.digest()), Bytes::new());
        } else if is_here && noted.is_some() {
            self.write(cx, store, (bucket, Kind::Discard, Digest::default()), Bytes::new());
        }
        let is_over = *abandoned || is_discarded;
        if is_here && !is_over {
            self.kept.insert(bucket);
        }
        let counted = sealed.filter(|_| !is_over);
        let has_positions = counted.is_some_and(|input| {
            [Kind::Groups, Kind::Cells].iter().all(|kind| store.own(bucket, kind(input)).is_some())
        });
        self.blank(cx, store, bucket, |kind| match kind {
            // The bank has joined again.
            Kind::LastCells(_) if has_positions => true,
            Kind::Result(_) | Kind::Copy(_) => false,
            // Also after an abandonment, a job that runs again is told which revision it had filed.
            Kind::Receipt(input) => Some(input) != sealed,
            _ => is_over || kind.input().is_some_and(|input| Some(input) != counted),
        });
        let receipt = sealed.and_then(|input| REGAINED.salvage(cx.disk, &input));
        if let Some(input) = counted {
            self.seal_opening(cx, store, bucket, input);
        }
        receipt.iter().for_each(|receipt| self.keep_receipt(cx, store, receipt));
        // A job that has repeated its book waits for the receipt, also if the night was abandoned.
        if let Some(input) = sealed.filter(|_| receipt.is_none())
            && place.roster == cx.identity.roster.id()
            && let Some(posted) = archive::posted(cx.disk, input)
        {
            let claim = posted.acceptance(name, verdict.proposal, cx.me);
            self.unsigned.entry(posted).or_insert((claim, Signatures::default()));
        }
        // An absent bank has no opening, and an inherited result may have none.
        if !is_over && counted.is_none_or(|input| store.own(bucket, Kind::Opening(input)).is_none())
        {
            self.seal(cx, store, (bucket, Kind::Rows, verdict.outcome), |disk| {
                let (_, rows) = OWN_ROWS.salvage(disk, place)?;
                (!rows.is_empty()).then(|| Content::of_rows(*place, &rows))
            });
        }
        let is_scarce = self.is_scarce(cx, &epoch.roster, &verdict);
        let copied = self.follow_copy(cx, store, results, *place, is_scarce);
        self.follow_result(cx, store, results, *place, is_scarce).or(copied)
    }
}

#[cfg(test)]
tidewater_golden::pin!(table(SEALED_HERE));
