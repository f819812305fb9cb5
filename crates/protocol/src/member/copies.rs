//! The copies that members keep of each other's receipts.
//!
//! Only a night's own roster can sign its receipts, and that may be gone when a bank loses its disk. So
//! each member fetches every other's receipt as soon as the input is accepted, saves it, and later files it
//! under the result. A bank that lacks one of an earlier roster asks that roster's members, and one copy is enough.
//!
//! Only the owner checks a copy, so a liar can spoil none but its own.

use crate::{
    Certificate, Receipt, Term, Verdict,
    context::{
        cx::{Cx, Timer, one},
        serving::Serve,
        view::View,
        waits::Wait,
    },
    name_digest,
    results::{
        Results,
        archive::{CERTIFICATES, EARLY_COPIES, EXPIRED, Listed, Place, RECEIPT_COPIES, REGAINED},
    },
    session::Request,
};
use bytes::Bytes;
use std::collections::BTreeMap;
use tidewater_base::{Digest, Disk, MAX_PARTIES, Party, Roster, codec};

/// Room for a receipt of the largest consortium.
const RECEIPT_BYTES: usize = 512 + 72 * MAX_PARTIES;
/// The receipts of delivered results that one peer is asked for at once.
const AT_ONCE: usize = 32;
/// The results that one turn looks over.
const PER_TURN: usize = 16;

/// A receipt of a delivered result that this party lacks.
#[derive(Clone)]
struct Lack {
    place: Place,
    session: String,
    /// Its owner's party in that result's roster.
    bank: Party,
    input: Digest,
}

/// By peer, what it is asked for, under each result's index in the listing.
type Lacks = BTreeMap<Party, BTreeMap<usize, Lack>>;
/// By bank, its accepted input, and what it has given as the receipt of that.
type Early = BTreeMap<Party, (Digest, Option<Bytes>)>;

#[derive(Default)]
pub(crate) struct Copies {
    /// By the name of each session whose result is not listed yet.
    early: BTreeMap<String, Early>,
    /// The listed results before this one have been looked over.
    next: usize,
    theirs: Lacks,
    own: Lacks,
    /// The listed results before this one are of earlier rosters, whose receipts nobody can sign again.
    old: usize,
    /// The batches of those receipts that peers owe, and the wait for that number to change.
    owed: (usize, Timer),
    /// Whether that wait still runs, and one of those peers has a link.
    expects_more: bool,
}

impl Results {
    /// This bank's receipt of an input, or nothing if it is not about to get that.
    pub(crate) fn serve_own_receipt(&self, view: &mut View, session: &str, input: Digest) -> Serve {
        let live = view.ledger.session_named(session);
        let is_known = match live {
            Some(live) => live.accepted_of(view.me).is_some_and(|own| own.digest == input),
            None => self.has_result(session),
        };
        if !is_known {
            return Serve::Later;
        }
        match REGAINED.salvage(view.disk, &input) {
            Some(receipt) => Serve::Now(codec::encode(&receipt).into()),
            None if live.is_some() => Serve::Later,
            None => Serve::Now(Bytes::new()),
        }
    }

    /// The copy of the asker's receipt for a result, or nothing.
    pub(crate) fn serve_receipt_copy(&self, view: &mut View, place: Place, asker: Party) -> Serve {
        let name = &view.identity.roster.cards()[asker].name;
        let cards = self.term(place.roster).map(|term| term.roster.cards());
        let bank = cards.and_then(|cards| cards.iter().position(|card| card.name == *name));
        let copy = bank.and_then(|bank| RECEIPT_COPIES.salvage(view.disk, &(place, bank as u64)));
        Serve::Now(copy.unwrap_or_default().into())
    }
}

fn ask(cx: &mut Cx, request: Request, peer: Party) -> Option<Bytes> {
    let answers = cx.gather(request, one(peer), RECEIPT_BYTES);
    answers.into_iter().find(|(from, _)| *from == peer).map(|(_, bytes)| bytes)
}

fn ask_owner(cx: &mut Cx, owner: Party, session: &str, input: Digest) -> Option<Bytes> {
    ask(cx, Request::OwnReceipt { session: session.to_owned(), input }, owner)
}

impl Copies {
    pub fn load(disk: &mut dyn Disk) -> Self {
        let mut copies = Self::default();
        for key in EARLY_COPIES.keys(disk) {
            match EARLY_COPIES.salvage(disk, &key) {
                Some((name, input, copy)) => {
                    let early = copies.early.entry(name).or_default();
                    early.insert(key.1 as Party, (input, Some(copy.into())));
                }
                None => EARLY_COPIES.remove(disk, &key),
            }
        }
        copies
    }

