//! A party's answers to its kings.
//!
//! Each king gets the answer for its own slice, and no other. It follows from the ledger and this
//! party's shares alone, so a king that asks again learns nothing more.

use super::{Lot, LotState, Slice};
use crate::{
    context::{serving::Serve, view::View},
    ledger::Session,
};
use bytes::Bytes;
use std::collections::BTreeMap;
use tidewater_base::{Party, PartySet};
use tidewater_sharing::reduction::{Question, Shares, Stage, answer_digest};

/// One answer alone takes about as long as reading its slice's products this many times.
const DEARNESS: usize = 8;

/// Computes answers before they are asked for, as that is done for many kings at once.
#[derive(Default)]
pub(super) struct Answerer {
    /// The kings that have had an answer made, by stage.
    made: [PartySet; 2],
    /// The answers that have been made, until they are sent or the king has moved on.
    ready: BTreeMap<(Party, Stage), Bytes>,
}

/// What a king asks of this party.
pub(super) struct AnswerRequest {
    pub king: Party,
    pub stage: Stage,
    /// Whether a digest will not do.
    pub whole: bool,
}

/// The question that a king now needs answered, if any.
fn open_question(session: &Session, lot: &Lot, king: Party) -> Option<Question> {
    session.question(lot, king, open_stage(lot, king)?)
}

fn open_stage(lot: &Lot, king: Party) -> Option<Stage> {
    let LotState::Reducing { cut, slices, .. } = &lot.state else { return None };
    match slices.get(&king) {
        None => cut.kings.contains(king).then_some(Stage::Product),
        Some(Slice::Named(_)) => Some(Stage::Check),
        Some(Slice::Proven(..) | Slice::Foul) => None,
    }
}

impl Answerer {
    pub fn advance(&mut self, session: &Session, lot: &Lot, shares: &Shares) {
        self.ready.retain(|(king, stage), _| open_stage(lot, *king) == Some(*stage));
        let Some(cut) = lot.cut() else { return };
        for stage in [Stage::Product, Stage::Check] {
            let made = &mut self.made[stage as usize];
            let new =
                (cut.kings - *made).iter().filter(|king| open_stage(lot, *king) == Some(stage));
            let (kings, asked): (Vec<_>, Vec<_>) = new
                .filter_map(|king| {
                    Some((king, (cut.place(king), open_question(session, lot, king)?)))
                })
                .unzip();
            for (king, answer) in kings.into_iter().zip(shares.answers(&asked).unwrap_or_default())
            {
                made.insert(king);
                self.ready.insert((king, stage), answer.into_bytes());
            }
        }
    }

    pub fn serve(
        &mut self,
        view: &View,
        session: &Session,
        lot: &Lot,
        shares: Option<&Shares>,
        request: AnswerRequest,
    ) -> Serve {
        let AnswerRequest { king, stage, whole } = request;
        let cut = match &lot.state {
            LotState::Dealing { .. } => return Serve::Later,
            LotState::Reducing { cut, .. } if cut.kings.contains(king) => cut,
            _ => return Serve::Never,
        };
        let Some(shares) = shares else { return Serve::Later };
        let answer = match (self.ready.get(&(king, stage)), open_stage(lot, king)) {
            (Some(answer), _) => Some(answer.clone()),
            (None, Some(Stage::Product)) if stage == Stage::Check => return Serve::NotYou,
            (None, open) if open != Some(stage) => None,
            (None, _) if !view.paid => return Serve::Dear(DEARNESS * cut.length(Stage::Product)),
            (None, _) => open_question(session, lot, king)
                .and_then(|question| Some(shares.answer(cut.place(king), question)?.into_bytes())),
        };
        // A king that has a digest asks for more only if it is lied to, or others are slow.
        if whole || session.online.attempt.setbacks.doubts.is_empty() {
            self.ready.remove(&(king, stage));
        }
        match answer {
            Some(answer) if whole => Serve::Now(answer),
            Some(answer) => Serve::Now(Bytes::copy_from_slice(&answer_digest(&answer).0)),
            None => Serve::Never,
        }
    }
}
