//! What members sign for filers while a session is in the ledger: that it has opened, and that a book is
//! folded. Any member signs from its ledger whenever it is asked, and any member gathers a quorum.

use super::{Confirmed, Request, form::Form, roots::Roots};
use crate::{
    Attested, Ledger, SessionId, Statement,
    context::{
        cx::{Cx, Timer},
        serving::Serve,
        view::View,
        waits::Wait,
    },
    ledger::Session,
    results::Signatures,
};
use std::collections::{BTreeMap, VecDeque};
use tidewater_base::{Digest, PartySet};
use tidewater_evidence::{FilerReceipt, Folded, FoldedBook, Opened};

/// What a member's listener needs to take packets for one session.
#[derive(Clone)]
pub struct Counter {
    /// The proof that the session has opened.
    pub opened: Attested<Opened>,
    /// What its packets must fit.
    pub form: Form,
    /// The members that filers had best seed.
    pub hint: PartySet,
    /// The disk that packets must leave free for the session.
    pub disk: u64,
    /// Whether this member would still carry a book.
    pub is_open: bool,
}

/// A proposal, and a position in its register.
type Seat = (Digest, u32);
/// A seat, and whether its receipt is to be confirmed, or else signed.
type Errand = (Seat, bool);

#[derive(Default)]
pub(crate) struct Receipts {
    /// For each open session with filers.
    pub opened: BTreeMap<SessionId, Attested<Opened>>,
    openings: BTreeMap<SessionId, Signatures>,
    /// The errands that wait or are being served, with the last challenge. Each has one place,
    /// however often its filer asks.
    sought: BTreeMap<Errand, Option<Digest>>,
    /// In the order in which they asked.
    waiting: VecDeque<Errand>,
    served: BTreeMap<Errand, Gathering>,
    /// Receipts for the driver.
    pub gathered: Vec<FilerReceipt>,
    /// Likewise.
    pub confirmed: Vec<Attested<Confirmed>>,
}

#[derive(Default)]
struct Gathering {
    /// The digest of the statement that the signatures are on.
    statement: Digest,
    signatures: Signatures,
    patience: Timer,
}

impl Receipts {
    /// Gathers the receipt of a seat's newest book, or else of its book in the tranche. Those requests wait
    /// at the members until that is folded, which saves a hop.
    pub fn seek(&mut self, proposal: Digest, seat: u32) {
        self.enqueue((proposal, seat), None);
    }

    /// Gathers a quorum's answer to a filer's challenge.
    pub fn confirm(&mut self, proposal: Digest, seat: u32, challenge: Digest) {
        self.enqueue((proposal, seat), Some(challenge));
    }

    fn enqueue(&mut self, seat: Seat, challenge: Option<Digest>) {
        let errand = (seat, challenge.is_some());
        if self.sought.insert(errand, challenge).is_none() {
            self.waiting.push_back(errand);
        }
    }

    pub fn advance(&mut self, cx: &mut Cx) {
        self.gather_openings(cx);
        let at_once = cx.limits.tuning.receipts_at_once;
        while self.served.len() < at_once
            && let Some(seat) = self.waiting.pop_front()
        {
            self.served.insert(seat, Gathering::default());
        }
        let is_over = |errand @ (seat, _): &Errand, gathering: &mut Gathering| {
            let known = folded(cx.ledger, *seat);
            let is_folded = known.is_some();
            // A fold may stall, and must then keep no other seat waiting.
            let foreseen = || foreseen(cx.ledger, *seat).filter(|_| self.waiting.is_empty());
            let Some(folded) = known.or_else(foreseen) else { return true };
            let (proposal, seat) = *seat;
            let is_signed = if let Some(challenge) = self.sought[errand] {
                let claim = Confirmed::of(&folded, challenge);
                let signed = gathering.advance(cx, Request::Confirmation(claim), claim);
                signed.map(|it| self.confirmed.push(it)).is_some()
            } else {
                let request = Request::Receipt { proposal, seat, statement: folded.digest() };
                let signed = gathering.advance(cx, request, folded).filter(|_| is_folded);
                signed.map(|it| self.gathered.push(it)).is_some()
            };
            is_signed || cx.after(&mut gathering.patience, cx.wait(Wait::Receipt))
        };
        for (errand, _) in Vec::from_iter(self.served.extract_if(.., is_over)) {
            self.sought.remove(&errand);
        }
        if self.served.len() < at_once && !self.waiting.is_empty() {
            cx.again();
        }
    }

