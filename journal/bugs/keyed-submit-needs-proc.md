# A keyed `submit` failed where `/proc/uptime` could not be read

- **Found by** a model, by reading. It then repeated on real processes.
- **How it showed.** With `/proc` hidden, as a service's sandbox may do, the command exited 2 and blamed `XDG_STATE_HOME`.
- **Cause.** It read the time since the boot from that file.
- **Fix.** It asks the kernel for `CLOCK_BOOTTIME`, which is the same clock.
- **Tests.** `test_a_keyed_book_is_sent_by_a_job_that_cannot_read_proc`.
- **Cost.** None.
