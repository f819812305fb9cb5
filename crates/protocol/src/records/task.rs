//! One party's part in keeping records, turn by turn, and what its driver may ask of it.

use super::{
    content::{Content, Sealer, own_rows},
    copies::UnopenedCopies,
    discards,
    floor::Raising,
    follow::Following,
    own::RecordMaker,
    parting,
    piece::{Bucket, Head, Kind, Name, Piece, Spot, Tagged},
    results::Restorer,
    serve::{Lanes, answer_from},
    signers::{Signers, unix_ms_of},
    store::Store,
    usage::FULL_PERCENT,
    wire::{Lane, Request},
};
use crate::{
    Limits, Refusal, Resources,
    archive::{EXPIRED, OPENINGS, OWN_ROWS, POSTED, Place, REGAINED},
    context::{
        cx::{Cx, Timer, one},
        serving::Serve,
        view::View,
        waits::Wait,
    },
    decisions::{Decision, Subject, Vote},
    member::{desk::Desk, filing::OwnRecords, proposals::Proposals},
    membership::Copies,
    require,
    results::Results,
};
use bytes::Bytes;
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tidewater_base::{
    Committee, Digest, Disk, Entropy, Identity, Party, PartySet, PublicKey, Roster, codec,
};

fn no_room() -> Refusal {
    Refusal::Conflict(
        "the other members have no room for more of this bank's records; discard old results with \
         a shorter `keep_results` in node.toml"
            .into(),
    )
}

/// The records that a party holds.
pub struct Records {
    committee: Committee,
    store: Store,
    signers: Signers,
    /// This bank, and the key that it signs with here.
    signer: (Digest, PublicKey),
    following: Following,
    own: RecordMaker,
    restorer: Restorer,
    unopened: UnopenedCopies,
    raising: Raising,
    /// Whether all but t peers have been compared with.
    is_current: bool,
    /// The peers that have given back records of this bank's, and are still being compared with.
    givers: PartySet,
    /// Runs at a bank that has left, from the last piece that it was given.
    silence: Timer,
    /// Runs there from one search for a missing result's copies to the next.
    pause: Timer,
    /// The next piece to be read for damage, and when.
    scrub: (Spot, Duration),
}

/// What a driver reads.
impl Records {
    /// Whether this party has all that a quorum had stored when it started.
    pub fn is_current(&self) -> bool {
        self.is_current
    }

    /// This bank's sealed records, with each roster's results in their order. It looks at all, so it is
    /// not for every night.
    pub fn sealed(&self) -> Vec<Head> {
        let heads = self.store.own_from(Bucket::default()).filter(|head| head.is_sealed());
        let mut heads = Vec::from_iter(heads.copied());
        heads.sort_by_key(|head| head.name.kind);
        heads
    }

    /// The heads of this bank's sealed records in one bucket.
    pub fn sealed_in(&self, bucket: Bucket) -> Vec<Head> {
        self.store.own_in(bucket).filter(|head| head.is_sealed()).copied().collect()
    }

    /// The heads of this bank's records that are sealed to another recovery key than the present one.
    pub fn sealed_to_other_keys(&self) -> Vec<Head> {
        self.own.under_other_keys(&self.store).copied().collect()
    }

    /// Rises whenever a record of a book may have come back from peers, or has been discarded.
    pub fn changes(&self) -> u64 {
        self.own.changes
    }

    /// Whether one of those is sealed to another recovery key than the present one.
    pub fn has_other_key(&self, head: &Head) -> bool {
        self.own.has_other_key(head)
    }

    /// Whether one of those was made from what this disk has.
    pub fn was_sealed_here(&self, disk: &mut dyn Disk, head: &Head) -> bool {
        RecordMaker::was_sealed_here(disk, head)
    }

    /// Whether the bank is known to have chosen another key, so that nothing is sealed.
    pub fn doubts_key(&self) -> bool {
        self.is_current && self.own.doubts_key(&self.store)
    }

