"""The port of a node that is down."""

import http.client
import os
import subprocess
import sys

import pytest
from consortium import PATIENCE, Consortium
from expected import expect, known_issue

STRANGER = """
import encodings.idna, os, socket, sys
os.setuid(65534)
with socket.create_server((sys.argv[1], int(sys.argv[2]))) as port:
    print(flush=True)
    sys.stdout.buffer.write(port.accept()[0].recv(65536))
"""


@known_issue("nothing holds the port, and a browser cannot ask whose it is")
@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_whoever_takes_a_stopped_nodes_port_gets_no_token_of_a_browsers(
    consortium: Consortium,
) -> None:
    alder = consortium.found()[0]
    (host, port), token = alder.endpoint(), (alder.folder / "token").read_text().strip()
    alder.kill()
    command = [sys.executable, "-c", STRANGER, host, str(port)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as stranger:
        assert stranger.stdout
        # It prints nothing if it cannot have the port.
        if stranger.stdout.readline():
            browser = http.client.HTTPConnection(host, port, timeout=PATIENCE)
            browser.request("GET", "/v1/status", headers={"Authorization": f"Bearer {token}"})
            browser.close()
        heard = stranger.communicate(timeout=PATIENCE)[0]
    expect(token.encode() not in heard, "another user has the token")
