//! What parties put in the log. Every vote is safe to repeat, and to order late.

use crate::{
    Purpose, SessionId, Terms, annex, avss,
    decisions::{self, Decision, Subject, Value},
    dispersal, filers, kept, membership, online, preprocessing, series, session,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_base::{Digest, Revision, codec};

/// An entry of the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Vote {
    /// The proposal that the author approves comes to these terms. A session opens once a quorum says the same.
    Terms(Terms),
    /// On the roster.
    Membership(membership::Vote),
    /// A vote within an open session.
    In(SessionId, Motion),
    /// On the author's decisions.
    Decision(decisions::Vote),
    /// The author has saved a quorum's signatures on the ending of this session with filers.
    KeptEnding(String),
    /// How the author's test run went, under the approval with this digest.
    Tested(Digest, membership::Finding),
    /// The author has this many bytes of disk for sessions.
    Offer(u64),
    /// On the series of this prefix.
    Series(String, series::Vote),
    /// On the coin of the successor with this fingerprint.
    Coin(Digest, membership::CoinVote),
}

/// A vote within a session, by the protocol whose rules count it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Motion {
    /// On a dealing.
    Avss(avss::Motion),
    /// On a blob.
    Dispersal(dispersal::Motion),
    /// On a lot.
    Preprocessing(preprocessing::Motion),
    /// On an attempt.
    Online(online::Motion),
    /// On the session itself.
    Session(session::Motion),
    /// On filers' books.
    Filers(filers::Motion),
    /// On the annex.
    Annex(annex::Motion),
    /// On a kept night.
    Kept(kept::Motion),
}

delegate!(Vote: Decision(decisions::Vote), Membership(membership::Vote));
delegate!(
    Motion: Avss(avss::Motion),
    Dispersal(dispersal::Motion),
    Preprocessing(preprocessing::Motion),
    Online(online::Motion),
    Session(session::Motion),
    Filers(filers::Motion),
    Annex(annex::Motion),
    Kept(kept::Motion)
);

impl Motion {
    /// Whether it brings a bank's or a filer's book.
    pub(crate) fn adds_book(&self) -> bool {
        matches!(
            self,
            Self::Avss(avss::Motion::Deal { purpose: Purpose::Input { .. }, .. })
                | Self::Filers(filers::Motion::Carry(..))
        )
    }
}

impl Vote {
    /// The bytes for the log.
    pub fn encode(&self) -> Bytes {
        codec::encode(self).into()
    }

    /// A bank's first approval of these terms, and their listing.
    pub fn approval(terms: Terms) -> [Self; 2] {
        let decision = Decision::start(Revision::FIRST, Value::Digest(terms.proposal));
        let subject = Subject::Approval(terms.name.clone());
        [Self::decide(subject, decision), Self::Terms(terms)]
    }

    /// The author's decision on a subject.
    pub fn decide(subject: Subject, decision: Decision) -> Self {
        decisions::Vote::Decide(subject, decision).into()
    }

    /// Decodes untrusted bytes from the log.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        codec::decode(bytes)
    }
}

#[cfg(test)]
tidewater_golden::pin!(format::<Vote>("engine-vote"));
