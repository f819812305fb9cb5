//! What goes into the [`Engine`](crate::Engine) and what comes out.

use crate::{
    Chore, Ending, Message, Offer, Proposal, Resources, Taken, Vote,
    archive::Place,
    decisions::{self, Decision, Subject},
    filers::{Confirmed, FilerReceipt, Upload},
    membership,
    orders::{OrderApproval, OrderHost, Orders},
    records::{Content, Sealer, Tagged},
    series,
};
use bytes::Bytes;
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tidewater_base::{Digest, Party, PartySet, Revision, Roster, Secrets};
use tidewater_evidence::{Job, Outcome, OwnRows};

/// The time, as the driver tells it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    /// Time since any fixed start. It never goes back. All timers use it.
    pub now: Duration,
    /// The believed time since the Unix epoch, which ignores a passing jump. Cut-offs and kept nights use it.
    pub unix: Duration,
}

/// Something that happened to a party.
pub enum Input {
    /// An event from the log.
    Log(tidewater_log::Event),
    /// An encoded [`Message`] from an authenticated peer.
    Message {
        /// The sender.
        from: Party,
        /// The untrusted bytes.
        bytes: Bytes,
    },
    /// A link was made or made anew: whatever was in flight on it may be lost.
    LinkUp(Party),
    /// A link broke.
    LinkDown(Party),
    /// The earlier rosters that this bank was a member of, oldest first. It fetches those of their
    /// results that it lacks, and serves them to their other members.
    Past(Vec<PastEpoch>),
    /// This bank has left, and these parties give it nothing. No log runs, and [`Input::Past`] has ended
    /// with this roster. The engine only fetches the results that it lacks, from those that stay.
    Left(PartySet),
    /// A quorum has switched to a release that this party has yet to follow, so its ledger will hear of no expiry.
    Outdated,
    /// The staged release, if its check has not asked that every member hold every kept night at the switch. Each
    /// start of the engine needs this again.
    Ungated(Option<tidewater_base::Manifest>),
    /// The change into this epoch, whose certificate the driver has checked. Without it, an engine whose
    /// roster follows an epoch reads nothing of the log.
    Begin(Box<crate::EpochChange>),
    /// A delivered result has lost a part, which is to be fetched again.
    Damaged(Place),
    /// A read may have found one of the bank's records damaged, which the next turn then fetches again.
    DamagedRecord,
    /// The archive has lost values to damage, or has got some back that shared a mended part.
    Recount,
    /// The bank has a book for this night of its order's, which no bank has approved by its cut-off.
    BookWaits(String),
    /// The pieces that a [`Library`](crate::membership::Library) has got from banks that have left.
    Parting(Vec<crate::records::Piece>),
    /// A delivered result is no longer to be kept, but for its certificate.
    Expire(Place),
    /// The bank wants to read the proposal with this digest, which some member has approved.
    Seek(Digest),
    /// One of the [chores](Effects::chores) is done.
    ChoreDone,
    /// The roster that the bank has approved to follow this one, or the newest if it has left.
    Successor(Arc<Roster>),
    /// The keys that rotations have replaced are erased.
    KeysErased,
    /// A key that the next epoch's coin could have.
    Key(crate::membership::Key),
    /// What seals the bank's records. It comes before any event from the log.
    Sealer(Arc<dyn Sealer>),
    /// One of the bank's records is to hold this, or else is to be discarded.
    Keep(Tagged, Option<Box<Content>>),
    /// One of the bank's records is to hold these, one after another.
    KeepTogether(Tagged, Vec<Content>),
    /// All of them are to be sealed to the present recovery key, as far as the disk has their contents.
    Reseal,
    /// The bank may have discarded the terms that name the readers with these signing keys.
    FormerReaders(std::collections::BTreeSet<tidewater_base::PublicKey>),
    /// One of them has been opened after a lost disk.
    Recovered(Box<Content>),
    /// The bank's standing orders, and what the host does for them. Each start of the engine needs this again.
    Orders(Arc<Orders>, Arc<dyn OrderHost>),
    /// What this party can spare for a session.
    Resources(Resources),
    /// A filer's packets, which are synced to disk. After a start the driver offers all that it still
    /// has, oldest first and before any event from the log. Otherwise the party logs that it lost them.
    Upload(Box<Upload>),
    /// A filer wants its receipt. If its seat has a folded book, that comes among the [`Effects`].
    SeekReceipt {
        /// The digest of the session's proposal.
        proposal: Digest,
        /// The filer's position in the register.
        seat: u32,
    },
    /// A filer wants to know that its receipt still stands. If it does, that comes among the [`Effects`].
    ConfirmReceipt {
        /// The digest of the session's proposal.
        proposal: Digest,
        /// The filer's position in the register.
        seat: u32,
        /// The filer's random number.
        challenge: Digest,
    },
    /// The signed root of this session's seats could not be read, and is to be fetched again.
    DamagedSeats(String),
    /// Every roster of the consortium so far. Any may have signed a root of filers' seats.
    Lineage(Vec<Arc<Roster>>),
}

