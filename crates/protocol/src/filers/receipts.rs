//! What members sign for filers: that a session has opened, that a book is folded, and that it still
//! stands. Any member signs from its ledger or from a delivered outcome, and any member gathers a
//! quorum. After a handover the new roster signs, from the outcomes that its members have kept.

use super::{
    Agenda, Inquiry, Question, Request,
    agenda::{Carriers, agenda},
    form::Form,
    gathering::Line,
    misgivings::Misgivings,
    unfinished::UnfinishedNames,
};
use crate::{
    Attested, SessionId, Statement,
    archive::{OUTCOMES, Place},
    ledger::Session,
    runtime::{context::Cx, serving::Serve, view::View},
    session::results::{Results, Signatures},
};
use std::collections::{BTreeMap, btree_map::Entry};
use tidewater_base::{Digest, PartySet};
use tidewater_evidence::{Confirmation, Current, Filed, FilerReceipt, Opened, Seat};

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
    misgivings: Misgivings,
    unfinished: UnfinishedNames,
    /// Receipts for the driver.
    pub gathered: Vec<FilerReceipt>,
    /// Confirmations for the driver.
    pub confirmed: Vec<Confirmation>,
    /// Agendas for the driver.
    pub agendas: Vec<Attested<Agenda>>,
}

/// The seats of those of the latest results that were asked about. An abandoned one lists none.
#[derive(Default)]
struct Archived(BTreeMap<Place, Option<BTreeMap<u32, Seat>>>);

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
        archived.0.retain(|kept, _| results.latest().any(|(place, _)| place == *kept));

        self.gathered.extend(self.for_receipts.advance(cx, |view, question, _| {
            let filed = archived.filed(view, results, question)?;
            let Question { proposal, seat, .. } = question;
            Some((Request::Receipt { proposal, seat, book: filed.seat.book }, filed))
        }));
        self.confirmed.extend(self.for_confirmations.advance(cx, |view, question, _| {
            let (_, current) = archived.current(view, results, question)?;
            Some((Request::Confirmation(question, current.digest()), current))
        }));
        self.agendas.extend(self.for_agendas.advance(cx, |view, inquiry, falls_back| {
            let agenda = agenda(view, carriers, inquiry, falls_back);
            Some((Request::Agenda(inquiry, agenda.digest()), agenda))
        }));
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
    ) -> Serve {
        let statement = match request {
            Request::Opened(id) => match view.ledger.sessions.get(&id) {
                Some(session) => opening_of(session).map(|opened| opened.digest()),
                None => return view.absent(id),
            },
            Request::Receipt { proposal, seat, book } => {
                let question = Question { proposal, seat, challenge: Digest::default() };
                let filed = self.archived.filed(view, results, question);
                filed.filter(|filed| filed.seat.book == book).map(|filed| filed.digest())
            }
            Request::Confirmation(question, claimed) => {
                let mut asked = view
                    .ledger
                    .sessions
                    .values()
                    .filter(|it| it.terms.proposal == question.proposal);
                if asked.any(|session| !self.misgivings.allows(view, session, question)) {
                    return Serve::Later;
                }
                let own = self.archived.current(view, results, question);
                own.map(|(_, current)| current.digest()).filter(|own| *own == claimed)
            }
            Request::Agenda(inquiry, claimed) => {
                let own = |is_whole| agenda(view, carriers, inquiry, is_whole).digest();
                [false, true].into_iter().map(own).find(|own| *own == claimed)
            }
        };
        statement.map(|digest| view.sign(digest)).into()
    }
}

impl Archived {
    /// The name of a session that is in the ledger or among the latest results, and where a filer
    /// stands in it. One that is abandoned gives nothing.
    fn current(
        &mut self,
        view: &mut View,
        results: &Results,
        Question { proposal, seat: position, challenge }: Question,
    ) -> Option<(String, Current)> {
        let current = |seats: &BTreeMap<u32, Seat>, open_until| {
            let seat = seats.get(&position).copied();
            Current { proposal, position, challenge, seat, open_until }
        };
        let mut sessions = view.ledger.sessions.values();
        if let Some(session) = sessions.find(|session| session.terms.proposal == proposal) {
            let open_until = session.sequence().is_none().then_some(session.closing.cutoff);
            let answer = (session.terms.name.clone(), current(&session.filers.seats, open_until));
            return (!session.is_abandoned()).then_some(answer);
        }
        let (place, verdict) = results.latest().find(|(_, it)| it.proposal == proposal)?;
        let seats = match self.0.entry(place) {
            Entry::Occupied(kept) => kept.into_mut(),
            // One that is missing or damaged may be fetched again.
            Entry::Vacant(free) => free.insert(OUTCOMES.salvage(view.disk, &place)?.seats()),
        };
        let seats = seats.as_ref()?;
        Some((verdict.session.clone(), current(seats, None)))
    }

    fn filed(&mut self, view: &mut View, results: &Results, question: Question) -> Option<Filed> {
        let (session, Current { proposal, position, seat, .. }) =
            self.current(view, results, question)?;
        Some(Filed { session, proposal, position, seat: seat? })
    }
}

fn opening_of(session: &Session) -> Option<Opened> {
    let method = session.terms.filers.as_ref()?.method;
    let name = session.terms.name.clone();
    let proposal = session.terms.proposal;
    Some(Opened { session: name, proposal, id: session.id.0, method })
}
