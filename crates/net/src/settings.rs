//! How QUIC is configured.

use crate::{
    Config,
    layout::{STREAM_WINDOW, StreamLayout},
    link::{ACK_DELAY, FateRecorder, LinkSettings},
    pacer::bytes_per_second,
    parity::{FIELDS, MAX_FRAME, MAX_PACKET, RECORD},
    shared::MeshId,
    udp,
};
use quinn_proto::{
    AckFrequencyConfig, EndpointConfig, MtuDiscoveryConfig, TransportConfig, VarInt,
};
use std::{sync::Arc, time::Duration};

/// The smallest packet that IPv6 guarantees, and room enough for QUIC's least.
pub(crate) const MIN_MTU: u16 = 1280;
const LEAST_PACKET: u16 = 1200;
/// How long a link keeps to short packets once a long one has not got through.
const SHORT_PACKETS: Duration = Duration::from_secs(10);
/// Room for a few dozen reports, in each direction.
const DATAGRAMS: usize = 4096;

/// Silence after which a peer is down. A pause of 3 s just before a keep-alive stays below it.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(6);
/// How long UDP has to bring a link up, before a tunnel is tried too.
pub(crate) const TUNNEL_AFTER: Duration = Duration::from_secs(3);
const KEEP_ALIVE: Duration = Duration::from_millis(1500);

pub(crate) fn endpoint() -> Arc<EndpointConfig> {
    let mut endpoint = EndpointConfig::default();
    // The bit tells QUIC packets from the frames beneath them.
    endpoint.grease_quic_bit(false);
    endpoint.max_udp_payload_size(MAX_PACKET as u16).expect("a size that QUIC allows");
    Arc::new(endpoint)
}

pub(crate) fn link(config: &Config, mesh: MeshId, members: usize) -> LinkSettings {
    let headers = udp::headers(config.listen.ip());
    let frame_len = config.mtu.map(|mtu| (usize::from(mtu) - headers).min(MAX_FRAME));
    let small_packet = frame_len.map_or(LEAST_PACKET, |len| (len - FIELDS - RECORD) as u16);
    LinkSettings { mesh, members, budget: bytes_per_second(config.mbit_s), frame_len, small_packet }
}

pub(crate) fn transport(link_settings: LinkSettings) -> Arc<TransportConfig> {
    let layout = StreamLayout::new(link_settings.members);
    let mut acks = AckFrequencyConfig::default();
    // Nothing waits for an acknowledgement but repairs, so they are rare until a packet is missing.
    acks.ack_eliciting_threshold(VarInt::from_u32(256))
        .max_ack_delay(Some(ACK_DELAY))
        .reordering_threshold(VarInt::from_u32(1));
    // To QUIC the path is the frames beneath it, which carry long packets. One probe finds that.
    let mut discovery = MtuDiscoveryConfig::default();
    discovery
        .upper_bound(MAX_PACKET as u16)
        .minimum_change(MAX_PACKET as u16 - link_settings.small_packet)
        .interval(SHORT_PACKETS)
        .black_hole_cooldown(SHORT_PACKETS);
    let mut transport = TransportConfig::default();
    transport
        .max_concurrent_bidi_streams(VarInt::from_u32(0))
        .max_concurrent_uni_streams(VarInt::from_u32(layout.total() as u32))
        .datagram_receive_buffer_size(Some(DATAGRAMS))
        .datagram_send_buffer_size(DATAGRAMS)
        .stream_receive_window(VarInt::from_u32(STREAM_WINDOW as u32))
        // A connection gets a real window only when it is chosen as the link.
        .receive_window(VarInt::from_u32(4096))
        .send_window(layout.send_window().into())
        // Otherwise QUIC finishes one stream's resends before it looks at a more urgent stream.
        .send_fairness(true)
        // The mesh ends silent connections, since it knows how long each should wait.
        .max_idle_timeout(None)
        .keep_alive_interval(Some(KEEP_ALIVE))
        .ack_frequency_config(Some(acks))
        // Only time declares a loss, since jitter can deliver packets out of order.
        .packet_threshold(u32::MAX)
        .time_threshold(1.25)
        .initial_mtu(link_settings.small_packet)
        .min_mtu(link_settings.small_packet)
        .mtu_discovery_config(Some(discovery))
        .congestion_controller_factory(Arc::new(FateRecorder::default()));
    Arc::new(transport)
}
