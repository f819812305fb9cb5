//! A running party and its HTTP API.
