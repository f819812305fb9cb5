//! The news that comes while a roster is in service, and the notices that answer it.

use super::ServingRoster;
use crate::{
    Error,
    api::Epoch,
    handover::{
        approval::{proven, regain},
        notice::{Notice, RosterNews},
        notices,
        state::NodeState,
    },
    hub::NodeView,
};
use std::time::Duration;
use tidewater_base::{Digest, Party};
use tidewater_log::quota::Alarm;
use tidewater_protocol::membership::Key;

/// Checking the keys and signatures in a notice costs this many times its length.
const CHECK_FACTOR: usize = 64;

impl ServingRoster {
    /// Returns the epochs that lead to the roster in service, if those were awaited and have come.
    pub(super) fn hear(
        &mut self,
        node: &NodeState,
        roster: Digest,
        news: RosterNews,
    ) -> Result<Option<Vec<Epoch>>, Error> {
        match news {
            RosterNews::Founded(charter, dealt) => {
                self.service().tell(tidewater_protocol::Input::Key(Key::Rehearsed(dealt)));
                tracing::info!(successor = %roster, "the next roster is founded");
                self.tell_all(&Notice::Charter(roster, charter.clone()));
                self.charter = Some((roster, charter));
            }
            RosterNews::Answer(notice, key) => {
                if let Some(epoch) = notices::successor_in(&notice, self.lineage.current()) {
                    self.learn(node, &epoch)?;
                    self.consent.hear(&epoch, &notice, &self.bank());
                    self.witnesses.hear(&self.running.service.identity, &notice, key);
                }
            }
            _ if roster != self.lineage.current().id() => {}
            RosterNews::Up(peer) => self.greet(peer),
            RosterNews::Notice(from, bytes, _permit) => {
                let now = self.began.elapsed();
                let notice = self.admit(now, from, &bytes);
                if let Some(Notice::Bulletin(signed)) = notice {
                    self.throttle.charge(now, from, bytes.len());
                    node.hub.bulletins.keep(self.lineage.current(), from, signed);
                } else if let Some(notice) = notice {
                    let answer = self.answer(&node.hub.view(), &notice);
                    let sent = answer.map_or(0, |own| own.send(&self.service().network, [from]));
                    self.throttle.charge(now, from, bytes.len() * CHECK_FACTOR + sent);
                    return self.read(node, from, notice);
                }
            }
        }
        Ok(None)
    }

    /// Decodes a notice, unless its sender has used up its share of our work.
    fn admit(&mut self, now: Duration, from: Party, bytes: &[u8]) -> Option<Notice> {
        self.throttle.take_recovered(&mut Alarm { now, wake: None });
        let is_admitted = self.throttle.admit(now, from);
        if is_admitted { Notice::decode(bytes) } else { None }
    }

    fn greet(&self, peer: Party) {
        self.herald.greet(self.service(), peer);
        if let Some(timetables) = self.hearsay.timetables(true) {
            timetables.send(&self.service().network, [peer]);
        }
        if let Some(first) = self.lineage.open_end() {
            Notice::WantLineage(first).send(&self.service().network, [peer]);
        }
        let notice = match (&self.next, &self.approved) {
            (Some(next), _) if next.is_told => Notice::Successor(next.epoch.clone()),
            (Some(_), _) => return,
            (None, Some((successor, _))) => Notice::WantCharter(*successor),
            (None, _) => return,
        };
        notice.send(&self.service().network, [peer]);
    }

    fn answer(&self, view: &NodeView, notice: &Notice) -> Option<Notice> {
        match (notice, &self.charter) {
            (Notice::WantCharter(wanted), Some((held, charter))) if wanted == held => {
                Some(Notice::Charter(*held, charter.clone()))
            }
            (Notice::WantRoster(id), _) => {
                Some(Notice::Roster(view.approved(*id)?.epoch.roster.clone()))
            }
            (Notice::Timetables { wants_theirs: true, .. }, _) => self.hearsay.timetables(false),
            (Notice::WantLineage(first), _) => self.lineage.leading_to(*first).map(Notice::lineage),
            _ => None,
        }
    }

    fn read(
        &mut self,
        node: &NodeState,
        from: Party,
        notice: Notice,
    ) -> Result<Option<Vec<Epoch>>, Error> {
        let current = self.lineage.current().clone();
        match notice {
            Notice::Charter(successor, charter) => {
                let (view, outline) = (node.hub.view(), charter.outline(successor));
                let is_new =
                    self.charter.as_ref().is_none_or(|(of, it)| it.outline(*of) != outline);
                if is_new && view.approved(successor).is_some_and(|it| charter.is_valid(&it.roster))
                {
                    self.service().tell(tidewater_protocol::Input::Key(Key::Shown(outline)));
                    // One that stays waits for the dealings too, or nights could wait for a key that nobody has.
                    if matches!(self.approved, Some((approved, None)) if approved == successor) {
                        self.charter = Some((successor, charter));
                    }
                }
            }
            Notice::Successor(epoch) if proven(&current, &epoch).is_ok() => {
                self.learn(node, &epoch)?;
                if let Some(next) = &mut self.next {
                    next.informed.insert(from);
                }
            }
            Notice::Roster(file) => {
                self.hearsay.hear_roster(&node.hub, &self.running.service, &file);
                if self.asked_for_file.is_some() {
                    regain(node, self.service(), &file)?
                }
            }
            Notice::Timetables { timetables, .. } => self.hearsay.hear_timetables(from, timetables),
            Notice::Lineage(earlier) => return Ok(self.lineage.extended(earlier)),
            _ => {}
        }
        Ok(None)
    }
}