/// Takes a bank's pads, which have this seed, off its private outputs.
pub type Unpad = fn(&Job, &Outcome, Party, [u8; 32]) -> Option<OwnRows>;

/// This bank's membership of one roster.
#[derive(Clone)]
pub struct PastEpoch {
    /// The roster.
    pub roster: Arc<Roster>,
    /// This bank's place in it.
    pub me: Party,
    /// The bank's key in it, unless that has been erased.
    pub secrets: Option<Secrets>,
    /// What its transfer names as its last verdict, once that is certified.
    pub last: Option<Digest>,
    /// How to unpad its results, if another release made them.
    pub unpad: Option<Unpad>,
}

impl PastEpoch {
    /// The parties of `present` that were members of this roster.
    pub(crate) fn members_of(&self, present: &Roster) -> PartySet {
        if present.id() == self.roster.id() {
            return present.committee().all();
        }
        let names: BTreeSet<_> = self.roster.cards().iter().map(|card| &card.name).collect();
        let cards = present.cards().iter().enumerate();
        cards.filter(|(_, card)| names.contains(&card.name)).map(|(party, _)| party).collect()
    }
}

/// What a turn asks of the driver, once the disk has been committed.
#[derive(Default)]
#[must_use]
pub struct Effects {
    /// Messages for peers, never for this party itself.
    pub sends: Vec<(Party, Message)>,
    /// Answers that their askers no longer want, by ticket. What is still queued need not be sent.
    pub withdrawn: Vec<(Party, u64)>,
    /// Votes for the log.
    pub votes: Vec<Vote>,
    /// How long the log's next block should wait for a vote that comes after those.
    pub awaits_vote: Option<Duration>,
    /// Snapshots of the ledger that the log asked for, with their commit index.
    pub snapshots: Vec<(u64, Bytes)>,
    /// Receipts for filers: those that were sought, and those of the books that this party carried.
    pub receipts: Vec<FilerReceipt>,
    /// The answers to filers' challenges.
    pub confirmations: Vec<crate::Attested<Confirmed>>,
    /// The approvals that the bank's standing orders have given.
    pub ordered: Vec<OrderApproval>,
    /// What to compute beside the engine, such as the dealing of a book.
    pub chores: Vec<Chore>,
    /// When to take another turn, if no input comes first. It may be now.
    pub wake: Option<Duration>,
    /// The engine has stopped for good. The other effects are then empty, and nothing may be committed.
    pub halt: Option<Halt>,
}

impl Effects {
    /// Asks for a turn at `when`, unless one is asked for sooner.
    pub fn wake_at(&mut self, when: Duration) {
        self.wake = Some(self.wake.map_or(when, |other| other.min(when)));
    }
}

/// Why an engine no longer trusts its own work. Going on could give a bank's figures away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Halt {
    /// More dealers failed its check than can be cheats.
    #[error("the shares of {0} dealers failed this node's check, which is more than can cheat")]
    FailsTooManyDealers(usize),
    /// A check failed, and the ledger has rejected one of this party's complaints.
    #[error("this node finds bad shares where its peers find good ones")]
    ComplaintRejected,
    /// The two kernels disagree about a check, or one fails that passed before.
    #[error("one check of shares gave two answers")]
    UnsteadyCheck,
    /// What it dealt does not agree with its own header.
    #[error("this node's own dealing failed its check")]
    UnsoundDealing,
    /// Shares that it has saved are missing or of the wrong length.
    #[error("shares that this node has saved cannot be read")]
    MissingShares,
    /// A quorum has certified a result, at this place, that follows another than this party's last.
    #[error(
        "a quorum has certified result {0} after another result than the one that this node has"
    )]
    Contradicted(u64),
}

impl Halt {
    /// What the operator should do.
    pub fn advice(self) -> &'static str {
        if let Self::Contradicted(_) = self {
            "More members have lied than the consortium can bear, so the node stopped; keep its \
             folder as evidence, and compare the members' certificates"
        } else {
            "The node stopped so as to give no figures away; test this machine's memory and \
             processor, check that it runs its peers' release, then restart"
        }
    }
}

