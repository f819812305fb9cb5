//! Burnt lots: confessing this party's dealing, testing the others' confessions, and as king
//! finding who lied.

use super::{Lot, LotState, LotUse, Motion};
use crate::{
    LotId, Offence,
    avss::{dealer::lot_seed, holdings::Holdings},
    ledger::Session,
    runtime::context::Cx,
};
use rayon::prelude::*;
use std::collections::BTreeMap;
use tidewater_base::{Party, PartySet};
use tidewater_sharing::{dealing::Confession, reduction::Audit};

/// The confessions that are tested in one turn. Each costs about as much as a dealing.
const AT_ONCE: usize = 8;

#[derive(Default)]
pub(super) struct Audits(BTreeMap<LotId, Inquest>);

#[derive(Default)]
struct Inquest {
    tested: PartySet,
    refuted: PartySet,
    /// What this party was answered as king, and the confessions so far. A restart loses it.
    own: Option<(Audit, BTreeMap<Party, Confession>)>,
}

impl Audits {
    /// Takes what this party was answered as king of a lot that is now burnt.
    pub fn begin(&mut self, lot: LotId, audit: Audit) {
        self.0.insert(lot, Inquest { own: Some((audit, BTreeMap::new())), ..Inquest::default() });
    }

    pub fn advance(&mut self, cx: &mut Cx, session: &Session, holdings: &mut Holdings) {
        let burnt = &session.online.attempt.setbacks.burnt;
        self.0.retain(|lot, _| burnt.contains(lot));
        for lot in burnt.iter().map(|id| &session.preprocessing.lots[id]) {
            self.0.entry(lot.id).or_default().advance(cx, session, lot, holdings);
        }
        for liar in cx.io.reputation.guilty_of(Offence::BadPreprocessing).iter() {
            if cx.ledger.record.blames.get(&liar).is_none_or(|kings| !kings.contains(cx.me)) {
                cx.motion(session, Motion::Blame(liar));
            }
        }
    }
}

impl Inquest {
    fn advance(&mut self, cx: &mut Cx, session: &Session, lot: &Lot, holdings: &mut Holdings) {
        let LotState::Burnt { seeds, refutations } = &lot.state else { return };
        if cx.thorough {
            lot.dealings.values().for_each(|dealing| holdings.release(cx, *dealing));
        }
        if let Some(own) = lot.dealings.get(&cx.me).filter(|_| !seeds.contains_key(&cx.me)) {
            let seed = lot_seed(cx.identity, &session.shape_of(&session.avss.dealings[own]));
            cx.motion(session, Motion::Confess(lot.id, seed));
        }
        // Nobody is shut out for a trial, so only its kings need its confessions.
        if self.tested.len() < seeds.len()
            && (self.own.is_some() || matches!(lot.usage, LotUse::Stock(_)))
        {
            self.test(cx, session, lot, seeds, holdings);
        }
        for dealer in self.refuted.iter() {
            if refutations.get(&dealer).is_none_or(|by| !by.contains(cx.me)) {
                cx.motion(session, Motion::Refute(lot.id, dealer));
            }
        }
        let Some((audit, confessions)) =
            self.own.take_if(|(_, all)| all.len() == lot.dealings.len())
        else {
            return;
        };
        for liar in audit.liars(&confessions.values().collect::<Vec<_>>()).iter() {
            let evidence = format_args!(
                "its answer in lot {} is not what the confessed dealings give",
                lot.id
            );
            cx.accuse(liar, Offence::BadPreprocessing, evidence);
        }
    }

    /// Tests some confessions against the headers that this party has. A quorum has each.
    fn test(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        lot: &Lot,
        seeds: &BTreeMap<Party, [u8; 32]>,
        holdings: &Holdings,
    ) {
        let untested = seeds.iter().filter(|(dealer, _)| !self.tested.contains(**dealer));
        let due = untested.filter_map(|(dealer, seed)| {
            let dealing = &session.avss.dealings[&lot.dealings[dealer]];
            Some((
                *dealer,
                session.shape_of(dealing),
                holdings.headers.get(cx.disk, dealing.id)?,
                *seed,
            ))
        });
        let (due, roster) = (due.take(AT_ONCE).collect::<Vec<_>>(), &cx.identity.roster);
        let found = due.into_par_iter().map(|(dealer, shape, header, seed)| {
            (dealer, Confession::new(roster, &shape, &header, seed))
        });
        for (dealer, confession) in found.collect::<Vec<_>>() {
            self.tested.insert(dealer);
            cx.again();
            match (confession, &mut self.own) {
                (Some(confession), Some((_, all))) => _ = all.insert(dealer, confession),
                (Some(_), None) => {}
                (None, _) => {
                    (self.own, _) = (None, self.refuted.insert(dealer));
                    let evidence = format_args!(
                        "the seed that it confessed does not give its dealing in lot {}",
                        lot.id
                    );
                    cx.accuse(dealer, Offence::BadPreprocessing, evidence);
                }
            }
        }
    }
}
