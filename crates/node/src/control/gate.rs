//! Keeps a request from taking effect on one person's word. Only [`persons`](super::persons) opens the gate.

use super::waiting::Voice;
use crate::api::{Code, Problem};
use bytes::Bytes;
use std::sync::{
    OnceLock,
    atomic::{AtomicBool, Ordering},
};
use tidewater_base::Digest;

/// A request as it came, so that it can be run again.
#[derive(Clone)]
pub(crate) struct SavedRequest {
    pub method: String,
    /// The request's path and query.
    pub target: String,
    pub body: Bytes,
}

/// What keeps one request from taking effect on one person's word.
#[derive(Default)]
pub(crate) struct Gate {
    pub(super) request: OnceLock<SavedRequest>,
    /// The change that this request carries out, if it is the last confirmation of one.
    pub(super) confirming: OnceLock<(Digest, Voice)>,
    is_open: AtomicBool,
    has_taken_effect: AtomicBool,
}

impl Gate {
    /// Refuses to let a change through that too few persons have agreed to.
    pub fn check(&self) -> Result<(), Problem> {
        let cause =
            "this bank's [policy] needs a second person for this change, and none has confirmed it";
        let is_open = self.is_open.load(Ordering::Relaxed);
        is_open.then_some(()).ok_or_else(|| Problem::new(Code::Policy, cause))
    }

    /// Keeps the request, in case it has to wait.
    pub fn keep(&self, request: SavedRequest) {
        self.request.get_or_init(|| request);
    }

    /// Whether the owner asked for the change, if this request confirms one.
    pub fn is_asked_by_owner(&self) -> Option<bool> {
        self.confirming.get().map(|(_, asker)| asker.token.is_none())
    }

    /// Says that the change is made, although the request is refused for what it has yet to achieve.
    pub fn note_effect(&self) {
        self.has_taken_effect.store(true, Ordering::Relaxed);
    }

    pub(super) fn has_taken_effect(&self) -> bool {
        self.has_taken_effect.load(Ordering::Relaxed)
    }

    pub(super) fn open(&self) {
        self.is_open.store(true, Ordering::Relaxed);
    }
}
