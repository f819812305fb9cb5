//! The commit rule: whether a *slot*, one author's place in one round, is taken or skipped.
//!
//! For a slot in round r, each block of rounds r+1 to r+4 *backs* at most one fate: to take one of
//! the slot's blocks, or to skip it. That follows from its history, so it costs no bytes.
//!
//! - A block *certifies* a fate that a quorum of its parents in the round before back.
//! - A block backs what it certifies, or else what one of those parents certifies. Failing that, it
//!   backs B if B is the slot's only block in its history, and a skip if it has two. If it has none,
//!   it backs a skip once the slot's *patience* is up, and nothing before.
//! - A fate holds when a quorum of authors certify it in one round.
//! - Otherwise the *anchor* decides, by the latest certificate that its history has in round r+4 or
//!   r+5, and skips if there is none. The coin elects one slot in every round, and the anchor is the
//!   first of these from round r+6 on that is not skipped, with full patience.
//!
//! **Agreement.** Two quorums share an honest author, so a round certifies at most one fate. If a
//! quorum certify it in round k, they back it too, so round k+1 certifies no other. Every block of
//! round k+1 has one of them as a parent, and so backs it. From round k+2 on, every block certifies
//! it. Whatever k is, every anchor has it as its latest certificate.
//!
//! **Progress.** The coin for round r is shared in round r+4. By then a quorum of slots is bound to
//! be in the history of every block of round r+4, whatever the scheduler does next and even if
//! parties jump rounds. With full patience nobody backs a skip of the honest ones among them, so
//! round r+5 takes them. Each election thus gives an anchor with probability over 1/3.
//!
//! A short patience skips a dead author's slot about as soon as a live one is taken. But it lets a hostile
//! scheduler have every slot skipped, so anchors never use it. The same slot may get different fates
//! under different patiences: each is an agreement of its own.

mod fates;
mod poll;

use crate::dag::{Dag, DagPlace};
pub use poll::SlotPoll;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Party, PartySet};

/// The last round that backs a slot's fate, counted from the slot. It also holds the coin shares.
/// As a patience, it is the full one.
pub const REACH: usize = 4;
/// The first round that can hold a slot's anchor, counted from the slot.
const ANCHOR_GAP: u64 = REACH as u64 + 2;

/// Asks which of some slots of one round are taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub round: u64,
    pub authors: PartySet,
    /// From this many rounds on, a block that has nothing of a slot backs a skip.
    pub patience: usize,
    /// A block that has nothing of at least this many of the slots does so at once.
    pub haste: Option<usize>,
}

/// Elects the leader of a round, once enough shares are in the DAG.
pub type Elect<'a> = dyn FnMut(u64) -> Option<Party> + 'a;

/// What has been counted so far. It only saves work: every answer follows from the DAG.
#[derive(Default)]
pub struct Rule {
    last_asked: Option<SlotPoll>,
    /// For later rounds, the poll about the leader's slot.
    leaders: BTreeMap<u64, SlotPoll>,
}

impl Rule {
    /// The taken blocks in the order of their authors, once the DAG decides every slot.
    pub fn answer(
        &mut self,
        dag: &Dag,
        question: Question,
        elect: &mut Elect,
    ) -> Option<Vec<DagPlace>> {
        let same = self.last_asked.take().filter(|poll| poll.question() == question);
        let mut poll = same.unwrap_or_else(|| {
            self.leaders = self.leaders.split_off(&(question.round + ANCHOR_GAP));
            SlotPoll::new(question)
        });
        let taken = self.decide(dag, &mut poll, elect);
        self.last_asked = Some(poll);
        taken
    }

    fn decide(
        &mut self,
        dag: &Dag,
        poll: &mut SlotPoll,
        elect: &mut Elect,
    ) -> Option<Vec<DagPlace>> {
        poll.count(dag);
        if poll.is_open() {
            let anchor = self.anchor(dag, poll.question().round, elect)?;
            poll.settle(dag, anchor);
        }
        Some(poll.taken())
    }

    fn anchor(&mut self, dag: &Dag, round: u64, elect: &mut Elect) -> Option<DagPlace> {
        for later in round + ANCHOR_GAP..=dag.top() {
            let mut poll = match self.leaders.remove(&later) {
                Some(poll) => poll,
                None => {
                    let authors = PartySet::from_iter([elect(later)?]);
                    SlotPoll::new(Question { round: later, authors, patience: REACH, haste: None })
                }
            };
            let taken = self.decide(dag, &mut poll, elect);
            self.leaders.insert(later, poll);
            if let Some(anchor) = taken?.first() {
                return Some(*anchor);
            }
        }
        None
    }
}
