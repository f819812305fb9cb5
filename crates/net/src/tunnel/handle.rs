//! A port's tunnels, as the network's thread sees them.

use super::{
    calling::Calls,
    dialler::Dialler,
    directory::Directory,
    door::{Door, Owner, Side},
    inbox::{Delivery, Inbox},
    legs::{Leg, Legs},
    meeting::Station,
    outlet::Wake,
    parking,
    pipe::{Pipe, Pipes},
    stream, visits,
};
use crate::{
    api::{AccessStatus, Config, Member, StartError},
    names::Names,
    udp::{Route, is_made_up},
};
use parking_lot::Mutex;
use std::{
    collections::BTreeSet,
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};
use tidewater_base::PublicKey;
use tokio::{
    runtime::{Handle, Runtime},
    sync::watch,
};

/// A door spends at most one part in this many of the node's rate on relaying for others.
const RELAY_SHARE: u64 = 4;
/// The tunnels that are kept parked at a gateway, for peers that call at once.
const PARKED_AT_GATEWAY: usize = 4;
/// The meetings at once that one caller at the node's own door may begin.
const MEETINGS: usize = 4;
/// How long farewells may take to be written.
const LINGER: Duration = Duration::from_millis(500);

pub(crate) struct Tunnels {
    station: Arc<Station>,
    calls: Arc<Calls>,
    door: Option<Arc<Door>>,
    /// The legs to each of the node's gateways.
    gateways: Vec<Arc<Legs>>,
    relay_rate: u64,
    runtime: Mutex<Option<Runtime>>,
}

impl Tunnels {
    /// Opens the door, and starts to dial the gateways, if there are such.
    pub fn open(config: &Config, run: [u8; 8], wake: Wake) -> Result<Self, StartError> {
        let access = &config.access;
        let relay_rate = crate::pacer::bytes_per_second(config.mbit_s) as u64 / RELAY_SHARE;
        let ipv6 = config.listen.is_ipv6();
        let legs = |gateway| Arc::new(Legs::new(gateway, config.members, ipv6, relay_rate, &wake));
        let gateways = access.gateways.iter().enumerate().map(legs).collect();
        let station = Arc::new(Station {
            run,
            dialler: Dialler::new(access),
            directory: watch::Sender::default(),
            pipes: Arc::new(Pipes::new(Inbox::new(wake))),
            doors: Mutex::default(),
            answering: Default::default(),
            visit_errors: Mutex::default(),
        });
        let callee = station.clone();
        let take = move |caller, tunnel| callee.answer(Some(caller), MEETINGS, tunnel, None);
        let door = access.door.map(|_| Door::new(Owner::Node(Box::new(take)))).transpose()?;
        let calls = Arc::new(Calls::new(station.clone()));
        let tunnels =
            Self { station, calls, door, gateways, relay_rate, runtime: Mutex::default() };
        if let Some((address, door)) = access.door.zip(tunnels.door.clone()) {
            let runtime = tunnels.runtime()?;
            runtime.spawn(door.serve(stream::listen(&runtime, address)?, Side::Outside));
        }
        for legs in &tunnels.gateways {
            let (runtime, station) = (tunnels.runtime()?, &tunnels.station);
            for place in 0..legs.legs.len() {
                runtime.spawn(legs.clone().keep(station.clone(), place));
            }
            for _ in 0..PARKED_AT_GATEWAY {
                runtime.spawn(parking::at_gateway(station.clone(), legs.clone()));
            }
            if let Some(visitors) = &access.visitors {
                runtime.spawn(visits::receive(station.clone(), legs.clone(), visitors.clone()));
            }
        }
        Ok(tunnels)
    }

    /// The tunnels' thread, which is started now if it does not run yet.
    fn runtime(&self) -> io::Result<Handle> {
        let mut kept = self.runtime.lock();
        if let Some(runtime) = &*kept {
            return Ok(runtime.handle().clone());
        }
        let runtime = kept.insert(stream::runtime(1)?);
        runtime.spawn(parking::at_members(self.station.clone()));
        Ok(runtime.handle().clone())
    }

    pub fn names(&self) -> &Arc<Names> {
        &self.station.dialler.names
    }

    pub fn publish(&self, directory: Directory) {
        if let Some(door) = &self.door {
            door.admit(directory.names.clone(), directory.guests(self.relay_rate));
        }
        self.station.directory.send_replace(directory);
    }

