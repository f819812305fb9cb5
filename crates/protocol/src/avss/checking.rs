//! The checks of long books, which are [chores](crate::Chore). Each takes a good part of a second.
//!
//! A few run at once, as each holds a whole Δ or the weights of a whole proof. The others wait, and a
//! Δ that is on the disk stays there meanwhile.

use super::{
    check::{Finding, Origin, Sample},
    holdings::Holdings,
    piles::Use,
};
use crate::{
    ChoreKind,
    context::{chores::ChoreResult, cx::Cx, waits::Wait},
    ledger::{Dealing, Session},
};
use std::sync::Arc;

/// The check of one slip or Δ.
pub(super) enum LongCheck {
    /// A check that has yet to start. It has no bytes yet if it is of a pile.
    Due(Sample),
    Running {
        is_of_slip: bool,
        result: ChoreResult<(Sample, Finding, CheckPlace)>,
    },
}

/// Held by a chore and then by its result. So the check of a book that its bank has replaced still counts.
#[derive(Clone, Default)]
pub(super) struct CheckPlace(Arc<()>);

/// Counts the checks that are running.
#[derive(Default)]
pub(super) struct Places(CheckPlace);

impl Places {
    /// Whether one more check of a book with so long a Δ may run. There is room for two turns' worth, so
    /// that the threads have work while a result waits for its turn.
    fn has_room(&self, cx: &Cx, delta_len: usize) -> bool {
        (Arc::strong_count(&self.0.0) - 1) * delta_len < 2 * cx.limits.tuning.checked_bytes
    }
}

impl LongCheck {
    pub fn is_of_slip(&self) -> bool {
        match self {
            Self::Due(sample) => sample.plan.is_some(),
            Self::Running { is_of_slip, .. } => *is_of_slip,
        }
    }

    /// What was checked and what was found, once.
    pub fn result(&self) -> Option<(Sample, Finding)> {
        let Self::Running { result, .. } = self else { return None };
        result.take().map(|(sample, finding, _)| (sample, finding))
    }

    /// Starts it if it is due and has a place. It ends if the disk has failed.
    pub fn start(
        self,
        cx: &mut Cx,
        (session, dealing): (&Session, &Dealing),
        holdings: &Holdings,
        places: &Places,
    ) -> Option<Self> {
        let Self::Due(mut sample) = self else { return Some(self) };
        let (shape, committee) = (session.shape_of(dealing), cx.committee);
        // A rebuilt Δ is in memory already, and its rebuilding took longer than its check will.
        if sample.origin != Origin::Dispersal && !places.has_room(cx, shape.delta_len(committee)) {
            // A place may also come free with a book that is dropped.
            cx.wake_at(cx.now() + cx.wait(Wait::Room));
            return Some(Self::Due(sample));
        }
        if sample.origin == Origin::Pile {
            let pieces = shape.pieces(committee);
            sample.bytes = holdings.piles.join(cx.disk, (dealing.id, Use::Own), &pieces)?;
        }
        let (identity, place) = (cx.identity.clone(), places.0.clone());
        let is_of_slip = sample.plan.is_some();
        let result = cx.chore_of(ChoreKind::Check, move || {
            let finding = sample.check(&identity, &shape);
            (sample, finding, place)
        });
        Some(Self::Running { is_of_slip, result })
    }
}
