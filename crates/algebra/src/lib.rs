//! Fields, the batched matrix kernel, Shamir sharing and error correction.
