//! Running a bank's gateway as a process.

use crate::{context::Context, failure::Kind, roster, serve};
use anyhow::Result;
use clap::Args;
use serde_json::json;
use std::{net::SocketAddr, path::PathBuf};
use tidewater_net::GatewayConfig;
use tokio::signal::unix::{SignalKind, signal};

/// The arguments of `gateway`.
#[derive(Args)]
pub struct Gateway {
    /// The bank's public card; while its key is rotated, repeat it for the next one
    #[arg(long, value_name = "FILE", required = true)]
    card: Vec<PathBuf>,
    /// The UDP and TCP socket for the other banks, which the address on the card must lead to
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The TCP socket that this bank's node dials
    #[arg(long, value_name = "IP:PORT")]
    inside: SocketAddr,
    /// A TCP socket for filers, readers and publishers, if `[filers]` in the node's settings has no `listen`
    #[arg(long, value_name = "IP:PORT")]
    filers: Option<SocketAddr>,
}

impl Gateway {
    /// Serves until SIGTERM or Ctrl-C. With `--json` its log is JSON.
    pub fn run(self, context: &Context) -> Result<()> {
        let cards = roster::read_cards(&self.card)?;
        let bank = cards[0].name.clone();
        if let Some(other) = cards.iter().find(|card| card.name != bank) {
            let cause = format!(
                "a gateway serves one bank, but the cards are of {bank} and {}",
                other.name
            );
            return Err(Kind::Invalid.because(cause));
        }
        serve::become_a_service(context);
        let Self { listen, inside, filers, .. } = self;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        let [mut terminated, mut interrupted] = {
            let _context = runtime.enter();
            [signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?]
        };
        let gateway =
            tidewater_net::Gateway::start(GatewayConfig { cards, listen, inside, filers })?;
        tracing::info!(bank, %listen, %inside, "the gateway waits for its node");
        runtime.block_on(async {
            tokio::select! {
                _ = terminated.recv() => {}
                _ = interrupted.recv() => {}
            }
        });
        drop(gateway);
        tidewater_node::flush_logs();
        context.print(&json!({ "exit": "stopped" }), "Stopped.")
    }
}
