//! The time by which tokens and waiting changes end.

use crate::{
    hub::{NodeView, unix_ms},
    schedule::agreed_unix_ms,
};

/// The earlier and the later of this node's time and its peers', in seconds since the Unix epoch. A term
/// starts at the earlier and ends by the later, so that setting this host's clock lengthens none.
pub(crate) fn clocks_s(view: &NodeView) -> [u64; 2] {
    let own = unix_ms();
    let agreed = agreed_unix_ms(view).unwrap_or(own);
    [own.min(agreed) / 1000, own.max(agreed) / 1000]
}
