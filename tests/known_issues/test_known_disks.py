"""Nodes with less disk than the budget."""

from consortium import Consortium, soon, start
from expected import expect, racy_issue
from test_kept import await_kept, contents
from test_small_disks import BULKY


@racy_issue("the work on kept nights never asks for the node's own room")
def test_kept_nights_stay_within_a_small_nodes_disk(consortium: Consortium) -> None:
    *others, dogwood = consortium.found()
    dogwood.kill()
    dogwood.configure(disk_mib="2")
    start([dogwood])
    job = ["--program", consortium.write("bulky.tw", BULKY)]
    for night in (nights := ["monday", "tuesday"]):
        consortium.night(night, others, job, consortium.write("x.csv", "x\n7\n"))
    await_kept(others, nights)

    def is_over() -> bool:
        return sum(map(len, contents(dogwood.folder / "data/kept"))) > 2 << 20

    expect(not soon(is_over, 30, 1), "its kept nights alone pass `disk_mib`")
