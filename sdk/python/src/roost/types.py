# scripts/sdk makes this file. Do not edit it.

from __future__ import annotations

from typing import Literal, NotRequired, TypeAlias, TypedDict


class Acknowledgement(TypedDict):
    """
    How much of a command's output a reader has.
    """

    leaving: NotRequired[bool | None]
    """
    Whether it wants no more, so that the command need not wait for it.
    """

    offset: int
    reader: int
    """
    The `reader` of its event stream.
    """


class Amounts(TypedDict):
    """
    What has been used. The times only rise, so a bill goes by the difference between two readings.
    """

    awake_seconds: float
    """
    For how long machines have been running, added up.
    """

    cpu_seconds: float
    """
    The processor time that their guests have had.
    """

    machines: int
    """
    How many machines there are now.
    """

    memory_mib: int
    """
    Their `memory_mib`, added up.
    """

    stored_bytes: int
    """
    What machines, checkpoints, volumes and images keep in the bucket now.
    """


BuildState: TypeAlias = Literal['building', 'ready', 'failed']
"""
How the making of an image stands.
"""


class Checkpoint(TypedDict):
    """
    A machine's memory and root disk at one moment.
    """

    created_unix_ms: int
    """
    When it was made, by the bucket's clock.
    """

    id: str


class Checkpoints(TypedDict):
    """
    A machine's checkpoints, oldest first.
    """

    checkpoints: list[Checkpoint]


class StartEvent(TypedDict):
    """
    The first. If `offset` is more than was asked for, the output between is no longer kept.
    """

    offset: int
    pid: int
    type: Literal['start']


class StdoutEvent(TypedDict):
    """
    One event of a command's stream. Its `type` is the event's name too. An `offset` counts the bytes of both
    outputs so far, and is where to ask for the rest.
    """

    data: str
    offset: int
    type: Literal['stdout']


class StderrEvent(TypedDict):
    """
    One event of a command's stream. Its `type` is the event's name too. An `offset` counts the bytes of both
    outputs so far, and is where to ask for the rest.
    """

    data: str
    offset: int
    type: Literal['stderr']


class AcknowledgeEvent(TypedDict):
    """
    Only with `reader`: the command will soon wait, unless the client acknowledges `offset`.
    """

    offset: int
    type: Literal['acknowledge']


class ExitEvent(TypedDict):
    """
    The last, if the command has ended.
    """

    exit_code: int
    offset: int
    timed_out: bool
    type: Literal['exit']
    warning: NotRequired[str | None]


class ErrorEvent(TypedDict):
    """
    The last, if the host can follow the command no further. It may still be running.
    """

    code: str
    message: str
    type: Literal['error']


CommandEvent: TypeAlias = StartEvent | StdoutEvent | StderrEvent | AcknowledgeEvent | ExitEvent | ErrorEvent
"""
One event of a command's stream. Its `type` is the event's name too. An `offset` counts the bytes of both
outputs so far, and is where to ask for the rest.
"""


class CommandResult(TypedDict):
    """
    How a command has ended, and what it wrote.
    """

    exit_code: int
    """
    If a signal ended it, 128 more than that signal's number.
    """

    pid: int
    stderr: str
    stdout: str
    timed_out: bool
    """
    Whether it was killed at its `timeout_s`.
    """

    truncated: bool
    """
    Whether some output is missing. Of each of the two, the first 256 KiB and the last 768 KiB are kept,
    or less if the host is short of room. An event stream has it all.
    """

    warning: NotRequired[str | None]
    """
    Only if it has left a process running that still holds its output.
    """


class Console(TypedDict):
    """
    The last 32 KiB of a machine's console. They are in its host's memory, and do not move with it.
    """

    text: str
    """
    Whatever the guest chose to print, and the host's own lines, which start with `[roost]`.
    """


