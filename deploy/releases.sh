# What `package` and `wheel` share. Each holds its own release and the one before.
# The caller defines `build ARGUMENT...`, which runs cargo, and `release_of BINARY`.
umask 022
# The last build of the release before this one.
earlier_commit=e5915a39ae33273b2254988a94f4202bc0ff10b1
repository=$(realpath "$(dirname "$0")/..")
target=$(realpath -m "${CARGO_TARGET_DIR:-$repository/target}")
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

# gather PROGRAM [OUT [BINARY [EARLIER_BINARY]]] builds each binary that is not given, and puts both in $scratch/lib.
gather() {
    out=$(realpath -m "${2:-$target/package}")
    binary=$(realpath -m "${3:-$target/release/$1}")
    earlier=${4:+$(realpath "$4")}
    cd "$repository"
    unset TIDEWATER_FOLDER
    # The same sources then give the same archives.
    export SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct 2>/dev/null || echo 0)}
    (($# > 2)) || build --target-dir "$target"
    release=$(release_of "$binary")
    if [[ -z $earlier ]]; then
        mkdir "$scratch/earlier"
        git archive "$earlier_commit" | tar -x -C "$scratch/earlier"
        (cd "$scratch/earlier" && build --target-dir built)
        earlier=$scratch/earlier/built/release/$1
    fi
    if [[ $(release_of "$earlier") != $((release - 1)) ]]; then
        echo "The package of release $release needs the binary of release $((release - 1)). Set earlier_commit in deploy/releases.sh." >&2
        exit 2
    fi
    install -D -m 755 "$binary" "$scratch/lib/$release/tidewater"
    install -D -m 755 "$earlier" "$scratch/lib/$((release - 1))/tidewater"
    mkdir -p "$out"
}
