//! Times typical commits in a temporary folder: `cargo run --release --example commits`.

use bytes::Bytes;
use std::time::Instant;
use tidewater_base::Disk;
use tidewater_store::{Owner, Store};

/// The milliseconds that `work` takes.
fn time(work: impl FnOnce()) -> f64 {
    let start = Instant::now();
    work();
    start.elapsed().as_secs_f64() * 1e3
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let folder = tempfile::tempdir()?;
    let mut disk = Store::open(&folder, Owner::default())?.disk("example");
    println!("values x bytes: median ms to put and commit, to read, to remove and commit");
    for (count, len) in
        [(4, 1000), (1, 100_000), (200, 100_000), (200, 1_000_000), (1, 100_000_000)]
    {
        let value = Bytes::from(vec![7; len]);
        let keys: Vec<String> = (0..count).map(|key| format!("bulk/{key}")).collect();
        let samples = [(); 7].map(|()| {
            let put = time(|| {
                keys.iter().for_each(|key| disk.put(key, value.clone()));
                disk.commit().expect("the disk works");
            });
            let read = time(|| keys.iter().for_each(|key| assert!(disk.get(key).is_some())));
            let remove = time(|| {
                disk.remove_prefix("bulk/");
                disk.commit().expect("the disk works");
            });
            [put, read, remove]
        });
        let medians = [0, 1, 2].map(|step| {
            let mut times = samples.map(|sample| sample[step]);
            times.sort_by(f64::total_cmp);
            times[3]
        });
        println!("{count} x {len}: {medians:.2?}");
    }
    Ok(())
}
