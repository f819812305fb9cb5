"""What a bank that has joined since tells a filer of an earlier night."""

import shutil

from codes import FAILED, REFUSED
from consortium import Consortium, start
from steps import change


def test_a_correction_that_counted_is_not_called_too_late(consortium: Consortium) -> None:
    nodes = consortium.found()
    (fund,), register, file = consortium.admit_filers(1, nodes[0])
    shutil.copytree(fund.folder, backup := fund.folder.with_suffix(".first"))
    consortium.open("night-1", nodes, [*consortium.clearing, *register])
    consortium.file("night-1", nodes)
    fund.ok(*file, "--session", "night-1", "--revision", 2)
    consortium.finish("night-1", nodes)
    *_, elm = change(consortium, nodes, [], ["elm"])
    elm.kill()
    elm.configure(filers=f'{{listen = "{(listener := consortium.free_address())}"}}')
    start([elm])
    for revision, ends in (2, (0, FAILED)), (3, (REFUSED,)):
        shutil.rmtree(fund.folder)
        shutil.copytree(backup, fund.folder)
        again = [*file[:-1], f"http://{listener}", "--session", "night-1", "--revision", revision]
        done = fund.answer(*again)
        assert done.returncode in ends, done
