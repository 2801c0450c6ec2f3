# What some checks need of the computer, and how those that it cannot run are reported as skipped.
# The scripts beside it source it, after lib.sh.
# shellcheck shell=bash
#
# To add a need, write a function has_NAME and say in TESTS_NEEDING which tests have it. The function
# fails if the computer lacks something, and prints what. It asks the system and never Roost, so that
# a bug in Roost cannot pass for a reason to skip. It changes nothing.

# Each need, and the nextest filter of the tests that have it.
TESTS_NEEDING=(
    'chromium              test(/^(linux::)?dashboard::/) | test(/^links::in_a_browser/) | test(/^balancers::the_dashboard/)'
    'fuse_mounts           test(/^memory::fuse::/)'
    'git_history           test(/^upgrade::old_builds::/)'
    'haproxy               test(/^balancers::.*haproxy/)'
    'jq                    test(/^moves::the_guides_script/)'
    'linux_guests          test(/^linux::/) | test(/^upgrade::old_builds::the_linux_data/) | test(/^upgrade::old_builds::beside::credentials/)'
    'openssh               test(/^linux::(grpc|ssh|waiting)::/) | test(/^upgrade::old_builds::the_linux_data/)'
    'high_priority         test(/^process::boost::/)'
    'scheduler_times       test(/^process::share::.*four_busy_threads/)'
    'registry              test(/^linux::builds::pulled_images/)'
    'tracing               test(/^linux::images::one_failed_write/) | test(nothing_that_a_put_writes_is_unsynced)'
    'loop_devices          test(a_full_ext4_takes_renewals)'
    'kvm                   test(/^linux::kvm::/)'
    'memory_groups         test(/^linux::shortage::/)'
    'emulated_host         test(/^linux::shortage::delegated::/)'
    'linux_guests_as_user  test(/^linux::/) & test(an_image_that_is_made_without_root)'
    'user_namespaces       test(/^linux::/) & (test(memory_from_another_qemu) | test(told_to_use_kvm) | test(reaches_only_the_internet))'
    'user_namespaces       test(/^linux::recipes::a_copy_from_the_context/)'
    'user_namespaces       test(/^linux::trouble::a_host_that_runs_short_of_memory/)'
    'user_namespaces       test(/^cache::by_default_a_cache_leaves/) | test(/^durability::a_(full_)?disk_/)'
    'user_namespaces       test(/^full_bucket::/) | test(/^doctor::neither_it_nor_a_host/)'
    'user_namespaces       test(/^linux::(egress|headers|restores|waiting|webhooks)::/)'
    'virtual_networks      test(/^linux::(egress|headers|restores|waiting|webhooks)::/)'
    'virtual_networks      binary(partitions)'
    'virtual_networks      test(/^linux::/) & test(reaches_only_the_internet)'
)

lack() {
    echo "$*"
    return 1
}

# works WHAT COMMAND...  Tries COMMAND. If it fails, its own complaint is part of the reason.
works() {
    local complaint
    complaint=$("${@:2}" 2>&1) || lack "$1 (${complaint##*$'\n'})"
}

has_programs() {
    local program
    for program in "$@"; do
        have "$program" || lack "$program is not installed" || return
    done
}

has_chromium() { has_programs chromium; }

has_git_history() {
    has_programs git || return
    works "this checkout lacks the commits of earlier builds" git cat-file -e '8c13f9e^{commit}'
}


has_loop_devices() {
    has_programs mke2fs && works "no filesystem can be mounted from a file" unshare --mount sh -c \
        'mount -t tmpfs none /tmp && mke2fs -q -t ext4 /tmp/disk 8m && mount -o loop /tmp/disk /tmp'
}

has_haproxy() { has_programs haproxy; }

has_jq() { has_programs jq; }

has_scheduler_times() { works "the kernel does not time its threads" cat /proc/self/schedstat; }

has_high_priority() {
    [[ $(nice -n -40 nice 2>/dev/null) -le -15 ]] || lack "the user $(id -un) cannot raise a thread's priority"
}

has_frameworks() { has_linux_guests && has_virtual_networks; }

has_micromamba() { has_programs micromamba; }

has_openssh() { has_programs git scp sftp ssh ssh-agent; }

has_promtool() { has_programs promtool; }

# These three take a command that becomes another user, or nothing for this one.
has_user_namespaces() {
    works "the user $("$@" id -un) cannot make user namespaces" \
        "$@" unshare --map-root-user --mount --net mount -t tmpfs none /tmp
}

