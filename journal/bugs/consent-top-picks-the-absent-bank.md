# `top` picked the bank that had missed another night

**Found by** a model that tested the new rule for consent, on real processes.

**How it showed.** `sum(first) - top(first, bank, n)` over two nights gave the figure of the bank that missed the second, with only a warning.

**Cause.** An order along `bank` leaves out the banks that did not count, without naming `counted`.

**Fix.** It tells banks apart if its rows mix this session with a kept one, or have lost the axis of their night.

**Test.** `an_order_among_the_banks_needs_consent_if_it_leaves_out_who_missed_another_session`.

**Cost.** The largest of the banks' totals over several nights now needs the option.
