# The upgrade kept wrong tables, and stopped sound series

**Found by** two testers (models), on real processes.

**How it showed.** After the switch a night showed single cells' nets, by a catalogue that all banks had replaced. A sound series whose banks had reviewed a second catalogue waited for a review, with no warning.

**Cause.** The conversion looked for the traces of 0.4.0's bugs. Later commands wipe those out, and sound histories have them too.

**Fix.** A review crosses only with [proof](../series-rule.md#what-040-leaves), and `upgrade stage` refuses until there is one. A node that knows of the switch is not refused.

**Test.** `test_no_bank_stages_while_a_series_may_have_tables_from_earlier_terms`, and `series/tests/doubts.rs`.

**Cost.** Most consortiums with a publisher review once before they stage.
