//! QUIC links between the parties.
