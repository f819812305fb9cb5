# A forged line passed `audit verify`

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** A copied line with the number 0 and another person was shown like any other, and the check exited 0. So did a log that was stripped of its head and all signatures.

**Cause.** Lines below `--from` were skipped before their signatures were checked. Lines without a signature were only counted.

**Fix.** Every signature is checked. Unsigned lines pass only if the chain's first line vouches for them, and a whole entry behind a zero byte is no torn line. A fragment that is no entry still passes, since a full disk leaves such, and no command shows it.

**Tests.** `no_line_passes_for_its_low_number_a_zero_byte_or_a_file_of_its_own` and `a_log_that_is_stripped_of_its_signatures_and_heads_does_not_pass`. The fuzz target no longer excuses a stripped log.

**Cost.** A file that was rotated before 0.6.0 now fails the check until it is moved away.