    /// Refuses what needs a record meanwhile.
    pub fn check_key(&self) -> Result<(), Refusal> {
        if self.doubts_key() {
            return Err(Refusal::Conflict(
                "the bank's records are sealed to other keys than keys/recovery.pub has; put the \
                 bank's present file back and restart the node, or run `tidewater recover --reseal` \
                 if this one is right"
                    .into(),
            ));
        }
        // A backup may have an earlier choice.
        if self.own.doubts_key(&self.store) { Err(Refusal::CatchingUp) } else { Ok(()) }
    }

    /// Refuses what needs a new record of this kind and length, if that would pass the bank's cap.
    pub fn check_room(&self, kind: Kind, len: usize) -> Result<(), Refusal> {
        let usage = self.store.own_usage();
        let fits = u32::try_from(len).is_ok_and(|len| usage.may_become(usage.with(kind, len)));
        if fits { Ok(()) } else { Err(no_room()) }
    }

    /// This bank's record with this id. Its bytes are None while part of it is missing.
    pub fn read(&self, disk: &mut dyn Disk, id: Digest) -> Option<Option<Bytes>> {
        let head = self.store.own_with_id(id).filter(|head| head.len > 0)?;
        let whole = self.store.whole(disk, head);
        if let Kind::LastCells(input) = head.name.kind {
            require(parting::stamp(disk, input, whole.as_ref()?)? == head.stamp)?;
        }
        Some(whole)
    }

    /// The kind of this bank's record with this id, if part of it has never reached a quorum. No more of it will come.
    pub fn torn(&self, id: Digest) -> Option<Kind> {
        let head = self.store.own_with_id(id).filter(|head| !self.store.is_whole(head))?;
        let followed = self.following.followed();
        let has_heard = followed.len() + 1 >= self.committee.quorum()
            || (self.following.compared() - followed).is_empty();
        (self.is_current && has_heard).then_some(head.name.kind)
    }

    /// Whether [`Input::Keep`](crate::Input::Keep) would make a record of this tag.
    pub fn is_due(&self, record: Tagged) -> bool {
        self.own.is_due(&self.store, record)
    }

    /// Whether this bank has a record of this tag, even one that is due again.
    pub fn has(&self, (bucket, kind, tag): Tagged) -> bool {
        self.store.own(bucket, kind).is_some_and(|head| RecordMaker::has_tag(head, tag))
    }

    /// Whether a quorum has stored all of this bank's records, but those that acks wait for.
    pub fn are_all_kept(&self) -> bool {
        self.own.lanes.holders_up_to(self.own.lanes.position()) + 1 >= self.committee.quorum()
    }

    /// Whether a quorum has stored this bank's record of this tag, which is not a book's.
    pub fn is_kept(&self, record @ (bucket, kind, _): Tagged) -> bool {
        let holders = self.own.lanes.holders(self.store.name(bucket, kind).spot(0));
        !self.is_due(record) && holders + 1 >= self.committee.quorum()
    }

    /// Whether this party holds a piece of any bank's record of this name that is not blank.
    pub fn holds(&self, name: &Name) -> bool {
        self.store.held(name.spot(0)).is_some_and(|(_, len)| len > 0)
    }

    /// Whether over t members of this roster have at some time said that they discarded a night's result.
    pub fn is_discarded_by_many(&self, night: Bucket, roster: &Roster) -> bool {
        self.discards(night, roster).count() > self.committee.t()
    }