    pub fn advance(&mut self, cx: &mut Cx, results: &Results) {
        self.follow_ledger(cx, results);
        self.follow_listing(cx, results);
        self.fetch_theirs(cx);
        self.fetch_own(cx, results);
        self.expects_more = self.awaits_live_peer(cx, results);
    }

    /// The turn of a bank that has left, which seeks only its own receipts.
    pub fn regain(&mut self, cx: &mut Cx, results: &Results) {
        self.follow_listing(cx, results);
        self.fetch_own(cx, results);
    }

    fn follow_listing(&mut self, cx: &mut Cx, results: &Results) {
        let listing = results.listing();
        for (index, listed) in listing.iter().enumerate().skip(self.next).take(PER_TURN) {
            let early = self.take_early(cx.disk, &listed.name);
            let term = results.term(listed.place.roster);
            if let Some(term) = term.filter(|_| !listed.abandoned)
                && let Some(Certificate { statement, .. }) =
                    CERTIFICATES.get(cx.disk, &listed.place)
            {
                self.look_over(cx, index, term, &statement, early);
            }
            self.next = index + 1;
            if listed.place.roster != cx.identity.roster.id() {
                self.old = self.next;
                self.owed = Default::default();
            }
        }
        if self.next < listing.len() {
            cx.again();
        }
    }

    /// Whether a peer with a link owes an answer on an earlier roster's receipt. It may be that roster's
    /// only other member. It may also lie, so only a whole batch of answers earns it more time.
    fn awaits_live_peer(&mut self, cx: &mut Cx, results: &Results) -> bool {
        let (mut batches, mut is_live) = (0, false);
        for (peer, lacks) in self.own.iter().chain(&self.theirs) {
            // An owner that lacks the result gives no answer.
            let owed = lacks.range(..self.old).filter(|(_, it)| !results.is_late(it.place)).count();
            batches += owed.div_ceil(AT_ONCE);
            is_live |= owed > 0 && cx.io.reachable.contains(*peer);
        }
        if batches != self.owed.0 {
            self.owed = (batches, Timer::default());
        }
        is_live && !cx.after(&mut self.owed.1, cx.wait(Wait::Discarded))
    }

    /// Whether an earlier roster's result has yet to be looked over, a live peer is about to answer, or more
    /// peers than may be dead have yet to say whether they have a receipt that this bank lacks.
    pub fn is_fetching(&self, listing: &[Listed], present: &Roster) -> bool {
        self.expects_more
            || self.own.len() > present.committee().t()
            || listing[self.next..].iter().any(|listed| listed.place.roster != present.id())
    }

    fn take_early(&mut self, disk: &mut dyn Disk, name: &str) -> Early {
        let early = self.early.remove(name).unwrap_or_default();
        for bank in early.keys() {
            EARLY_COPIES.remove(disk, &(name_digest(name), *bank as u64));
        }
        early
    }

    /// Fetches the receipts of the inputs that the ledger has accepted. Their banks may be gone by the result.
    fn follow_ledger(&mut self, cx: &mut Cx, results: &Results) {
        let ledger = cx.ledger;
        if cx.thorough {
            let has_ended = |name: &&String| {
                ledger.names.ending(name).is_some()
                    || ledger.names.earlier().usage(name) == Some(crate::Usage::Interrupted)
            };
            for name in Vec::from_iter(self.early.keys().filter(has_ended).cloned()) {
                self.take_early(cx.disk, &name);
            }
            for session in ledger.sessions.values().filter(|it| !results.has_delivered(it)) {
                for input in session.accepted().filter(|input| input.dealer != cx.me) {
                    let early = self.early.entry(session.terms.name.clone()).or_default();
                    if early.get(&input.dealer).is_none_or(|(known, _)| *known != input.digest) {
                        early.insert(input.dealer, (input.digest, None));
                    }
                }
            }
        }
        for (name, early) in &mut self.early {
            for (owner, (input, copy)) in early.iter_mut().filter(|(_, (_, copy))| copy.is_none()) {
                *copy = ask_owner(cx, *owner, name, *input);
                if let Some(copy) = copy.as_ref().filter(|it| !it.is_empty()) {
                    let saved = (name.clone(), *input, copy.to_vec());
                    EARLY_COPIES.put(cx.disk, &(name_digest(name), *owner as u64), &saved);
                }
            }
        }
    }

