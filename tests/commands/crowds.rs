//! Every bound of the filers' listener at once, on nodes whose memory and open files are capped. Their
//! banks file meanwhile, and so does an honest filer.

use crate::desk::{BANKS, Desk};
use rustix::{
    net::{self, AddressFamily, SocketFlags, SocketType},
    process::{Resource, Rlimit, getrlimit, setrlimit},
};
use std::{
    fs,
    io::{ErrorKind, Read, Write},
    net::{SocketAddr, TcpStream},
    process::Command,
    thread,
    time::{Duration, Instant},
};
use tidewater_base::{Digest, Entropy, Revision, Secrets, codec};
use tidewater_filer::{Carrier, Filer, Night};

/// More than a listener has places for.
const CHEATS: u8 = 80;
/// Bank a runs out of places, and bank b out of spool.
const SMALL_SPOOL_PACKETS: usize = 6;

fn secrets(cheat: u8) -> Secrets {
    Secrets::from_seed([cheat; 32])
}

/// An open night, in which banks a and b listen.
struct Siege {
    desk: Desk,
    listeners: [SocketAddr; 2],
    night: Night,
}

impl Siege {
    fn open(cells: usize, cap_mib: u64) -> Self {
        let most = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
        let mut desk = Desk::with_cards();
        let rows: String = (1..cells).map(|cell| format!("cell-{cell:020},g,1\n")).collect();
        desk.write("catalogue.csv", &format!("cell,group,limit\nx,g,1\n{rows}"));
        let listeners = [(); 2].map(|()| tidewater_ports::free_address());
        // A packet has about 1.3 MB, and 39 bytes a cell.
        let spools = [8192, (SMALL_SPOOL_PACKETS * (1_300_000 + cells * 39)) >> 20];
        for ((bank, listen), spool) in BANKS.iter().zip(listeners).zip(spools) {
            let path = format!("{bank}/node.toml");
            let filers = format!("[filers]\nlisten = \"{listen}\"\nspool_mib = {spool}\n");
            // Approval would ask for more than the cap, to allow for members that lie.
            desk.write(&path, &format!("memory_mib = 8192\n{}\n{filers}", desk.read(&path)));
        }
        let roster = desk.ok("roster fingerprint roster.json");
        for bank in &BANKS[..2] {
            desk.ok(&format!("-C {bank} join roster.json --fingerprint {roster}"));
            let capped = format!("ulimit -d {} && ulimit -n 1024 && exec \"$@\"", cap_mib << 10);
            let mut node = Command::new("sh");
            node.args(["-c", &capped, "sh", env!("CARGO_BIN_EXE_tidewater"), "-C"]);
            node.arg(desk.path(bank)).arg("node").stderr(desk.log(bank));
            desk.nodes.push(node.spawn().unwrap());
        }
        BANKS[2..].iter().for_each(|bank| desk.start(bank, "roster.json"));
        desk.each("status --wait --timeout 60");

        let mut register = "filer,key\n".to_owned();
        for name in ["first", "second"] {
            let row = desk.ok(&format!(
                "-C {name} filer init {name} --roster {roster} --prefix n --layout layout.txt"
            ));
            register += row.strip_prefix("filer,key\n").unwrap();
        }
        register.extend((0..CHEATS).map(|it| format!("f{it},{}\n", secrets(it).public_key())));
        desk.write("register.csv", &register);
        desk.each("approve night --catalogue catalogue.csv --register register.csv --yes");
        let filer = Filer::open(&desk.path("first")).unwrap();
        for listener in listeners {
            let via = [Carrier::new(&format!("http://{listener}"), None).unwrap()];
            drop(fs::remove_file(filer.receipt_path("night").with_file_name("opened.json")));
            wait_until("the listener has the night", || filer.find(&via, "night").is_ok());
        }
        Self { night: filer.kept_night("night").unwrap(), desk, listeners }
    }

    /// Sends the head of a cheat's request, from an address of its own.
    fn ask(&self, bank: usize, cheat: u8, method: &str, path: &str, headers: &str) -> TcpStream {
        let now = tidewater_clock::unix().as_secs();
        let asked = (self.listeners[bank].to_string(), method, path, now);
        let signature = secrets(cheat).sign(Digest::of("tidewater 1 filer's request", &asked));
        let pass = hex::encode(codec::encode(&(secrets(cheat).public_key(), now, signature)));
        let mut stream = connect(cheat, self.listeners[bank]);
        let head = format!("{method} {path} HTTP/1.1\r\nauthorization: Tidewater-Filer {pass}\r\n");
        drop(stream.write_all(format!("{head}{headers}\r\n").as_bytes()));
        stream
    }

    /// A sound packet as it goes over the wire, and its digest.
    fn packet(&self, cheat: u8) -> (Digest, Vec<u8>) {
        let form = self.night.form();
        let seeded = self.night.seeded(&[]);
        let figures = vec![0; form.plan().input_len()];
        let entropy = Entropy::new([0; 32]);
        let packet =
            form.deal(&secrets(cheat), &entropy, Revision::FIRST, None, seeded, &figures).unwrap();
        let mut bytes = Vec::new();
        tidewater_api::filing::encode(form, &packet).read_to_end(&mut bytes).unwrap();
        (packet.docket.digest(), bytes)
    }

    /// Uploads all of a packet but its last bytes, unless it is refused.
    fn stop_short(&self, bank: usize, cheat: u8, book: Digest, bytes: &[u8]) -> Option<TcpStream> {
        let headers = format!("content-length: {}\r\nexpect: 100-continue\r\n", bytes.len());
        let path = format!("/v1/nights/{}/books/{book}?revision=1", self.night.proposal());
        let mut stream = self.ask(bank, cheat, "PUT", &path, &headers);
        let mut answer = [0; 25];
        stream.read_exact(&mut answer).ok().filter(|()| answer.starts_with(b"HTTP/1.1 100"))?;
        stream.write_all(&bytes[..bytes.len() - 1000]).ok()?;
        Some(stream)
    }