    /// A time by which a night had its result, in milliseconds since the Unix epoch, if records show one. A certificate
    /// has none, but this bank's positions, its note of the delivery and other banks' discards are recorded only after it.
    pub fn had_result_by(&self, night: Bucket, roster: &Roster) -> Option<u64> {
        let is_later = |head: &&Head| {
            matches!(
                head.name.kind,
                Kind::Cells(_) | Kind::LastCells(_) | Kind::Note(super::DELIVERY_NOTE)
            )
        };
        let own = self.store.own_in(night).filter(is_later).filter(|head| head.len > 0);
        let own = own.map(|head| unix_ms_of(head.version.serial));
        let mut discards = Vec::from_iter(self.discards(night, roster).map(unix_ms_of));
        discards.sort_unstable();
        // Liars may name any time.
        own.chain(discards.get(self.committee.t()).copied()).min()
    }

    /// The serial of each member's record of its discard of a night's result.
    fn discards(&self, night: Bucket, roster: &Roster) -> impl Iterator<Item = u64> {
        let banks = roster.cards().iter().map(|card| Name::of_bank(&card.name));
        let discards = banks.map(move |bank| Name { bucket: night, bank, kind: Kind::Discard });
        discards.filter_map(|name| Some(self.store.held(name.spot(0))?.0.serial))
    }

    /// A head of each whole copy of a night's result, and of only one from each bank.
    pub fn copies(&self, night: Bucket) -> Vec<Head> {
        let names = self.store.copies_from(night).take_while(|name| name.bucket == night);
        let mut heads = Vec::from_iter(names.filter_map(|name| self.store.copy(name).copied()));
        heads.dedup_by_key(|head| head.name.bank);
        heads
    }

    /// The marks of the readers that some bank has named: those of its approved nights, and of results that it has copied or discarded.
    pub fn readers(&self) -> Arc<BTreeSet<Digest>> {
        self.store.reader_marks.clone()
    }

    /// The bytes that a bank's records take of the fuller of its caps.
    pub fn used_by(&self, bank: Digest) -> u64 {
        self.store.usage(bank).fullest()
    }
}

impl Records {
    pub(crate) fn load(
        disk: &mut dyn Disk,
        identity: &Identity,
        limits: &Limits,
        entropy: &Entropy,
    ) -> Self {
        let bank = Name::of_bank(&identity.roster.cards()[identity.me].name);
        // 56 random bits, so that counting on from them never overflows.
        let [a, b, c, d, e, f, g, ..] = entropy.seed("tidewater 1 records' lanes", &()).expose();
        let (store, mut unopened) =
            (Store::load(disk, bank, &limits.tuning), UnopenedCopies::default());
        store.copies_from(Bucket::default()).for_each(|name| unopened.note(&store, *name));
        let mut records = Self {
            committee: identity.committee(),
            store,
            unopened,
            signers: Signers::default(),
            signer: (bank, identity.roster.cards()[identity.me].signing_key),
            raising: Raising::default(),
            following: Following::new(identity.committee().n),
            own: RecordMaker::load(disk, Lanes::new(u64::from_le_bytes([a, b, c, d, e, f, g, 0]))),
            restorer: Restorer::default(),
            is_current: false,
            givers: PartySet::default(),
            silence: Timer::default(),
            pause: Timer::default(),
            scrub: Default::default(),
        };
        records.set_signers(std::slice::from_ref(&identity.roster));
        records
    }

    pub(crate) fn set_sealer(&mut self, sealer: Arc<dyn Sealer>) {
        self.own.sealer = Some(sealer);
        self.review();
    }

    pub(crate) fn reseal(&mut self, cx: &mut Cx) {
        self.own.reseal(cx, &mut self.store);
    }

    fn set_signers(&mut self, rosters: &[Arc<Roster>]) {
        self.signers = Signers::of(rosters);
        let (first, last) = self.signers.serials_of_key(self.signer);
        self.own.serials = (first, if self.signers.knows_eras { last } else { u64::MAX });
    }

    pub(crate) fn set_lineage(&mut self, disk: &mut dyn Disk, rosters: &[Arc<Roster>]) {
        self.set_signers(rosters);
        if self.signers.knows_eras {
            self.store.drop_above(disk, |bank| self.signers.last_serial(bank));
        }
        let cards = rosters.iter().flat_map(|roster| roster.cards());
        self.own.last_keys.extend(cards.map(|card| (card.name.clone(), card.exchange_key)));
    }

