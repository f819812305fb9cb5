//! Real nodes, with real sockets and disks, on loopback.

mod access;
mod archive;
mod books;
mod browser;
mod carried;
mod filers;
mod filers_nights;
mod folders;
mod guards;
mod handover;
mod harness;
mod jobs;
mod keys;
mod listener;
mod night;
mod orders;
mod page;
mod releases;
mod reports;
mod retries;
mod revocation;
mod rights;
mod sessions;
mod terms;
mod unusual;
mod upgrade;