    fn gather_openings(&mut self, cx: &mut Cx) {
        if !cx.changed && self.openings.is_empty() {
            return;
        }
        let sessions = &cx.ledger.sessions;
        self.opened.retain(|id, _| sessions.contains_key(id));
        self.openings.retain(|id, _| sessions.contains_key(id) && !self.opened.contains_key(id));
        for session in sessions.values() {
            if !self.opened.contains_key(&session.id)
                && let Some(statement) = opening_of(session)
            {
                let signatures = self.openings.entry(session.id).or_default();
                let opened = signatures.collect(cx, Request::Opened(session.id).into(), statement);
                self.opened.extend(opened.map(|opened| (session.id, opened)));
            }
        }
    }

    pub fn serve(view: &View, request: Request) -> Serve {
        let statement = match request {
            Request::Opened(id) => match view.ledger.sessions.get(&id) {
                Some(session) => opening_of(session).map(|opened| opened.digest()),
                None => return view.absent(id),
            },
            Request::Receipt { proposal, seat, statement } => {
                let own = folded(view.ledger, (proposal, seat));
                own.map(|own| own.digest()).filter(|own| *own == statement)
            }
            Request::Confirmation(claim) => folded(view.ledger, (claim.proposal, claim.position))
                .filter(|own| own.digest() == claim.receipt)
                .map(|_| claim.digest()),
            Request::Ending(session) => return Roots::sign_ending(view, session),
        };
        statement.map(|digest| view.sign(digest)).into()
    }
}

impl Gathering {
    fn advance<S: Statement>(
        &mut self,
        cx: &mut Cx,
        request: Request,
        claim: S,
    ) -> Option<Attested<S>> {
        let statement = claim.digest();
        // The patience runs on, or a filer could keep its place with corrections.
        if self.statement != statement {
            (self.statement, self.signatures) = (statement, Signatures::default());
        }
        self.signatures.collect(cx, request.into(), claim)
    }
}

/// The newest book of a seat.
fn folded(ledger: &Ledger, seat: Seat) -> Option<Folded> {
    statement(ledger, seat, |session| session.filers.seats.get(&seat.1).copied())
}

/// What that will be if the tranche is folded. Nobody signs it before then.
fn foreseen(ledger: &Ledger, seat: Seat) -> Option<Folded> {
    statement(ledger, seat, |session| {
        let id = *session.filers.complete.get(&seat.1)?;
        session.filers.is_in_tranche(id).then(|| session.as_folded(id))
    })
}

/// There is none unless the session is in the ledger, and not abandoned.
fn statement(
    ledger: &Ledger,
    (proposal, position): Seat,
    book: impl FnOnce(&Session) -> Option<FoldedBook>,
) -> Option<Folded> {
    let mut sessions = ledger.sessions.values().filter(|session| !session.is_abandoned());
    let session = sessions.find(|session| session.terms.proposal == proposal)?;
    let seat = book(session)?;
    Some(Folded { session: session.terms.name.clone(), proposal, position, seat })
}

fn opening_of(session: &Session) -> Option<Opened> {
    let method = session.terms.filers.as_ref()?.signed_method();
    let name = session.terms.name.clone();
    let proposal = session.terms.proposal;
    Some(Opened { session: name, proposal, id: session.id.0, method })
}
