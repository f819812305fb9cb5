"""The outsiders' wheel, installed outside the checkout, with no other program on `PATH`."""

import os
import subprocess
import sys
import sysconfig
import textwrap
from pathlib import Path

from consortium import Consortium, start
from releases import PACKAGED_OUTSIDER, built

BUILD = Path(__file__).parent.parent.parent / "deploy" / "wheel"

PRELUDE = """
from decimal import Decimal
from pathlib import Path
import pandas, pytest, sys, tidewater
from tidewater import Filer, Reader

assert tidewater.__file__.startswith(sys.prefix)
roster, via = sys.argv[1:]
fund = Filer("fund", via)
draft = pandas.DataFrame({"id": ["acme/fx"] * 2, "amount": [100.25, 11.0], "desk": ["a", "b"]})
book = draft.assign(amount=[Decimal("100.25"), Decimal("22.00")])
"""


def install(root: Path) -> Path:
    """Gives the folder of the programs. Only pandas and pytest come from the tests' own Python."""
    offline = {**os.environ, "PIP_NO_BUILD_ISOLATION": "0", "PIP_NO_INDEX": "1"}
    offline.pop("PYTHONPATH", None)
    binaries = map(built, ["tidewater-outsider", PACKAGED_OUTSIDER])
    wheel = subprocess.check_output([BUILD, root, *binaries], env=offline)
    assert b"-py3-none-manylinux_2_" in wheel
    venv = root / "venv"
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", venv], check=True)
    pip = [sys.executable, "-m", "pip", "--python", venv / "bin/python"]
    subprocess.run([*pip, "install", "--quiet", wheel.strip()], check=True, env=offline)
    (packages,) = venv.glob("lib/*/site-packages")
    (packages / "tests.pth").write_text(sysconfig.get_path("purelib"))
    return venv / "bin"


def test_the_wheel_files_a_frame_and_fetches_its_report(consortium: Consortium) -> None:
    home = consortium.root / "outside"
    programs = install(home)
    nodes, listener = consortium.found(), consortium.free_address()
    nodes[0].kill()
    nodes[0].configure(filers=f'{{listen = "{listener}"}}')
    start(nodes[:1])
    known = [nodes[0].json("status")["roster"], f"http://{listener}"]

    def run(*command: str) -> None:
        subprocess.run(command, cwd=home, env={"PATH": str(programs)}, check=True)

    def python(code: str) -> None:
        run("python", "-c", PRELUDE + textwrap.dedent(code), *known)

    (home / "sample.csv").write_text("id,amount,desk\nacme/fx,100.00,a\n")
    layout = "--column cell=id --ignore desk --currency USD --gross 50..900 --out layout.txt"
    run("tidewater", "layout", "new", "sample.csv", *layout.split())
    python("""
        key = Filer.create("fund", "fund", roster=roster, prefix="night-", layout="layout.txt")
        Path("register.csv").write_text(f"filer,key\\nfund,{key}\\n")
        key = Reader.create("sup", "supervisor", roster=roster)
        Path("readers.csv").write_text(f"reader,key,gets\\nsupervisor,{key},nets\\n")
    """)
    lists = ["--register", home / "register.csv", "--readers", home / "readers.csv"]
    consortium.open("night-1", nodes, [*consortium.clearing, *lists, "--filer-report", "alerts"])
    python("""
        assert "supervisor" in fund.terms("night-1", out="fund")["explanation"]
        assert "acme/fx,acme," in Path("fund/catalogue.csv").read_text()
        for call in [fund.check, fund.submit]:
            with pytest.raises(tidewater.UnsoundError, match="supervisor"):
                call(draft, session="night-1")
        fund.allow("readers.csv")

        stray = pandas.concat([draft, draft.assign(id="zenith/fx")])
        with pytest.raises(tidewater.InvalidError, match="the frame.*4.*zenith/fx"):
            fund.submit(stray, session="night-1")
        (totals,) = fund.check(stray, session="night-1", unknown="set-aside", rejects="aside.csv")
        assert totals.net == totals.set_aside.net == Decimal("111.25")
        assert Path("aside.csv").read_text().count("zenith/fx") == 2
        with pytest.raises(tidewater.InvalidError):
            fund.submit(draft, session="night-1", expect_net="111.26")

        assert not fund.submit(draft, session="night-1").counted
        assert fund.submit(book[:1], book[1:], session="night-1", revision=2).revision == 2
        with pytest.raises(tidewater.TakenError) as taken:
            fund.submit(draft, session="night-1")
        assert taken.value.revision == 2
    """)
    consortium.file("night-1", nodes)
    consortium.finish("night-1", nodes)
    python("""
        rows = fund.report("night-1", book).table.to_pandas()
        (row,) = rows[rows.cell == "acme/fx"].itertuples()
        assert (row.breach, row.own) == (True, Decimal("122.25"))
        with pytest.raises(tidewater.UnsoundError):
            fund.report("night-1", draft)
        assert fund.submit(book, session="night-1", revision=2).counted

        nets = Reader("sup", via).fetch("night-1", out="result")["nets"].rows
        assert {"cell": "acme/fx", "net": Decimal("1322.25")} in nets
    """)
    run("tidewater", "-C", "sup", "verify", "result")
