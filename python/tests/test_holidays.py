"""Changes of an order's holidays that overlap."""

from pathlib import Path
from typing import Any

import pandas
import pytest
from conftest import SERIES

from tidewater import Client


def test_two_changes_of_holidays_at_once_are_both_kept(
    folders: list[Path], monkeypatch: pytest.MonkeyPatch
) -> None:
    first, second = Client.from_folder(folders[3]), Client.from_folder(folders[3])
    catalogue = pandas.DataFrame({"cell": ["c"], "group": ["g"], "limit": ["1"]})
    first.set_schedule("overlap", catalogue, cutoff="17:00 UTC", lead_minutes=1, **SERIES)

    def overtaken(prefix: str | None = None) -> dict[str, Any] | None:
        order = second.schedule(prefix)
        second.change_holidays(prefix, add=["2099-12-26"])
        return order

    monkeypatch.setattr(first, "schedule", overtaken)
    try:
        holidays = first.change_holidays("overlap", add=["2099-12-25"])["timetable"]["holidays"]
    finally:
        second.clear_schedule("overlap")
    assert holidays == ["2099-12-25", "2099-12-26"]


def test_a_holiday_is_added_even_if_the_order_that_was_read_has_it(
    folders: list[Path], monkeypatch: pytest.MonkeyPatch
) -> None:
    client, day = Client.from_folder(folders[3]), "2099-12-25"
    catalogue = pandas.DataFrame({"cell": ["c"], "group": ["g"], "limit": ["1"]})
    read = client.set_schedule(
        "stale", catalogue, cutoff="17:00 UTC", lead_minutes=1, holidays=[day], **SERIES
    )
    try:
        client.change_holidays("stale", remove=[day])
        monkeypatch.setattr(client, "schedule", lambda prefix: read)
        assert client.change_holidays("stale", add=[day])["timetable"]["holidays"] == [day]
    finally:
        client.clear_schedule("stale")
