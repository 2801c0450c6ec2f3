# The seeds of the checks that draw at random. Scripts source this after lib.sh.
# shellcheck shell=bash

FAILED_SEEDS=$PWD/testing/failed-seeds.txt

# A hash of the tracked files that the gate runs. So two runs on the same code draw the same, and each change
# to the code draws anew.
seed_of_code() {
    local file hash
    hash=$(git ls-files -z -- . ':!journal' ':!docs' ':!*.md' ':!*/known-bugs/timed/*' ":!${FAILED_SEEDS#"$PWD/"}" |
        while read -rd '' file; do [[ ! -f $file ]] || printf '%s\0' "$file"; done |
        xargs -0 sha256sum | sha256sum) || fail "the seeds come from the files that git tracks; without git, set SEED"
    echo $((16#${hash:0:12}))
}

# failed_seeds STAGE  Prints each seed with which that stage has ever failed, as its program takes it.
failed_seeds() {
    sed -n "s/ *#.*//; s/^$1 \+//p" "$FAILED_SEEDS"
}

SEED=${SEED:-$(seed_of_code)}
[[ $SEED =~ ^[1-9][0-9]{0,17}$ ]] || fail "SEED must be a positive number of up to 18 digits"
export SEED