class Delivery(TypedDict):
    """
    How the posts to a webhook are going.
    """

    error: str | None
    """
    Why a host's latest post failed, if one's did.
    """

    gap_unix_ms: int | None
    """
    When a host was last lost, if one has been since the webhook was made. Its last events may have been lost too, and not counted.
    """

    given_up: int
    """
    How many have been given up, or were waiting on a host that has crashed.
    """

    pending: int
    """
    How many events are waiting, or are being posted.
    """


class Detached(TypedDict):
    """
    A command that has been left running.
    """

    pid: int


class EgressRules(TypedDict):
    """
    Where a machine with `outbound` may connect. No rule opens what its host refuses to all guests.
    """

    allow: NotRequired[list[str] | None]
    """
    Domains, which may begin with `*.`, and CIDRs. With this list, even an empty one, all else is
    refused, look-ups of other names too.
    """

    deny: NotRequired[list[str] | None]
    """
    CIDRs that are refused. `allow` beats this.
    """

    headers: NotRequired[dict[str, dict[str, str]]]
    """
    For each domain, the headers that the host sets on the guest's HTTPS requests to it. A value may
    contain `${secret.NAME}`. This allows nothing, and a machine's token is not shown the values.
    """


Encoding: TypeAlias = Literal['text', 'base64']
"""
How bytes are written in JSON. `text`, the default, has U+FFFD for what is not UTF-8.
"""


EntryType: TypeAlias = Literal['file', 'directory', 'symlink']
"""
`file` is whatever is neither of the others.
"""


class Error(TypedDict):
    code: str
    """
    What kind of error it is, such as `not_found`.
    """

    message: str
    """
    What happened, for a person.
    """

    retryable: bool
    """
    Whether the same request may succeed later.
    """


class ErrorBody(TypedDict):
    """
    The body of one of Roost's own errors. The `Roost-Error` header repeats its code.
    """

    error: Error


EventType: TypeAlias = Literal['machine.created', 'machine.woke', 'machine.slept', 'machine.updated', 'machine.checkpointed', 'machine.restored', 'machine.rebooted', 'machine.went_back', 'machine.moved', 'machine.failed_over', 'machine.deleted', 'machine.set_aside']
"""
What has happened to a machine.
"""


FileBytes: TypeAlias = bytes
"""
A file's bytes.
"""


class GoneHost(TypedDict):
    """
    A host that is no longer in the fleet.
    """

    last_seen_unix_ms: int
    """
    By the bucket's clock, to within 10 s.
    """

    name: str


HostStatus: TypeAlias = Literal['alive', 'suspect', 'dead', 'draining']


class Image(TypedDict):
    """
    An image.
    """

    build: str | None
    """
    That build's id.
    """

    cpus: int
    disk_mib: int
    """
    Also the least that a machine may have.
    """

    error: str | None
    """
    Why that build failed.
    """

    memory_mib: int
    """
    A machine with this memory, this root disk, these processors and no volume starts from the
    image's snapshot. Any other boots.
    """

    name: str
    project: NotRequired[str | None]
    """
    Whose it is. This is left out if it is the operator's.
    """

    ready: bool
    """
    Whether machines can be made from it.
    """

    stamp: NotRequired[str]
    """
    Only in a list with `stamps`.
    """

    state: BuildState
    """
    How its latest build stands. That may be one which is to replace it, or has failed to.
    """

    stored_mib: int
    """
    What it takes up in the bucket, counting what it shares with other images.
    """

    template: str | None
    """
    What E2B's API calls it, such as `my_app:v1`, if that is not its name.
    """


class Images(TypedDict):
    """
    One page of images, by name.
    """

    images: list[Image]
    next: str | None
    """
    The `after` of the next page, if there is one.
    """


Label: TypeAlias = str
"""
A DNS label.
"""


Labels: TypeAlias = dict[str, str]
"""
Strings by key, of up to 16 KiB in all.
"""


class Link(TypedDict):
    """
    A link to one port of one machine.
    """

    expires_unix_ms: int
    """
    When it stops being good, by the bucket's clock.
    """

    url: str
    """
    A browser that opens this reaches the port. It is a secret, and is kept nowhere. Its path may
    be changed to that of any page.
    """


