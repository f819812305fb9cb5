//! Carries the links' datagrams over TCP, for banks whose networks pass no UDP.
//!
//! A *tunnel* is a WebSocket over TLS, so it passes CONNECT proxies and load balancers. A *door* is a
//! TCP port that accepts tunnels from members. The link's own handshake remains the only
//! authentication and encryption that anything relies on, so no proxy, door or gateway is trusted.
//! The worst that one can do is to drop or delay packets.
//!
//! | Path | How the datagrams travel |
//! | --- | --- |
//! | `gateway` | Over the node's [`legs`] to a [`gateway`] of its own, and from there as UDP. The link keeps its parity and its rate control |
//! | `tcp` | In a tunnel from one member to the other's door |
//! | `relay` | In two tunnels that a third member's [`door`] has joined. The callee had [parked](parking) its own there |
//!
//! On the last two paths the members first [prove their keys to each other](meeting). QUIC then knows
//! the peer by the made-up address of a [`pipe`], which outlives its tunnels. Such a link leaves its
//! rate and its losses to TCP.
//!
//! A gateway can also bring filers' connections to its node, as [`visits`].
//!
//! Tunnels run on a thread of their own, which starts when the first is needed. They meet the network's
//! thread in an [`outlet`] each, and in one [`inbox`].

mod calling;
mod dialler;
mod directory;
mod door;
mod gateway;
mod handle;
mod inbox;
mod legs;
mod login;
#[cfg(test)]
mod lying_doors;
mod meeting;
mod outlet;
mod parking;
mod pipe;
mod proxy;
mod relaying;
mod slots;
mod stream;
mod tagging;
#[cfg(test)]
mod tests;
mod visits;
mod wire;

pub(crate) use directory::Directory;
pub use gateway::{Gateway, GatewayConfig};
pub(crate) use handle::Tunnels;
pub(crate) use legs::Leg;
pub(crate) use pipe::Pipe;
