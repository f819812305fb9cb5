//! The behaviours, one type each.

mod answers;
mod silence;

use crate::{How, scene::Lie};

pub(crate) fn start(how: How) -> Box<dyn Lie> {
    match how {
        How::WrongOpenings => Box::new(answers::WrongOpenings),
        How::BadPreprocessing => Box::new(answers::BadPreprocessing),
        How::Stall => Box::new(silence::Stall),
        How::WithheldAcks => Box::new(silence::WithheldAcks),
        How::TwoFaced => Box::new(answers::TwoFaced),
    }
}
