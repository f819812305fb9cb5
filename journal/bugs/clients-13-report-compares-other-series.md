# The report compared two different series

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** `tier2-1` was compared with `tier1-1`, and the breaches of one series were called cured in the other.
- **Cause.** A name without a date lost every digit and separator at its end, and not only its last number.
- **Fix.** Only the last number and the separator before it are cut off. A stored report keeps the night that it names: the second release compared any two nights on purpose, and its reports must read the same.
- **Test.** `only_the_final_number_may_differ`.
- **Cost.** Names such as `night-20300131-1700` no longer form a series across days. The manual never said that they do. Dates with dashes work.
