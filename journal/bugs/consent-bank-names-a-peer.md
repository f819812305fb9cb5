# A bank named whose figure an output shows

**Found by** a model that tested the new rule for consent, on real processes.

**How it showed.** `sum(swap(x) * ask)` passed with a warning. One bank asked for a peer, the others for nobody, and all read that figure.

**Cause.** A choice by an input over `peer` needed consent only in a private row, and not once the asks or the rows were summed.

**Fix.** It needs consent wherever the chosen figures are combined. If only a total of the asks weights them, up to three single counts or flags are spared, as `gridlock` and `contagion` have.

**Test.** `an_output_that_is_not_aggregated_is_flagged`.

**Cost.** An amount such as the total of all multilateral nets in size now needs the option.