    /// Makes the copies that fit only now.
    pub(crate) fn set_resources(&mut self, host: &Resources) {
        if self.store.follow_host(host, self.committee.n) && self.own.lacks_room_for_copies {
            self.review();
        }
    }

    pub(crate) fn set_successor(&mut self, roster: Arc<Roster>) {
        if self.own.successor.replace(roster.clone()).is_none_or(|old| old.id() != roster.id()) {
            self.review();
        }
    }

    /// Takes note that the archive has changed behind the results that were looked over.
    pub(crate) fn review(&mut self) {
        self.own.review();
    }

    /// The same, where only the result at this place has been discarded.
    pub(crate) fn review_discard(&mut self, results: &Results, place: Place) {
        self.own.review_discard(results, place);
    }

    pub(crate) fn link_up(&mut self, peer: Party) {
        self.following.compare_again(peer);
        self.own.lanes.link_reset(peer);
    }

    /// Whether this party has all that it should hold, and has made its own records of every result.
    pub(crate) fn is_settled(&self, results: &Results) -> bool {
        self.is_current && self.own.has_looked_over(results)
    }

    /// How far this bank has come with the copies that it must make before a roster takes over.
    pub(crate) fn copies_for(&self, own: &Identity, next: Digest, results: &Results) -> Copies {
        let has_any = self.store.own_usage().of_copies() > 0;
        let is_done = self.is_settled(results) && (!has_any || self.are_all_kept());
        let Some(next) = self.own.successor.as_ref().filter(|it| it.id() == next && is_done) else {
            return Copies::Pending;
        };
        // Such a change, as of a stolen key, puts no result at more risk than it is.
        let stays = |name| next.names().any(|it| it == name);
        if next.committee().t() <= self.committee.t() && own.roster.names().all(stays) {
            Copies::Kept
        } else if self.own.lacks_room_for_copies {
            Copies::NeedRoom(one(own.me))
        } else if has_any && self.own.lanes.holders_of_copies() + 1 < self.committee.quorum() {
            Copies::NeedRoom(self.own.lanes.cramped)
        } else {
            Copies::Kept
        }
    }

    /// Takes what this party lacks of earlier results from other banks' copies, and discards again what a lost disk had.
    pub(crate) fn open_copies(
        &mut self,
        cx: &mut Cx,
        results: &mut Results,
        proposals: &mut Proposals,
    ) {
        if self.own.has_looked_over(results) && !self.own.discards.revived.is_empty() {
            for place in std::mem::take(&mut self.own.discards.revived) {
                results.expire(cx.disk, cx.ledger, proposals, place);
                match EXPIRED.contains(cx.disk, &place) {
                    true => self.review_discard(results, place),
                    false => _ = self.own.discards.revived.insert(place),
                }
            }
        }
        let has_left = cx.io.has_left();
        // Members give a leaver no news, and one may have been restoring when it was compared with.
        if has_left
            && results.sought().next().is_some()
            && cx.after(&mut self.pause, cx.wait(Wait::Discarded))
        {
            self.pause = Timer::default();
            self.following.followed().iter().for_each(|peer| self.following.compare_again(peer));
            cx.again();
        }
        // Too few may be left to make a leaver current, and each copy proves itself.
        let has_opened = (self.is_current || has_left)
            && self.unopened.open(cx, &self.store, results, proposals).is_some();
        let is_forsaken = has_left
            && (cx.others().is_empty() || cx.after(&mut self.silence, cx.wait(Wait::Discarded)));
        results.awaits_copies = has_opened || !self.is_current && !is_forsaken;
    }

