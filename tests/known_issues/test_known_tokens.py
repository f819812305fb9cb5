"""Tokens across an upgrade."""

import pytest
from consortium import Consortium
from expected import expect, known_issue
from test_access import back_up_folder, restore_folder


@known_issue("the backup's own copy of the old ledger is all that the import can ask")
@pytest.mark.usefixtures("old_release")
def test_a_backup_that_is_the_first_to_be_upgraded_revives_no_token(consortium: Consortium) -> None:
    alder = consortium.found()[0]
    token = alder.token("read")
    back_up_folder(alder)
    alder.ok("token", "revoke", "weak")
    restore_folder(alder)
    consortium.upgrade()
    expect(alder.answer("--token-file", token, "results").returncode, "the token reads results")
