# A repeated `filer submit` filed its book in the next night

[A later fix](filers-repeat-after-a-long-extension.md) replaced this one.

**Found by** a model acting as a tester. Monday was late and Tuesday open. A run without `--session` timed out and said "run this again". Monday sealed, and the
repeat put the same book in Tuesday. With `--replace`, Monday's correction replaced Tuesday's book.

**Cause.** The night was chosen only from those that still took books. Nothing asked what the folder had filed, and "name the night" had the exit code of a passing fault.

**Fix.** `filer/due.rs` holds the book against the folder's other nights, read by each one's own terms. The same figures, or `--replace`, while another night is recent make it exit 2 and ask for the
name. So does a last run that took another night and sent nothing. The check also runs when no night is due, or a job that retries on exit 3 would wait for the next. The timeout's text names the night.

**Not taken.** Finishing the earlier night unasked: an unchanged book for tonight would then exit 0 and be left out. Asking whenever the figures are the same: a dormant
filer's daily job would fail for ever. So figures with a receipt are the next night's from 12 hours after their night's cut-off.

**Test.** `a_repeat_or_a_correction_without_a_name_never_goes_to_the_next_night`.

**Cost.** With several nights a day, unchanged figures and corrections need `--session`. A run that reaches no listener at all before its night seals leaves no trace, and can still take the next.