has_fuse() {
    # Opening a missing file for writing would create it.
    [[ -c /dev/fuse ]] || lack "there is no /dev/fuse" || return
    works "the user $("$@" id -un) cannot use FUSE" "$@" sh -c ': <>/dev/fuse'
}

has_qemu_jail() {
    has_fuse "$@" || return
    if [[ $("$@" id -u) != 0 ]]; then
        has_user_namespaces "$@"
    else
        works "root cannot make namespaces" unshare --mount --net mount -t tmpfs none /tmp
    fi
}

has_fuse_mounts() {
    [[ $EUID == 0 ]] || lack "the user $(id -un) is not root" || return
    has_programs setpriv && has_fuse || return
    works "root cannot mount FUSE" unshare --mount sh -c \
        'mount -cin -t fuse -o fd=0,rootmode=40000,user_id=0,group_id=0 none /tmp <>/dev/fuse'
}

has_linux_guests() {
    has_qemu_jail && has_programs fakeroot mke2fs mmdebstrap || return
    qemu_is_recent || lack "QEMU 9 or later is not installed" || return
    # mmdebstrap installs packages as several users.
    [[ $EUID == 0 ]] || works "the user $(id -un) needs newuidmap, and a range in /etc/subuid and /etc/subgid" \
        unshare --map-root-user --map-auto true
}

has_registry() {
    has_programs docker-registry skopeo
}

# Under root, the test becomes the user nobody.
has_linux_guests_as_user() {
    [[ $EUID != 0 ]] || has_qemu_jail setpriv --reuid 65534 --regid 65534 --clear-groups
}

# Some nested computers have a /dev/kvm without the processor's help, and it boots no ordinary kernel.
has_kvm() {
    grep -qw 'vmx\|svm' /proc/cpuinfo || lack "the processor has neither vmx nor svm" || return
    [[ -c /dev/kvm && -r /dev/kvm && -w /dev/kvm ]] || lack "the user $(id -un) cannot use /dev/kvm"
}

# Whether a control group with a limit on its memory can be made below this process's own.
has_memory_groups() {
    local own
    own=/sys/fs/cgroup$(sed -n 's/^0:://p' /proc/self/cgroup)
    grep -qsw memory "$own/cgroup.subtree_control" && [[ -w $own ]] ||
        lack "the user $(id -un) cannot limit memory with a control group of version 2" || return
    (($(df --output=avail -BM /dev/shm | tr -dc 0-9) >= 2048)) || lack "/dev/shm has less than 2 GiB free"
}

has_emulated_host() {
    [[ ${ROOST_EMULATED_HOST-} ]] || lack "it runs only under scripts/emulated-host"
}

has_virtual_networks() {
    has_programs ip nft nsenter || return
    local as_root=(--map-root-user)
    [[ $EUID != 0 ]] || as_root=()
    works "the user $(id -un) cannot make network namespaces with veth, bridges and nftables" \
        unshare "${as_root[@]}" --net --mount sh -c 'mount -t tmpfs none /run && ip netns add x &&
        ip link add hub type bridge && ip link add h0 type veth peer name h1 && nft add table ip t'
}

# What `scripts/scale box` needs.
has_boxes() {
    has_programs ip nsenter setpriv taskset || return
    local as_root=(--map-root-user)
    [[ $EUID != 0 ]] || as_root=()
    works "the user $(id -un) cannot make namespaces with veth, bridges and routing rules" \
        unshare "${as_root[@]}" --net --pid --fork --mount-proc sh -c 'ip link add hub type bridge &&
        ip link add h0 type veth peer name h1 && ip rule add dport 9 lookup 9'
}

has_tracing() { has_programs strace && works "programs cannot be traced" strace -o /dev/null true; }

# What testing/blackbox/rig.py and the tests on it need.
has_rig() {
    [[ $EUID == 0 ]] || lack "the user $(id -un) is not root" || return
    has_programs strace taskset && has_virtual_networks && has_linux_guests
}

# skipped WHAT REASON  Says so now, and in the summary of scripts/test if that is running.
skipped() {
    echo "SKIPPED $1: $2" | tee -a "${SKIPPED_LOG:-/dev/null}"
}

# can_run WHAT NEED  Succeeds if the computer has NEED, and otherwise reports WHAT as skipped.
can_run() {
    local reason
    reason=$("has_$2") && return
    skipped "$1" "$reason"
    return 1
}
