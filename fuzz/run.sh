#!/bin/sh
# Fuzzes the named targets, or all, side by side on one core each. Fails if any of them crashes.
# Usage: [SANITIZER=none] fuzz/run.sh SECONDS [TARGET...]
# shellcheck disable=SC2086
set -eu
cd "$(dirname "$0")"
seconds=$1
shift
targets=${*:-$(cargo +nightly fuzz list)}
TMPDIR=$(mktemp -d)
trap 'rm -rf "$TMPDIR"' EXIT
export RAYON_NUM_THREADS=1 TMPDIR

mkdir -p artifacts corpus/language
cp ../crates/program/programs/*.tw corpus/language/
for level in alerts groups cells; do
    cat corpus/language/clearing.tw ../crates/program/programs/clearing-$level.tw \
        >corpus/language/clearing-$level.tw
done
printf '\0' | cat seeds/keeps.tw - seeds/reads.tw >corpus/language/one-night
printf '\0' | cat seeds/keeps.tw - corpus/language/one-night >corpus/language/two-nights
cp -r seeds/parquet seeds/workbook corpus/

flags="-O --debug-assertions --codegen-units 16 --sanitizer ${SANITIZER:-address}"
for target in $targets; do
    cargo +nightly fuzz build $flags "$target"
done
jobs=
for target in $targets; do
    dictionary=$([ ! -f "$target.dict" ] || echo "-dict=$target.dict")
    cap=$([ "$target" != parquet ] || echo "-malloc_limit_mb=64 -timeout=10")
    cargo +nightly fuzz run $flags "$target" -- -max_total_time="$seconds" \
        -timeout=30 -len_control=5 $dictionary $cap >"artifacts/$target.log" 2>&1 &
    jobs="$jobs $!"
done
status=0
for job in $jobs; do
    wait "$job" || status=1
done
for target in $targets; do
    echo "$target: $(grep -E '^(Done|SUMMARY)' "artifacts/$target.log")"
done
exit $status
