//! The names of the behaviours, and what each leads to.

use std::{fmt, str::FromStr};
use tidewater_protocol::Offence;

/// Declares [`How`] from one table of variants, names and offences.
macro_rules! behaviours {
    ($($(#[$doc:meta])* $variant:ident = $name:literal, $offence:expr;)*) => {
        /// A way to misbehave.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum How {
            $($(#[$doc])* $variant,)*
        }

        impl How {
            /// Every behaviour.
            pub const ALL: [Self; [$($name),*].len()] = [$(Self::$variant),*];

            /// Its name in a scenario.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }

            /// What honest parties accuse the liar of, if the lie can be proven.
            pub fn offence(self) -> Option<Offence> {
                match self {
                    $(Self::$variant => $offence,)*
                }
            }
        }
    };
}

behaviours! {
    /// Sends wrong shares and digests in every opening.
    WrongOpenings = "wrong-openings", Some(Offence::WrongShare);
    /// Gives kings wrong answers.
    BadPreprocessing = "bad-preprocessing", Some(Offence::BadPreprocessing);
    /// Votes, and tells kings that it is ready, but answers nothing else.
    Stall = "stall", None;
    /// Never acks a dealing or vouches for a blob.
    WithheldAcks = "withheld-acks", None;
    /// Tells each party something different in every answer.
    TwoFaced = "two-faced", Some(Offence::WrongShare);
    //MORE
}

/// A name that is no behaviour's.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("there is no lie named {0:?}; choose one of {names}", names = How::ALL.map(How::name).join(", "))]
pub struct UnknownLie(String);

impl FromStr for How {
    type Err = UnknownLie;

    fn from_str(name: &str) -> Result<Self, UnknownLie> {
        Self::ALL.into_iter().find(|how| how.name() == name).ok_or(UnknownLie(name.to_owned()))
    }
}

impl fmt::Display for How {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}
