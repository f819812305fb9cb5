//! Follows masks that are no sharing of zero back to a party that made its own up.
//!
//! Each member gives its share from every dealer at one faulty place. Some dealer's shares are then
//! no sharing of zero either, and the members open that dealing, whose header binds them. This
//! shows masks of other slices, so it is only for a wrecked lot.

use super::{
    king::Transcript,
    recovery::{REVEAL_BYTES, exposed_shares},
};
use crate::{
    Offence, Topic,
    context::Cx,
    ledger::{Lot, Session},
};
use std::{collections::BTreeMap, slice};
use tidewater_algebra::{Field, extract, from_bytes};
use tidewater_base::{Party, PartySet};
use tidewater_sharing::reduction::interpolate;

pub(super) struct Trail<F> {
    /// The faulty place among the extracted zeros.
    row: usize,
    column: usize,
    /// The share at that place that each member has yet to account for.
    claims: BTreeMap<Party, F>,
    /// Each member's share from every dealer.
    traces: BTreeMap<Party, Vec<F>>,
    /// The dealer that the claims have been narrowed to.
    dealer: Option<Party>,
}

fn first_fault<F: Field>(members: PartySet, shares: impl Fn(Party) -> Vec<F>) -> Option<usize> {
    let shares: BTreeMap<_, _> = members.iter().map(|member| (member, shares(member))).collect();
    interpolate(members, |member| &shares[&member]).iter().position(|value| *value != F::ZERO)
}

fn convict(cx: &mut Cx, lot: &Lot, member: Party) {
    let evidence = format_args!("its masks in lot {} are not those that it was dealt", lot.id);
    cx.accuse(member, Offence::BadPreprocessing, evidence);
}

impl<F: Field> Trail<F> {
    /// There is none if the `masks` that the members revealed for this reduction share zeros.
    pub fn start(
        lot: &Lot,
        king: Party,
        transcript: &Transcript,
        masks: &BTreeMap<Party, Vec<F>>,
    ) -> Option<Self> {
        let (slice, members) = (&lot.slices[&king], transcript.members);
        let span = slice.layout.mask_span(transcript.stage);
        let fault =
            span.start + first_fault(members, |member| masks[&member][span.clone()].to_vec())?;
        let place = slice.mask_offset + fault;
        Some(Self {
            row: place / lot.zeros,
            column: place % lot.zeros,
            claims: members.iter().map(|member| (member, masks[&member][fault])).collect(),
            traces: BTreeMap::new(),
            dealer: None,
        })
    }

    pub fn owing(&self) -> PartySet {
        self.claims.keys().copied().collect()
    }

    pub fn advance(&mut self, cx: &mut Cx, session: &Session, lot: &Lot) {
        if self.dealer.is_none() {
            self.find_dealer(cx, session, lot);
        }
        if let Some(dealer) = self.dealer {
            self.open(cx, session, lot, dealer);
        }
    }

    fn find_dealer(&mut self, cx: &mut Cx, session: &Session, lot: &Lot) -> Option<()> {
        let (topic, dealers, t) =
            (Topic::Trace(lot.id, self.column), lot.dealings.len(), cx.committee.t());
        for (member, bytes) in cx.gather_in(session, topic, self.owing(), dealers * F::BYTES) {
            let Some(claim) = self.claims.remove(&member) else { continue };
            let trace = from_bytes::<F>(&bytes).filter(|trace| {
                let rows: Vec<_> = trace.iter().map(slice::from_ref).collect();
                trace.len() == dealers && extract(&rows, t)[self.row] == claim
            });
            match trace {
                Some(trace) => _ = self.traces.insert(member, trace),
                None => convict(cx, lot, member),
            }
        }
        crate::require(self.traces.len() == 2 * t + 1)?;
        let members = self.traces.keys().copied().collect();
        let fault = first_fault(members, |member| self.traces[&member].clone())?;
        self.claims = self.traces.iter().map(|(member, trace)| (*member, trace[fault])).collect();
        self.dealer = lot.dealings.keys().copied().nth(fault);
        Some(())
    }

    fn open(&mut self, cx: &mut Cx, session: &Session, lot: &Lot, dealer: Party) {
        let dealing = &session.dealings[&lot.dealings[&dealer]];
        let shape = session.shape_of(dealing);
        let max_len = REVEAL_BYTES + shape.delta_len(cx.committee);
        for (member, bytes) in
            cx.gather_in(session, Topic::Dealt(lot.id, dealer), self.owing(), max_len)
        {
            let Some(claim) = self.claims.remove(&member) else { continue };
            let shares = exposed_shares::<F>(cx, &shape, &dealing.header, member, &bytes);
            if shares.is_none_or(|shares| shares[lot.length + self.column] != claim) {
                convict(cx, lot, member);
            }
        }
    }
}