    /// Whether a vote would replace a standing order that has a record, by one whose record no quorum has yet. A lost
    /// disk would then take both. An order that can get no record is not kept waiting for one.
    pub(crate) fn holds_back(&self, cx: &Cx, vote: &Vote) -> bool {
        let Vote::Decide(subject @ Subject::Order(_), new) = vote else { return false };
        let old = cx.decisions().logged(subject).and_then(Decision::in_force);
        let Some((old, new)) = old.zip(new.in_force()).filter(|(old, new)| old != new) else {
            return false;
        };
        let record_of = |order| {
            let kinds = self.store.own_in(Bucket::ORDERS).map(|head| head.name.kind);
            let orders = kinds.filter(|kind| matches!(kind, Kind::Order(_)));
            orders.map(|kind| (Bucket::ORDERS, kind, order)).find(|record| self.has(*record))
        };
        let may_get_one = !self.own.doubts_key(&self.store) && !self.own.has_lacked_room;
        may_get_one
            && record_of(old).is_some()
            && !record_of(new).is_some_and(|it| self.is_kept(it))
    }

    pub(crate) fn may_regain_receipt(&self, results: &Results, session: &str) -> bool {
        !self.is_settled(results) || self.own.is_gathering_receipt(session)
    }

    /// Whether `recover` would bring back what opens the label of this input, of a roster's session.
    pub(crate) fn has_opening(&self, roster: Digest, session: &str, input: Digest) -> bool {
        self.store
            .own(Bucket::of(roster, session), Kind::Opening(input))
            .is_some_and(Head::is_sealed)
    }

    /// Whether this bank has discarded a result, on this disk or a lost one.
    pub(crate) fn has_discarded(&self, (roster, session): (Digest, &String)) -> bool {
        self.store.own(Bucket::of(roster, session), Kind::Discard).is_some_and(discards::stands)
    }

    pub(crate) fn key(&self) -> Option<Digest> {
        self.own.sealer.as_ref().map(|sealer| sealer.key())
    }

    pub(crate) fn used_percent(&self) -> u64 {
        self.store.own_usage().percent()
    }

    /// Takes in what peers have sent, and tells the receiver which inputs it must not ack yet.
    pub(crate) fn fetch(&mut self, cx: &mut Cx) {
        // It would refuse true pieces, and yet be counted as their holder. A leaver holds nothing for
        // others, and is given no earlier rosters.
        if !self.signers.knows_eras && !cx.io.has_left() {
            return self.hold_acks(cx);
        }
        self.store.room.follow_nights(cx);
        self.scrub(cx);
        if self.store.drop_damaged(cx.disk) {
            tracing::warn!("a record is damaged on this disk, and is being fetched again");
            cx.others().iter().for_each(|peer| self.following.compare_again(peer));
            self.raising = Raising::default();
        }
        let comparing = |it: &Self| -> PartySet {
            cx.committee.all().iter().filter(|peer| it.following.is_comparing(*peer)).collect()
        };
        let before = comparing(self);
        let stored = self.following.advance(cx, &mut self.store, &self.signers);
        if !stored.is_empty() {
            self.silence = Timer::default();
        }
        for head in &stored {
            self.unopened.note(&self.store, head.name);
            if head.name == self.store.name(head.name.bucket, head.name.kind) {
                self.regain(cx.disk, head);
                self.givers = before;
                self.review();
            }
        }
        // What only a few peers held reaches the others through its bank.
        if self.givers.iter().any(|peer| !self.following.is_comparing(peer)) {
            self.givers = PartySet::default();
            self.own.lanes.invite_all();
        }
        let (mut others, compared) = (cx.others(), self.following.compared());
        // Nobody may be left to answer in some places.
        if let Some(newest) =
            self.own.successor.as_ref().filter(|_| cx.io.has_left() && !self.is_current)
        {
            others = super::stand_ins(&cx.identity.roster, others, newest)
                .iter()
                .map(|it| it.0)
                .collect();
        }
        if !self.is_current && !compared.is_empty() && (others - compared).len() <= cx.committee.t()
        {
            tracing::info!("this node holds the records that its peers do");
            (self.is_current, cx.io.has_records) = (true, true);
        }
        if cx.changed || !cx.io.unrecorded.is_empty() {
            self.hold_acks(cx);
        }
    }

