//! A node whose wall clock drifts, in steps too small to count as jumps.

use crate::{
    clocks::{set_ahead, start_shifted},
    desk::Desk,
};

#[test]
fn a_clock_that_drifts_is_noticed_while_the_link_stays_up() {
    let mut desk = Desk::running();
    desk.nodes[0].kill().and_then(|()| desk.nodes[0].wait()).unwrap();
    desk.nodes[0] = start_shifted(&desk, "a");
    desk.each("status --wait --timeout 60");
    for seconds in 1..=20 {
        set_ahead(&desk, seconds);
        desk.ok("-C a status");
    }
    desk.eventually("-C a doctor", |_, said| said.contains("differs from most of the others"));
    desk.eventually("-C b doctor", |_, said| said.contains("s ahead of this one"));
}
