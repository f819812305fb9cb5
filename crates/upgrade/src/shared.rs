//! Values that earlier releases encoded alike. The encoding is positional, so every field
//! stays, in its order, whether or not anything reads it.

use serde::{Deserialize, Serialize};
use tidewater_base::{Card, Digest, Party, Roster, Upgrade};
use tidewater_evidence::{Acceptance, Attested, Succession};
use tidewater_protocol::{self as protocol, Submission};

/// A roster of the first two releases, with the proof that its predecessor handed over to it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Term {
    format: u32,
    name: String,
    predecessor: Option<Digest>,
    members: Vec<Card>,
    /// The predecessor's signatures.
    pub succession: Option<Succession>,
}

impl Term {
    /// The roster, if it is valid.
    pub fn roster(&self) -> Option<Roster> {
        let plain = Roster::new(&self.name, self.predecessor, self.members.clone()).ok()?;
        match self.format {
            1 => Some(plain),
            2 => Some(Roster::upgrade_of(self.predecessor?, plain, Upgrade::FIRST)),
            _ => None,
        }
    }
}

/// How far one of the bank's submissions had come.
#[derive(Serialize, Deserialize)]
pub(crate) enum State {
    Dealing,
    Accepted(Attested<Acceptance>),
    Replaced,
    Late,
}

impl From<State> for Submission {
    fn from(state: State) -> Self {
        match state {
            State::Dealing => Self::Dealing,
            State::Accepted(receipt) => Self::Accepted { receipt: receipt.into() },
            State::Replaced => Self::Replaced,
            State::Late => Self::Late,
        }
    }
}

/// The bank's newest book for a session.
#[derive(Serialize, Deserialize)]
pub(crate) struct Figures {
    _seed: [u8; 32],
    pub values: Vec<i128>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Accusation {
    party: Party,
    offence: Offence,
    evidence: String,
}

#[derive(Serialize, Deserialize)]
enum Offence {
    BadDealing,
    FalseComplaint,
    WrongShare,
    BadPreprocessing,
    WrongOutput,
    WrongData,
    OutOfRange,
}

impl From<Accusation> for protocol::Accusation {
    fn from(Accusation { party, offence, evidence }: Accusation) -> Self {
        let offence = match offence {
            Offence::BadDealing => protocol::Offence::BadDealing,
            Offence::FalseComplaint => protocol::Offence::FalseComplaint,
            Offence::WrongShare => protocol::Offence::WrongShare,
            Offence::BadPreprocessing => protocol::Offence::BadPreprocessing,
            Offence::WrongOutput => protocol::Offence::WrongOutput,
            Offence::WrongData => protocol::Offence::WrongData,
            Offence::OutOfRange => protocol::Offence::OutOfRange,
        };
        Self { party, offence, evidence }
    }
}
