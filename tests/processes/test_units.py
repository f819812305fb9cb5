"""The files in deploy/, with the settings that the guides give. It needs root."""

import re
import shlex
import shutil
import socket
import subprocess
from pathlib import Path

from consortium import PATIENCE, Consortium, Node, soon

DEPLOY, USER = Path(__file__).parents[2] / "deploy", 61234


def setting(unit: str, key: str) -> str:
    return " ".join(re.findall(rf"(?m)^{key}=(.*)$", (DEPLOY / unit).read_text()))


def confined(unit: str, consortium: Consortium) -> list[str]:
    """The binary as the unit runs it, with a network of its own."""

    def capabilities(key: str) -> str:
        return ",".join(["-all", *setting(unit, key).lower().replace("cap_", "+").split()])

    consortium.root.chmod(0o711)
    binary = shutil.copy(shutil.which(consortium.binary) or "", consortium.root / "binary")
    ambient = capabilities("AmbientCapabilities")
    rights = [f"--reuid={USER}", f"--regid={USER}", "--clear-groups", "--no-new-privs"]
    rights += [f"--inh-caps={ambient}", f"--ambient-caps={ambient}"]
    rights += [f"--bounding-set={capabilities('CapabilityBoundingSet')}"]
    network = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    return [*network, "setpriv", *rights, str(binary)]


def opens_443(command: list[str]) -> bool:
    with subprocess.Popen(command, cwd="/") as process:

        def has_ended_or_listens() -> bool:
            table = Path(f"/proc/{process.pid}/net/tcp")
            is_inside = (
                process.poll() is None and "binary" in (table.parents[1] / "comm").read_text()
            )
            return process.poll() is not None or (is_inside and ":01BB " in table.read_text())

        is_open = soon(has_ended_or_listens, PATIENCE) and process.poll() is None
        process.kill()
        return is_open


def test_the_nodes_unit_opens_the_guides_door(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    alder.kill()
    alder.configure(network='{door = "0.0.0.0:443"}')
    subprocess.run(["chown", "-R", f"{USER}:{USER}", alder.folder], check=True)
    assert opens_443([*confined("tidewater.service", consortium), "-C", str(alder.folder), "node"])


def test_the_gateways_unit_reads_a_card_that_root_has_copied(consortium: Consortium) -> None:
    unit, settings = "tidewater-gateway.service", consortium.root / "etc"
    settings.mkdir(0o755)
    card = shutil.copy(consortium.add("alder").card, settings)
    before = (
        setting(unit, "ExecStartPre").removeprefix("+").replace("/etc/tidewater", str(settings))
    )
    subprocess.run(shlex.split(before) or ["true"], check=True)
    ports = ["--listen", "0.0.0.0:443", "--inside", "127.0.0.1:8443"]
    assert opens_443([*confined(unit, consortium), "gateway", "--card", str(card), *ports])


def test_a_pods_init_runs_again_after_the_settings_have_changed(consortium: Consortium) -> None:
    member, *_ = consortium.found()
    init = ["init", "--name", "alder", "--address", member.json("status")["peers"][0]["address"]]
    done = member.run(*init, "--gateway", "127.0.0.1:1", "--listen", "127.0.0.1:2")
    assert done.returncode == 0 and "node.toml has another setting" in done.stderr

    new = consortium.adopt("new")
    init = ["init", "--name", "new", "--address", "127.0.0.1:3", "--gateway", "127.0.0.1:1"]
    new.ok(*init)
    new.configure(gateways='["127.0.0.1:1", "127.0.0.1:2"]')
    new.ok(*init)


def start_under(node: Node, *wrapper: str) -> None:
    node.kill()
    with node.log.open("a") as log:
        node.process = subprocess.Popen([*wrapper, *node.command("node")], stdout=log, stderr=log)


def test_the_pods_certificate_is_for_the_name_that_its_service_gives_it(
    consortium: Consortium,
) -> None:
    name = "tidewater-0.tidewater.default.svc.cluster.local"
    is_full = "setHostnameAsFQDN: true" in (DEPLOY / "kubernetes.yml").read_text()
    alder, *_ = consortium.found()
    alder.configure(plain="false")
    naming = f'echo {name if is_full else "tidewater-0"} >/proc/sys/kernel/hostname && exec "$@"'
    start_under(alder, "unshare", "--uts", "sh", "-c", naming, "sh")
    assert soon((alder.folder / "api.crt").exists, PATIENCE)
    check = ["openssl", "x509", "-in", alder.folder / "api.crt", "-noout", "-checkhost", name]
    assert "does match" in subprocess.check_output(check, text=True)


def test_idle_callers_leave_a_node_most_of_its_files(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    host, port = (door := consortium.free_address()).split(":")
    alder.configure(network=f'{{door = "{door}"}}')
    start_under(alder, "prlimit", "--nofile=256")
    assert alder.process and alder.process.wait(PATIENCE) != 0
    assert "may open only 256 files" in alder.log.read_text()

    start_under(alder, "prlimit", "--nofile=512")
    alder.ok("status", "--wait")
    callers = [socket.create_connection((host, int(port))) for _ in range(512)]
    consortium.night("night", nodes)
    for caller in callers:
        caller.close()
