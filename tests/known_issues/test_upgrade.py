"""The upgrade from version 0.2.0. `tests/golden/folders/record.py` tells each folder's story."""

from pathlib import Path

import pytest
from consortium import Consortium, start
from expected import expect, known_issue

pytestmark = pytest.mark.usefixtures("own_network")


def holds(folder: Path, figures: bytes) -> bool:
    return any(figures in path.read_bytes() for path in folder.rglob("*") if path.is_file())


@known_issue("the first start copies open books to a folder that the old release never erases")
def test_an_upgrade_that_can_still_be_undone_copies_no_book(consortium: Consortium) -> None:
    alder = consortium.unpack("third-midnight")[0]
    book = bytes([0xF2, 0xC0, 0x01, 0x00, 0x63])  # 123.45, 0 and -0.50 in cents, as zigzag varints.
    copy = alder.folder / "data" / "archive" / "release-4"
    assert holds(alder.folder / "data", book)
    assert not copy.exists()

    alder.start()
    alder.ok("status")
    alder.kill()
    expect(not holds(copy, book), "going back would leave the open night's book on the disk")


def test_newcomers_cannot_use_an_interrupted_sessions_name(consortium: Consortium) -> None:
    alder, *founders = members = consortium.unpack("third-netting")
    start(members)
    for leaver, name in zip(founders, ["elm", "fir", "ginkgo"], strict=True):
        members = consortium.replace(leaver, name, members)
    approve = ["approve", "open", *consortium.clearing, "--yes"]
    assert "interrupted" in alder.answer(*approve).stderr

    for node in members[1:]:
        assert "interrupted by the upgrade" in node.answer(*approve).stderr
