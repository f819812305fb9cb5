"""Standing orders, and the reports of their nights."""

from expected import expect, racy_issue
from releases import OWN, stage
from test_series_terms import Series
from test_series_upgrade import series, vote

__all__ = ["series"]


@racy_issue("the probe notes no order that names other terms than the series has")
def test_an_order_that_lags_passes_the_test_run(series: Series) -> None:
    job = series.consortium.clearing
    series.follow(*job)
    series.order(*job, "--until-agreed", nodes=[series.alder, *series.nodes[2:]])
    stage(series.nodes[:3], OWN)
    expect(vote(series) == [0] * 3, "a bank that has staged fails the test run")
