//! What a dealer answers about its dealings: from its drafts, or by dealing again.
//!
//! A draft is served as soon as it is made, while the log orders its digest. Each party gets only
//! its own shares, so a draft that is never ordered gives nothing away.

use super::{Dealer, Draft, DraftPhase, input::Input, redeal_lot};
use crate::{
    DealingId, Purpose,
    avss::{Slot, headers::Headers},
    context::{cx::Cx, serving::Serve, view::View},
    ledger::{Dealing, Session},
    member::filing::Filings,
    require,
};
use bytes::Bytes;
use tidewater_base::{Party, PartySet};
use tidewater_program::Plan;

/// The plan and this bank's submissions, if it has both.
pub(super) type Own<'a> = Option<(&'a Plan, &'a Filings)>;

impl Dealer {
    fn draft_of(&self, dealing: &Dealing) -> Option<&Draft> {
        self.drafts.get(&dealing.slot()).filter(|draft| draft.header_digest == dealing.header)
    }

    /// Saves the headers of its own inputs, even if it has no disk for its shares. Without one it could
    /// not deal a Δ again.
    pub fn keep_headers(&self, cx: &mut Cx, session: &Session, headers: &mut Headers) {
        for input in session.inputs_of(cx.me).into_iter().flatten() {
            if let Some(draft) = self.draft_of(input).filter(|_| !headers.has(input.id)) {
                headers.adopt(cx, session, input, draft.encoded.clone());
            }
        }
    }

    /// This party's newest header for a slot.
    pub fn serve_header(
        &self,
        view: &mut View,
        session: &Session,
        headers: &Headers,
        slot: Slot,
    ) -> Serve {
        match (self.drafts.get(&slot), session.dealing_in(slot, view.me)) {
            (Some(draft), _) => Serve::Now(draft.encoded.clone()),
            (None, Some(dealing)) => headers.encoded(view.disk, dealing.id).into(),
            (None, None) => undealt(view, session, slot),
        }
    }

    /// The header of any party's dealing.
    pub fn serve_posted_header(
        &self,
        view: &mut View,
        session: &Session,
        headers: &Headers,
        id: DealingId,
    ) -> Serve {
        let Some(dealing) = session.avss.dealings.get(&id) else { return view.absent(id) };
        let drafted = self.draft_of(dealing).map(|draft| draft.encoded.clone());
        drafted.or_else(|| headers.encoded(view.disk, id)).into()
    }

    /// The asker's slip of this party's newest dealing for a slot. After a restart, an input that may
    /// still need its slips is dealt again whole.
    pub fn serve_slip(&self, view: &View, session: &Session, slot: Slot, asker: Party) -> Serve {
        match (self.drafts.get(&slot), session.dealing_in(slot, view.me)) {
            (Some(draft), _) => draft.serve_slip(asker),
            (None, Some(_)) => Serve::Later,
            (None, None) => undealt(view, session, slot),
        }
    }

    /// The asker's slip of a dealing of this party's.
    pub fn serve_posted_slip(
        &self,
        view: &View,
        session: &Session,
        id: DealingId,
        asker: Party,
    ) -> Serve {
        let Some(dealing) = session.avss.dealings.get(&id) else { return view.absent(id) };
        self.draft_of(dealing).map_or(Serve::Later, |draft| draft.serve_slip(asker))
    }

    /// The asker's Δ of this party's newest dealing for a slot.
    pub fn serve_delta(
        &mut self,
        view: &mut View,
        session: &Session,
        own: Own,
        headers: &Headers,
        slot: Slot,
        asker: Party,
    ) -> Serve {
        let draft =
            self.drafts.get(&slot).filter(|draft| matches!(draft.phase, DraftPhase::Posting));
        match (draft, session.dealing_in(slot, view.me)) {
            (Some(draft), _) => {
                draft.serve(view, session, asker).unwrap_or(Serve::Now(Bytes::new()))
            }
            (None, Some(dealing)) => {
                self.serve_posted_delta(view, session, own, headers, dealing.id, asker)
            }
            (None, None) => undealt(view, session, slot),
        }
    }

