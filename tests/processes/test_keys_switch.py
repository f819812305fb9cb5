"""Secret keys across the switch from release 7, which cleaned them in another way."""

from codes import INVALID
from consortium import Consortium, each
from releases import OWN, Package, switch_to
from test_keys import MATCHING
from test_readers import admit, listen
from test_staging_readiness import found_on_the_last_release

BOOKS = [
    "party,amount\nDeniz,4\nข้าว,7\n",
    "party,amount\nDENİZ,600\nขาว,1\n",
    "party,amount\n",
    "party,amount\n",
]


def test_each_night_has_one_cleaning_and_is_labelled_by_it(
    consortium: Consortium, package: Package
) -> None:
    alder, birch, *_ = nodes = found_on_the_last_release(consortium, package)
    via = listen(consortium, birch)
    (supervisor,), readers = admit(consortium, alder, supervisor="")
    terms = ["--program", consortium.write("own.tw", MATCHING), *readers, "--allow-unaggregated"]
    books = [consortium.write(f"{at}.csv", text) for at, text in enumerate(BOOKS)]

    def run(night: str) -> None:
        each(lambda node: node.ok("submit", night, books[nodes.index(node)]), nodes)
        consortium.finish(night, nodes)

    consortium.open("before", nodes, terms)
    run("before")
    alder.ok("receipt", "before", "--proof", proof := consortium.root / "proof.json")
    consortium.open("across", nodes, terms)
    package.link.unlink()
    package.link.symlink_to(package.root / f"lib/{OWN}/tidewater")
    switch_to(OWN, nodes)
    run("across")

    def totals(night: str) -> list[str]:
        return alder.ok("result", night, "--table", "parties", "--book", books[0]).split()[1:]

    assert totals("before") == ["alder,Deniz,4", "alder,ข้าว,8"]
    assert totals("across") == ["alder,Deniz,604", "alder,ข้าว,7"]
    assert alder.answer("result", "before", "--book", books[1]).returncode == INVALID
    assert alder.json("verify", proof, "--book", books[0])["counted"]
    alder.ok("submit", "before", books[0])

    register = consortium.write("register.csv", "party\nข่าว\nDENİZ\n")
    for night, name in [("before", "ข่าว"), ("across", "DENİZ")]:
        told = consortium.root / night
        supervisor.ok("reader", "fetch", night, "--out", told, "--via", via, "--wait")
        named = supervisor.ok("reader", "label", told, register).split()[1:]
        assert sorted(row.rpartition(",")[0] for row in named) == [f"alder,{name}", f"birch,{name}"]
