# After a failed sync and a restart, a clean reboot left the archive damaged

A model acting as a tester found it, on ext4 over a thin volume whose pool filled for a moment.

**How it showed.** A sync failed, and the node stopped, as it should. Once space was free it started, and showed the order whose commit had
failed. After the next reboot its index was damaged.

**Cause.** Linux keeps the pages that it could not write, and marks them clean. The store verified the index through that cache, found the
failed commit whole, and built on it. No later sync wrote those pages.

**Fix.** With [two phases](record-11-flipped-bit-undoes-commit.md), no header names a page whose sync has not succeeded. The header's own sync
can still fail, so the store also syncs an index and drops its cached pages before it opens it.

**Test.** `an_index_is_opened_from_the_device_and_not_from_the_cache` in `crates/store/tests/store.rs` counts the bytes that an opening fetches.
The failing device needs root, so only the tester's script has it.

**A wrong guess.** Dropping the cache was expected to suffice. With one phase, the node then did not start at all: the header had reached the
device, and ext4 answered each read of the failed pages with an I/O error until it was mounted again. Opening a fresh copy of the index
would avoid those pages, but a node with a full disk could then not start and free any space.

**Cost.** Each start reads its indexes from the device once.
