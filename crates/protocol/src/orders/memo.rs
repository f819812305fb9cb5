//! Long steps of an order, which are chores.
//!
//! A step that meets one stops, and is taken again from its start once the chore is done. So it decides on the state
//! of that later turn, and never on the one that it had before the wait.

use super::api::Setback;
use crate::{
    Refusal,
    context::{chores::ChoreResult, cx::Cx},
};
use std::sync::{Arc, OnceLock};

/// Why a step has not come to its end.
pub(super) enum Stop {
    /// It goes on when this chore is done.
    Busy(ChoreResult<()>),
    Setback(Setback),
}

impl From<Setback> for Stop {
    fn from(setback: Setback) -> Self {
        Self::Setback(setback)
    }
}

impl From<Refusal> for Setback {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::CatchingUp => Self::Unavailable(refusal.to_string()),
            Refusal::Invalid(cause) => Self::Invalid(cause),
            Refusal::Unknown(_) => Self::NotFound(refusal.to_string()),
            _ => Self::Conflict(refusal.to_string()),
        }
    }
}

/// Where a chore leaves its answer.
type Answer<T> = Arc<OnceLock<Result<T, Setback>>>;

/// The answer of the last chore of one kind, with the key that says what it was for.
pub(super) struct Memo<K, T>(Option<(K, Answer<T>)>);

impl<K, T> Default for Memo<K, T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<K: PartialEq, T: Clone + Send + Sync + 'static> Memo<K, T> {
    /// The answer for a key. If there is none, `begin` gathers what the chore needs, and gives its work. A setback
    /// is given once, so the next call tries again.
    pub fn get<W: FnOnce() -> Result<T, Setback> + Send + 'static>(
        &mut self,
        cx: &mut Cx,
        key: K,
        begin: impl FnOnce(&mut Cx) -> Result<W, Setback>,
    ) -> Result<T, Stop> {
        let known = self.0.take().filter(|(known, _)| *known == key);
        if let Some(answer) = known.as_ref().and_then(|(_, answer)| answer.get()) {
            let value = answer.clone()?;
            self.0 = known;
            return Ok(value);
        }
        let (work, answer) = (begin(cx)?, Answer::default());
        self.0 = Some((key, answer.clone()));
        Err(Stop::Busy(cx.chore(move || drop(answer.set(work())))))
    }

    pub fn forget(&mut self) {
        self.0 = None;
    }
}
