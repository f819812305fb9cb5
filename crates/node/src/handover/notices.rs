//! The notice on the peers' port. Two releases get no link, so this is how a node hears of an upgrade that it missed.

use super::witnesses::absent;
use crate::{
    Config, Folder,
    api::{Epoch, Notice, verify_lineage},
    driver::{member, port_settings},
    hub::Hub,
};
use bytes::Bytes;
use std::{
    sync::{Arc, mpsc},
    time::Duration,
};
use tidewater_base::{Committee, Digest, DiskError, Identity, Roster, fresh_entropy};
use tidewater_net::{NoticeBoard, Port};
use tidewater_protocol::{ledger::Lasting, membership::STATES};

/// How often a node asks one of the members that it has no link to.
pub(super) const PERIOD: Duration = Duration::from_secs(1);
/// How often a node that cannot start without a notice asks, before it leaves that to its next start.
const QUESTIONS: usize = 15;

/// The longest abridged state that fits a notice beside its rosters.
const MAX_STATE: usize = 768 << 10;

/// Whether notices have a state of this length, which this release has left.
pub(super) fn has_state(committee: Committee, state_bytes: u64) -> bool {
    state_bytes <= (MAX_STATE + tidewater_dkg::least_key_bytes(committee)) as u64
}

/// Gives a node's epochs to every member of any of their rosters.
pub(super) fn board(hub: &Hub, own: &Identity) -> Result<NoticeBoard, DiskError> {
    let epochs = hub.view().epochs;
    let upgrade = epochs.last().filter(|it| it.new_release().is_some());
    let signed = upgrade.and_then(|it| it.succession.as_ref());
    let state = hub.archive.transact(|disk| {
        let between = signed.map(|it| (it.roster, it.statement.successor()))?;
        let state = Lasting::abridge(&STATES.salvage_bytes(disk, &between)?);
        (state.len() <= MAX_STATE).then(|| (between.0, Bytes::from(state)))
    })?;
    let before = state.as_ref().and_then(|(_, state)| Some(Lasting::decode(state)?.decisions));
    let views = hub.watch();
    let absent = move |roster| {
        let view = views.borrow().clone();
        before.as_ref().map(|before| absent(&view, roster, before)).unwrap_or_default()
    };
    Ok(board_of(own, epochs, state, absent))
}

/// The state, and who has been absent since, are for those that ask under the roster that left it.
fn board_of(
    own: &Identity,
    epochs: Arc<Vec<Epoch>>,
    state: Option<(Digest, Bytes)>,
    absent: impl Fn(Digest) -> Vec<String> + Send + 'static,
) -> NoticeBoard {
    let cards = epochs.iter().flat_map(|epoch| &epoch.roster.members);
    NoticeBoard {
        address: own.roster.cards()[own.me].address.clone(),
        link_key: own.secrets.link_key(),
        readers: cards.map(|card| card.link_key).collect(),
        notice: Box::new(move |roster| {
            let mut notice = Notice::since(roster, &epochs, None);
            if let Some((_, state)) = state.as_ref().filter(|(ended, _)| *ended == roster) {
                (notice.state, notice.absent) = (Some(hex::encode(state)), absent(roster));
            }
            serde_json::to_vec(&notice).expect("a notice has text keys").into()
        }),
    }
}

/// One of these, by a chance that liars cannot steer.
pub(super) fn any<T: Copy>(choices: &[T]) -> Option<T> {
    let chance = usize::from_le_bytes(*fresh_entropy().first_chunk()?);
    Some(choices[chance.checked_rem(choices.len())?])
}

/// The epoch in a notice that a quorum of this roster has handed over to.
pub(super) fn successor_in(notice: &[u8], roster: &Roster) -> Option<Epoch> {
    let mut epochs = Notice::epochs_in(notice).into_iter();
    let next = epochs.find(|epoch| epoch.roster.predecessor == Some(roster.id()))?;
    let pair = [Epoch { roster: roster.into(), succession: None }, next];
    verify_lineage(&pair).ok().and(pair.into_iter().last())
}

/// Asks a roster's members what has followed it, for a node that does not run yet.
pub(crate) fn ask_around(folder: &Folder, roster: &Roster) -> Option<Epoch> {
    let own = folder.identity().ok().or_else(|| folder.last_identity().ok()?)?;
    ask_as(&own, &folder.config().ok()?, roster)
}

/// The same with this key.
pub(super) fn ask_as(own: &Identity, config: &Config, roster: &Roster) -> Option<Epoch> {
    let runtime = tokio::runtime::Builder::new_current_thread().build().ok()?;
    let port = Port::open(port_settings(config, 1, None)).ok()?;
    port.post(board_of(own, Arc::default(), None, |_| Vec::new()));
    let next = ask_on(&port, config, roster);
    runtime.block_on(port.close());
    next
}

/// The same on a port that is open, and has a board.
pub(super) fn ask_on(port: &Port, config: &Config, roster: &Roster) -> Option<Epoch> {
    let (cards, (replies, notices)) = (Vec::from_iter(roster.cards()), mpsc::channel());
    (0..QUESTIONS).find_map(|_| {
        let replies = replies.clone();
        port.ask(member(config, any(&cards)?), roster.id(), move |notice, _| {
            drop(replies.send(notice))
        });
        successor_in(&notices.recv_timeout(PERIOD).ok()?, roster)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::{Value, json};

    #[test]
    fn a_notice_that_is_changed_in_any_way_leads_nowhere() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/golden/frozen/notice.json");
        let (golden, roster) = (std::fs::read(path).unwrap(), &Identity::for_tests(4, 0)[0].roster);
        assert_eq!(successor_in(&golden, roster).unwrap().new_release().unwrap().release, 6);
        assert!(successor_in(&golden, &Identity::for_tests(4, 1)[0].roster).is_none());
        for (place, value) in [
            ("roster/upgrade/to", json!(7)),
            ("succession/statement/release", json!(7)),
            ("succession/statement/rulebook", json!("00".repeat(32))),
            ("succession/statement/clients_from", json!(6)),
            ("succession/signatures/2/0", json!(3)),
            ("succession/signatures", json!([])),
            ("succession", json!(null)),
        ] {
            let mut forged: Value = serde_json::from_slice(&golden).unwrap();
            *forged.pointer_mut(&format!("/terms/1/{place}")).unwrap() = value;
            assert!(successor_in(forged.to_string().as_bytes(), roster).is_none(), "{place}");
        }
    }
}