/// A request from the bank's own client. Each is safe to repeat.
#[derive(Clone)]
pub enum Command {
    /// Approve a session, under the sender's number. A higher revision replaces this bank's approval of
    /// another proposal of the same name, if that has not opened, and takes back its vote to cancel.
    Approve(Proposal, Revision),
    /// The same for a standing order, which gives no number. It amends the decision that the order has
    /// read, if there was one, and so undoes no ending.
    ApproveByOrder(Proposal, Option<Decision>),
    /// Submit or correct this bank's input to a session that it has approved. Figures that
    /// break the program's bounds are refused.
    Submit {
        /// The session's name.
        session: String,
        /// The book.
        offer: Offer,
    },
    /// This bank's word that a session's manual cut-off has come, or that a late session is to wait
    /// for no more books.
    /// The revision is that of the approval which it is about.
    CutOff(String, Option<Revision>),
    /// Withdraw the book for a session that has not opened.
    WithdrawBook(String),
    /// Vote to move the timed cut-off of a session that is not sealed.
    Extend {
        /// The session's name.
        session: String,
        /// The new cut-off, in seconds since the Unix epoch.
        until: u64,
    },
    /// Post a decision.
    Decide(decisions::Command),
    /// Something about the next roster.
    Membership(membership::Command),
    /// Something about a series.
    Series(series::Command),
}

impl Command {
    /// What it ends, if it is an ending.
    pub fn ending(&self) -> Option<(&Subject, Option<Revision>)> {
        let Self::Decide(command) = self else { return None };
        command.ending()
    }

    /// Ends this bank's approval of a session. If that has opened, this is its vote to cancel.
    pub fn cancel(session: String) -> Self {
        decisions::Command::End(Subject::Approval(session)).into()
    }

    /// Votes to abandon a sealed session that cannot finish.
    pub fn abandon(session: String, revision: Revision) -> Self {
        let subject = Subject::Abandonment(session);
        decisions::Command::Start(subject, revision, decisions::Value::Nothing).into()
    }

    /// Withdraws that vote.
    pub fn resume(session: String) -> Self {
        decisions::Command::End(Subject::Abandonment(session)).into()
    }

    /// Votes to erase what a sealed session keeps, and to give up its annex if that is not yet fixed.
    pub fn forget(session: String, revision: Revision) -> Self {
        let subject = Subject::Forget(session);
        decisions::Command::Start(subject, revision, decisions::Value::Nothing).into()
    }
}

delegate!(Command: Decide(decisions::Command), Membership(membership::Command), Series(series::Command));

/// The answer to a [`Command`], to be sent once the disk has been committed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// The command is recorded.
    Done,
    /// The submission is recorded under this version. Its receipt comes later.
    Submitted(u32),
    /// The decision is on its way, or in the ledger. [`Engine::outcome`](crate::Engine::outcome) says which.
    Posted(Subject, Decision),
}

/// Why a [`Command`] was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The node has not yet caught up with the consortium.
    #[error("this node is still catching up with the consortium; try again shortly")]
    CatchingUp,
    /// The bank has approved no such session.
    #[error("this bank has approved no session named {0:?}; approve it first")]
    Unknown(String),
    /// The session is sealed, and perhaps finished.
    #[error("session {0:?} is closed: its cut-off has passed")]
    Closed(String),
    /// The session ended before its seal.
    #[error("session {0:?} is closed: {1}")]
    Ended(String, Ending),
    /// The terms or the roster that a book was read with are no longer the bank's.
    #[error(
        "the terms of {0:?} or the roster changed while the book was being read, so nothing was \
         filed; submit it again"
    )]
    OtherTerms(String),
    /// This other decision stands, under the request's revision or a higher one.
    #[error("{}", .1.overrules(.0))]
    Overruled(Subject, Box<Decision>),
    /// A book's revision is not above the one that stands, and it is no repeat of that.
    #[error("{0}")]
    Taken(Box<Taken>),
    /// The request clashes with what is already recorded.
    #[error("{0}")]
    Conflict(String),
    /// The request is malformed or past a limit.
    #[error("{0}")]
    Invalid(String),
}

impl Refusal {
    /// That of a session for which this party has this [shortfall](Resources::shortfall).
    pub fn too_small(session: &str, shortfall: &str) -> Self {
        Self::Invalid(format!("this node cannot run session {session:?}: {shortfall}"))
    }

    pub(crate) fn nothing_to_forget(session: &str) -> Self {
        Self::Conflict(format!(
            "session {session:?} keeps nothing and waits for no reader's part, so that vote would change nothing"
        ))
    }
}
