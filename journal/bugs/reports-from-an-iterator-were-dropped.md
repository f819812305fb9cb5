# Anonymous reports that came from an iterator were not filed

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** `mix.submit` was given an open file. It returned a receipt, and the result had none of the reports.

**Cause.** `encode` used the iterator up while it checked the texts.

**Fix.** It refuses anything but a collection. To read the iterator once would not do, since a repeated call would find it empty.

**Tests.** `test_reports_from_an_iterator_are_refused_and_not_left_out`, which fails on 0.6.0.
