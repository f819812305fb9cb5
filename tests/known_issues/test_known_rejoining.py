"""Banks that join again, or come back with old files."""

import shutil

from consortium import Consortium, soon, start, switch
from expected import expect, known_issue, racy_issue
from steps import change
from test_recovery import key_of, proves, rotate_and_erase


@known_issue("members keep its records by its name, and nothing gives those up")
def test_a_bank_that_joins_again_with_another_recovery_key_can_recover(
    consortium: Consortium,
) -> None:
    *members, elm = nodes = consortium.found(["alder", "birch", "cedar", "dogwood", "elm"])
    consortium.night("monday", nodes)
    change(consortium, nodes, [elm], [])
    elm.kill()
    new, at = consortium.adopt("second-elm"), consortium.free_address()
    new.ok("init", "--name", "elm", "--address", at, "--listen", at, "--api", at, "--plain")
    roster = consortium.propose(members[0], "--add", new.card)
    new.ok("join", *roster)
    new.start()
    switch(roster, members, [*members, new])

    new.answer("recover", "--reseal")
    done = new.answer("recover", "--key", key_of(new))
    consortium.night("tuesday", [*members, new])
    expect(done.returncode == 0, done.stderr)


@racy_issue("a node stops at the first roster whose key it lacks")
def test_a_whole_folder_from_before_several_rotations_serves_again(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    consortium.night("monday", nodes)
    key = key_of(alder)
    alder.kill()
    backup = consortium.root / "backup"
    shutil.copytree(alder.folder, backup, ignore=shutil.ignore_patterns("*sock*"))
    start([alder])
    for _ in range(3):
        rotate_and_erase(consortium, alder, nodes)
    consortium.night("tuesday", nodes)

    alder.kill()
    shutil.copytree(alder.folder / "keys", backup / "keys", dirs_exist_ok=True)
    shutil.rmtree(alder.folder)
    backup.rename(alder.folder)
    alder.start()
    serving = others[0].json("status")["roster"]
    expect(soon(lambda: alder.json("status")["roster"] == serving, 20), "it says that it has left")
    alder.ok("recover", "--key", key)
    assert all(proves(alder, it, consortium.book("300.00")) for it in ["monday", "tuesday"])
    others[0].kill()
    consortium.night("wednesday", [alder, *others[1:]])