class MachineMetrics(TypedDict):
    """
    What a machine uses, as its host measures it.
    """

    cpu_seconds: float
    """
    The CPU time of its guest's process. This carries on through a pause, is 0 while the machine is
    asleep, and starts again with each new process.
    """

    disk_bytes: int
    """
    The data on its root disk when that was last saved, with what it shares with its image.
    """

    memory_bytes: int
    """
    The host's memory that this process has now.
    """


MachineState: TypeAlias = Literal['running', 'paused', 'asleep', 'orphaned', 'unknown']
"""
`asleep` means that the guest's process is gone and the machine's state is in the bucket.
`paused` means that its state is in the bucket just the same, and its process is kept, frozen.
`orphaned` means that it has no live owner, and `unknown` that its owner cannot be asked.
"""


NewImage = TypedDict(
    'NewImage',
    {
        'archive': NotRequired[str | None],
        'build_args': NotRequired[dict[str, str]],
        'cpus': NotRequired[int | None],
        'disk_mib': NotRequired[int | None],
        'dockerfile': NotRequired[str | None],
        'files': NotRequired[list[str] | None],
        'from': NotRequired[str | None],
        'machine': NotRequired[str | None],
        'memory_mib': NotRequired[int | None],
        'name': str,
        'no_cache': NotRequired[bool | None],
        'password': NotRequired[str | None],
        'registry': NotRequired[str | None],
        'replace': NotRequired[bool | None],
        'target': NotRequired[str | None],
        'username': NotRequired[str | None],
    },
)


class NewLink(TypedDict):
    """
    What a link is to open.
    """

    expires_in_s: NotRequired[int | None]
    """
    How long it is good for. It ends no later than the token that makes it.
    """

    port: NotRequired[int | None]
    """
    A port of the guest, but not the agent's. The default is the machine's own `port`.
    """


class NewProject(TypedDict):
    """
    What to make a project with. A quota that is left out is no limit.
    """

    max_keep_awake_s: NotRequired[int | None]
    """
    For how many seconds after its last request a guest may keep itself awake. A change holds within a minute.
    """

    max_machines: NotRequired[int | None]
    """
    How many machines it may have, sleeping ones and E2B's snapshots included.
    """

    max_memory_mib: NotRequired[int | None]
    """
    The most that their `memory_mib` may add up to.
    """

    max_stored_mib: NotRequired[int | None]
    """
    How much it may store. Its volumes count at their full sizes.
    """

    name: str
    """
    A DNS label of up to 60 characters.
    """


class NewSecret(TypedDict):
    """
    What to make a secret with.
    """

    domains: NotRequired[list[str] | None]
    """
    The only domains to which it may be sent, which may begin with `*.`. By default, those of the
    first rules that use it, which only this call's token or the operator may set.
    """

    name: str
    """
    What `${secret.NAME}` calls it. Its case does not count.
    """

    value: str
    """
    Printable ASCII, since it goes into a header.
    """


class NewService(TypedDict):
    """
    What a machine is to keep running.
    """

    command: str
    """
    A shell command that it runs at every boot, and again whenever that fails. A probe runs none.
    """


class NewToken(TypedDict):
    """
    What to make a token for: either some machines, or a project.
    """

    expires_in_s: NotRequired[int | None]
    """
    How long it is good for. One that a project's token makes ends with that token at the latest.
    """

    machines: NotRequired[list[Label] | None]
    """
    Names of machines. For each, the token is good for the machine that has the name now, or for
    the next one if the name is free and no project takes it, and only until that machine is deleted. A
    project may name only machines that it has.
    """

    project: NotRequired[str | None]
    """
    A project's name. Only the operator may make a token for a project.
    """


class NewVolume(TypedDict):
    """
    What to make a volume with.
    """

    name: str
    """
    A DNS label.
    """

    size_mib: int


