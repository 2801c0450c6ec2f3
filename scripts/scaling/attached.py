"""Commands that stay attached through `roost exec` while their machines move from host to host."""

import subprocess

COUNT = "import time\nfor line in range({lines}):\n print(line, flush=True)\n time.sleep(0.1)"


def follow(roost, urls, image, name, seconds):
    """Counts in a new machine for so long. Says what went wrong, if a line or the end was missed."""
    lines = 10 * seconds
    steps = (
        ["create", name, "--image", image, "--memory-mib", "1024"],
        ["exec", name, "--", "python3", "-c", COUNT.format(lines=lines)],
    )
    for verb, *words in steps:
        command = [roost, verb, "--url", urls, *words]
        ran = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
        if ran.returncode:
            return f"{name}: `{verb}` exited with {ran.returncode}: {ran.stderr.strip()[-300:]}"
    if ran.stdout.split() != list(map(str, range(lines))):
        return f"{name}: {len(ran.stdout.split())} lines came, where {lines} in order were due"
    return None
