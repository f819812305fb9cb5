"""Secret keys across the switch from release 7, which cleaned them in another way."""

import subprocess

from codes import INVALID
from consortium import Consortium, Node, each
from expected import expect, known_issue
from releases import OWN, PACKAGED, Package, built, switch_to
from test_keys import MATCHING
from test_readers import admit, listen
from test_staging_readiness import found_on_the_last_release

BOOKS = [
    "party,amount\nDeniz,4\nข้าว,7\n",
    "party,amount\nDENİZ,600\nขาว,1\n",
    "party,amount\n",
    "party,amount\n",
]


def run(consortium: Consortium, nodes: list[Node], night: str, texts: list[str] = BOOKS) -> None:
    books = [consortium.write(f"{night}-{at}.csv", text) for at, text in enumerate(texts)]
    each(lambda node: node.ok("submit", night, books[nodes.index(node)]), nodes)
    consortium.finish(night, nodes)


def test_each_night_has_one_cleaning_and_is_labelled_by_it(
    consortium: Consortium, package: Package
) -> None:
    alder, birch, *_ = nodes = found_on_the_last_release(consortium, package)
    via = listen(consortium, birch)
    (supervisor,), readers = admit(consortium, alder, supervisor="")
    terms = ["--program", consortium.write("own.tw", MATCHING), *readers, "--allow-unaggregated"]
    books = [consortium.write(f"{at}.csv", text) for at, text in enumerate(BOOKS)]

    consortium.open("before", nodes, terms)
    run(consortium, nodes, "before")
    alder.ok("receipt", "before", "--proof", proof := consortium.root / "proof.json")
    consortium.open("across", nodes, terms)
    package.link.unlink()
    package.link.symlink_to(package.root / f"lib/{OWN}/tidewater")
    switch_to(OWN, nodes)
    run(consortium, nodes, "across")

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


@known_issue("310: a reader's client of 0.6 labels every night by release 7's cleaning")
def test_an_earlier_client_names_no_key_that_nobody_listed(
    consortium: Consortium, package: Package
) -> None:
    alder, birch, *_ = nodes = found_on_the_last_release(consortium, package)
    via = listen(consortium, birch)
    (supervisor,), readers = admit(consortium, alder, supervisor="")
    switch_to(OWN, nodes)
    terms = ["--program", consortium.write("own.tw", MATCHING), *readers, "--allow-unaggregated"]
    consortium.open("monday", nodes, terms)
    run(consortium, nodes, "monday", [BOOKS[1], *BOOKS[1:]])
    told, register = consortium.root / "told", consortium.write("register.csv", "party\nข้าว\n")
    supervisor.ok("reader", "fetch", "monday", "--out", told, "--via", via, "--wait")
    label = [built(PACKAGED), "-C", supervisor.folder, "reader", "label", told, register]
    named = subprocess.run(label, capture_output=True, check=False).stdout.decode()
    expect("ข้าว" not in named, named)


@known_issue("311: a proof does not say how its night cleaned keys")
def test_a_proof_verifies_with_no_book_of_another_key(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    terms = ["--program", consortium.write("own.tw", MATCHING), "--allow-unaggregated"]
    terms += admit(consortium, alder, supervisor="")[1]
    consortium.open("monday", nodes, terms)
    run(consortium, nodes, "monday", ["party,amount\nขาว,7\n", *BOOKS[1:]])
    alder.ok("receipt", "monday", "--proof", proof := consortium.root / "proof.json")
    other = consortium.write("other.csv", "party,amount\nข้าว,7\n")
    verdict = alder.answer("verify", proof, "--book", other)
    expect(verdict.returncode != 0, verdict.stdout)