    /// Archives the copies that have come of a result, and notes those that are to be sought.
    fn look_over(
        &mut self,
        cx: &mut Cx,
        index: usize,
        term: &Term,
        verdict: &Verdict,
        mut early: Early,
    ) {
        let place = Place { roster: term.roster.id(), sequence: verdict.sequence };
        let kept = RECEIPT_COPIES.keys_under(cx.disk, &place);
        let is_discarded = EXPIRED.contains(cx.disk, &place);
        let present = &cx.identity.roster;
        for (bank, input) in verdict.inputs.iter().enumerate() {
            let Some(input) = *input else { continue };
            let lack = || Lack { place, session: verdict.session.clone(), bank, input };
            if bank == term.me {
                // The roster in service signs its own again.
                let has_ended = place.roster != present.id() || cx.io.has_left();
                if has_ended && !has_receipt(cx.disk, &lack()) {
                    for peer in (term.members_of(present) & cx.others()).iter() {
                        self.own.entry(peer).or_default().insert(index, lack());
                    }
                }
            } else if !is_discarded && !kept.contains(&(bank as u64)) {
                let came = early.remove(&bank).filter(|(known, _)| *known == input);
                let name = &term.roster.cards()[bank].name;
                if let Some(copy) = came.and_then(|(_, copy)| copy).filter(|it| !it.is_empty()) {
                    keep(cx.disk, &lack(), &copy);
                } else if let Some(owner) = present.cards().iter().position(|it| it.name == *name) {
                    self.theirs.entry(owner).or_default().insert(index, lack());
                }
            }
        }
    }

    /// An owner that lacks its receipt too is asked again after the next start or change of roster.
    fn fetch_theirs(&mut self, cx: &mut Cx) {
        for (owner, lacks) in &mut self.theirs {
            for index in newest(lacks) {
                let lack = &lacks[&index];
                let Some(copy) = ask_owner(cx, *owner, &lack.session, lack.input) else { continue };
                if !copy.is_empty() && !EXPIRED.contains(cx.disk, &lack.place) {
                    keep(cx.disk, lack, &copy);
                }
                lacks.remove(&index);
                cx.again();
            }
        }
        self.theirs.retain(|_, lacks| !lacks.is_empty());
    }

    fn fetch_own(&mut self, cx: &mut Cx, results: &Results) {
        let mut asked = BTreeMap::<usize, (Lack, Vec<Party>)>::new();
        for (peer, lacks) in &self.own {
            for index in newest(lacks) {
                asked
                    .entry(index)
                    .or_insert_with(|| (lacks[&index].clone(), Vec::new()))
                    .1
                    .push(*peer);
            }
        }
        for (index, (lack, peers)) in asked {
            let request = Request::ReceiptCopy(lack.place);
            for (peer, bytes) in cx.gather(request, peers.into_iter().collect(), RECEIPT_BYTES) {
                cx.again();
                let Some(receipt) = checked(&bytes, &lack, results) else {
                    self.own.get_mut(&peer).and_then(|lacks| lacks.remove(&index));
                    continue;
                };
                REGAINED.put(cx.disk, &lack.input, &receipt);
                self.own.values_mut().for_each(|lacks| drop(lacks.remove(&index)));
                break;
            }
        }
        self.own.retain(|_, lacks| !lacks.is_empty());
    }
}

fn newest(lacks: &BTreeMap<usize, Lack>) -> Vec<usize> {
    lacks.keys().rev().take(AT_ONCE).copied().collect()
}

fn has_receipt(disk: &mut dyn Disk, lack: &Lack) -> bool {
    REGAINED.salvage(disk, &lack.input).is_some()
}

fn keep(disk: &mut dyn Disk, lack: &Lack, copy: &[u8]) {
    RECEIPT_COPIES.put(disk, &(lack.place, lack.bank as u64), &copy.to_vec());
}

/// The receipt in a peer's answer, if it is the one that is lacking.
fn checked(bytes: &[u8], lack: &Lack, results: &Results) -> Option<Receipt> {
    let term = results.term(lack.place.roster)?;
    let old = codec::decode::<crate::Attested<crate::Acceptance>>(bytes).map(Receipt::from);
    old.into_iter().chain(codec::decode(bytes)).find(|receipt| {
        let said = &receipt.statement;
        (&said.session, said.bank, said.input) == (&lack.session, lack.bank, lack.input)
            && receipt.verify(&term.roster).is_ok()
    })
}
