# Faulty banks could take a night's stock beyond its charge

- **Found by** a reviewer (a model), on real processes. It was known issue 260.
- **How it showed.** With t members that withheld their acks, a night that was charged 430 MiB took 636. On disks with only the charge, it waited for space.
- **Cause.** The charge was an estimate for a healthy night. Nothing bounded the fragments of dispersed Δ, of burnt lots, or of cold lots that one slow kind kept alive, and each new attempt kept four times as much for replay.
- **Fix.** The ledger counts the stock, opens a lot only if it fits, and has dealers seed those that have not acked. The charge follows from the lots' real shapes. See [counting the disk](../counting-the-disk.md).
- **Test.** `preprocessing/tests/disk.rs`, the simulator's `reserves.rs`, and its check of every disk in every run.
- **Cost.** Nights are charged more: 21 GiB for the register among 100, and 1.7 GiB for 200,000 cells among four.
