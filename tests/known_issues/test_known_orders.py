"""Standing orders, and the reports of their nights."""

from consortium import Consortium, start
from expected import expect, racy_issue
from test_reports import changes


@racy_issue("last night's lost notes are taken for a doubted cure")
def test_a_new_breach_is_not_continuing_after_a_restore(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("n-1", nodes, book=consortium.book("5000.00"))
    alder.back_up()
    start([alder])
    consortium.night("n-2", nodes, book=consortium.book("1.00"))
    alder.lose_disk()
    start([alder])
    consortium.night("n-3", nodes, book=consortium.book("5000.00"))
    is_warned = alder.json("report", "n-3")["warnings"]
    expect(is_warned or changes(alder, "n-3", "cell") == ["new"], "it is called continuing")
