# Follows docs/guides/members.md with the tutorial's four banks, and runs a night before and after.
# deployment.rs defines `members_N` and `rosters_N`, which run the Nth block of that page.

# Runs a block in a bank's shell. --yes stands for the answer that a person would give.
at() (
    export TIDEWATER_FOLDER=$1
    tidewater() {
        if [ "$1 ${2-} ${3-}" = "roster approve --fingerprint" ]; then set -- "$@" --yes; fi
        command tidewater "$@"
    }
    "$2"
)

# Takes a roster and exactly a quorum. The first bank has the file, under the name that the guide
# uses. The others approve the roster once they see it proposed.
approve_roster() {
    fingerprint=$(tidewater roster fingerprint "$1")
    [ "$1" = roster-2.json ] || cp "$1" roster-2.json
    at "$2" members_2
    for bank in "${@:3}"; do
        until [[ $(tidewater -C $bank proposals) == *"--fingerprint $fingerprint"* ]]; do sleep 0.2; done
        at $bank members_3
    done
}

for bank in $banks; do
    tidewater layout new $bank/book.csv --currency USD --gross 100..9999 --out $bank/layout.txt
done
read -r day time < <(date -u -d '15 seconds' '+%F %T')
for bank in $banks; do
    tidewater -C $bank schedule set nightly --cutoff "$time UTC" --catalogue catalogue.csv \
        --currency USD --layout $bank/layout.txt --yes
done
printf '%s\n' alder birch cedar | xargs -P 3 -I BANK tidewater -C BANK night nightly BANK/book.csv \
    --session nightly-$day --out tuesday/BANK
for bank in $banks; do tidewater -C $bank schedule clear; done

create elm 127.0.0.1:7414
cp elm/card.json elm.json
at alder members_1
approve_roster roster-2.json alder dogwood birch
at elm members_4
tidewater -C elm node 2> elm.log &
banks="alder birch cedar elm"
for bank in $banks; do at $bank members_5; done

printf 'cell,amount\nacme/fx,-0.15\nzenith/fx,300.00\n' > elm/book.csv
for bank in $banks; do tidewater -C $bank approve wednesday --catalogue catalogue.csv --yes; done
for bank in $banks; do tidewater -C $bank submit wednesday $bank/book.csv; done
for bank in alder birch cedar; do tidewater -C $bank cutoff wednesday --revision 1; done
tidewater -C elm result wednesday --wait --out wednesday

at birch members_6
approve_roster roster-3.json birch alder cedar
for bank in $banks; do at $bank members_5; done
rosters_1
