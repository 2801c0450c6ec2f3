# What a build does in its machine, besides the user's own commands. The first argument names one of
# these functions. They run as root, and use only the programs that Roost puts in every image.
# shellcheck shell=bash
set -euo pipefail
shopt -s dotglob nullglob
PATH=/.roost/bin
# It is on the root disk, so that files are moved into place and not copied.
staging=/.roost/staging
# The files of cache mounts stay here from step to step, until the image is made.
caches=/.roost/caches
# What mounting them has changed, as a script that undoes it.
unmounts=/run/roost/unmounts
hosts=/run/roost/hosts
modules=/lib/modules/$(</proc/sys/kernel/osrelease)

fail() {
    echo "$*" >&2
    exit 1
}

# Ends what a step has left running, as Docker does, so that the next finds the same with a cache or
# without. Then gives the image the defaults "$1", which also keeps the directories in /run.
settle() {
    local own group
    read -r own </proc/self/cgroup
    for group in "/sys/fs/cgroup${own#0::}"/../*/; do
        [[ $group -ef /sys/fs/cgroup${own#0::} ]] || echo 1 2>/dev/null >"$group/cgroup.kill" || true
    done
    # shellcheck source=/dev/null
    [[ ! -e $unmounts ]] || { source $unmounts && rm $unmounts; }
    # These are in memory, so no image and no cached step has them.
    find /run /dev/shm -xdev ! -type d ! -path '/run/roost/*' -exec rm -f {} +
    [[ ! -e /run/roost/yielded ]] || /.roost/yield-user mend
    restore_system_files
    set_defaults "$1"
}

# Puts back those of init's files that a step has replaced. Docker would cover them at each start.
restore_system_files() {
    local own text=''
    if [[ ! /etc/hosts -ef $hosts ]]; then
        [[ ! -f /etc/hosts ]] || text=$(</etc/hosts)
        # Init keeps the machine's name up to date in this line.
        own=$(grep -m 1 -o '^127.0.0.1 localhost [^ ]*' $hosts) || own="127.0.0.1 localhost $HOSTNAME"
        [[ $'\n'$text$'\n' = *$'\n'"$own"[$' \n']* ]] || text=$own${text:+$'\n'}$text
        echo "$text" >$hosts
        ln -sf $hosts /etc/hosts
    fi
    [[ /etc/hostname -ef /proc/sys/kernel/hostname ]] || ln -sf /proc/sys/kernel/hostname /etc/hostname
    [[ -L /etc/mtab ]] || ln -sf /proc/self/mounts /etc/mtab
    [[ -f /etc/resolv.conf && $(</etc/resolv.conf) = *nameserver* ]] || set_resolver "nameserver $NAME_SERVER"
    [[ -e $modules ]] || { mkdir -p /lib/modules && ln -s /.roost/modules "$modules"; } 2>/dev/null || true
}

set_resolver() {
    rm -f /etc/resolv.conf
    echo "$1" >/etc/resolv.conf
}

# Has `settle` run this command, before those that it was given earlier.
undo_with() {
    local earlier=''
    [[ ! -e $unmounts ]] || earlier=$(<$unmounts)
    printf '%s\n' "${*@Q}" "$earlier" >$unmounts
}

make_mount_point() {
    [[ ! -d ${1:-/} ]] || return 0
    make_mount_point "${1%/*}"
    mkdir "$1"
    undo_with remove_mount_point "$1"
}

remove_mount_point() {
    rmdir "$1" 2>/dev/null || true
}

# Mounts the cache "$1" at "$2", for "$5", which is ro or rw. A new one gets the owner "$3" and the mode "$4".
mount_cache() {
    if [[ ! -d $caches/$1 ]]; then
        mkdir -p "$caches/$1"
        chown "$3" "$caches/$1"
        chmod "$4" "$caches/$1"
    fi
    make_mount_point "$2"
    mount --bind "$caches/$1" "$2"
    undo_with umount -l "$(realpath "$2")"
    mount --make-private "$2"
    [[ $5 = rw ]] || mount -o remount,bind,ro "$2"
}

# The host then finds every free block in the filesystem's bitmaps. Nothing thaws it.
drop_caches_and_freeze() {
    rm -rf $caches
    exec fsfreeze --freeze /
}

# Until the next `settle`, the account `user` gives way to one that asks for its number or its name.
# Where the kernel cannot do that, the step says what is taken.
watch_accounts() {
    /.roost/yield-user watch || true
}

set_defaults() {
    exec /.roost/set-defaults "$1"
}

# /run is in memory, so a step that may have made a directory there ends with this.
keep_run_directories() {
    set_defaults "$(show_defaults)"
}

# If a file or a link is in the way of a VOLUME, the image keeps that.
make_volumes() {
    local path found
    for path; do
        found=/$path
        until [[ -e ${found:-/} || -L $found ]]; do found=${found%/*}; done
        [[ ! -d ${found:-/} ]] || mkdir -p "/$path"
    done
}

show_defaults() {
    if [[ -e /.roost/defaults.json ]]; then exec cat /.roost/defaults.json; else echo '{}'; fi
}

# The check "$1" and the defaults "$2" of a start command are kept for the templates that inherit it.
keep_start() {
    echo "$1" >/.roost/start-check.json
    printf %s "$2" >/.roost/start-defaults.json
}

show_start() {
    if [[ -e /.roost/start-$1.json ]]; then exec cat "/.roost/start-$1.json"; else echo null; fi
}

# Prints the directory in which the commands of the USER or USER:GROUP in "$1" start.
home_of() {
    local user=${1%%:*} name id home
    while IFS=: read -r name _ id _ _ home _ || [[ -n $name ]]; do
        [[ $name = "$user" || $id = "$user" ]] || continue
        [[ ! -d $home ]] || printf %s "${home%/}"
        break
    done </etc/passwd
}

# Sets `ids` to the numbers of the USER or USER:GROUP in "$1".
look_up() {
    local user=${1%%:*} group='' uid gid name id its_group
    [[ $1 != *:* ]] || group=${1#*:}
    uid=${user:-0} gid=${user:-0}
    while IFS=: read -r name _ id its_group _ || [[ -n $name ]]; do
        [[ $name != "$user" ]] || { uid=$id gid=$its_group && break; }
    done </etc/passwd
    gid=${group:-$gid}
    while IFS=: read -r name _ id _ || [[ -n $name ]]; do
        [[ -z $group || $name != "$group" ]] || { gid=$id && break; }
    done </etc/group
    ids=$uid:$gid
    [[ $ids =~ ^[0-9]+:[0-9]+$ ]] || fail "the image has no such account or group as $1"
}

# Makes the directory "$1". Each that is new goes to the owner "$2", if there is one.
make_directory() {
    [[ ! -d ${1:-/} ]] || return 0
    make_directory "${1%/*}" "$2"
    mkdir "$1"
    [[ -z $2 ]] || { look_up "$2" && chown "$ids" "$1"; }
}

make_workdir() {
    make_directory "$1" "$2"
    keep_run_directories
}

# Adds "$2" to the file "$1", whose last line may lack its newline.
add_line() {
    [[ ! -s $1 || -z $(tail -c 1 "$1") ]] || echo >>"$1"
    echo "$2" >>"$1"
}

# Makes the account "$1" unless there is one, and lets it use sudo if "$2" is true.
make_account() {
    local id=1000 shell=/bin/sh
    [[ $1 =~ ^[a-zA-Z0-9_][a-zA-Z0-9_.:-]*$ ]] || fail "$1 cannot be the name of an account"
    if [[ ! $1 =~ ^[0-9]+$|: && $'\n'$(</etc/passwd) != *$'\n'"$1:"* ]]; then
        while grep -q "^[^:]*:[^:]*:$id:" /etc/passwd /etc/group; do id=$((id + 1)); done
        [[ ! -x /bin/bash ]] || shell=/bin/bash
        add_line /etc/passwd "$1:x:$id:$id::/home/$1:$shell"
        add_line /etc/shadow "$1:*:::::::"
        add_line /etc/group "$1:x:$id:"
        mkdir -p /home
        make_directory "/home/$1" "$1"
    fi
    if [[ $2 = true ]]; then
        mkdir -p /etc/sudoers.d
        add_line /etc/sudoers.d/roost "$1 ALL=(ALL) NOPASSWD: ALL"
    fi
}

# Serves at the port "$1" a tar file of what matches the other arguments, each match in a numbered
# directory. A bind mount follows a link, as Docker does, and leaves out /proc and the like.
send() {
    local port=$1 count=0 pattern path place stage=/run/roost/sending.$$ IFS=
    shift
    mkdir "$stage" "$stage.root"
    mount --bind / "$stage.root"
    # This guest's disk is not saved.
    rm -rf $caches
    for pattern; do
        # In Docker only a caret negates a class.
        pattern=${pattern//'[!'/'[\!'}
        for path in /$pattern; do
            [[ -e $path ]] || fail "there is no $pattern to copy"
            printf -v place '%s/%08d' "$stage" $((count++))
            mkdir "$place"
            if [[ -d $path ]]; then place+=/all && mkdir "$place"; else place+=/${path##*/} && : >"$place"; fi
            mount --bind "$path" "$place"
        done
    done
    exec nc -l -p "$port" -e /.roost/archive pack "$stage" "$stage.root"
}

