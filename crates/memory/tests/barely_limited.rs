//! The allocator in a process whose limit on data is just above the pool's usual region.

use rustix::process::{Resource, Rlimit, setrlimit};

#[global_allocator]
static ALLOCATOR: tidewater_memory::Allocator = tidewater_memory::Allocator;

#[test]
fn one_large_block_leaves_the_rest_of_the_limit_to_stacks_and_small_blocks() {
    let limit = Some(1200 << 20);
    setrlimit(Resource::Data, Rlimit { current: limit, maximum: limit }).unwrap();
    // The test's harness may have begun the pool before the limit was set.
    if std::env::var_os("IS_LIMITED").is_none() {
        let again = std::process::Command::new(std::env::current_exe().unwrap())
            .env("IS_LIMITED", "1")
            .output()
            .unwrap();
        return assert!(again.status.success(), "{again:?}");
    }
    let _block = std::hint::black_box(Vec::<u8>::with_capacity(8 << 20));
    std::thread::Builder::new().stack_size(300 << 20).spawn(|| ()).unwrap().join().unwrap();
}