class NewWebhook(TypedDict):
    """
    What to make a webhook with.
    """

    enabled: NotRequired[bool | None]
    """
    Whether it is sent any.
    """

    name: str
    """
    A DNS label. Each project has its own names.
    """

    types: NotRequired[list[EventType] | None]
    """
    The types that it is sent. If there are none, it is sent all.
    """

    url: str
    """
    What each event is posted to. It must be an address that guests may reach.
    """


Period: TypeAlias = int
"""
Seconds between wakes: at least 5, or 0 for never. Each wake is within a minute after a multiple of this in Unix time. The machine then stays awake for its idle timeout, and for at least a quarter of the period, up to 65 s.
"""


Port: TypeAlias = int


class Process(TypedDict):
    """
    A command that was started through any of the APIs, or by `roost exec`.
    """

    argv: list[str]
    """
    Its program and its arguments.
    """

    cwd: str | None
    """
    Where it was told to start, if anywhere.
    """

    exit_code: int | None
    """
    Null while it runs.
    """

    output_bytes: int | None
    """
    How much it has written. An older agent does not say.
    """

    pid: int
    running: bool
    started_unix_ms: int | None
    """
    When it began, by the guest's clock. An older agent does not say.
    """

    timed_out: bool
    """
    Whether it was killed at its timeout.
    """


class ProcessOutput(TypedDict):
    """
    What a command has written so far.
    """

    exit_code: int | None
    """
    Null until it has ended, and this answer has the last of its output.
    """

    offset: int
    """
    Where to ask for the rest. It counts the bytes of both outputs.
    """

    pid: int
    stderr: str
    stdout: str
    timed_out: bool
    """
    Whether it was killed at its timeout.
    """

    truncated: bool
    """
    Whether this begins later than was asked, since a machine keeps only a command's last 1 MiB.
    """


class Processes(TypedDict):
    """
    A machine's commands, oldest first.
    """

    processes: list[Process]


class Project(TypedDict):
    """
    A project and its quotas. Null is no limit.
    """

    max_keep_awake_s: int | None
    max_machines: int | None
    max_memory_mib: int | None
    max_stored_mib: int | None
    name: str
    stamp: NotRequired[str]
    """
    Only in a list with `stamps`.
    """


class ProjectUpdate(TypedDict):
    """
    The quotas to change. One that is left out stays as it is, and null removes one.
    """

    max_keep_awake_s: NotRequired[int | None]
    """
    For how many seconds after its last request a guest may keep itself awake. A change holds within a minute.
    """

    max_machines: NotRequired[int | None]
    """
    How many machines it may have, sleeping ones and E2B's snapshots included.
    """

    max_memory_mib: NotRequired[int | None]
    """
    The most that their `memory_mib` may add up to.
    """

    max_stored_mib: NotRequired[int | None]
    """
    How much it may store. Its volumes count at their full sizes.
    """


class ProjectUsage(Amounts):
    """
    What one project has used.
    """

    project: str


class Projects(TypedDict):
    """
    One page of projects, by name.
    """

    next: str | None
    """
    The `after` of the next page, if there is one.
    """

    projects: list[Project]


class Refusal(TypedDict):
    """
    The refusals of one destination for one reason.
    """

    count: int
    destination: str
    """
    A name that was looked up, or a name or an address with its port.
    """

    reason: str


class Refusals(TypedDict):
    """
    What a machine's guest has been refused. This is in its host's memory, and does not move with it.
    """

    refusals: list[Refusal]
    """
    The last 64 kinds, oldest first.
    """

    total: int
    """
    How many connections, look-ups and requests that comes to.
    """


class Replica(TypedDict):
    """
    Equal on two hosts when they agree on every machine's settings, owner and epoch.
    """

    digest: str
    machines: int


class Restore(TypedDict):
    """
    Where to go back to.
    """

    checkpoint: str
    """
    A checkpoint's id.
    """


class Secret(TypedDict):
    """
    A secret, without its value.
    """

    created_unix_ms: int
    domains: list[str] | None
    """
    The only domains to which it may be sent. A secret that an earlier release made without any has
    null. Its rules go on working, and only the operator may add one.
    """

    name: str
    updated_unix_ms: int
    version: int
    """
    Counts its values, from 1.
    """