# Unpacks the tar file that comes to the port "$1", with the further flags "$2".
receive() {
    rm -rf $staging
    mkdir $staging
    exec nc -l -p "$1" -e /.roost/archive unpack $staging "$2"
}

# For `--link`, Docker would put a directory in place of the link "$1", and so hide all that it leads to.
check_link() {
    [[ $follows_links = true || ! -L $1 || ! -d $1 ]] ||
        fail "--link cannot copy through the link $1: leave the flag out, or copy to $(realpath "$1")"
}

# Moves what the directory "$1" holds into the directory "$2", which keeps what it has besides. Each
# directory that both have is added to `merged`, and its namesake to `existing`.
merge() {
    local entry target moving=()
    for entry in "$1"/*; do
        target=$2/${entry##*/}
        if [[ $target -ef /.roost || $target =~ ^/(dev|proc|sys)$ ]]; then
            continue
        elif [[ -d $entry && ! -L $entry && -d $target ]]; then
            check_link "$target"
            [[ -L $target || -n ${unlisted[$entry]-} ]] || { merged+=("$entry") && existing+=("$target"); }
            merge "$entry" "$target"
            continue
        elif [[ -L $entry && $target = /lib && ! -L /lib && -L $modules ]]; then
            # Init has made this directory, in an image that had none.
            find /lib/modules -maxdepth 1 -type l -exec rm {} +
            rmdir /lib/modules /lib
        elif [[ -d $entry && ! -L $entry && -f $target && ! -L $target && $keeps_files = true ]]; then
            fail "cannot copy a directory onto the file $target"
        elif [[ -d $entry && (-e $target || -L $target) ]]; then
            rm "$target"
        fi
        moving+=("$entry")
        ((${#moving[@]} < 200)) || { mv -f "${moving[@]}" "$2/" && moving=(); } || exit
    done
    ((${#moving[@]} == 0)) || mv -f "${moving[@]}" "$2/"
}

# Gives each of the `existing` directories the owner and the mode of the one that was `merged` into it.
describe_existing() {
    local at wanted found
    ((${#merged[@]} > 0)) || return 0
    mapfile -t wanted < <(printf '%s\0' "${merged[@]}" | xargs -0 stat -c '%u:%g %a')
    mapfile -t found < <(printf '%s\0' "${existing[@]}" | xargs -0 stat -c '%u:%g %a')
    for at in "${!existing[@]}"; do
        [[ ${wanted[at]% *} = "${found[at]% *}" ]] || chown "${wanted[at]% *}" "${existing[at]}"
        [[ ${wanted[at]#* } = "${found[at]#* }" ]] || chmod "${wanted[at]#* }" "${existing[at]}"
    done
}

# Whether the command prints a tar file. The oldest format has no mark but its header's checksum.
prints_tar() {
    local bytes byte sum=256 signed=256 stated=0
    read -r -d '' -a bytes < <("$@" 2>/dev/null | od -An -v -N512 -tu1) || true
    ((${#bytes[@]} == 512)) || return 1
    for byte in "${bytes[@]:148:8}"; do
        ((byte != 0 && byte != 32)) || continue
        ((byte >= 48 && byte < 56)) || return 1
        stated=$((stated * 8 + byte - 48))
    done
    for byte in "${bytes[@]:0:148}" "${bytes[@]:156}"; do
        sum=$((sum + byte)) signed=$((signed + (byte < 128 ? byte : byte - 256)))
    done
    ((stated == sum || stated == signed))
}

# BusyBox's own `zcat` exits with 0 though the file is damaged.
zcat() {
    gunzip -c "$1"
}

# BusyBox's own `xzcat` skips the usual checksum, and lacks the filters for programs and large dictionaries.
xzcat() {
    /.roost/archive unxz "$1"
}

zstdcat() {
    /.roost/archive unzstd "$1"
}

# If `source` is a tar file, unpacks it and sets `source` to the result. The directories that it has
# files in, and does not list, are added to `unlisted`.
unpack() {
    local reader path
    for reader in zcat bzcat xzcat zstdcat cat; do
        prints_tar $reader "$source" || continue
        mkdir "$source.unpacked"
        # Only a directory that is not listed keeps the mode that this mask gives it.
        $reader "$source" | { umask 765 && /.roost/archive unpack "$source.unpacked" '' && cat >/dev/null; }
        source+=.unpacked
        while IFS= read -r -d '' path; do unlisted[$path]=1; done < <(find "$source" -type d \( -perm 012 -o -perm 2012 \) -print0)
        find "$source" -type d \( -perm 012 -o -perm 2012 \) -exec chmod 755 {} +
        return
    done
    # What cannot be decompressed may be a tar file too.
    case $(od -An -N4 -tx1 "$source") in
    ' 28 b5 2f fd' | ' 5'?' 2a 4d 18')
        (($(zstdcat "$source" 2>/dev/null | head -c 512 | wc -c) == 512)) || zstdcat "$source" &>/dev/null ||
            fail "cannot unpack ${source##*/}: it is damaged, or its window is over 128 MiB; COPY takes it as it is"
        ;;
    ' fd 37 7a 58')
        [[ ! $source =~ \.(tar\.xz|txz)$ ]] || xzcat "$source" &>/dev/null ||
            fail "cannot unpack ${source##*/}: it is damaged"
        ;;
    esac
}

# Puts what was received at the destination "$1", with any owner "$2" and any mode "$3". If "$4" is
# true, tar files are unpacked. "$5" is the one path to take, or else each numbered directory has one.
# That path is a template's, and E2B's rules then hold in place of Docker's.
# A destination that begins with ~USER is in that user's home. "$6" is true if links may be followed.
place() {
    local destination=$1 owner=$2 mode=$3 unpacks=$4 source sources=("$staging"/*/*)
    local merged existing keeps_files received way resolver='' follows_links=$6
    local -A unlisted=()
    [[ ! -f /etc/resolv.conf ]] || resolver=$(</etc/resolv.conf)
    if [[ $destination =~ ^~([^/]*)(.*) ]]; then
        destination=$(home_of "${BASH_REMATCH[1]}")${BASH_REMATCH[2]}
    fi
    way=$destination
    while [[ $way = */* ]]; do
        check_link "$way"
        way=${way%/*}
    done
    [[ -z ${5-} ]] || sources=("$staging/$5")
    ((${#sources[@]} <= 1)) || [[ $destination = */ || -d $destination ]] ||
        fail "with several sources, the destination must end in a slash"
    for source in "${sources[@]}"; do
        [[ -e $source || -L $source ]] || fail "the upload has no ${5-}"
        received=$source keeps_files=$follows_links
        [[ $unpacks != true || ! -f $source ]] || unpack
        # A directory replaces a file only if it is a tar file's or a template's, or has `--link`.
        [[ $source = "$received" && -z ${5-} ]] || keeps_files=false
        [[ -z $owner ]] || { look_up "$owner" && /.roost/archive chown "${ids%:*}" "${ids#*:}" "$source"; }
        [[ -z $mode || -L $source ]] || chmod -R -- "$mode" "$source"
        if [[ -d $source && ! -L $source ]]; then
            make_directory "${destination%/}" "$owner"
            merged=() existing=()
            merge "$source" "${destination%/}"
            [[ -n ${5-} ]] || describe_existing
        else
            make_directory "${destination%/*}" "$owner"
            mv -f "$source" "$destination"
        fi
    done
    rm -rf $staging
    # A copied filesystem names the servers of the computer that it was made on.
    [[ -n ${5-} || (-f /etc/resolv.conf && $(</etc/resolv.conf) = "$resolver") ]] || set_resolver "$resolver"
    restore_system_files
    keep_run_directories
}

"$@"
