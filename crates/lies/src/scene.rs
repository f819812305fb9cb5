//! What a behaviour can see and do.

use crate::Switch;
use bytes::Bytes;
use tidewater_base::{Disk, Identity, Party, PartySet};
use tidewater_protocol::{
    Clock, Command, Effects, Engine, Links, Request, SessionId, Vote,
    avss::{self, Slot},
    ledger::{Dealing, Session},
};
use tidewater_sharing::dealing::Reveal;

/// A liar's surroundings.
pub(crate) struct Scene<'a> {
    pub clock: Clock,
    pub links: &'a Links,
    pub identity: &'a Identity,
    pub engine: &'a Engine,
    pub disk: &'a mut dyn Disk,
    pub cast: Cast,
    pub switch: &'a Switch,
}

/// Who is on which side.
#[derive(Clone, Copy)]
pub(crate) struct Cast {
    /// The liars, with this one.
    pub coalition: PartySet,
    /// The party to cheat, where there is a choice.
    pub victim: Option<Party>,
    /// Whether its false approvals and withdrawals may outnumber its true ones.
    pub is_rash: bool,
}

/// One behaviour. Each hook is honest by default, and only `submitted` is called before the switch
/// is on. A hook fires the switch when what it returns is a lie.
pub(crate) trait Lie: Send {
    /// Sees the figures that the bank submitted to a session.
    fn submitted(&mut self, _session: &str, _figures: &[i128]) {}

    /// May change a command before the engine sees it.
    fn command(&mut self, _: &mut Scene, _: &mut Command) {}

    /// May answer a waiting request in the engine's place. It is called on every turn.
    fn serve(&mut self, _: &mut Scene, _asker: Party, _: &Request) -> Option<Bytes> {
        None
    }

    /// What to send, if anything, in place of the engine's answer.
    fn answer(&mut self, _: &mut Scene, _asker: Party, _: &Request, truth: Bytes) -> Option<Bytes> {
        Some(truth)
    }

    /// What to cast, if anything, in place of the engine's vote.
    fn vote(&mut self, _: &mut Scene, vote: Vote) -> Option<Vote> {
        Some(vote)
    }

    /// May add to the effects of a turn.
    fn act(&mut self, _: &mut Scene, _: &mut Effects) {}
}

impl<'a> Scene<'a> {
    /// Fires the switch, for a lie that is about to leave.
    pub fn lie<T>(&self, lie: T) -> T {
        self.switch.fire();
        lie
    }

    /// The party to cheat among `parties`: the named victim, or else the honest one that this
    /// party has waited for longest, whose complaint is likely to come last.
    pub fn victim(&self, parties: PartySet) -> Option<Party> {
        let (honest, lag) = (parties - self.cast.coalition, self.engine.status(self.clock).lag_ms);
        let named = self.cast.victim.filter(|victim| honest.contains(*victim));
        named.or_else(|| honest.iter().max_by_key(|party| lag[*party]))
    }

    /// An open session, or a kept night's.
    pub fn session(&self, id: SessionId) -> &'a Session {
        self.engine.ledger().any_session(id).expect("the engine works on it")
    }

    /// The live dealings of all those.
    pub fn dealings(&self) -> impl Iterator<Item = (&'a Session, &'a Dealing)> + use<'a> {
        let sessions = self.engine.ledger().all_sessions();
        sessions.flat_map(|session| session.avss.dealings.values().map(move |d| (session, d)))
    }

    /// This party's live dealing in a slot.
    pub fn own_dealing(&self, session: SessionId, slot: Slot) -> Option<&'a Dealing> {
        self.engine.ledger().any_session(session)?.dealing_in(slot, self.identity.me)
    }

    /// The slot of the dealing of this party's that a request is about.
    pub fn slot_of(&self, session: SessionId, topic: avss::Topic) -> Option<Slot> {
        let (avss::Topic::PostedHeader(id)
        | avss::Topic::PostedDelta(id)
        | avss::Topic::Piece(avss::Whole::Delta(id) | avss::Whole::Fragments(id), _)
        | avss::Topic::PostedSlip(id)
        | avss::Topic::CarriedSlip(id, _)) = topic
        else {
            return topic.slot();
        };
        let dealing = self.engine.ledger().any_session(session)?.avss.dealings.get(&id)?;
        (dealing.dealer == self.identity.me).then(|| dealing.slot())
    }

    /// This party's key to a dealing, once it has the header.
    pub fn reveal(&mut self, session: &Session, dealing: &Dealing) -> Option<Box<Reveal>> {
        let header = self.engine.header(self.disk, session.id, dealing.id)?;
        Some(Box::new(Reveal::new(self.identity, &session.shape_of(dealing), &header)))
    }

    /// Sends [`spoil`]t bytes. Nothing can be wrong with an empty answer.
    pub fn spoilt(&self, truth: Bytes, salt: usize) -> Option<Bytes> {
        Some(if truth.is_empty() { truth } else { self.lie(spoil(&truth, salt)) })
    }
}

/// Changes one digit, or a digest, and keeps the length: the least that is still a lie.
/// Each party's number as `salt` gives another result.
pub(crate) fn spoil(truth: &[u8], salt: usize) -> Bytes {
    // Every 8th byte is the low byte of a digit, whatever the prime.
    let place = truth.len() / 16 * 8;
    let mut bytes = truth.to_vec();
    let change = (salt as u16 + 1).to_le_bytes();
    bytes[place..].iter_mut().zip(change).for_each(|(byte, change)| *byte ^= change);
    bytes.into()
}

#[cfg(test)]
mod tests {
    use super::spoil;
    use std::collections::BTreeSet;
    use tidewater_algebra::ring::{Column, Modulus};

    #[test]
    fn every_party_is_told_other_values_of_the_same_length() {
        for (modulus, elements) in [Modulus::F61, Modulus::ring(1)]
            .into_iter()
            .flat_map(|m| [1, 4, 5, 100].map(|len| (m, len)))
        {
            let truth = vec![7; modulus.bytes() * elements];
            let told = (0..256).map(|party| spoil(&truth, party)).chain([truth.clone().into()]);
            let values = told.map(|bytes| Column::from_bytes(modulus, &bytes).unwrap());
            let distinct: BTreeSet<_> = values
                .inspect(|values| assert_eq!(values.len(), elements))
                .map(|values| values.to_i128s())
                .collect();
            assert_eq!(distinct.len(), 257);
        }
    }
}