    fn spooled_bytes(&self, bank: &str) -> u64 {
        let spool = format!("{bank}/data/{}/spool", self.night.form().roster().id());
        let files = fs::read_dir(self.desk.path(&spool)).unwrap().flatten();
        files.flat_map(|file| file.metadata()).map(|file| file.len()).sum()
    }

    /// The most memory that each of the two has had.
    fn peaks_mib(&self) -> [u64; 2] {
        [0, 1].map(|bank| self.desk.peak_mib(bank))
    }

    /// Has both banks file a book with this figure.
    fn banks_file(&self, beside: &str, figure: u32) {
        let start = Instant::now();
        self.desk.write("book.csv", &format!("cell,amount\nx,{figure}\n"));
        for bank in &BANKS[..2] {
            self.desk
                .ok(&format!("-C {bank} submit night book.csv --revision {figure} --timeout 60"));
        }
        println!("beside {beside}: filed in {:.1?}, {:?} MiB", start.elapsed(), self.peaks_mib());
    }
}

fn connect(host: u8, to: SocketAddr) -> TcpStream {
    // Otherwise the nodes that other tests start meanwhile would inherit the whole crowd.
    let flags = SocketFlags::CLOEXEC;
    let socket = net::socket_with(AddressFamily::INET, SocketType::STREAM, flags, None).unwrap();
    net::bind(&socket, &SocketAddr::from(([127, 0, 1, host], 0))).unwrap();
    net::connect(&socket, &to).unwrap();
    socket.into()
}

fn count_open(streams: &[TcpStream]) -> usize {
    let is_open = |stream: &&TcpStream| {
        stream.set_nonblocking(true).unwrap();
        stream.peek(&mut [0]).is_err_and(|cause| cause.kind() == ErrorKind::WouldBlock)
    };
    streams.iter().filter(is_open).count()
}

fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < Duration::from_secs(60), "this never happened: {what}");
        thread::sleep(Duration::from_millis(200));
    }
}

fn besiege(cells: usize, cap_mib: u64) {
    let siege = Siege::open(cells, cap_mib);
    let desk = &siege.desk;
    siege.banks_file("nobody", 1);

    let stranger = |nth: usize| {
        let mut stream = connect((nth % 40) as u8, siege.listeners[0]);
        drop(write!(stream, "GET / HTTP/1.1\r\npadding: {}", "x".repeat(7000)));
        stream
    };
    let start = Instant::now();
    let strangers = Vec::from_iter((0..1100).map(stranger));
    wait_until("few strangers are left", || count_open(&strangers) <= 256);
    println!("{} strangers are left after {:.1?}", count_open(&strangers), start.elapsed());
    siege.banks_file("strangers", 2);

    // Nobody reads an answer. Each cheat asks for more than its burst.
    let mut unread = Vec::new();
    for round in 0..10u8 {
        let terms = format!("/v1/nights/{}", siege.night.proposal());
        let path = [&terms, "/v1/seats/night", "/v1/seats/night/terms"][usize::from(round % 3)];
        unread.extend((0..CHEATS).map(|cheat| siege.ask(0, cheat, "GET", path, "")));
    }
    siege.banks_file("unread answers", 3);

    let packets = Vec::from_iter((0..CHEATS).map(|cheat| siege.packet(cheat)));
    let len = packets[0].1.len() as u64;
    for (bank, filer) in ["first", "second"].into_iter().enumerate() {
        thread::sleep(Duration::from_secs(1));
        let upload = |(cheat, (book, bytes)): (u8, &(Digest, Vec<u8>))| {
            siege.stop_short(bank, cheat, *book, bytes)
        };
        let uploads = Vec::from_iter((0..).zip(&packets).filter_map(upload));
        let most = [64, SMALL_SPOOL_PACKETS as u64 + 1][bank];
        wait_until("those that made way are gone", || {
            count_open(&uploads) as u64 <= most && siege.spooled_bytes(BANKS[bank]) <= most * len
        });
        let open = count_open(&uploads);
        assert!(open as u64 > most / 2, "only {open} uploads are open");
        thread::scope(|scope| {
            // A byte now and then keeps each from stalling.
            let filing = scope.spawn(|| {
                siege.banks_file(&format!("{open} uploads of {len} bytes"), 4 + bank as u32);
                let via = siege.listeners[bank];
                let submit = format!("filer submit book.csv --via http://{via} --session night");
                desk.ok(&format!("-C {filer} {submit} --timeout 50"));
            });
            while !filing.is_finished() {
                uploads.iter().for_each(|mut stream| drop(stream.write(&[0])));
                thread::sleep(Duration::from_millis(500));
            }
        });
    }

    desk.each("submit night book.csv --revision 5 --timeout 60");
    desk.vote("cutoff night");
    desk.ok("-C a result night --wait --timeout 60 --out out");
    assert_eq!(desk.read("out/filers.csv").matches(",counted").count(), 2);
    println!("in all: {:?} MiB", siege.peaks_mib());
}

#[test]
fn no_crowd_at_its_listener_stops_a_bank_or_an_honest_filer() {
    besiege(20_000, 768);
}

#[test]
#[ignore = "it takes minutes, and a gigabyte of disk"]
fn nor_does_one_with_books_of_full_size() {
    besiege(200_000, 1536);
}
