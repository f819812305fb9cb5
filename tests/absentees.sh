# Seven banks found a consortium and change its roster twice, with t away throughout and others
# killed at random. Nothing here is specific to a seed: every schedule must pass.
declare -A pid
# The shim kills a node once its file of syncs is this long, which only `harry` brings about.
fuse=1000000000
start() {
    for bank; do
        : > $bank.syncs
        LD_PRELOAD=$PWD/shim.so KILL_AT=$fuse SYNCS=$PWD/$bank.syncs UNCOUNTED=// \
            tidewater -C $bank node 2>> $bank.log &
        pid[$bank]=$!
    done
}
slay() { for bank; do kill -KILL ${pid[$bank]}; wait ${pid[$bank]} || true; unset "pid[$bank]"; done; }
each() { local bank; for bank in ${!pid[@]}; do tidewater -C $bank "$@"; done; }
night() {
    each approve $1 --catalogue catalogue.csv --disclose cells --yes
    each submit $1 book.csv
    for bank in ${!pid[@]}; do tidewater -C $bank cutoff $1 || true; done
    each result $1 --wait
}
# Kills and restarts one of these banks after another, until the first of them has the roster. Each dies at
# one of its next few syncs, so a slow machine gets no more kills for its work than a fast one. None
# can be spared, so "few" grows until the change gets through.
harry() {
    local roster=$1 victims=("${@:2}") victim status few=7
    until cmp -s $roster $2/roster.json; do
        victim=${victims[RANDOM % ${#victims[@]}]}
        truncate -s $((fuse - 1 - RANDOM % few++)) $victim.syncs
        set +x
        while kill -0 ${pid[$victim]} 2> /dev/null && ! cmp -s $roster $2/roster.json; do sleep 0.01; done
        set -x
        kill -KILL ${pid[$victim]} 2> /dev/null || true
        wait ${pid[$victim]} && status=0 || status=$?
        ((status == 128 + 9))
        start $victim
    done
    each roster wait $roster
}

printf 'cell,group,limit\nfx,acme,100\n' > catalogue.csv
printf 'cell,amount\nfx,3\n' > book.csv
port=0
for bank in alder birch cedar dogwood elm fir gum hazel; do
    tidewater -C $bank init --name $bank --address ${addresses[port++]} --listen ${addresses[port - 1]}
done
tidewater roster new {alder,birch,cedar,dogwood,elm,fir,gum}/card.json --name harbour --out 1.json
for bank in alder birch cedar dogwood elm fir gum; do
    tidewater -C $bank join 1.json --fingerprint $(tidewater roster fingerprint 1.json)
done

start alder birch cedar dogwood elm
each roster wait 1.json
night first
start fir gum
slay dogwood elm
each roster wait 1.json
night second

tidewater -C alder rotate-key
tidewater -C fir rotate-key
tidewater -C alder roster change --replace alder/card.json --replace fir/card.json \
    --add hazel/card.json --out 2.json
each roster approve 2.json --fingerprint $(tidewater roster fingerprint 2.json)
# Five of the new eight cannot found it, so the old roster goes on, and minds can change.
night third
tidewater -C birch roster withdraw
tidewater -C birch roster approve 2.json --fingerprint $(tidewater roster fingerprint 2.json) --revision 2
tidewater -C hazel join 2.json --fingerprint $(tidewater roster fingerprint 2.json)
start hazel
harry 2.json alder birch cedar fir gum hazel
night fourth

tidewater -C birch rotate-key
tidewater -C alder roster change --replace birch/card.json --out 3.json
each roster approve 3.json --fingerprint $(tidewater roster fingerprint 3.json)
harry 3.json alder birch cedar fir gum hazel

start dogwood elm
slay cedar gum
each roster wait 3.json
night fifth
for session in first second third fourth fifth; do
    tidewater -C elm result $session --wait --out elm-$session
    tidewater -C alder result $session --out alder-$session
    cmp {elm,alder}-$session/cells.csv
    tidewater -C elm verify elm-$session
done
grep -F 15.00 elm-second/cells.csv
grep -F 18.00 elm-fifth/cells.csv
slay ${!pid[@]}
