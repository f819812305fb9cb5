//! The `tidewater` command line.

fn main() {}