class SecretUpdate(TypedDict):
    """
    What to change. What is left out stays as it is.
    """

    domains: NotRequired[list[str] | None]
    """
    Replaces the only domains to which it may be sent. To add any, give `value` too.
    """

    value: NotRequired[str | None]
    """
    Replaces its value.
    """


class Secrets(TypedDict):
    """
    One page of secrets, by name.
    """

    next: str | None
    """
    The `after` of the next page, if there is one.
    """

    secrets: list[Secret]


class Service(TypedDict):
    """
    What a machine keeps running.
    """

    command: str | None
    """
    A shell command, or null if it has none.
    """


class Token(TypedDict):
    """
    A token for a project, or for some machines' addresses and the calls on those machines.
    """

    deleted_machines: NotRequired[list[str]]
    """
    Those of `machines` that have been deleted. It is not good for a new machine of such a name.
    """

    expires_unix_ms: int
    """
    When it stops being good, by the bucket's clock.
    """

    id: str
    """
    What to revoke it by. It is no secret.
    """

    machines: NotRequired[list[str]]
    """
    The only machines that it is good for. A list leaves this out.
    """

    project: NotRequired[str]
    """
    The project that it is for, or whose token made it.
    """

    token: NotRequired[str]
    """
    The secret. Only the call that made it tells it, or a repeat of that call, and it is kept nowhere.
    """


class Tokens(TypedDict):
    """
    One page of tokens, by id.
    """

    next: str | None
    """
    The `after` of the next page, if there is one.
    """

    tokens: list[Token]


class Upload(TypedDict):
    """
    A file that a host has taken.
    """

    id: str
    """
    For the `archive` or the `files` of one new image.
    """


class Usage(Amounts):
    """
    What the projects that were asked about have used: together, and each by itself.
    """

    projects: list[ProjectUsage]
    unix_ms: int
    """
    When it was read, by the bucket's clock.
    """


Variables: TypeAlias = dict[str, str]
"""
Environment variables, by name.
"""


class Volume(TypedDict):
    """
    A volume.
    """

    machine: str | None
    """
    The machine that it is attached to.
    """

    name: str
    size_mib: int
    stamp: NotRequired[str]
    """
    Only in a list with `stamps`.
    """


class Volumes(TypedDict):
    """
    One page of volumes, by name.
    """

    next: str | None
    """
    The `after` of the next page, if there is one.
    """

    volumes: list[Volume]


class Webhook(TypedDict):
    """
    A webhook.
    """

    delivery: NotRequired[Delivery | None]
    enabled: bool
    name: str
    secret: NotRequired[str | None]
    """
    What its posts are signed with. Only the call that makes it gives this.
    """

    types: list[EventType]
    url: str


class WebhookUpdate(TypedDict):
    """
    What to change. Whatever is left out stays as it is.
    """

    enabled: NotRequired[bool | None]
    """
    While it is false, events are dropped.
    """

    types: NotRequired[list[EventType] | None]
    """
    The types that it is sent. If there are none, it is sent all.
    """

    url: NotRequired[str | None]
    """
    The events that are waiting go there too.
    """


class Webhooks(TypedDict):
    """
    One page of the caller's webhooks, by name.
    """

    next: str | None
    """
    The `after` of the next page, if there is one.
    """

    webhooks: list[Webhook]


class Zone(TypedDict):
    """
    The live hosts that have one `--zone`.
    """

    hosts: int
    """
    How many there are.
    """

    machines: int
    """
    How many machines they own.
    """

    name: str
    spare_slots: int
    """
    How many slots would still be free if this zone were lost. Below zero, so many machines would
    have no host.
    """


class Build(TypedDict):
    """
    The making of one image.
    """

    error: str | None
    """
    Why it failed.
    """

    id: str
    image: str
    """
    The image's name.
    """

    log: list[str]
    """
    Up to 1,000 lines of its log. There are none only if it has no more.
    """

    state: BuildState


