# What `package` and `wheel` share. Each holds its own release and some before it.
# The caller defines `build ARGUMENT...`, which runs cargo, and `release_of BINARY`.
umask 022
# The last build of the release before this one. Its own copy of this line names the one before that.
earlier_commit=619c7892719c3a3b8078f17cd39845b728201b6e
repository=$(realpath "$(dirname "$0")/..")
target=$(realpath -m "${CARGO_TARGET_DIR:-$repository/target}")
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

# gather PROGRAM OLDEST [OUT [BINARY [EARLIER_BINARY...]]] puts this release in $scratch/lib, and those before it
# back to OLDEST, or only one if that is empty. The binaries come newest first, and it builds each that is not given.
gather() {
    local program=$1 oldest=$2 given=() earlier number
    shift 2
    out=$(realpath -m "${1:-$target/package}")
    binary=$(realpath -m "${2:-$target/release/$program}")
    (($# < 3)) || mapfile -t given < <(realpath -m "${@:3}")
    cd "$repository"
    unset TIDEWATER_FOLDER
    # The same sources then give the same archives.
    export SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct 2>/dev/null || echo 0)}
    (($# > 1)) || build --target-dir "$target"
    release=$(release_of "$binary")
    install -D -m 755 "$binary" "$scratch/lib/$release/tidewater"
    for ((number = release - 1; number >= ${oldest:-release - 1}; number--)); do
        earlier=${given[release - 1 - number]:-}
        if [[ -z $earlier ]]; then
            build_earlier "$((release - number))"
            earlier=$scratch/earlier/built/release/$program
        fi
        if [[ $(release_of "$earlier") != "$number" ]]; then
            echo "The package of release $release needs the binary of release $number. Set earlier_commit in deploy/releases.sh." >&2
            exit 2
        fi
        install -D -m 755 "$earlier" "$scratch/lib/$number/tidewater"
    done
    mkdir -p "$out"
}

# build_earlier STEPS builds the release that is so many before this one, in $scratch/earlier.
build_earlier() {
    local commit=$earlier_commit step
    for ((step = 1; step < $1; step++)); do
        commit=$(git show "$commit:deploy/releases.sh" | sed -n 's/^earlier_commit=//p')
    done
    rm -rf "$scratch/earlier"
    mkdir "$scratch/earlier"
    git archive "$commit" | tar -x -C "$scratch/earlier"
    (cd "$scratch/earlier" && build --target-dir built)
}
