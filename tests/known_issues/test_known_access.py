"""A node's API."""

import secrets
import shutil

from consortium import Consortium, start
from expected import expect, known_issue
from test_access import back_up_folder, restore_folder


@known_issue("the folder's own token is changed by hand, and nothing logs that")
def test_a_restored_folder_revives_no_token_of_its_own(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    old = shutil.copy(alder.folder / "token", consortium.root / "old.token")
    back_up_folder(alder)
    (alder.folder / "token").write_text(secrets.token_hex(32))
    consortium.night("monday", nodes)
    restore_folder(alder)
    start([alder])
    expect(alder.answer("--token-file", old, "results").returncode, "the old token reads results")
