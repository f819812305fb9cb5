//! Learns how fast the node, and each of its links, may send.
//!
//! Parity hides losses from QUIC, so each receiver sends [`Report`]s on the frames that it got and
//! when. The link's [`Gauge`] turns them into samples, and a tally of samples into an assessment. A
//! link's own assessments move its [`Cap`]. The [`Uplink`] moves the node's budget, but only on the
//! word of more links than can be lying.
//!
//! Every rate starts high and falls on evidence, so a healthy path has no warm-up.
//!
//! - A queued link: Its one-way delay is 25 ms above its least, averaged over about three readings.
//! - A congested link: It loses over 6%, or 2% while its delay is 12 ms above its least, and half
//!   as much again as it usually does. Or its delay grows by 100 ms.
//!
//! A path's own [runs] of losses are ignored, and so is loss during an outage, what [stalls] do, and what an
//! idle node loses beside no queue. A link whose report is 250 ms overdue sends only `Log` and
//! `Prompt` until one comes. One that has yet to carry a transfer, or has just lost much of one,
//! has little in flight until more gets through.
//!
//! **Each link has a cap**, for a narrow peer or path. It starts at `mbit_s` divided by the square
//! root of the number of peers. It falls when the link is congested, to 95% of what the path
//! delivered, and rises while it holds the link back. A receiver that is busy for a moment, or that
//! many senders meet at, can look congested. So a first cut at most halves the cap, and a deep one
//! rebounds quickly while no queue shows.
//!
//! **The node has a budget**, for its own uplink. It starts at `mbit_s`, and falls only once t+1
//! links are congested, to the rate that they say got through. So t liars cannot lower it while
//! every honest link is clear. Beside one that is congested, they can take it to half of what that
//! link suggests. While the budget holds data back, it is tried higher every 4 to 32 s. A peer that
//! was slow to read its own socket says so, and its losses lower only its link's cap.
//!
//! A stall of the node's own host troubles every link at once, and among many members it swallows whole stints
//! before any link has seen two. So the budget does not fall if most congested links lost frames as in a stall,
//! and others have since carried the budget. All links then become patient. Liars can call for that, but
//! it only puts a cut off until the honest links have lost their patience.
//!
//! A longer route looks like a queue at first. But the node pauses after each cut of its budget,
//! which empties a real queue. So delay that outlasts the pause is taken for a new route.
//!
//! The node *sounds* its uplink, with some frames of padding at the full rate: once a quorum of
//! links is up, and when a night is approved or a book submitted while the links are idle. If many
//! are lost, the last one before them gives the rate, by its time in the queue. So an uplink under
//! about 25 Mbit/s is known before a night begins. A budget under 2 Mbit/s is given up at those moments,
//! and learnt afresh, in case a bad spell has ended. If t+1 links are then congested within 10 s, and before a higher
//! budget is proven, the links that carry most frames may take it back down to half of the old one.

mod cap;
mod delay;
mod gauge;
mod intake;
mod least;
mod report;
mod runs;
mod serial;
mod sounding;
mod stalls;
mod stretch;
mod tally;
#[cfg(test)]
mod tests;
mod train;
mod uplink;

pub(crate) use cap::Cap;
pub(crate) use gauge::{Burst, Gauge};
pub(crate) use intake::PeakIntake;
pub(crate) use least::Least;
pub(crate) use report::{Report, Reporter};
pub(crate) use sounding::Sounding;
pub(crate) use tally::Sample;
pub(crate) use uplink::{BudgetChange, Uplink, UplinkBallot};
