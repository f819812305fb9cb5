# Mending an order without consent let its open night take the book

**Found by** a model that tested the new rule for consent, on real processes.

**How it showed.** An order of 0.6.0 had opened a night that needs consent, and the book was refused. After the bank replaced or cleared the order, the book went in.

**Cause.** The check passed a night whose order it no longer knew.

**Fix.** It refuses unless an order on the disk has consent for that program. An order remembers the last earlier program that had it. The error gives the approval by hand as the way on.

**Test.** `test_an_order_of_the_first_build_runs_on_only_if_it_needs_no_consent`.

**Cost.** After two changes of program during one open night, both with consent, that night needs an approval by hand.
