"""The Debian package, and the container's layout and entry point. No container engine runs."""

import json
import os
import re
import ssl
import subprocess
from http.client import HTTPSConnection
from pathlib import Path

from consortium import BANKS, PATIENCE, Consortium, Done, named, soon, start
from releases import OWN, PACKAGED, Package, built

DEPLOY = Path(__file__).parent.parent.parent / "deploy"


def pack(out: Path, *binaries: Path) -> Path:
    subprocess.run([DEPLOY / "package", out, *binaries], check=True, capture_output=True)
    (deb,) = out.glob("*.deb")
    return deb


def stand_in(root: Path, release: int) -> Path:
    """A script that says what a release's binary says, and is quicker to compress."""
    path = root / f"release-{release}"
    version, manifest = f"tidewater 0.{release - 1}.0", json.dumps({"release": release})
    says = f"[ $1 = --version ] && echo {version} || echo '{manifest}'"
    path.write_text(f"#!/bin/sh\n# GLIBC_2.17\n{says}\n")
    path.chmod(0o755)
    return path


def test_no_package_drops_the_release_that_the_folder_runs(tmp_path: Path) -> None:
    binaries = [stand_in(tmp_path, release) for release in (8, 7, 6, 5)]
    debs = {it: pack(tmp_path / str(it), *binaries[8 - it :]) for it in (6, 7, 8)}
    lacking = [*binaries[:2], binaries[3]]
    assert subprocess.run([DEPLOY / "package", tmp_path / "no", *lacking]).returncode == 2

    def install(root: Path, release: int, **env: str) -> list[str]:
        (root / "var/lib/dpkg").mkdir(parents=True, exist_ok=True)
        options = [
            f"--root={root}",
            f"--log={root}/log",
            "--force-script-chrootless,depends,not-root",
        ]
        done = subprocess.run(["dpkg", *options, "-i", debs[release]], env={**os.environ, **env})
        releases = sorted(path.parent.name for path in root.glob("usr/lib/tidewater/*/tidewater"))
        assert (root / "usr/bin/tidewater").resolve().parent.name == releases[-1]
        assert (done.returncode == 0) == (releases[-1] == str(release))
        return releases

    root = tmp_path / "in-order"
    assert install(root, 6) == ["5", "6"]
    (root / "var/lib/tidewater/release").write_text("6\n")
    assert install(root, 8) == ["5", "6", "7", "8"]
    (root / "var/lib/tidewater/release").write_text("8\n")
    assert install(root, 7) == ["5", "6", "7", "8"]
    assert install(root, 7, TIDEWATER_SKIP="1") == ["5", "6", "7"]


def test_the_image_starts_as_the_stateful_set_runs_it(
    consortium: Consortium, package: Package
) -> None:
    root, context = consortium.root / "image", consortium.root / "context"
    consortium.root.chmod(0o755)
    root.mkdir()
    older = [stand_in(consortium.root, release) for release in range(OWN - 2, 4, -1)]
    pack(context, package.bank, built(PACKAGED), *older)

    # Follows the Dockerfile, with each of its paths under `root`.
    image: dict[str, str] = {}
    for step, rest in re.findall(r"(?m)^([A-Z]+) (.*)", (DEPLOY / "Dockerfile").read_text()):
        image[step] = rest = re.sub(r'(^|[ ="])/', rf"\1{root}/", rest)
        if step in ("COPY", "RUN"):
            line = rest if step == "RUN" else "cp -a " + rest.removeprefix("--from=package")
            subprocess.run(line, shell=True, cwd=context, check=True)
    variable, folder = image["ENV"].split("=")
    user = int(image["USER"].split(":")[0])
    entry = ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]
    entry += ["env", f"{variable}={folder}", *json.loads(image["ENTRYPOINT"])]

    def run(*arguments: object) -> Done:
        done = subprocess.run(
            [*entry, *map(str, arguments)], cwd=root, capture_output=True, text=True
        )
        assert done.returncode == 0, done
        return done

    pod, address = (DEPLOY / "kubernetes.yml").read_text(), consortium.free_address()
    assert (
        f"runAsUser: {user}" in pod
        and f"mountPath: {image['VOLUME'].removeprefix(str(root))}}}" in pod
    )
    custodian = consortium.add("custodian").folder / "keys/recovery.pub"
    pod = pod.replace("AGE_PUBLIC_KEY", custodian.read_text().strip())
    (init,) = re.findall(r"args: (.*)", re.sub(r"[\w.]+:740\d", address, pod))
    run(*json.loads(init))
    card = Path(folder, "card.json")
    first = card.read_text()
    assert "already has" in run(*json.loads(init)).stdout and card.read_text() == first
    # The consortium that it joins runs the image's earlier release.
    assert Path(folder, "release").read_text() == f"{OWN}\n"

    alder = consortium.adopt("alder")
    for is_stopped in [True, False]:
        with alder.log.open("w") as log:
            alder.process = subprocess.Popen(
                [*entry, *json.loads(image["CMD"])], cwd=root, stdout=log, stderr=log
            )
        assert soon(lambda: "waits for `tidewater join`" in alder.log.read_text(), PATIENCE)
        if is_stopped:
            alder.process.terminate()
            assert alder.process.wait(PATIENCE) == 0

    consortium.binary = str(built(PACKAGED))
    others, roster = [consortium.add(name) for name in BANKS[1:]], consortium.root / "roster.json"
    others[0].ok(
        "roster", "new", "--name", "test", "--out", roster, card, *(it.card for it in others)
    )
    for node in others:
        node.ok("join", *named(node, roster))
    run("join", *named(others[0], roster))
    start(others)
    run("status", "--wait", "--timeout", PATIENCE)
    assert Path(folder, "release").read_text() == f"{OWN - 1}\n"
    run(*json.loads(init))
    trust = ssl.create_default_context(cafile=Path(folder, "api.crt"))
    for path in re.findall(r"httpGet: \{path: (\S+), port: api, scheme: HTTPS\}", pod):
        probe = HTTPSConnection(address, context=trust)
        probe.request("GET", path)
        assert probe.getresponse().status == 200
        probe.close()
