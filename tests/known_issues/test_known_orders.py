"""Standing orders."""

import pytest
from consortium import Consortium
from expected import known_issue
from test_orders import Timetable, upgrade_a_backup


@known_issue("no disk shows that an order was replaced, if no night has run since it was set")
@pytest.mark.usefixtures("old_release")
def test_an_order_that_is_set_replaced_restored_and_upgraded_between_two_nights_waits(
    consortium: Consortium,
) -> None:
    upgrade_a_backup(Timetable(consortium), has_run=False)


@known_issue("a backup has the ledger of its day, and no night is held against its order")
@pytest.mark.usefixtures("old_release")
def test_an_order_that_is_restored_before_the_upgrade_does_not_bring_back_an_old_limit(
    consortium: Consortium,
) -> None:
    upgrade_a_backup(Timetable(consortium), has_run=True)
