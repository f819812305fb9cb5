# A private output of the second release could be read wrongly, once in 2^32 times

- **Found by** reading, by the model that wrote the upgrade.
- **Cause.** The result does not say which power of the prime its pads have, so that is [taken from the largest padded value](../upgrade-path.md). It erred if all happened to be small: once in 2^32 times for an output of one entry and two counted banks.
- **A wrong guess.** We had held that only the second release's compiler could settle it. But a pad modulo a lower power is the same pad's low digits. Today's compiler picks a power that holds every value the program can give, so a reading
  with that power is right modulo the true one, whichever is higher. If it equals the reading with the guessed power, both are right.
- **Fix.** An output with fewer than three padded values is read both ways. If they differ, or the program no longer compiles, the bank's private outputs of that result are withheld.
- **Test.** `an_output_of_two_banks_is_read_rightly_or_not_at_all`, which searches for such pads.
- **Cost.** Such an output is also withheld if today's compiler picks a higher power than the second release did. The node [says so](upgrade-withheld-output-blames-the-key.md). With three values the guess stands, and errs once in 2^48 times.
