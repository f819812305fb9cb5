//! What a party has heard towards the next result in order.

use super::warrant::WarrantSearch;
use crate::context::cx::Timer;
use std::collections::BTreeMap;
use tidewater_base::{Digest, Party, Signature};

/// The signatures and testimonies at one place.
#[derive(Default)]
pub(super) struct Signing {
    pub sequence: u64,
    /// By outcome and signer. One that has signed ahead and is overruled also signs the abandonment.
    pub signed: BTreeMap<(Digest, Party), Signature>,
    pub inquiry: WarrantSearch,
    pub patience: Timer,
}
