//! The ledger and the engine: one party's protocol, without sockets, disk or clock.
