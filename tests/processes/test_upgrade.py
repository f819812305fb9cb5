"""The upgrade from version 0.2.0. `tests/golden/folders/record.py` tells each folder's story."""

import pytest
from consortium import Consortium, start

pytestmark = pytest.mark.usefixtures("own_network")


def test_newcomers_cannot_use_an_interrupted_sessions_name(consortium: Consortium) -> None:
    alder, *founders = members = consortium.unpack("third-netting")
    start(members)
    for leaver, name in zip(founders, ["elm", "fir", "ginkgo"], strict=True):
        members = consortium.replace(leaver, name, members)
    approve = ["approve", "open", *consortium.clearing, "--yes"]
    assert "interrupted" in alder.answer(*approve).stderr

    for node in members[1:]:
        assert "interrupted by the upgrade" in node.answer(*approve).stderr