    /// Puts back what needs no recovery key.
    fn regain(&self, disk: &mut dyn Disk, head: &Head) -> Option<()> {
        let Kind::Receipt(input) = head.name.kind else { return None };
        let bytes = self.store.whole(disk, head)?;
        if head.stamp == input {
            POSTED.put(disk, &input, &codec::decode(&bytes)?);
        } else {
            POSTED.remove(disk, &input);
            REGAINED.put(disk, &input, &codec::decode(&bytes)?);
        }
        Some(())
    }

    /// Once an input has its quorum of acks, its record has its holders, and its bank may be gone.
    fn hold_acks(&self, cx: &mut Cx) {
        let roster = &cx.identity.roster;
        let mut unrecorded = BTreeSet::new();
        for session in cx.awake() {
            let inputs = session.input_ids().map(|id| &session.avss.dealings[&id]);
            for input in inputs.filter(|input| input.acks.len() < cx.committee.quorum()) {
                let name = Name {
                    bucket: Bucket::of(roster.id(), &session.terms.name),
                    bank: Name::of_bank(&roster.cards()[input.dealer].name),
                    kind: Kind::Opening(input.digest),
                };
                if self.store.held(name.spot(0)).is_none() {
                    unrecorded.insert(input.digest);
                }
            }
        }
        if !cx.changed && !cx.io.unrecorded.is_subset(&unrecorded) {
            cx.changed = true;
            cx.epoch += 1;
        }
        cx.io.unrecorded = unrecorded;
    }

    /// Reads one piece now and then, so that damage is mended while peers have good copies. It wakes nobody.
    fn scrub(&mut self, cx: &mut Cx) {
        let (from, due) = self.scrub;
        if cx.now() < due {
            return;
        }
        let mut spots = self.store.spots(from).map(|(spot, _)| spot);
        let (spot, next) = (spots.next(), spots.next().unwrap_or_default());
        drop(spots);
        self.scrub = (next, cx.now() + cx.wait(Wait::Scrub));
        spot.and_then(|spot| self.store.read(cx.disk, spot));
    }

    /// Makes this bank's records. It follows the dealer and the results in a turn.
    pub(crate) fn make(
        &mut self,
        cx: &mut Cx,
        desk: &mut Desk,
        proposals: &Proposals,
        results: &Results,
    ) {
        // Only its other records show whether the recovery key is the bank's.
        if self.is_current {
            self.own.adopt_key(cx, &mut self.store);
        }
        for session in cx.awake().filter(|session| !session.is_sealed()) {
            if let Some((plan, filings)) =
                proposals.plan(session.terms.proposal).zip(desk.filings(session))
                && self.is_current
            {
                self.own.follow_book(cx, &mut self.store, session, plan, filings);
            }
        }
        self.own.gather_receipts(cx);
        for receipt in std::mem::take(&mut cx.io.new_receipts) {
            self.own.keep_receipt(cx, &mut self.store, &receipt);
        }
        // Until then it would make again what is on its way back.
        if self.is_current {
            self.own.follow_results(cx, &mut self.store, results);
        }
        if self.is_settled(results) && !cx.io.has_left() {
            let peers = (&self.signers, self.following.followed());
            self.raising.advance(cx, (&mut self.own, &mut self.store), peers, results);
        }
    }

    /// What a party that has left does in place of that.
    pub(crate) fn follow_discards(&mut self, cx: &mut Cx, results: &Results) {
        self.own.follow_results(cx, &mut self.store, results);
    }

