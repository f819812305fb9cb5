//! The time by which tokens and waiting changes end.

use crate::{
    hub::{NodeView, unix_ms},
    schedule::agreed_unix_ms,
};

/// The time at which a term starts now, and that by which it ends, in seconds since the Unix epoch. The first is the
/// peers', and the second the later of theirs and this node's, so that setting this host's clock lengthens no term.
pub(crate) fn clocks_s(view: &NodeView) -> [u64; 2] {
    let own = unix_ms();
    let agreed = agreed_unix_ms(view).unwrap_or(own);
    [agreed / 1000, own.max(agreed) / 1000]
}
