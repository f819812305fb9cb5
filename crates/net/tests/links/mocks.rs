//! What a bank's network may put between two nodes.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream, UdpSocket},
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

/// What a [`Middlebox`] does to the connections through it.
#[derive(Clone, Default)]
pub struct Habits {
    /// Nothing passes.
    pub frozen: bool,
    /// Each 64 kB waits this long.
    pub stall: Duration,
    /// A proxy demands this value of `Proxy-Authorization`.
    pub login: Option<&'static str>,
    /// A proxy answers 401 and not 407.
    pub says_401: bool,
    /// A proxy answers for this address as for a wrong login.
    pub forbidden: Option<SocketAddr>,
    /// Whatever comes is held up for this long.
    pub delay: Duration,
}

/// A TCP forwarder to one address, or else a CONNECT proxy to the ports of its own host.
pub struct Middlebox {
    pub address: SocketAddr,
    habits: Arc<Mutex<Habits>>,
    connections: Arc<Mutex<Vec<TcpStream>>>,
}

impl Middlebox {
    pub fn start(host: &str, to: Option<SocketAddr>) -> Self {
        let listener = TcpListener::bind((host, 0)).unwrap();
        let address = listener.local_addr().unwrap();
        let own = Self { address, habits: Arc::default(), connections: Arc::default() };
        let (habits, connections) = (own.habits.clone(), own.connections.clone());
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                connections.lock().unwrap().push(client.try_clone().unwrap());
                let habits = habits.clone();
                thread::spawn(move || {
                    serve(&client, to, &habits);
                    drop(client.shutdown(Shutdown::Both));
                });
            }
        });
        own
    }

    pub fn set(&self, habits: Habits) {
        *self.habits.lock().unwrap() = habits;
    }

    /// Ends every connection, and says how many were open.
    pub fn cut(&self) -> usize {
        let connections = std::mem::take(&mut *self.connections.lock().unwrap());
        connections.iter().filter(|tcp| tcp.shutdown(Shutdown::Both).is_ok()).count()
    }

    /// The connections since the last cut.
    pub fn seen(&self) -> usize {
        self.connections.lock().unwrap().len()
    }
}

fn serve(mut client: &TcpStream, to: Option<SocketAddr>, habits: &Mutex<Habits>) -> Option<()> {
    let server = match to {
        Some(to) => TcpStream::connect(to).ok()?,
        None => {
            let lines = BufReader::new(client).lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let Habits { login, says_401, forbidden, .. } = *habits.lock().unwrap();
            let target: SocketAddr = head.first()?.split(' ').nth(1)?.parse().ok()?;
            if login.is_some_and(|login| !head.contains(&format!("Proxy-Authorization: {login}")))
                || forbidden == Some(target)
            {
                return write!(client, "HTTP/1.1 {} No\r\n\r\n", if says_401 { 401 } else { 407 })
                    .ok();
            }
            assert_eq!(target.ip(), client.local_addr().ok()?.ip());
            let Ok(server) = TcpStream::connect(target) else {
                return client.write_all(b"HTTP/1.1 503 No\r\n\r\n").ok();
            };
            client.write_all(b"HTTP/1.1 200 OK\r\n\r\n").ok()?;
            server
        }
    };
    let copy = |mut from: &TcpStream, mut to: &TcpStream| {
        let (mut buffer, mut passed) = (vec![0; 64 << 10], 0);
        drop(to.set_nodelay(true));
        while let Ok(len @ 1..) = from.read(&mut buffer) {
            while habits.lock().unwrap().frozen {
                thread::sleep(Duration::from_millis(10));
            }
            let delay = habits.lock().unwrap().delay;
            thread::sleep(delay);
            passed += len;
            if passed >= buffer.len() {
                passed = 0;
                let stall = habits.lock().unwrap().stall;
                thread::sleep(stall);
            }
            if to.write_all(&buffer[..len]).is_err() {
                break;
            }
        }
        drop(to.shutdown(Shutdown::Both));
    };
    thread::scope(|scope| {
        scope.spawn(|| copy(client, &server));
        copy(&server, client);
    });
    Some(())
}

/// Says whether a datagram passes.
pub type Rule = fn(&[u8]) -> bool;

/// A UDP forwarder at one address, between the node at another and whoever else last sent to it.
pub fn udp_firewall(at: SocketAddr, node: SocketAddr, rule: Rule) -> Arc<Mutex<Rule>> {
    let (socket, rule) = (UdpSocket::bind(at).unwrap(), Arc::new(Mutex::new(rule)));
    let shared = rule.clone();
    thread::spawn(move || {
        let (mut buffer, mut caller) = (vec![0; 1 << 16], None);
        while let Ok((len, from)) = socket.recv_from(&mut buffer) {
            let to = if from == node { caller } else { Some(node) };
            caller = Some(from).filter(|from| *from != node).or(caller);
            if let Some(to) = to.filter(|_| rule.lock().unwrap()(&buffer[..len])) {
                drop(socket.send_to(&buffer[..len], to));
            }
        }
    });
    shared
}
