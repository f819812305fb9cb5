//! Secret seeds, and the entropy that they come from.
//!
//! A hash of public data passes every statistical test, so no such test tells it from a secret. A
//! function that needs randomness which no peer knows therefore takes a [`Seed`], and the compiler
//! refuses anything else.

use crate::Digest;
use serde::{Deserialize, Serialize};

/// The randomness that a driver hands to one incarnation of a state machine.
pub struct Entropy(Seed);

impl Entropy {
    /// `bytes` must be [fresh](crate::fresh_entropy), unless the run is simulated.
    pub fn new(bytes: [u8; 32]) -> Self {
        Self(Seed(bytes))
    }

    /// A seed that no peer knows, and that no other incarnation shares.
    pub fn seed<T: Serialize + ?Sized>(&self, domain: &'static str, context: &T) -> Seed {
        self.0.derive(domain, context)
    }
}

/// 32 bytes that follow from [`Entropy`]. It has no `Debug`, so that it reaches no log.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Seed([u8; 32]);

impl Seed {
    /// A seed for one purpose. It reveals nothing about this one.
    pub fn derive<T: Serialize + ?Sized>(&self, domain: &'static str, context: &T) -> Self {
        Self(Digest::of(domain, &(self.0, context)).0)
    }

    /// The bytes, for a generator.
    pub fn expose(&self) -> [u8; 32] {
        self.0
    }
}
