//! How an outdated node learns that its bank's tokens still stand, although it has no ledger to ask.
//!
//! Its disk may be a backup from before a revocation. The lasting state has the bank's decisions as of the switch,
//! and a quorum has signed it. So the node only needs to know that the bank has decided nothing since. A confirmed
//! decision was in a block that a quorum had. If a quorum of the others each say that the bank has been absent since
//! the switch, an honest one of them would have seen that block, and so there is none.

use crate::{api::Notice, hub::View, notice::RosterEar, service::Service};
use std::time::{Duration, Instant};
use tidewater_base::{Digest, Identity, PartySet, PublicKey};
use tidewater_log::others;
use tidewater_net::Port;
use tidewater_protocol::{
    decisions::{Decision, Decisions, Subject},
    membership::HandoverPhase,
};

/// The pause between two rounds of questions doubles from the first to the second of these, as notices are long.
const PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(64)];

/// The members that have told this process that its bank is absent from the new release.
#[derive(Default)]
pub(super) struct Witnesses {
    heard: PartySet,
    /// When the others were last asked, and the pause after that.
    asked: Option<(Instant, Duration)>,
}

impl Witnesses {
    /// Takes note of an untrusted notice. The handshake has just proven `key`, so its word is not an old one.
    pub fn hear(&mut self, own: &Identity, notice: &[u8], key: PublicKey) {
        // An upgrade keeps the cards.
        let cards = own.roster.cards();
        let member = others(own).iter().find(|member| cards[*member].link_key == key);
        let absent = serde_json::from_slice::<Notice>(notice).unwrap_or_default().absent;
        if let Some(member) = member.filter(|_| absent.contains(&cards[own.me].name)) {
            self.heard.insert(member);
        }
    }

    /// Whether the bank has decided nothing since the switch.
    pub fn are_enough(&self, own: &Identity) -> bool {
        self.heard.len() >= own.committee().quorum()
    }

    /// Asks the members that have not said so yet, if it is time to. If the state is still lacking, it asks all.
    pub fn ask(&mut self, port: &Port, ear: &RosterEar, service: &Service) {
        if self.asked.is_some_and(|(at, pause)| at.elapsed() < pause) {
            return;
        }
        let pause = self.asked.map_or(PAUSES[0], |(_, pause)| PAUSES[1].min(pause * 2));
        self.asked = Some((Instant::now(), pause));
        let own = &service.identity;
        let done = if self.are_enough(own) { PartySet::default() } else { self.heard };
        for member in (others(own) - done).iter() {
            let (address, ear) = (service.addresses[member].clone(), ear.clone());
            port.ask(address, own.roster.id(), move |notice, key| ear.answer(notice, key));
        }
    }
}

/// The members that this node has seen nothing of since the switch that ended the roster `asked`. `before` has the
/// decisions as of that switch. It names nobody unless it has caught up under the very next roster, and that goes on.
pub(super) fn absent(view: &View, asked: Digest, before: &Decisions) -> Vec<String> {
    let Some(service) = view.service.as_ref().filter(|service| !service.has_left) else {
        return Vec::new();
    };
    let (roster, stage) =
        (&service.identity.roster, view.engine.handover.as_ref().map(|own| &own.stage));
    let is_ending = matches!(stage, Some(HandoverPhase::Chosen | HandoverPhase::Certified(_)));
    if roster.predecessor() != Some(asked) || !view.engine.active || is_ending {
        return Vec::new();
    }
    let rounds = service.log_view().status.rounds.clone();
    let without_blocks = roster.cards().iter().zip(rounds).filter(|(_, round)| *round == 0);
    // The log forgets old blocks, and the ledger has what they decided.
    let now = &view.engine.series.decisions;
    let banks = without_blocks.map(|(card, _)| card.name.clone());
    banks.filter(|bank| tokens_of(now, bank) == tokens_of(before, bank)).collect()
}

fn tokens_of(decisions: &Decisions, bank: &str) -> Vec<(Subject, Decision)> {
    let row = decisions.of(bank);
    let tokens = row.iter().filter(|(subject, _)| matches!(subject, Subject::Token(_)));
    tokens.map(|(subject, decision)| (subject.clone(), decision)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_a_quorum_of_other_members_that_name_this_bank() {
        let (members, strangers) = (Identity::for_tests(4, 0), Identity::for_tests(4, 1));
        let (own, mut witnesses) = (&members[3], Witnesses::default());
        let mut hear = |from: &Identity, absent: &str| {
            let notice = format!(r#"{{"terms": [], "planned": null, "absent": ["{absent}"]}}"#);
            witnesses.hear(own, notice.as_bytes(), from.roster.cards()[from.me].link_key);
            witnesses.are_enough(own)
        };
        for from in [&members[0], &members[1], &members[1], own, &strangers[2]] {
            assert!(!hear(from, "bank-003"));
        }
        assert!(!hear(&members[2], "bank-000"));
        assert!(hear(&members[2], "bank-003"));
    }
}
