//! One tunnel's TCP connection, with TLS and a WebSocket on it.

use super::wire::{self, MAX_MESSAGE, PATH};
use crate::api::StartError;
use bytes::Bytes;
use futures_util::{SinkExt, Stream, StreamExt};
use rustls::{
    DigitallySignedStruct, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    crypto::aws_lc_rs,
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
};
use serde::{Serialize, de::DeserializeOwned};
use socket2::{Domain, SockRef, Type};
use std::{
    io,
    net::SocketAddr,
    sync::{Arc, LazyLock},
    time::Duration,
};
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::{Handle, Runtime},
};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_tungstenite::{
    WebSocketStream,
    tungstenite::{
        self, Message,
        handshake::server::{ErrorResponse, Request, Response},
        http::StatusCode,
        protocol::WebSocketConfig,
    },
};

/// How long each step may take that opens a tunnel. It has up to two round trips, and a loss can cost seconds.
pub(super) const STEP: Duration = Duration::from_secs(20);
/// The kernel takes no more while this much is unsent, so the scheduler still chooses what goes next.
#[cfg(target_os = "linux")]
const UNSENT: u32 = 16 << 10;
/// The WebSocket clears this much before every read, and TLS gives it no more at once.
const READ_BUFFER: usize = 16 << 10;

pub(super) type Tunnel = WebSocketStream<TlsStream<TcpStream>>;

/// Starts the threads that tunnels run on.
pub(super) fn runtime(threads: usize) -> io::Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(threads).thread_name("tunnels").enable_all().build()
}

/// Ends those threads, and with them every tunnel and listener. A lookup that hangs is left behind.
pub(super) fn stop(runtime: Runtime) {
    match Handle::try_current() {
        // Another runtime's thread must not block.
        Ok(_) => runtime.shutdown_background(),
        Err(_) => runtime.shutdown_timeout(Duration::from_millis(500)),
    }
}

/// Sets a socket up for a tunnel. Any of it may be refused, which only costs speed.
pub(super) fn tune(tcp: &TcpStream) {
    let socket = SockRef::from(tcp);
    drop(socket.set_tcp_nodelay(true));
    #[cfg(target_os = "linux")]
    {
        drop(socket.set_tcp_notsent_lowat(UNSENT));
        // Cubic takes every loss for congestion, and so carries little over a long and lossy path.
        drop(socket.set_tcp_congestion(b"bbr"));
    }
}

/// The name of the congestion control that a socket got, where the system says.
pub(super) fn congestion_control(tcp: &TcpStream) -> Option<String> {
    #[cfg(target_os = "linux")]
    return SockRef::from(tcp)
        .tcp_congestion()
        .ok()
        .map(|name| String::from_utf8_lossy(&name).trim_end_matches('\0').into());
    #[cfg(not(target_os = "linux"))]
    None
}

/// Opens a TCP port, for tasks of this runtime.
pub(super) fn listen(runtime: &Handle, address: SocketAddr) -> Result<TcpListener, StartError> {
    let open = || {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(1024)?;
        let _context = runtime.enter();
        TcpListener::from_std(socket.into())
    };
    open().map_err(|error| StartError::Door(address, error))
}

/// The next connection at a port.
pub(super) async fn next_caller(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(caller) => return caller,
            // The process has no file descriptor to spare.
            Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
        }
    }
}

fn limits() -> Option<WebSocketConfig> {
    let config = WebSocketConfig::default().read_buffer_size(READ_BUFFER).write_buffer_size(0);
    let config = config.max_write_buffer_size(MAX_MESSAGE + 1024);
    Some(config.max_message_size(Some(MAX_MESSAGE)).max_frame_size(Some(MAX_MESSAGE)))
}

/// TLS for a door, under a certificate that is made for the purpose and proves nothing.
pub(super) fn acceptor() -> io::Result<TlsAcceptor> {
    let made =
        rcgen::generate_simple_self_signed(["tidewater".into()]).map_err(io::Error::other)?;
    let key = PrivatePkcs8KeyDer::from(made.signing_key.serialize_der());
    let config = rustls::ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .and_then(|builder| {
            builder.with_no_client_auth().with_single_cert(vec![made.cert.into()], key.into())
        });
    let mut config = config.map_err(io::Error::other)?;
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config).into())
}

pub(super) async fn accept(tls: &TlsAcceptor, tcp: TcpStream) -> Option<Tunnel> {
    tune(&tcp);
    let stream = tls.accept(tcp).await.ok()?.into();
    let check_path = |request: &Request, response: Response| {
        if request.uri().path() == PATH {
            return Ok(response);
        }
        let mut refusal = ErrorResponse::new(None);
        *refusal.status_mut() = StatusCode::NOT_FOUND;
        Err(refusal)
    };
    tokio_tungstenite::accept_hdr_async_with_config(stream, check_path, limits()).await.ok()
}

/// Opens a tunnel on a connection to the door at this `host:port`.
pub(super) async fn connect(tcp: TcpStream, address: &str) -> Result<Tunnel, String> {
    static TLS: LazyLock<TlsConnector> = LazyLock::new(|| {
        let config =
            rustls::ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
                .with_safe_default_protocol_versions()
                .expect("the provider has these versions")
                .dangerous()
                .with_custom_certificate_verifier(Arc::new(AnyCertificate));
        Arc::new(config.with_no_client_auth()).into()
    });
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    let name = ServerName::try_from(host.to_owned())
        .map_err(|_| format!("{address} is no host name and port"))?;
    let stream = TLS.connect(name, tcp).await;
    let stream = stream.map_err(|error| format!("TLS to {address} failed: {error}"))?.into();
    let url = format!("wss://{address}{PATH}");
    match tokio_tungstenite::client_async_with_config(url, stream, limits()).await {
        Ok((tunnel, _)) => Ok(tunnel),
        Err(tungstenite::Error::Http(response)) => Err(format!(
            "{address} answered {}, so it is no door, or something on the way forbids WebSockets",
            response.status().as_u16()
        )),
        Err(_) => Err(format!("{address} opened no WebSocket, so it is no door")),
    }
}

/// The next binary message, unless the tunnel has ended.
pub(super) async fn next_message(
    tunnel: &mut (impl Stream<Item = tungstenite::Result<Message>> + Unpin),
) -> Option<Bytes> {
    loop {
        match tunnel.next().await?.ok()? {
            Message::Binary(bytes) => return Some(bytes),
            Message::Ping(_) | Message::Pong(_) => {}
            _ => return None,
        }
    }
}

pub(super) async fn hear<T: DeserializeOwned>(tunnel: &mut Tunnel) -> Option<T> {
    wire::decode(&next_message(tunnel).await?)
}

pub(super) async fn say(tunnel: &mut Tunnel, value: &impl Serialize) -> Option<()> {
    tunnel.send(Message::binary(wire::encode(value))).await.ok()
}

/// Accepts any server. This TLS is only there to pass firewalls: an impostor sees the link's
/// encrypted packets, and can do no more than drop them.
#[derive(Debug)]
struct AnyCertificate;

impl ServerCertVerifier for AnyCertificate {
    fn verify_server_cert(
        &self,
        _certificate: &CertificateDer<'_>,
        _chain: &[CertificateDer<'_>],
        _name: &ServerName<'_>,
        _ocsp: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.verify_tls13_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        _message: &[u8],
        _certificate: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        aws_lc_rs::default_provider().signature_verification_algorithms.supported_schemes()
    }
}
