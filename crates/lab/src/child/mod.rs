//! The lab's own node process: the real node, with hooks that the lab works over standard input.
//!
//! This is the only place where a node is given an impaired network or a lie. It takes no order
//! from the network, and ends when its standard input closes.

mod harm;
mod watch;

pub(crate) use harm::Harm;
pub(crate) use watch::{Wire, Wires};

use crate::{args::NodeArgs, scenario::Link};
use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeSet,
    io::{self, Write},
    net::SocketAddr,
    process,
    sync::Arc,
    thread,
    time::Duration,
};
use tidewater_base::{Card, Identity, PartySet, PublicKey};
use tidewater_lies::{How, Liar, log_filter};
use tidewater_net::{Conditions, Impairment};
use tidewater_node::{Config, Folder, Hooks, LogFilter, Node};
use tidewater_protocol::{Conduct, Engine, Limits};
use watch::{Trap, Watch};

const TRAFFIC_PERIOD: Duration = Duration::from_millis(500);

/// One line from the lab. Each is answered with [`Notice::Done`].
#[derive(Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "they are read one at a time")]
pub(crate) enum Order {
    /// Make the bank's folder and keys.
    Create {
        name: String,
        address: String,
        config: Config,
    },
    /// Start the node. Its lie, if it has one, is off until [`Order::Lie`].
    Start {
        path: Option<LinkState>,
        lie: Option<Lie>,
        wires: Wires,
        /// The last release's lab sends none.
        #[serde(default)]
        lean: bool,
    },
    Impair(LinkState),
    Lie,
    /// Replace the tripwires.
    Arm(Wires),
    /// Go on after [`Notice::Reached`].
    Resume,
    /// Keep the engine's wall clock this far [ahead](crate::timed).
    Skip(Duration),
}

/// How a node is going to misbehave.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Lie {
    #[serde(with = "crate::fault::by_name")]
    pub how: How,
    /// All liars. They do not pick each other as victims.
    pub coalition: PartySet,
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
    /// The node has done this to the filers of these keys.
    Harmed(Harm, BTreeSet<PublicKey>),
    Traffic(Traffic),
}

/// The packets that a node has sent into its imitated link, and those of them that were dropped.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Traffic {
    pub packets: u64,
    pub dropped: u64,
}

impl Traffic {
    /// What was added since an earlier count. A restarted node counts from zero again.
    pub fn since(self, earlier: Self) -> Self {
        let packets = self.packets.checked_sub(earlier.packets);
        let dropped = self.dropped.checked_sub(earlier.dropped);
        packets.zip(dropped).map_or(self, |(packets, dropped)| Self { packets, dropped })
    }
}

/// What happens to the packets that the node sends. After a staged upgrade it comes from the last
/// release's lab, which may lack a field.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct LinkState {
    pub delay_ms: f64,
    pub jitter_ms: f64,
    pub packet_jitter_ms: f64,
    pub loss_percent: f64,
    pub burst_percent: f64,
    pub burst_packets: u32,
    pub mbit_s: Option<u32>,
    pub down_mbit_s: Option<u32>,
    pub cut_off: bool,
}

impl From<Link> for LinkState {
    fn from(link: Link) -> Self {
        Self {
            delay_ms: link.delay_ms,
            jitter_ms: link.jitter_ms,
            packet_jitter_ms: link.packet_jitter_ms,
            loss_percent: link.loss_percent,
            burst_percent: link.burst_percent,
            burst_packets: link.burst_packets,
            mbit_s: link.mbit_s.map(whole),
            down_mbit_s: link.down_mbit_s.map(whole),
            cut_off: false,
        }
    }
}

/// The imitation takes whole Mbit/s.
pub(crate) fn whole(mbit_s: f64) -> u32 {
    mbit_s.round() as u32
}

impl From<LinkState> for Conditions {
    fn from(path: LinkState) -> Self {
        let time = |ms: f64| Duration::from_secs_f64(ms / 1e3);
        Self {
            delay: time(path.delay_ms),
            jitter: time(path.jitter_ms),
            packet_jitter: time(path.packet_jitter_ms),
            loss_percent: path.loss_percent,
            burst_percent: path.burst_percent,
            burst_packets: path.burst_packets,
            mbit_s: path.mbit_s,
            down_mbit_s: path.down_mbit_s,
            cut_off: path.cut_off,
            queue: None,
        }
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
        let order = serde_json::from_str(&line?).context("only the lab starts this command")?;
        child.obey(order).inspect_err(|_| tidewater_node::flush_logs())?;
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
            Order::Start { path, lie, wires, lean } => {
                self.impairment = path.map(|path| Impairment::new(path.into()));
                self.trap.arm(wires);
                self.start(lie, lean)?;
            }
            Order::Impair(path) => {
                self.impairment.iter().for_each(|impairment| impairment.set(path.into()))
            }
            Order::Lie => self.trap.lie.turn_on(),
            Order::Arm(wires) => self.trap.arm(wires),
            Order::Resume => self.trap.release(),
            Order::Skip(time) => self.trap.skip(time),
        }
        Ok(())
    }

    fn hooks(&self, lie: Option<Lie>) -> Hooks {
        let trap = self.trap.clone();
        let conduct = move |engine: Engine, identity: &Identity| -> Box<dyn Conduct + Send> {
            let inner: Box<dyn Conduct + Send> = match lie {
                None => Box::new(engine),
                Some(Lie { how, coalition }) => Box::new(
                    Liar::new(engine, identity.clone(), how, trap.lie.clone()).among(coalition),
                ),
            };
            Box::new(Watch::new(inner, identity, trap.clone()))
        };
        let mut hooks = Hooks {
            impairment: self.impairment.clone(),
            conduct: Some(Box::new(conduct)),
            ..Hooks::default()
        };
        if let Some(lie) = lie {
            let trap = self.trap.clone();
            hooks.log_filter =
                Some(Box::new(move |identity| lying_log(identity, lie, trap.clone())));
        }
        hooks
    }

    fn start(&self, lie: Option<Lie>, lean: bool) -> Result<()> {
        let limits = if lean { Limits::lean() } else { Limits::default() };
        let node = Node::start_with(&self.folder, Hooks { limits, ..self.hooks(lie) })?;
        notify(&Notice::Listening(node.api_address().context("the node has no port")?));
        if let Some(impairment) = self.impairment.clone() {
            thread::spawn(move || tell_traffic(&impairment));
        }
        thread::spawn(move || {
            let ended = node.wait();
            tidewater_node::flush_logs();
            if let Err(error) = ended {
                eprintln!("{error}");
            }
            process::exit(1);
        });
        Ok(())
    }
}

fn tell_traffic(impairment: &Impairment) -> ! {
    loop {
        thread::sleep(TRAFFIC_PERIOD);
        let [tidewater_net::Traffic { packets, dropped }, _] = impairment.traffic();
        notify(&Notice::Traffic(Traffic { packets, dropped }));
    }
}

fn lying_log(identity: &Identity, lie: Lie, trap: Arc<Trap>) -> LogFilter {
    let mut filter =
        log_filter(identity.clone(), &Default::default(), lie.how, lie.coalition, trap.lie.clone());
    Box::new(move |heard, sends| {
        let sends = filter(heard, sends);
        trap.confess();
        sends
    })
}