    /// Has a tunnel opened from this key to a member, and says why its door last failed. The wish must be
    /// repeated for as long as it holds. Unless `may_relay`, only a direct tunnel is of use.
    pub fn want(&self, own: PublicKey, member: &Member, may_relay: bool) -> Option<String> {
        match self.runtime() {
            Ok(runtime) => self.calls.want(&runtime, (own.0, member), may_relay, None),
            Err(error) => Some(format!("cannot start a thread for tunnels: {error}")),
        }
    }

    /// Gives `ask` the address of a pipe to this member, if there is one or the next call makes one.
    pub fn reach(
        &self,
        own: PublicKey,
        member: &Member,
        ask: impl FnOnce(SocketAddr) + Send + 'static,
    ) {
        if let Some(pipe) = self.pipe_between(own, &[member.link_key]) {
            ask(pipe.address);
        } else if let Ok(runtime) = self.runtime() {
            let asker = Box::new(|pipe: &Pipe| ask(pipe.address));
            self.calls.want(&runtime, (own.0, member), false, Some(asker));
        }
    }

    /// Of the pipes from this key to any of those, the one that has the newest tunnel.
    pub fn pipe_between(&self, own: PublicKey, peers: &[PublicKey]) -> Option<Arc<Pipe>> {
        self.station.pipes.between(own, peers)
    }

    pub fn pipe_at(&self, address: SocketAddr) -> Option<Arc<Pipe>> {
        self.station.pipes.at(address)
    }

    /// Whether members can call this node at a door of its own or of its gateway.
    pub fn has_door(&self) -> bool {
        self.door.is_some() || !self.gateways.is_empty()
    }

    /// The local addresses that dials can take, of which there is at least one. They are those of the connected
    /// gateways, if the node has gateways. Only a link can show that one reaches a member, so dials take them in turn.
    pub fn ways_out(&self) -> Vec<Option<IpAddr>> {
        let open = self.gateways.iter().filter(|legs| legs.is_open());
        let open = Vec::from_iter(open.map(|legs| Some(legs.local)));
        if open.is_empty() { vec![self.gateways.first().map(|legs| legs.local)] } else { open }
    }

    fn gateway(&self, route: Route) -> Option<&Arc<Legs>> {
        let gateway = self.gateways.iter().find(|legs| Some(legs.local) == route.local);
        gateway.filter(|_| !is_made_up(route.remote.ip()))
    }

    /// Tells the route's gateway, if it has one, of a member's address. Returns the leg for it. The gateway sends
    /// there unasked only if this node dials it.
    pub fn list(&self, route: Route, is_dialled: bool) -> Option<Arc<Leg>> {
        Some(self.gateway(route)?.list(route.remote, is_dialled))
    }

    /// Has the route's gateway send datagrams that were `made` at one time and were due to leave at another.
    pub fn send_by_gateway(
        &self,
        route: Route,
        bytes: &[u8],
        segment: usize,
        [made, due]: [Instant; 2],
    ) {
        self.gateway(route).inspect(|legs| legs.send(route.remote, bytes, segment, made, due));
    }

    pub fn take(&self) -> Vec<Delivery> {
        self.station.pipes.inbox.take()
    }

    pub fn has_deliveries(&self) -> bool {
        !self.station.pipes.inbox.is_empty()
    }

    pub fn status(&self) -> AccessStatus {
        let parks = !self.has_door() && self.station.directory.borrow().needs_tunnels;
        let doors = self.station.doors.lock();
        let doors = BTreeSet::from_iter(doors.keys().map(|(_, door)| &door.name));
        AccessStatus {
            gateways: self.gateways.iter().map(|legs| legs.status()).collect(),
            visit_errors: self.station.visit_errors.lock().values().cloned().collect(),
            doors: parks.then_some(doors.len()),
            congestion_control: self.station.dialler.congestion_control.lock().clone(),
        }
    }

    /// Lets farewells leave, and then ends every tunnel and frees the door's port.
    pub fn close(&self) {
        let began = Instant::now();
        let is_drained = || {
            self.station.pipes.are_drained() && self.gateways.iter().all(|legs| legs.are_drained())
        };
        while !is_drained() && began.elapsed() < LINGER {
            thread::sleep(Duration::from_millis(2));
        }
        self.runtime.lock().take().into_iter().for_each(stream::stop);
        self.station.directory.send_replace(Directory::default());
    }
}

impl Drop for Tunnels {
    fn drop(&mut self) {
        self.runtime.get_mut().take().into_iter().for_each(stream::stop);
    }
}