class DirectoryEntry(TypedDict):
    """
    One thing in a directory.
    """

    group: str
    mode: str
    """
    Its permissions, in octal.
    """

    modified: str
    """
    When it last changed, as in RFC 3339.
    """

    name: str
    owner: str
    path: str
    """
    Its absolute path.
    """

    size_bytes: int
    target: NotRequired[str | None]
    """
    Only for a link: where it leads.
    """

    type: EntryType


class Event(TypedDict):
    """
    One thing that has happened to one machine.
    """

    epoch: int
    """
    The machine's epoch afterwards.
    """

    host: str
    """
    Its owner.
    """

    id: str
    """
    An event that comes twice has the same id.
    """

    labels: dict[str, str]
    machine: str
    project: str | None
    """
    Null for the operator's machines.
    """

    type: EventType
    unix_ms: int
    """
    When its host recorded it.
    """


class Events(TypedDict):
    """
    The latest events that hosts still keep.
    """

    events: list[Event]
    """
    Oldest first.
    """

    unreachable: list[str]
    """
    The hosts that did not answer, and whose events are therefore missing.
    """


class Fork(TypedDict):
    """
    What to fork, and under which name.
    """

    checkpoint: NotRequired[str | None]
    """
    A checkpoint's id. By default, the machine as it is now.
    """

    count: NotRequired[int | None]
    """
    In place of `name`, how many to make, all from one moment. After a 502, a repeat with the same
    `Idempotency-Key` makes the rest, or else gets a final error that names those which exist.
    """

    env: NotRequired[Variables | None]
    labels: NotRequired[Labels | None]
    name: NotRequired[str | None]
    """
    The new machine's name. By default, one like `brisk-vole-7k2m9q4xw0ad`.
    """

    volume: NotRequired[str | None]
    """
    The name of a new volume, which the fork gets. It is a copy of the parent's volume as that is now,
    even with `checkpoint`, and lets the fork keep its memory. A machine's token may not ask for one.
    """


class Host(TypedDict):
    """
    One host, as last heard.
    """

    build: str | None
    """
    Its version and the identity of its binary, as in its `roost_build_info`. It is null for a
    release that does not say, and so is `pressure`.
    """

    machines: int
    """
    How many it does own.
    """

    name: str
    pressure: float | None
    """
    How near the scarcest of its CPU, its memory and its slots is to its limit, in steps of 0.05.
    """

    running: int
    """
    How many of them are awake.
    """

    settled: bool
    """
    Whether it has no moves or restores waiting. Stop the next host of a rolling restart only when
    every host has settled.
    """

    slots: int
    """
    How many machines it may own.
    """

    status: HostStatus
    zone: str | None
    """
    Its `--zone`.
    """


class Hosts(TypedDict):
    """
    The hosts that this one knows of.
    """

    bucket_answers: bool
    """
    Whether the bucket is answering this host in time.
    """

    fleet: str
    """
    The fleet's identity, as `roost fleet show` reads it in the bucket.
    """

    gone: list[GoneHost]
    """
    The hosts that have died or left in the last day, and are no longer among `hosts`. Only those
    that the answering host has seen since it started are here.
    """

    hosts: list[Host]
    orphans: int
    """
    How many machines have no live owner.
    """

    self: str
    """
    The host that is answering.
    """

    zones: list[Zone]
    """
    The zones that have live hosts.
    """