    /// The asker's Δ, from memory or dealt again. An input's is empty if the figures are lost. Of a
    /// long one it gives the list.
    pub fn serve_posted_delta(
        &mut self,
        view: &mut View,
        session: &Session,
        own: Own,
        headers: &Headers,
        id: DealingId,
        asker: Party,
    ) -> Serve {
        let Some(dealing) = session.avss.dealings.get(&id) else { return view.absent(id) };
        if dealing.dealer != view.me {
            return Serve::Never;
        }
        if dealing.seeded.contains(asker) {
            return Serve::Now(Bytes::new());
        }
        if session.is_long(dealing.slot()) {
            return self.serve_list(view, (session, dealing), (own, headers), asker);
        }
        if let Some(answer) = self.draft_of(dealing).and_then(|it| it.serve(view, session, asker)) {
            return answer;
        }
        let own = still_filed(own, dealing);
        if own.is_none() && matches!(dealing.slot(), Slot::Input(_)) {
            return Serve::Now(Bytes::new());
        }
        if !headers.has(id) {
            return Serve::NotYou;
        }
        let identity = view.identity;
        let shape = session.shape_of(dealing);
        if !view.paid {
            return dear(view, shape.delta_len(view.committee));
        }
        let Some(header) = headers.get(view.disk, id) else { return Serve::Never };
        let delta = match own {
            None => Some(redeal_lot(identity, session, dealing.purpose, &header, asker)),
            Some((plan, filings)) => filings.figures(view.disk).map(|figures| {
                Input::new(identity, session, plan, dealing.purpose, figures).delta(&header, asker)
            }),
        };
        // Another Δ under the same pad would show the asker how the two differ.
        let is_committed = |delta: &Bytes| header.matches(&shape, view.committee, asker, delta);
        Serve::Now(delta.filter(is_committed).unwrap_or_default())
    }

    /// The asker's fragments of what this party has dispersed for a slot, but for those it `has`.
    pub fn serve_fragments(
        &self,
        session: &Session,
        slot: Slot,
        has: PartySet,
        asker: Party,
    ) -> Serve {
        match self.drafts.get(&slot).map(|draft| &draft.phase) {
            _ if session.is_long(slot) => Serve::Never,
            Some(DraftPhase::Chasing(id, chase)) => {
                chase.serve(&session.avss.dealings[id], asker, has)
            }
            _ => Serve::Later,
        }
    }

    /// The asker's fragment of the Δ that this party has dispersed for `owner`, of a long book.
    pub fn serve_fragment(
        &self,
        view: &View,
        session: &Session,
        (id, owner): (DealingId, Party),
        asker: Party,
    ) -> Serve {
        let Some(dealing) = session.avss.dealings.get(&id) else { return view.absent(id) };
        match self.draft_of(dealing).map(|draft| &draft.phase) {
            _ if !session.is_long(dealing.slot()) || dealing.dealer != view.me => Serve::Never,
            Some(DraftPhase::Chasing(_, chase)) => chase.serve_one(dealing, asker, owner),
            _ => Serve::Later,
        }
    }
}

impl Draft {
    fn serve_slip(&self, asker: Party) -> Serve {
        self.slips.get(&asker).cloned().map_or(Serve::NotYou, Serve::Now)
    }

    /// The asker's Δ, if it is held, or is a lot's that was served before.
    fn serve(&self, view: &View, session: &Session, asker: Party) -> Option<Serve> {
        if let Some(delta) = self.deltas.get(&asker) {
            self.served.set(self.served.get() | PartySet::from_iter([asker]));
            return Some(Serve::Now(delta.clone()));
        }
        let Purpose::Lot { lot, .. } = self.purpose else { return None };
        require(self.served.get().contains(asker))?;
        if !session.preprocessing.lots.contains_key(&lot) {
            return Some(view.absent(lot));
        }
        let shape = session.shape(view.me, self.purpose);
        if !view.paid {
            return Some(dear(view, shape.delta_len(view.committee)));
        }
        Some(Serve::Now(redeal_lot(view.identity, session, self.purpose, &self.header, asker)))
    }
}

/// The answer about a slot for which this party has no dealing.
fn undealt(view: &View, session: &Session, slot: Slot) -> Serve {
    let accepted = session.accepted_of(view.me).map_or(0, Dealing::version);
    match slot {
        Slot::Lot(lot) if !session.preprocessing.lots.contains_key(&lot) => view.absent(lot),
        // The asker's ledger may be ahead, with a pending input retracted or the books open again.
        Slot::Input(version) if version > accepted && !session.is_sealed() => Serve::Later,
        _ if session.takes_header(view.me, slot.purpose()) => Serve::Later,
        _ => Serve::Never,
    }
}

/// The plan and the submissions, if the newest of those is what `dealing` was made from.
pub(super) fn still_filed<'a>(own: Own<'a>, dealing: &Dealing) -> Own<'a> {
    own.filter(|(_, filings)| {
        filings.newest().is_some_and(|entry| entry.digest() == Some(dealing.digest))
    })
}

/// What it costs to compute a Δ of this length again: each of the t+1 values that fix a sharing is read.
pub(super) fn dear(view: &View, delta_len: usize) -> Serve {
    Serve::Dear(delta_len * (view.committee.t() + 1))
}