    /// Offers members the records that this bank has made since it left.
    pub(crate) fn leave(&mut self) {
        for head in self.store.own_from(Bucket::default()) {
            if let Kind::LastCells(_) = head.name.kind {
                (0..head.count).for_each(|at| self.own.lanes.push(Lane::Rest, head.name.spot(at)));
            }
        }
    }

    /// Takes such untrusted pieces, and hands them on, as newcomers have no link to the leaver.
    pub(crate) fn take_parting(&mut self, disk: &mut dyn Disk, pieces: Vec<Piece>) {
        for piece in pieces {
            if self.signers.knows_eras
                && self.store.takes_from_leaver(&piece.head)
                && self.signers.vouch_for(&piece)
                && self.store.put(disk, &piece)
            {
                self.own.lanes.push(Lane::Rest, piece.head.spot());
            }
        }
    }

    pub(crate) fn name_readers(&mut self, cx: &mut Cx, keys: BTreeSet<PublicKey>) {
        self.own.name_readers(cx, &mut self.store, keys);
    }

    /// Seals what the driver gives, or blanks the record if that is nothing.
    pub(crate) fn keep(&mut self, cx: &mut Cx, record: Tagged, contents: Vec<Content>) {
        let (bucket, kind, _) = record;
        if contents.is_empty() {
            self.own.blank(cx, &mut self.store, bucket, |own| own == kind);
        } else if self.is_current {
            // Before that the key cannot be judged. The record stays due, so the driver gives it again.
            let plain = |_: &mut dyn Disk| Some(contents.iter().flat_map(codec::encode).collect());
            self.own.seal_encoded(cx, &mut self.store, record, plain);
        }
    }

    #[cfg(feature = "hooks")]
    pub(crate) fn vouch(&mut self, cx: &mut Cx) {
        self.own.vouch(cx, &mut self.store);
    }

    /// Puts an opened record back, if it is one of the engine's.
    pub(crate) fn recover(
        &mut self,
        cx: &mut Cx,
        results: &mut Results,
        proposals: &mut Proposals,
        content: Content,
    ) {
        match content {
            Content::Opening(opening) => OPENINGS.put(cx.disk, &opening.posting.digest(), &opening),
            Content::Rows(place, rows) => {
                if let Some(epoch) =
                    results.epoch(place.roster).filter(|_| !EXPIRED.contains(cx.disk, &place))
                {
                    OWN_ROWS.put(cx.disk, &place, &(epoch.me, own_rows(&rows)));
                }
            }
            Content::Result(result) => {
                self.restorer.put_back(cx, &self.store, results, proposals, *result);
            }
            Content::Terms(encoded) => {
                proposals.put(cx.disk, Digest::of_bytes(crate::Proposal::DOMAIN, &encoded), encoded)
            }
            Content::Groups { .. }
            | Content::BreachedGroups { .. }
            | Content::Cells { .. }
            | Content::Order(_)
            | Content::BareOrder(..)
            | Content::Note(_)
            | Content::Book(..)
            | Content::LinkKey(..) => return,
        }
        results.unpad_recovered(cx, proposals);
        self.review();
    }

    pub(crate) fn serve(&mut self, view: &mut View, request: Request, asker: Party) -> Serve {
        let Request::News(lane, position) = request else {
            let position = self.own.lanes.position();
            return answer_from(
                &self.store,
                view.disk,
                view.limits,
                (request, view.paid),
                position,
            );
        };
        let (roster, ledger) = (view.identity.roster.id(), view.ledger);
        let is_open = |bucket| {
            ledger.sessions.values().any(|it| Bucket::of(roster, &it.terms.name) == bucket)
        };
        self.own.lanes.serve(&self.store, view.disk, (asker, lane, position), is_open)
    }
}

impl OwnRecords for Records {
    fn admit_book(&self) -> Result<(), Refusal> {
        self.check_key()?;
        let is_full = self.store.own_usage().percent_of_books() >= FULL_PERCENT;
        if is_full { Err(no_room()) } else { Ok(()) }
    }
}
