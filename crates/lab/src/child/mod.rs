//! The lab's own node process: the real node, with hooks that the lab works over standard input.
//!
//! This is the only place where a node is given an impaired network or a lie. It takes no order
//! from the network, and ends when its standard input closes.

mod watch;

pub(crate) use watch::{Wire, Wires};

use crate::args::NodeArgs;
use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use std::{
    io::{self, Write},
    net::SocketAddr,
    process,
    sync::Arc,
    thread,
    time::Duration,
};
use tidewater_base::Card;
use tidewater_net::{Conditions, Impairment};
use tidewater_node::{Config, Folder, Hooks, Node};
use watch::{Trap, Watch};

/// One line from the lab. Each is answered with [`Notice::Done`].
#[derive(Serialize, Deserialize)]
pub(crate) enum Order {
    /// Make the bank's folder and keys.
    Create {
        name: String,
        address: String,
        config: Config,
    },
    /// Start the node. The lie is ready, and off until [`Order::Lie`] unless it has begun already.
    Start {
        path: Option<Path>,
        lie: Option<String>,
        lying: bool,
        wires: Wires,
    },
    Impair(Path),
    Lie,
    /// Replace the tripwires.
    Arm(Wires),
    /// Go on after [`Notice::Reached`].
    Resume,
}

/// One line to the lab.
#[derive(Serialize, Deserialize)]
pub(crate) enum Notice {
    Done,
    Created(Card),
    Listening(SocketAddr),
    /// The engine has hit these wires, and holds back all that its last turn did until told to resume.
    Reached(Vec<Wire>),
    /// The node has sent something false.
    Lied,
}

/// What happens to the packets that the node sends.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Path {
    pub delay_ms: f64,
    pub jitter_ms: f64,
    pub loss_percent: f64,
    pub mbit_s: Option<u32>,
    pub cut_off: bool,
}

impl From<Path> for Conditions {
    fn from(Path { delay_ms, jitter_ms, loss_percent, mbit_s, cut_off }: Path) -> Self {
        let [delay, jitter] = [delay_ms, jitter_ms].map(|ms| Duration::from_secs_f64(ms / 1e3));
        Self { delay, jitter, loss_percent, mbit_s, cut_off }
    }
}

fn notify(notice: &Notice) {
    let line = serde_json::to_string(notice).expect("notices are plain values");
    if writeln!(io::stdout(), "{line}").is_err() {
        process::exit(1);
    }
}

pub(crate) fn run(args: NodeArgs) -> Result<()> {
    // A paused node would not see its standard input close, so the kernel ends it with the lab too.
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    tidewater_node::init_logs(false);
    let mut child = Child { folder: Folder::at(args.home), impairment: None, trap: Arc::default() };
    for line in io::stdin().lines() {
        child.obey(serde_json::from_str(&line?).context("only the lab starts this command")?)?;
        notify(&Notice::Done);
    }
    bail!("the lab has gone")
}

struct Child {
    folder: Folder,
    impairment: Option<Impairment>,
    trap: Arc<Trap>,
}

impl Child {
    fn obey(&mut self, order: Order) -> Result<()> {
        match order {
            Order::Create { name, address, config } => {
                let folder = Folder::create(self.folder.path(), &name, &address, &config)?;
                notify(&Notice::Created(folder.card()?));
            }
            Order::Start { path, lie, lying, wires } => {
                self.impairment = path.map(|path| Impairment::new(path.into()));
                self.trap.arm(wires);
                let _ = lying;
                self.start(lie)?;
            }
            Order::Impair(path) => {
                self.impairment.iter().for_each(|impairment| impairment.set(path.into()))
            }
            Order::Lie => bail!("no lies yet"),
            Order::Arm(wires) => self.trap.arm(wires),
            Order::Resume => self.trap.release(),
        }
        Ok(())
    }

    fn start(&self, _lie: Option<String>) -> Result<()> {
        let trap = self.trap.clone();
        let hooks = Hooks {
            impairment: self.impairment.clone(),
            conduct: Some(Box::new(move |engine, identity| {
                Box::new(Watch::new(Box::new(engine), identity, trap.clone()))
            })),
            log_filter: None,
        };
        let node = Node::start(&self.folder, hooks)?;
        notify(&Notice::Listening(node.api_address()));
        thread::spawn(move || {
            if let Err(error) = node.wait() {
                eprintln!("{error}");
            }
            process::exit(1);
        });
        Ok(())
    }
}