class Machine(TypedDict):
    """
    A machine: its settings, and how it stands. Its sizes are those of its next boot.
    """

    address: str
    """
    The `Host` that reaches it, through any host. It never changes.
    """

    agent: NotRequired[str | None]
    """
    Which build of init and the agent its guest or its saved memory runs. It is left out if the machine
    is to boot, or was booted by a host of format 6.
    """

    all_ports_public: bool
    """
    True for a public sandbox made through E2B's API: every port but the agent's is open.
    """

    cpus: int
    disk_mib: int
    egress: NotRequired[EgressRules | None]
    emulated: NotRequired[bool | None]
    """
    Whether its memory was last saved under software emulation, which does not isolate a guest. The
    answer to a create or a fork leaves this out, and so does a machine with no saved Linux memory.
    """

    env_names: NotRequired[list[str] | None]
    """
    The names in its `env`, if it has any. Only an update and a read of the one machine show them, and no
    call shows their values.
    """

    epoch: int
    """
    Rises whenever it changes owner or goes back to saved state.
    """

    host: str | None
    """
    Its owner, if it has one.
    """

    idle_timeout_ms: int
    image: str
    kernel: NotRequired[str | None]
    """
    The release of that guest's kernel. A list may leave this out.
    """

    labels: NotRequired[Labels | None]
    memory_kept: NotRequired[bool | None]
    """
    Only in the answer to a fork or a restore. False if it will boot from its disks, without the
    processes that were running: it is a fork that lacks its parent's volume, or its volume has been
    written since the checkpoint, or there is no saved memory that a host can resume. A restore
    may leave this out while the fleet's format is below 6.
    """

    memory_mib: int
    name: str
    outbound: bool
    outdated: NotRequired[bool | None]
    """
    Whether a reboot would give it another init, agent or kernel. Only a read of one Linux machine shows
    this, from format 7.
    """

    pause: bool
    port: int
    project: NotRequired[str | None]
    """
    Whose it is. This is left out if it is the operator's.
    """

    public: bool
    public_ports: list[int]
    sleep_while_waiting: NotRequired[bool]
    """
    It is left out if it is false, and from a list.
    """

    state: MachineState
    superseded_checkpoint: NotRequired[str | None]
    """
    If it was taken from a host that then returned, the newest checkpoint that keeps the guest which it
    had there. A list may leave this out.
    """

    unbroken_since_epoch: NotRequired[int | None]
    """
    The earliest epoch from which it has come to this one by moves alone. A client that last saw an earlier
    epoch may have lost writes. Only a read of the one machine shows this.
    """

    unresumed_checkpoint: NotRequired[str | None]
    """
    If it had to boot because no host could resume its memory, the checkpoint that keeps that memory.
    A list may leave this out.
    """

    volume: str | None
    wake_every_s: int
    warning: NotRequired[str | None]
    """
    Only if its name has over 57 characters: says that `<port>-<name>` cannot reach all its ports.
    """

    went_back_unix_ms: NotRequired[int | None]
    """
    When its guest or its host was lost, so that it may have gone back to saved state. This is
    shown until 120 s after its next suspend, checkpoint or fork, or until a restore or E2B's
    `connect`. Lists do not show it.
    """


class MachineUpdate(TypedDict):
    """
    What to change. What is left out stays as it is. A machine's token may change only
    `idle_timeout_ms` and `pause`.
    """

    cpus: NotRequired[int | None]
    """
    How many processors it has, from its next boot.
    """

    disk_mib: NotRequired[int | None]
    """
    The size of its root disk, from its next boot. It can only grow.
    """

    egress: NotRequired[EgressRules | None]
    egress_headers: NotRequired[dict[str, dict[str, str]]]
    """
    In place of `egress`: replaces only the `headers` of its rules, and leaves what it may reach.
    """

    env: NotRequired[Variables | None]
    idle_timeout_ms: NotRequired[int | None]
    """
    How long it stays awake with nothing to do; 0 for ever.
    """

    labels: NotRequired[Labels | None]
    memory_mib: NotRequired[int | None]
    """
    The size of its memory, from its next boot.
    """

    outbound: NotRequired[bool | None]
    """
    Whether its guest may have connections to the internet. False also ends those that it has.
    """

    pause: NotRequired[bool | None]
    """
    Whether its process is kept, frozen, once it is idle.
    """

    public: NotRequired[bool | None]
    """
    Whether its default port, and those in `public_ports`, answer without a token.
    """

    public_ports: NotRequired[list[Port] | None]
    """
    Replaces the ports that `public` opens besides the default one.
    """

    sleep_while_waiting: NotRequired[bool | None]
    """
    Whether a Linux machine with `pause` is paused while it only waits on its own connections, or on
    quiet WebSockets and tunnels. Those are kept, and whatever comes on one wakes it.
    """

    wake_every_s: NotRequired[Period | None]


