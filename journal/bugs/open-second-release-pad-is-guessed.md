# A private output of the second release can be read wrongly, once in 2^32 times

**Still open.** `an_output_is_read_rightly_although_every_padded_value_is_small` searches for such pads, and is expected to fail.

**Found by** reading, by the model that wrote the upgrade.

**Cause.** The result does not say which power of the prime its pads have, so that is [taken from the largest padded value](../upgrade-path.md). It errs if all happen to be small: once in 2^32 times for an output of one entry and two counted banks, and 65,521 times more rarely for each further value. It touches only a result that is fetched after the upgrade.

**Why it stays.** Both readings are values that the program could give, so nothing in the result tells them apart. Today's compiler may choose another power, and would be wrong more often. Only a copy of the second release's compiler would settle it.
