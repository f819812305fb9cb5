//! A king's audit of a failed slice: decode everyone's shares, recompute each answer, ban the liars.
//!
//! Masks have degree 2t and cannot be decoded, so each party's word is taken for its own. A liar
//! that reveals masks to fit its answer is left to the [`Trail`].

use super::{king::Transcript, trail::Trail};
use crate::{
    Id, Motion, Offence, Topic,
    context::Cx,
    ledger::{Lot, Session, SliceState},
};
use std::collections::BTreeMap;
use tidewater_algebra::{Field, from_bytes, point};
use tidewater_base::{Digest, Party, PartySet};
use tidewater_sharing::{
    decode::{self, Decoder},
    reduction::{self, Layout},
};

struct Audit<F> {
    layout: Layout,
    transcripts: Vec<Transcript>,
    /// Present until the shares are decoded.
    decoder: Option<Decoder<F>>,
    /// The members whose answers have not been compared, with their true shares once decoded.
    unjudged: BTreeMap<Party, Vec<F>>,
    /// What each party says its masks are, for as long as a trail may need them.
    masks: BTreeMap<Party, Vec<F>>,
    /// Whether a trail could still add something.
    unexplained: bool,
    trail: Option<Trail<F>>,
}

#[derive(Default)]
pub(super) struct Audits<F> {
    open: BTreeMap<Id, Audit<F>>,
}

fn members(transcripts: &[Transcript]) -> PartySet {
    transcripts.iter().flat_map(|transcript| transcript.answers.keys().copied()).collect()
}

impl<F: Field> Audits<F> {
    /// Takes the transcripts of this king's slice of a lot that has ended.
    pub fn conclude(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        lot: Id,
        transcripts: Vec<Transcript>,
    ) -> Option<()> {
        let slice = session.lots.get(&lot)?.slices.get(&cx.me)?;
        if slice.state == SliceState::Good {
            cx.io.reputation.update_debtors(cx.disk, PartySet::default(), members(&transcripts));
        } else if session.attempt.audits.get(&cx.me) == Some(&lot) && !transcripts.is_empty() {
            let decoder = Decoder::new(
                cx.committee,
                slice.layout.randoms(),
                cx.fresh("tidewater 1 audit decoding", &lot),
            );
            let unjudged =
                members(&transcripts).iter().map(|member| (member, Vec::new())).collect();
            self.open.insert(
                lot,
                Audit {
                    layout: slice.layout,
                    transcripts,
                    decoder: Some(decoder),
                    unjudged,
                    masks: BTreeMap::new(),
                    unexplained: session.lots[&lot].is_wrecked(cx.committee),
                    trail: None,
                },
            );
        }
        Some(())
    }

    /// Returns the members that must not be picked until their answers are cleared. These debts
    /// lapse with the attempt, after which a debtor is only ranked last.
    pub fn advance(&mut self, cx: &mut Cx, session: &Session) -> PartySet {
        let due = session.attempt.audits.get(&cx.me).copied();
        self.open.retain(|lot, audit| {
            session.lots.contains_key(lot)
                && !audit.owing().is_empty()
                && (audit.decoder.is_none() || due == Some(*lot))
        });
        self.open
            .iter_mut()
            .for_each(|(lot, audit)| audit.advance(cx, session, &session.lots[lot]));
        // After a restart there is no transcript, and the audit names nobody.
        if let Some(lot) =
            due.filter(|lot| self.open.get(lot).is_none_or(|audit| audit.decoder.is_none()))
        {
            cx.motion(session, Motion::Audited(lot));
        }
        self.open.values().fold(PartySet::default(), |all, audit| all | audit.owing())
    }
}

impl<F: Field> Audit<F> {
    fn owing(&self) -> PartySet {
        let traced = self.trail.as_ref().map(Trail::owing).unwrap_or_default();
        traced | self.unjudged.keys().copied().collect()
    }

    fn advance(&mut self, cx: &mut Cx, session: &Session, lot: &Lot) {
        let (before, unjudged) = (self.owing(), self.unjudged.keys().copied().collect());
        let max_len = self.layout.masks() * F::BYTES;
        for (party, bytes) in cx.gather_in(session, Topic::Masks(lot.id), unjudged, max_len) {
            self.masks.insert(party, from_bytes(&bytes).unwrap_or_default());
        }
        if self.decode(cx, session, lot.id).is_none() {
            return;
        }
        self.judge(cx, session, lot.id);
        let used = self.transcripts.iter().fold(PartySet::default(), |all, one| all | one.members);
        if self.unexplained && used.iter().all(|member| !self.unjudged.contains_key(&member)) {
            self.unexplained = false;
            let start = |transcript| Trail::start(lot, cx.me, transcript, &self.masks);
            self.trail = self.transcripts.iter().find_map(start);
        }
        if !self.unexplained {
            self.masks.clear();
        }
        if let Some(trail) = &mut self.trail {
            trail.advance(cx, session, lot);
        }
        cx.io.reputation.update_debtors(cx.disk, self.owing(), before - self.owing());
    }

    /// Finds everyone's true shares of the slice's random values.
    fn decode(&mut self, cx: &mut Cx, session: &Session, lot: Id) -> Option<()> {
        let Some(decoder) = &mut self.decoder else { return Some(()) };
        let max_len = self.layout.randoms() * F::BYTES;
        for (holder, bytes) in cx.gather_in(session, Topic::Audit(lot), cx.committee.all(), max_len)
        {
            decoder.add(holder, from_bytes(&bytes).unwrap_or_default());
        }
        let shares =
            decoder.decode(&self.unjudged.keys().copied().map(point).collect::<Vec<F>>())?;
        for liar in decoder.liars().iter() {
            cx.accuse(
                liar,
                Offence::WrongShare,
                format_args!("2t+1 parties contradict its shares in the audit of lot {lot}"),
            );
        }
        self.unjudged.values_mut().zip(shares).for_each(|(slot, shares)| *slot = shares);
        self.decoder = None;
        Some(())
    }

    fn judge(&mut self, cx: &mut Cx, session: &Session, lot: Id) {
        let slice = session.slice_context(lot, cx.me);
        for (&party, masks) in &self.masks {
            let Some(shares) = self.unjudged.remove(&party) else { continue };
            if !self.agrees(slice, party, &shares, masks) {
                self.unexplained = false;
                cx.accuse(
                    party,
                    Offence::BadPreprocessing,
                    format_args!(
                        "its answer in lot {lot} is not what its shares and revealed masks give"
                    ),
                );
            }
        }
    }

    /// Whether every answer of a party is what its revealed masks and true shares give.
    fn agrees(&self, slice: Digest, party: Party, shares: &[F], masks: &[F]) -> bool {
        masks.len() == self.layout.masks()
            && self.transcripts.iter().all(|Transcript { product, answers, .. }| {
                let answer = || reduction::answer(&self.layout, slice, *product, shares, masks);
                answers.get(&party).is_none_or(|digest| decode::digest(&answer()) == *digest)
            })
    }
}
