//! What members sign for filers: that a session has opened, that a book is folded, and that it still
//! stands. Any member signs from its ledger or from a delivered outcome, and any member gathers a
//! quorum. After a handover the new roster signs, from the outcomes that t+1 of its members have kept.

use super::{
    Agenda, Inquiry, Question, Request,
    agenda::{Carriers, agenda},
    archived::Archived,
    form::Form,
    gathering::Line,
    misgivings::Misgivings,
    unfinished::UnfinishedNames,
    vouchers::{Voucher, Vouchers},
};
use crate::{
    Attested, Ledger, SessionId, Statement,
    context::{cx::Cx, serving::Serve, view::View},
    ledger::Session,
    results::{Results, Signatures},
};
use std::collections::BTreeMap;
use tidewater_base::{Digest, Party, PartySet};
use tidewater_evidence::{Confirmation, Current, Filed, FilerReceipt, Opened, Seat};

/// Others can have this member read so many older outcomes a second.
const READS_PER_S: usize = 2;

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

#[derive(Default)]
pub(crate) struct Receipts {
    /// For each open session with filers.
    pub opened: BTreeMap<SessionId, Attested<Opened>>,
    openings: BTreeMap<SessionId, Signatures>,
    for_receipts: Line<Question>,
    /// A line of their own, since any filer can ask for any number.
    for_confirmations: Line<Question>,
    for_agendas: Line<Inquiry>,
    archived: Archived,
    vouchers: Vouchers,
    misgivings: Misgivings,
    unfinished: UnfinishedNames,
    /// Receipts for the driver.
    pub gathered: Vec<FilerReceipt>,
    /// Confirmations for the driver.
    pub confirmed: Vec<Confirmation>,
    /// Agendas for the driver.
    pub agendas: Vec<Attested<Agenda>>,
}

impl Receipts {
    /// Gathers the receipt of a seat's newest book, if it has one.
    pub fn seek(&mut self, proposal: Digest, seat: u32) {
        self.for_receipts.join(Question { proposal, seat, challenge: Digest::default() });
    }

    /// Gathers the answer to a filer's question, if its session stands.
    pub fn confirm(&mut self, question: Question) {
        self.for_confirmations.join(question);
    }

    /// Gathers a filer's agenda.
    pub fn inquire(&mut self, inquiry: Inquiry) {
        self.for_agendas.join(inquiry);
    }

    pub fn advance(&mut self, cx: &mut Cx, results: &Results, carriers: &Carriers) {
        self.unfinished.follow(cx, results.delivered());
        self.misgivings.follow(cx);
        self.gather_openings(cx);
        let archived = &mut self.archived;

        self.gathered.extend(self.for_receipts.advance(cx, |view, question, _| {
            let filed = filed(standing(archived, view, results, question)?)?;
            Some((Request::Receipt(question, filed.digest()), filed))
        }));
        self.confirmed.extend(self.for_confirmations.advance(cx, |view, question, _| {
            let (_, current) = standing(archived, view, results, question)?;
            Some((Request::Confirmation(question, current.digest()), current))
        }));
        self.agendas.extend(self.for_agendas.advance(cx, |view, inquiry, falls_back| {
            let agenda = agenda(view, carriers, inquiry, falls_back);
            Some((Request::Agenda(inquiry, agenda.digest()), agenda))
        }));
        self.archived.tidy(results);
        self.vouchers.advance(cx);
    }

    /// Whether a request has left work for another turn.
    pub fn has_new_work(&self) -> bool {
        self.vouchers.has_new
    }

    fn gather_openings(&mut self, cx: &mut Cx) {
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

    pub fn serve(
        &mut self,
        view: &mut View,
        results: &Results,
        carriers: &Carriers,
        request: Request,
        asker: Party,
    ) -> Serve {
        let statement = match request {
            Request::Opened(id) => match view.ledger.sessions.get(&id) {
                Some(session) => opening_of(session).map(|opened| opened.digest()),
                None => return view.absent(id),
            },
            Request::Receipt(question, claimed)
            | Request::Confirmation(question, claimed)
            | Request::Voucher(question, claimed) => {
                let Some(session) = unfinished(view.ledger, question) else {
                    let is_voucher = matches!(request, Request::Voucher(..));
                    let voucher = is_voucher.then(|| Voucher(claimed).digest());
                    return self.serve_past(view, results, asker, question, claimed, voucher);
                };
                let own = standing(&mut self.archived, view, results, question);
                let own = match request {
                    Request::Receipt(..) => own.and_then(filed).map(|filed| filed.digest()),
                    Request::Confirmation(..)
                        if self.misgivings.allows(view, session, question) =>
                    {
                        own.map(|(_, current)| current.digest())
                    }
                    _ => None,
                };
                own.filter(|own| *own == claimed)
            }
            Request::Agenda(inquiry, claimed) => {
                let own = |is_whole| agenda(view, carriers, inquiry, is_whole).digest();
                [false, true].into_iter().map(own).find(|own| *own == claimed)
            }
        };
        statement.map(|digest| view.sign(digest)).into()
    }

    /// Signs what a delivered result bears out, or else the `voucher` for that.
    fn serve_past(
        &mut self,
        view: &mut View,
        results: &Results,
        asker: Party,
        question: Question,
        claimed: Digest,
        voucher: Option<Digest>,
    ) -> Serve {
        let is_dear = self.archived.is_dear(view, results, question.proposal);
        if is_dear && !view.paid {
            return Serve::Dear(view.limits.tuning.spare_bytes_per_s as usize / READS_PER_S);
        }
        let is_true = match standing(&mut self.archived, view, results, question) {
            Some(own) => {
                own.1.digest() == claimed || filed(own).is_some_and(|it| it.digest() == claimed)
            }
            None => voucher.is_none() && self.vouchers.take(view, asker, question, claimed),
        };
        let signature = is_true.then(|| view.sign(voucher.unwrap_or(claimed)));
        // Only an answer is charged for.
        signature.or(is_dear.then(Default::default)).into()
    }
}

fn unfinished(ledger: &Ledger, question: Question) -> Option<&Session> {
    ledger.sessions.values().find(|session| session.terms.proposal == question.proposal)
}

/// The name of a session that is in the ledger or has a result here, and where a filer stands in it.
/// One that is abandoned gives nothing.
fn standing(
    archived: &mut Archived,
    view: &mut View,
    results: &Results,
    question: Question,
) -> Option<(String, Current)> {
    let Question { proposal, seat: position, challenge } = question;
    let current = |seats: &BTreeMap<u32, Seat>, open_until| {
        let seat = seats.get(&position).copied();
        Current { proposal, position, challenge, seat, open_until }
    };
    if let Some(session) = unfinished(view.ledger, question) {
        let open_until = session.sequence().is_none().then_some(session.closing.cutoff);
        let answer = (session.terms.name.clone(), current(&session.filers.seats, open_until));
        return (!session.is_abandoned()).then_some(answer);
    }
    let (name, seats) = archived.seats(view, results, proposal)?;
    Some((name, current(seats, None)))
}

fn filed((session, current): (String, Current)) -> Option<Filed> {
    let Current { proposal, position, seat, .. } = current;
    Some(Filed { session, proposal, position, seat: seat? })
}

fn opening_of(session: &Session) -> Option<Opened> {
    let method = session.terms.filers.as_ref()?.method;
    let name = session.terms.name.clone();
    let proposal = session.terms.proposal;
    Some(Opened { session: name, proposal, id: session.id.0, method })
}