class Machines(TypedDict):
    """
    One page of machines, by name.
    """

    machines: list[Machine]
    next: str | None
    """
    The `after` of the next page, if there is one. A page by label may be short, and still have one.
    """


class NewCommand(TypedDict):
    """
    What to run. The whole may have 2 MiB.
    """

    argv: NotRequired[list[str] | None]
    """
    A program and its arguments. No shell reads them.
    """

    cwd: NotRequired[str | None]
    """
    Where it starts. By default, the image's `WORKDIR` or the user's home.
    """

    detach: NotRequired[bool | None]
    """
    Answer at once, and leave it running. It sleeps and wakes with its machine.
    """

    encoding: NotRequired[Encoding | None]
    env: NotRequired[Variables | None]
    keep_awake: NotRequired[bool | None]
    """
    Keep the machine awake until it exits, even with nobody reading its output.
    """

    script: NotRequired[str | None]
    """
    In place of `argv`, a script of under 128 KiB for bash, in a login shell.
    """

    stdin: NotRequired[str | None]
    """
    All of its input.
    """

    timeout_s: NotRequired[int | None]
    """
    If it still runs after so many seconds, it is killed with all that it has started; 0 for never. By
    default 60, but with `detach` never.
    """

    user: NotRequired[str | None]
    """
    Who it runs as. By default, the image's `USER`, or `user`, or else `root`.
    """


class NewMachine(TypedDict):
    """
    What to make a machine with.
    """

    cpus: NotRequired[int | None]
    """
    How many processors it has. A Linux image may have its own default, and a probe uses one.
    """

    disk_mib: NotRequired[int | None]
    """
    The size of its root disk. A Linux image has its own default, which is also the least.
    """

    egress: NotRequired[EgressRules | None]
    env: NotRequired[Variables | None]
    idle_timeout_ms: NotRequired[int | None]
    """
    How long it stays awake with nothing to do; 0 for ever.
    """

    image: NotRequired[str | None]
    """
    What it runs.
    """

    labels: NotRequired[Labels | None]
    memory_mib: NotRequired[int | None]
    """
    The size of its memory. A Linux image has its own default.
    """

    name: NotRequired[str | None]
    """
    A DNS label, but not `api` nor one that starts with a port and a hyphen. By default, one
    like `brisk-vole-7k2m9q4xw0ad`. Keep to 57 characters, to leave room for `<port>-`.
    """

    outbound: NotRequired[bool | None]
    """
    Whether its guest may open connections to the internet.
    """

    pause: NotRequired[bool | None]
    """
    Whether its process is kept, frozen, once it is idle, so that it wakes faster. By default
    true, but false for a probe.
    """

    port: NotRequired[int | None]
    """
    The port that `<name>.<domain>` reaches; `<port>-<name>.<domain>` reaches any other.
    """

    public: NotRequired[bool | None]
    """
    Whether its default port, and those in `public_ports`, answer without a token.
    """

    public_ports: NotRequired[list[Port] | None]
    """
    The ports that `public` opens besides the default one. The agent's, 49983, cannot be one.
    """

    service: NotRequired[str | None]
    """
    A shell command that it runs at every boot, and again whenever that fails. A probe runs none.
    """

    sleep_while_waiting: NotRequired[bool | None]
    """
    Whether a Linux machine with `pause` is paused while it only waits on its own connections, or on
    quiet WebSockets and tunnels. Those are kept, and whatever comes on one wakes it.
    """

    volume: NotRequired[str | None]
    """
    The name of a volume to attach.
    """

    wake_every_s: NotRequired[Period | None]


class Directory(TypedDict):
    """
    What a directory holds, by name. It may have 50,000 entries.
    """

    entries: list[DirectoryEntry]


class Forked1(TypedDict):
    """
    With `count`.
    """

    machines: list[Machine]


Forked: TypeAlias = Machine | Forked1
"""
What a fork has made.
"""
